//! What a client is sent before the commit, when the servers are far apart.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_group::Message;
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Node, PeerFrame,
    testing::{self, MemoryDisk, TestNet},
};

use super::town::{ANCHOR, REGIONS, vote_in};
use crate::cluster::CLIENT;

/// It leads no round in these stories.
const SOURCE: ServerId = ServerId(3);

struct Sites {
    fixture: Fixture,
    net: TestNet<Node>,
    /// All that the client has been sent, with the tick that was due then.
    sent: Vec<(ServerId, Tick, Response)>,
}

impl Sites {
    /// The client reads every region from one server.
    fn new(one_way_ms: u64) -> Self {
        let fixture = Fixture::grid(2, 2, 1);
        let mut net = TestNet::new(fixture.world.clone(), |server| {
            let disk = Arc::new(MemoryDisk::default());
            testing::init_disk(&fixture, server, disk.clone());
            testing::start(&fixture, server, disk, Moment(0)).unwrap()
        });
        net.one_way = Duration::from_millis(one_way_ms);
        let mut sites = Self { fixture, net, sent: Vec::new() };
        sites.run(3_010, |_, _, _| false);
        for region in REGIONS {
            sites.ask(SOURCE, &Request::Subscribe { region, from: None });
        }
        sites.run(100, |_, _, _| false);
        sites
    }

    fn ask(&mut self, server: ServerId, request: &Request) {
        self.net.deliver(server, LinkEvent::Frame(CLIENT, encode(request).into()));
    }

    fn follow(&mut self) {
        (0..4).for_each(|it| self.ask(ServerId(it), &Request::Precommits { anchor: ANCHOR }));
    }

    fn run(&mut self, ms: u64, is_lost: impl Fn(ServerId, ServerId, Option<Vote>) -> bool) {
        for _ in 0..ms {
            let now = testing::at(&self.fixture.world, self.net.now);
            let due = self.fixture.world.first_schedule().tick_at(now.unix_us + 999);
            self.net.run_altering(Duration::from_millis(1), |from, to, bytes| {
                let Link::Server(to) = to else {
                    return self.sent.push((from, due, decode(bytes).unwrap()));
                };
                let mut frame = decode::<PeerFrame>(bytes).unwrap();
                frame.envelopes.retain(|it| match it.message {
                    Message::Vote(_) => !is_lost(from, to, vote_in(it)),
                    _ => true,
                });
                *bytes = encode(&frame).into();
            });
        }
    }

    fn count(&self, counts: impl Fn(&Response) -> bool) -> usize {
        self.sent.iter().filter(|(.., response)| counts(response)).count()
    }

    /// Reads the source's stream as a client would that got no precommit. Each region's blocks must be true
    /// and in order. Returns how many came as previews, and how many of those lost.
    fn read(&self) -> (usize, usize) {
        let mut verifier = Verifier::new(self.fixture.world.clone());
        let (mut held, mut tips) = (Vec::<Delivery>::new(), BTreeMap::new());
        for (.., response) in self.sent.iter().filter(|(from, ..)| *from == SOURCE) {
            let blocks = match response.clone() {
                Response::Preview(preview) => {
                    held.push(preview);
                    continue;
                }
                Response::Certificate { precommit, seals } => {
                    let due = held.extract_if(.., |it| it.commit().vote().value == precommit.value);
                    due.map(|it| it.sealed(precommit.round, seals.clone())).collect()
                }
                Response::Block(block) => vec![Delivery::Block(block)],
                _ => continue,
            };
            for block in blocks {
                let Delivery::Block(block) = block else { panic!("nobody asked for summaries") };
                let header = verifier.block(block).unwrap().header().clone();
                let tip = tips.insert(header.region, header.clone());
                assert!(tip.is_none_or(|tip| tip.hash() == header.parent), "a gap or a repeat");
            }
        }
        let due = self.sent.last().unwrap().1;
        assert!(
            REGIONS.iter().all(|it| tips[it].last_tick.plus(2) >= due),
            "the stream has stopped"
        );
        let lost = held.iter().filter(|it| it.header().height <= tips[&ANCHOR].height).count();
        (self.count(|it| matches!(it, Response::Preview(_))), lost)
    }
}

#[test]
fn each_block_goes_ahead_and_one_certificate_follows_for_all_its_parts() {
    let mut sites = Sites::new(15);
    sites.follow();
    sites.run(100, |_, _, _| false);
    let whole = sites.count(|it| matches!(it, Response::Block(_)));
    sites.run(1_900, |_, _, _| false);
    let (previews, lost) = sites.read();
    assert!(previews >= 4 * 39 && lost == 0, "{previews} previews, of which {lost} lost");
    assert_eq!(sites.count(|it| matches!(it, Response::Block(_))), whole);
    assert!(sites.count(|it| matches!(it, Response::Certificate { .. })) <= previews / 4);
    assert_eq!(sites.count(|it| matches!(it, Response::Precommit(_))), 4 * 40);
}

#[test]
fn no_precommit_goes_to_a_client_before_its_tick_is_due_and_no_preview_a_whole_tick_before() {
    let mut sites = Sites::new(15);
    sites.follow();
    sites.run(2_000, |_, _, _| false);
    let (mut ticks, mut precommits) = (BTreeMap::new(), 0);
    for (from, due, response) in &sites.sent {
        match response {
            Response::Preview(it) => {
                assert!(it.header().last_tick <= due.next());
                ticks.insert(it.commit().vote().value, it.header().last_tick);
            }
            Response::Precommit(signed) if ticks.contains_key(&signed.vote.value) => {
                assert_eq!(u16::from(signed.seat.0), from.0);
                assert!(ticks[&signed.vote.value] <= *due);
                precommits += 1;
            }
            _ => {}
        }
    }
    assert!(precommits > 100);
}

#[test]
fn a_spare_certificate_shares_the_next_previews_packet() {
    let mut sites = Sites::new(15);
    sites.follow();
    sites.run(200, |_, _, _| false);
    let mut shared = 0;
    for _ in 0..500 {
        sites.sent.clear();
        sites.run(1, |_, _, _| false);
        let certificates = sites.count(|it| matches!(it, Response::Certificate { .. }));
        assert!(certificates == 0 || sites.count(|it| matches!(it, Response::Preview(_))) > 0);
        shared += certificates;
    }
    assert_eq!(shared, 10);
}

#[test]
fn the_last_certificate_before_a_stall_leaves_by_itself() {
    let mut sites = Sites::new(15);
    sites.follow();
    sites.run(500, |_, _, _| false);
    let is_proposal = |it: Vote| matches!(it.kind, VoteKind::Proposal { .. });
    sites.run(150, |_, _, vote| vote.is_some_and(is_proposal));
    let mut ours = sites.sent.iter().filter(|it| it.0 == SOURCE);
    assert!(matches!(ours.next_back(), Some((.., Response::Certificate { .. }))));
}

#[test]
fn a_client_gets_neither_unless_it_asks_and_only_as_many_as_it_asks_for() {
    let mut sites = Sites::new(15);
    let early = |it: &Response| matches!(it, Response::Preview(_) | Response::Precommit(_));
    sites.run(500, |_, _, _| false);
    assert_eq!(sites.count(early), 0);
    sites.follow();
    sites.run(10_000, |_, _, _| false);
    let precommits = sites.count(|it| matches!(it, Response::Precommit(_)));
    assert_eq!(precommits, 4 * PRECOMMITS_ASKED as usize);
    assert!(sites.read().0 <= precommits + 4);
}

#[test]
fn servers_that_are_near_each_other_send_only_whole_blocks() {
    let mut sites = Sites::new(1);
    sites.follow();
    sites.run(1_000, |_, _, _| false);
    assert_eq!(sites.count(|it| !matches!(it, Response::Block(_))), 0);
}

/// Mates are sent an overdue height's votes again and again, each other's among them.
#[test]
fn in_a_stall_a_client_is_sent_each_servers_own_precommit_once() {
    let mut sites = Sites::new(15);
    sites.follow();
    let is_precommit = |vote: Option<Vote>| vote.is_some_and(|it| it.kind == VoteKind::Precommit);
    sites.run(3_000, |from, _, vote| from != SOURCE && is_precommit(vote));
    let mut seen = Vec::new();
    for (from, _, response) in &sites.sent {
        if let Response::Precommit(signed) = response {
            assert_eq!(u16::from(signed.seat.0), from.0);
            assert!(!seen.contains(&signed));
            seen.push(signed);
        }
    }
    assert!(!seen.is_empty());
}

#[test]
fn the_stream_stays_whole_when_previews_lose_their_rounds_and_when_the_source_misses_its_vote() {
    let mut sites = Sites::new(15);
    sites.follow();
    let is_first_prevote = |it: Vote| (it.kind, it.round) == (VoteKind::Prevote, Round(0));
    for _ in 0..3 {
        sites.run(300, |_, _, vote| vote.is_some_and(is_first_prevote));
        sites.run(500, |_, _, _| false);
        sites.run(200, |_, to, _| to == SOURCE);
        sites.run(500, |_, _, _| false);
    }
    sites.run(1_000, |_, _, _| false);
    let (previews, lost) = sites.read();
    assert!(lost > 0 && previews > 2 * lost, "{previews} previews, of which {lost} lost");
}
