//! Lying leaders that hand over when they must, and then make their heirs fail to win the lead back.

use std::time::Duration;

use baton_group::{Message, Path};
use baton_protocol::{RegionId, Round, VoteKind, testing::Fixture};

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
