//! Liars that help no height along, so that an honest leader needs every honest mate, and answers for
//! the lag. It must keep the lead all the same.

use std::time::Duration;

use baton_group::Message;
use baton_protocol::{testing::Fixture, *};

use crate::{
    meddler::{AT_ONCE, Filter, link, meddle, open},
    net::{Net, TICK, default_quotas, padding},
};

const LEADER: u16 = 0;
const WITNESS: u16 = 1;
const DISTANT: ServerId = ServerId(2);

fn group(f: u8) -> Net {
    Net::new(Fixture::with(1, 1, f, |_, _| Vec::new(), default_quotas), 30)
}

/// After two seconds, the last f servers vote for no block that is proposed. Returns them.
fn undermine(net: &mut Net, f: u8) -> Vec<u16> {
    net.run(40 * TICK);
    let liars = Vec::from_iter(2 * u16::from(f) + 1..=3 * u16::from(f));
    for liar in &liars {
        let says: Filter = Box::new(|_, _, envelope| match &envelope.message {
            Message::Vote(signed) if signed.vote.value.is_some() => None,
            _ => AT_ONCE,
        });
        meddle(net, *liar, open(), says);
    }
    liars
}

fn leader_changes(net: &Net) -> u64 {
    net.node(WITNESS).status().replicas[0].leader_changes
}

/// In each tick of 20 s, each liar gives the leader alone so many lists of this size.
fn changes_under_lists(f: u8, lists: usize, bytes: usize) -> u64 {
    let mut net = group(f);
    let liars = undermine(&mut net, f);
    meddle(&mut net, LEADER, open(), link(2_100));
    for _ in 0..400 {
        for liar in liars.repeat(lists) {
            let list = net.sign(liar, RegionId(0), net.present().next(), padding(bytes));
            net.submit(LEADER, &list);
        }
        net.run(TICK);
    }
    leader_changes(&net)
}

/// They are too long to go unasked, and too short to hold a block up and be made to rest.
#[test]
fn lists_that_must_be_asked_for_at_every_height_depose_no_honest_leader() {
    assert_eq!(changes_under_lists(1, 1, 17_000), 0);
}

#[test]
fn many_short_lists_that_only_an_honest_leader_was_given_do_not_depose_it() {
    assert_eq!([1, 2].map(|f| changes_under_lists(f, 3, 12_000)), [0; 2]);
}

fn changes_with_a_distant_mate(f: u8) -> u64 {
    let (mut net, one_way) = (group(f), Duration::from_millis(80));
    net.testnet.machines.iter_mut().for_each(|it| it.further = [(DISTANT, one_way)].into());
    net.testnet.machines[DISTANT.index()].one_way = one_way;
    undermine(&mut net, f);
    net.run(400 * TICK);
    leader_changes(&net)
}

#[test]
#[should_panic(expected = "known issue L21")]
fn a_liar_cannot_depose_an_honest_leader_by_leaving_the_quorum_to_a_distant_mate() {
    assert_eq!(changes_with_a_distant_mate(1), 0, "known issue L21: honest leaders were deposed");
}

#[test]
#[should_panic(expected = "known issue L21")]
fn two_liars_cannot_depose_an_honest_leader_by_leaving_the_quorum_to_a_distant_mate() {
    assert_eq!(changes_with_a_distant_mate(2), 0, "known issue L21: honest leaders were deposed");
}
