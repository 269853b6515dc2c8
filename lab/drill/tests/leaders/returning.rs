//! Lying leaders that hand over when they must, and then make their heirs fail to win the lead back.

use std::time::Duration;

use baton_group::{Message, Path};
use baton_protocol::{RegionId, Round, Seat, SignedVote, VoteKind, testing::Fixture};

use crate::{
    meddler::{AT_ONCE, Filter, link, meddle, open},
    net::{Net, TICK, default_quotas, padding},
};

const WITNESS: u16 = 1;
const TICKS: u32 = 1_200;
/// The heir cannot fetch a block with such a list in time.
const LIST_BYTES: usize = 250_000;

/// In round 0 it holds each block up for its commands, and keeps from the heir the one that names it.
/// In later rounds it is punctual.
fn tripping(liar: u16, heir: u16) -> Filter {
    let mut round = Round(0);
    Box::new(move |_, to, envelope| match &envelope.message {
        Message::Vote(it)
            if matches!(it.vote.kind, VoteKind::Proposal { .. })
                && liar == u16::from(it.seat.0) =>
        {
            round = it.vote.round;
            AT_ONCE
        }
        _ if round > Round(0) => AT_ONCE,
        Message::Outline(it) if to.0 == heir && heir == u16::from(it.header().leader.0) => None,
        Message::Wanted(_) if to.0 == heir => None,
        Message::Block { .. } | Message::Fetched { .. } | Message::Commands(_) => None,
        Message::Wanted(_) => Some(Duration::from_millis(700)),
        _ => AT_ONCE,
    })
}

/// Each liar names the seat after which an accomplice or itself is next. It is punctual for the first so many
/// ticks of a term. Returns in how many ticks a liar leads.
fn ticks_led(liars_and_heirs: &[(u16, u16)], punctual_ticks: u32) -> u32 {
    let f = liars_and_heirs.len() as u8;
    let mut net = Net::new(Fixture::with(1, 1, f, |_, _| Vec::new(), default_quotas), 30);
    net.run(40 * TICK);
    for &(liar, heir) in liars_and_heirs {
        net.bequeath(liar, heir);
        if heir != liar {
            meddle(&mut net, heir, link(12_500), open());
        }
        meddle(&mut net, liar, open(), tripping(liar, heir));
    }
    let (mut led, mut term) = (0, (0, 0));
    for tick in 0..TICKS {
        let leader = u16::from(net.node(WITNESS).status().replicas[0].leader.0);
        if leader != term.0 {
            term = (leader, tick);
        }
        if liars_and_heirs.iter().any(|(liar, _)| *liar == leader) {
            led += 1;
            if tick >= term.1 + punctual_ticks {
                let list = net.sign(leader, RegionId(0), net.present().next(), padding(LIST_BYTES));
                net.submit(leader, &list);
            }
        }
        net.run(TICK);
    }
    assert!(net.took(WITNESS, Path::RoundFailed) >= f.into(), "an heir did not fail");
    led
}

/// One term is four heights of 0.85 s at most.
#[test]
fn a_liar_that_makes_its_heir_fail_gets_no_second_term() {
    let led = ticks_led(&[(0, 3)], 0);
    assert!(led <= 68, "it led for {led} ticks");
}

/// Each is punctual for 10 s, in the hope that the other's handover is forgotten.
#[test]
fn two_liars_that_make_their_heirs_fail_get_one_term_each() {
    let led = ticks_led(&[(0, 3), (4, 6)], 200);
    assert!(led <= 2 * (200 + 68), "they led for {led} ticks");
}

/// The second never hands over, and the first is next after it.
#[test]
fn two_liars_that_follow_each_other_get_one_term_each() {
    let led = ticks_led(&[(0, 5), (6, 6)], 0);
    assert!(led <= 2 * 124, "they led for {led} ticks");
}

/// The heir lacks the block that names it, and the liar withholds its precommit, so that only a later round
/// commits that block. The heir's own proposals are then lost, and the liar is next.
#[test]
fn a_liar_whose_heir_is_named_in_a_later_round_gets_no_second_term() {
    let (liar, heir) = (0, 3);
    let mut net = Net::new(Fixture::with(1, 1, 1, |_, _| Vec::new(), default_quotas), 30);
    net.run(40 * TICK);
    net.bequeath(liar, heir);
    let mut will = None;
    let says: Filter = Box::new(move |_, to, envelope| match &envelope.message {
        Message::Outline(it) if it.header().leader == Seat(3) => {
            will = will.or(Some(it.header().height));
            AT_ONCE.filter(|_| to.0 != heir)
        }
        Message::Outline(_) if will.is_none() => Some(Duration::from_millis(35)),
        Message::Vote(SignedVote { vote, .. }) => {
            let slot = (Some(vote.height), vote.round, vote.kind);
            AT_ONCE.filter(|_| slot != (will, Round(0), VoteKind::Precommit))
        }
        Message::Outline(_) | Message::Echo(_) => AT_ONCE,
        _ => None,
    });
    // It would otherwise commit that block by itself, and take no part in the later round.
    let hears: Filter = Box::new(|_, from, envelope| match &envelope.message {
        Message::Vote(it) if (it.vote.round, it.vote.kind) == (Round(0), VoteKind::Precommit) => {
            AT_ONCE.filter(|_| from.0 != WITNESS || it.vote.value.is_none())
        }
        _ => AT_ONCE,
    });
    meddle(&mut net, liar, hears, says);
    let mut round = Round(0);
    let hears: Filter = Box::new(move |_, _, envelope| match &envelope.message {
        Message::Vote(it) => {
            round = round.max(it.vote.round);
            AT_ONCE
        }
        Message::Outline(it) if round == Round(0) && it.header().leader == Seat(3) => None,
        Message::Block { .. } if round == Round(0) => None,
        _ => AT_ONCE,
    });
    let says: Filter = Box::new(|_, _, envelope| match &envelope.message {
        Message::Vote(it) if matches!(it.vote.kind, VoteKind::Proposal { .. }) => None,
        _ => AT_ONCE,
    });
    meddle(&mut net, heir, hears, says);
    let mut leaders = Vec::from_iter((0..1_000).map(|_| {
        net.run(TICK / 10);
        net.node(WITNESS).status().replicas[0].leader.0
    }));
    leaders.dedup();
    assert_eq!(net.took(WITNESS, Path::HandedOver), 0, "round 0 named the heir");
    assert_eq!(leaders, [0, 3, 1]);
    assert_eq!(net.took(WITNESS, Path::LiarPassedOver), 1, "the liar was given its round");
}
