//! A region's state at one tick, as the genesis of a branch.
//!
//! Each entity goes to its owner by H6. A branch has no streams, so a release that was not accepted
//! by then is taken back, and the entity asks to cross again. That would break H4 in a running
//! world. Here it is safe, because nothing that the parent certifies later counts in the branch.

use baton_protocol::*;
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};

use crate::{
    crossings::Frozen,
    region::{Begun, Region},
};

/// What a new world takes from a moment of its parent. It depends on the certified history alone,
/// so all recordings of a world give the same.
pub struct Branch {
    /// The newest that any region had adopted by then.
    pub edition: EditionId,
    /// By region.
    pub genesis: Vec<Checkpoint>,
}

impl Branch {
    /// All regions must have been replayed to the same tick.
    pub(crate) fn of(regions: &[Region], tick_hz: u32) -> Self {
        let edition = |region: &Region| {
            let Begun { chain, replay, .. } = region.begun.as_ref()?;
            Some(chain.at_tick(replay.now())?.next_terms)
        };
        let mut genesis: Vec<_> = regions.par_iter().map(|it| it.to_genesis(tick_hz)).collect();
        let entities = genesis.iter().flat_map(|it| &it.residents).map(|it| &it.entity);
        for (keys, home) in
            KeyRecords::at_genesis(regions.len(), entities).into_iter().zip(&mut genesis)
        {
            home.appendix.keys = keys;
        }
        for (region, home) in regions.iter().zip(&mut genesis) {
            // Older blocks do not show them, so recordings would differ.
            let replay =
                region.begun.iter().map(|it| &it.replay).find(|it| it.edition().plays_format10());
            replay.into_iter().for_each(|it| home.appendix.keys.bar(&it.barred));
        }
        Self {
            edition: regions.iter().filter_map(edition).max().unwrap_or(EditionId::FIRST),
            genesis,
        }
    }
}

impl Region {
    fn to_genesis(&self, tick_hz: u32) -> Checkpoint {
        let replay = &self.begun.as_ref().expect("every region has reached the tick").replay;
        let taken_back =
            self.crossings.unaccepted().flat_map(|it| take_back(it, replay.now(), tick_hz));
        let entities = replay.live().cloned().chain(taken_back);
        // No command of the parent's is valid in the branch, so none needs to be remembered.
        let resident = Resident::from;
        let mut residents = Vec::from_iter(entities.map(resident));
        residents.sort_unstable_by_key(|resident| resident.entity.id);
        // Their order in a replay depends on where its recording began.
        let mut set_aside = Vec::from_iter(replay.set_aside().iter().cloned().map(resident));
        set_aside.sort_by_cached_key(encode);
        let summary = replay.summary();
        Checkpoint {
            next_serial: summary.next_serial,
            closed: summary.closed,
            set_aside,
            residents,
            appendix: Appendix { shapes: replay.shapes().clone(), ..Appendix::default() },
            ..Checkpoint::genesis(self.id, [])
        }
    }
}

/// The traveller is held at the border, unless it was released ahead and has yet to get there.
fn take_back(release: &Frozen, now: Tick, tick_hz: u32) -> Vec<Entity> {
    let Frozen { to, stops, .. } = *release;
    let mut party = release.party.clone();
    if let Some(Entity { motion, status, .. }) = party.first_mut().filter(|_| stops <= now) {
        *motion = Motion { from: motion.position(stops, tick_hz), since: stops, ..*motion };
        *status = Status::Held { to, reached: stops };
    }
    party
}
