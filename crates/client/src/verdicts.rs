//! H6: a released entity is the destination's once that has accepted it, and until then the source's.
//!
//! Every reader that works out who owns a frozen entity asks [`Crossing::owner`]. No word from the destination is not
//! a refusal, so there are three answers.

mod refusals;

use std::collections::BTreeMap;

use baton_protocol::{Checkpoint, Event, RegionId, SquareCounts, Verdict, World};
use refusals::Refusals;

/// A release that its source has not settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crossing {
    pub source: RegionId,
    pub to: RegionId,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ownership {
    Source,
    Destination,
    /// Only this region could say, and it is not heard up to the reader's tick.
    Unknown(RegionId),
}

/// Which ends of a crossing are heard only up to a tick before the reader's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Behind {
    pub source: bool,
    pub destination: bool,
}

impl Crossing {
    /// `there` has the destination's verdicts, if the reader has any.
    pub fn owner(self, there: Option<&Verdicts>, behind: Behind) -> Ownership {
        let Self { source, to, number } = self;
        let Some(there) = there else { return Ownership::Unknown(to) };
        match there.borders.get(&source).filter(|border| number < border.judged) {
            None if behind.destination => Ownership::Unknown(to),
            None => Ownership::Source,
            Some(border) if border.refused.has(number) => Ownership::Source,
            // A destination forgets the refusals that the source has settled.
            Some(border) if behind.source && !border.refused.recalls(number) => {
                Ownership::Unknown(source)
            }
            Some(_) => Ownership::Destination,
        }
    }
}

/// One region's verdicts, as of some tick, on those of its neighbours' releases that may still be open.
/// A clone is cheap, also once the original has changed.
#[derive(Clone, Debug)]
pub struct Verdicts {
    open_releases: u64,
    /// By source.
    borders: BTreeMap<RegionId, Border>,
}

/// Releases are judged in the order of their numbers.
#[derive(Clone, Debug, Default)]
struct Border {
    judged: u64,
    refused: Refusals,
}

impl Verdicts {
    /// For one who begins to read blocks with no checkpoint. It must ask only about later releases.
    pub(crate) fn none(world: &World) -> Self {
        Self { open_releases: world.limits().open_releases.into(), borders: BTreeMap::new() }
    }

    /// A verdict stays in the outbox until the source has settled it and said so. So every release
    /// that is still open has its verdict there, or in a later block.
    pub fn at(world: &World, checkpoint: &Checkpoint) -> Self {
        let borders = checkpoint.borders.iter().map(|border| {
            let verdicts = border.outbox.iter().flat_map(|batch| &batch.verdicts);
            let first = border.judged.saturating_sub(verdicts.clone().count() as u64);
            let refused = (first..border.judged).zip(verdicts);
            let refused = refused.filter(|(_, it)| **it != Verdict::Accept).map(|(it, _)| it);
            let refused = Refusals::since(first, refused);
            (border.neighbour, Border { judged: border.judged, refused })
        });
        Self { borders: borders.collect(), ..Self::none(world) }
    }

    /// As of the tick of that region's counts, and only for sources at that tick.
    pub(crate) fn counted(world: &World, region: RegionId, counts: &SquareCounts) -> Self {
        let borders = world.neighbours(region).iter().zip(&counts.borders).map(|(source, it)| {
            let refused = Refusals::since(0, it.refused.iter().copied());
            (*source, Border { judged: it.judged, refused })
        });
        Self { borders: borders.collect(), ..Self::none(world) }
    }

    /// Takes in the region's next event.
    pub fn note(&mut self, event: &Event) {
        let (Event::Arrived { from, number, .. } | Event::Refused { from, number, .. }) = *event
        else {
            return;
        };
        let border = self.borders.entry(from).or_default();
        border.judged = number.saturating_add(1);
        if matches!(event, Event::Refused { .. }) {
            border.refused.add(number);
            // H5: the source has no more than this many open, so it has settled any before them.
            border.refused.forget_before(border.judged.saturating_sub(self.open_releases));
        }
    }

    /// How many of the source's releases have been judged, and the numbers of those that were refused and may be open.
    pub(crate) fn on(&self, source: RegionId) -> (u64, Vec<u64>) {
        let Border { judged, refused } = self.borders.get(&source).cloned().unwrap_or_default();
        (judged, refused.within(judged.saturating_sub(self.open_releases)..judged).collect())
    }

    /// About what it takes to keep a clone of these as well as an earlier one.
    pub fn bytes_beside(&self, earlier: &Self) -> usize {
        let bytes = |(source, border): (&RegionId, &Border)| {
            let earlier = earlier.borders.get(source).map(|it| &it.refused);
            // A node of the map is seldom full.
            2 * size_of::<Border>() + earlier.map_or(0, |it| border.refused.bytes_beside(it))
        };
        self.borders.iter().map(bytes).sum()
    }

    pub fn has_judged(&self, source: RegionId, number: u64) -> bool {
        self.borders.get(&source).is_some_and(|border| number < border.judged)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use baton_protocol::{EntityId, Refusal, testing::Fixture};

    use super::*;

    const SOURCE: RegionId = RegionId(0);
    const TO: RegionId = RegionId(1);

    fn refuse(verdicts: &mut Verdicts, number: u64) {
        verdicts.note(&Event::Refused {
            from: SOURCE,
            number,
            id: EntityId(0),
            reason: Refusal::Closed,
        });
    }

    /// A mirror keeps the verdicts of each of thousands of ticks.
    #[test]
    fn copies_of_the_verdicts_on_a_waiting_crowd_share_their_refusals() {
        // With a step of two, every other release is accepted.
        for step in [1, 2] {
            let mut verdicts = Verdicts::none(&Fixture::grid(2, 1, 1).world);
            let mut numbers = (0..).step_by(step);
            let mut tick = || {
                numbers.by_ref().take(300).for_each(|number| refuse(&mut verdicts, number));
                verdicts.clone()
            };
            let copies = Vec::from_iter((0..2_000).map(|_| tick()));
            let blocks = copies.iter().flat_map(|it| it.borders[&SOURCE].refused.allocations());
            let bytes: usize = BTreeMap::from_iter(blocks).into_values().sum();
            assert!(bytes / copies.len() < 16 << 10, "each copy takes {}", bytes / copies.len());
        }
    }

    #[test]
    fn a_refusal_never_reads_as_an_acceptance_and_silence_never_as_a_refusal() {
        let mut verdicts = Verdicts::none(&Fixture::grid(2, 1, 1).world);
        let judged = 3 * verdicts.open_releases + 1;
        (0..judged).step_by(3).for_each(|number| refuse(&mut verdicts, number));
        let crossing = |number| Crossing { source: SOURCE, to: TO, number };
        let owner = |number, source, destination| {
            crossing(number).owner(Some(&verdicts), Behind { source, destination })
        };
        for number in 0..judged {
            let truth = if number % 3 == 0 { Ownership::Source } else { Ownership::Destination };
            let may_be_open = number + verdicts.open_releases >= judged;
            let said = owner(number, true, false);
            assert!(
                said == truth || (said == Ownership::Unknown(SOURCE) && !may_be_open),
                "{number}"
            );
        }
        assert_eq!(owner(0, true, false), Ownership::Unknown(SOURCE));
        assert_eq!(owner(judged, false, false), Ownership::Source);
        assert_eq!(owner(judged, false, true), Ownership::Unknown(TO));
        assert_eq!(crossing(0).owner(None, Behind::default()), Ownership::Unknown(TO));
    }
}
