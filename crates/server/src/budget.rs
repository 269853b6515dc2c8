//! How much of a server's time each peer and each agency may take.
//!
//! Work is counted, not timed, so that a simulated run does not depend on the machine under it.

use std::collections::BTreeMap;

use baton_protocol::{Link, Moment, Party};

/// Roughly a microsecond of a core.
#[derive(Clone, Copy)]
pub(crate) struct Work(i64);

impl Work {
    pub fn of(items: usize, bytes: usize, signatures: u64) -> Self {
        Self(items as i64 + bytes as i64 / 1_000 + signatures as i64 * 30)
    }

    /// For sending what no honest member would: half a second of being ignored.
    pub const PENALTY: Self = Self(BURST + 500_000 / SHARE);
}

/// Each gets one part in this many of a core. An honest peer of a busy server needs a tenth of that.
const SHARE: i64 = 4;
/// What can be saved up, and so the longest that one sender can hold up a tick.
const BURST: i64 = 20_000;

#[derive(Default)]
pub(crate) struct Budgets(BTreeMap<Party, (i64, Moment)>);

impl Budgets {
    fn balance(&mut self, link: Link, now: Moment) -> &mut i64 {
        // By agency, or a client could multiply its share by connecting again.
        let party = match link {
            Link::Server(server) => Party::Server(server),
            Link::Client { agency, .. } => Party::Agency(agency),
        };
        let (balance, at) = self.0.entry(party).or_insert((BURST, now));
        *balance = (*balance + (now - *at).as_micros() as i64 / SHARE).min(BURST);
        *at = now;
        balance
    }

    pub fn allows(&mut self, link: Link, now: Moment) -> bool {
        *self.balance(link, now) > 0
    }

    /// Bulk stops early, so that it never costs a sender its votes or its newest ticks.
    pub fn allows_bulk(&mut self, link: Link, now: Moment) -> bool {
        *self.balance(link, now) > BURST / 2
    }

    pub fn charge(&mut self, link: Link, now: Moment, work: Work) {
        *self.balance(link, now) -= work.0;
    }
}
