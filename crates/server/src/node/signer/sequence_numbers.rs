//! The sequence numbers in a server's stamps. If a peer shows the server one of its own stamps with
//! a number that the disk does not know, the disk is old and may lack votes.

use std::{
    ops::{Range, RangeInclusive},
    time::Duration,
};

use baton_protocol::{Moment, Now};

/// How far to jump past a forgotten sequence number that is ahead of ours. The forgotten
/// incarnation may have counted on after the stamp that we were shown, but not this far.
const LEAP: u64 = 1 << 32;
/// No clock reads more than this. Only a server that was tampered with has signed a higher number, and
/// once it is repaired it could not count on from there.
const SHOWN_MAX: u64 = i64::MAX as u64;
/// For how long after a blank start one forgotten sequence number is put down to the lost disk. One
/// that comes later, or a second one, may mean that another process has our key, or that we were
/// restored from a snapshot of memory.
const BLANK_FOR: Duration = Duration::from_secs(60);

pub(in crate::node) struct SequenceNumbers {
    /// The disk knows of every vote signed with a sequence number up to this one.
    accounted: u64,
    /// But not of any signed with these, which lie between its earlier incarnations. Without them a
    /// second start would hide that the disk was old at the first.
    skipped: Vec<Range<u64>>,
    /// The sequence numbers used since the start.
    this_incarnation: RangeInclusive<u64>,
    /// If every replica began with no votes, a forgotten sequence number before this time is no
    /// news. It comes from an earlier incarnation whose clock was fast, and those votes already
    /// count as lost.
    blank_until: Moment,
}

impl SequenceNumbers {
    /// Starts counting from the wall clock, so that no two incarnations share a sequence number,
    /// whatever the disk has lost. If the clock is behind the disk, the numbers just after the disk's
    /// last may be the very ones that it has lost, so `dice` choose a start further on. `blank` says
    /// that every replica already knows that it has forgotten its votes.
    pub fn new(on_disk: u64, blank: bool, now: Now, dice: u32) -> Self {
        let clock = now.unix_us.try_into().unwrap_or(0);
        let last = if clock > on_disk { clock } else { on_disk + u64::from(dice) };
        let (accounted, blank_until) =
            if blank { (last, now.steady + BLANK_FOR) } else { (on_disk, Moment(0)) };
        Self { accounted, skipped: Vec::new(), this_incarnation: last + 1..=last, blank_until }
    }

    /// The same for a disk whose log has left out these numbers.
    pub fn skipping(self, skipped: &[Range<u64>]) -> Self {
        Self { skipped: skipped.to_vec(), ..self }
    }

    pub fn next(&mut self) -> u64 {
        self.this_incarnation = *self.this_incarnation.start()..=self.this_incarnation.end() + 1;
        *self.this_incarnation.end()
    }

    /// Whether a genuine stamp of ours with this sequence number comes from an incarnation that the
    /// disk does not know of.
    pub fn is_forgotten(&self, sequence: u64) -> bool {
        let is_later = sequence > self.accounted && sequence <= SHOWN_MAX;
        (is_later && !self.this_incarnation.contains(&sequence))
            || self.skipped.iter().any(|skipped| skipped.contains(&sequence))
    }

    /// Takes note of a forgotten sequence number, and returns whether every replica must now forget
    /// its votes. That is not needed just after a blank start, when each has already asked to
    /// rejoin with a nonce of this incarnation.
    #[must_use]
    pub fn account_for(&mut self, sequence: u64, now: Moment) -> bool {
        let is_news = now >= self.blank_until;
        // Leap only if the forgotten incarnation was ahead of our own count. A blank disk accounts
        // only for numbers up to the clock, so a needless leap past the clock could make the server
        // forget its votes once more after a later loss of its disk.
        let ours = *self.this_incarnation.end();
        let last = if sequence > ours { sequence + LEAP } else { ours };
        let (skipped, blank_until) = Default::default();
        *self = Self { accounted: last, skipped, this_incarnation: last + 1..=last, blank_until };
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
    fn a_blank_disk_answers_for_an_incarnation_that_was_shown_its_rollback() {
        let lost = SequenceNumbers::new(1, false, at(1_000), 0).next();
        let mut rolled_back = SequenceNumbers::new(1, false, at(2_000), 0);
        assert!(rolled_back.is_forgotten(lost));
        assert!(rolled_back.account_for(lost, Moment(0)));
        assert!(!rolled_back.is_forgotten(lost + 1));
        assert!(!SequenceNumbers::new(0, true, at(3_000), 0).is_forgotten(rolled_back.next()));
    }

    #[test]
    fn an_incarnation_with_a_fast_clock_is_accounted_for_whole() {
        let mut sequence_numbers = SequenceNumbers::new(1, false, at(1_000), 0);
        assert!(sequence_numbers.account_for(9_000, Moment(0)));
        assert!(!sequence_numbers.is_forgotten(9_500) && sequence_numbers.next() > 9_500);
    }

    #[test]
    fn a_blank_disk_answers_for_an_incarnation_with_a_fast_clock_once_and_only_at_first() {
        let mut sequence_numbers = SequenceNumbers::new(0, true, at(1_000), 0);
        assert!(!sequence_numbers.account_for(9_000, Moment(0)));
        assert!(sequence_numbers.next() > 9_000);
        assert!(sequence_numbers.account_for(2 * LEAP, Moment(0)));
        assert!(
            SequenceNumbers::new(0, true, at(1_000), 0).account_for(9_000, Moment(0) + BLANK_FOR)
        );
    }

    /// Mates keep such a stamp for good, and show it with every heartbeat.
    #[test]
    fn a_repaired_server_gets_over_any_stamp_that_it_made_while_it_was_tampered_with() {
        for stamp in [u64::MAX / 2 - 1, u64::MAX / 2 + 9_000, u64::MAX] {
            let mut numbers = SequenceNumbers::new(1, false, at(1_000), 0);
            let (mut last, mut times_forgotten) = (0, 0);
            for _ in 0..10 {
                times_forgotten +=
                    u32::from(numbers.is_forgotten(stamp) && numbers.account_for(stamp, Moment(0)));
                assert!(std::mem::replace(&mut last, numbers.next()) < last, "{stamp}");
            }
            assert!(times_forgotten <= 1, "{stamp}");
        }
    }

    #[test]
    fn the_number_of_the_last_sync_on_disk_is_not_forgotten_and_the_next_one_is() {
        let numbers = SequenceNumbers::new(7, false, at(1_000), 0);
        assert_eq!([7, 8].map(|number| numbers.is_forgotten(number)), [false, true]);
    }
}
