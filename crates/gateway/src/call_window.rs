//! What an HTTP/2 call may send in a round trip, and so what one that waits its turn makes us keep.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Of one connection. Further calls wait in their client.
pub const CALLS_MAX: u32 = 200;
const BYTES_MIN: u64 = 64 << 10;
const BYTES_MAX: u64 = 512 << 10;

/// What the open connections may make us keep, beyond what they could with the least window.
pub struct CallWindows(AtomicU64);

/// That of each call of one connection.
pub struct CallWindow<'a> {
    pub bytes: u32,
    extra: u64,
    all: &'a CallWindows,
}

impl CallWindows {
    pub const fn new() -> Self {
        Self(AtomicU64::new(0))
    }

    /// One connection's calls get a sixteenth of the memory that is `left`, and those of all get an
    /// eighth. An idle connection counts too, since its window cannot be taken back.
    pub fn grant(&self, left: u64) -> CallWindow<'_> {
        let (calls, mut extra) = (u64::from(CALLS_MAX), 0);
        let wanted = (left / 16 / calls).clamp(BYTES_MIN, BYTES_MAX) - BYTES_MIN;
        _ = self.0.fetch_update(Relaxed, Relaxed, |granted| {
            extra = (wanted * calls).min((left / 8).saturating_sub(granted));
            Some(granted + extra)
        });
        CallWindow { bytes: (BYTES_MIN + extra / calls) as u32, extra, all: self }
    }
}

impl Drop for CallWindow<'_> {
    fn drop(&mut self) {
        self.all.0.fetch_sub(self.extra, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_windows_of_idle_connections_together_fit_in_the_memory_that_is_left() {
        let (all, left) = (CallWindows::new(), 2 << 30);
        let open = Vec::from_iter((0..20).map(|_| all.grant(left)));
        let sum: u64 = open.iter().map(|it| u64::from(it.bytes * CALLS_MAX)).sum();
        assert!(sum < left / 4, "{sum}");
        assert_eq!([open[0].bytes, open[19].bytes], [512 << 10, 64 << 10]);
        drop(open);
        assert_eq!(all.grant(left).bytes, 512 << 10);
    }
}
