//! Keeps a flood of connections from filling the kernel's accept queue.
//!
//! We accept only so many connections a second. A faster flood would keep the queue full, and the
//! kernel would then ignore honest diallers too. So until the queue has been emptied, the kernel is
//! told to ignore new connections from the addresses that have filled it. That works on Linux only.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
};

use baton_protocol::AgencyId;
use mio::net::TcpListener;

/// An address is blocked once this many of its connections have been taken from a backed-up queue.
const CONNECTIONS_MAX: u32 = 4;
/// The kernel limits the size of a filter. A flood from more addresses than this needs a firewall.
const BLOCKED_MAX: usize = 128;
const COUNTED_MAX: usize = 4_096;

/// An IPv4 address, or the first half of an IPv6 one, since one host may own all of the second.
type Source = u64;

fn source_of(address: SocketAddr) -> Source {
    match address.ip().to_canonical() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
    }
}

#[derive(Default)]
pub struct SynFilter {
    connections: BTreeMap<Source, u32>,
    blocked: Vec<Source>,
    /// The one agency that has proven a key at each address, or `None` if several have.
    agencies: BTreeMap<Source, Option<AgencyId>>,
}

impl SynFilter {
    /// Notes which agency has proven a key at an address. An address that several agencies share is
    /// never blocked, or one could shut the others out.
    pub fn note_link(&mut self, address: SocketAddr, agency: AgencyId) {
        let source = source_of(address);
        if let Some(only) = self.agencies.get_mut(&source) {
            only.take_if(|only| *only != agency);
        } else if self.agencies.len() < COUNTED_MAX {
            self.agencies.insert(source, Some(agency));
        }
    }

    /// Notes a connection that was accepted when the listener had nearly used up its share.
    pub fn note_late(&mut self, listener: &TcpListener, from: SocketAddr) {
        let source = source_of(from);
        if self.agencies.get(&source) == Some(&None) {
            return;
        }
        if self.connections.len() == COUNTED_MAX {
            self.connections.clear();
        }
        let count = self.connections.entry(source).or_default();
        *count += 1;
        if *count == CONNECTIONS_MAX && self.blocked.len() < BLOCKED_MAX {
            self.blocked.push(source);
            block(listener, &self.blocked);
        }
    }

    pub fn note_queue_empty(&mut self, listener: &TcpListener) {
        self.connections.clear();
        if !self.blocked.is_empty() {
            self.blocked.clear();
            block(listener, &[]);
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn block(_: &TcpListener, _: &[Source]) {}

/// Replaces the listener's filter with a classic BPF program that drops these sources' SYNs.
#[cfg(target_os = "linux")]
fn block(listener: &TcpListener, sources: &[Source]) {
    use socket2::{SockFilter, SockRef};

    /// Offsets count from the TCP header, or with this added, from the IP header.
    const IP: u32 = -0x10_0000_i32 as u32;
    const TCP_FLAGS: u32 = 13;
    const SYN: u32 = 2;
    let op = |code| move |operand| SockFilter::new(code, 0, 0, operand);
    let (load_byte, load_word, load_number) = (op(0x30), op(0x20), op(0x00));
    let (store, recall, skip, keep_bytes) = (op(0x02), op(0x60), op(0x05), op(0x06));
    let if_any_bit = |bits, skip_if, skip_else| SockFilter::new(0x45, skip_if, skip_else, bits);
    let unless_equal_skip = |value, count| SockFilter::new(0x15, 0, count, value);

    let mut program = vec![
        // Pass every packet but a SYN. Open connections inherit the filter, and must go on working.
        load_byte(TCP_FLAGS),
        if_any_bit(SYN, 1, 0),
        keep_bytes(u32::MAX),
        // Put the source's halves in slots 0 and 1. This bit of the version is set in 6 and not in 4.
        load_byte(IP),
        if_any_bit(0x20, 4, 0),
        load_number(0),
        store(0),
        load_word(IP + 12),
        skip(3),
        load_word(IP + 8),
        store(0),
        load_word(IP + 12),
        store(1),
    ];
    for source in sources {
        program.extend([recall(0), unless_equal_skip((source >> 32) as u32, 3)]);
        program.extend([recall(1), unless_equal_skip(*source as u32, 1), keep_bytes(0)]);
    }
    program.push(keep_bytes(u32::MAX));
    let socket = SockRef::from(listener);
    if sources.is_empty() || socket.attach_filter(&program).is_err() {
        // Without a filter the listener still works, as it does on other systems.
        _ = socket.detach_filter();
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{net::TcpStream, time::Duration};

    use super::*;

    #[test]
    fn only_the_address_that_filled_the_queue_is_ignored_and_only_until_it_is_empty() {
        for (ours, another) in [("127.0.0.1:0", "127.0.0.2:0"), ("[::1]:0", "[0:1::1]:0")] {
            let listener = match TcpListener::bind(ours.parse().unwrap()) {
                // Some machines have no IPv6.
                Err(_) if ours.starts_with('[') => continue,
                listener => listener.unwrap(),
            };
            let (address, mut filter) = (listener.local_addr().unwrap(), SynFilter::default());
            let connects =
                |ms| TcpStream::connect_timeout(&address, Duration::from_millis(ms)).is_ok();
            (0..CONNECTIONS_MAX)
                .for_each(|_| filter.note_late(&listener, another.parse().unwrap()));
            (0..2).for_each(|_| filter.note_link(address, AgencyId(0)));
            (1..CONNECTIONS_MAX).for_each(|_| filter.note_late(&listener, address));
            assert!(connects(30_000));
            filter.note_late(&listener, address);
            assert!(!connects(200));
            filter.note_queue_empty(&listener);
            assert!(connects(30_000));
            filter.note_link(address, AgencyId(1));
            (0..CONNECTIONS_MAX).for_each(|_| filter.note_late(&listener, address));
            assert!(connects(30_000), "two agencies share the address");
        }
    }
}
