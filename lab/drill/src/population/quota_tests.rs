//! The default quotas must never slow the exercise that they were chosen for.

use std::{mem, path::Path, sync::Arc};

use baton_protocol::*;
use baton_region::{Region, StandardRules};

use crate::{scenario::Scenario, stage::Draft};

/// Ticks the stampede's two regions with no servers, and counts the crossings from one to the other.
/// Their other neighbours stay silent, and so after a while hold the few who reach them.
fn crossings_in_stampede(sets: &[&str]) -> usize {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/stampede.toml");
    let sets: Vec<_> = sets.iter().map(|set| set.parse().unwrap()).collect();
    let scenario = Scenario::read(&path, &sets).unwrap();
    let addresses = vec!["localhost:1".to_owned(); scenario.world.servers.into()];
    let (draft, genesis) = Draft::new(scenario, |_| true).unwrap();
    let world = draft.open(0, addresses).unwrap().world;
    let ids = [RegionId(6 * 16 + 7), RegionId(6 * 16 + 8)];
    let restore = |id: RegionId| {
        Region::restore(world.clone(), Arc::new(StandardRules), id, &genesis[id.index()])
    };
    let mut regions = ids.map(|id| restore(id).unwrap());
    let (mut inboxes, mut crossings) = (<[TickInputs; 2]>::default(), 0);
    for _ in 0..30 * world.tick_hz() {
        for (n, tick) in mem::take(&mut inboxes).into_iter().enumerate() {
            regions[n]
                .stage(Seat(0), &Inputs { ticks: vec![tick], rejoins: Vec::new(), amending: None })
                .unwrap();
            let sent = regions[n].commit().sent.into_iter().filter(|(to, ..)| *to == ids[1 - n]);
            for batch in sent.flat_map(|(.., batches)| batches) {
                assert!(batch.verdicts.iter().all(|verdict| *verdict == Verdict::Accept));
                crossings += batch.releases.len();
                inboxes[1 - n].batches.push((ids[n], batch));
            }
            assert_eq!(regions[n].throttled(), [], "{:?}", regions[n].tip().tick);
            let borders = regions[n].border_statuses();
            assert!(borders.iter().all(|it| it.held == 0 || it.neighbour != ids[1 - n]));
        }
    }
    crossings
}

#[test]
fn the_stampede_is_never_throttled_held_or_refused() {
    assert!(crossings_in_stampede(&[]) >= 720_000);
}

#[test]
fn nor_is_it_among_four_agencies_one_of_which_commands_every_resident_and_car() {
    let sets = ["world.agencies=4", "crowd.0.agency=1", "crowd.1.agency=1"];
    assert!(crossings_in_stampede(&sets) >= 720_000);
}
