//! Buffers that each block fills and empties.

/// A buffer may always keep this much capacity, however little of it is used.
const KEPT_BYTES: usize = 16 << 10;

/// Empties a buffer for the next block, and frees the excess capacity that a large block left.
pub(crate) fn recycle<T>(buffer: &mut Vec<T>) {
    let ample = 4 * buffer.len() + KEPT_BYTES / size_of::<T>();
    buffer.clear();
    if buffer.capacity() > 2 * ample {
        buffer.shrink_to(ample);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_keeps_its_memory_unless_that_is_far_more_than_the_last_block_used() {
        // 16 KB are 2,048 of these, so 6,048 are ample for a block that used 1,000.
        for (capacity, kept) in [(12_096, 12_096), (12_097, 6_048), (1_000_000, 6_048)] {
            let mut buffer = Vec::<u64>::with_capacity(capacity);
            buffer.extend(0..1_000);
            recycle(&mut buffer);
            assert_eq!((buffer.len(), buffer.capacity()), (0, kept));
        }
    }
}
