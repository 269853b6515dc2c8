//! A chase round a corner where four regions meet, while they halt and fall silent at random.

use baton_protocol::{testing::Fixture, *};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    commands::{TRUCK, set},
    fake::*,
};

/// The truck drives laps round the corner, `reach_mm` from each border.
fn circling(reach_mm: i32, commands_max: u32) -> Bench {
    let beside = |(x, y)| Point { x: 100_000 + x * reach_mm, y: 100_000 + y * reach_mm };
    let lap = [(1, -1), (1, 1), (-1, 1), (-1, -1)].map(beside);
    let route = Vec::from_iter(lap.into_iter().cycle().take(WAYPOINTS_MAX));
    let truck = vehicle(0, 10, Plan::Route(route.into()));
    let truck = Entity { motion: Motion { from: lap[3], ..truck.motion }, ..truck };
    let populate = |region, _| Vec::from_iter((region == WEST).then(|| truck.clone()));
    Bench::new(Fixture::with(2, 2, 1, populate, |charter| {
        charter.agencies[0].quotas.commands_max = commands_max;
    }))
}

#[test]
fn commands_apply_once_and_in_order_round_a_corner_whose_regions_halt() {
    for seed in 0..20 {
        println!("seed {seed}");
        let dice = &mut StdRng::seed_from_u64(seed);
        let reach_mm = [250, 750, 1_250, 4_000][dice.random_range(0..4)];
        let mut bench = circling(reach_mm, [2, 8, 1_000][dice.random_range(0..3)]);
        bench.uplink_ms = [1, 60, 300, 700][dice.random_range(0..4)];
        let mut ids = Vec::new();
        for _ in 0..12 {
            ids.extend(bench.pester(1, dice.random_range(5..30)));
            let group = bench.group(RegionId(dice.random_range(0..4)));
            group.is_stalled = dice.random_ratio(1, 5);
            group.is_hidden = dice.random_ratio(1, 5);
            group.drops_every_other_list = dice.random_ratio(1, 5);
        }
        ids.extend([set(TRUCK), Order::Entity(TRUCK, Action::Retire)].map(|it| bench.send(it).id));
        for group in &mut bench.groups {
            (group.is_stalled, group.is_hidden, group.drops_every_other_list) = Default::default();
        }
        // A gateway calls a command `unknown` once it has long come no nearer to an answer.
        let (start, last) = (bench.tick(), ids[ids.len() - 1]);
        while let Some(progress) = bench.ask(|session, _| session.progress(last)) {
            assert!(bench.tick().since(progress.max(start)) < COMMANDS_LIFETIME_TICKS);
            assert!(bench.tick().since(start) < 1_000, "commands are still unanswered");
            bench.run_ticks(1);
        }
        bench.finish();
        bench.assert_applied(&ids);
    }
}
