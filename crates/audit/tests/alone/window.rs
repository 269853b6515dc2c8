//! H5: a border holds an entity exactly when its window is full.

use baton_audit::Breach::*;
use baton_protocol::*;

use crate::story::*;

/// Two trucks of 80 bytes cross at tick 5, and the second is released or held.
fn second(agency: AgencyId, first_allowance: u32, is_released: bool) -> Story {
    let second = Entity { id: SECOND, agency, ..truck() };
    let status = Status::Held { to: EAST, reached: Tick(5) };
    let hold = Event::Waiting { id: SECOND, motion: restarted(second.motion, 5), status };
    let ending = if is_released { release(&second, 1) } else { hold };
    Story::with([truck(), second], |charter| {
        charter.limits.border_bytes_per_s = 20 * first_allowance
    })
    .at(WEST, 5, [release(&truck(), 0), ending])
    .until(5)
}

#[test]
fn an_agency_has_room_while_some_allowance_is_left_or_it_has_nothing_open() {
    for (agency, allowance, has_room) in
        [(OWNER, 80, false), (OWNER, 81, true), (AgencyId(2), 1, true)]
    {
        second(agency, allowance, has_room).passes();
        let why = if has_room { "and has room" } else { "with no room" };
        second(agency, allowance, !has_room).breaks(&[(WrongHold, why)]);
    }
}
