//! Loaded into a server ahead of the C library, this makes each of its syncs take at least
//! `BATON_LAB_SYNC_US` microseconds. The sync itself is still done.

use std::{
    env,
    ffi::{CStr, c_char, c_int, c_void},
    mem, ptr,
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

type SyncCall = extern "C" fn(c_int) -> c_int;

unsafe extern "C" {
    fn dlsym(library: *mut c_void, name: *const c_char) -> *mut c_void;
}

static LEAST: LazyLock<Duration> = LazyLock::new(|| {
    let micros = env::var("BATON_LAB_SYNC_US").ok().and_then(|text| text.parse().ok());
    Duration::from_micros(micros.expect("BATON_LAB_SYNC_US must be a number"))
});

#[unsafe(no_mangle)]
pub extern "C" fn fsync(file: c_int) -> c_int {
    static REAL: LazyLock<SyncCall> = LazyLock::new(|| real(c"fsync"));
    slowly(*REAL, file)
}

#[unsafe(no_mangle)]
pub extern "C" fn fdatasync(file: c_int) -> c_int {
    static REAL: LazyLock<SyncCall> = LazyLock::new(|| real(c"fdatasync"));
    slowly(*REAL, file)
}

fn real(name: &CStr) -> SyncCall {
    let rtld_next = ptr::without_provenance_mut(usize::MAX);
    // SAFETY: both names are those of C functions of this type, and a null pointer becomes `None`.
    let found: Option<SyncCall> = unsafe { mem::transmute(dlsym(rtld_next, name.as_ptr())) };
    found.expect("the C library has it")
}

fn slowly(sync: SyncCall, file: c_int) -> c_int {
    let began = Instant::now();
    let result = sync(file);
    // After a failure the caller reads `errno`, which nothing must disturb.
    if result == 0 {
        thread::sleep(LEAST.saturating_sub(began.elapsed()));
    }
    result
}
