//! When to execute the next slice of a heavy block.

use baton_protocol::Moment;

use crate::tuning::SYNC_AWAITED;

/// A slice waits for a sync that has just begun, so that its votes leave first. But the syncs of other
/// chains may follow each other without a gap, so it waits for only one of them.
#[derive(Default)]
pub(super) struct Slices {
    put_off_until: Option<Moment>,
}

impl Slices {
    /// When the next is due. If that is `now`, the caller executes it.
    pub fn due(&mut self, now: Moment, flushing_since: Moment) -> Moment {
        if flushing_since <= now {
            let due = *self.put_off_until.get_or_insert(flushing_since + SYNC_AWAITED);
            if now < due {
                return due;
            }
        }
        self.put_off_until = None;
        now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_waits_for_one_sync_however_closely_the_next_follow() {
        let (mut slices, at) = (Slices::default(), |ms: u64| Moment(ms * 1_000));
        let played = (0..20).filter(|ms| slices.due(at(*ms), at(ms / 2 * 2)) == at(*ms));
        assert_eq!(Vec::from_iter(played), [5, 11, 17]);
        assert_eq!(slices.due(at(20), Moment::NEVER), at(20));
    }
}
