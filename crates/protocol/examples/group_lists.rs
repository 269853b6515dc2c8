//! Compares one list of commands for each region with one for each group, from the client's signing to the
//! server's check. `journal/group-lists.md` has the results.
//!
//! ```sh
//! cargo run --release --package baton-protocol --example group_lists
//! ```
//!
//! It prints medians for one agency's commands to one group in one tick. Caches are warm.

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::{hint::black_box, time::Instant};

use baton_protocol::{testing::Fixture, *};

const ROUNDS: u32 = 2_001;

fn lists(regions: &[RegionId], each: u32, round: u32) -> Vec<Commands> {
    let (tick, mut number) = (Tick(round + 1), u64::from(round) * 1_000);
    let list = |&region| {
        let command = |n| {
            number += 7;
            let heading =
                Velocity { x: (number * 7_919 % 2_000) as _, y: (number * 613 % 2_000) as _ };
            let id = EntityId::new(region, (number as u32 + n) * 31 % 5_000);
            let order = Order::Pinned(id, Action::Steer(heading));
            Command { number, after: None, valid_from: tick, valid_until: tick.plus(200), order }
        };
        let list = (0..each).map(command).collect();
        Commands { region, agency: AgencyId(0), client: ClientId(1), tick, list }
    };
    regions.iter().map(list).collect()
}

/// The microseconds to sign and pack, those to unpack and check, and the frame's bytes.
fn time<T: Pack>(world: &World, sign: impl FnOnce() -> T, check: impl FnOnce(T)) -> [f64; 3] {
    let (began, mut frame) = (Instant::now(), Vec::new());
    pack(world, &mut Memory::default(), &sign(), &mut frame);
    let sent = began.elapsed();
    let began = Instant::now();
    let (unpacked, _) = unpack(world, &mut Memory::default(), &frame, CLIENT_FRAME_BYTES_MAX);
    check(unpacked.expect("it was just packed"));
    [sent.as_secs_f64() * 1e6, began.elapsed().as_secs_f64() * 1e6, frame.len() as f64]
}

fn main() {
    let fixture = Fixture::grid(16, 13, 1);
    let (world, key) = (&fixture.world, &fixture.agency_keys[0]);
    let siblings = world.edition().siblings(RegionId(0));
    let (mut verifier, terms) = (Verifier::new(world.clone()), EditionId::FIRST);
    println!("regions x commands: client us, server us, bytes; by region, and then by group");
    for (regions, each) in [(1, 1), (7, 1), (21, 1), (21, 8)] {
        let mut figures = Vec::new();
        for round in 0..ROUNDS {
            let [apart, together] = [(); 2].map(|()| lists(&siblings[..regions], each, round));
            let sign = || {
                let all = Vec::from_iter(apart.into_iter().map(Hashed::new));
                let leaves = Vec::from_iter(all.iter().map(Hashed::hash));
                let pairs = all.into_iter().zip(Seal::all(key, world.id(), round.into(), &leaves));
                Vec::from_iter(pairs.map(|(commands, seal)| SignedCommands { commands, seal }))
            };
            let by_region = time(world, sign, |all| {
                all.into_iter().for_each(|it| {
                    _ = black_box(verifier.commands(terms, it).expect("it is good"))
                });
            });
            let sign = || {
                SignedGroupCommands::new(key, world, GroupCommands::of(together).expect("they fit"))
            };
            let by_group = time(world, sign, |it| {
                _ = black_box(verifier.group_commands(terms, it).expect("it is good"))
            });
            figures.push([by_region, by_group].concat());
        }
        let median = |column: usize| {
            let mut all = Vec::from_iter(figures.iter().map(|it| it[column]));
            all.sort_by(f64::total_cmp);
            format!("{:7.1}", all[all.len() / 2])
        };
        println!("{regions:2} x {each}: {}", String::from_iter((0..6).map(median)));
    }
}
