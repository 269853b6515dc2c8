//! When this process did not run, and left its packets unread. It has no IO.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

/// After a longer gap, packets may have been lost or still be unread.
pub const STALL: Duration = Duration::from_secs(1);
/// What has waited is read by then, even if it waited at its server.
const BACKLOG: Duration = Duration::from_secs(5);

/// How long a packet was left unread.
#[derive(Clone, Debug)]
pub enum Wait {
    /// The kernel got it then.
    Since(Instant),
    /// A stream has no time for each event. This one came within that stall, or else just now.
    Within(Range<Instant>),
}

pub struct Stalls {
    awake: Instant,
    last: Option<Range<Instant>>,
}

impl Stalls {
    pub fn new(now: Instant) -> Self {
        Self { awake: now, last: None }
    }

    /// It must be called far more often than once in a [`STALL`].
    pub fn note_awake(&mut self, now: Instant) {
        if now - self.awake > STALL {
            let began = self.before(self.awake).map_or(self.awake, |unread| unread.start);
            self.last = Some(began..now);
        }
        self.awake = now;
    }

    /// The stall in which something that was read then may have come.
    pub fn before(&self, read: Instant) -> Option<Range<Instant>> {
        self.last.clone().filter(|stall| (stall.start..stall.end + BACKLOG).contains(&read))
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::Stalls;

    #[test]
    fn a_stall_counts_until_its_backlog_is_read_even_if_another_comes_between() {
        let start = Instant::now();
        let (mut stalls, at) = (Stalls::new(start), |s| start + Duration::from_secs(s));
        for (awake_s, stall_s) in [(0..3, None), (9..11, Some(2..9)), (20..25, Some(2..20))] {
            for now in awake_s.map(at) {
                stalls.note_awake(now);
                assert_eq!(stalls.before(now), stall_s.clone().map(|it| at(it.start)..at(it.end)));
            }
        }
        assert_eq!([1, 25].map(|it| stalls.before(at(it))), [None, None]);
    }
}
