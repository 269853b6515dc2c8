//! How late each tick reached the clients, and whether a slow leader stood out among honest ones.

use baton_protocol::{RegionId, Tick};
use rustc_hash::FxHashMap;

use crate::record::{Fact, RunRecord};

/// Milliseconds from when a region's tick was due until some client had it.
pub struct Lateness(FxHashMap<(RegionId, Tick), i64>);

impl Lateness {
    pub fn of(record: &RunRecord) -> Self {
        let mut late_ms = FxHashMap::default();
        for entry in &record.entries {
            let Fact::Block { block, .. } = &entry.fact else { continue };
            let header = block.header();
            for tick in (header.first_tick.0..=header.last_tick.0).map(Tick) {
                let late_us = entry.unix_us - record.world.first_schedule().due_us(tick);
                late_ms.entry((header.region, tick)).or_insert(late_us / 1_000);
            }
        }
        Self(late_ms)
    }

    /// Whether the machine was so busy at this tick that the leader of `region` could not be blamed
    /// for `delay_ms`, and that delay explains how far its region was behind those with `honest` leaders.
    ///
    /// By `docs/liveness.md` a leader is allowed twice the delay that all servers have, since an
    /// honest one would otherwise be deposed. Each of its heights then takes `delay_ms` longer, and a
    /// tick that just misses a block waits for almost two. A busy machine is not fair to its servers,
    /// so that comes on top of what the unluckiest honest leader takes. But a region that is more than
    /// twice as late as is usual has a trouble of its own, which is no excuse for the liar.
    pub fn hides(
        &self,
        delay_ms: u32,
        tick: Tick,
        region: RegionId,
        honest: impl Iterator<Item = RegionId>,
    ) -> bool {
        let late_ms = |region| self.0.get(&(region, tick)).copied();
        let mut others = Vec::from_iter(honest.filter_map(late_ms));
        others.sort_unstable();
        let (Some(worst), Some(own)) = (others.last(), late_ms(region)) else { return false };
        let (usual, delay) = (others[(others.len() - 1) / 2], i64::from(delay_ms));
        2 * usual >= delay && own < (2 * usual).min(*worst) + 2 * delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The liar leads the first region.
    fn hides(late_ms: &[i64]) -> bool {
        let regions = || (0..late_ms.len() as u16).map(RegionId);
        let lateness = regions().map(|region| ((region, Tick(1)), late_ms[region.index()]));
        Lateness(lateness.collect()).hides(120, Tick(1), RegionId(0), regions().skip(1))
    }

    #[test]
    fn a_slow_leader_is_excused_only_while_most_honest_ones_are_about_as_late() {
        assert!(hides(&[190, 100, 130, 160]));
        assert!(!hides(&[130, 10, 20, 30]), "the machine keeps up");
        assert!(!hides(&[130, 10, 20, 900, 900]), "only some regions are late");
        assert!(!hides(&[400, 100, 130, 160]), "it takes more than its delay");
        assert!(!hides(&[130]), "there is nobody to compare it with");
    }

    #[test]
    fn one_stalled_region_does_not_excuse_a_slow_leader() {
        assert!(!hides(&[3_000, 100, 130, 160, 5_000]));
    }

    /// The medians of a recorded run, on a machine with three times as much work as cores.
    #[test]
    fn a_slow_leader_may_cost_a_tick_its_delay_at_two_heights() {
        assert!(hides(&[409, 174, 276, 196, 260, 183]));
        assert!(!hides(&[520, 174, 276, 196, 260, 183]));
    }
}
