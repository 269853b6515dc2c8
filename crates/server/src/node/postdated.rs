//! Clients' commands for a tick that is still far off, as from a clock that is fast. They wait here
//! unchecked, and are paid for when their time comes, as if they had only just been sent.

use std::collections::BTreeMap;

use baton_protocol::*;

use crate::budget::Account;

/// For each agency.
const BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Postdated {
    /// By when they may be taken, and then in order of arrival.
    waiting: BTreeMap<(Moment, u64), (Link, SignedCommands)>,
    arrivals: u64,
    bytes: BTreeMap<Account, usize>,
}

/// With what an entry costs in memory.
fn bytes_of(signed: &SignedCommands) -> usize {
    signed.commands.size() + encoded_len(&signed.seal) + 512
}

impl Postdated {
    pub fn keep(&mut self, until: Moment, link: Link, signed: SignedCommands) {
        let bytes = self.bytes.entry(link.into()).or_default();
        if *bytes < BYTES_MAX {
            *bytes += bytes_of(&signed);
            self.arrivals += 1;
            self.waiting.insert((until, self.arrivals), (link, signed));
        }
    }

    pub fn next_due(&self) -> Moment {
        self.waiting.first_key_value().map_or(Moment::NEVER, |((at, _), _)| *at)
    }

    pub fn take_due(&mut self, now: Moment) -> Option<(Link, SignedCommands)> {
        let (link, signed) = self.waiting.first_entry().filter(|it| it.key().0 <= now)?.remove();
        *self.bytes.entry(link.into()).or_default() -= bytes_of(&signed);
        Some((link, signed))
    }
}
