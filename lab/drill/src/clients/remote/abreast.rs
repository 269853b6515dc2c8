//! Keeps the judge at the same moment of the run with every driver.
//!
//! The audit keeps a command until every region has reached its tick, and a crossing until both sides are in. A late
//! judge that read each line as fast as it could would get ever further ahead on the quiet ones, and fill its memory.

use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering::Relaxed},
};

/// By so much may one line be ahead of another.
const LEAD_US: i64 = 250_000;

/// One line's place among all. The others no longer wait for one that has been dropped.
pub(super) struct Abreast {
    /// By line, when its newest dispatch was packed.
    reached_us: Arc<[AtomicI64]>,
    line: usize,
}

impl Abreast {
    pub fn all(count: usize) -> impl Iterator<Item = Self> {
        let reached_us: Arc<[_]> = (0..count).map(|_| AtomicI64::new(i64::MIN)).collect();
        (0..count).map(move |line| Self { reached_us: reached_us.clone(), line })
    }

    /// Whether it is the turn of this line's next dispatch. For the earliest of all lines' it always is.
    pub fn may_take(&self, packed_us: i64) -> bool {
        self.reached_us[self.line].store(packed_us, Relaxed);
        self.reached_us.iter().all(|it| packed_us.saturating_sub(LEAD_US) <= it.load(Relaxed))
    }
}

impl Drop for Abreast {
    fn drop(&mut self) {
        self.reached_us[self.line].store(i64::MAX, Relaxed);
    }
}

#[test]
fn a_quiet_line_waits_for_a_busy_one_until_that_ends() {
    let mut lines = Abreast::all(2);
    let (quiet, busy) = (lines.next().unwrap(), lines.next().unwrap());
    assert!(!quiet.may_take(0), "the other has yet to begin");
    assert!(busy.may_take(0) && quiet.may_take(LEAD_US));
    assert!(!quiet.may_take(10 * LEAD_US));
    assert!(busy.may_take(8 * LEAD_US) && !quiet.may_take(10 * LEAD_US));
    assert!(!busy.may_take(20 * LEAD_US) && quiet.may_take(10 * LEAD_US));
    drop(busy);
    assert!(quiet.may_take(100 * LEAD_US));
}
