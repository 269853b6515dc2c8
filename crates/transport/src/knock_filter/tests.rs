#[path = "../../tests/support/privileges.rs"]
mod privileges;

use std::{
    io::{Read, Write},
    net::{self, SocketAddr},
    thread,
    time::{Duration, Instant},
};

use baton_protocol::AgencyId;
use privileges::{can_filter, is_given};
use socket2::{Domain, Protocol, Socket, Type};

use super::*;

const QUEUE: usize = 8;
/// Where the honest server dials from.
const PEER: [u8; 4] = [127, 0, 0, 1];
const HONEST: u16 = 0;
const HOSTILE: u16 = 1;
/// How long to wait for what must come, and for what must not.
const LONG: Duration = Duration::from_secs(30);
const SHORT: Duration = Duration::from_millis(200);

const STRANGER: Knock = [b'S'; _];

fn knock(member: u16) -> Knock {
    *blake3::hash(&member.to_le_bytes()).as_bytes().first_chunk().unwrap()
}

/// A listener with a short queue, whose share is always nearly used up.
struct Door {
    listener: TcpListener,
    filter: KnockFilter,
    members: u16,
    refusal: Option<io::Error>,
}

impl Door {
    fn at(address: SocketAddr, members: u16) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.bind(&address.into()).and(socket.listen(QUEUE as i32))?;
        socket.set_nonblocking(true)?;
        let listener = TcpListener::from_std(socket.into());
        Ok(Self { listener, filter: KnockFilter::default(), members, refusal: None })
    }

    fn new(members: u16) -> Self {
        Self::at((PEER, 0).into(), members).unwrap()
    }

    fn note_late(&mut self, first_bytes: &Knock) {
        let members =
            (0..self.members).map(|it| (Payer::ServerHandshakes(AgencyId(it)), knock(it)));
        let noted = self.filter.note_late(&self.listener, first_bytes, members);
        self.refusal = noted.err().or(self.refusal.take());
    }

    #[track_caller]
    fn require_filter(&self) {
        assert!(self.refusal.is_none(), "the kernel refused the filter: {:?}", self.refusal);
    }

    /// Whether a connection that begins with these bytes is accepted, and can then go on.
    fn admits(&self, first: &[u8], patience: Duration) -> bool {
        // The kernel answers at once if there is room, and otherwise nothing makes room.
        let address = self.listener.local_addr().unwrap();
        let Ok(mut ours) = net::TcpStream::connect_timeout(&address, Duration::from_secs(2)) else {
            return false;
        };
        ours.write_all(first).unwrap();
        let began = Instant::now();
        let theirs = loop {
            match self.listener.accept() {
                Ok((theirs, from)) if from == ours.local_addr().unwrap() => break theirs,
                Err(_) if began.elapsed() > patience => return false,
                _ => thread::sleep(Duration::from_millis(1)),
            }
        };
        release(&theirs);
        ours.write_all(b"more").unwrap();
        let mut theirs = net::TcpStream::from(theirs);
        theirs.set_nonblocking(false).and(theirs.set_read_timeout(Some(LONG))).unwrap();
        theirs.read_exact(&mut vec![0; first.len() + 4]).is_ok()
    }

    /// A flood refills the queue whenever a connection is taken from it, from its addresses in turn.
    /// Says whether an honest server gets in before the queue has been emptied.
    fn admits_a_peer(
        &mut self,
        from: impl Iterator<Item = [u8; 4]> + Clone,
        first: &Knock,
    ) -> bool {
        let (address, mut from) = (self.listener.local_addr().unwrap().into(), from.cycle());
        let mut flood = || {
            for from in from.by_ref().take(2 * QUEUE) {
                let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
                socket.bind(&SocketAddr::from((from, 0)).into()).unwrap();
                socket.set_nonblocking(true).and(socket.set_linger(Some(Duration::ZERO))).unwrap();
                _ = socket.connect(&address);
                _ = socket.send(first);
            }
        };
        flood();
        for _ in 0..1_024 {
            let Ok(_) = self.listener.accept() else { break };
            self.note_late(first);
            flood();
        }
        self.admits(&knock(HONEST), LONG)
    }
}

#[test]
fn only_the_knocks_of_those_who_have_not_filled_the_queue_are_heard_and_only_until_it_is_empty() {
    if !can_filter() {
        return;
    }
    for address in ["127.0.0.1:0", "[::1]:0"] {
        let mut door = match Door::at(address.parse().unwrap(), 300) {
            // Some machines have no IPv6.
            Err(_) if address.starts_with('[') => continue,
            door => door.unwrap(),
        };
        let hostile = knock(HOSTILE);
        (1..CONNECTIONS_MAX).for_each(|_| door.note_late(&STRANGER));
        assert!(door.admits(b"", LONG));
        door.note_late(&STRANGER);
        door.require_filter();
        for wrong in [TAG_START, TAG_START + 7] {
            let mut forged = hostile;
            forged[wrong] ^= 1;
            assert!(!door.admits(&forged, SHORT), "byte {wrong}");
        }
        assert!(!door.admits(b"", SHORT));
        (1..CONNECTIONS_MAX).for_each(|_| door.note_late(&hostile));
        assert!(door.admits(&hostile, LONG));
        door.note_late(&hostile);
        assert!(!door.admits(&hostile, SHORT));
        assert!([HONEST, 150, 299].iter().all(|it| door.admits(&knock(*it), LONG)));
        door.filter.note_queue_empty(&door.listener);
        assert!(door.admits(&hostile, LONG) && door.admits(b"", LONG));
    }
}

#[track_caller]
fn assert_a_peer_gets_in(from: impl Iterator<Item = [u8; 4]> + Clone, first: &Knock) {
    if can_filter() {
        let (mut door, addresses) = (Door::new(2), from.clone().count());
        let gets_in = door.admits_a_peer(from, first);
        door.require_filter();
        assert!(gets_in, "a flood from {addresses} addresses keeps the queue full");
    }
}

#[test]
fn a_flood_from_more_addresses_than_can_be_listed_does_not_keep_a_peer_out() {
    for count in [1, 1_001, 60_001_u16] {
        let address = |n: u16| [127, 1, (n >> 8) as u8, n as u8];
        assert_a_peer_gets_in((1..=count).map(address), &STRANGER);
    }
}

#[test]
fn a_flood_from_an_address_that_members_share_does_not_keep_them_out() {
    assert_a_peer_gets_in([PEER].into_iter(), &STRANGER);
}

#[test]
fn a_flood_with_a_members_knock_does_not_keep_another_out() {
    assert_a_peer_gets_in([PEER].into_iter(), &knock(HOSTILE));
}

/// The packet with which a dialler may answer this SYN-ACK by sending its SYN again, with these flags and
/// two bytes. With an ACK, Linux takes that for the end of the handshake.
fn syn_again(packet: &[u8], flags: u8) -> Vec<u8> {
    let (addresses, theirs) = (&packet[12..20], &packet[20..]);
    let number = |at, plus| {
        u32::from_be_bytes(*theirs[at..].first_chunk().unwrap()).wrapping_add_signed(plus)
    };
    let ports = [theirs[2], theirs[3], theirs[0], theirs[1]];
    let (length_flags_and_window, checksum_and_pointer) = ([0x50, flags, 4, 0], [0; 4]);
    let (sequence, ack) = (number(8, -1).to_be_bytes(), number(4, 1).to_be_bytes());
    let mut ours = [ports, sequence, ack, length_flags_and_window, checksum_and_pointer].concat();
    ours.extend(b"hi");
    let summed = [addresses, &[0, 6, 0, ours.len() as u8], &ours].concat();
    let sum: u32 = summed.as_chunks().0.iter().map(|it| u32::from(u16::from_be_bytes(*it))).sum();
    ours[16..18].copy_from_slice(&(!(sum % 0xffff) as u16).to_be_bytes());
    ours
}

/// Such connections would have every member left out by lot, for as long as they kept coming.
#[test]
fn a_stranger_cannot_finish_its_handshake_with_a_packet_that_is_also_a_syn() {
    let raw = Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::TCP));
    if !(can_filter() && is_given(raw.is_ok(), "CAP_NET_RAW")) {
        return;
    }
    let (mut raw, mut door) = (raw.unwrap(), Door::new(2));
    (0..CONNECTIONS_MAX).for_each(|_| door.note_late(&STRANGER));
    door.require_filter();
    let (from, to) = (SocketAddr::from(([127, 2, 0, 1], 0)), door.listener.local_addr().unwrap());
    let stranger = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    raw.bind(&from.into()).and(raw.set_read_timeout(Some(LONG))).unwrap();
    stranger.bind(&from.into()).and(stranger.connect(&to.into())).unwrap();
    // A raw socket hears all the machine's TCP until it is bound.
    let mut packet = [0; 40];
    while packet[16..20] != [127, 2, 0, 1] || packet[20..22] != to.port().to_be_bytes() {
        raw.read_exact(&mut packet).unwrap();
    }
    let gets_in = |door: &Door, all_flags: &[u8], patience| {
        for flags in all_flags {
            raw.send_to(&syn_again(&packet, *flags), &SocketAddr::from((PEER, 0)).into()).unwrap();
        }
        let began = Instant::now();
        while began.elapsed() < patience {
            thread::sleep(Duration::from_millis(1));
            if door.listener.accept().is_ok() {
                return true;
            }
        }
        false
    };
    let (reset, syn_and_ack) = (0x04, 0x12);
    let others = Vec::from_iter((0..=u8::MAX).filter(|flags| flags & reset == 0));
    assert!(!gets_in(&door, &[syn_and_ack], SHORT), "it has come through the filter");
    assert!(!gets_in(&door, &others, SHORT), "it has come through with other flags");
    door.filter.note_queue_empty(&door.listener);
    assert!(gets_in(&door, &[syn_and_ack], LONG));
}

/// Each time that the queue fills, the honest member has one chance in three.
#[test]
fn a_member_that_hides_its_knock_from_the_server_does_not_keep_another_out_for_long() {
    if !can_filter() {
        return;
    }
    let gets_in = |_| {
        let mut door = Door::new(2);
        let is_stopped = (0..64).any(|_| {
            (0..QUEUE_TURNED_OVER).for_each(|_| door.note_late(&STRANGER));
            !door.admits(&knock(HOSTILE), SHORT)
        });
        door.require_filter();
        assert!(is_stopped, "the flood goes on");
        door.admits(&knock(HONEST), SHORT)
    };
    assert!((0..64).any(gets_in));
}

/// No kernel takes a filter for so many members, or for a quarter of them. The firewall keeps strangers from
/// doing this and the next: see `tests/test_firewall.py`. From an address that it admits, both are limits.
#[test]
#[should_panic(expected = "limit A23")]
fn a_flood_that_the_kernel_refuses_to_filter_does_not_keep_a_peer_out() {
    let gets_in = Door::new(20_000).admits_a_peer([PEER].into_iter(), &STRANGER);
    assert!(gets_in, "limit A23: the queue stays full");
}

#[test]
#[should_panic(expected = "limit K26")]
fn a_flood_with_a_knock_that_was_copied_from_the_wire_does_not_keep_its_maker_out() {
    let mut door = Door::new(2);
    (0..CONNECTIONS_MAX).for_each(|_| door.note_late(&STRANGER));
    (0..CONNECTIONS_MAX).for_each(|_| door.note_late(&knock(HONEST)));
    let is_heard = door.filter.heard.is_some_and(|it| it.contains_key(&words_of(&knock(HONEST))));
    assert!(is_heard, "limit K26: its maker is left out");
}
