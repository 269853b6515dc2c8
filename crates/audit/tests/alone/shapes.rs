//! Shapes change only as their agency has ordered, and only in their home.

use baton_audit::Breach::*;
use baton_protocol::*;

use crate::story::*;

fn drawings(byte: u8) -> Drawings {
    [(ShapeKey::of("zone"), vec![byte].into())].into()
}

fn drawn(owner: u16, byte: u8) -> Event {
    Event::Revised(AgencyId(owner), ShapeChange::Drawn(drawings(byte)).into())
}

fn revising(
    story: &Story,
    (sender, region): (u16, RegionId),
    order: ShapeOrder,
    event: Event,
) -> Story {
    let tick = if matches!(order, ShapeOrder::Erase(_)) { 11 } else { 10 };
    let id = CommandId { agency: AgencyId(sender), ..command_id(tick.into()) };
    story.obeying(id, Order::Shapes(AgencyId(0), order.into()), (region, tick), [event])
}

#[test]
fn a_shape_is_drawn_and_erased_only_as_its_agency_ordered_and_only_in_its_home() {
    let (empty, disobeyed) = (Story::new([]), (WrongEffect, ", not "));
    let draw = || ShapeOrder::Draw { uploads: Vec::new(), rest: encode(&drawings(7)).into() };
    let sound = revising(&empty, (0, WEST), draw(), drawn(0, 7));
    sound.passes();
    revising(&empty, (0, WEST), draw(), drawn(0, 8)).breaks(&[disobeyed]);
    revising(&empty, (1, WEST), draw(), drawn(0, 7)).breaks(&[(WrongAgency, "only agency 0 may")]);
    revising(&empty, (0, EAST), draw(), drawn(0, 7)).breaks(&[(WrongEffect, "does not keep")]);
    empty.at(WEST, 10, [drawn(0, 7)]).breaks(&[(Seizure, "shapes were changed with no command")]);

    let keys = || drawings(7).into_keys().collect();
    let erasing = |story| {
        let erased = Event::Revised(AgencyId(0), ShapeChange::Erased(keys()).into());
        revising(story, (0, WEST), ShapeOrder::Erase(keys()), erased)
    };
    erasing(&sound).passes();
    erasing(&empty).breaks(&[(WrongEffect, "was not there")]);
}
