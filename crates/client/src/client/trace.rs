//! Where an entity is and how it got there, with proof.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_protocol::*;
use baton_transport::now;

use super::snapshot_in;
use crate::{scope::Scope, *};

/// P2: a handoff that was done, with both its certificates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handoff {
    /// The entity that crossed: for a rider, its vehicle.
    pub traveller: EntityId,
    /// The release's number on its border.
    pub number: u64,
    pub released_at: Tick,
    pub accepted_at: Tick,
    /// The source's block with the `Released` event.
    pub release: Arc<VerifiedBlock>,
    /// The destination's block with the `Arrived` event.
    pub accept: Arc<VerifiedBlock>,
}

impl Client {
    /// Asks where an entity is, then proves it with a snapshot. [`Error::NotFound`] and
    /// [`Error::Retired`] come from the servers' answers, and have no proof. If it is seen in several
    /// regions and the snapshot bears that out, it fails with [`Error::Ambiguous`].
    pub fn find(&self, id: EntityId, patience: impl Into<Patience>) -> Result<Found, Error> {
        let patience = &patience.into();
        let (mut has_slipped, mut bound_for) = (false, Vec::new());
        loop {
            let mut regions = self.whereabouts(id, has_slipped, patience)?;
            regions.extend(&bound_for);
            let ask = |it: &mut Session| it.snapshot_for(now(), id, &regions, patience.left());
            let snapshot = self.ask(ask, snapshot_in).wait_unless_cancelled(patience)?;
            let holders = Vec::from_iter(snapshot.find_all(id).map(|(region, _)| region));
            if holders.len() > 1 {
                return Err(Error::Ambiguous { id, regions: holders, tick: snapshot.tick });
            }
            if let Some((region, listed)) = snapshot.find(id) {
                // The neighbour may be further on, and have acknowledged a command for it there.
                if let Some(to) = listed.crossing_to.filter(|to| !regions.contains(to)) {
                    bound_for.push(to);
                    continue;
                }
                return Ok(Found::new(&snapshot, region, listed));
            }
            has_slipped = true;
        }
    }

    /// Every entity of these regions whose label passes, as a snapshot of "now" has it. It waits for no
    /// neighbour that only other entities are bound for, and reads no region whose index says enough.
    pub fn find_labelled(
        &self,
        filter: &LabelFilter,
        regions: &[RegionId],
        timeout: Duration,
    ) -> Result<(Tick, Vec<Found>), Error> {
        let patience = Patience::from(timeout);
        let tick = self.confirm_tick(regions, timeout).wait()?;
        let Narrowed { regions, bearers, .. } = self.narrow(regions, &filter.names, tick).wait()?;
        if let Some(mut found) = bearers {
            found.retain(|it| filter.admits(&it.listed.entity));
            return Ok((tick, found));
        }
        let what = (&regions[..], Scope::Labelled(filter.clone()));
        let ask = |it: &mut Session| it.take_snapshot(now(), what, Some(tick), patience.left());
        let snapshot = self.ask::<_, Error>(ask, snapshot_in).wait()?;
        let mut found = Vec::new();
        for (region, listed) in &snapshot.regions {
            let passing = listed.iter().filter(|it| filter.admits(&it.entity));
            found.extend(passing.map(|it| Found::new(&snapshot, *region, it)));
        }
        Ok((snapshot.tick, found))
    }

    /// The regions in which to look for an entity, by the servers' word. If it `has_slipped` away from
    /// such regions once already, their neighbours are among them.
    pub fn whereabouts(
        &self,
        id: EntityId,
        has_slipped: bool,
        patience: &Patience,
    ) -> Result<Vec<RegionId>, Error> {
        self.whereabouts_by(id, self.search(id, patience)?, has_slipped)
    }

    /// The same, by what [`Self::locate`] has found.
    pub fn whereabouts_by(
        &self,
        id: EntityId,
        (sighting, rivals): (Sighting, Vec<RegionId>),
        has_slipped: bool,
    ) -> Result<Vec<RegionId>, Error> {
        let mut regions = vec![sighting.region];
        match sighting.presence {
            Presence::Retired => return Err(Error::Retired { id, region: sighting.region }),
            _ if has_slipped => regions.extend(self.world.neighbours(sighting.region)),
            Presence::Released { to, .. } => regions.push(to),
            Presence::Live { .. } | Presence::Unissued => {}
        }
        regions.extend(rivals);
        Ok(regions)
    }

    /// The handoffs that brought an entity to where it was found, newest first: at most `limit`,
    /// and as far back as servers keep blocks.
    pub fn handoffs(
        &self,
        found: &Found,
        limit: usize,
        patience: impl Into<Patience>,
    ) -> Result<Vec<Handoff>, Error> {
        let (handoffs, failure) = self.reachable_handoffs(found, limit, patience);
        failure.map_or(Ok(handoffs), Err)
    }

    /// The same, but if a handoff cannot be had, it gives the later ones and says why.
    pub fn reachable_handoffs(
        &self,
        found: &Found,
        limit: usize,
        patience: impl Into<Patience>,
    ) -> (Vec<Handoff>, Option<Error>) {
        let patience = &patience.into();
        let sighting = self.locate(found.listed.entity.id).wait_within(patience).ok();
        let arrived = sighting.and_then(|(it, _)| it.since.filter(|_| it.region == found.region));
        found.handoffs_in(&self.world, (limit, arrived), |region, from| {
            let blocks = self.subscribe(region, Some(from))?;
            Ok(move || blocks.next_within(patience))
        })
    }
}

impl Found {
    fn new(snapshot: &Snapshot, region: RegionId, listed: &Listed) -> Self {
        let vehicle = match listed.entity.status {
            Status::Aboard(id) => snapshot.find(id).map(|(_, it)| it.entity.clone()),
            _ => None,
        };
        Self { region, tick: snapshot.tick, listed: listed.clone(), vehicle }
    }

    /// [`Client::reachable_handoffs`], in blocks from anywhere. For a region and a tick, `blocks_from` gives
    /// a function that returns each block in turn, from the one that holds that tick. `arrived` is a tick since which
    /// the entity has not left its region, if that is known.
    pub fn handoffs_in<Next: FnMut() -> Result<Arc<VerifiedBlock>, Error>>(
        &self,
        world: &World,
        (limit, arrived): (usize, Option<Tick>),
        blocks_from: impl Fn(RegionId, Tick) -> Result<Next, Error>,
    ) -> (Vec<Handoff>, Option<Error>) {
        let entity = &self.listed.entity;
        let oldest = self
            .tick
            .minus(world.limits().keep_ticks)
            .max(entity.born)
            .max(world.first_tick().next());
        let newest = arrived.map_or(self.tick, |it| it.min(self.tick));
        let wanted = limit.min(entity.hops as usize);
        // Old blocks come slowly, and only oldest first. So look at the last few before the rest.
        let mut span = FIRST_LOOK_TICKS;
        loop {
            let since = newest.minus(span).max(oldest);
            let mut history = History { blocks_from: &blocks_from, since, read: BTreeMap::new() };
            let mut handoffs = Vec::new();
            let (mut region, mut until) = (self.region, newest);
            while handoffs.len() < wanted {
                let handoff = match history.last_handoff(entity.id, region, until) {
                    Ok(Some(handoff)) => handoff,
                    Ok(None) => break,
                    Err(error) => return (handoffs, Some(error)),
                };
                (region, until) = (handoff.release.region(), handoff.released_at);
                handoffs.push(handoff);
            }
            if handoffs.len() == wanted || since == oldest {
                return (handoffs, None);
            }
            span = span.saturating_mul(4);
        }
    }
}

/// How far back the search for handoffs goes at first.
const FIRST_LOOK_TICKS: u32 = 40;

/// Reads old blocks to find an entity's handoffs, newest first. Each region is read only once,
/// because the first reading goes up to the newest tick that is wanted there.
struct History<'a, Next> {
    blocks_from: &'a dyn Fn(RegionId, Tick) -> Result<Next, Error>,
    since: Tick,
    /// The blocks of a region in which an entity arrives or is released.
    read: BTreeMap<(RegionId, EntityId), Vec<Arc<VerifiedBlock>>>,
}

impl<Next: FnMut() -> Result<Arc<VerifiedBlock>, Error>> History<'_, Next> {
    fn last_handoff(
        &mut self,
        id: EntityId,
        to: RegionId,
        until: Tick,
    ) -> Result<Option<Handoff>, Error> {
        let arrival = |block: &Arc<VerifiedBlock>| {
            let arrivals = block.events().filter_map(|(tick, event)| match event {
                Event::Arrived { from, number, entity, .. }
                    if tick <= until && moves(event, id) =>
                {
                    Some((block.clone(), tick, *from, *number, entity.id))
                }
                _ => None,
            });
            arrivals.last()
        };
        let blocks = self.blocks(to, id, until, |_| false)?;
        let Some((accept, accepted_at, from, number, traveller)) =
            blocks.iter().rev().find_map(arrival)
        else {
            return Ok(None);
        };
        let released_in = |block: &VerifiedBlock| {
            let is_ours = |event: &Event| match event {
                Event::Released { to: there, number: n, .. } => (*there, *n) == (to, number),
                _ => false,
            };
            block.events().find(|(_, event)| is_ours(event)).map(|(tick, _)| tick)
        };
        // Stop at the release: the source may have stalled right after it.
        let blocks =
            self.blocks(from, traveller, accepted_at.minus(1), |b| released_in(b).is_some())?;
        Ok(blocks.iter().find_map(|release| {
            let released_at = released_in(release)?;
            let (release, accept) = (release.clone(), accept.clone());
            Some(Handoff { traveller, number, released_at, accepted_at, release, accept })
        }))
    }

    fn blocks(
        &mut self,
        region: RegionId,
        id: EntityId,
        until: Tick,
        is_last: impl Fn(&VerifiedBlock) -> bool,
    ) -> Result<&[Arc<VerifiedBlock>], Error> {
        if !self.read.contains_key(&(region, id)) {
            let mut kept = Vec::new();
            let mut next = self.since;
            let mut next_block = (self.blocks_from)(region, next)?;
            while next <= until && !kept.last().is_some_and(|block: &Arc<_>| is_last(block)) {
                match next_block() {
                    Ok(block) => {
                        next = block.header().last_tick.next();
                        let matters = block.events().any(|(_, event)| moves(event, id));
                        kept.extend(matters.then_some(block));
                    }
                    // Those blocks have been trimmed. Start again after the gap, since earlier
                    // blocks cannot be joined to later ones.
                    Err(Error::Trimmed { oldest, .. }) => {
                        kept.clear();
                        next = oldest;
                        next_block = (self.blocks_from)(region, next)?;
                    }
                    Err(error) => return Err(error),
                }
            }
            self.read.insert((region, id), kept);
        }
        Ok(&self.read[&(region, id)])
    }
}

fn moves(event: &Event, id: EntityId) -> bool {
    match event {
        Event::Released { id: released, .. } => *released == id,
        Event::Arrived { entity, riders, .. } => {
            entity.id == id || riders.iter().any(|rider| rider.id == id)
        }
        _ => false,
    }
}
