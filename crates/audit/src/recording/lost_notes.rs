//! Whether a part of notes is seen to be missing. That matters for parts with no copies, as in format 9.
//!
//! Each run of a recorder begins a part of notes, named for the newest tick that the folder has. So a
//! crew's part that only a new run can have begun shows that there was one. Nothing shows whether a later
//! hour of one run had any notes.

use std::collections::BTreeMap;

use baton_protocol::{RegionId, Tick, World};

use super::{catalogue::Catalogue, folder::named_tick, part::Part, series::part_ticks};

/// The last tick that its schedules can date, or `None` if it has neither notes nor copies.
pub fn noted_until(world: &World, catalogue: &Catalogue) -> Option<Tick> {
    let (noted, bare): (Vec<_>, Vec<_>) =
        catalogue.parts().iter().partition(|it| it.is_for_notes() || it.contents.has_notes);
    // The latest tick at which a run can have begun, and still have its notes here.
    let reach = |part: &Part| match part.contents.blocks.values().map(|it| it.end).max() {
        Some(end) => end.minus(1),
        None => named_tick(&part.path).unwrap_or(Tick::NEVER),
    };
    let reach = noted.into_iter().map(reach).max()?;
    let ends = ends_of(world, catalogue);
    let runs = bare.into_iter().filter_map(|part| resumed_at(world, &ends, part));
    Some(runs.filter(|start| *start > reach).fold(Tick::NEVER, Tick::min))
}

/// For each tick at which a part ends a region, the earliest hour of such a part. Format 8 has no hours.
type Ends = BTreeMap<(RegionId, Tick), u32>;

/// Every part counts, also one that is not read: two recorders begin an hour at different blocks.
fn ends_of(world: &World, catalogue: &Catalogue) -> Ends {
    let mut ends = Ends::new();
    for part in catalogue.parts() {
        let hour = hour_of(world, part).unwrap_or(u32::MAX);
        for (region, blocks) in &part.contents.blocks {
            let earliest = ends.entry((*region, blocks.end)).or_insert(hour);
            *earliest = hour.min(*earliest);
        }
    }
    ends
}

fn hour_of(world: &World, part: &Part) -> Option<u32> {
    named_tick(&part.path).map(|tick| tick.0 / part_ticks(world))
}

/// Where a part goes on from another, unless a new hour, a gap or another recorder may have begun it.
fn resumed_at(world: &World, ends: &Ends, part: &Part) -> Option<Tick> {
    let own_hour = hour_of(world, part)?;
    let goes_on = part.contents.blocks.iter().all(|(region, blocks)| {
        let has_state = part.contents.states.get(region).is_some_and(|it| it.start == blocks.start);
        !has_state && ends.get(&(*region, blocks.start)).is_some_and(|hour| *hour >= own_hour)
    });
    part.contents.blocks.values().map(|it| it.start).max().filter(|_| goes_on)
}
