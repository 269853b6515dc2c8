//! How far the regions are read for now. The hold and `--until` go by the slowest, so a recorder that is short of
//! CPU spends it there, and has the others wait. One with time to spare holds none back, so a region that is slow
//! for another reason, such as a liar, keeps the others waiting only for a moment.

use baton_protocol::Tick;

/// The others may be ahead by this part of what the slowest is behind the clock, if that is more than the least lead.
const LEAD_PARTS: u32 = 8;

/// The places of the regions that run.
#[derive(Clone, Copy)]
pub struct Field {
    pub slowest: Tick,
    pub furthest: Tick,
}

/// The horizon that follows this one. It rises in steps, since each costs the regions that wait a subscription.
pub fn next(
    horizon: Tick,
    field: Field,
    is_strained: bool,
    (due, lead_least): (Tick, u32),
) -> Tick {
    let lead = lead_least.max(due.since(field.slowest) / LEAD_PARTS);
    let from = if is_strained { field.slowest } else { field.furthest };
    if horizon < from.plus(lead / 2) { from.plus(lead) } else { horizon }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two regions are read. In each of 1,000 turns there is time for eight ticks, and each region that is
    /// short of the horizon takes as many of those left as it can, the quick one first. Returns their places.
    fn places(slow_most: u32) -> [u32; 2] {
        let (mut places, mut horizon, mut is_strained) = ([0; 2], Tick(0), false);
        for _ in 0..1_000 {
            let [furthest, slowest] =
                [places[0].max(places[1]), places[0].min(places[1])].map(Tick);
            horizon = next(horizon, Field { slowest, furthest }, is_strained, (slowest, 100));
            let mut left = 8;
            for (place, most) in places.iter_mut().zip([7, slow_most]) {
                let read = most.min(left).min(horizon.0 - *place);
                (*place, left) = (*place + read, left - read);
            }
            is_strained = left == 0;
        }
        places
    }

    #[test]
    fn a_recorder_that_is_short_of_time_spends_it_on_the_slowest_region() {
        let [quick, slow] = places(8);
        assert!(slow > 3_900 && quick + slow == 8_000, "{quick}, {slow}");
    }

    #[test]
    fn a_region_that_is_slow_by_itself_does_not_hold_the_others_back() {
        let [quick, slow] = places(1);
        assert!(quick > 6_000 && slow == 1_000, "{quick}, {slow}");
    }
}
