//! What a client learns from regions' indexes must agree with its snapshots, which the audit checks.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_client::{
    Listed, Narrowed, News, Reckoning, RegionCounts, RegionLists, Session, Snapshot, Ticket,
};
use baton_protocol::*;

use crate::{
    judge::{Failure, Judge, require},
    tally::Seen,
};

#[derive(Default)]
pub struct Lookups {
    patience: Duration,
    /// By the snapshot that is to bear them out.
    counts: BTreeMap<Ticket, RegionCounts>,
    /// The entity that a search must find, and its owner.
    searches: BTreeMap<Ticket, (RegionId, Listed)>,
    /// What lists are to bear out.
    snapshots: BTreeMap<Ticket, Snapshot>,
    /// The next are asked for as changes from these.
    lists: Option<RegionLists>,
}

impl Lookups {
    pub fn new(patience: Duration) -> Self {
        Self { patience, ..Self::default() }
    }

    pub fn on_news(
        &mut self,
        (now, session): (Now, &mut Session),
        news: &News,
        judge: &mut Judge,
    ) -> Result<(), Failure> {
        let world = session.world().clone();
        let may_have_forked = world.region_ids().any(|it| judge.wire.may_have_forked(it));
        match news {
            _ if may_have_forked => {}
            News::Counts(_, counts) => self.ask_for_snapshot((now, session), counts),
            News::Snapshot(ticket, snapshot) => {
                if let Some(counts) = self.counts.remove(ticket) {
                    check_counts(&world, &counts, snapshot)?;
                    judge.tally.saw(Seen::CountsChecked, true);
                }
                self.search((now, session), snapshot);
                self.ask_for_lists((now, session), snapshot);
            }
            News::Narrowed(ticket, Narrowed { regions, bearers, .. }) => {
                let Some((owner, due)) = self.searches.remove(ticket) else { return Ok(()) };
                require!(regions.contains(&owner), "a search by name left out region {owner}");
                judge.tally.saw(Seen::SearchesNarrowed, regions.len() < world.regions().len());
                let Some(bearers) = bearers else { return Ok(()) };
                let found = bearers.iter().filter(|it| it.listed.entity.id == due.entity.id);
                let found = Vec::from_iter(found.map(|it| (it.region, &it.listed)));
                require!(found == [(owner, &due)], "a search by name gave {found:?} for {due:?}");
                judge.tally.saw(Seen::BearersProven, true);
            }
            News::Lists(ticket, lists) => {
                let Some(snapshot) = self.snapshots.remove(ticket) else { return Ok(()) };
                let members = check_lists(&world, self.lists.insert(lists.clone()), &snapshot)?;
                judge.tally.saw(Seen::ListsChecked, members > 0);
            }
            _ => {}
        }
        Ok(())
    }

    /// Counts are exact only if all are of one tick.
    fn ask_for_snapshot(&mut self, (now, session): (Now, &mut Session), counts: &RegionCounts) {
        let regions = Vec::from_iter(session.world().region_ids());
        let ticks = Vec::from_iter(regions.iter().map(|it| Some(counts.0.get(it)?.tick)));
        if ticks.iter().all(|tick| tick.is_some() && *tick == ticks[0])
            && let Ok(ticket) = session.snapshot(now, &regions, ticks[0], self.patience)
        {
            self.counts.insert(ticket, counts.clone());
        }
    }

    /// For an entity that is crossing, if any such has a name, and for one that is notable.
    fn search(&mut self, (now, session): (Now, &mut Session), snapshot: &Snapshot) {
        let all = snapshot.regions.iter().flat_map(|(at, all)| all.iter().map(move |it| (*at, it)));
        let named = all.filter_map(|(region, it)| Some((region, it, it.entity.name()?)));
        let crossing = named.clone().max_by_key(|(_, it, _)| it.crossing_to);
        let notable = named.filter(|(_, it, _)| it.entity.is_notable());
        let regions = Vec::from_iter(session.world().region_ids());
        for (owner, listed, name) in
            crossing.into_iter().chain(notable.max_by_key(|it| it.1.entity.hops))
        {
            let ticket = session.narrow(now, &regions, &[name.into_owned()], snapshot.tick);
            self.searches.insert(ticket.expect("regions of the world"), (owner, listed.clone()));
        }
    }

    fn ask_for_lists(&mut self, (now, session): (Now, &mut Session), snapshot: &Snapshot) {
        let known = self.lists.clone().unwrap_or_else(|| RegionLists::none_of(ClassChoice::all()));
        let regions = Vec::from_iter(snapshot.regions.keys().copied());
        let ticket = session.lists(now, &regions, snapshot.tick, known, Duration::from_secs(1));
        self.snapshots.insert(ticket.expect("regions of the world"), snapshot.clone());
    }
}

fn check_counts(world: &World, counts: &RegionCounts, snapshot: &Snapshot) -> Result<(), Failure> {
    for (region, owned) in &snapshot.regions {
        let layout = Squares::of(world.region(*region).bounds);
        let mut due = vec![KindCounts::default(); layout.count()];
        for listed in owned {
            due[usize::from(layout.at(listed.position))][listed.entity.kind as usize] += 1;
        }
        require!(
            counts.owned_by(world, *region) == Some((snapshot.tick, due)),
            "region {region}'s counts at tick {} differ from a snapshot",
            snapshot.tick
        );
    }
    Ok(())
}

/// Lists have all that is notable in the snapshot, and otherwise only releases. Returns how many it has found.
fn check_lists(world: &World, all: &RegionLists, snapshot: &Snapshot) -> Result<usize, Failure> {
    let (tick, mut found) = (snapshot.tick, 0);
    for (region, owned) in &snapshot.regions {
        let is_whole =
            |it: &&Arc<TickLists>| it.tick == tick && !it.lists.is_crowded_for(&all.classes);
        let Some(lists) = all.regions.get(region).filter(is_whole) else { continue };
        let at = Reckoning { bounds: world.region(*region).bounds, tick_hz: world.tick_hz(), tick };
        let mut members = Vec::from_iter(lists.lists.members(&all.classes).map(|member| {
            let (position, velocity) = at.of_member(member);
            let crossing_to =
                if let HeldAs::Released { to, .. } = member.held_as { Some(to) } else { None };
            let (entity, is_set_aside) =
                (Entity::clone(&member.entity), member.held_as == HeldAs::SetAside);
            Listed { entity, position, velocity, crossing_to, is_set_aside }
        }));
        for due in owned.iter().filter(|it| it.entity.is_notable()) {
            let place = members.iter().position(|it| it == due);
            require!(place.is_some(), "region {region}'s lists at tick {tick} lack {due:?}");
            found += place.map(|place| members.swap_remove(place)).iter().len();
        }
        members.retain(|it| it.crossing_to.is_none());
        require!(members.is_empty(), "region {region}'s lists at tick {tick} add {members:?}");
    }
    Ok(found)
}
