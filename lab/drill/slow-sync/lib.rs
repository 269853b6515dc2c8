//! Loaded into a server ahead of the C library, this makes each of its syncs take at least so many
//! microseconds. The number is the first eight bytes of the file `BATON_LAB_SYNC_FILE`, and may change
//! at any time. The sync itself is still done.

use std::{
    env,
    ffi::{CStr, c_char, c_int, c_void},
    fs::File,
    mem,
    os::unix::fs::FileExt,
    ptr,
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

type SyncCall = extern "C" fn(c_int) -> c_int;

unsafe extern "C" {
    fn dlsym(library: *mut c_void, name: *const c_char) -> *mut c_void;
}

fn least() -> Duration {
    static SETTING: LazyLock<File> = LazyLock::new(|| {
        let file = env::var_os("BATON_LAB_SYNC_FILE").and_then(|path| File::open(path).ok());
        file.expect("BATON_LAB_SYNC_FILE must name a file")
    });
    let mut micros = [0; 8];
    SETTING.read_exact_at(&mut micros, 0).expect("the runner has written it");
    Duration::from_micros(u64::from_le_bytes(micros))
}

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
        thread::sleep(least().saturating_sub(began.elapsed()));
    }
    result
}
