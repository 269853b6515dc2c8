//! Endpoints on real sockets.

mod support;

use std::{
    io::{Read, Write},
    net::TcpStream,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use baton_protocol::{LinkEvent::*, *};
use baton_transport::{Direction, Endpoint, EndpointError, KeptAlive, now};
use support::{Member, Stage, until};

const S0: Link = Link::Server(ServerId(0));
const S1: Link = Link::Server(ServerId(1));

#[test]
fn frames_of_every_size_arrive_in_order_both_ways() {
    let (_, mut low, mut high) = Stage::linked_servers();
    let sizes = [0, 0, 1, 200, 16_380, 16_384, 400_000, 3, 16 << 20, 70];
    let frames: Vec<Vec<u8>> = sizes
        .iter()
        .map(|size| (0..*size).map(|n: u32| (n % 251 + size) as u8 | Class::BULK_MARK).collect())
        .collect();
    for frame in &frames {
        low.endpoint.send(S1, frame);
        high.endpoint.send(S0, frame);
    }
    assert!(low.endpoint.backlog(S1) > 16 << 20);
    until(&mut [&mut low, &mut high], |all| all.iter().all(|m| m.frames().len() == frames.len()));
    assert!(low.frames() == frames && high.frames() == frames);
    assert_eq!(low.endpoint.backlog(S1), 0);
}

#[test]
fn votes_overtake_bulk_and_are_read_while_bulk_is_paused() {
    let (_, mut low, mut high) = Stage::linked_servers();
    let bulk = vec![Class::BULK_MARK; 10 << 20];
    low.endpoint.send(S1, &bulk[..1]);
    until(&mut [&mut low, &mut high], |all| all[1].frames().len() == 1);
    low.endpoint.send(S1, &bulk);
    low.endpoint.send(S1, b"vote");
    while high.frames().len() == 1 {
        high.endpoint.pause(S0, Class::Bulk);
        [&mut low, &mut high].into_iter().for_each(Member::poll);
    }
    assert!(high.frames()[1..] == [b"vote"] && low.endpoint.backlog(S1) > 0);
    until(&mut [&mut low, &mut high], |all| all[1].frames().len() == 3);
    assert!(high.frames()[2] == bulk);
}

#[test]
fn ordinary_bulk_overtakes_a_heavy_frame_that_is_on_its_way() {
    let (_, mut low, mut high) = Stage::linked_servers();
    let frames = [1, 10 << 20, 2].map(|length| vec![Class::BULK_MARK; length]);
    low.endpoint.send(S1, &frames[0]);
    low.endpoint.send_heavy(S1, &frames[1]);
    until(&mut [&mut low, &mut high], |all| all[1].frames().len() == 1);
    assert!(low.endpoint.heavy_backlog(S1) > 0);
    low.endpoint.send(S1, &frames[2]);
    until(&mut [&mut low, &mut high], |all| all[1].frames().len() == 3);
    assert!(high.frames() == [&frames[0], &frames[2], &frames[1]]);
    assert_eq!(low.endpoint.backlog(S1), 0);
}

#[test]
fn a_link_that_is_closed_loses_both_its_connections_and_comes_back_with_both() {
    let (_, mut low, mut high) = Stage::linked_servers();
    for round in 0..4 {
        let frames = [[round], [Class::BULK_MARK | round]];
        frames.iter().for_each(|frame| high.endpoint.send(S0, frame));
        until(&mut [&mut low, &mut high], |all| all[0].frames().len() == 2);
        assert!(frames.iter().all(|frame| low.frames().contains(&&frame[..])));
        low.events.clear();
        if round % 2 == 0 {
            low.endpoint.close(S1)
        } else {
            high.endpoint.close(S0)
        }
        until(&mut [&mut low, &mut high], |all| all.iter().all(|it| it.events.len() == 2));
        assert_eq!(low.events.split_off(0), [Down(S1), Up(S1)]);
        assert_eq!(high.events.split_off(0), [Down(S0), Up(S0)]);
    }
}

#[test]
fn a_download_starts_slowly_and_arrives_whole() {
    let (stage, mut server) = Stage::listening(1);
    let (mut client, link) = stage.client_of(&mut server, 0);
    let (began, chunk) = (now().steady, vec![7; 2 << 20]);
    server.endpoint.send_heavy(link, &chunk);
    server.endpoint.note_download(link);
    until(&mut [&mut client, &mut server], |all| !all[0].events.is_empty());
    // Anything else of this length takes under 200 ms. A slow machine only makes it longer.
    assert!(client.frames() == [&chunk] && now().steady - began > Duration::from_millis(400));
}

#[test]
fn a_paused_connection_is_not_read_while_another_is_and_loses_nothing() {
    let (stage, mut server) = Stage::listening(1);
    let [(mut paused, link), (mut other, _)] = [2, 2].map(|it| stage.client_of(&mut server, it));
    for (client, frame) in [(&mut paused, b"later"), (&mut other, b"first")] {
        client.endpoint.send(S1, frame);
        client.endpoint.flush();
    }
    while server.frames().is_empty() {
        server.endpoint.pause(link, Class::Bulk);
        server.endpoint.poll(Moment(0), &mut server.events);
    }
    assert_eq!(server.frames(), [b"first"]);
    until(&mut [&mut server], |all| all[0].frames() == [b"first", b"later"]);
}

#[test]
fn a_client_is_known_by_its_agency_and_each_connection_is_new() {
    let (stage, mut server) = Stage::listening(1);
    let mut links = Vec::new();
    for _ in 0..2 {
        let (mut client, link) = stage.client_of(&mut server, 2);
        assert!(matches!(link, Link::Client { agency: AgencyId(2), .. }));
        server.endpoint.send(link, b"hello");
        until(&mut [&mut client, &mut server], |all| all[0].frames() == [b"hello"]);
        drop(client);
        until(&mut [&mut server], |all| all[0].saw(&Down(link)));
        links.push(link);
    }
    assert_ne!(links[0], links[1]);
}

#[test]
fn a_frame_sent_just_before_closing_arrives_and_so_does_the_close() {
    let (stage, mut server) = Stage::listening(1);
    let (mut client, link) = stage.client_of(&mut server, 0);
    client.endpoint.send(S1, b"goodbye");
    client.endpoint.flush();
    drop(client);
    until(&mut [&mut server], |all| all[0].saw(&Down(link)));
    assert_eq!(server.frames(), [b"goodbye"]);
}

#[test]
fn a_refused_dial_is_reported_once_and_a_restarted_server_is_found_again() {
    let (stage, mut low, high) = Stage::linked_servers();
    drop(high);
    let enough = now().steady + Duration::from_millis(500);
    until(&mut [&mut low], |all| all[0].saw(&Down(S1)) && now().steady > enough);
    let mut late = stage.member(&stage.fixture.agency_keys[0]);
    late.endpoint.keep_connected(ServerId(1));
    until(&mut [&mut late, &mut low], |all| all[0].saw(&Down(S1)));

    let mut high = stage.restart(1);
    high.endpoint.keep_connected(ServerId(0));
    until(&mut [&mut low, &mut late, &mut high], |all| all[..2].iter().all(|m| m.saw(&Up(S1))));
    assert_eq!(low.events, [Down(S1), Up(S1)]);
    assert_eq!(late.events, [Down(S1), Up(S1)]);
}

/// Server 0's seat is another's. It asks all the same, and server 1 does not want it at first.
#[test]
fn a_server_with_no_seat_that_is_turned_away_dials_seldom_but_gets_its_link_once_it_is_wanted() {
    let (stage, server) = Stage::listening(1);
    drop(server);
    let stage = stage.changed(|charter| {
        let key = SecretKey::from_seed([200; 32]).public();
        charter.servers.push(Server { key, address: "127.0.0.1:9".into(), ..charter.servers[0] });
        charter.regions[0].servers = (1..5).map(ServerId).collect();
    });
    let (mut spare, mut server) = (stage.member(&stage.fixture.server_keys[0]), stage.restart(1));
    let began = now().steady;
    spare.endpoint.keep_connected(ServerId(1));
    until(&mut [&mut spare, &mut server], |all| all[0].saw(&Down(S1)));
    server.endpoint.keep_connected(ServerId(0));
    until(&mut [&mut spare, &mut server], |all| all[0].saw(&Up(S1)));
    assert!(now().steady - began >= Duration::from_secs(1), "it dialled again at once");
}

#[test]
fn a_new_connection_replaces_the_old() {
    let (stage, _old, mut high) = Stage::linked_servers();
    let mut new = stage.member(&stage.fixture.server_keys[0]);
    new.endpoint.keep_connected(ServerId(1));
    until(&mut [&mut new, &mut high], |all| all[0].saw(&Up(S1)));
    assert_eq!(high.events, [Down(S0), Up(S0)]);
    high.endpoint.send(S0, b"to the new one");
    until(&mut [&mut new, &mut high], |all| all[0].frames().len() == 1);
}

#[test]
fn keepalives_keep_an_idle_link_and_silence_ends_it() {
    let (_, mut low, mut high) = Stage::linked_servers();
    let long = now().steady + Duration::from_millis(4_500);
    until(&mut [&mut low, &mut high], |_| now().steady > long);
    assert!(low.events.is_empty() && high.events.is_empty());
    until(&mut [&mut low], |all| all[0].saw(&Down(S1)));
    until(&mut [&mut low, &mut high], |all| all[0].saw(&Up(S1)));
}

#[test]
fn a_busy_server_keeps_its_links_and_what_was_queued_on_them() {
    let (stage, mut mate, mut busy) = Stage::linked_servers();
    let (mut client, to_client) = stage.client_of(&mut busy, 0);
    let bulk = vec![Class::BULK_MARK; 100_000];
    mate.endpoint.send(S1, &bulk);
    until(&mut [&mut mate, &mut busy], |all| all[1].frames().len() == 1);

    let work = |busy: &mut KeptAlive| {
        busy.send(S0, &bulk);
        busy.send_heavy(to_client, &bulk);
        let end = now().steady + Duration::from_millis(5_500);
        until(&mut [&mut mate, &mut client], |_| now().steady > end);
        assert_eq!((&mate.events[..], &client.events[..]), (&[][..], &[][..]));
        let mut events = Vec::new();
        until(&mut [&mut mate, &mut client], |all| {
            busy.lock().poll(now().steady, &mut events);
            all.iter().all(|member| member.frames() == [&bulk])
        });
        assert_eq!(events, []);
    };
    KeptAlive::during(busy.endpoint, work).unwrap();
    until(&mut [&mut mate], |all| all[0].saw(&Down(S1)));
}

#[test]
#[should_panic(expected = "known issue K54")]
fn a_busy_server_takes_a_new_link() {
    let (stage, busy) = Stage::listening(1);
    let mut client = stage.member(&stage.fixture.agency_keys[0]);
    client.endpoint.keep_connected(ServerId(1));
    let end = now().steady + Duration::from_secs(2);
    KeptAlive::during(busy.endpoint, |_| until(&mut [&mut client], |_| now().steady > end))
        .unwrap();
    assert!(client.saw(&Up(S1)), "known issue K54: a handshake needs the main thread");
}

#[test]
fn a_client_does_not_keep_hanging_up_on_a_server_that_seldom_gets_the_processor() {
    let (stage, mut server) = Stage::listening(1);
    let (mut client, _) = stage.client_of(&mut server, 0);
    until(&mut [&mut client], |all| all[0].saw(&Down(S1)));
    until(&mut [&mut client, &mut server], |all| all[0].saw(&Up(S1)));
    client.events.clear();

    client.endpoint.send(S1, b"a question");
    let next_turn = now().steady + Duration::from_millis(4_500);
    until(&mut [&mut client], |_| now().steady > next_turn);
    assert_eq!(client.events, []);
    until(&mut [&mut client, &mut server], |all| all[1].frames() == [b"a question"]);
}

#[test]
fn a_pause_of_our_own_is_not_blamed_on_the_peer() {
    let (_, mut low, mut high) = Stage::linked_servers();
    thread::sleep(Duration::from_millis(4_500));
    low.poll();
    high.endpoint.send(S0, b"still here");
    until(&mut [&mut low, &mut high], |all| !all[0].events.is_empty());
    assert_eq!(low.frames(), [b"still here"]);
}

#[test]
fn strangers_impostors_and_other_worlds_never_get_a_link() {
    let (stage, mut server) = Stage::listening(1);
    let outsider = SecretKey::from_seed([200; 32]);
    let error = Endpoint::new(stage.fixture.world.clone(), &outsider, None).err().unwrap();
    assert!(matches!(error, EndpointError::NotAMember { .. }));

    // A member of both worlds.
    let other = stage.changed(|charter| charter.name = "another".into());
    let mut traveller = other.member(&stage.fixture.agency_keys[0]);
    traveller.endpoint.keep_connected(ServerId(1));
    // Server 1 answers where server 2 should.
    let moved = stage.changed(|charter| charter.servers[2].address = stage.address.to_string());
    let mut misled = moved.member(&stage.fixture.agency_keys[0]);
    misled.endpoint.keep_connected(ServerId(2));
    until(&mut [&mut traveller, &mut misled, &mut server], |all| {
        all[..2].iter().all(|member| !member.events.is_empty())
    });
    assert_eq!(traveller.events, [Down(S1)]);
    assert_eq!(misled.events, [Down(Link::Server(ServerId(2)))]);

    // The right world's id, with an outsider's key; and with a member's key that it does not hold.
    for shown in [outsider.public(), stage.fixture.agency_keys[0].public()] {
        let heard = stage.by_hand(&mut server, &outsider, shown, b"\x02\0\0\0hi");
        assert_eq!(heard, b"");
    }
    assert_eq!(server.events, []);
}

#[test]
fn an_oversize_frame_closes_only_its_own_link() {
    let (stage, mut server) = Stage::listening(1);
    let (mut honest, honest_link) = stage.client_of(&mut server, 0);
    let key = &stage.fixture.agency_keys[1];
    let too_long = (CLIENT_FRAME_BYTES_MAX as u32 + 1).to_le_bytes();
    stage.by_hand(&mut server, key, key.public(), &[b"\x02\0\0\0hi", &too_long[..]].concat());
    let [Up(link), Frame(_, frame), Down(closed)] = &server.events[..] else {
        panic!("{:?}", server.events)
    };
    assert_eq!((link, &frame[..]), (closed, &b"hi"[..]));

    honest.endpoint.send(S1, &vec![7; CLIENT_FRAME_BYTES_MAX]);
    until(&mut [&mut honest, &mut server], |all| all[1].frames().len() == 2);
    assert!(!server.saw(&Down(honest_link)));
}

/// The frames are sent whole. After a length alone, silence would close the link in any case.
#[test]
fn each_kind_of_sender_has_its_own_limit_on_frames() {
    let (stage, mut server) = Stage::listening(1);
    server.endpoint.keep_connected(ServerId(0));
    let (agency, peer) = (&stage.fixture.agency_keys[0], &stage.fixture.server_keys[0]);
    for (key, limit) in [(agency, CLIENT_FRAME_BYTES_MAX), (peer, PEER_FRAME_BYTES_MAX)] {
        let framed =
            |length: usize| [&(length as u32).to_le_bytes()[..], &vec![7; length]].concat();
        let frames = [limit, limit + 1, 1].map(framed).concat();
        stage.by_hand(&mut server, key, key.public(), &frames);
        assert_eq!(Vec::from_iter(server.frames().iter().map(|frame| frame.len())), [limit]);
        server.events.clear();
    }
}

#[test]
fn a_server_gives_no_link_to_its_own_key() {
    let (stage, mut server) = Stage::listening(1);
    server.endpoint.keep_connected(ServerId(1));
    let own = &stage.fixture.server_keys[1];
    assert_eq!(stage.by_hand(&mut server, own, own.public(), b"\x02\0\0\0hi"), b"");
    assert_eq!(server.events, []);
}

#[test]
fn a_frame_that_its_receiver_would_refuse_ends_the_link_and_leaves_no_gap() {
    let (stage, mut server) = Stage::listening(1);
    let (mut client, link) = stage.client_of(&mut server, 0);
    client.endpoint.send(S1, &vec![7; CLIENT_FRAME_BYTES_MAX + 1]);
    client.endpoint.send(S1, b"next");
    until(&mut [&mut server, &mut client], |all| all[1].events.len() == 2);
    assert_eq!(client.events, [Down(S1), Up(S1)]);
    assert!(server.saw(&Down(link)) && server.frames().is_empty());
}

#[test]
fn garbage_and_idle_sockets_are_dropped_and_members_still_get_in() {
    let (stage, mut server) = Stage::listening(1);
    let mut sockets = Vec::new();
    for junk in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0x16, 3, 1, 255, 255, 1], &[0; 9_000], b""] {
        let mut socket = TcpStream::connect(stage.address).unwrap();
        socket.write_all(junk).unwrap();
        sockets.push(socket);
    }
    let all_closed = thread::spawn(move || {
        sockets.iter().for_each(|mut socket| _ = socket.read_to_end(&mut Vec::new()));
    });
    until(&mut [&mut server], |_| all_closed.is_finished());
    assert_eq!(server.events, []);
    stage.client_of(&mut server, 0);
}

#[test]
fn a_reader_that_stalls_costs_a_bounded_queue_and_then_its_link_and_sees_no_gap() {
    let (stage, mut server) = Stage::listening(1);
    let (mut client, link) = stage.client_of(&mut server, 0);
    for n in 0..=255 {
        server.endpoint.send(link, &vec![n; 500_000]);
        server.endpoint.flush();
        assert!(server.endpoint.backlog(link) < 17 << 20);
    }
    server.endpoint.send(link, b"end");
    until(&mut [&mut client, &mut server], |all| all[0].saw(&Down(S1)));
    assert!(server.saw(&Down(link)));
    assert!(client.frames().iter().zip(0..).all(|(frame, n)| **frame == [n; 500_000]));
}

#[test]
fn many_stalled_readers_cost_their_own_agency_its_connections() {
    let (stage, mut server) = Stage::listening(1);
    let agencies = [1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
    let clients = agencies.map(|agency| stage.client_of(&mut server, agency));
    for (_, link) in &clients {
        server.endpoint.send(*link, &vec![0; 10 << 20]);
    }
    // Silence would close them too, but later, and the other agency's with them.
    until(&mut [&mut server], |all| !all[0].events.is_empty());
    let held = |(_, link): &(Member, Link)| server.endpoint.backlog(*link);
    assert!((10 << 20..=32 << 20).contains(&clients[1..].iter().map(held).sum::<usize>()));
    assert!(held(&clients[0]) > 0);
}

#[test]
fn a_flood_is_read_a_little_at_a_time_and_others_are_heard_through_it() {
    let (stage, mut server) = Stage::listening(1);
    let (mut flooder, _) = stage.client_of(&mut server, 0);
    let (mut quiet, quiet_link) = stage.client_of(&mut server, 1);
    (0..15_000).for_each(|_| flooder.endpoint.send(S1, &[0; 1_000]));
    flooder.endpoint.flush();
    quiet.endpoint.send(S1, b"me too");
    quiet.endpoint.flush();
    let mut counted = 0;
    until(&mut [&mut server, &mut flooder, &mut quiet], |all| {
        let before = std::mem::replace(&mut counted, all[0].events.len());
        assert!(counted - before < 200, "one poll read {} frames", counted - before);
        counted == 15_001
    });
    let heard = Frame(quiet_link, b"me too"[..].into());
    assert!(server.events[..5_000].contains(&heard));
}

#[test]
fn a_host_name_is_looked_up() {
    let (stage, mut server) = Stage::listening(1);
    let named = stage.changed(|charter| {
        charter.servers[1].address = format!("localhost:{}", stage.address.port());
        charter.servers[2].address = "not an address".into();
    });
    let mut client = named.member(&stage.fixture.agency_keys[0]);
    client.endpoint.keep_connected(ServerId(1));
    client.endpoint.keep_connected(ServerId(2));
    until(&mut [&mut client, &mut server], |all| {
        all[0].saw(&Up(S1)) && all[0].saw(&Down(Link::Server(ServerId(2))))
    });
}

#[test]
fn a_port_in_use_is_said_plainly() {
    let (stage, _server) = Stage::listening(1);
    let Stage { fixture, address } = stage;
    let error = Endpoint::new(fixture.world, &fixture.server_keys[1], Some(address)).err().unwrap();
    assert_eq!(
        error.to_string(),
        format!("cannot listen on {address}: the port is already in use")
    );
}

#[test]
fn a_poll_lasts_until_its_deadline_or_its_waker() {
    let (_, Member { mut endpoint, mut events }) = Stage::listening(1);
    let deadline = now().steady + Duration::from_millis(600);
    endpoint.poll(deadline, &mut events);
    assert!(now().steady >= deadline);
    let waker = endpoint.waker();
    thread::spawn(move || waker.wake());
    endpoint.poll(Moment::NEVER, &mut events);
    assert_eq!(events, []);
}

#[test]
fn empty_frames_buy_no_more_of_a_poll_than_full_ones() {
    const FRAMES: usize = 10_000;
    let (stage, mut server) = Stage::listening(1);
    let mut clients = Vec::from_iter((0..8).map(|_| stage.client_of(&mut server, 0).0));
    for client in &mut clients {
        (0..FRAMES).for_each(|_| client.endpoint.send(S1, b""));
        client.endpoint.flush();
    }
    let (mut total, mut most) = (0, 0);
    let mut all = Vec::from_iter([&mut server].into_iter().chain(&mut clients));
    until(&mut all, |all| {
        let now = all[0].events.len();
        (total, most) = (now, most.max(now - total));
        total >= 8 * FRAMES
    });
    assert!(most <= 2 * FRAMES, "{most} frames in one poll");
}

/// Gives server 1 another address, as a member does that hears of the amendment.
fn move_server(stage: &Stage, member: &mut Member, address: &str) {
    let (fixture, server) = (&stage.fixture, ServerId(1));
    let moved = Clause::Address { server, address: address.into() };
    let bill = fixture.bill(Amendment::to(fixture.world.edition(), vec![moved]), &[0, 1, 2, 3]);
    Verifier::new(fixture.world.clone()).learn(fixture.enact(bill)).unwrap();
    member.endpoint.keep_connected(server);
}

#[test]
fn a_failure_at_a_servers_new_address_is_reported_and_one_at_its_old_address_is_not() {
    let (stage, mut server) = Stage::listening(1);
    let mut client = stage.member(&stage.fixture.agency_keys[0]);
    for nowhere in ["127.0.0.1:1", "127.0.0.1:2"] {
        move_server(&stage, &mut client, nowhere);
        until(&mut [&mut client], |all| !all[0].events.is_empty());
        assert_eq!(client.events.split_off(0), [Down(S1)]);
    }
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    move_server(&stage, &mut client, &mute.local_addr().unwrap().to_string());
    client.poll();
    let unfinished = mute.accept().unwrap();
    client.events.clear();
    move_server(&stage, &mut client, &stage.address.to_string());
    drop(unfinished);
    until(&mut [&mut client, &mut server], |all| !all[0].events.is_empty());
    assert_eq!(client.events.split_off(0), [Up(S1)]);

    // A link that is up stays, and its loss is followed by a dial of the new address.
    move_server(&stage, &mut client, &mute.local_addr().unwrap().to_string());
    client.endpoint.send(S1, &[Class::BULK_MARK]);
    until(&mut [&mut client, &mut server], |all| all[1].frames().len() == 1);
    drop(server);
    mute.set_nonblocking(true).unwrap();
    until(&mut [&mut client], |_| mute.accept().is_ok());
    assert_eq!(client.events, [Down(S1)]);
}

/// Whether a client still dials a server that has four times sent it 48 MiB, of a frame of this length.
fn is_dialled_after_frames_of(length: usize) -> bool {
    let (stage, mut server) = Stage::listening(1);
    let (mut client, mut link) = stage.client_of(&mut server, 0);
    for _ in 0..4 {
        client.events.clear();
        server.endpoint.send(link, &vec![0; length]);
        until(&mut [&mut server, &mut client], |all| {
            let is_sent = length > 48 << 20 && all[0].endpoint.backlog(link) < length - (48 << 20);
            is_sent || all[1].frames().len() == 1 || all[1].saw(&Down(S1))
        });
        server.endpoint.close(link);
        until(&mut [&mut client], |all| all[0].saw(&Down(S1)));
        server.events.clear();
        let latest = now().steady + Duration::from_secs(10);
        let new_link = |it: &Member| {
            it.events.iter().find_map(|it| if let Up(it) = it { Some(*it) } else { None })
        };
        until(&mut [&mut server, &mut client], |all| {
            new_link(all[0]).is_some() || now().steady > latest
        });
        let Some(next) = new_link(&server) else { return false };
        link = next;
    }
    true
}

#[test]
fn a_client_drops_a_server_whose_frames_never_end() {
    assert!(is_dialled_after_frames_of(48 << 20));
    assert!(!is_dialled_after_frames_of(SERVER_FRAME_BYTES_MAX));
}

#[test]
fn bulk_between_neighbours_stands_in_for_most_keepalives() {
    let (_stage, mut low, mut high) = Stage::linked_servers();
    let keepalives = Arc::new(AtomicU64::new(0));
    low.endpoint.set_passive(ServerId(1), true);
    high.endpoint.set_passive(ServerId(0), true);
    low.endpoint.send(S1, &[Class::BULK_MARK]);
    until(&mut [&mut low, &mut high], |all| !all[1].events.is_empty());
    let (counted, began) = (keepalives.clone(), now().steady);
    low.endpoint.count_bytes_with(Box::new(move |_, class, direction, bytes| {
        let is_one = (class, direction) == (Class::Votes, Direction::Sent) && bytes > 0;
        counted.fetch_add(is_one.into(), Ordering::Relaxed);
    }));
    while now().steady - began < Duration::from_millis(2_600) {
        low.endpoint.send(S1, &[Class::BULK_MARK]);
        low.poll();
        high.poll();
    }
    assert!(keepalives.load(Ordering::Relaxed) <= 1 + (now().steady - began).as_secs() / 2);
    assert!(low.events.is_empty() && high.frames().len() == high.events.len());
}

#[test]
fn a_link_that_carries_nothing_has_a_keepalive_only_every_two_seconds() {
    let (stage, mut server) = Stage::listening(1);
    let (mut client, link) = stage.client_of(&mut server, 0);
    let (keepalives, began) = (Arc::new(AtomicU64::new(0)), now().steady);
    let counted = keepalives.clone();
    client.endpoint.count_bytes_with(Box::new(move |_, _, direction, bytes| {
        counted.fetch_add((direction == Direction::Sent && bytes > 0).into(), Ordering::Relaxed);
    }));
    until(&mut [&mut client, &mut server], |_| now().steady - began > Duration::from_secs(5));
    assert!(keepalives.load(Ordering::Relaxed) <= 1 + (now().steady - began).as_secs() / 2);
    assert!(!client.saw(&Down(S1)) && !server.saw(&Down(link)));
}
