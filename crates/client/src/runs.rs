//! Fetching [runs](Run) of old blocks, for a reader that needs their events and not each one's certificate.
//!
//! A run is only a short cut. Whenever it cannot be had, the reader is told so and subscribes instead, and the
//! feed then deals with trimmed history, stalls and changed rosters. So all that a liar can cost is time.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use baton_protocol::*;

use crate::{
    News, Ticket, VerifiedBlock,
    feed::is_recent,
    servers::Servers,
    tuning::{CHUNK_TIME, LONG_TURN, RUNS_MAX},
    update::Updates,
};

struct Job {
    ticket: Ticket,
    region: RegionId,
    from: Tick,
    parent: Option<Hash>,
    /// Each replica that has been asked, and when, until it answers.
    asked: BTreeMap<ServerId, Option<Moment>>,
    /// When to ask another as well.
    again: Moment,
}

impl Job {
    fn awaits(&self, server: ServerId) -> bool {
        self.asked.get(&server).is_some_and(Option::is_some)
    }

    /// Leaked keys can certify anything for a changed roster, and one replica's word is not enough then.
    fn is_met_by(&self, run: &Run, world: &World) -> bool {
        let (first, last) = (run.first(), run.last.header());
        (first.region, last.region) == (self.region, self.region)
            && (first.first_tick..=first.last_tick).contains(&self.from)
            && last.last_tick >= self.from
            && self.parent.is_none_or(|parent| parent == first.parent)
            && world.edition().roster_age(last.region, last.edition) == RosterAge::Present
    }
}

#[derive(Default)]
pub(crate) struct Runs {
    waiting: VecDeque<Job>,
    /// At most [`RUNS_MAX`].
    active: Vec<Job>,
    /// How long each server's last run took. One that was late, short or refused counts as taking all our patience.
    costs: BTreeMap<ServerId, Duration>,
    /// How long the last run took. On a full link all are slow, and to ask others would only fill it further.
    last_cost: Duration,
}

impl Runs {
    pub fn add(&mut self, ticket: Ticket, region: RegionId, from: Tick, parent: Option<Hash>) {
        let (asked, again) = Default::default();
        self.waiting.push_back(Job { ticket, region, from, parent, asked, again });
    }

    fn patience(&self) -> Duration {
        (3 * self.last_cost).clamp(CHUNK_TIME, LONG_TURN)
    }

    pub fn on_answer(
        &mut self,
        (now, server): (Now, ServerId),
        (region, from, packed): (RegionId, Tick, &[u8]),
        servers: &mut Servers,
        updates: &mut Updates,
    ) {
        let is_for = |job: &Job| (job.region, job.from) == (region, from) && job.awaits(server);
        let Some(index) = self.active.iter().position(is_for) else { return };
        let (patience, job) = (self.patience(), &mut self.active[index]);
        let took = now.steady - job.asked.insert(server, None).flatten().unwrap_or(now.steady);
        let run = Run::unpack(servers.world(), packed).ok();
        let run = run.filter(|run| job.is_met_by(run, servers.world()));
        let is_full = run.as_ref().is_some_and(|run| {
            run.blocks().count() >= RUN_BLOCKS_MAX
                || packed.len() >= RUN_BYTES_MAX / 2
                || is_recent(now, run.last.header().last_tick, servers)
        });
        self.costs.insert(server, if is_full { took } else { patience.max(took) });
        if let Some(block) = run.and_then(|run| verify(now, server, run, servers)) {
            self.last_cost = took;
            updates.push(now, News::Run(self.active.remove(index).ticket, Some(Arc::new(block))));
        }
    }

    pub fn step(&mut self, now: Now, servers: &mut Servers, updates: &mut Updates) -> Moment {
        let mut index = 0;
        loop {
            let room = (RUNS_MAX - self.active.len()).min(self.waiting.len());
            self.active.extend(self.waiting.drain(..room));
            if index == self.active.len() {
                return self.active.iter().map(|job| job.again).fold(Moment::NEVER, Moment::min);
            }
            if self.pursue(now, index, servers) {
                index += 1;
            } else {
                updates.push(now, News::Run(self.active.remove(index).ticket, None));
            }
        }
    }

    /// Asks the next replica if it is time. Returns whether there is still hope.
    fn pursue(&mut self, now: Now, index: usize, servers: &mut Servers) -> bool {
        let (patience, job) = (self.patience(), &self.active[index]);
        let is_up = |it: ServerId| servers.connection(it).is_some() && !servers.is_lost(now, it);
        let awaited = job.asked.iter().filter_map(|(it, at)| Some((*it, (*at)?)));
        if now.steady < job.again && awaited.clone().any(|(it, _)| is_up(it)) {
            return true;
        }
        self.costs.extend(awaited.map(|(it, at)| (it, patience.max(now.steady - at))));
        let cost = |server: &ServerId| {
            let open = self.active.iter().filter(|job| job.awaits(*server)).count() as u32;
            let each = self.costs.get(server).copied().unwrap_or_default();
            (servers.is_suspect(now, *server), each * (open + 1), open)
        };
        let (region, from) = (job.region, job.from);
        let untried = servers.ranked(now, region).into_iter();
        let best = untried.filter(|it| is_up(*it) && !job.asked.contains_key(it)).min_by_key(cost);
        let Some(server) = best.filter(|_| !is_recent(now, from, servers)) else { return false };
        servers.send(server, &Request::Run { region, from });
        let job = &mut self.active[index];
        job.asked.insert(server, Some(now.steady));
        job.again = now.steady + patience;
        true
    }
}

fn verify(now: Now, server: ServerId, run: Run, servers: &mut Servers) -> Option<VerifiedBlock> {
    let verified = servers.verifier().run(run);
    let run = verified.inspect_err(|error| servers.refuse(now, server, *error)).ok()?;
    let ticks = run.ticks().inspect_err(|error| servers.shun(now, server, error)).ok()?;
    Some(VerifiedBlock { certified: run.into_last(), ticks })
}
