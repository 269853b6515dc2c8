//! Keeps a flood of connections from filling the kernel's accept queue.
//!
//! We accept only so many connections a second. A faster flood would keep the queue full, and the
//! kernel would then ignore honest diallers too. So until the queue has been emptied, the kernel is
//! told to ignore new connections from the addresses that have filled it. If those are too many to
//! list, it is told to ignore all but the members' addresses. That works on Linux only.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, SocketAddr},
};

use baton_protocol::AgencyId;
use mio::net::TcpListener;

/// An address is blocked once this many of its connections have been taken from a backed-up queue.
const CONNECTIONS_MAX: u32 = 4;
/// The kernel limits the size of a filter.
const LISTED_MAX: usize = 128;
const COUNTED_MAX: usize = 4_096;

/// An IPv4 address, or the first half of an IPv6 one, since one host may own all of the second.
type Source = u64;

fn source_of(address: SocketAddr) -> Source {
    match address.ip().to_canonical() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Listed {
    AreIgnored,
    AloneAreHeard,
}

#[derive(Default)]
pub struct SynFilter {
    /// Those taken since the queue was last empty.
    connections: BTreeMap<Source, u32>,
    blocked: Vec<Source>,
    hears_only_members: bool,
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

    /// Notes a connection that was accepted when the listener had nearly used up its share. `peers`
    /// are the addresses of the servers that may dial us. It fails if the kernel refuses the filter.
    pub fn note_late(
        &mut self,
        listener: &TcpListener,
        from: SocketAddr,
        peers: impl Iterator<Item = SocketAddr>,
    ) -> io::Result<()> {
        let source = source_of(from);
        if self.agencies.get(&source) == Some(&None) {
            return Ok(());
        }
        // Only a kernel that refuses the filter lets so many through.
        if self.connections.len() == COUNTED_MAX {
            self.note_queue_empty(listener);
        }
        let count = self.connections.entry(source).or_default();
        *count += 1;
        let is_blocked_now = *count == CONNECTIONS_MAX;
        self.blocked.extend(is_blocked_now.then_some(source));
        let was_listable = !self.hears_only_members;
        self.hears_only_members = self.connections.len() > LISTED_MAX;
        match self.hears_only_members {
            false if is_blocked_now => filter(listener, &self.blocked, Listed::AreIgnored),
            true if is_blocked_now || was_listable => {
                filter(listener, &self.members(peers), Listed::AloneAreHeard)
            }
            _ => Ok(()),
        }
    }

    /// The peers come first, since an agency can prove its key at any number of addresses.
    fn members(&self, peers: impl Iterator<Item = SocketAddr>) -> Vec<Source> {
        let mut seen = BTreeSet::from_iter(self.blocked.iter().copied());
        let all = peers.map(source_of).chain(self.agencies.keys().copied());
        all.filter(|source| seen.insert(*source)).take(LISTED_MAX).collect()
    }

    pub fn note_queue_empty(&mut self, listener: &TcpListener) {
        if self.hears_only_members || !self.blocked.is_empty() {
            // That fails only if the kernel had refused the filter.
            _ = filter(listener, &[], Listed::AreIgnored);
        }
        self.connections.clear();
        self.blocked.clear();
        self.hears_only_members = false;
    }
}

#[cfg(not(target_os = "linux"))]
fn filter(_: &TcpListener, _: &[Source], _: Listed) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Replaces the listener's filter with a classic BPF program that drops the SYNs of these sources,
/// or of all others.
#[cfg(target_os = "linux")]
fn filter(listener: &TcpListener, sources: &[Source], listed: Listed) -> io::Result<()> {
    use socket2::{SockFilter, SockRef};

    let socket = SockRef::from(listener);
    let (of_listed, of_others) = match listed {
        Listed::AreIgnored if sources.is_empty() => return socket.detach_filter(),
        Listed::AreIgnored => (0, u32::MAX),
        Listed::AloneAreHeard => (u32::MAX, 0),
    };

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
        program.extend([recall(1), unless_equal_skip(*source as u32, 1), keep_bytes(of_listed)]);
    }
    program.push(keep_bytes(of_others));
    // Without a filter the listener still works, as it does on other systems.
    socket.attach_filter(&program).inspect_err(|_| _ = socket.detach_filter())
}

#[cfg(all(test, target_os = "linux"))]
mod tests;
