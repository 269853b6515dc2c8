//! H5: a border holds an entity exactly when it has no credit for it.

use baton_audit::Breach::*;
use baton_protocol::*;

use crate::story::*;

/// Trucks of these agencies cross at tick 5, and the last is released or held. Each holds 80 bytes, so its
/// size is 16.
fn trucks(format: Format, agencies: &[u16], first_allowance: u32, is_released: bool) -> Story {
    let numbered =
        |(n, it): (u64, &u16)| Entity { id: EntityId(n), agency: AgencyId(*it), ..truck() };
    let trucks = Vec::from_iter((0..).zip(agencies).map(numbered));
    let mut events = Vec::from_iter(trucks.iter().map(|truck| release(truck, truck.id.0)));
    if !is_released {
        let Entity { id, motion, .. } = trucks[trucks.len() - 1];
        let status = Status::Held { to: EAST, reached: Tick(5) };
        events[trucks.len() - 1] = Event::Waiting { id, motion: restarted(motion, 5), status };
    }
    Story::with(trucks, |charter| {
        (charter.format, charter.limits.border_bytes_per_s) = (format, 20 * first_allowance)
    })
    .at(WEST, 5, events)
    .until(5)
}

fn assert_room(format: Format, agencies: &[u16], allowance: u32, has_room: bool) {
    trucks(format, agencies, allowance, has_room).passes();
    let why = if has_room { "and has room" } else { "with no room" };
    trucks(format, agencies, allowance, !has_room).breaks(&[(WrongHold, why)]);
}

#[test]
fn an_agency_has_room_while_some_allowance_is_left_or_it_has_nothing_open() {
    for (format, truck) in [(Format(10), 80), (FORMAT, 16)] {
        assert_room(format, &[1, 1], truck, false);
        assert_room(format, &[1, 1], truck + 1, true);
        assert_room(format, &[1, 2], 1, true);
    }
}

#[test]
fn from_format_11_an_agency_has_an_equal_part_of_an_allowance_that_another_has_taken() {
    let agencies = [1, 1, 1, 1, 1, 2, 2];
    assert_room(FORMAT, &agencies, 4 * 17, true);
    assert_room(FORMAT, &agencies, 4 * 17 - 1, false);
    assert_room(Format(10), &agencies, 5 * 80, false);
}
