//! An agency spends all that its rate limits have saved up, at the worst moment.

use std::time::Duration;

use baton_group::{Envelope, Message, MessageKind};
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Machine, PeerFrame,
    testing::{Sent, at},
};

use crate::group::{Group, REGION};

const LEADER: ServerId = ServerId(0);
const SERVER: Link = Link::Server(ServerId(3));
const CLIENT: Link = Link::Client { agency: AgencyId(3), connection: 0 };
const CHUNK: ChunkRequest = ChunkRequest { region: REGION, height: Height(0), offset: 0 };

/// A leader whose proposal is due, and who has just been asked for 6 chunks on each of two links.
fn flooded_leader() -> (Group, Sent) {
    let crowd = |_, area: Rect| vec![Entity::still(Kind::Person, AgencyId(0), area.min); 30_000];
    let (mut group, mut sent) =
        (Group::new(Fixture::with(1, 1, 1, crowd, |_| {})), Sent::default());
    group.testnet.run_for(Duration::from_millis(38), |_, _, _| {});
    group.testnet.now = group.testnet.now + Duration::from_millis(2);

    let envelopes = vec![Envelope { region: REGION, message: Message::FetchChunk(CHUNK) }; 6];
    let mut frames = vec![(SERVER, encode(&PeerFrame { heartbeat: None, envelopes }))];
    frames.resize(7, (CLIENT, encode(&Request::Chunk(CHUNK))));
    let now = at(&group.fixture.world, group.testnet.now);
    for (link, frame) in frames {
        group.testnet.machines[0].handle(now, LinkEvent::Frame(link, frame.into()), &mut sent);
    }
    (group, sent)
}

fn step(group: &mut Group, sent: &mut Sent) -> Moment {
    let now = at(&group.fixture.world, group.testnet.now);
    group.testnet.machines[LEADER.index()].step(now, sent).unwrap()
}

fn chunks(sent: &Sent) -> [usize; 2] {
    let bytes = |link| sent.0.iter().filter(move |(to, _)| *to == link).map(|(_, it)| it.len());
    [SERVER, CLIENT].map(|link| bytes(link).sum::<usize>() / CHUNK_BYTES_MAX)
}

fn has_proposed(sent: &Sent) -> bool {
    let frames = sent.0.iter().filter(|(to, _)| *to == Link::Server(ServerId(1)));
    let mut all = frames.flat_map(|(_, frame)| decode::<PeerFrame>(frame).unwrap().envelopes);
    all.any(|envelope| MessageKind::from(&envelope.message) == MessageKind::Outline)
}

#[test]
fn a_proposal_leaves_after_one_slice_of_a_flood_and_the_rest_is_served_afterwards() {
    let (mut group, mut sent) = flooded_leader();
    for _ in 0..3 {
        if !has_proposed(&sent) {
            step(&mut group, &mut sent);
        }
    }
    assert!(has_proposed(&sent));
    assert_eq!(chunks(&sent), [1, 1]);

    let mut before = chunks(&sent);
    while step(&mut group, &mut sent) <= group.testnet.now {
        let after = chunks(&sent);
        assert!(after[0] + after[1] <= before[0] + before[1] + 1);
        before = after;
    }
    assert_eq!(chunks(&sent), [6, 6]);
    assert_eq!(group.node(LEADER.0).held_bytes(), 0);
}

#[test]
fn a_server_too_busy_to_take_many_steps_still_gets_through_what_has_waited() {
    let (mut group, mut sent) = flooded_leader();
    group.testnet.now = group.testnet.now + Duration::from_millis(250);
    step(&mut group, &mut sent);
    assert_eq!(chunks(&sent), [6, 6]);
}

#[test]
fn a_sender_is_not_read_while_it_has_something_waiting() {
    struct Paused(Vec<Link>);
    impl Outlet for Paused {
        fn send(&mut self, _: Link, _: &[u8]) {}
        fn backlog(&self, _: Link) -> usize {
            0
        }
        fn pause(&mut self, from: Link) {
            self.0.push(from);
        }
    }
    let (mut group, _) = flooded_leader();
    let now = at(&group.fixture.world, group.testnet.now);
    let paused = Vec::from_iter((0..20).map(|_| {
        let mut paused = Paused(Vec::new());
        group.testnet.machines[LEADER.index()].step(now, &mut paused).unwrap();
        paused.0
    }));
    assert_eq!((&paused[0][..], &paused[19][..]), (&[SERVER, CLIENT][..], &[][..]));
}

#[test]
fn what_waits_for_a_slice_takes_bounded_memory() {
    let (mut group, _) = flooded_leader();
    for _ in 0..40 {
        group.testnet.deliver(LEADER, LinkEvent::Frame(SERVER, vec![0; 1 << 20].into()));
    }
    assert!((16 << 20..18 << 20).contains(&group.node(LEADER.0).held_bytes()));
}
