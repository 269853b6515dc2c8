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
    /// for `delay_ms`, and its region was no more than that behind those with `honest` leaders.
    ///
    /// By `docs/liveness.md` a leader is allowed twice the delay that all servers have, since an
    /// honest one would otherwise be deposed.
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
        let usual = others.get(others.len().saturating_sub(1) / 2);
        let delay = i64::from(delay_ms);
        usual
            .zip(late_ms(region))
            .is_some_and(|(usual, own)| 2 * usual >= delay && own <= usual + delay)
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
    fn a_slow_leader_is_hidden_only_while_most_honest_ones_are_about_as_late() {
        assert!(hides(&[190, 100, 130, 160]));
        assert!(!hides(&[130, 10, 20, 30]), "the machine keeps up");
        assert!(!hides(&[130, 10, 20, 900, 900]), "only some regions are late");
        assert!(!hides(&[400, 100, 130, 160]), "it takes more than its delay");
        assert!(!hides(&[130]), "there is nobody to compare it with");
    }
}
