//! The time for which a leader has kept its region or its inputs waiting, added up. An honest leader
//! has such a delay now and then, and each is excused. But a liar could have one at every block.

use std::time::Duration;

use baton_protocol::{Height, Moment};

use crate::tuning::{LOAN_MAX, LOAN_REPAID_IN};

#[derive(Default)]
pub(crate) struct Loan {
    /// What the leader has yet to make up for, and as of when.
    owed: Duration,
    booked: Moment,
    /// The newest height that was charged, and how much.
    newest: (Height, Duration),
}

impl Loan {
    /// Returns whether this delay uses the loan up. A slow height can also keep an input waiting,
    /// so a height is charged only its longest delay.
    pub fn charge(&mut self, now: Moment, height: Height, delay: Duration) -> bool {
        let charged = if self.newest.0 == height { self.newest.1 } else { Duration::ZERO };
        let more = delay.saturating_sub(charged);
        let repaid = (now - self.booked) / LOAN_REPAID_IN;
        let owed = (self.owed + more).saturating_sub(repaid).min(LOAN_MAX);
        *self = Self { owed, booked: now, newest: (height, charged + more) };
        !more.is_zero() && owed == LOAN_MAX
    }
}
