//! The audit works out each header's index by itself, and gets what the real region code does.

use std::{collections::VecDeque, sync::Arc};

use baton_audit::*;
use baton_protocol::{testing::Fixture, *};
use baton_region::{Indexes, Region, StandardRules};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{doctor::Doctor, run::events};

/// Enough for a trie of several levels, and for several pages.
const EACH: u32 = 300;

/// Two nearly full regions of named buses, some with riders and some with one name. So many of the 200 buses in
/// each have a label, and so do half of the riders.
fn depots(labelled: u32) -> Fixture {
    let populate = |region: RegionId, Rect { min, .. }: Rect| {
        let entity = |n: u32| {
            let at = Point { x: min.x + 300 * n as i32, y: 200 * n as i32 };
            let name = if n.is_multiple_of(7) { "Bus".into() } else { format!("{region}-{n}") };
            let still = Entity::still(Kind::Person, AgencyId(0), at);
            let mut still = Entity { attributes: name.as_bytes().into(), ..still };
            if n < labelled || (n >= 2 * EACH / 3 && n.is_multiple_of(2)) {
                let label = LabelParts { r#type: "coach".parse().ok(), ..Default::default() };
                still.extras.edit(|parts| parts.label = label.into());
            }
            // These bring a list near its most bytes, so it is crowded at times and thins again.
            if labelled > 10 && (1..10).contains(&n) {
                still.attributes = [n as u8; 4_000][..].into();
            }
            if n >= 2 * EACH / 3 {
                return Entity { status: Status::Aboard(EntityId::new(region, n % 50)), ..still };
            }
            let plan = Plan::Wander { turn_ticks: 30 };
            StandardRules::set_off(
                Entity { kind: Kind::Vehicle, speed: 30_000, plan, ..still },
                Tick(0),
                20,
            )
        };
        (0..EACH).map(entity).collect()
    };
    Fixture::with(2, 1, 1, populate, |charter| {
        charter.agencies[0].quotas.entities_max = EACH + 2;
        (charter.limits.checkpoint_ticks, charter.limits.checkpoint_delay_ticks) = (50, 10);
    })
}

/// Each block has a few ticks. Before it, others are staged, pinned, sketched and dropped. With an even seed,
/// a region is restored from each of its checkpoints.
/// It also returns whether a class was crowded, each time that that changed in the first region.
fn play(fixture: &Fixture, seed: u64) -> (Vec<Entry>, Vec<bool>) {
    let mut crowded = Vec::new();
    let [mut rng, mut asides] = [seed, !seed].map(ChaCha8Rng::seed_from_u64);
    let restore = |id, bytes: &[u8]| {
        Region::restore(fixture.world.clone(), Arc::new(StandardRules), id, bytes).unwrap()
    };
    let (mut regions, mut entries) = (Vec::new(), Vec::new());
    for (region, bytes) in fixture.world.region_ids().zip(&fixture.genesis) {
        regions.push(restore(region, bytes));
        entries.push(Entry::Genesis { region, bytes: bytes.clone().into() });
    }
    let empty = |ticks| Inputs { ticks: vec![TickInputs::default(); ticks], ..Inputs::default() };
    let mut coming = [const { VecDeque::<Hashed<Batch>>::new() }; 2];
    while regions.iter().any(|region| region.tip().tick < Tick(800)) {
        let here = usize::from(regions[1].tip().tick < regions[0].tip().tick);
        let region = &mut regions[here];
        region.stage(Seat(0), &empty(rng.random_range(1..6))).unwrap();
        if rng.random() && region.pin() {
            region.stage(Seat(0), &empty(rng.random_range(1..6))).unwrap();
            region.unpin();
        }
        let mut inputs = empty(rng.random_range(1..6));
        let sent_by = region.tip().tick.minus(rng.random_range(0..8));
        while let Some(batch) = coming[here].pop_front_if(|batch| batch.tick <= sent_by) {
            inputs.ticks[0].batches.push((RegionId(1 - here as u16), batch));
        }
        // Neither a block without ticks nor a sketch that is given up may leave a trace.
        if asides.random_bool(0.2) {
            region.stage(Seat(0), &empty(0)).unwrap();
            region.commit();
        }
        let sketches = [&empty(3), &inputs];
        for sketch in &sketches[..asides.random_range(0..3)] {
            region.begin_sketch(sketch).unwrap();
            region.play_sketch();
        }
        let staged = region.stage(Seat(0), &inputs).unwrap();
        let commit = Arc::new(fixture.certify(Header::clone(&staged.header)));
        let (committed, mut indexes) = (region.commit(), Indexes::default());
        indexes.keep(&commit, region.index());
        let lookup =
            IndexLookup::Lists { tick: Tick::NEVER, classes: ClassChoice::all(), known: None };
        let IndexPart::Lists(lists) = indexes.excerpt(&lookup).unwrap().part else { panic!() };
        crowded.extend(
            (here == 0).then(|| lists.changes.iter().any(|it| it.1 == ListChange::Crowded)),
        );
        entries.push(Entry::Block(CertifiedBlock { commit, changes: staged.changes }));
        coming[1 - here].extend(committed.sent.into_iter().flat_map(|(.., batches)| batches));
        if let Some(capture) = committed.checkpoint.filter(|_| seed.is_multiple_of(2)) {
            *region = restore(region.id(), &capture.encode().1);
        }
    }
    crowded.dedup();
    (entries, crowded)
}

#[test]
fn no_undone_block_and_no_restart_changes_an_index() {
    let mut has_thinned = [false; 2];
    for (seed, labelled) in [(0, 10), (1, 10), (2, 200), (3, 200), (5, 200), (7, 200)] {
        let fixture = depots(labelled);
        let (entries, crowded) = play(&fixture, seed);
        has_thinned[seed as usize % 2] |= crowded.windows(2).any(|it| it == [true, false]);
        assert!(events(&entries).any(|(.., it)| matches!(it, Event::Unacknowledged { .. })));
        let mut auditor = Auditor::with_coverage(fixture.world.clone(), Coverage::Complete);
        entries.into_iter().for_each(|entry| auditor.feed(entry));
        let findings = auditor.finish();
        let lines = Vec::from_iter(findings.violations.iter().map(ToString::to_string));
        assert!(findings.ok && findings.ticks_checked >= 800, "seed {seed}: {lines:#?}");
    }
    assert_eq!(has_thinned, [true; 2]);
}

const REGION: RegionId = RegionId(2);

fn counted() -> Tick {
    crate::doctor::HONEST.fixture.world.last_counted(Tick(150)).unwrap()
}

/// The block that holds this tick is certified with other roots. Returns its ticks.
fn falsify(doctor: &mut Doctor, tick: u32, edit: fn(&mut IndexRoots)) -> [Tick; 2] {
    let (_, block) = doctor.block(REGION, Tick(tick));
    let mut header = Header::clone(block.header());
    edit(header.index.as_mut().unwrap());
    let ticks = [header.first_tick, header.last_tick];
    block.commit = Arc::new(crate::doctor::HONEST.fixture.certify(header));
    doctor.certify_again(REGION);
    ticks
}

#[test]
fn a_header_that_lists_other_names() {
    let mut doctor = Doctor::new();
    let [_, last] = falsify(&mut doctor, 60, |roots| roots.ticks.0[0] ^= 1);
    doctor.assert_named(Breach::FalseIndex, None, (REGION, last));
}

#[test]
fn a_header_with_other_counts_or_with_none() {
    let mut doctor = Doctor::new();
    falsify(&mut doctor, counted().0, |roots| roots.counts = Some(Hash::ZERO));
    doctor.assert_named(Breach::FalseIndex, None, (REGION, counted()));
    let mut doctor = Doctor::new();
    let [first, _] = falsify(&mut doctor, counted().0, |roots| roots.counts = None);
    doctor.assert_named(Breach::FalseIndex, None, (REGION, first));
}

#[test]
fn refusals_that_are_listed_and_were_never_made() {
    let mut doctor = Doctor::new();
    doctor.add(REGION, counted(), [Event::Unacknowledged { by: RegionId(0), refusals: 999 }]);
    doctor.assert_named(Breach::FalseIndex, None, (REGION, counted()));
}
