//! A reader is never much later than the (f+1)th quickest replica, and a client that is late or lost adds
//! little work.

use baton_protocol::*;

use crate::{
    commands::{parked, set},
    fake::*,
    left_behind::two_groups,
};

/// The group is two seconds behind the clock and far away, and has just been too slow at every seat. Then
/// the reader's source makes only four ticks a second, and the next seat falls behind by so many.
/// Returns the most ticks by which the reader trailed the other two.
fn worst_lag_behind_a_straggler(neighbour_ticks: u32, slow_ms: u64) -> u32 {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    bench.uplink_ms = 30;
    let reader = bench.subscribe(WEST, 1);
    bench.run_ticks(60);
    bench.group(WEST).is_hidden = true;
    bench.run_ticks(80);
    bench.group(WEST).is_hidden = false;
    (0..4).for_each(|server| bench.set(ServerId(server), Conduct::Slow(slow_ms)));
    let (mut straggler, mut worst) = (None, 0);
    for step in 0..600 {
        let level = bench.tick().minus(40);
        bench.servers.iter_mut().for_each(|server| server.newest = level);
        if step >= 60 {
            let (seat, since) = *straggler.get_or_insert((bench.sources(WEST)[0].index(), level));
            bench.servers[seat].newest = since.plus((step - 60) / 5);
            bench.servers[(seat + 1) % 4].newest = level.minus(neighbour_ticks).max(since);
            let held = bench.blocks(reader).last().unwrap().0.header().last_tick;
            worst = worst.max(level.since(held));
        }
        bench.run_ticks(1);
    }
    worst
}

#[test]
fn a_reader_soon_leaves_replicas_that_are_behind_their_late_group() {
    let cases = [(0, 30), (30, 30), (100, 30), (0, 150), (15, 150), (30, 150), (100, 150)];
    let lags = cases.map(|(ticks, slow_ms)| worst_lag_behind_a_straggler(ticks, slow_ms));
    assert!(lags.iter().all(|lag| *lag <= 50), "{lags:?} ticks behind");
}

/// The servers beyond its own group that a client dials in so long, while the whole world is down.
fn strays(client: u64, ms: u64) -> Vec<usize> {
    let mut bench = Bench::with(two_groups(1, Vec::new()), |it| it.client = ClientId(client));
    (0..8).for_each(|server| bench.set(ServerId(server), Conduct::Down));
    bench.subscribe(WEST, 1);
    bench.run_ms(ms);
    (4..8).filter(|it| bench.servers[*it].is_wanted).collect()
}

#[test]
fn clients_whose_servers_are_down_turn_to_different_others_and_ever_more_slowly() {
    assert_eq!([strays(4, 8), strays(6, 8)], [[4], [6]]);
    assert_eq!([strays(4, 50).len(), strays(4, 500).len()], [3, 4]);
}

#[test]
fn a_command_for_an_id_that_was_never_issued_goes_to_no_other_group() {
    let mut bench = Bench::new(two_groups(1, Vec::new()));
    bench.run_ticks(20);
    let id = bench.send(set(EntityId::new(WEST, 9))).id;
    assert_eq!(bench.answer_to(id), Err(Rejection::UnknownEntity));
    assert!(bench.servers[4..].iter().all(|it| !it.is_wanted));
}

/// It gets blocks at half the pace of the world, and so is fifteen seconds late in the end.
#[test]
fn the_commands_of_a_client_that_reads_ever_later_do_not_expire_on_their_way() {
    let mut bench = parked();
    let mut ids = bench.pester(1, 20);
    for step in 0..600 {
        let (reach, newest) = (Some(bench.tick()), Tick(20 + step / 2));
        bench.servers.iter_mut().for_each(|it| (it.reach, it.newest) = (reach, newest));
        let (before, now) = (bench.requests.len(), bench.tick());
        ids.extend(bench.pester(1, 1));
        for (_, request) in &bench.requests[before..] {
            let Request::Commands(lists) = request else { continue };
            assert!(lists.iter().all(|it| it.commands.last_tick() > now), "expired by tick {now}");
        }
    }
    bench.servers.iter_mut().for_each(|it| (it.reach, it.newest) = (None, Tick::NEVER));
    bench.finish();
    bench.assert_applied(&ids);
}
