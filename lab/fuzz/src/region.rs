//! Any inputs into a region, and any checkpoint under it.

use std::sync::Arc;

use baton_protocol::*;
use baton_region::{Region, StandardRules};

use crate::{
    Seeds, script, scripted,
    town::{self, TOWN},
};

fn restore(region: RegionId, bytes: &[u8]) -> Result<Region, baton_region::RestoreError> {
    Region::restore(TOWN.world.clone(), Arc::new(StandardRules), region, bytes)
}

/// Staging must be repeatable, and a replica restored from any checkpoint must keep step. Returns
/// the checkpoints.
fn execute(mut region: Region, blocks: impl Iterator<Item = Inputs>) -> Seeds {
    let (mut checkpoints, mut restored) = (Vec::new(), None::<Region>);
    for inputs in blocks {
        let Ok(staged) = region.stage(Seat(0), &inputs) else { continue };
        assert_eq!(region.stage(Seat(0), &inputs).as_ref(), Ok(&staged));
        if let Some(restored) = &mut restored {
            assert_eq!(restored.stage(Seat(0), &inputs), Ok(staged));
            restored.commit();
        }
        if let Some(capture) = region.commit().checkpoint {
            let (_, bytes) = capture.encode();
            restored = Some(restore(region.id(), &bytes).expect("our own checkpoint is sound"));
            checkpoints.push(bytes);
        }
    }
    checkpoints
}

fn genesis() -> Region {
    restore(RegionId(0), &TOWN.genesis[0]).unwrap()
}

pub fn stage(data: &[u8]) {
    execute(genesis(), script(data).take(24));
}

pub fn checkpoint(data: &[u8]) {
    if let Ok(region) = restore(RegionId(0), data) {
        execute(region, story().into_iter());
    }
}

/// From region 1: a verdict of each sort, and a car with a rider.
pub(crate) fn batch() -> Hashed<Batch> {
    let mut residents = decode::<Checkpoint>(&TOWN.genesis[1]).unwrap().residents;
    let (mut rider, mut traveller) = (residents.remove(3), residents.remove(0));
    rider.entity.status = Status::Aboard(traveller.entity.id);
    traveller.entity.motion.from.x = 99_000;
    traveller.dedup_counters.push(DedupCounter {
        client: ClientId(1),
        number: 2,
        expires: Tick(50),
    });
    let verdicts = vec![Verdict::Refuse(Refusal::Closed), Verdict::Accept];
    let releases = vec![Release { traveller, riders: vec![rider] }];
    Hashed::new(Batch { tick: Tick(1), consumed: 1, verdicts, releases, ..Batch::default() })
}

fn story() -> Vec<Inputs> {
    let block = |first: TickInputs, quiet: usize| Inputs {
        ticks: [first].into_iter().chain(vec![TickInputs::default(); quiet]).collect(),
        ..Inputs::default()
    };
    // Region 0 keeps the shapes of agency 0.
    let mut drawing = Commands { agency: AgencyId(0), ..(*town::commands().commands).clone() };
    drawing.list.retain_mut(|command| {
        let Order::Shapes(owner, order) = &mut command.order else { return false };
        *owner = AgencyId(0);
        matches!(**order, ShapeOrder::Draw { .. })
    });
    let commands = vec![Hashed::new(drawing), town::commands().commands];
    vec![
        block(TickInputs { commands, ..Default::default() }, 5),
        block(TickInputs { batches: vec![(RegionId(1), batch())], ..Default::default() }, 5),
        block(TickInputs::default(), 25),
        block(TickInputs { forks: vec![RegionId(1)], ..Default::default() }, 2),
    ]
}

pub fn stage_seeds() -> Seeds {
    vec![scripted(story()), scripted(&story()[1..])]
}

pub fn checkpoint_seeds() -> Seeds {
    [execute(genesis(), story().into_iter()), vec![TOWN.genesis[0].clone()]].concat()
}
