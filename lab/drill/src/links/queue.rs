//! One direction of a link: first in, first out, and what finds it full is dropped.

use std::{collections::VecDeque, time::Duration};

/// With less room than two full packets, TCP could hardly move.
const BUFFER_BYTES_MIN: usize = 3_000;

/// How much a link carries, and how much can wait for it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Capacity {
    mbit_s: f64,
    buffer_bytes: usize,
}

impl Capacity {
    /// A buffer has a size in bytes, so it holds more time while its link is throttled.
    pub fn new(usual_mbit_s: Option<f64>, throttle_mbit_s: Option<f64>, buffer_ms: f64) -> Self {
        let rates = usual_mbit_s.into_iter().chain(throttle_mbit_s);
        let sized_for = usual_mbit_s.or(throttle_mbit_s);
        let bytes = sized_for.map_or(usize::MAX, |mbit_s| (mbit_s * buffer_ms * 125.0) as usize);
        Self {
            mbit_s: rates.fold(f64::INFINITY, f64::min),
            buffer_bytes: bytes.max(BUFFER_BYTES_MIN),
        }
    }

    pub fn unlimited() -> Self {
        Self::new(None, None, 0.0)
    }
}

/// Times count from the start of the links.
pub(super) struct Queue<P> {
    pub capacity: Capacity,
    /// Each with when it came.
    packets: VecDeque<(Duration, P)>,
    bytes: usize,
    free_at: Duration,
}

impl<P: AsRef<[u8]>> Queue<P> {
    pub fn new(capacity: Capacity) -> Self {
        Self { capacity, packets: VecDeque::new(), bytes: 0, free_at: Duration::ZERO }
    }

    /// Returns whether there was room. Take out all that has left by `at` first.
    pub fn push(&mut self, at: Duration, packet: P) -> bool {
        let bytes = self.bytes + packet.as_ref().len();
        let fits = bytes <= self.capacity.buffer_bytes;
        if fits {
            self.bytes = bytes;
            self.packets.push_back((at, packet));
        }
        fits
    }

    /// The next packet, if its last bit has left by `now`, and when that was.
    pub fn pop(&mut self, now: Duration) -> Option<(Duration, P)> {
        let (came, packet) = self.packets.front()?;
        let bytes = packet.as_ref().len();
        let sending = Duration::from_nanos((bytes as f64 * 8e3 / self.capacity.mbit_s) as u64);
        let left = self.free_at.max(*came) + sending;
        let (_, packet) = self.packets.pop_front_if(|_| left <= now)?;
        (self.free_at, self.bytes) = (left, self.bytes - bytes);
        Some((left, packet))
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    fn left_by(queue: &mut Queue<Vec<u8>>, now_ms: u64) -> Vec<(u128, u8)> {
        let left = iter::from_fn(|| queue.pop(Duration::from_millis(now_ms)));
        left.map(|(at, packet)| (at.as_millis(), packet[0])).collect()
    }

    #[test]
    fn packets_leave_in_order_at_the_rate_and_the_tail_is_dropped() {
        // A packet takes 1 ms, and four fit.
        let mut queue = Queue::new(Capacity::new(Some(8.0), None, 4.0));
        let taken = [0, 1, 2, 3, 4].map(|n| queue.push(Duration::ZERO, vec![n; 1_000]));
        assert_eq!(taken, [true, true, true, true, false]);
        assert_eq!(left_by(&mut queue, 2), [(1, 0), (2, 1)]);

        queue.capacity = Capacity::new(Some(8.0), Some(0.8), 4.0);
        assert!(queue.push(Duration::from_millis(2), vec![5; 2_000]), "the buffer keeps its size");
        assert_eq!(left_by(&mut queue, 100), [(12, 2), (22, 3), (42, 5)]);

        assert!(queue.push(Duration::from_millis(100), vec![6; 1_000]));
        assert_eq!(left_by(&mut queue, 200), [(110, 6)], "an idle link saves nothing up");
    }

    #[test]
    fn an_unlimited_link_holds_nothing_back() {
        let mut queue = Queue::new(Capacity::unlimited());
        assert!((0..100).all(|_| queue.push(Duration::from_millis(3), vec![0; 1_500])));
        assert_eq!(left_by(&mut queue, 3), [(3, 0); 100]);
    }
}
