//! The numbers on what a server signs, by which a peer can show it that its disk is old.

use std::{ops::RangeInclusive, time::Duration};

use baton_protocol::{Moment, Now};

/// Further than any forgotten life can have counted past what a peer has shown of it.
const LEAP: u64 = 1 << 32;
/// After this long, or a second time, a strange serial may be a copy of this very life's.
const BLANK_FOR: Duration = Duration::from_secs(60);

pub(super) struct Serials {
    /// The disk knows of every vote signed with a serial up to this one.
    accounted: u64,
    /// The serials used since the start.
    this_life: RangeInclusive<u64>,
    /// Until then, having begun with no votes answers for an earlier life whose clock was fast.
    blank_until: Moment,
}

impl Serials {
    /// Each life counts on from the wall clock, so that no two share a serial, whatever the disk
    /// has lost. `blank` says that every replica already knows that it has forgotten its votes.
    pub fn new(on_disk: u64, blank: bool, now: Now) -> Self {
        let last = on_disk.max(now.unix_us.try_into().unwrap_or(0));
        let (accounted, blank_until) =
            if blank { (last, now.steady + BLANK_FOR) } else { (on_disk, Moment(0)) };
        Self { accounted, this_life: last + 1..=last, blank_until }
    }

    pub fn next(&mut self) -> u64 {
        self.this_life = *self.this_life.start()..=self.this_life.end() + 1;
        *self.this_life.end()
    }

    /// Whether a true stamp of ours with this serial comes from a life that the disk has lost.
    pub fn is_forgotten(&self, serial: u64) -> bool {
        serial > self.accounted && !self.this_life.contains(&serial)
    }

    /// Takes note of a forgotten serial, and says whether every replica must now forget its votes.
    /// Those that began with none have done so already, and each with a nonce of this life.
    #[must_use]
    pub fn account_for(&mut self, serial: u64, now: Moment) -> bool {
        let is_news = now >= self.blank_until;
        // Only past a life that was ahead of the clock. A blank disk answers for the serials up to
        // the clock alone, so any beyond it could later make a sound server forget again.
        let ours = *self.this_life.end();
        let last = if serial > ours { serial.saturating_add(LEAP).min(u64::MAX / 2) } else { ours };
        *self = Self { accounted: last, this_life: last + 1..=last, blank_until: Moment(0) };
        is_news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(unix_us: i64) -> Now {
        Now { steady: Moment(0), unix_us }
    }

    #[test]
    fn a_blank_disk_answers_for_a_life_that_was_shown_its_rollback() {
        let lost = Serials::new(1, false, at(1_000)).next();
        let mut rolled_back = Serials::new(1, false, at(2_000));
        assert!(rolled_back.is_forgotten(lost));
        assert!(rolled_back.account_for(lost, Moment(0)));
        assert!(!rolled_back.is_forgotten(lost + 1));
        assert!(!Serials::new(0, true, at(3_000)).is_forgotten(rolled_back.next()));
    }

    #[test]
    fn a_life_with_a_fast_clock_is_accounted_for_whole() {
        let mut serials = Serials::new(1, false, at(1_000));
        assert!(serials.account_for(9_000, Moment(0)));
        assert!(!serials.is_forgotten(9_500) && serials.next() > 9_500);
    }

    #[test]
    fn a_blank_disk_answers_for_a_life_with_a_fast_clock_once_and_only_at_first() {
        let mut serials = Serials::new(0, true, at(1_000));
        assert!(!serials.account_for(9_000, Moment(0)));
        assert!(serials.next() > 9_000);
        assert!(serials.account_for(2 * LEAP, Moment(0)));
        assert!(Serials::new(0, true, at(1_000)).account_for(9_000, Moment(0) + BLANK_FOR));
    }
}
