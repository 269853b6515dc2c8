//! How far behind the true time a group may have told a client that it is. Wrong clocks strike any
//! number of servers, and a group's time holds only against f of them at once.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use baton_protocol::*;

/// A client goes on using what a server said of the time. So faults count as together if they are
/// this close, and excuse a read that is asked for this long afterwards.
const GRACE: Duration = Duration::from_secs(5);

/// The last moment at which each thing was so.
#[derive(Default)]
pub struct TimeDoubt {
    lied: BTreeMap<ServerId, Moment>,
    slow_by: BTreeMap<(ServerId, Duration), Moment>,
    doubts: BTreeMap<Duration, Moment>,
}

impl TimeDoubt {
    /// Takes each server, with how slow its clock is at this moment and whether it is lying.
    pub fn note(
        &mut self,
        world: &World,
        now: Moment,
        servers: impl IntoIterator<Item = (ServerId, Duration, bool)>,
    ) {
        for (id, slow_by, is_lying) in servers {
            self.lied.extend(is_lying.then_some((id, now)));
            self.slow_by.extend((!slow_by.is_zero()).then_some(((id, slow_by), now)));
        }
        self.lied.retain(|_, last| now <= *last + GRACE);
        self.slow_by.retain(|_, last| now <= *last + GRACE);
        let slow_by = |id: &ServerId| {
            let own = self.slow_by.keys().filter(|(whose, _)| whose == id);
            own.map(|(_, by)| *by).max().unwrap_or_default()
        };
        for group in world.edition().groups() {
            let slowest = group.iter().map(slow_by).max().unwrap_or_default();
            // A liar can back the slowest clock, though it cannot go beyond it.
            let error = |id| if self.lied.contains_key(id) { slowest } else { slow_by(id) };
            let mut errors = Vec::from_iter(group.iter().map(error));
            errors.sort_by_key(|error| Reverse(*error));
            self.doubts.insert(errors[world.f()], now);
        }
    }

    /// The doubt for a read that was asked for then, and has just been answered.
    pub fn since(&self, asked: Moment) -> Duration {
        let recent = self.doubts.iter().filter(|(_, last)| asked <= **last + GRACE);
        recent.map(|(doubt, _)| *doubt).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    /// Server 0 is 9 s slow in second 0, and server 1 lies or is 7 s slow in the second that is given.
    fn doubt(second: u64, lies: bool, asked_s: u64) -> u64 {
        let world = Fixture::with(1, 1, 1, |_, _| Vec::new(), |_| {}).world;
        let (mut doubt, seconds) = (TimeDoubt::default(), Duration::from_secs);
        for now in 0..=asked_s {
            let first = (now == 0).then_some((ServerId(0), seconds(9), false));
            let other = (ServerId(1), seconds(if lies { 0 } else { 7 }), lies);
            let faults = first.into_iter().chain((now == second).then_some(other));
            doubt.note(&world, Moment(0) + seconds(now), faults);
        }
        doubt.since(Moment(0) + seconds(asked_s)).as_secs()
    }

    #[test]
    fn only_faults_that_are_together_and_recent_excuse_a_stale_read() {
        assert_eq!([doubt(5, false, 10), doubt(5, true, 10)], [7, 9]);
        assert_eq!([doubt(6, false, 10), doubt(6, true, 10)], [0, 0]);
        assert_eq!([doubt(5, false, 11), doubt(5, true, 11)], [0, 0]);
    }
}
