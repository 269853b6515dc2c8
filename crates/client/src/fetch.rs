//! Fetching certified checkpoints.
//!
//! All of a region's replicas are asked which they have, so that a liar cannot pass off an old one
//! as the newest. The bytes come from one at a time, which makes it plain whom to blame for them.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Deref,
    sync::Arc,
    time::Duration,
};

use baton_protocol::*;

use crate::{
    Error, Ticket,
    servers::{Connection, Servers},
    snapshot::Part,
};

/// More than a sound region could have; a group that colludes can certify any size.
const CHECKPOINT_BYTES_MAX: u64 = 4 << 30;
/// Downloads share the network, so each is slower, and looks more like silence, the more there are.
const DOWNLOADS_MAX: usize = 8;
/// How long to wait for a quorum's offers before making do with fewer, or asking again.
const OFFER_TIME: Duration = Duration::from_millis(500);
/// How long a replica has for a chunk at first, and how many bytes earn it another microsecond.
/// Each failure doubles the time, so that a slow network only costs a few attempts.
const CHUNK_TIME: Duration = Duration::from_millis(500);
const BYTES_PER_US: u64 = 2;
const DOUBLINGS_MAX: u32 = 6;

/// A region's state, checked against a certified header or against the world's genesis.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedCheckpoint {
    offer: Offer,
    bytes: Vec<u8>,
    state: Checkpoint,
}

impl VerifiedCheckpoint {
    /// `None` unless the bytes are the genesis that the world names for the region.
    pub fn genesis(world: &World, region: RegionId, bytes: Vec<u8>) -> Option<Self> {
        let id = world.regions.get(region.index())?.genesis;
        let state = decode(&bytes).ok().filter(|_| id.names(&bytes))?;
        Some(Self { offer: Offer { id, proof: None }, bytes, state })
    }

    pub fn id(&self) -> CheckpointId {
        self.offer.id
    }

    /// A commit whose header names it; `None` for genesis.
    pub fn proof(&self) -> Option<&Arc<Commit>> {
        self.offer.proof.as_ref()
    }

    /// As it was served.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn into_state(self) -> Checkpoint {
        self.state
    }
}

impl Deref for VerifiedCheckpoint {
    type Target = Checkpoint;
    fn deref(&self) -> &Checkpoint {
        &self.state
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Orderer {
    Caller(Ticket),
    Snapshot(Part),
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Offer {
    id: CheckpointId,
    proof: Option<Arc<Commit>>,
}

struct Download {
    server: ServerId,
    offer: Offer,
    bytes: Vec<u8>,
    asked: Option<Connection>,
    deadline: Moment,
}

struct Fetch {
    region: RegionId,
    orderer: Orderer,
    at_most: Tick,
    deadline: Moment,
    /// When the present round of asking began.
    round: Option<Moment>,
    asked: BTreeMap<ServerId, Option<Connection>>,
    answers: BTreeMap<ServerId, Result<Offer, Unavailable>>,
    download: Option<Download>,
    failures: u32,
    result: Option<Result<VerifiedCheckpoint, Error>>,
}

/// Answers do not say which request they are for, so a region's fetches take turns.
#[derive(Default)]
pub(crate) struct Fetches(BTreeMap<RegionId, VecDeque<Fetch>>);

impl Fetches {
    pub fn add(&mut self, region: RegionId, orderer: Orderer, at_most: Tick, deadline: Moment) {
        self.0.entry(region).or_default().push_back(Fetch {
            region,
            orderer,
            at_most,
            deadline,
            round: None,
            asked: BTreeMap::new(),
            answers: BTreeMap::new(),
            download: None,
            failures: 0,
            result: None,
        });
    }

    pub fn remove(&mut self, region: RegionId, orderer: Orderer) {
        if let Some(queue) = self.0.get_mut(&region) {
            queue.retain(|fetch| fetch.orderer != orderer);
        }
    }

    fn current(&mut self, region: RegionId) -> Option<&mut Fetch> {
        self.0.get_mut(&region)?.front_mut().filter(|fetch| fetch.result.is_none())
    }

    pub fn on_offer(
        &mut self,
        now: Now,
        server: ServerId,
        region: RegionId,
        proof: Option<Arc<Commit>>,
        servers: &mut Servers,
    ) {
        let Some(fetch) = self.current(region).filter(|fetch| fetch.awaits(server)) else { return };
        let mut id = servers.world().region(region).genesis;
        if let Some(commit) = &proof {
            if commit.header.region != region || servers.verifier().commit(commit).is_err() {
                return servers.shun(now, server, &"a checkpoint's proof is false");
            }
            id = commit.header.checkpoint;
        }
        if id.tick <= fetch.at_most && id.size <= CHECKPOINT_BYTES_MAX {
            fetch.answers.insert(server, Ok(Offer { id, proof }));
        }
    }

    pub fn on_unavailable(&mut self, server: ServerId, region: RegionId, why: Unavailable) {
        let Some(fetch) = self.current(region) else { return };
        let was_serving = fetch.download.take_if(|download| download.server == server).is_some();
        if was_serving || fetch.awaits(server) {
            fetch.answers.insert(server, Err(why));
        }
    }

    pub fn on_chunk(&mut self, now: Now, server: ServerId, chunk: Chunk, servers: &mut Servers) {
        let region = chunk.request.region;
        let Some(fetch) = self.current(region) else { return };
        let patience = 1 << fetch.failures.min(DOUBLINGS_MAX);
        let is_next = |d: &&mut Download| d.server == server && d.request(region) == chunk.request;
        let Some(download) = fetch.download.as_mut().filter(is_next) else { return };
        let (size, missing) = (chunk.bytes.len() as u64, download.missing());
        if size == 0 || size > missing {
            return servers.shun(now, server, &"a chunk has the wrong size");
        }
        download.bytes.extend_from_slice(&chunk.bytes);
        download.asked = None;
        let earned = Duration::from_micros(size / BYTES_PER_US) * patience;
        download.deadline = (download.deadline + earned).min(now.steady + CHUNK_TIME * patience);
        if let Some(Download { offer, bytes, .. }) = fetch.download.take_if(|d| d.missing() == 0) {
            if offer.id.names(&bytes) {
                let inconsistent = Error::Inconsistent { region, tick: offer.id.tick };
                let state = decode(&bytes).ok().filter(|s: &Checkpoint| s.region == region);
                let checkpoint = state.map(|state| VerifiedCheckpoint { offer, bytes, state });
                fetch.result = Some(checkpoint.ok_or(inconsistent));
            } else {
                fetch.answers.remove(&server);
                servers.shun(now, server, &"a checkpoint is not the one that was certified");
            }
        }
    }

    pub fn finished(
        &mut self,
        now: Now,
        world: &World,
    ) -> Vec<(Orderer, Result<VerifiedCheckpoint, Error>)> {
        let mut finished = Vec::new();
        self.0.retain(|region, queue| {
            queue.retain_mut(|fetch| {
                let is_late = now.steady >= fetch.deadline;
                let timeout = || is_late.then(|| Error::TimedOut(vec![*region]));
                let failure = || fetch.trimmed(world).or_else(timeout).map(Err);
                let failure = fetch.result.is_none().then(failure).flatten();
                let Some(result) = fetch.result.take().or(failure) else { return true };
                finished.push((fetch.orderer, result));
                false
            });
            !queue.is_empty()
        });
        finished
    }

    pub fn step(&mut self, now: Now, servers: &mut Servers) -> Moment {
        let mut wake = self.0.values().flatten().map(|f| f.deadline).fold(Moment::NEVER, Ord::min);
        let mut fetches: Vec<_> = self.0.values_mut().filter_map(VecDeque::front_mut).collect();
        fetches.iter_mut().for_each(|fetch| fetch.drop_bad_download(now, servers));
        let mut downloads = fetches.iter().filter(|fetch| fetch.download.is_some()).count();
        for fetch in fetches {
            if fetch.download.is_none() {
                wake = wake.min(fetch.gather_offers(now, downloads < DOWNLOADS_MAX, servers));
                downloads += usize::from(fetch.download.is_some());
            }
            if let Some(download) = &mut fetch.download {
                let request = Request::Chunk(download.request(fetch.region));
                servers.ask_once(download.server, &mut download.asked, || request);
                wake = wake.min(download.deadline);
            }
        }
        wake
    }
}

impl Download {
    fn request(&self, region: RegionId) -> ChunkRequest {
        ChunkRequest { region, height: self.offer.id.height, offset: self.bytes.len() as u64 }
    }

    fn missing(&self) -> u64 {
        self.offer.id.size - self.bytes.len() as u64
    }
}

impl Fetch {
    fn awaits(&self, server: ServerId) -> bool {
        self.asked.get(&server).is_some_and(Option::is_some) && !self.answers.contains_key(&server)
    }

    /// As for blocks, it takes a quorum to say that the past is gone. The others' word is no
    /// help then: they may be liars.
    fn trimmed(&self, world: &World) -> Option<Error> {
        let gone = self.answers.values().filter_map(|answer| match answer {
            Err(Unavailable::Trimmed { oldest }) if *oldest > self.at_most => Some(*oldest),
            _ => None,
        });
        let oldest = gone.clone().min().filter(|_| gone.count() >= world.quorum())?;
        Some(Error::Trimmed { region: self.region, oldest })
    }

    fn drop_bad_download(&mut self, now: Now, servers: &Servers) {
        let is_bad = |d: &mut Download| now.steady >= d.deadline || servers.is_lost(now, d.server);
        if let Some(download) = self.download.take_if(is_bad) {
            self.answers.insert(download.server, Err(Unavailable::CatchingUp));
            self.failures += 1;
        }
    }

    /// Asks the group, and starts a download once enough have answered and there is room.
    fn gather_offers(&mut self, now: Now, has_room: bool, servers: &mut Servers) -> Moment {
        let (region, at_most, world) = (self.region, self.at_most, servers.world().clone());
        let group = &world.region(region).servers;
        servers.want_group(now, region);
        self.answers.retain(|server, answer| answer.is_err() || !servers.is_lost(now, *server));
        let offers = || self.answers.iter().filter_map(|(by, a)| Some((*by, a.as_ref().ok()?)));
        let newest = offers().map(|(_, offer)| offer).max_by_key(|offer| offer.id.height).cloned();
        let is_heard = |s: &ServerId| self.answers.contains_key(s) || servers.is_lost(now, *s);
        let is_over = self.round.is_some_and(|since| now.steady >= since + OFFER_TIME);
        let is_enough = offers().count() >= world.quorum() || group.iter().all(is_heard);
        if let Some(offer) = newest.filter(|_| is_enough || is_over) {
            let has_it = |server| offers().any(|(by, o)| by == server && o.id == offer.id);
            if let Some(server) = servers.choose(now, region, true, has_it).filter(|_| has_room) {
                let deadline = now.steady + CHUNK_TIME * (1 << self.failures.min(DOUBLINGS_MAX));
                self.download =
                    Some(Download { server, offer, bytes: Vec::new(), asked: None, deadline });
            }
            return Moment::NEVER;
        }
        if is_over {
            self.asked.clear();
            self.answers.clear();
            self.round = None;
        }
        for server in group {
            let asked = self.asked.entry(*server).or_default();
            servers.ask_once(*server, asked, || Request::FindCheckpoint { region, at_most });
        }
        *self.round.get_or_insert(now.steady) + OFFER_TIME
    }
}
