//! Exact percentiles.

use std::collections::BTreeMap;

use serde::Serialize;

/// In milliseconds. An empty sample has a count of 0 and no other figure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Latency {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
    pub count: u64,
}

const PER_MILLE: [usize; 4] = [500, 990, 999, 1_000];

impl Latency {
    /// From how many waited each number of microseconds.
    pub fn from_counts(counts: &BTreeMap<u64, u64>) -> Self {
        let count: u64 = counts.values().sum();
        let [p50, p99, p999, max] = PER_MILLE.map(|per_mille| {
            let (rank, mut so_far) = ((count * per_mille as u64).div_ceil(1_000), 0);
            counts.iter().find_map(|(wait_us, count)| {
                so_far += count;
                (so_far >= rank).then_some(*wait_us as f64 / 1e3)
            })
        });
        Self { p50, p99, p999, max, count }
    }
}

/// From waits in microseconds. A percentile is the least wait that so many did not exceed.
impl FromIterator<i64> for Latency {
    fn from_iter<I: IntoIterator<Item = i64>>(waits_us: I) -> Self {
        let compact = |wait_us: i64| wait_us.clamp(0, u32::MAX.into()) as u32;
        let mut waits_us: Vec<_> = waits_us.into_iter().map(compact).collect();
        let count = waits_us.len();
        let [p50, p99, p999, max] = PER_MILLE.map(|per_mille| {
            let rank = (count * per_mille).div_ceil(1_000).checked_sub(1)?;
            Some(f64::from(*waits_us.select_nth_unstable(rank).1) / 1e3)
        });
        Self { p50, p99, p999, max, count: count as u64 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_by_nearest_rank() {
        let latency: Latency = (1..=2_000).rev().map(|ms| ms * 1_000).collect();
        let figures = [latency.p50, latency.p99, latency.p999, latency.max];
        assert_eq!(figures, [1_000.0, 1_980.0, 1_998.0, 2_000.0].map(Some));
        assert_eq!(Latency::from_counts(&(1..=2_000).map(|ms| (ms * 1_000, 1)).collect()), latency);
        assert_eq!(Latency::from_iter([]), Latency::default());
    }
}
