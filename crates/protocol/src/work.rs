//! What handling a message costs, and the token bucket that limits it.
//!
//! Work is counted, not timed. So a simulated run does not depend on the machine under it, and a
//! server that is short of CPU does not blame its peers for being slow itself.

use std::{ops::Add, time::Duration};

use crate::Moment;

/// About how long something keeps a core busy, in nanoseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Work(i64);

impl Work {
    pub const fn micros(micros: usize) -> Self {
        Self(micros as i64 * 1_000)
    }

    /// For checking this many signatures.
    pub const fn signatures(count: u64) -> Self {
        Self(count as i64 * 40_000)
    }

    /// For encoding and sending this many bytes, or reading them from the disk.
    pub const fn bytes(count: usize) -> Self {
        Self(count as i64)
    }

    /// For decoding: each field may be allocated and hashed, and the bytes are only copied.
    pub const fn decoding(fields: usize, bytes: usize) -> Self {
        Self(fields as i64 * 50 + bytes as i64 / 4)
    }

    /// For unpacking, and hashing, what would take this many bytes in Borsh.
    pub const fn unpacking(bytes: usize) -> Self {
        Self(bytes as i64 * 4)
    }

    /// The part of it that exceeds `limit`.
    pub fn beyond(self, limit: Self) -> Self {
        Self((self.0 - limit.0).max(0))
    }
}

impl Add for Work {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

/// A part of one core, and how much of it can be saved up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    pub per_thousand: u32,
    pub burst: Work,
}

/// Work is allowed while the balance is above zero, and is paid for afterwards. So even the largest
/// honest message gets through, and its sender then waits until the debt is repaid.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    share: Share,
    balance: Work,
    filled: Moment,
}

impl TokenBucket {
    pub const fn new(share: Share) -> Self {
        Self { share, balance: share.burst, filled: Moment(0) }
    }

    fn balance(&mut self, now: Moment) -> Work {
        let micros = (now - self.filled).min(Duration::from_secs(3_600)).as_micros() as i64;
        let earned = Work(micros * i64::from(self.share.per_thousand));
        self.balance = (self.balance + earned).min(self.share.burst);
        self.filled = self.filled.max(now);
        self.balance
    }

    pub fn allows(&mut self, now: Moment) -> bool {
        self.balance(now) > Work(0)
    }

    /// Whether more than half of the burst is left, for work that must give way to other work.
    pub fn has_spare(&mut self, now: Moment) -> bool {
        self.balance(now).0 > self.share.burst.0 / 2
    }

    pub fn charge(&mut self, now: Moment, work: Work) {
        self.balance = Work(self.balance(now).0 - work.0);
    }

    /// Allows nothing for at least this long.
    pub fn suspend(&mut self, now: Moment, time: Duration) {
        let debt = time.as_micros() as i64 * i64::from(self.share.per_thousand);
        self.balance = Work(self.balance(now).0.min(0) - debt);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TENTH: Share = Share { per_thousand: 100, burst: Work::micros(1_000) };

    #[test]
    fn a_debt_is_repaid_at_the_rate_of_the_share_and_only_a_burst_is_saved_up() {
        let (mut bucket, idle) = (TokenBucket::new(TENTH), Moment(60_000_000));
        assert!(bucket.has_spare(idle));
        bucket.charge(idle, Work::micros(3_000));
        let after = |micros| idle + Duration::from_micros(micros);
        assert!(!bucket.allows(after(20_000)));
        assert!(bucket.allows(after(20_001)) && !bucket.has_spare(after(25_000)));
        assert!(bucket.has_spare(after(25_001)));
    }

    #[test]
    fn a_suspension_lasts_as_long_whatever_was_saved_up() {
        let mut bucket = TokenBucket::new(TENTH);
        bucket.suspend(Moment(0), Duration::from_millis(500));
        assert!(!bucket.allows(Moment(500_000)) && bucket.allows(Moment(500_001)));
    }
}
