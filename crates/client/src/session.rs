//! The client as a state machine: time and frames in, frames and [`Update`]s out.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_protocol::*;

use crate::{
    commands::Commander,
    error::check_region,
    feed::{Feeds, Owner},
    fetch::{Fetches, Orderer},
    locate::{Finding, Locator, Reach, Seeker},
    servers::Servers,
    snapshot::Snapshots,
    status::Surveys,
    update::Updates,
    *,
};

/// How soon to look again whether the caller has made room for more blocks.
const CONGESTION_CHECK: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub struct Options {
    /// Draw it at random: two sessions of one agency must never share one.
    pub client: ClientId,
    /// How long a command stays valid. At most [`COMMAND_LIFE_TICKS_MAX`].
    pub validity_ticks: u32,
    /// With this many commands unanswered, or answers untaken, [`Session::send`] pushes back.
    pub unresolved_max: usize,
    /// With this many bytes of blocks untaken, streams pause. They miss nothing by it.
    pub untaken_bytes_max: usize,
    /// The most entities whose whereabouts are remembered.
    pub places_max: usize,
    /// Servers to follow first wherever they have a seat, such as the agency's own.
    pub prefer: Vec<ServerId>,
}

impl Options {
    pub fn new(client: ClientId) -> Self {
        Self {
            client,
            validity_ticks: 6_000,
            unresolved_max: 1 << 20,
            untaken_bytes_max: 256 << 20,
            places_max: 1 << 22,
            prefer: Vec::new(),
        }
    }
}

struct Subscription {
    region: RegionId,
    paused: bool,
}

/// A client with no IO, clock or randomness of its own.
///
/// Make requests, pass it link events with [`handle`](Self::handle), then call
/// [`step`](Self::step), and take its [`next_link`](Self::next_link)s and
/// [`next_update`](Self::next_update)s. [`turn`](Self::turn) does that over a real network.
/// It asks servers for nothing, and connects to none, beyond what its requests need.
pub struct Session {
    world: Arc<World>,
    options: Options,
    tickets: u64,
    servers: Servers,
    feeds: Feeds,
    streams: BTreeMap<Ticket, Subscription>,
    congested: bool,
    commander: Commander,
    locator: Locator,
    fetches: Fetches,
    snapshots: Snapshots,
    surveys: Surveys,
    updates: Updates,
}

/// Requests.
impl Session {
    /// `keys` are those of the agencies that it will send commands for; a watcher needs none.
    pub fn new(world: Arc<World>, keys: &[SecretKey], options: Options) -> Result<Self, Error> {
        Ok(Self {
            tickets: 0,
            servers: Servers::new(world.clone(), &options),
            feeds: Feeds::default(),
            streams: BTreeMap::new(),
            congested: false,
            commander: Commander::new(world.clone(), keys, &options)?,
            locator: Locator::default(),
            fetches: Fetches::default(),
            snapshots: Snapshots::default(),
            surveys: Surveys::default(),
            updates: Updates::default(),
            world,
            options,
        })
    }

    pub fn world(&self) -> &Arc<World> {
        &self.world
    }

    /// P4: a [`News::Block`] for every block from the one that holds tick `from` (or from the
    /// newest), in order. It ends only if cancelled, or with [`Error::Trimmed`].
    pub fn follow(&mut self, region: RegionId, from: Option<Tick>) -> Result<Ticket, Error> {
        check_region(&self.world, region)?;
        let ticket = self.ticket();
        self.feeds.add(region, Owner::Stream(ticket), from);
        self.feeds.pause(region, Owner::Stream(ticket), self.congested);
        self.streams.insert(ticket, Subscription { region, paused: false });
        Ok(ticket)
    }

    /// Stops a stream, or lets it go on from where it stopped. Nothing else waits for it.
    pub fn pause(&mut self, ticket: Ticket, paused: bool) {
        if let Some(stream) = self.streams.get_mut(&ticket) {
            stream.paused = paused;
            self.feeds.pause(stream.region, Owner::Stream(ticket), paused || self.congested);
        }
    }

    /// Ends a stream. Blocks that are already among the updates stay there.
    pub fn unfollow(&mut self, ticket: Ticket) {
        if let Some(stream) = self.streams.remove(&ticket) {
            self.feeds.remove(stream.region, Owner::Stream(ticket));
        }
    }

    /// Issues a command. It takes effect at most once, after this agency's earlier commands for
    /// the same entity (or, for a spawn or a closure, region), and gets one [`News::Answer`].
    pub fn send(&mut self, now: Now, agency: AgencyId, order: Order) -> Result<Issued, Error> {
        self.check_room()?;
        self.commander.issue(now, agency, order)
    }

    /// Sends an answered command once more, unchanged, as an attacker might. It gets another
    /// [`News::Answer`], which is a rejection unless the region is broken.
    pub fn replay(&mut self, now: Now, issued: Issued) -> Result<(), Error> {
        self.check_room()?;
        self.commander.replay(now, issued)
    }

    /// Says that an entity was in a region at a tick, which saves a search when it is commanded.
    /// The newest word counts, and blocks that this session receives keep it up to date.
    pub fn hint(&mut self, id: EntityId, region: RegionId, tick: Tick) -> Result<(), Error> {
        check_region(&self.world, region)?;
        self.commander.hint(id, region, tick);
        Ok(())
    }

    /// Commands that have no answer yet.
    pub fn unresolved(&self) -> usize {
        self.commander.unresolved()
    }

    /// Fetches the region's newest checkpoint at or before `at_most`, as a [`News::Checkpoint`].
    /// [`Tick::NEVER`] asks for the newest of all.
    pub fn checkpoint(
        &mut self,
        now: Now,
        region: RegionId,
        at_most: Tick,
        timeout: Duration,
    ) -> Result<Ticket, Error> {
        check_region(&self.world, region)?;
        let ticket = self.ticket();
        self.fetches.add(region, Orderer::Caller(ticket), at_most, now.steady + timeout);
        Ok(ticket)
    }

    /// H6: a [`News::Snapshot`] of these regions at one tick (or the newest that is due), or
    /// [`Error::TimedOut`] with the regions and neighbours that it hangs on.
    pub fn snapshot(
        &mut self,
        now: Now,
        regions: &[RegionId],
        tick: Option<Tick>,
        timeout: Duration,
    ) -> Result<Ticket, Error> {
        regions.iter().try_for_each(|region| check_region(&self.world, *region))?;
        let ticket = self.ticket();
        let tick = tick.unwrap_or_else(|| self.world.tick_at(now.unix_us));
        self.snapshots.add(ticket, regions, tick, now.steady + timeout, &mut self.fetches);
        Ok(ticket)
    }

    /// Asks all servers where an entity is: a [`News::Located`]; [`Error::NotFound`] if a quorum of
    /// every region says that it is not there; or else [`Error::TimedOut`], with the regions in doubt.
    pub fn locate(&mut self, id: EntityId) -> Ticket {
        let ticket = self.ticket();
        self.locator.ask(Seeker::Caller(ticket), id, Reach::Everywhere);
        ticket
    }

    /// A [`News::Status`], once each of these servers has answered or is down, or at the timeout.
    pub fn status(
        &mut self,
        now: Now,
        servers: &[ServerId],
        timeout: Duration,
    ) -> Result<Ticket, Error> {
        if let Some(server) = servers.iter().find(|s| s.index() >= self.world.servers.len()) {
            return Err(Error::NoSuchServer(*server));
        }
        let ticket = self.ticket();
        self.surveys.add(ticket, servers, now.steady + timeout);
        Ok(ticket)
    }

    fn ticket(&mut self) -> Ticket {
        self.tickets += 1;
        Ticket(self.tickets)
    }

    fn check_room(&self) -> Result<(), Error> {
        let held = self.unresolved() + self.updates.len();
        (held < self.options.unresolved_max).then_some(()).ok_or(Error::Backlog)
    }
}

/// Driving it.
impl Session {
    pub fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        if let Some((server, response)) = self.servers.on_event(now, event) {
            self.on_response(now, server, response);
        }
        self.servers.drain_into(out);
    }

    /// Does what is due, and says when to call again. Call it after requests and events, too.
    pub fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Moment {
        let congestion_check =
            if self.check_congestion() { now.steady + CONGESTION_CHECK } else { Moment::NEVER };
        for (orderer, result) in self.fetches.finished(now, &self.world) {
            self.on_checkpoint(now, orderer, result);
        }
        for finding in self.locator.findings(now, &self.servers) {
            self.on_finding(now, finding);
        }
        let Self { servers, feeds, fetches, locator, updates, .. } = self;
        // Each of these may make work for those after it, and for none before.
        let wakes = [
            congestion_check,
            self.snapshots.step(now, feeds, fetches, updates),
            self.commander.step(now, servers, feeds, locator),
            self.surveys.step(now, servers, updates),
            locator.step(now, servers),
            fetches.step(now, servers),
            feeds.step(now, servers),
        ];
        servers.drain_into(out);
        wakes.into_iter().fold(Moment::NEVER, Moment::min)
    }

    /// A server to keep a link to from now on. Each is named once.
    pub fn next_link(&mut self) -> Option<ServerId> {
        self.servers.next_wanted()
    }

    pub fn next_update(&mut self) -> Option<Update> {
        self.updates.pop()
    }

    pub(crate) fn has_updates(&self) -> bool {
        self.updates.len() > 0
    }

    fn on_response(&mut self, now: Now, server: ServerId, response: Response) {
        let servers = &mut self.servers;
        match response {
            Response::Block(block) => self.on_block(now, server, block),
            Response::Checkpoint { region, proof } => {
                self.fetches.on_offer(now, server, region, proof, servers);
            }
            Response::Chunk(chunk) => self.fetches.on_chunk(now, server, chunk, servers),
            Response::Located { query, found, current } => {
                self.locator.on_located(server, query, found, current, &self.world);
            }
            Response::Status(status) => self.surveys.on_status(server, *status, servers.verifier()),
            Response::Unavailable { region, topic: Topic::Checkpoint, why } => {
                self.fetches.on_unavailable(now, server, region, why);
            }
            Response::Unavailable { region, topic: Topic::Blocks, why } => {
                let Some(feed) = self.feeds.of(region) else { return };
                for (owner, oldest) in feed.on_unavailable(now, server, why, servers) {
                    self.on_trimmed(now, owner, region, oldest);
                }
            }
        }
    }

    fn on_block(&mut self, now: Now, server: ServerId, block: CertifiedBlock) {
        let Self { servers, feeds, updates, .. } = self;
        let Some(feed) = feeds.of(block.header().region) else { return };
        if let Some(evidence) = feed.check_for_fork(now, server, &block.commit, servers) {
            updates.push(now, News::Fork(evidence));
        }
        let Some((block, owners)) = feed.on_block(now, server, block, servers) else { return };
        // The caller gets a block before the answers that are in it.
        for owner in &owners {
            match *owner {
                Owner::Stream(ticket) => updates.push(now, News::Block(ticket, block.clone())),
                Owner::Snapshot(part) => self.snapshots.on_block(part, &block, &self.world, feeds),
                Owner::Commands => {}
            }
        }
        self.commander.on_block(now, &block, owners.contains(&Owner::Commands), feeds, updates);
        self.check_congestion();
    }

    fn on_trimmed(&mut self, now: Now, owner: Owner, region: RegionId, oldest: Tick) {
        let error = Error::Trimmed { region, oldest };
        match owner {
            Owner::Stream(ticket) => {
                self.streams.remove(&ticket);
                self.updates.push(now, News::Failed(ticket, error));
            }
            Owner::Commands => self.commander.on_trimmed(now, region, oldest, &mut self.updates),
            Owner::Snapshot(part) => self.snapshots.on_trimmed(part, error, &mut self.fetches),
        }
    }

    fn on_checkpoint(&mut self, now: Now, by: Orderer, result: Result<VerifiedCheckpoint, Error>) {
        match (by, result) {
            (Orderer::Caller(ticket), Ok(checkpoint)) => {
                self.updates.push(now, News::Checkpoint(ticket, Box::new(checkpoint)));
            }
            (Orderer::Caller(ticket), Err(error)) => {
                self.updates.push(now, News::Failed(ticket, error));
            }
            (Orderer::Snapshot(part), result) => {
                self.snapshots.on_checkpoint(part, result, &self.world, &mut self.feeds);
            }
        }
    }

    fn on_finding(&mut self, now: Now, Finding { seeker, id, sighting }: Finding) {
        match (seeker, sighting) {
            (Seeker::Commands, Ok(sighting)) => self.commander.on_sighting(id, sighting),
            (Seeker::Commands, Err(_)) => {}
            (Seeker::Caller(ticket), Ok(sighting)) => {
                self.updates.push(now, News::Located(ticket, sighting));
            }
            (Seeker::Caller(ticket), Err(why)) => {
                self.updates.push(now, News::Failed(ticket, why));
            }
        }
    }

    /// Pauses all streams while the caller is behind, until it has taken half of what waits.
    fn check_congestion(&mut self) -> bool {
        let limit = self.options.untaken_bytes_max / if self.congested { 2 } else { 1 };
        if self.congested != (self.updates.block_bytes() > limit) {
            self.congested = !self.congested;
            for (ticket, stream) in &self.streams {
                let paused = stream.paused || self.congested;
                self.feeds.pause(stream.region, Owner::Stream(*ticket), paused);
            }
        }
        self.congested
    }
}
