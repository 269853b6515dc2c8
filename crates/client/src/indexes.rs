//! Asking regions' [indexes](IndexRoots) for their counts, or for whether they hold a name.
//!
//! One replica is asked for all the regions of a chain, and another if it is slow or leaves any out. A region is
//! taken to lack a name only on proof, and counts say their tick. So all that a liar can cost is time.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_protocol::*;

use crate::{
    News, RegionCounts, Ticket,
    connection::Connection,
    servers::Servers,
    tuning::{INDEX_HEDGE, INDEX_PAUSE_MIN},
    update::Updates,
};

struct Job {
    lookup: IndexLookup,
    deadline: Moment,
    /// The regions that are not proven to lack the names.
    possible: BTreeSet<RegionId>,
    counts: BTreeMap<RegionId, Arc<SquareCounts>>,
    /// By the query that their answers echo.
    errands: BTreeMap<u64, Errand>,
}

/// The siblings that have yet to give a final answer.
struct Errand {
    regions: Vec<RegionId>,
    /// How often each replica has been asked, and on which connection its answer is awaited.
    asked: BTreeMap<ServerId, (u32, Option<Connection>)>,
    again: Moment,
    /// How long to wait after an answer that leaves some out. They have usually yet to commit the tick.
    pause: Duration,
}

#[derive(Default)]
pub(crate) struct IndexReader {
    jobs: BTreeMap<Ticket, Job>,
    queries: u64,
    /// Those that have kept us waiting since their last whole answer. They are asked last.
    late: BTreeSet<ServerId>,
}

impl IndexReader {
    pub fn add(
        &mut self,
        (ticket, deadline): (Ticket, Moment),
        regions: &[RegionId],
        lookup: IndexLookup,
        world: &World,
    ) {
        let (edition, possible) = (world.edition(), BTreeSet::from_iter(regions.iter().copied()));
        let has_answer = edition.plays_format11()
            && match &lookup {
                IndexLookup::Counts(tick) => *tick > world.first_tick(),
                IndexLookup::Names(tick, keys) => {
                    *tick > world.first_tick() && (1..=LOOKUP_NAMES_MAX).contains(&keys.len())
                }
            };
        let mut chains = BTreeMap::<_, Vec<_>>::new();
        for region in possible.iter().filter(|_| has_answer) {
            chains.entry(edition.siblings(*region).first()).or_default().push(*region);
        }
        let errand = |regions| {
            self.queries += 1;
            let (asked, again) = Default::default();
            (self.queries, Errand { regions, asked, again, pause: INDEX_PAUSE_MIN })
        };
        let errands = chains.into_values().map(errand).collect();
        self.jobs
            .insert(ticket, Job { lookup, deadline, possible, counts: BTreeMap::new(), errands });
    }

    pub fn on_answer(
        &mut self,
        (now, server): (Now, ServerId),
        (query, packed): (u64, &[u8]),
        servers: &mut Servers,
    ) {
        let taken = self.jobs.values_mut().find_map(|job| Some((job.errands.remove(&query)?, job)));
        let Some((mut errand, job)) = taken else { return };
        if errand.asked.get_mut(&server).and_then(|(_, awaited)| awaited.take()).is_some() {
            match Excerpts::unpacked(servers.world(), packed) {
                Ok(excerpts) => job.take(&mut errand.regions, (now, server), excerpts, servers),
                Err(error) => servers.shun(now, server, &error),
            }
            errand.again = now.steady + errand.pause;
            errand.pause = INDEX_HEDGE.min(2 * errand.pause);
        }
        if errand.regions.is_empty() {
            self.late.remove(&server);
        } else {
            job.errands.insert(query, errand);
        }
    }

    /// Until a new client `is_introduced`, it may believe retired keys, and so asks nothing.
    pub fn step(
        &mut self,
        (now, is_introduced): (Now, bool),
        servers: &mut Servers,
        updates: &mut Updates,
    ) -> Moment {
        let is_over =
            |_: &Ticket, job: &mut Job| job.errands.is_empty() || now.steady >= job.deadline;
        for (ticket, job) in self.jobs.extract_if(.., is_over) {
            let news = match job.lookup {
                IndexLookup::Counts(_) => News::Counts(ticket, RegionCounts(job.counts)),
                IndexLookup::Names(..) => News::Narrowed(ticket, Vec::from_iter(job.possible)),
            };
            updates.push(now, news);
        }
        let mut wake = Moment::NEVER;
        for Job { lookup, deadline, errands, .. } in self.jobs.values_mut() {
            wake = wake.min(*deadline);
            for (query, errand) in errands {
                if now.steady >= errand.again {
                    servers.want_group(now, errand.regions[0]);
                    if is_introduced {
                        errand.ask_next(now, (*query, lookup), &mut self.late, servers);
                    }
                }
                // If none could be asked, it will take an answer or a new link.
                if errand.again > now.steady {
                    wake = wake.min(errand.again);
                }
            }
        }
        wake
    }
}

impl Errand {
    fn ask_next(
        &mut self,
        now: Now,
        (query, lookup): (u64, &IndexLookup),
        late: &mut BTreeSet<ServerId>,
        servers: &mut Servers,
    ) {
        let history = |server: &ServerId| self.asked.get(server).copied().unwrap_or_default();
        late.extend(self.asked.keys().filter(|it| history(it).1.is_some()));
        let is_free = |server: &ServerId| {
            servers.connection(*server).is_some_and(|link| history(server).1 != Some(link))
                && !servers.is_lost(now, *server)
        };
        let free = servers.ranked(now, self.regions[0]).into_iter().filter(is_free);
        let Some(server) = free.min_by_key(|it| (history(it).0, late.contains(it))) else { return };
        let request =
            Request::Index { query, regions: self.regions.clone(), lookup: lookup.clone() };
        self.asked.insert(server, (history(&server).0 + 1, servers.send(server, &request)));
        self.again = now.steady + INDEX_HEDGE;
    }
}

impl Job {
    /// Takes off `open` each region that has had its final answer.
    fn take(
        &mut self,
        open: &mut Vec<RegionId>,
        (now, server): (Now, ServerId),
        Excerpts(excerpts): Excerpts,
        servers: &mut Servers,
    ) {
        for excerpt in excerpts.into_iter().take(SIBLINGS_MAX) {
            let Header { region, edition, .. } = *excerpt.commit.header;
            // Leaked keys can certify anything for a changed roster.
            let is_present =
                servers.world().edition().roster_age(region, edition) == RosterAge::Present;
            if !is_present || !open.contains(&region) {
                continue;
            }
            let part = match servers.verifier().excerpt(&self.lookup, excerpt) {
                Ok(excerpt) => excerpt.into_inner().part,
                Err(why) => return servers.refuse(now, server, why),
            };
            if self.note(region, part) {
                open.retain(|it| *it != region);
            }
        }
    }

    /// Returns whether no replica could do better.
    fn note(&mut self, region: RegionId, part: IndexPart) -> bool {
        match (part, &self.lookup) {
            (IndexPart::Counts(counts), lookup) => {
                let newest = self.counts.entry(region).or_insert(counts.clone());
                if newest.tick < counts.tick {
                    *newest = counts;
                }
                newest.tick == lookup.tick()
            }
            (IndexPart::Names(paths), IndexLookup::Names(_, keys)) => {
                if !keys.iter().zip(&paths).any(|(key, path)| path.leaf.contains(key)) {
                    self.possible.remove(&region);
                }
                true
            }
            (IndexPart::Names(_), IndexLookup::Counts(_)) => false,
        }
    }
}
