//! What a server asks of its machine while a crowd crosses. See `journal/crowds-first.md`.

use std::time::{Duration, Instant};

use rustix::process::{getpriority_process, setpriority_process};

use crate::allocator;

/// So many crossings at once are a crowd.
const CROWD: usize = 512;
const CROWD_LASTS: Duration = Duration::from_secs(2);
/// This gives a thread nine times the weight of a calm server's.
const NICENESS_SHED: i32 = 10;

/// While a crowd crosses, it keeps the allocator's long buffers and raises the calling thread's priority.
///
/// A crowd's server needs several times the CPU of a calm one. With an equal share of a full machine it
/// waits for a core longer than it runs, and the crowd queues at the border.
#[derive(Default)]
pub struct CrowdWatch {
    last_crowd: Option<Instant>,
    /// The niceness to go back to, while the priority is raised.
    calm_niceness: Option<i32>,
}

impl CrowdWatch {
    /// Call it on the thread that votes.
    pub fn on_crossings(&mut self, count: usize) {
        self.on_crossings_at(Instant::now(), count);
    }

    fn on_crossings_at(&mut self, now: Instant, count: usize) {
        let Some(is_crowded) = self.change(now, count) else { return };
        allocator::keep_long_buffers(is_crowded);
        self.set_priority(is_crowded);
    }

    /// Whether there is a crowd, if one has just begun or ended.
    fn change(&mut self, now: Instant, count: usize) -> Option<bool> {
        if count >= CROWD {
            self.last_crowd.replace(now).is_none().then_some(true)
        } else {
            self.last_crowd.take_if(|it| now - *it >= CROWD_LASTS).map(|_| false)
        }
    }

    /// On Linux this is the calling thread's alone. A server that has no right to raise it carries on as it is.
    fn set_priority(&mut self, is_raised: bool) {
        if let Some(calm) = self.calm_niceness.take() {
            _ = setpriority_process(None, calm);
        }
        if is_raised && let Ok(calm) = getpriority_process(None) {
            let raised = setpriority_process(None, calm - NICENESS_SHED);
            self.calm_niceness = raised.is_ok().then_some(calm);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_lasts_for_two_seconds_after_its_last_block() {
        let (mut watch, start) = (CrowdWatch::default(), Instant::now());
        let changes = [(0, 511), (1, 512), (2, 5), (3, 512), (4, 5), (5, 5), (6, 5)]
            .map(|(second, count)| watch.change(start + Duration::from_secs(second), count));
        assert_eq!(changes, [None, Some(true), None, None, None, Some(false), None]);
    }

    #[test]
    fn long_buffers_are_kept_only_while_a_crowd_crosses() {
        allocator::start();
        let (mut watch, start) = (CrowdWatch::default(), Instant::now());
        let kept_kib = [(0, 511), (1, 512), (2, 5), (3, 5)].map(|(second, count)| {
            watch.on_crossings_at(start + Duration::from_secs(second), count);
            mimalloc::option_get(mimalloc::sys::mi_option_arena_purge_immediate_size)
        });
        assert_eq!(kept_kib, [256, 32 << 10, 32 << 10, 256]);
    }

    #[test]
    fn the_priority_is_raised_if_that_is_allowed_and_then_put_back() {
        let niceness = || getpriority_process(None).unwrap();
        let (mut watch, calm) = (CrowdWatch::default(), niceness());
        _ = setpriority_process(None, calm - NICENESS_SHED);
        let allowed = niceness();
        setpriority_process(None, calm).unwrap();
        let seen = [true, false, true, true, false].map(|is_raised| {
            watch.set_priority(is_raised);
            niceness()
        });
        assert_eq!(seen, [allowed, calm, allowed, allowed, calm]);
    }
}
