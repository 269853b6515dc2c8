//! How fast the audit is, on an honest history in the evacuation's proportions.
//!
//! `cargo run --release -p baton-audit --example throughput -- COLUMNS ROWS TICKS`
//!
//! Only the audit is timed. Set `RAYON_NUM_THREADS` to choose how many cores it may use.

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use baton_audit::*;
use baton_protocol::{testing::Fixture, *};
use baton_region::{Region, Staged, StandardRules};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const PER_REGION: u32 = 9_766;
const COMMANDS_PER_REGION_TICK: u32 = 5;
/// As many as share their servers' signatures.
const PATCH_REGIONS: usize = 16;

fn populate(region: RegionId, Rect { min, max }: Rect) -> Vec<Entity> {
    let mut rng = ChaCha8Rng::seed_from_u64(region.0.into());
    let person = |_| {
        let at = Point { x: rng.random_range(min.x..max.x), y: rng.random_range(min.y..max.y) };
        let entity = Entity {
            speed: 520,
            plan: Plan::Wander { turn_ticks: 500 },
            attributes: Attributes::from(&[7; 16][..]),
            ..Entity::still(Kind::Person, AgencyId(0), at)
        };
        StandardRules::set_off(entity, Tick(0), 20)
    };
    (0..PER_REGION).map(person).collect()
}

/// Steers some of the entities that were born in a region and are still there.
fn steer(id: RegionId, region: &Region, tick: Tick) -> Commands {
    let numbers = (0..COMMANDS_PER_REGION_TICK).map(|n| tick.0 * COMMANDS_PER_REGION_TICK + n);
    let list = numbers.filter_map(|number| {
        let target = EntityId::new(id, number % PER_REGION);
        let order = Order::Entity(target, Action::Steer(Velocity { x: 3, y: 4 }));
        let (number, valid_from, valid_until) = (number.into(), tick, tick);
        let command = Command { number, after: None, valid_from, valid_until, order };
        matches!(region.locate(target), Some(Presence::Live { .. })).then_some(command)
    });
    let client = ClientId(id.0.into());
    Commands { region: id, agency: AgencyId(0), client, tick, list: list.collect() }
}

fn certify(fixture: &Fixture, patch: &[(Staged, Commands)]) -> Vec<CertifiedBlock> {
    let unsigned = |(staged, _): &(Staged, _)| Commit {
        header: staged.header.clone(),
        certificate: Certificate::new(Round(0), Vec::new()),
    };
    let mut commits: Vec<_> = patch.iter().map(unsigned).collect();
    let leaves: Vec<_> = commits.iter().map(|commit| commit.vote().hash()).collect();
    for (key, seat) in fixture.server_keys.iter().zip(0..3) {
        for (commit, seal) in commits.iter_mut().zip(Seal::all(key, fixture.world.id(), 1, &leaves))
        {
            commit.certificate.seals.push((Seat(seat), seal));
        }
    }
    let block = |(commit, (staged, _)): (Commit, &(Staged, _))| CertifiedBlock {
        commit: Arc::new(commit),
        changes: staged.changes.clone(),
    };
    commits.into_iter().zip(patch).map(block).collect()
}

/// Plays one tick. Returns its entries and how many events they hold.
fn play(
    fixture: &Fixture,
    regions: &mut [(Region, TickInputs)],
    tick: Tick,
) -> (Vec<Entry>, usize) {
    let step = |(index, (region, inputs)): (usize, &mut (Region, TickInputs))| {
        let commands = steer(RegionId(index as u16), region, tick);
        inputs.commands.extend((!commands.list.is_empty()).then(|| Hashed::new(commands.clone())));
        let inputs = Inputs { ticks: vec![mem::take(inputs)], rejoins: Vec::new(), amending: None };
        let staged = region.stage(Seat(0), &inputs).expect("the block is valid");
        ((staged, commands), region.commit().sent)
    };
    let (staged, sent): (Vec<_>, Vec<_>) = regions.par_iter_mut().enumerate().map(step).unzip();
    for (from, sent) in fixture.world.region_ids().zip(sent) {
        for (to, _, batches) in sent {
            regions[to.index()].1.batches.extend(batches.into_iter().map(|batch| (from, batch)));
        }
    }
    let blocks = staged.par_chunks(PATCH_REGIONS).flat_map_iter(|patch| certify(fixture, patch));
    let (mut entries, mut events) = (Vec::new(), 0);
    for (block, (_, commands)) in blocks.collect::<Vec<_>>().into_iter().zip(&staged) {
        events += block.ticks().expect("the changes decode")[0].1.len();
        for command in &commands.list {
            let (id, region) = (commands.id_of(command), commands.region);
            entries.push(Entry::Offered { id, command: command.clone(), intent: Intent::Good });
            entries.push(Entry::Told { id, fate: Fate::Applied { region, tick } });
        }
        entries.push(Entry::Block(block));
    }
    (entries, events)
}

fn main() {
    let numbers: Vec<u16> = std::env::args().skip(1).filter_map(|arg| arg.parse().ok()).collect();
    let [columns, rows, ticks] = numbers[..] else {
        return eprintln!("usage: throughput COLUMNS ROWS TICKS");
    };
    let mut fixture = Fixture::with(columns, rows, 1, populate, |_| {});
    let (world, mut regions) = (fixture.world.clone(), Vec::new());
    let mut auditor = Auditor::new(world.clone());
    let mut timed = |entries: Vec<Entry>| {
        let start = Instant::now();
        entries.into_iter().for_each(|entry| auditor.feed(entry));
        start.elapsed()
    };
    let mut genesis = Vec::new();
    for (region, bytes) in world.region_ids().zip(mem::take(&mut fixture.genesis)) {
        let restored = Region::restore(world.clone(), Arc::new(StandardRules), region, &bytes);
        regions.push((restored.expect("the genesis is sound"), TickInputs::default()));
        genesis.push(Entry::Genesis { region, bytes: bytes.into() });
    }
    // The audit works in eights, so with these the genesis and the census are behind it.
    genesis.extend((1..=7).flat_map(|tick| play(&fixture, &mut regions, Tick(tick)).0));
    let starting = timed(genesis);
    let (mut replaying, mut events) = (Duration::ZERO, 0);
    for tick in 0..u32::from(ticks) {
        let (entries, count) = play(&fixture, &mut regions, Tick(8 + tick));
        (replaying, events) = (replaying + timed(entries), events + count);
    }
    let world_seconds =
        f64::from(auditor.ticks_checked().saturating_sub(7)) / f64::from(world.tick_hz());
    let findings = auditor.finish();
    assert!(findings.ok, "{:#?}", findings.violations);
    println!(
        "{} entities, {:.0} events and {:.0} handoffs a second: {starting:.2?} to start, then {:.1} \
         times real time",
        findings.entities,
        events as f64 / world_seconds,
        findings.handoffs.done as f64 * f64::from(world.tick_hz())
            / f64::from(findings.ticks_checked),
        world_seconds / replaying.as_secs_f64(),
    );
}
