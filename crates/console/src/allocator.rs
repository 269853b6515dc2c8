//! When the allocator gives freed memory back to the system. See `journal/page-faults.md`.

use std::time::{Duration, Instant};

use mimalloc::{
    option_set,
    sys::{mi_option_arena_purge_immediate_size, mi_option_arena_purge_mult},
};

/// A freed block of so many KiB goes back at once, or each burst would leave its buffers behind.
const LONG_KIB: i32 = 256;
const LONG_IN_A_CROWD_KIB: i32 = 32 << 10;
/// So many crossings in one block need buffers that long.
const CROWD: usize = 512;
const CROWD_LASTS: Duration = Duration::from_secs(2);

pub(crate) fn start() {
    // Shorter blocks go back after one second, and not four.
    option_set(mi_option_arena_purge_mult, 1);
    option_set(mi_option_arena_purge_immediate_size, LONG_KIB.into());
}

/// Has a server keep its long buffers while a crowd crosses. They would otherwise be new pages in every tick.
#[derive(Default)]
pub struct CrowdBuffers {
    last_crowd: Option<Instant>,
}

impl CrowdBuffers {
    pub fn on_crossings(&mut self, count: usize) {
        let long_kib = self.long_kib(Instant::now(), count);
        option_set(mi_option_arena_purge_immediate_size, long_kib.into());
    }

    fn long_kib(&mut self, now: Instant, count: usize) -> i32 {
        if count >= CROWD {
            self.last_crowd = Some(now);
        }
        match self.last_crowd.is_some_and(|it| now - it < CROWD_LASTS) {
            true => LONG_IN_A_CROWD_KIB,
            false => LONG_KIB,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_buffers_are_kept_only_while_a_crowd_crosses() {
        let (mut buffers, start) = (CrowdBuffers::default(), Instant::now());
        let are_kept = [(0, 511), (1, 512), (2, 5), (3, 5)].map(|(second, count)| {
            buffers.long_kib(start + Duration::from_secs(second), count) > LONG_KIB
        });
        assert_eq!(are_kept, [false, true, true, false]);
    }
}
