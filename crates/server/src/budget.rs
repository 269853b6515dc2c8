//! How much of a server's time each peer and each agency may take.
//!
//! Work is counted, not timed, so that a simulated run does not depend on the machine under it.

use std::collections::BTreeMap;

use baton_protocol::{AgencyId, Link, Moment, ServerId};

/// Roughly a microsecond of a core.
#[derive(Clone, Copy)]
pub(crate) struct Work(i64);

impl Work {
    pub fn of(items: usize, bytes: usize, signatures: u64) -> Self {
        Self(items as i64 + bytes as i64 / 1_000 + signatures as i64 * 30)
    }

    /// For taking commands from their agency. We may have to pass them to every mate, so they cost
    /// ten times what they will cost us there, or an agency could get an honest server ignored.
    pub fn of_commands(bytes: usize, signatures: u64) -> Self {
        Self(10 * Self::of(1, bytes, signatures).0)
    }

    /// For sending what no honest member would: half a second of being ignored.
    pub const PENALTY: Self = Self(BURST + 500_000 / SHARE);
}

/// Each gets one part in this many of a core. An honest peer of a busy server needs a tenth of that.
const SHARE: i64 = 4;
/// What can be saved up, and so the longest that one sender can hold up a tick.
const BURST: i64 = 20_000;

/// Who pays. Clients do by agency, or one could multiply its share by connecting again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Account {
    Server(ServerId),
    Clients(AgencyId),
    /// The commands that an agency's clients send. They are paid for apart, or too many of them
    /// would shut out the blocks that answer them, and none would ever be done.
    Commands(AgencyId),
    /// An agency's commands that its own servers pass on, which they might have made themselves.
    OwnRelays(AgencyId),
}

impl Account {
    pub fn for_commands_of(link: Link) -> Self {
        match link {
            Link::Server(server) => Self::Server(server),
            Link::Client { agency, .. } => Self::Commands(agency),
        }
    }
}

impl From<Link> for Account {
    fn from(link: Link) -> Self {
        match link {
            Link::Server(server) => Self::Server(server),
            Link::Client { agency, .. } => Self::Clients(agency),
        }
    }
}

#[derive(Default)]
pub(crate) struct Budgets(BTreeMap<Account, (i64, Moment)>);

impl Budgets {
    fn balance(&mut self, payer: impl Into<Account>, now: Moment) -> &mut i64 {
        let (balance, at) = self.0.entry(payer.into()).or_insert((BURST, now));
        *balance = (*balance + (now - *at).as_micros() as i64 / SHARE).min(BURST);
        *at = now;
        balance
    }

    pub fn allows(&mut self, payer: impl Into<Account>, now: Moment) -> bool {
        *self.balance(payer, now) > 0
    }

    /// Bulk stops early, so that it never costs a sender its votes or its newest ticks.
    pub fn allows_bulk(&mut self, payer: impl Into<Account>, now: Moment) -> bool {
        *self.balance(payer, now) > BURST / 2
    }

    pub fn charge(&mut self, payer: impl Into<Account>, now: Moment, work: Work) {
        *self.balance(payer, now) -= work.0;
    }
}
