//! An agency spends all that its shares have saved up, at the worst moment.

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

fn frame_of(messages: impl Iterator<Item = Message>) -> Vec<u8> {
    let envelopes = messages.map(|message| Envelope { region: REGION, message }).collect();
    encode(&PeerFrame { heartbeat: None, envelopes })
}

/// A leader whose proposal is due, and who has just been sent these frames.
fn flooded_leader(frames: Vec<(Link, Vec<u8>)>) -> (Group, Sent) {
    let crowd = |_, area: Rect| {
        let attributes = vec![7; ATTRIBUTE_BYTES_MAX][..].into();
        vec![Entity { attributes, ..Entity::still(Kind::Person, AgencyId(0), area.min) }; 1_000]
    };
    let lifted = |charter: &mut Charter| charter.agencies[0].quotas = Quotas::LIFTED;
    let (mut group, mut sent) =
        (Group::new(Fixture::with(1, 1, 1, crowd, lifted)), Sent::default());
    group.testnet.run_for(Duration::from_millis(38), |_, _, _| {});
    group.testnet.now = group.testnet.now + Duration::from_millis(2);
    let now = at(&group.fixture.world, group.testnet.now);
    for (link, frame) in frames {
        group.testnet.machines[0].handle(now, LinkEvent::Frame(link, frame.into()), &mut sent);
    }
    (group, sent)
}

/// Requests for 6 chunks on each of two links.
fn asking() -> Vec<(Link, Vec<u8>)> {
    let offsets = (0..6).map(|index| index * CHUNK_BYTES_MAX as u64);
    let all = offsets.map(|offset| ChunkRequest { region: REGION, height: Height(0), offset });
    let from_client = all.clone().map(|request| (CLIENT, encode(&Request::Chunk(request))));
    from_client.chain([(SERVER, frame_of(all.map(Message::FetchChunk)))]).collect()
}

/// What takes about 3 ms to read, on each of two links.
fn chatter() -> Vec<(Link, Vec<u8>)> {
    let mut frames = vec![(CLIENT, encode(&Request::Unsubscribe { region: REGION })); 500];
    frames.push((SERVER, frame_of((0..3_000).map(|_| Message::Past(Vec::new())))));
    frames
}

fn step(group: &mut Group, out: &mut dyn Outlet) -> Moment {
    let now = at(&group.fixture.world, group.testnet.now);
    group.testnet.machines[LEADER.index()].step(now, out).unwrap()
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
fn a_proposal_leaves_after_one_turn_of_a_flood_and_the_rest_is_served_afterwards() {
    let (mut group, mut sent) = flooded_leader(asking());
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
    for (frames, asked) in [(chatter(), 0), (asking(), 6)] {
        let (mut group, mut sent) = flooded_leader(frames);
        assert!(asked > 0 || group.node(LEADER.0).held_bytes() > 0);
        group.testnet.now = group.testnet.now + Duration::from_millis(250);
        step(&mut group, &mut sent);
        assert_eq!((group.node(LEADER.0).held_bytes(), chunks(&sent)), (0, [asked; 2]));
    }
}

#[derive(Default)]
struct Asked {
    paused: Vec<(Link, Class)>,
    closed: Vec<Link>,
}

impl Outlet for Asked {
    fn send(&mut self, _: Link, _: &[u8]) {}
    fn backlog(&self, _: Link) -> usize {
        0
    }
    fn pause(&mut self, from: Link, class: Class) {
        self.paused.push((from, class));
    }
    fn close(&mut self, link: Link) {
        self.closed.push(link);
    }
}

#[test]
fn a_connection_is_not_read_while_it_has_something_waiting() {
    let (mut group, _) = flooded_leader(chatter());
    let paused = Vec::from_iter((0..20).map(|_| {
        let mut asked = Asked::default();
        step(&mut group, &mut asked);
        asked.paused
    }));
    let bulk = [SERVER, CLIENT].map(|link| (link, Class::Bulk));
    assert_eq!((&paused[0][..], &paused[19][..]), (&bulk[..], &[][..]));
}

#[test]
fn what_waits_for_a_turn_takes_bounded_memory_and_then_costs_its_link() {
    let ((mut group, _), mut asked) = (flooded_leader(chatter()), Asked::default());
    let now = at(&group.fixture.world, group.testnet.now);
    let held = (0..40).map(|_| {
        let frame = LinkEvent::Frame(SERVER, vec![Class::BULK_MARK; 1 << 20].into());
        group.testnet.machines[LEADER.index()].handle(now, frame, &mut asked);
        group.node(LEADER.0).held_bytes()
    });
    assert!((16 << 20..18 << 20).contains(&held.max().unwrap()));
    assert_eq!(asked.closed, [SERVER, SERVER]);
}
