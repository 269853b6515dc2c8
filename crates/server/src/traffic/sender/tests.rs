use baton_protocol::testing::{Fixture, chunk_of};

use super::*;

const PEER: ServerId = ServerId(1);
const NOW: Moment = Moment(0);

/// A connection that takes nothing until it is told to.
#[derive(Default)]
struct Stalled {
    /// The regions of the messages in each frame.
    frames: Vec<(Class, Vec<u16>)>,
    envelopes: Vec<Envelope>,
    backlog: usize,
    is_closed: bool,
}

impl Outlet for Stalled {
    fn send(&mut self, to: Link, frame: &[u8]) {
        let (class, envelopes) =
            (Class::of(to, frame), decode::<PeerFrame>(frame).unwrap().envelopes);
        self.backlog += if class == Class::Bulk { frame.len() } else { 0 };
        self.frames.push((class, envelopes.iter().map(|it| it.region.0).collect()));
        self.envelopes.extend(envelopes);
    }

    fn backlog(&self, _: Link) -> usize {
        self.backlog
    }

    fn close(&mut self, _: Link) {
        self.is_closed = true;
    }
}

fn setting() -> (Sender, Stalled) {
    (Sender::new(Fixture::grid(1, 1, 1).world), Stalled::default())
}

fn bulk(region: u16, bytes: usize) -> Envelope {
    let request = ChunkRequest { region: RegionId(region), height: Height(0), offset: 0 };
    let message = Message::Chunk(chunk_of(&vec![0; bytes], request).unwrap());
    Envelope { region: request.region, message }
}

fn want(block: u8) -> Envelope {
    Envelope { region: RegionId(9), message: Message::Want(Want::Block(Hash([block; 32]))) }
}

#[test]
fn votes_leave_at_once_and_light_regions_overtake_a_heavy_one() {
    let (mut sender, mut out) = setting();
    (0..3).for_each(|_| sender.add([PEER], bulk(0, 100_000)));
    sender.send(NOW, &mut out);
    [bulk(1, 100), want(0), bulk(2, 200)].into_iter().for_each(|it| sender.add([PEER], it));
    assert!(sender.send(NOW, &mut out) < Moment::NEVER, "it must look again");
    assert_eq!(mem::take(&mut out.frames), [(Class::Bulk, vec![0]), (Class::Votes, vec![9])]);
    out.backlog = 0;
    sender.send(NOW, &mut out);
    assert_eq!(out.frames, [(Class::Bulk, vec![1, 2]), (Class::Bulk, vec![0])]);
}

/// A connection that takes ordinary frames at once, and heavy ones only when it is told to.
#[derive(Default)]
struct Overtaking {
    inner: Stalled,
    heavy: Vec<Vec<u8>>,
}

impl Outlet for Overtaking {
    fn send(&mut self, to: Link, frame: &[u8]) {
        self.inner.send(to, frame);
    }

    fn send_heavy(&mut self, _: Link, frame: &[u8]) {
        self.heavy.push(frame.to_vec());
    }

    fn backlog(&self, to: Link) -> usize {
        self.heavy_backlog(to)
    }

    fn heavy_backlog(&self, _: Link) -> usize {
        self.heavy.iter().map(Vec::len).sum()
    }
}

#[test]
fn a_heavy_message_holds_up_the_rest_of_its_own_flow_and_no_other() {
    let (mut sender, mut out) = (setting().0, Overtaking::default());
    let own = [bulk(0, 1), bulk(0, 100_000), bulk(0, 2), bulk(0, 100_001), bulk(0, 3)];
    for (envelope, n) in own.iter().zip(1..) {
        [envelope.clone(), bulk(1, n)].into_iter().for_each(|it| sender.add([PEER], it));
        sender.send(NOW, &mut out);
        assert_eq!(out.inner.envelopes.pop(), Some(bulk(1, n)));
    }
    while let Some(frame) = out.heavy.pop() {
        assert!(out.heavy.is_empty());
        out.send(Link::Server(PEER), &frame);
        sender.send(NOW, &mut out);
    }
    assert!(out.inner.envelopes == own && sender.backlog(PEER, &out) == 0);
}

#[test]
fn a_request_is_ignored_only_while_its_own_answer_has_yet_to_leave() {
    let (mut sender, mut out) = setting();
    sender.begin_answer(want(0));
    sender.add([PEER], bulk(9, 100));
    assert!(sender.end_answer().bytes > 100);
    let on_their_way = |sender: &mut Sender, out: &Stalled| {
        [0, 1].map(|block| sender.is_on_its_way(PEER, &want(block), out))
    };
    assert_eq!(on_their_way(&mut sender, &out), [true, false]);
    sender.send(NOW, &mut out);
    out.backlog = 1;
    assert_eq!(on_their_way(&mut sender, &out), [true, false]);
    out.backlog = 0;
    assert_eq!(on_their_way(&mut sender, &out), [false, false]);
}

#[test]
fn a_server_that_does_not_read_loses_its_link_and_no_single_message() {
    let (mut sender, mut out) = setting();
    out.backlog = BULK_ROOM_BYTES;
    let envelope = bulk(0, 500_000);
    let kept = (0..100).take_while(|_| {
        sender.add([PEER], envelope.clone());
        sender.send(NOW, &mut out);
        !out.is_closed
    });
    assert_eq!(kept.count(), QUEUE_BYTES_MAX / 500_000);
    assert_eq!(sender.backlog(PEER, &out), out.backlog);
}

#[test]
fn a_request_costs_more_when_there_is_more_to_search() {
    let (mut sender, _) = setting();
    (0..6_400).for_each(|_| sender.add([PEER], bulk(0, 1)));
    assert_eq!(sender.search_cost(PEER), Work::micros(100));
}

#[test]
fn one_echo_waits_for_each_region_and_it_is_the_latest_in_the_place_of_the_first() {
    let (mut sender, mut out) = setting();
    let echo = |region, n| Envelope { region: RegionId(region), message: Message::Echo(n) };
    // The numbers begin again, as they do when the mate's replica starts afresh.
    for last in [10_000, 1] {
        out.backlog = BULK_ROOM_BYTES;
        [echo(0, 0), bulk(0, 1), echo(1, 7)].into_iter().for_each(|it| sender.add([PEER], it));
        (1..=last).for_each(|n| sender.add([PEER], echo(0, n)));
        sender.send(NOW, &mut out);
        assert_eq!(sender.peers[&PEER].bulk.len(), 3);
        out.backlog = 0;
        sender.send(NOW, &mut out);
        assert_eq!(mem::take(&mut out.envelopes), [echo(0, last), bulk(0, 1), echo(1, 7)]);
    }
}

#[test]
fn an_echo_leaves_in_the_next_round_of_a_full_link_however_often_the_mate_probes() {
    let (mut sender, mut out) = setting();
    let echo = |n| Envelope { region: RegionId(0), message: Message::Echo(n) };
    (0..10).for_each(|_| sender.add([PEER], bulk(0, 100_000)));
    for round in 1..=10 {
        (0..round).for_each(|n| sender.add([PEER], echo(100 * round + n)));
        out.backlog = 0;
        sender.send(NOW, &mut out);
        assert!(mem::take(&mut out.envelopes).contains(&echo(101 * round - 1)));
    }
}

#[test]
fn batches_that_have_yet_to_leave_are_not_sent_again_for_a_want() {
    let (fixture, (mut sender, out)) = (Fixture::grid(1, 1, 1), setting());
    let (commit, heads) =
        (fixture.certify(Header::default()).into(), Hashed::new(StreamHeads::default()));
    let (to, start, batches, rest) = (RegionId(9), Cursor::default(), Vec::new(), Vec::new());
    let slice = StreamSlice { commit, heads, to, start, batches, rest };
    sender.add([PEER], Envelope { region: to, message: Message::StreamSlice(slice) });
    for (sources, commands, is_on_its_way) in
        [(&[0][..], 0, true), (&[0], 1, false), (&[0, 1], 0, false)]
    {
        let borders = sources.iter().map(|source| (RegionId(*source), 0)).collect();
        let lacking = Lacking { borders, commands: vec![Hash::ZERO; commands], forks: Vec::new() };
        let want = Envelope { region: to, message: Message::Want(Want::Inputs(lacking)) };
        assert_eq!(sender.is_on_its_way(PEER, &want, &out), is_on_its_way);
    }
}
