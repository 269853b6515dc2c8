//! Asking regions' [indexes](IndexRoots) for their counts, their lists, or whether they hold a name.
//!
//! One replica is asked for all the regions of a chain, and another if it is slow or leaves any out. A region is
//! taken to lack a name only on proof, and counts and lists say their tick. So all that a liar can cost is time.

mod goal;
mod inflow;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_protocol::*;
pub(crate) use goal::Goal;
use inflow::Inflow;

use crate::{
    Ticket,
    connection::Connection,
    servers::Servers,
    tuning::{INDEX_HEDGE, INDEX_PAUSE_MIN, LISTS_GRACE},
    update::Updates,
};

struct Job {
    goal: Goal,
    deadline: Moment,
    /// By the query that their answers echo.
    errands: BTreeMap<u64, Errand>,
}

/// The siblings that have yet to give a final answer.
struct Errand {
    regions: Vec<RegionId>,
    lookup: IndexLookup,
    /// Its answers are whole lists, and so wait their turn in the [`Inflow`].
    is_bulky: bool,
    /// How often each replica has been asked, and on which connection its answer is awaited.
    asked: BTreeMap<ServerId, (u32, Option<Connection>)>,
    /// The last header of a changed roster that each replica has sent.
    witnessed: BTreeMap<(RegionId, ServerId), Hash>,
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
    inflow: Inflow,
}

impl IndexReader {
    pub fn add(
        &mut self,
        (ticket, deadline): (Ticket, Moment),
        regions: &[RegionId],
        goal: Goal,
        world: &World,
    ) {
        let mut chains = BTreeMap::<_, BTreeSet<_>>::new();
        for region in regions.iter().copied().filter(|it| goal.asks(world, *it)) {
            let chain =
                (world.edition().siblings(region).first(), goal.known(region).map(|it| it.tick));
            chains.entry(chain).or_default().insert(region);
        }
        let errand = |regions| {
            self.queries += 1;
            (self.queries, Errand::new(Vec::from_iter(regions), &goal))
        };
        let errands = chains.into_values().map(errand).collect();
        self.jobs.insert(ticket, Job { goal, deadline, errands });
    }

    pub fn on_answer(
        &mut self,
        (now, server): (Now, ServerId),
        (query, packed): (u64, &[u8]),
        servers: &mut Servers,
    ) {
        self.inflow.on_answer(now.steady, (query, server), packed.len());
        let taken = self.jobs.values_mut().find_map(|job| Some((job.errands.remove(&query)?, job)));
        let Some((mut errand, job)) = taken else { return };
        if errand.asked.get_mut(&server).and_then(|(_, awaited)| awaited.take()).is_some() {
            match Excerpts::unpacked(servers.world(), packed) {
                Ok(excerpts) => {
                    let mut done = errand.take((now, server), excerpts, &mut job.goal, servers);
                    self.inflow
                        .on_lists(packed.len(), if errand.is_bulky { done.len() } else { 0 });
                    // A search asks for a bearer's lists while slower groups have yet to prove that they lack it.
                    done.retain(|region| job.goal.wants_lists(*region));
                    if !done.is_empty() {
                        self.queries += 1;
                        job.errands.insert(self.queries, Errand::new(done, &job.goal));
                    }
                }
                Err(error) => servers.shun(now, server, &error),
            }
            errand.again = now.steady + errand.pause;
            errand.pause = INDEX_HEDGE.min(2 * errand.pause);
        }
        if errand.regions.is_empty() {
            self.late.remove(&server);
        } else {
            self.late.insert(server);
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
        self.inflow.step(now.steady);
        let is_over = |_: &Ticket, job: &mut Job| {
            // Whole lists that are on their way would only have to be sent again.
            if now.steady >= job.deadline {
                job.errands.retain(|_, it| it.is_bulky && it.is_awaited());
            }
            job.errands.is_empty() || now.steady >= job.deadline + LISTS_GRACE
        };
        while let Some((ticket, job)) = { self.jobs.extract_if(.., is_over).next() } {
            updates.push(now, job.goal.end(servers.world(), ticket));
        }
        let (mut wake, mut is_waiting) = (Moment::NEVER, false);
        for Job { deadline, errands, .. } in self.jobs.values_mut() {
            wake =
                wake.min(if now.steady < *deadline { *deadline } else { *deadline + LISTS_GRACE });
            for (query, errand) in errands {
                if now.steady >= errand.again {
                    servers.want_group(now, errand.regions[0]);
                    if errand.is_bulky && !self.inflow.has_room() {
                        is_waiting = true;
                    } else if is_introduced {
                        errand.ask_next((now, *query), (&mut self.late, &mut self.inflow), servers);
                    }
                }
                // If none could be asked, it will take an answer or a new link.
                if errand.again > now.steady {
                    wake = wake.min(errand.again);
                }
            }
        }
        if is_waiting { wake.min(self.inflow.next_overdue()) } else { wake }
    }
}

impl Errand {
    fn new(regions: Vec<RegionId>, goal: &Goal) -> Self {
        let (lookup, (asked, witnessed, again)) = (goal.lookup(regions[0]), Default::default());
        let is_bulky = goal.needs_whole_lists(regions[0]);
        Self { regions, lookup, is_bulky, asked, witnessed, again, pause: INDEX_PAUSE_MIN }
    }

    fn is_awaited(&self) -> bool {
        self.asked.values().any(|(_, awaited)| awaited.is_some())
    }

    fn ask_next(
        &mut self,
        (now, query): (Now, u64),
        (late, inflow): (&mut BTreeSet<ServerId>, &mut Inflow),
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
            Request::Index { query, regions: self.regions.clone(), lookup: self.lookup.clone() };
        self.asked.insert(server, (history(&server).0 + 1, servers.send(server, &request)));
        self.again = match self.is_bulky {
            true => inflow.on_asked(now.steady, (query, server), self.regions.len()),
            false => now.steady + inflow.hedge(),
        };
    }

    /// Leaked keys can certify anything for a changed roster, so an honest replica must send its header. After
    /// a change in a pause, no other has the last tick.
    fn believes(&mut self, server: ServerId, header: &Hashed<Header>, world: &World) -> bool {
        let (edition, region) = (world.edition(), header.region);
        if edition.roster_age(region, header.edition) == RosterAge::Present {
            return true;
        }
        self.witnessed.insert((region, server), header.hash());
        let sent = edition.group(region).iter().filter_map(|it| self.witnessed.get(&(region, *it)));
        sent.filter(|hash| **hash == header.hash()).count() > world.f()
    }

    /// Drops and returns each region that has had its final answer.
    fn take(
        &mut self,
        (now, server): (Now, ServerId),
        Excerpts(excerpts): Excerpts,
        goal: &mut Goal,
        servers: &mut Servers,
    ) -> Vec<RegionId> {
        let mut done = Vec::new();
        for excerpt in excerpts.iter().take(SIBLINGS_MAX) {
            let region = excerpt.region();
            if !self.regions.contains(&region)
                || !self.believes(server, &excerpt.commit.header, servers.world())
            {
                continue;
            }
            let answer =
                match servers.verifier().excerpt((&self.lookup, goal.known(region)), excerpt) {
                    Ok(answer) => answer.into_inner(),
                    Err(why) => {
                        servers.refuse(now, server, why);
                        break;
                    }
                };
            if goal.note(region, answer) {
                self.regions.retain(|it| *it != region);
                done.push(region);
            }
        }
        done
    }
}
