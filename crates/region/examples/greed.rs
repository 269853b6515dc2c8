//! The most that one patient agency can make one replica spend under the default quotas:
//! `cargo run --release -p baton-region --example greed`.
//!
//! The agency holds all the entities and bytes that it may, and has saved all its motion budget.
//! Every entity then wants to turn in every tick, and it offers more spawns than any block may hold,
//! each remembered for as long as a command can be.

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::{fs, sync::Arc, time::Instant};

use baton_protocol::{testing::Fixture, *};
use baton_region::*;

const HZ: u32 = 20;
const AT: Point = Point { x: 50_000, y: 50_000 };

fn fidgets(quotas: Quotas) -> Vec<Entity> {
    let fidget = Entity {
        speed: 1_000,
        plan: Plan::Patrol(AT, Point { x: AT.x + 1, ..AT }),
        ..Entity::still(Kind::Person, AgencyId(0), AT)
    };
    let spare = u64::from(quotas.held_bytes_max / quotas.entities_max) - Holding::of(&fidget).bytes;
    let fidget = Entity { attributes: vec![7; spare as usize][..].into(), ..fidget };
    vec![StandardRules::set_off(fidget, Tick(0), HZ); quotas.entities_max as usize]
}

/// As many as the budget lets into the next block.
fn spawns(region: &Region) -> Vec<Hashed<Commands>> {
    let (tick, mut left) = (region.tip().tick.next(), region.accounts()[0].commands);
    let attributes = Attributes::default();
    let spawn = Spawn::unlabelled(Kind::Person, AT, 0, Plan::Stop, attributes);
    let (valid_until, order) =
        (tick.plus(COMMAND_LIFETIME_TICKS_MAX), Order::Spawn(Box::new(spawn)));
    let command = |number| Command {
        number,
        after: None,
        valid_from: tick,
        valid_until,
        order: order.clone(),
    };
    let list = |n: u64| {
        let (client, list) =
            (ClientId(u64::from(tick.0) << 8 | n), (1..=500).map(command).collect());
        Hashed::new(Commands { region: region.id(), agency: AgencyId(0), client, tick, list })
    };
    let affordable = |list: &Hashed<Commands>| {
        left -= commands_cost(list);
        left + commands_cost(list) > 0
    };
    (0..20).map(list).take_while(affordable).collect()
}

/// Linux only.
fn resident_mb() -> Option<f64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find(|line| line.starts_with("VmRSS:"))?;
    Some(line.split_whitespace().nth(1)?.parse::<f64>().ok()? * 1_024.0 / 1e6)
}

fn main() {
    let quotas = Quotas::DEFAULT;
    let adjust = |charter: &mut Charter| charter.agencies[0].quotas = quotas;
    let Fixture { world, genesis, .. } = Fixture::with(1, 1, 1, |_, _| fidgets(quotas), adjust);
    let mut region =
        Region::restore(world, Arc::new(StandardRules), RegionId(0), &genesis[0]).unwrap();
    drop(genesis);
    for (name, seconds) in [("spending its savings", 15), ("then", 105), ("for ever", 600)] {
        let (mut log_bytes, mut checkpoint_bytes, mut busy) = (0, 0, 0.0);
        for _ in 0..seconds * HZ {
            let commands = spawns(&region);
            log_bytes += 2 * commands.iter().map(Hashed::size).sum::<usize>();
            let ticks = vec![TickInputs { commands, ..TickInputs::default() }];
            let start = Instant::now();
            let staged = region
                .stage(Seat(0), &Inputs { ticks, rejoins: Vec::new(), amending: None })
                .unwrap();
            log_bytes += staged.changes.len();
            checkpoint_bytes += region.commit().checkpoint.map_or(0, |it| it.encode().1.len());
            busy += start.elapsed().as_secs_f64();
        }
        let [log, checkpoints] =
            [log_bytes, checkpoint_bytes].map(|it| it as f64 / 1e6 / f64::from(seconds));
        let (cores, memory) = (busy / f64::from(seconds), resident_mb().unwrap_or(f64::NAN));
        print!("{name}, {seconds} s: log {log:.2} MB/s, checkpoints {checkpoints:.2} MB/s, ");
        println!("{cores:.3} cores, {memory:.0} MB");
    }
}
