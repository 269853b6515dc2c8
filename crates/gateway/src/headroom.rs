//! Room for the regions and the watches that are loading, and for regions that grow.
//!
//! Each takes its memory only as it loads. If each were judged by what is in use when it asks,
//! hundreds that ask at once would all be let in, and the gateway would abort.

use std::{
    env, io,
    os::unix::process::CommandExt,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use rustix::process::{Resource, getrlimit};
use tokio::{sync::Mutex, time::sleep};

use crate::{
    memory::{self, FLOOR_BYTES, SPARE_BYTES, resident_left, unused_address_space},
    work::cores,
};

/// What loading a region may take. That is enough for about 100,000 entities.
pub const REGION_BYTES: u64 = 48 << 20;
/// Loading a region takes at most about so many times the size of its checkpoint.
const GROWTH: u64 = 10;
/// The floor is looked at each time that blocks have brought so many bytes of entities.
const STEP_BYTES: u64 = 1 << 20;
/// Downloads and threads take turns, so no more regions than this have memory that is yet to be touched.
const DECODED_AT_ONCE: u64 = 16;
/// Rayon's threads under a limit on address space. Each takes a stack, and pages of the allocator's.
const LIMITED_COUNTERS_MAX: usize = 8;
const GLANCE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Headroom {
    /// It has a clone for each region that is loading.
    loading: Arc<()>,
    /// It has a clone for each reservation that would not fit even if nothing else were loading.
    starved: Arc<()>,
    queue: Mutex<()>,
    /// The bytes of entities that blocks have brought.
    growth: AtomicU64,
}

/// Room that is kept until this is dropped.
pub struct Reservation {
    _regions: Vec<Arc<()>>,
}

impl Headroom {
    /// Whether a region that is loaded may take in so many more bytes of entities.
    pub fn may_grow(&self, bytes: u64) -> bool {
        self.growth.fetch_add(bytes, Relaxed) % STEP_BYTES + bytes < STEP_BYTES
            || memory::left() >= FLOOR_BYTES
    }

    /// How many regions and watches wait for memory that the gateway does not have.
    pub fn starved(&self) -> usize {
        Arc::strong_count(&self.starved) - 1
    }

    fn starve(&self) -> Arc<()> {
        if self.starved() == 0 {
            let left_mib = memory::left() >> 20;
            tracing::warn!(left_mib, "memory is short, so regions or watches are waiting for it");
        }
        self.starved.clone()
    }

    /// Waits while those that are loading may need the room. Most take far less than they may, so one
    /// that is alone is let in if anything is to spare.
    pub async fn reserve(&self, regions: usize) -> Reservation {
        let fits = || {
            let loading = Arc::strong_count(&self.loading) - 1;
            let needed = if loading == 0 { 0 } else { (loading + regions) as u64 * REGION_BYTES };
            unused_address_space().is_none_or(|unused| unused >= SPARE_BYTES + needed)
                && resident_left() >= 2 * FLOOR_BYTES + needed.min(DECODED_AT_ONCE * REGION_BYTES)
        };
        let mut starved = None;
        // A busy gateway takes seconds to pass a thousand through the queue, so it is only for a limit.
        let is_limited = getrlimit(Resource::As).current.is_some();
        let _first = if is_limited { Some(self.queue.lock().await) } else { None };
        while !fits() {
            starved = (!fits_alone(0)).then(|| starved.unwrap_or_else(|| self.starve()));
            sleep(GLANCE).await;
        }
        Reservation { _regions: vec![self.loading.clone(); regions] }
    }

    /// Waits for the room to load a region whose checkpoint has so many bytes, for as long as it does not
    /// fit. Also gives the largest checkpoint that this room will do for.
    pub async fn reserve_for_checkpoint(&self, bytes: u64) -> (Reservation, u64) {
        let regions = bytes * GROWTH / REGION_BYTES + 1;
        let needed = (regions - 1) * REGION_BYTES;
        let (fits, mut starved) = (|| fits_alone(needed), None);
        loop {
            // It waits outside the queue, where it would hold up smaller regions.
            starved = (!fits()).then(|| starved.unwrap_or_else(|| self.starve()));
            if starved.is_none() {
                let room = self.reserve(regions as usize).await;
                if fits() {
                    let bytes_max = |_| regions * REGION_BYTES / GROWTH;
                    return (
                        room,
                        getrlimit(Resource::As).current.map_or(resident_left() / GROWTH, bytes_max),
                    );
                }
            }
            sleep(GLANCE).await;
        }
    }
}

fn fits_alone(needed: u64) -> bool {
    unused_address_space().is_none_or(|unused| unused >= SPARE_BYTES + needed)
        && resident_left() >= 2 * FLOOR_BYTES + needed
}

/// Under a limit on address space, starts this program anew with allocators that reserve little of it.
/// Otherwise glibc's takes 64 MiB for each thread, and mimalloc 1 GiB at a time, which then looks used.
/// Its threads then start without alternative stacks too. Call it before anything is done.
pub fn fit_address_space() -> io::Result<()> {
    let counters = cores().min(LIMITED_COUNTERS_MAX).to_string();
    let mut settings = vec![
        ("MALLOC_ARENA_MAX", "1"),
        ("MIMALLOC_ARENA_RESERVE", "64MiB"),
        // Threads' own pages take much of the first arena, and the rest must hold the blocks that are on their way.
        ("MIMALLOC_RESERVE_OS_MEMORY", "96MiB"),
        ("RAYON_NUM_THREADS", &counters),
    ];
    settings.retain(|(name, _)| env::var_os(name).is_none());
    if unused_address_space().is_none() || (ignore_fault_signals() && settings.is_empty()) {
        return Ok(());
    }
    Err(Command::new(env::current_exe()?).args(env::args_os().skip(1)).envs(settings).exec())
}

/// Rust maps an alternative stack in each new thread, only to report an overflow by name, and aborts if there is no
/// room for it. It maps none in a program that starts with these signals ignored. Linux still ends a process that faults.
///
/// Says whether they were ignored already.
#[expect(unsafe_code, reason = "no safe call has a signal ignored")]
fn ignore_fault_signals() -> bool {
    // SAFETY: this installs no handler, so no code of ours runs on a signal.
    let ignore = |signal| unsafe { libc::signal(signal, libc::SIG_IGN) };
    [libc::SIGSEGV, libc::SIGBUS].map(ignore) == [libc::SIG_IGN; 2]
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_region_that_does_not_fit_is_counted_for_as_long_as_it_waits() {
        let headroom = Headroom::default();
        let mut waiting = Box::pin(headroom.reserve_for_checkpoint(1 << 50));
        assert!((&mut waiting).now_or_never().is_none());
        assert_eq!(headroom.starved(), 1);
        drop(waiting);
        assert_eq!(headroom.starved(), 0);
    }
}
