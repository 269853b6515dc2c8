//! Loaded into a program ahead of the C library, this adds to its wall clock the microseconds that
//! are in the file `$WITNESS_CLOCK`. The file is mapped, so the clock can be stepped while it runs.

use std::{
    env,
    ffi::{c_char, c_int, c_void},
    fs::File,
    mem,
    os::fd::AsRawFd,
    ptr,
    sync::{
        LazyLock,
        atomic::{AtomicI64, Ordering},
    },
};

/// Seconds and nanoseconds.
type Timespec = [i64; 2];
const CLOCK_REALTIME: c_int = 0;
const PROT_READ: c_int = 1;
const MAP_SHARED: c_int = 1;
const SECOND_NS: i64 = 1_000_000_000;

unsafe extern "C" {
    fn dlsym(library: *mut c_void, name: *const c_char) -> *mut c_void;
    fn mmap(at: usize, len: usize, prot: c_int, flags: c_int, fd: c_int, from: i64) -> *mut c_void;
}

static AHEAD_US: LazyLock<&AtomicI64> = LazyLock::new(|| {
    let file = File::open(env::var_os("WITNESS_CLOCK").unwrap()).unwrap();
    // SAFETY: the file has eight bytes, and stays mapped for good.
    unsafe { &*mmap(0, 8, PROT_READ, MAP_SHARED, file.as_raw_fd(), 0).cast() }
});

static REAL: LazyLock<unsafe extern "C" fn(c_int, *mut Timespec) -> c_int> = LazyLock::new(|| {
    let rtld_next = ptr::without_provenance_mut(usize::MAX);
    // SAFETY: the C library has a function of this name and type.
    unsafe { mem::transmute(dlsym(rtld_next, c"clock_gettime".as_ptr())) }
});

/// Runs before `main`, since a program that is short of files could not open ours later.
#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = {
    extern "C" fn map_the_file() {
        LazyLock::force(&AHEAD_US);
    }
    map_the_file
};

/// # Safety
/// As for the C library's own.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut Timespec) -> c_int {
    // SAFETY: the caller has given us a `timespec` to fill.
    unsafe {
        let result = REAL(clock, time);
        if result == 0 && clock == CLOCK_REALTIME {
            let [seconds, nanos] = *time;
            let ns = seconds * SECOND_NS + nanos + 1_000 * AHEAD_US.load(Ordering::Relaxed);
            *time = [ns.div_euclid(SECOND_NS), ns.rem_euclid(SECOND_NS)];
        }
        result
    }
}
