//! What a client learns from regions' indexes must agree with its snapshots, which the audit checks.

use std::collections::BTreeMap;

use baton_client::{News, RegionCounts, Session, Snapshot, Ticket};
use baton_protocol::*;

use super::PATIENCE;
use crate::{
    judge::{Failure, Judge, require},
    tally::Seen,
};

#[derive(Default)]
pub struct Lookups {
    /// By the snapshot that is to bear them out.
    counts: BTreeMap<Ticket, RegionCounts>,
    /// The region that a search must not leave out, and how many it asked.
    searches: BTreeMap<Ticket, (RegionId, usize)>,
}

impl Lookups {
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
            }
            News::Narrowed(ticket, regions) => {
                let Some((owner, asked)) = self.searches.remove(ticket) else { return Ok(()) };
                require!(regions.contains(&owner), "a search by name left out region {owner}");
                judge.tally.saw(Seen::SearchesNarrowed, regions.len() < asked);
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
            && let Ok(ticket) = session.snapshot(now, &regions, ticks[0], PATIENCE)
        {
            self.counts.insert(ticket, counts.clone());
        }
    }

    /// For an entity that is crossing, if any such has a name.
    fn search(&mut self, (now, session): (Now, &mut Session), snapshot: &Snapshot) {
        let all = snapshot.regions.iter().flat_map(|(at, all)| all.iter().map(move |it| (at, it)));
        let named =
            all.filter_map(|(region, it)| Some((it.crossing_to, *region, it.entity.name()?)));
        let Some((_, owner, name)) = named.max() else { return };
        let regions = Vec::from_iter(session.world().region_ids());
        let ticket = session.narrow(now, &regions, &[name.into_owned()], snapshot.tick);
        self.searches.insert(ticket.expect("regions of the world"), (owner, regions.len()));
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
