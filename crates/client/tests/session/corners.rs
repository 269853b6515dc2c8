//! A chase round a corner where four regions meet, while they halt and fall silent at random.

use std::collections::VecDeque;

use baton_protocol::{testing::Fixture, *};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    commands::{TRUCK, set},
    fake::*,
};

/// The truck drives laps round the corner, `reach_mm` from each border.
fn circling(reach_mm: i32, commands_max: u32) -> Bench {
    driving(LAP.into_iter().cycle(), reach_mm, commands_max)
}

/// The sides of the corner, in the order of a lap. The truck begins on the last.
const LAP: [(i32, i32); 4] = [(1, -1), (1, 1), (-1, 1), (-1, -1)];

fn driving(sides: impl Iterator<Item = (i32, i32)>, reach_mm: i32, commands_max: u32) -> Bench {
    let beside = |(x, y)| Point { x: 100_000 + x * reach_mm, y: 100_000 + y * reach_mm };
    let route = Vec::from_iter(sides.map(beside).take(WAYPOINTS_MAX));
    let truck = vehicle(0, 10, Plan::Route(route.into()));
    let truck = Entity { motion: Motion { from: beside(LAP[3]), ..truck.motion }, ..truck };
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

/// Every region keeps ticking, but each is late now and then, or is heard late. Returns the most ticks that
/// any command took.
fn longest_chase(seed: u64) -> u32 {
    let dice = &mut StdRng::seed_from_u64(seed);
    let near = |offset| Point { x: 100_000 + offset, y: 100_000 + offset };
    let plans =
        [Plan::Orbit { centre: near(0), radius: 6_000 }, Plan::Patrol(near(-8_000), near(8_000))];
    let truck = vehicle(0, dice.random_range(30..90), plans[dice.random_range(0..2)].clone());
    let truck = Entity { motion: Motion { from: near(-4_000), ..truck.motion }, ..truck };
    let populate = |region, _| Vec::from_iter((region == WEST).then(|| truck.clone()));
    let mut bench = Bench::new(Fixture::with(2, 2, 1, populate, |_| {}));
    bench.uplink_ms = [1, 60, 150, 400][dice.random_range(0..4)];
    bench.servers.iter_mut().for_each(|server| server.distance_ms = dice.random_range(0..150));
    let (lapses_in, commanded_in) = (dice.random_range(3..30), dice.random_range(1..40));
    let (mut open, mut longest) = (VecDeque::new(), 0);
    for _ in 0..900 {
        for group in &mut bench.groups {
            for is_late in [&mut group.is_stalled, &mut group.is_hidden] {
                *is_late = dice.random_ratio(
                    if *is_late { 3 } else { 1 },
                    if *is_late { 4 } else { lapses_in },
                );
            }
        }
        if dice.random_ratio(1, commanded_in) {
            open.push_back((bench.send(set(TRUCK)).id, bench.tick()));
        }
        bench.run_ticks(1);
        while open
            .pop_front_if(|(id, _)| bench.ask(|session, _| session.progress(*id)).is_none())
            .is_some()
        {}
        longest = longest.max(open.front().map_or(0, |(_, sent)| bench.tick().since(*sent)));
    }
    longest
}

/// To a client that reads the regions late, a lap looks like a refusal. In these seeds its copies then waited
/// for the wrong neighbour, for over 200 ticks.
#[test]
fn a_lap_that_was_taken_for_a_refusal_holds_no_command_up_for_long() {
    for seed in [8, 24, 33, 40, 56, 85, 109, 113, 130, 329] {
        let ticks = longest_chase(seed);
        assert!(ticks < 150, "seed {seed}: a command took {ticks} ticks");
    }
}

/// The truck stays 40 ticks in each region, so a lap outlasts any wait.
#[test]
fn a_command_catches_an_entity_that_circles_as_slowly_as_its_copies_travel() {
    for uplink_ms in [1_200, 1_500, 1_800] {
        let mut bench = circling(10_000, 1_000);
        bench.uplink_ms = uplink_ms;
        let id = bench.send(set(TRUCK)).id;
        bench.run_ticks(400);
        let unresolved = bench.ask(|session, _| session.unresolved());
        assert_eq!(unresolved, 0, "no answer, with an uplink of {uplink_ms} ms");
        bench.assert_applied(&[id]);
    }
}

/// After three laps the truck only shuttles between two regions. If a wait in one of the others ran
/// its course, a command would take up to 118 ticks.
#[test]
fn a_wait_is_called_off_once_its_entity_has_made_a_lap_elsewhere() {
    for sent_at in 20..60 {
        let sides = LAP.into_iter().cycle().take(13).chain([LAP[1], LAP[2]].into_iter().cycle());
        let mut bench = driving(sides, 1_250, 1_000);
        bench.uplink_ms = 300;
        bench.run_ticks(sent_at);
        let id = bench.send(set(TRUCK)).id;
        let is_answered = |_| {
            bench.run_ticks(1);
            bench.ask(|session, _| session.unresolved()) == 0
        };
        assert!((0..COMMANDS_LIFETIME_TICKS).any(is_answered), "sent at tick {sent_at}");
        bench.assert_applied(&[id]);
    }
}
