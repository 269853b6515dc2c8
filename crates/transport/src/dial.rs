//! When and where to dial one server next.

use std::{
    io, mem,
    net::{SocketAddr, ToSocketAddrs},
    thread::{self, JoinHandle},
    time::Duration,
};

use baton_protocol::Moment;
use mio::Token;

use crate::{bounds, connection::Ending, overhead::Overhead};

const LOOKUP_CHECK: Duration = Duration::from_millis(5);
/// A server that cannot be reached may have moved, so its name is looked up again this often.
const LOOKUP_AGAIN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    At(Moment),
    Made(Token),
}

pub struct Dial {
    pub attempt: Attempt,
    /// How long the next handshake may take.
    pub patience_sweeps: u32,
    /// How long the link may be silent. Only a client's grows: see [`Self::fell_silent`].
    silent_sweeps: u32,
    /// Whether `Down` has been reported since the link was last up.
    pub reported: bool,
    /// Whether the last attempt failed without waiting for a timeout.
    pub was_refused: bool,
    /// Only a client counts it.
    pub overhead: Overhead,
    name: String,
    /// Tried in turn, from the one that last worked.
    addresses: Vec<SocketAddr>,
    /// How many of them have yet to fail in this round.
    untried: usize,
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
    next_lookup: Moment,
}

impl Dial {
    pub fn new(name: &str) -> Self {
        let literal = name.parse().ok();
        Self {
            attempt: Attempt::At(Moment(0)),
            patience_sweeps: bounds::HANDSHAKE_SWEEPS,
            silent_sweeps: bounds::SILENT_SWEEPS,
            reported: false,
            was_refused: false,
            overhead: Overhead::default(),
            name: name.to_owned(),
            addresses: Vec::from_iter(literal),
            untried: 0,
            lookup: None,
            next_lookup: if literal.is_some() { Moment::NEVER } else { Moment(0) },
        }
    }

    /// As if a name had been found to have these addresses.
    #[cfg(test)]
    pub fn of(addresses: &[SocketAddr]) -> Self {
        Self { addresses: addresses.into(), ..Self::new("127.0.0.1:1") }
    }

    /// Starts afresh if the name has changed, since how the old one fared says nothing of the new.
    /// Returns the connection that had been made to the old one, if any.
    pub fn move_to(&mut self, name: &str) -> Option<Token> {
        if self.name == name {
            return None;
        }
        match mem::replace(self, Self::new(name)).attempt {
            Attempt::Made(token) => Some(token),
            Attempt::At(_) => None,
        }
    }

    /// The address to dial now. While the name is being looked up, it returns `None` and puts the
    /// attempt off.
    pub fn next_address(&mut self, now: Moment) -> io::Result<Option<SocketAddr>> {
        // A lookup in the middle of a round could keep the last addresses from ever being tried.
        if self.untried == 0 {
            let looked_up = self.look_up(now);
            if self.addresses.is_empty() {
                self.attempt = Attempt::At(now + LOOKUP_CHECK);
                return looked_up.map(|()| None);
            }
            self.untried = self.addresses.len();
        }
        Ok(Some(self.addresses[0]))
    }

    /// Starts or collects a lookup of the name. The system's resolver can block for seconds, so it
    /// runs on a thread of its own.
    fn look_up(&mut self, now: Moment) -> io::Result<()> {
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished()) {
            let mut found = lookup.join().expect("a lookup does not panic")?;
            found.sort_by_key(|address| Some(address) != self.addresses.first());
            self.addresses = found;
            self.next_lookup = now + LOOKUP_AGAIN;
        }
        if self.lookup.is_none() && now >= self.next_lookup {
            self.next_lookup = now + bounds::REDIAL_MISTAKEN;
            let name = self.name.clone();
            let resolve = move || name.to_socket_addrs().map(Vec::from_iter);
            self.lookup = Some(thread::Builder::new().name("lookup".into()).spawn(resolve)?);
        }
        Ok(())
    }

    pub fn succeeded(&mut self) {
        self.patience_sweeps = bounds::HANDSHAKE_SWEEPS;
        (self.reported, self.untried) = (false, 0);
    }

    /// The server may be only slow, so a client gives its next link longer. Servers do not: a mate
    /// that slow is no use to its groups, and a partition must heal quickly.
    pub fn fell_silent(&mut self) {
        self.silent_sweeps = (2 * self.silent_sweeps).min(bounds::SILENT_SWEEPS_MAX);
        self.patience_sweeps = self.silent_sweeps;
    }

    /// How long this link to the server may be silent.
    pub fn silence_allowed(&mut self, is_steady: bool) -> u32 {
        if is_steady {
            self.silent_sweeps = bounds::SILENT_SWEEPS;
        }
        self.silent_sweeps
    }

    /// Whether the last failure has left an address of this round to try.
    pub fn has_untried(&self) -> bool {
        self.untried > 0
    }

    pub fn failed(&mut self, now: Moment, ending: &Ending) {
        let is_timeout = matches!(ending, Ending::SlowHandshake | Ending::Unreachable);
        // A link that was up has no address left untried.
        self.was_refused = self.untried == 1 && !is_timeout;
        if self.has_untried() {
            self.untried -= 1;
            self.addresses.rotate_left(1);
        }
        if self.has_untried() {
            self.attempt = Attempt::At(now);
            return;
        }
        if matches!(ending, Ending::Unreachable) {
            self.silent_sweeps = bounds::SILENT_SWEEPS;
        }
        if is_timeout {
            let longest = bounds::HANDSHAKE_SWEEPS_MAX.max(self.silent_sweeps);
            self.patience_sweeps = (2 * self.patience_sweeps).min(longest);
        }
        let mistaken = matches!(ending, Ending::Tls(_) | Ending::AnotherFormat(_))
            || self.addresses.is_empty();
        let wait = match ending {
            Ending::Wasteful => bounds::REDIAL_WASTEFUL,
            _ if mistaken => bounds::REDIAL_MISTAKEN,
            _ => bounds::REDIAL,
        };
        self.attempt = Attempt::At(now + wait);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_with_a_slow_server_is_bounded_and_ends_once_its_link_is_steady() {
        let mut dial = Dial::new("127.0.0.1:1");
        (0..20).for_each(|_| dial.fell_silent());
        (0..20).for_each(|_| dial.failed(Moment(0), &Ending::SlowHandshake));
        assert_eq!(dial.patience_sweeps, bounds::SILENT_SWEEPS_MAX);
        assert_eq!(dial.silence_allowed(false), bounds::SILENT_SWEEPS_MAX);
        assert_eq!(dial.silence_allowed(true), bounds::SILENT_SWEEPS);
        assert_eq!(dial.silence_allowed(false), bounds::SILENT_SWEEPS);
    }

    #[test]
    fn a_server_is_down_only_when_all_its_addresses_have_failed_and_the_last_to_work_comes_first() {
        let addresses = ["[::1]:1", "127.0.0.1:1", "127.0.0.2:1"].map(|it| it.parse().unwrap());
        let mut dial = Dial::of(&addresses);
        let fail = |dial: &mut Dial| {
            let address = dial.next_address(Moment(0)).unwrap().unwrap();
            dial.failed(Moment(0), &Ending::Unreachable);
            (address, dial.has_untried(), dial.attempt == Attempt::At(Moment(0)))
        };
        assert_eq!(fail(&mut dial), (addresses[0], true, true));
        assert_eq!(dial.next_address(Moment(0)).unwrap(), Some(addresses[1]));
        dial.succeeded();
        dial.failed(Moment(0), &Ending::Silent);
        assert_eq!(fail(&mut dial), (addresses[1], true, true));
        assert_eq!(fail(&mut dial), (addresses[2], true, true));
        assert_eq!(fail(&mut dial), (addresses[0], false, false));
    }

    #[test]
    fn a_partition_earns_no_patience() {
        let mut dial = Dial::new("127.0.0.1:1");
        dial.fell_silent();
        dial.failed(Moment(0), &Ending::Unreachable);
        assert_eq!(dial.silence_allowed(false), bounds::SILENT_SWEEPS);
        assert_eq!(dial.patience_sweeps, bounds::HANDSHAKE_SWEEPS_MAX);
    }
}
