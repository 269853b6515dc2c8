//! Each thing that a sender can make a server do is paid for, so that it cannot be repeated for ever.

use crate::{
    cluster::*,
    requests::{answered, commands, is_served},
};

/// How often it works with no time passing. Fails unless that is at least once and less than `most`.
#[track_caller]
fn times(most: usize, mut works: impl FnMut(usize) -> bool) -> usize {
    let count = (0..most).take_while(|n| works(*n)).count();
    assert!((1..most).contains(&count), "it worked {count} times");
    count
}

fn connection(n: usize) -> Link {
    Link::Client { agency: AgencyId(0), connection: n as u64 }
}

#[test]
fn requests_that_need_no_answer_are_paid_for() {
    let mut cluster = Cluster::new();
    (0..10_000).for_each(|_| cluster.request(CLIENT, Request::Unsubscribe { region: HOME }));
    let astray = Request::Subscribe { region: ABROAD, from: None };
    assert_eq!(cluster.ask(CLIENT, astray.clone()), []);
    assert_eq!(cluster.ask(OTHER_AGENCY, astray).len(), 1);
}

#[test]
fn an_answer_is_paid_for_as_well_as_its_question() {
    let mut cluster = Cluster::new();
    times(1_200, |_| is_served(&mut cluster, CLIENT));
}

#[test]
fn old_blocks_are_paid_for_and_an_agency_that_cannot_pay_holds_up_no_other() {
    let mut cluster = Cluster::new();
    let subscribe = Request::Subscribe { region: HOME, from: Some(Tick(1)) };
    times(200, |n| cluster.ask(connection(n), subscribe.clone()).len() == 8);
    assert_eq!(cluster.ask(OTHER_AGENCY, subscribe).len(), 8);
}

#[test]
fn new_blocks_are_paid_for_and_those_who_had_to_wait_miss_nothing() {
    let mut cluster = Cluster::new();
    let subscribers = 8_000;
    for n in 0..subscribers {
        cluster.request(connection(n), Request::Await { region: HOME, tick: Tick(30) });
        if n % 400 == 399 {
            cluster.run_ms(50);
        }
    }
    cluster.run_ms(89);
    let at_once = cluster.run_ms(2).frames_for_clients();
    assert!((1..subscribers).contains(&at_once), "{at_once}");
    assert_eq!(at_once + cluster.run_ms(1_000).frames_for_clients(), subscribers);
}

#[test]
fn the_signatures_of_commands_are_paid_for_within_one_frame() {
    let mut cluster = Cluster::new();
    let all = (0..300).map(|client| commands(&cluster, AgencyId(0), 9, client));
    cluster.request(CLIENT, Request::Commands(all.collect()));
    assert!((10..200).contains(&answered(&mut cluster, 1_000)));
}

#[test]
fn commands_that_wait_for_their_tick_take_bounded_memory_and_give_it_back() {
    let mut cluster = Cluster::new();
    let mut signed = commands(&cluster, AgencyId(0), 105, 0);
    let mut long = Commands::clone(&signed.commands);
    long.list[0].order = Order::Entity(EntityId(0), Action::Set(vec![0; 200_000][..].into()));
    signed.commands = Hashed::new(long);
    let mut held = Vec::new();
    for _ in 0..200 {
        cluster.request(CLIENT, Request::Commands(vec![signed.clone()]));
        cluster.run_ms(20);
        held.push(cluster.me().node.held_bytes());
    }
    assert!(held[0] >= 200_000 && held[1] == 2 * held[0] && held[150] == held[199]);

    // They turn out to be forged, which their sender pays for then.
    cluster.run_ms(750);
    assert!(cluster.me().node.held_bytes() == 0 && !is_served(&mut cluster, CLIENT));
}

#[test]
fn a_peers_empty_frames_and_its_signatures_are_paid_for() {
    let mut cluster = Cluster::new();
    let empty = LinkEvent::Frame(Link::Server(MATE), encode(&PeerFrame::default()).into());
    (0..5_000).for_each(|_| cluster.deliver(empty.clone()));
    assert!(!cluster.listens_to(MATE));

    let (height, kind) = (Height(9), VoteKind::Prevote);
    times(300, |n| {
        let vote = Vote {
            edition: EditionId::FIRST,
            region: HOME,
            height,
            round: Round(n as u32),
            kind,
            value: None,
        };
        cluster.tell(ServerId(1), HOME, Message::Vote(cluster.fixture.sign(Seat(1), vote)));
        cluster.listens_to(ServerId(1))
    });
}

#[test]
fn commands_that_share_a_signature_pay_for_it_once() {
    let mut cluster = Cluster::new();
    let mut all = Vec::from_iter((0..300).map(|client| commands(&cluster, AgencyId(0), 9, client)));
    let hashes = Vec::from_iter(all.iter().map(|signed| signed.commands.hash()));
    let seals = Seal::all(&cluster.fixture.agency_keys[0], cluster.fixture.world.id(), 1, &hashes);
    all.iter_mut().zip(seals).for_each(|(signed, seal)| signed.seal = seal);
    cluster.request(CLIENT, Request::Commands(all));
    assert_eq!(answered(&mut cluster, 1_000), 300);
}

#[test]
fn envelopes_that_say_nothing_are_paid_for() {
    let mut cluster = Cluster::new();
    let envelopes = vec![Envelope { region: HOME, message: Message::Past(Vec::new()) }; 32_000];
    let frame = encode(&PeerFrame { heartbeat: None, envelopes });
    // Each frame costs 35 ms, and an agency may spend 250 ms at once on bulk.
    let read = times(10, |_| {
        cluster.answer_to(Link::Server(MATE), frame.clone());
        // The frame takes many turns, and no time passes between them.
        (0..40).for_each(|_| _ = cluster.step());
        cluster.me().node.held_bytes() == 0
    });
    assert_eq!(read, 7);
}

#[test]
fn a_client_pays_for_what_is_read_from_the_disk_for_it_and_not_for_what_was_read_before() {
    let mut cluster = Cluster::new();
    let chunk = Request::Chunk(ChunkRequest { region: HOME, height: Height(0), offset: 0 });
    let answers = [CLIENT, OTHER_AGENCY]
        .map(|client| times(2_000, |_| !cluster.ask(client, chunk.clone()).is_empty()));
    // 10 ms may be spent at once, and a small chunk costs about 22 microseconds.
    assert!((300..500).contains(&answers[0]) && answers[1] == answers[0], "{answers:?}");
}
