//! A list's version, by which the next list leaves out the geometry that its reader has.
//!
//! Its low 32 bits are a tick, and the list has every change from before that. The others are drawn from the world's id,
//! since a branch has other shapes at the same ticks. It has at most 15 digits, as a watch's cursor has.

use baton_protocol::{AgencyId, Tick, World};

use crate::{api, atlases::Kept};

/// It is never zero.
fn mark(world: &World) -> u64 {
    let [a, b, c, ..] = world.id().0;
    1 + u64::from(u32::from_be_bytes([0, a, b, c]) >> 7)
}

fn first_unheard(stale: &api::Stale) -> Tick {
    Tick(stale.tick.map_or(0, |tick| tick + 1))
}

pub fn of(world: &World, tick: Tick, kept: &Kept) -> u64 {
    let first_unknown = kept.stale.iter().map(first_unheard).fold(tick.next(), Tick::min);
    mark(world) << u32::BITS | u64::from(first_unknown.0)
}

/// By agency, the tick before which the reader has its shapes as this list has them. That is none if the list may be
/// older than the reader's, or of another world. A plain tick is taken to be of this one.
pub fn known_to(world: &World, version: u64, tick: Tick, kept: &Kept) -> Vec<Tick> {
    let known = Tick(version as u32);
    let is_ours = [0, mark(world)].contains(&(version >> u32::BITS));
    let of_agency = |agency: usize| {
        let home = world.home_of_shapes(AgencyId(agency as u16));
        let is_no_older = match kept.stale.iter().find(|it| it.region == u32::from(home.0)) {
            // The reader may have heard it further than its version says, unless this home is what held that back.
            Some(stale) => first_unheard(stale) == known,
            None => tick.next() >= known,
        };
        if is_ours && is_no_older { known } else { Tick(0) }
    };
    (0..world.edition().agencies().len()).map(of_agency).collect()
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_version_counts_only_for_a_list_of_its_world_that_is_no_older() {
        let [ours, theirs] = [1, 2].map(|columns| Fixture::grid(columns, 1, 1).world);
        let heard = |tick| Kept { stale: vec![api::Stale { region: 0, tick }], ..Kept::default() };
        let (whole, halted) = (Kept::default(), heard(Some(90)));
        let known = |version, tick, kept| known_to(&ours, version, Tick(tick), kept)[0].0;
        let version = of(&ours, Tick(100), &whole);
        assert_eq!([known(version, 100, &whole), known(101, 120, &whole)], [101, 101]);
        assert_eq!([known(version, 99, &whole), known(version, 120, &halted)], [0, 0]);
        assert_eq!(known(of(&theirs, Tick(100), &whole), 120, &whole), 0);
        assert_eq!(known(of(&ours, Tick(100), &halted), 120, &halted), 91);
    }
}
