//! Prefetching of memory. It pays because a server sleeps between the steps of a tick, and wakes to
//! cold caches.

const CACHE_LINE: usize = 64;

/// Starts to draw a value into the processor's cache, and does not wait for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    // An empty list points at no page, and even a prefetch looks for that.
    let Some(last) = size_of_val(value).checked_sub(1) else { return };
    for offset in (0..last).step_by(CACHE_LINE).chain([last]) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}
