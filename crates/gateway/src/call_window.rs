//! Which HTTP/2 connections get a window for each call, so that calls which wait their turn hold up no others.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Of one connection. Further calls wait in their client.
pub const CALLS_MAX: u32 = 200;
/// What a call may send in a round trip, and so what one that waits its turn makes us keep.
pub const CALL_BYTES: u32 = 512 << 10;
pub const CONNECTION_BYTES: u32 = CALLS_MAX * CALL_BYTES;
/// The one window that all the calls of any other connection share.
pub const SHARED_BYTES: u32 = 1 << 20;

/// How many open connections have such windows.
pub struct CallWindows(AtomicU64);

/// One connection's leave to have them.
pub struct Grant<'a>(&'a CallWindows);

impl CallWindows {
    pub const fn new() -> Self {
        Self(AtomicU64::new(0))
    }

    /// All together get an eighth of the memory that is `left`. An idle connection counts too, since
    /// its window cannot be taken back.
    pub fn grant(&self, left: u64) -> Option<Grant<'_>> {
        let most = left / 8 / u64::from(CONNECTION_BYTES);
        let one_more = |granted| (granted < most).then_some(granted + 1);
        self.0.fetch_update(Relaxed, Relaxed, one_more).ok().map(|_| Grant(self))
    }
}

impl Drop for Grant<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_windows_of_idle_connections_together_fit_in_the_memory_that_is_left() {
        let (all, left) = (CallWindows::new(), 2 << 30);
        let open = Vec::from_iter((0..20).filter_map(|_| all.grant(left)));
        let sum = open.len() as u64 * u64::from(CONNECTION_BYTES);
        assert!((1..=left / 8).contains(&sum), "{sum}");
        drop(open);
        assert!(all.grant(left).is_some());
    }

    /// Without a window each, its calls that wait take the one that the others need.
    #[test]
    #[should_panic(expected = "known issue G990")]
    fn idle_connections_leave_a_new_one_a_window_for_each_call() {
        let (all, left) = (CallWindows::new(), 4 << 30);
        let _idle = Vec::from_iter((0..14).filter_map(|_| all.grant(left)));
        assert!(all.grant(left).is_some(), "known issue G990");
    }
}
