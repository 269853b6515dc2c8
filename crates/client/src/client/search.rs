//! Asking where an entity is until the servers agree.
//!
//! One round of answers may settle nothing. A replica that has just started says nothing until it has
//! caught up, and those that make up missed ticks may each see an entity at another stage. That
//! passes, and so is no reason to give up while the caller has time.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use baton_protocol::*;
use baton_transport::now;

use crate::{
    Client, Error, Patience, Present,
    tuning::{SEARCH_PAUSE_MAX, SEARCH_PAUSE_MIN, SEARCH_TIME},
};

impl Client {
    /// An entity is not found only if two rounds miss it. The second comes after every spawn that had
    /// been acknowledged.
    pub(super) fn search(
        &self,
        id: EntityId,
        patience: &Patience,
    ) -> Result<(Sighting, Vec<RegionId>), Error> {
        let mut was_missed = false;
        search(patience, || {
            if mem::take(&mut was_missed) {
                self.await_commits(patience)?;
            }
            let sighting = self.locate(id).wait_within(patience);
            was_missed = matches!(sighting, Err(Error::NotFound(_)));
            sighting
        })
    }

    /// Waits until a quorum of every group has committed the tick that is now. Any quorum that answers
    /// a later question then has an honest replica which has.
    fn await_commits(&self, patience: &Patience) -> Result<(), Error> {
        let (edition, mut round) = (self.world.edition(), SEARCH_PAUSE_MIN);
        let mut behind = Vec::from_iter(self.world.region_ids());
        let Present { tick, unheard } =
            self.confirm_present(&behind, patience.left()).wait_unless_cancelled(patience)?;
        if !unheard.is_empty() {
            return Err(Error::TimedOut(unheard));
        }
        while !patience.left().is_zero() {
            let again = now().steady + round;
            let reports = self.status(&Vec::from_iter(edition.active_servers()), round);
            let reports = reports.wait_unless_cancelled(patience)?;
            let mut there = BTreeMap::<_, BTreeSet<_>>::new();
            for (server, report) in reports {
                let replicas = report.into_iter().flat_map(|report| report.replicas);
                let seated = replicas.filter(|it| edition.seat_of(it.region, server).is_some());
                for replica in seated.filter(|replica| replica.tick >= tick) {
                    there.entry(replica.region).or_default().insert(server);
                }
            }
            behind.retain(|it| there.get(it).map_or(0, BTreeSet::len) < self.world.quorum());
            if behind.is_empty() {
                return Ok(());
            }
            patience.sleep(again - now().steady);
            round = SEARCH_TIME.min(2 * round).min(patience.left());
        }
        Err(Error::TimedOut(behind))
    }
}

/// `locate` asks all servers once, and waits no longer than `patience` lasts.
fn search<T>(
    patience: &Patience,
    mut locate: impl FnMut() -> Result<T, Error>,
) -> Result<T, Error> {
    let (mut pause, mut was_missed, mut doubts) = (SEARCH_PAUSE_MIN, false, Vec::new());
    loop {
        match locate() {
            // The entity may have crossed between one region's answer and the next's.
            Err(Error::NotFound(_)) if !mem::replace(&mut was_missed, true) => {}
            Err(Error::TimedOut(regions)) => {
                // A round that the deadline cuts short names no region.
                if !regions.is_empty() {
                    doubts = regions;
                }
                if pause >= patience.left() {
                    return Err(Error::TimedOut(doubts));
                }
                patience.sleep(pause);
                (pause, was_missed) = (SEARCH_PAUSE_MAX.min(2 * pause), false);
            }
            settled => return settled,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use super::*;

    const BUS: EntityId = EntityId(7);
    const EAST: RegionId = RegionId(1);
    const SEEN: Sighting = Sighting {
        region: EAST,
        tick: Tick(90),
        presence: Presence::Live { hops: 9 },
        since: None,
    };
    const ABSENT: Result<Sighting, Error> = Err(Error::NotFound(BUS));

    fn in_doubt() -> Result<Sighting, Error> {
        Err(Error::TimedOut(vec![EAST]))
    }

    /// The outcome of a search that has all the time it wants, and must use the whole script.
    fn after(script: &[Result<Sighting, Error>]) -> Result<Sighting, Error> {
        let mut rounds = script.iter().cloned();
        let outcome = search(&Duration::from_secs(3_600).into(), || rounds.next().unwrap());
        assert_eq!(rounds.next(), None);
        outcome
    }

    #[test]
    fn a_search_goes_on_while_replicas_are_catching_up() {
        assert_eq!(after(&[in_doubt(), in_doubt(), in_doubt(), in_doubt(), Ok(SEEN)]), Ok(SEEN));
    }

    #[test]
    fn an_entity_is_not_found_only_if_two_rounds_in_a_row_say_so() {
        assert_eq!(after(&[ABSENT, ABSENT]), ABSENT);
        assert_eq!(after(&[in_doubt(), ABSENT, in_doubt(), ABSENT, Ok(SEEN)]), Ok(SEEN));
    }

    #[test]
    fn a_search_ends_at_its_deadline_and_names_the_regions_last_in_doubt() {
        let mut first = Some(in_doubt());
        let patience = Patience::from(10 * SEARCH_PAUSE_MIN);
        let locate = || {
            first.take().unwrap_or_else(|| {
                thread::sleep(patience.left());
                Err(Error::TimedOut(Vec::new()))
            })
        };
        assert_eq!(search(&patience, locate), in_doubt());
    }
}
