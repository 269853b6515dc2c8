//! Asking where an entity is until the servers agree.
//!
//! One round of answers may settle nothing. A replica that has just started says nothing until it has
//! caught up, and those that make up missed ticks may each see an entity at another stage. That
//! passes, and so is no reason to give up while the caller has time.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem, thread,
    time::Duration,
};

use baton_protocol::*;
use baton_transport::now;

use crate::{
    Client, Error, Present,
    tuning::{SEARCH_PAUSE_MAX, SEARCH_PAUSE_MIN, SEARCH_TIME},
};

impl Client {
    /// An entity is not found only if two rounds miss it. The second comes after every spawn that had
    /// been acknowledged.
    pub(super) fn search(&self, id: EntityId, deadline: Moment) -> Result<Sighting, Error> {
        let mut was_missed = false;
        search(deadline, |_| {
            if mem::take(&mut was_missed) {
                self.await_commits(deadline)?;
            }
            let sighting = self.locate(id).wait_for(deadline - now().steady);
            was_missed = matches!(sighting, Err(Error::NotFound(_)));
            sighting
        })
    }

    /// Waits until a quorum of every group has committed the tick that is now. Any quorum that answers
    /// a later question then has an honest replica which has.
    fn await_commits(&self, deadline: Moment) -> Result<(), Error> {
        let (edition, mut patience) = (self.world.edition(), SEARCH_PAUSE_MIN);
        let mut behind = Vec::from_iter(self.world.region_ids());
        let Present { tick, unheard } =
            self.confirm_present(&behind, deadline - now().steady).wait()?;
        if !unheard.is_empty() {
            return Err(Error::TimedOut(unheard));
        }
        while now().steady < deadline {
            let again = now().steady + patience;
            let reports =
                self.status(&Vec::from_iter(edition.active_servers()), patience).wait()?;
            let mut there = BTreeMap::<_, BTreeSet<_>>::new();
            for (server, report) in reports {
                let replicas = report.into_iter().flat_map(|report| report.replicas);
                for replica in replicas.filter(|replica| replica.tick >= tick) {
                    there.entry(replica.region).or_default().insert(server);
                }
            }
            behind.retain(|it| there.get(it).map_or(0, BTreeSet::len) < self.world.quorum());
            if behind.is_empty() {
                return Ok(());
            }
            thread::sleep(again.min(deadline) - now().steady);
            patience = SEARCH_TIME.min(2 * patience).min(deadline - now().steady);
        }
        Err(Error::TimedOut(behind))
    }
}

/// `locate` asks all servers once, and waits at most as long as it is told.
fn search(
    deadline: Moment,
    mut locate: impl FnMut(Duration) -> Result<Sighting, Error>,
) -> Result<Sighting, Error> {
    let (mut pause, mut was_missed, mut doubts) = (SEARCH_PAUSE_MIN, false, Vec::new());
    loop {
        match locate(deadline - now().steady) {
            // The entity may have crossed between one region's answer and the next's.
            Err(Error::NotFound(_)) if !mem::replace(&mut was_missed, true) => {}
            Err(Error::TimedOut(regions)) => {
                // A round that the deadline cuts short names no region.
                if !regions.is_empty() {
                    doubts = regions;
                }
                if now().steady + pause >= deadline {
                    return Err(Error::TimedOut(doubts));
                }
                thread::sleep(pause);
                (pause, was_missed) = (SEARCH_PAUSE_MAX.min(2 * pause), false);
            }
            settled => return settled,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUS: EntityId = EntityId(7);
    const EAST: RegionId = RegionId(1);
    const SEEN: Sighting =
        Sighting { region: EAST, tick: Tick(90), presence: Presence::Live { hops: 9 } };
    const ABSENT: Result<Sighting, Error> = Err(Error::NotFound(BUS));

    fn in_doubt() -> Result<Sighting, Error> {
        Err(Error::TimedOut(vec![EAST]))
    }

    /// The outcome of a search that has all the time it wants, and must use the whole script.
    fn after(script: &[Result<Sighting, Error>]) -> Result<Sighting, Error> {
        let mut rounds = script.iter().cloned();
        let outcome = search(now().steady + Duration::from_secs(3_600), |_| rounds.next().unwrap());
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
        let locate = |patience| {
            first.take().unwrap_or_else(|| {
                thread::sleep(patience);
                Err(Error::TimedOut(Vec::new()))
            })
        };
        assert_eq!(search(now().steady + 10 * SEARCH_PAUSE_MIN, locate), in_doubt());
    }
}
