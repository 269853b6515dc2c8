//! Bounds on the present time, from one server's answer or from a group's.

use std::time::Duration;

use baton_protocol::{Moment, Now};

use crate::tuning::{DRIFT_PARTS, FAR_US, SLACK_US};

/// The groups' Unix time, in microseconds, at one moment of our steady clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Bounds {
    moment: Moment,
    earliest: i64,
    latest: i64,
}

impl Bounds {
    /// The bounds from one answer. The server read its clock at some time between the question and
    /// the answer, so a delay in either direction only widens the bounds.
    pub fn measured(asked: Moment, answered: Moment, unix_us: i64) -> Self {
        let round_trip_us = (answered - asked).as_micros() as u64;
        Self {
            moment: answered,
            earliest: unix_us.saturating_sub(SLACK_US),
            latest: unix_us.saturating_add_unsigned(round_trip_us).saturating_add(SLACK_US),
        }
    }

    pub fn age(self, now: Moment) -> Duration {
        now - self.moment
    }

    pub fn width(self) -> Duration {
        Duration::from_micros(self.latest.abs_diff(self.earliest))
    }

    /// The same bounds carried to another moment, and widened to allow for drift.
    pub fn at(self, moment: Moment) -> Self {
        let elapsed = moment.0.wrapping_sub(self.moment.0) as i64;
        let drift = (elapsed.unsigned_abs() / DRIFT_PARTS) as i64;
        Self {
            moment,
            earliest: self.earliest.saturating_add(elapsed - drift),
            latest: self.latest.saturating_add(elapsed + drift),
        }
    }

    pub fn latest_at(self, moment: Moment) -> i64 {
        self.at(moment).latest
    }

    /// Narrows these bounds with the same server's older ones, which helps if this answer waited in
    /// a queue. If the two do not overlap, the server's clock has been set, and only the new ones
    /// count.
    pub fn narrowed_by(self, older: Self) -> Self {
        self.overlap(older.at(self.moment)).unwrap_or(self)
    }

    fn overlap(self, other: Self) -> Option<Self> {
        let (earliest, latest) = (self.earliest.max(other.earliest), self.latest.min(other.latest));
        (earliest <= latest).then_some(Self { earliest, latest, ..self })
    }

    /// Combines one group's samples for one moment, so that no f of them can mislead us.
    ///
    /// Of 2f+1 or more values, the (f+1)th from either end has an honest one on each side of it.
    /// With only f+1 to 2f samples we take the times that all of them allow, since at least one is
    /// honest.
    pub fn of_group(samples: Vec<Self>, f: usize) -> Option<Self> {
        let first = *samples.first().filter(|_| samples.len() > f)?;
        if samples.len() <= 2 * f {
            return samples.into_iter().try_fold(first, Self::overlap);
        }
        let (earliest, latest) = sorted_ends(&samples);
        let (low, high) = (earliest[samples.len() - 1 - f], latest[f]);
        // `low` is above `high` if honest servers disagree, and then any time between the two will
        // do.
        Some(Self { earliest: low.min(high), latest: low.max(high), ..first })
    }

    /// The middle of several groups' bounds, so that a few groups which have more than f faults
    /// cannot mislead a client of many.
    pub fn median(groups: Vec<Self>) -> Option<Self> {
        let (first, count) = (*groups.first()?, groups.len());
        let (earliest, latest) = sorted_ends(&groups);
        Some(Self { earliest: earliest[(count - 1) / 2], latest: latest[count / 2], ..first })
    }

    /// Clamps the wall clock's reading to the bounds. A reading that is far outside them is
    /// worthless, so the middle of the bounds is used instead.
    pub fn hold(self, now: Now) -> Now {
        let Self { earliest, latest, .. } = self.at(now.steady);
        let nearest = now.unix_us.clamp(earliest, latest);
        let is_far = nearest.abs_diff(now.unix_us) > FAR_US;
        Now { unix_us: if is_far { earliest.midpoint(latest) } else { nearest }, ..now }
    }
}

fn sorted_ends(all: &[Bounds]) -> (Vec<i64>, Vec<i64>) {
    let (mut earliest, mut latest): (Vec<_>, Vec<_>) =
        all.iter().map(|bounds| (bounds.earliest, bounds.latest)).unzip();
    earliest.sort_unstable();
    latest.sort_unstable();
    (earliest, latest)
}

#[cfg(test)]
mod tests;
