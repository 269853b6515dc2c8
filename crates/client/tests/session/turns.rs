//! One entity's commands keep their order and get true answers, whichever queues they are in and
//! however the regions stall.

use baton_protocol::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    commands::{TRUCK, set},
    fake::*,
};

/// A retirement that names the truck as it is now, or one that misses it.
fn named_retirement(bench: &Bench, dice: &mut StdRng) -> Order {
    let region = RegionId(dice.random_range(0..3));
    let group = &bench.groups[region.index()].region;
    let hops = match group.locate(TRUCK) {
        Some(Presence::Live { hops }) if dice.random_ratio(1, 3) => hops,
        _ => u32::MAX,
    };
    Order::Entity(TRUCK, Action::RetireSeen { region, tick: group.tip().tick, hops })
}

fn play(seed: u64) -> (Bench, Vec<(CommandId, Order)>) {
    let dice = &mut StdRng::seed_from_u64(seed);
    let plan = Plan::Patrol(at(dice.random_range(90..100)), at(dice.random_range(95..210)));
    let truck = vehicle(99, [0, 10, 40, 200][dice.random_range(0..4)], plan);
    let commands_max = [2, 8, 1_000][dice.random_range(0..3)];
    let mut bench = Bench::new(row(3, vec![truck], |charter| {
        charter.agencies[0].quotas.commands_max = commands_max;
    }));
    bench.uplink_ms = [1, 60, 300][dice.random_range(0..3)];
    let mut sent = Vec::new();
    for _ in 0..150 {
        bench.run_ticks(dice.random_range(0..3));
        let order = match dice.random_range(0..150) {
            0 => Order::Entity(TRUCK, Action::Retire),
            1..8 => named_retirement(&bench, dice),
            8..14 => {
                let group = bench.group(RegionId(dice.random_range(0..3)));
                group.is_stalled = dice.random_ratio(1, 4);
                group.is_hidden = dice.random_ratio(1, 4);
                group.drops_commands = dice.random_ratio(1, 4);
                continue;
            }
            _ => set(TRUCK),
        };
        sent.push((bench.send(order.clone()).id, order));
    }
    for group in &mut bench.groups {
        (group.is_stalled, group.is_hidden, group.drops_commands) = (false, false, false);
    }
    bench.finish();
    (bench, sent)
}

#[test]
fn commands_apply_once_and_in_order_up_to_the_first_retirement_that_does() {
    for seed in 0..100 {
        println!("seed {seed}");
        let (bench, sent) = play(seed);
        let (mut is_retired, mut expected) = (false, Vec::new());
        for (id, order) in sent {
            let answers = Vec::from_iter(bench.answers().filter(|it| it.id == id));
            let [answer] = answers[..] else { panic!("{id:?} has {} answers", answers.len()) };
            let is_named = matches!(order, Order::Entity(_, Action::RetireSeen { .. }));
            match answer.result {
                Err(Rejection::NotAsSeen) if is_named => {}
                result if is_retired => assert_eq!(result, Err(Rejection::Retired), "{id:?}"),
                result => {
                    assert_eq!(result, Ok(Some(TRUCK)), "{id:?}");
                    expected.push(id);
                    is_retired = is_named || order == Order::Entity(TRUCK, Action::Retire);
                }
            }
        }
        let applied = bench.history().into_iter().filter(|it| matches!(it.2, Outcome::Applied(_)));
        assert_eq!(Vec::from_iter(applied.map(|(_, id, _)| id)), expected);
    }
}
