//! What handling a message costs, and the token bucket that limits it.
//!
//! Work is counted, not timed. So a simulated run does not depend on the machine under it, and a
//! server that is short of CPU does not blame its peers for being slow itself.

use std::{cell::Cell, ops::Add, time::Duration};

use crate::Moment;

/// About how long something keeps a core busy, in nanoseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Work(i64);

thread_local! {
    static HASHED: Cell<Work> = const { Cell::new(Work(0)) };
}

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

    /// For taking this many bytes from a socket, and decrypting them.
    pub const fn receiving(count: usize) -> Self {
        Self(count as i64 / 2)
    }

    /// For all the hashes that this thread has worked out. The difference over a call is that call's.
    pub fn hashed() -> Self {
        HASHED.get()
    }

    pub(crate) fn count_hash(bytes: usize) {
        HASHED.set(Self(HASHED.get().0 + 70 + bytes as i64 / 2));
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

    /// What the share adds up to in this time.
    pub fn earned_in(&self, time: Duration) -> Work {
        let micros = time.min(Duration::from_secs(3_600)).as_micros() as i64;
        Work(micros * i64::from(self.share.per_thousand))
    }

    pub fn balance(&mut self, now: Moment) -> Work {
        self.balance = (self.balance + self.earned_in(now - self.filled)).min(self.share.burst);
        self.filled = self.filled.max(now);
        self.balance
    }

    pub fn allows(&mut self, now: Moment) -> bool {
        self.balance(now) > Work(0)
    }

    /// When the balance will have reached `work`, or a moment in the past if it already has.
    pub fn holds_at(&self, work: Work) -> Moment {
        let micros = (work.0 - self.balance.0).div_euclid(self.share.per_thousand.into());
        Moment(self.filled.0.saturating_add_signed(micros))
    }

    pub fn charge(&mut self, now: Moment, work: Work) {
        self.balance = Work(self.balance(now).0 - work.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TENTH: Share = Share { per_thousand: 100, burst: Work::micros(1_000) };

    #[test]
    fn a_debt_is_repaid_at_the_rate_of_the_share_and_only_a_burst_is_saved_up() {
        let (mut bucket, idle) = (TokenBucket::new(TENTH), Moment(60_000_000));
        assert_eq!(bucket.balance(idle), TENTH.burst);
        bucket.charge(idle, Work::micros(3_000));
        let after = |micros| idle + Duration::from_micros(micros);
        assert!(!bucket.allows(after(20_000)));
        assert!(bucket.allows(after(20_001)));
        assert_eq!(bucket.holds_at(Work::micros(500)), after(25_000));
    }
}
