//! Agencies send long lists, and one honest server has a small link that
//! `docs/liveness.md` still calls sound.

use baton_group::Message;
use baton_protocol::{testing::Fixture, *};

use crate::{
    meddler::{AT_ONCE, Filter, link, meddle, open},
    net::{Net, TICK, default_quotas, padding},
};

const LEADER: u16 = 0;
const WITNESS: u16 = 1;
const STARVED: u16 = 2;
/// 20 Mbit/s.
const SMALL_BYTES_PER_MS: usize = 2_500;
const LIST_BYTES: usize = 250_000;

fn calm(regions: u16, f: u8) -> Net {
    let mut net = Net::new(Fixture::with(regions, 1, f, |_, _| Vec::new(), default_quotas), 30);
    net.run(40 * TICK);
    net
}

fn leader_changes(net: &Net) -> u64 {
    net.node(WITNESS).status().replicas.iter().map(|replica| replica.leader_changes).sum()
}

/// Each agency gives these servers a list for each of the regions in turn, one in every `ticks`.
fn send_lists(
    net: &mut Net,
    (agencies, to): (&[u16], &[u16]),
    regions: &[RegionId],
    ticks: u32,
    seconds: u32,
) {
    for region in regions.iter().cycle().take((20 * seconds / ticks) as usize) {
        for agency in agencies {
            let list = net.sign(*agency, *region, net.present().next(), padding(LIST_BYTES));
            to.iter().for_each(|server| net.submit(*server, &list));
            net.run(ticks * TICK / agencies.len() as u32);
        }
    }
}

/// It hears no proposal, and so votes for no block whenever a height is slow.
fn deaf_to_proposals() -> Filter {
    Box::new(|_, _, envelope| match &envelope.message {
        Message::Vote(signed) if matches!(signed.vote.kind, VoteKind::Proposal { .. }) => None,
        _ => AT_ONCE,
    })
}

/// The leader has to send each list to every mate, which holds its block up and is charged to its loan.
#[test]
fn long_lists_that_only_an_honest_leader_was_given_do_not_use_up_its_loan() {
    let changes = |(liars, bytes_per_ms): (&[u16], usize)| {
        let mut net = calm(1, liars.len() as u8);
        meddle(&mut net, LEADER, open(), link(bytes_per_ms));
        liars.iter().for_each(|liar| meddle(&mut net, *liar, deaf_to_proposals(), open()));
        send_lists(&mut net, (liars, &[LEADER]), &[RegionId(0)], 4, 30);
        leader_changes(&net)
    };
    let cases: [(&[u16], _); 4] =
        [(&[3], 2_100), (&[3], 4_000), (&[5, 6], 2_100), (&[5, 6], 4_000)];
    assert_eq!(cases.map(changes), [0; 4]);
}

/// For 15 s an agency gives lists to all servers but the one on the small link, in the regions that two
/// others lead. So that one must ask for them all.
fn starve(regions: u16, ticks: u32) -> Net {
    let mut net = calm(regions, 1);
    meddle(&mut net, STARVED, link(SMALL_BYTES_PER_MS), open());
    let attacked = Vec::from_iter((0..regions).filter(|region| region % 4 < 2).map(RegionId));
    send_lists(&mut net, (&[3], &[0, 1, 3]), &attacked, ticks, 15);
    net
}

#[test]
#[should_panic(expected = "known issue L9")]
fn long_lists_that_fill_a_sound_link_depose_no_honest_leader() {
    assert_eq!(leader_changes(&starve(8, 2)), 0, "known issue L9: honest leaders were deposed");
}

#[test]
#[should_panic(expected = "known issue R9")]
fn a_replica_keeps_up_though_long_lists_fill_its_link() {
    let (mut net, mut oldest) = (starve(16, 1), None);
    net.request(STARVED, STARVED, &Request::Status);
    net.testnet.run_for(TICK, |_, to, frame| {
        if let (Link::Client { .. }, Ok(Response::Status(status))) = (to, decode(frame)) {
            oldest = status.replicas.iter().map(|replica| replica.tick).min();
        }
    });
    let lag = net.present().since(oldest.expect("it answers"));
    assert!(lag <= 20, "known issue R9: it is {lag} ticks behind");
}

/// Each mate was given another list, and forwards it. The last reaches the leader after 0.36 s, and its probe with it.
#[test]
fn an_honest_leader_is_no_censor_while_long_lists_are_forwarded_to_it_over_a_sound_link() {
    let mut net = calm(1, 1);
    meddle(&mut net, LEADER, link(2_100), open());
    for mate in 1..=3 {
        let list = net.sign(3, RegionId(0), net.present().next(), padding(LIST_BYTES));
        net.submit(mate, &list);
    }
    net.run(60 * TICK);
    assert!(net.took(WITNESS, baton_group::Path::InputForwarded) > 0);
    assert_eq!(leader_changes(&net), 0);
}
