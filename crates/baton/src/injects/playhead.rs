//! How far the list may be played.
//!
//! A row that has been handed to the client is never dated earlier. But ticks that are due are not always played at
//! their times: the servers may be out, or the world paused without our knowing. A row that was dated
//! by the clock then would apply that much too late. So the list keeps near a tick that has been played.

use baton_client::Client;
use baton_protocol::*;

/// How far the list may run ahead of the last tick that is known to have been played.
const LEAD_US: i64 = 5_000_000;

/// The tick that is `due`, or an earlier one until the world is known to be near that. There is none
/// while nothing at all is known, since the world may then be hours on.
pub fn playhead(client: &Client, due: Tick) -> Option<Tick> {
    let (schedule, played) = (client.schedule(), client.frontier());
    let limit = schedule.tick_at(schedule.due_us(played.next()).saturating_add(LEAD_US));
    if due <= limit {
        return Some(due);
    }
    client.ask_for_frontier();
    (played > client.world().first_tick()).then_some(limit)
}
