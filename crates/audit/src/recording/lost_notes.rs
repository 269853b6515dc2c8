//! Whether a part of notes is seen to be missing. That matters for parts with no copies, as in format 9.
//!
//! Each run of a recorder begins a part of notes, named for the newest tick that the folder has. So a
//! crew's part that only a new run can have begun shows that there was one. Nothing shows whether a later
//! hour of one run had any notes.

use baton_protocol::{Tick, World};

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
    let runs = bare.into_iter().filter_map(|part| resumed_at(world, catalogue, part));
    Some(runs.filter(|start| *start > reach).fold(Tick::NEVER, Tick::min))
}

/// Where a part goes on from another, unless a new hour, a gap or another recorder may have begun it.
fn resumed_at(world: &World, catalogue: &Catalogue, part: &Part) -> Option<Tick> {
    let hour = |part: &Part| named_tick(&part.path).map(|tick| tick.0 / part_ticks(world));
    let own_hour = hour(part)?;
    let goes_on = part.contents.blocks.iter().all(|(region, blocks)| {
        let has_state = part.contents.states.get(region).is_some_and(|it| it.start == blocks.start);
        let before = catalogue.source(*region, blocks.start).map(|(_, it)| &catalogue.parts()[it]);
        !has_state && before.is_some_and(|it| hour(it).is_none_or(|hour| hour >= own_hour))
    });
    part.contents.blocks.values().map(|it| it.start).max().filter(|_| goes_on)
}
