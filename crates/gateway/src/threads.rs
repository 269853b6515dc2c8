//! Starting threads while the system may have none to give.
//!
//! A limit on tasks makes the start fail cleanly. A limit on address space may not: the thread gets its
//! stack, and the process aborts at whatever it needs next. So some of that space is left unused.

use std::{
    env, fs, io,
    os::unix::process::CommandExt,
    process::Command,
    thread::{self, JoinHandle},
};

use rustix::process::{Resource, getrlimit};

/// For the threads that have just been started, and for the requests in hand.
const SPARE_BYTES: u64 = 256 << 20;

pub fn start<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    if !has_room_for(0) {
        return Err(io::Error::other("its limit on address space is near"));
    }
    thread::Builder::new().spawn(work)
}

pub fn has_room_for(bytes: u64) -> bool {
    unused_address_space().is_none_or(|unused| unused >= SPARE_BYTES + bytes)
}

/// Under a limit on address space, starts this program anew with one arena for glibc's allocator.
/// Otherwise each thread reserves 64 MiB of that space for good. Call it before anything is done.
pub fn fit_address_space() -> io::Result<()> {
    const ARENAS: &str = "MALLOC_ARENA_MAX";
    if unused_address_space().is_none() || env::var_os(ARENAS).is_some() {
        return Ok(());
    }
    Err(Command::new(env::current_exe()?).args(env::args_os().skip(1)).env(ARENAS, "1").exec())
}

/// `None` if there is no limit. Only Linux tells how much is in use.
fn unused_address_space() -> Option<u64> {
    let limit = getrlimit(Resource::As).current?;
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.split_once("VmSize:")?.1.split_whitespace().next()?.parse::<u64>().ok()?;
    Some(limit.saturating_sub(kib << 10))
}
