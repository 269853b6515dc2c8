use std::{net::TcpStream, time::Duration};

use socket2::{Domain, Socket, Type};

use super::*;

const QUEUE: usize = 8;
/// Where the honest server dials from.
const PEER: [u8; 4] = [127, 0, 0, 1];

fn note_late(filter: &mut SynFilter, listener: &TcpListener, from: SocketAddr) {
    let noted = filter.note_late(listener, from, [SocketAddr::from((PEER, 7_400))].into_iter());
    noted.expect("this test needs a kernel that allows socket filters (SO_ATTACH_FILTER)");
}

#[test]
fn only_the_address_that_filled_the_queue_is_ignored_and_only_until_it_is_empty() {
    for (ours, another) in [("127.0.0.1:0", "127.0.0.2:0"), ("[::1]:0", "[0:1::1]:0")] {
        let listener = match TcpListener::bind(ours.parse().unwrap()) {
            // Some machines have no IPv6.
            Err(_) if ours.starts_with('[') => continue,
            listener => listener.unwrap(),
        };
        let (address, mut filter) = (listener.local_addr().unwrap(), SynFilter::default());
        let connects = |ms| TcpStream::connect_timeout(&address, Duration::from_millis(ms)).is_ok();
        (0..CONNECTIONS_MAX)
            .for_each(|_| note_late(&mut filter, &listener, another.parse().unwrap()));
        (0..2).for_each(|_| filter.note_link(address, AgencyId(0)));
        (1..CONNECTIONS_MAX).for_each(|_| note_late(&mut filter, &listener, address));
        assert!(connects(30_000));
        note_late(&mut filter, &listener, address);
        assert!(!connects(200));
        filter.note_queue_empty(&listener);
        assert!(connects(30_000));
        filter.note_link(address, AgencyId(1));
        (0..CONNECTIONS_MAX).for_each(|_| note_late(&mut filter, &listener, address));
        assert!(connects(30_000), "two agencies share the address");
    }
}

fn bound_to(address: [u8; 4]) -> Socket {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((address, 0)).into()).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

/// A stranger refills the queue whenever a connection is taken from it, from its addresses in turn.
/// Says whether room is left for an honest server before the queue has been emptied.
fn a_peer_gets_in(mut filter: SynFilter, strangers: impl Iterator<Item = [u8; 4]> + Clone) -> bool {
    let socket = bound_to(PEER);
    socket.listen(QUEUE as i32).unwrap();
    let listener = TcpListener::from_std(socket.into());
    let (address, mut strangers) = (listener.local_addr().unwrap(), strangers.cycle());
    let mut flood = || {
        for from in strangers.by_ref().take(2 * QUEUE) {
            _ = bound_to(from).connect(&address.into());
        }
    };
    flood();
    for _ in 0..8 * LISTED_MAX {
        let Ok((_, from)) = listener.accept() else { break };
        note_late(&mut filter, &listener, from);
        flood();
    }
    // The kernel answers at once if there is room, and otherwise nothing makes room.
    TcpStream::connect_timeout(&address, Duration::from_secs(2)).is_ok()
}

#[test]
fn a_flood_from_more_addresses_than_can_be_listed_does_not_keep_a_peer_out() {
    for count in [1, 1_001, 60_001_u16] {
        let address = |n: u16| [127, 1, (n >> 8) as u8, n as u8];
        assert!(a_peer_gets_in(SynFilter::default(), (1..=count).map(address)), "{count}");
    }
}

#[test]
#[should_panic(expected = "known issue A23")]
fn a_flood_from_an_address_that_members_share_does_not_keep_them_out() {
    let mut filter = SynFilter::default();
    (0..2).for_each(|agency| filter.note_link((PEER, 0).into(), AgencyId(agency)));
    assert!(a_peer_gets_in(filter, [PEER].into_iter()), "known issue A23: the queue stays full");
}
