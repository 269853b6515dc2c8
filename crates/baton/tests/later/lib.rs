//! Loaded into a program ahead of the C library, this sets its wall clock on by `LATER_S` seconds.
//! `commands/nights.rs` builds it, since a test cannot set the machine's own clock.

use std::{
    env,
    ffi::{c_char, c_int, c_void},
    mem, ptr,
    sync::LazyLock,
};

/// Seconds and nanoseconds.
type Call = unsafe extern "C" fn(c_int, *mut [i64; 2]) -> c_int;
const CLOCK_REALTIME: c_int = 0;

unsafe extern "C" {
    fn dlsym(library: *mut c_void, name: *const c_char) -> *mut c_void;
}

static LATER_S: LazyLock<i64> = LazyLock::new(|| env::var("LATER_S").unwrap().parse().unwrap());
static REAL: LazyLock<Call> = LazyLock::new(|| {
    let rtld_next = ptr::without_provenance_mut(usize::MAX);
    // SAFETY: the C library has a function of this name and type.
    unsafe { mem::transmute(dlsym(rtld_next, c"clock_gettime".as_ptr())) }
});

/// # Safety
/// As for the C library's own.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut [i64; 2]) -> c_int {
    // SAFETY: the caller has given us a `timespec` to fill.
    unsafe {
        let result = REAL(clock, time);
        if result == 0 && clock == CLOCK_REALTIME {
            (*time)[0] += *LATER_S;
        }
        result
    }
}
