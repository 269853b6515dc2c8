//! The order of rows that are due together, as after a pause or when the player has been down.
//!
//! It is the order in which they became free to leave: a row's turn comes at its time or at its cue,
//! whichever is later.

use std::time::{SystemTime, UNIX_EPOCH};

use baton_client::ClockError;
use baton_protocol::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    tick: Option<Tick>,
    /// Cues come after the rows that fell due at their tick. In a pause, many have the same tick.
    cued_at: Option<SystemTime>,
}

impl Turn {
    /// That of a row with no cue.
    pub fn at(due: Option<Tick>) -> Self {
        Self { tick: due, cued_at: None }
    }

    pub fn new(
        due: Option<Tick>,
        cued_at: Option<SystemTime>,
        schedule: &Schedule,
        clock_error: Option<ClockError>,
    ) -> Self {
        let ahead_us = clock_error.map_or(0, |error| error.ahead_us);
        let tick_at = |at: SystemTime| {
            let unix_us = at.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64;
            schedule.tick_at(unix_us.saturating_sub(ahead_us))
        };
        Self::at(due).max(Self { tick: cued_at.map(tick_at), cued_at })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use baton_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_rows_turn_comes_at_its_time_or_its_cue_whichever_is_later_on_any_clock() {
        let Fixture { world, .. } = Fixture::with(1, 1, 1, |_, _| Vec::new(), |_| {});
        let start_us = world.first_schedule().due_us(Tick(0));
        let schedule = world.first_schedule().stopped_at(Tick(200));
        for ahead_us in [0, 3_600_000_000] {
            let turn = |(due, cued_s): (Option<u32>, Option<i64>)| {
                let at_us = |seconds| (start_us + ahead_us + seconds * 1_000_000) as u64;
                let cued_at = cued_s.map(|it| UNIX_EPOCH + Duration::from_micros(at_us(it)));
                Turn::new(due.map(Tick), cued_at, &schedule, Some(ClockError { ahead_us }))
            };
            let rows = [
                (Some(20), None),
                (None, Some(2)),
                (Some(60), Some(1)),
                (Some(0), Some(4)),
                (Some(200), None),
                // These two are cued in the pause.
                (Some(100), Some(20)),
                (None, Some(21)),
                (Some(201), None),
            ];
            assert!(rows.map(turn).is_sorted_by(|a, b| a < b), "{:?}", rows.map(turn));
            assert_eq!(turn((Some(60), Some(1))), turn((Some(60), None)));
        }
    }
}
