//! The figures that `journal/floods.md` quotes for what an agency can do to commands and to leaders.
//! Time is made up, so they are the same on every machine. `--nocapture` shows them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_group::{Message, Path};
use baton_protocol::{testing::Fixture, *};
use baton_server::PeerFrame;

use crate::group::{Group, REGION, TICK};

const WATCHER: Link = Link::Client { agency: AgencyId(1), connection: 1 };

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn watch(group: &mut Group) {
    group.request(WATCHER, ServerId(1), &Request::Subscribe { region: REGION, from: None });
}

/// Runs for a tick. Returns the blocks that the watcher gets, each with the millisecond of the run.
fn blocks_of_a_tick(group: &mut Group) -> Vec<(u64, CertifiedBlock)> {
    let mut blocks = Vec::new();
    for _ in 0..TICK.as_millis() {
        let now = group.testnet.now.0 / 1_000;
        group.testnet.run_for(ms(1), |_, to, frame| {
            if let (WATCHER, Ok(Response::Block(block))) = (to, decode(frame)) {
                blocks.push((now, block));
            }
        });
    }
    blocks
}

fn answers(blocks: &[(u64, CertifiedBlock)]) -> usize {
    let ticks = blocks.iter().flat_map(|(_, block)| block.ticks().unwrap());
    ticks.flat_map(|(_, events)| events).filter(|it| matches!(it, Event::Answered { .. })).count()
}

#[test]
fn commands_given_to_a_distant_leader_alone_make_ticks_late_and_do_not_depose_it() {
    let worst_lag_ms = |round_trip: u64, servers: u16, from_tick: u32| {
        let mut group = Group::new(Fixture::grid(1, 1, 1));
        group.delay(move |_, _, _| ms(round_trip / 2));
        group.run(from_tick);
        let changes = group.status(1).leader_changes;
        let leader = u16::from(group.status(1).leader.0);
        watch(&mut group);
        group.run(1);
        let mut worst = 0;
        for _ in 0..200 {
            let list = group.sign(3, group.present().next(), 1);
            (0..servers).for_each(|n| group.submit((leader + n) % 4, list.clone()));
            for (at, block) in blocks_of_a_tick(&mut group) {
                worst = worst.max(at - 50 * u64::from(block.header().first_tick.0));
            }
        }
        assert_eq!(group.status(1).leader_changes, changes);
        worst
    };
    let lags = [30, 70].map(|trip| [4, 1].map(|servers| worst_lag_ms(trip, servers, 100)));
    assert_eq!(lags, [[15, 34], [85, 152]]);
    // At 70 ms the lag creeps up for 17 ticks, until a block takes two. The first list adds a round trip to it.
    let lags = BTreeSet::from_iter((101..118).map(|from_tick| worst_lag_ms(70, 1, from_tick)));
    assert_eq!((lags.first(), lags.last()), (Some(&117), Some(&162)));
}

#[test]
fn a_leader_can_hold_each_command_back_for_a_few_ticks() {
    let stays = |ticks: &u32| {
        let (mut group, ticks) = (Group::new(Fixture::grid(1, 1, 1)), *ticks);
        group.testnet.machines[0].node.build_blocks_with(Arc::new(move |region, _, inputs| {
            for (n, tick) in (1..).zip(&mut inputs.ticks) {
                let now = region.base().tick.plus(n);
                tick.commands.retain(|commands| commands.tick.plus(ticks) <= now);
            }
            region.stage(Seat(0), inputs)
        }));
        for _ in 0..100 {
            let list = group.sign(3, group.present().next(), 1);
            (0..4).for_each(|server| group.submit(server, list.clone()));
            group.run(1);
        }
        group.status(1).leader_changes == 0
    };
    assert_eq!((0..10).take_while(stays).last(), Some(1));
}

/// In how many of 200 ticks a server leads that proposes this late and never hands over, among mates whose
/// queues are this long. It leads at first.
fn ticks_led(queue_ms: u64, late_ms: u64) -> usize {
    let mut group = Group::new(Fixture::grid(1, 1, 1));
    // Every server reads its sockets only this often, as if its steps took that long.
    let queued = move |now: Moment| {
        let step = 1_000 * queue_ms.max(1);
        Duration::from_micros(step - now.0 % step)
    };
    group.delay(move |now, _, _| queued(now));
    group.run(100);
    let leader = group.status(1).leader;
    let node = &mut group.testnet.machines[leader.index()].node;
    node.build_blocks_with(Arc::new(move |region, _, inputs| region.stage(leader, inputs)));
    group.delay(move |now, from, frame| {
        let envelopes = decode::<PeerFrame>(frame).unwrap().envelopes;
        let proposes = envelopes.iter().any(|it| matches!(it.message, Message::Outline(_)));
        let late = ms(if proposes && from.index() == leader.index() { late_ms } else { 0 });
        late + queued(now + late)
    });
    let leads = |_: &u32| {
        group.run(1);
        group.status(1).leader == leader
    };
    (0..200).filter(leads).count()
}

#[test]
fn a_leader_that_is_120_ms_late_is_replaced_though_its_mates_are_overloaded() {
    assert!(ticks_led(70, 120) < 50, "it still leads");
}

#[test]
fn a_leader_that_is_200_ms_late_is_replaced_though_its_mates_queue_for_150() {
    assert!(ticks_led(150, 200) < 50, "it still leads");
}

/// Whether it is depends on how the queues fall between the ticks, so several are tried.
#[test]
fn a_leader_that_is_later_than_the_longest_queue_of_its_mates_is_replaced() {
    for queue_ms in [100, 130, 150, 170, 200] {
        assert!(ticks_led(queue_ms, queue_ms + 50) < 50, "it still leads at {queue_ms}");
    }
}

#[test]
fn a_leader_that_is_20_ms_late_is_replaced_however_overloaded_its_mates_are() {
    assert_eq!(ticks_led(0, 10), 200);
    let led =
        [0, 70, 150, 170].map(|queue_ms| [20, 330].map(|late_ms| ticks_led(queue_ms, late_ms)));
    assert!(led.as_flattened().iter().all(|ticks| *ticks < 50), "{led:?}");
}

/// A leader leaves out agency 0's commands, while some agencies give its mates long lists that it
/// lacks. Returns after how many ticks it is replaced.
fn censor_lasts(f: u8, flooders: u16, is_shared: bool) -> Option<u32> {
    let lifted = |charter: &mut Charter| {
        charter.regions[0].first_leader = Seat(is_shared.into());
        charter.agencies.iter_mut().for_each(|agency| agency.quotas = Quotas::LIFTED)
    };
    let fixture = Fixture::with(2, 1, f, |_, _| Vec::new(), lifted);
    let mut group = Group::new(if is_shared { fixture } else { fixture.solo() });
    let (censored, censor) = (RegionId(1), 1);
    group.testnet.machines[censor].node.build_blocks_with(Arc::new(move |region, _, inputs| {
        for tick in &mut inputs.ticks {
            tick.commands.retain(|commands| commands.agency != AgencyId(0));
        }
        region.stage(Seat(censor as u8), inputs)
    }));
    let servers = 0..=3 * u16::from(f);
    let order = |bytes| Order::Entity(EntityId(0), Action::Set(vec![0; bytes][..].into()));
    (0..240).find_map(|tick| {
        for agency in 1..=flooders {
            // The first region's replicas have their turns first, and so take the rate first.
            let list = group.sign_orders(agency, REGION, [order(25_000)]);
            servers.clone().skip(1).for_each(|server| group.submit(server, vec![list.clone()]));
        }
        if tick >= 40 {
            let list = group.sign_orders(0, censored, [order(1)]);
            servers.clone().for_each(|server| group.submit(server, vec![list.clone()]));
        }
        group.run(1);
        let status = group.node(2).status().replicas.remove(censored.index());
        (status.leader_changes > 0).then(|| tick - 40)
    })
}

#[test]
fn f_agencies_cannot_shelter_a_censor_by_using_up_the_rate_of_forwarding() {
    for is_shared in [false, true] {
        let lasts = [0, 2, 3].map(|flooders| censor_lasts(3, flooders, is_shared));
        assert_eq!(lasts, [Some(4); 3], "on a shared chain: {is_shared}");
    }
}

/// The commands of one agency that are answered in the fourth second of offering too many.
fn answered_in_a_second(mut offer: impl FnMut(&mut Group) -> Vec<Vec<SignedCommands>>) -> usize {
    let lifted = |charter: &mut Charter| charter.agencies[3].quotas = Quotas::LIFTED;
    let mut group = Group::new(Fixture::with(1, 1, 1, |_, _| Vec::new(), lifted));
    watch(&mut group);
    let mut answered = 0;
    for tick in 0..80 {
        for frame in offer(&mut group) {
            (0..4).for_each(|server| group.submit(server, frame.clone()));
        }
        answered += usize::from(tick >= 60) * answers(&blocks_of_a_tick(&mut group));
    }
    assert_eq!(group.took(1, Path::LeaderChanged), 0);
    answered
}

#[test]
fn the_rates_at_which_one_agencys_lists_are_answered() {
    let sign = |group: &mut Group, lists| group.sign(3, group.present().next(), lists);
    let signed_singly = answered_in_a_second(|it| (0..100).map(|_| sign(it, 1)).collect());
    let signed_together = answered_in_a_second(|it| vec![sign(it, 100)]);
    let long = Order::Entity(EntityId(0), Action::Set(vec![0; 50_000][..].into()));
    let of_50_kb = answered_in_a_second(|group| {
        (0..10).map(|_| vec![group.sign_orders(3, REGION, [long.clone()])]).collect()
    });
    assert_eq!([signed_singly, signed_together, of_50_kb], [858, 1_280, 100]);
}

/// A clock that is slow by no more than the way from its mates is not put forward.
#[test]
fn a_distant_leader_whose_clock_is_slightly_slow_is_not_deposed() {
    for one_way_ms in [15, 35, 100] {
        let mut group = Group::new(Fixture::grid(1, 1, 1));
        group.delay(move |_, _, _| ms(one_way_ms));
        group.run(200);
        let ReplicaStatus { leader, leader_changes, .. } = group.status(1);
        let failed = group.took(1, Path::RoundFailed);
        for slow_ms in 1..=one_way_ms as i64 {
            group.testnet.machines[leader.index()].slow_ms = slow_ms;
            group.run(1);
        }
        group.run(200);
        assert_eq!(group.took(1, Path::RoundFailed), failed, "at {one_way_ms} ms");
        assert_eq!(group.status(1).leader_changes, leader_changes, "at {one_way_ms} ms");
    }
}

#[test]
#[should_panic(expected = "known issue K85")]
fn a_censor_is_replaced_after_two_ticks() {
    for flooders in [0, 2, 3] {
        assert_eq!(censor_lasts(3, flooders, false), Some(2), "known issue K85: it lasts four");
    }
}
