//! Buffers that each block fills and empties.

/// What a buffer may keep however little of it is used.
const KEPT_BYTES: usize = 16 << 10;

/// Empties a buffer for the next block, and gives back what a stampede left it with.
pub(crate) fn recycle<T>(buffer: &mut Vec<T>) {
    let ample = 4 * buffer.len() + KEPT_BYTES / size_of::<T>();
    buffer.clear();
    if buffer.capacity() > 2 * ample {
        buffer.shrink_to(ample);
    }
}
