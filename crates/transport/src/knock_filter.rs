//! Keeps a flood of connections from filling the kernel's accept queue.
//!
//! We accept only so many connections a second. A faster flood would keep the queue full, and the
//! kernel would then ignore honest diallers too. So until the queue has been emptied, the kernel is
//! told to finish TCP's handshake only on a packet that begins with a member's knock. The knocks of
//! members who have helped to fill the queue are left out. Addresses play no part, since members may
//! share theirs with the flood, or come from any. That works on Linux only.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    io,
};

use mio::net::{TcpListener, TcpStream};

use crate::{
    bounds::ACCEPT_QUEUE,
    knock::{Knock, TAG_START},
    rate_limit::Payer,
};

/// A payer is not heard once this many of its connections have been taken from a backed-up queue.
const CONNECTIONS_MAX: u32 = 4;
/// More connections than can have been waiting when the filter last changed.
const QUEUE_TURNED_OVER: u32 = ACCEPT_QUEUE as u32 + 2 * CONNECTIONS_MAX;

/// The part of a knock's tag that the kernel compares.
type Words = [u32; 2];

fn words_of(knock: &Knock) -> Words {
    [0, 1].map(|n| u32::from_be_bytes(knock[TAG_START..].as_chunks().0[n]))
}

#[derive(Default)]
pub struct KnockFilter {
    /// Those taken since the queue was last empty.
    connections: BTreeMap<Payer, u32>,
    /// `None` while there is no filter.
    heard: Option<BTreeMap<Words, Payer>>,
}

impl KnockFilter {
    /// Notes how a connection begins that was accepted when the listener had nearly used up its share.
    /// `members` has a knock of each who may dial us. It fails if the kernel refuses the filter.
    pub fn note_late(
        &mut self,
        listener: &TcpListener,
        first_bytes: &Knock,
        members: impl Iterator<Item = (Payer, Knock)>,
    ) -> io::Result<()> {
        let named = self.heard.as_ref().and_then(|heard| heard.get(&words_of(first_bytes)));
        let payer = named.copied().unwrap_or(Payer::Anonymous);
        let count = self.connections.entry(payer).or_default();
        *count = (*count + 1) % QUEUE_TURNED_OVER;
        if *count != CONNECTIONS_MAX {
            return Ok(());
        }
        match &mut self.heard {
            None => self.heard = Some(members.map(|(by, it)| (words_of(&it), by)).collect()),
            // Some member shows the kernel its knock and hides it from us, as a packet that is out of
            // order can. So half are left out, by lot, until the queue empties.
            Some(heard) if payer == Payer::Anonymous => {
                let lot = RandomState::new();
                heard.retain(|_, by| lot.hash_one(*by) % 2 == 0);
            }
            Some(heard) => heard.retain(|_, by| *by != payer),
        }
        kernel::hear_only(listener, self.heard.iter().flat_map(BTreeMap::keys).copied().collect())
    }

    pub fn note_queue_empty(&mut self, listener: &TcpListener) {
        if self.heard.take().is_some() {
            kernel::hear_all(listener);
        }
        self.connections.clear();
    }
}

/// A connection inherits the filter that the listener had when it was made, and would hear nothing but
/// its knock.
pub fn release(socket: &TcpStream) {
    kernel::hear_all(socket);
}

#[cfg(not(target_os = "linux"))]
mod kernel {
    use super::*;

    pub fn hear_all<T>(_: &T) {}

    pub fn hear_only(_: &TcpListener, _: Vec<Words>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(target_os = "linux")]
mod kernel {
    use std::os::fd::AsFd;

    use socket2::{SockFilter, SockRef};

    use super::*;

    pub fn hear_all(socket: &impl AsFd) {
        // That fails only if there is no filter.
        _ = SockRef::from(socket).detach_filter();
    }

    /// Gives the listener a classic BPF program that passes only SYNs and these knocks.
    pub fn hear_only(listener: &TcpListener, knocks: Vec<Words>) -> io::Result<()> {
        // Offsets count from the TCP header. A load from beyond the packet's end drops the packet.
        const HEADER_LENGTH: u32 = 12;
        const FLAGS: u32 = 13;
        const SYN: u32 = 0x02;
        const ACK: u32 = 0x10;
        let op = |code| move |operand| SockFilter::new(code, 0, 0, operand);
        let (load_byte, load_word_after_x, load_number) = (op(0x30), op(0x40), op(0x00));
        let (and, shift_right, copy_to_x) = (op(0x54), op(0x74), op(0x07)(0));
        let (store, recall_to_x, skip) = (op(0x02), op(0x61), op(0x05));
        let (pass, drop) = (|| op(0x06)(u32::MAX), || op(0x06)(0));
        let unless_equal_skip = |value, count| SockFilter::new(0x15, 0, count, value);
        let unless_equal_to_x_skip = |count| SockFilter::new(0x1d, 0, count, 0);

        let mut program = vec![
            // A SYN is answered, but puts nothing in the queue. With an ACK it could.
            load_byte(FLAGS),
            and(SYN | ACK),
            unless_equal_skip(SYN, 1),
            pass(),
            // Put the second word in X, and the first in the accumulator.
            load_byte(HEADER_LENGTH),
            and(0xf0),
            shift_right(2),
            copy_to_x,
            load_word_after_x(TAG_START as u32 + 4),
            store(0),
            load_word_after_x(TAG_START as u32),
            recall_to_x(0),
        ];
        for ([first, second], others) in knocks.iter().zip((0..knocks.len() as u32).rev()) {
            let skip_to_the_end = skip(3 * others + 1);
            program.extend([unless_equal_skip(*first, 2), load_number(*second), skip_to_the_end]);
        }
        program.extend([drop(), unless_equal_to_x_skip(1), pass(), drop()]);
        // The kernel limits a socket's memory for filters, and would count the old one too.
        hear_all(listener);
        SockRef::from(listener).attach_filter(&program)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests;
