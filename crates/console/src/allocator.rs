//! When the allocator gives freed memory back to the system. See `journal/page-faults.md`.

use mimalloc::{
    option_set,
    sys::{mi_option_arena_purge_immediate_size, mi_option_arena_purge_mult},
};

/// A freed block of so many KiB goes back at once, or each burst would leave its buffers behind.
const LONG_KIB: i32 = 256;
const LONG_IN_A_CROWD_KIB: i32 = 32 << 10;

pub(crate) fn start() {
    // Shorter blocks go back after one second, and not four.
    option_set(mi_option_arena_purge_mult, 1);
    keep_long_buffers(false);
}

/// A server keeps its long buffers while a crowd crosses, and a recorder always. They would otherwise be new
/// pages each time.
pub fn keep_long_buffers(are_kept: bool) {
    let long_kib = if are_kept { LONG_IN_A_CROWD_KIB } else { LONG_KIB };
    option_set(mi_option_arena_purge_immediate_size, long_kib.into());
}
