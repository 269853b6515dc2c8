//! Siblings take each other's batches with no proof. This liar names one that no commit has made: an
//! invented one, or a true one from the very block that it proposes. Its headers are true to them.

use std::collections::BTreeMap;

use baton_protocol::{Batch, Hashed, Inputs, RegionId, Tick, TickInputs};
use baton_region::Region;

use super::{
    strategy::{Scene, Strategy},
    theft::Theft,
};

#[derive(Default)]
pub(super) struct Smuggle {
    /// For each region, the first batch that a sibling's part has just made for it, and that sibling.
    uncommitted: BTreeMap<RegionId, (RegionId, Hashed<Batch>)>,
    is_in_this_part: bool,
}

/// The number of the fault chooses which it does.
fn invents(scene: &Scene) -> bool {
    scene.order.fault.is_multiple_of(2)
}

/// It releases a copy of an entity.
fn invented(scene: &Scene, to: RegionId, last: Tick) -> Option<(RegionId, Hashed<Batch>)> {
    let mut neighbours = scene.signer.world.neighbours(to).iter().copied();
    let from = neighbours.find(|it| scene.siblings(to).contains(it))?;
    let batch = Batch { tick: last.minus(1), ..Theft::Duplicate.batch(scene, from, to) };
    (scene.victim_among_siblings(to) == to).then(|| (from, Hashed::new(batch)))
}

impl Strategy for Smuggle {
    fn edit(&mut self, scene: &mut Scene, region: RegionId, first: Tick, inputs: &mut Inputs) {
        // A batch is taken only in a later tick than its own.
        if !invents(scene) && inputs.ticks.len() == 1 && scene.siblings(region).len() > 1 {
            inputs.ticks.push(TickInputs::default());
        }
        let last = first.plus(inputs.ticks.len() as u32 - 1);
        let contraband = match invents(scene) {
            true => invented(scene, region, last),
            false => self.uncommitted.remove(&region).filter(|(_, batch)| batch.tick < last),
        };
        self.is_in_this_part = contraband.is_some();
        inputs.ticks[last.since(first) as usize].batches.extend(contraband);
    }

    fn on_staged(&mut self, scene: &mut Scene, region: &Region) {
        *scene.acts += u64::from(self.is_in_this_part);
        let (from, siblings) = (region.id(), scene.siblings(region.id()));
        // Parts are built in order of region.
        for (to, _, batches) in region.unsent().filter(|it| it.0 > from && siblings.contains(&it.0))
        {
            self.uncommitted.extend(batches.first().map(|batch| (to, (from, batch.clone()))));
        }
    }
}
