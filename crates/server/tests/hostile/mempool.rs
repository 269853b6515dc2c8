//! An agency fills the mempools, and gives each server different commands.

use baton_group::{Message, Path};
use baton_protocol::{testing::Fixture, *};

use crate::group::{Group, REGION};

const MEMPOOL_BYTES: u32 = 32 << 10;

/// One region, in which each agency may have two commands in a tick.
fn cramped(f: u8) -> Group {
    Group::new(Fixture::with(
        1,
        1,
        f,
        |_, _| Vec::new(),
        |charter| {
            charter.limits.mempool_bytes = MEMPOOL_BYTES;
            charter.agencies.iter_mut().for_each(|agency| agency.quotas.commands_max = 2);
        },
    ))
}

#[test]
fn replicas_whose_mempools_are_full_still_vote_for_commands_that_only_the_leader_was_given() {
    for f in 1..=3 {
        let mut group = cramped(f);
        let liar = 3 * u16::from(f);
        group.switch(liar, false);
        for _ in 0..60 {
            for server in 0..liar {
                let own = group.sign(liar, group.present().next(), 20);
                group.submit(server, own);
                // As if every other server had passed some on, which the liar could bring about.
                for via in (0..=liar).filter(|via| *via != server && server != 0) {
                    let forwarded = group.sign(liar, group.present().next(), 3);
                    let forwarded = forwarded.into_iter().map(Message::Commands).collect();
                    group.tell(via, server, REGION, forwarded);
                }
            }
            group.run(1);
            // Each way in may be overfilled by one list.
            let most = (MEMPOOL_BYTES as usize + (5 << 10)) * (2 + usize::from(liar) / 2);
            assert!((0..liar).all(|server| group.node(server).held_bytes() <= most));
        }
        assert!(group.took(1, Path::MempoolFull) > 0 && group.took(1, Path::InputWanted) > 0);
        assert!((0..liar).all(|server| group.keeps_time(server)), "f = {f}");
        assert_eq!(group.status(1).leader_changes, 0, "f = {f}");
    }
}

#[test]
fn a_leader_is_not_blamed_for_more_commands_than_it_has_room_to_be_given() {
    // With room in every block, all that a follower holds is overdue at once.
    let limits = |charter: &mut Charter| charter.limits.mempool_bytes = 4 * MEMPOOL_BYTES;
    let mut group = Group::new(Fixture::with(1, 1, 1, |_, _| Vec::new(), limits));
    for _ in 0..40 {
        for follower in 1..4 {
            let own = group.sign(3, group.present().next(), 40);
            group.submit(follower, own);
        }
        group.run(1);
    }
    assert!(group.took(1, Path::InputForwarded) > 0 && group.took(1, Path::MempoolFull) > 0);
    assert_eq!((1..4).map(|server| group.took(server, Path::LeaderCensored)).sum::<u64>(), 0);
    assert!(group.keeps_time(1));
}

#[test]
fn a_leader_is_not_blamed_for_more_signatures_than_it_will_check_for_one_follower() {
    let mut group = Group::new(Fixture::grid(1, 1, 1));
    for _ in 0..80 {
        for follower in [1, 2].repeat(40) {
            let own = group.sign(3, group.present().next(), 1);
            group.submit(follower, own);
        }
        group.run(1);
    }
    assert!(group.took(1, Path::InputForwarded) > 0);
    assert_eq!((1..4).map(|server| group.took(server, Path::LeaderCensored)).sum::<u64>(), 0);
}

/// Each takes the leader 40 microseconds to check, out of the share that also pays for our batches.
#[test]
fn a_follower_passes_on_few_of_one_agencys_signatures_however_many_it_is_given() {
    let (mut group, mut passed_on) = (Group::new(Fixture::grid(1, 1, 1)), 0);
    for _ in 0..80 {
        for _ in 0..40 {
            let own = group.sign(3, group.present().next(), 1);
            group.submit(1, own);
        }
        group.testnet.run_for(crate::group::TICK, |from, to, frame| {
            if (from, to) == (ServerId(1), Link::Server(ServerId(0))) {
                let sent = decode::<baton_server::PeerFrame>(frame).unwrap().envelopes;
                passed_on +=
                    sent.iter().filter(|it| matches!(it.message, Message::Commands(_))).count();
            }
        });
    }
    // That is a hundredth of a core, for four seconds.
    assert!((100..1_000).contains(&passed_on), "{passed_on} of 3,200");
}

#[test]
fn a_list_that_its_client_has_overtaken_is_kept_until_it_expires() {
    for (age, dropped) in
        [(COMMANDS_LIFETIME_TICKS - 10, false), (COMMANDS_LIFETIME_TICKS - 1, true)]
    {
        let mut group = cramped(1);
        group.run(110);
        let tick = group.present().next();
        let new = group.sign(2, tick, 1).remove(0);
        let old = Hashed::new(Commands { tick: tick.minus(age), ..Commands::clone(&new.commands) });
        let (key, world) = (&group.fixture.agency_keys[2], group.fixture.world.id());
        let seal = Seal::all(key, world, 1, &[old.hash()]).remove(0);
        group.submit(1, vec![SignedCommands { commands: old, seal }]);
        (0..4).for_each(|server| group.submit(server, vec![new.clone()]));
        // Its leader hears nothing from server 1, so the old list gets no further.
        group.testnet.run_altering(3 * crate::group::TICK, |from, _, frame| {
            if from == ServerId(1) {
                *frame = encode(&baton_server::PeerFrame::default()).into();
            }
        });
        assert_eq!(group.node(1).held_bytes() == 0, dropped, "{age} ticks older");
    }
}
