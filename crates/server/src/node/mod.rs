//! The server's state machine. Its rhythm is the flush: let every replica have its turn, then make
//! all their votes durable with one sync, seal them with one signature, and send one frame to each
//! peer.
//!
//! Frames come in through `peers` and `clients`, and reach the replicas through `turns`.

mod clients;
mod convictions;
mod past;
mod peers;
mod postdated;
mod serials;
mod turns;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
};

use baton_group::{
    Builder, Effect, Envelope, Fence, Member, Path, Peers, Pledges, RelayLimit, Replica,
};
use baton_protocol::*;
use baton_region::Rules;
use postdated::Postdated;
use serials::Serials;

use crate::{
    Disk, Job, Machine, ServerError,
    backfill::Backfill,
    followers::Followers,
    post::Post,
    rate_limits::RateLimits,
    store::{Store, server_with},
};

/// What is logged without a vote to hurry it is flushed when there is this much, or with a pulse.
const UNFLUSHED_BYTES_MAX: usize = 4 << 20;

pub struct Config {
    pub world: Arc<World>,
    pub key: SecretKey,
    pub rules: Arc<dyn Rules>,
    pub disk: Arc<dyn Disk>,
    /// Random, and never the same for two starts.
    pub entropy: [u8; 32],
    /// Usually [`SEGMENT_BYTES`](crate::SEGMENT_BYTES).
    pub segment_bytes: u64,
}

struct Hosted {
    replica: Replica,
    /// When it next needs a turn.
    alarm: Moment,
}

pub struct Node {
    world: Arc<World>,
    me: ServerId,
    key: SecretKey,
    replicas: BTreeMap<RegionId, Hosted>,
    store: Store,
    serials: Serials,
    verifier: Verifier,
    /// How many signatures had been checked at the end of the last step.
    checks_at_step: u64,
    /// Our mates, and the servers of our regions' neighbours. No other has anything to tell us.
    contacts: BTreeSet<ServerId>,
    peers: Peers,
    post: Post,
    followers: Followers,
    backfill: Backfill,
    postdated: Postdated,
    limits: RateLimits,
    relays: RelayLimit,
    effects: Vec<Effect>,
    /// From one of our replicas to another.
    local: VecDeque<Envelope>,
    /// Claims that are logged, and wait for the flush.
    unsealed: Vec<Claim>,
    /// Some of them may not be signed until the log is on disk.
    must_sync: bool,
    /// The shell has had its chance to send what need not wait for the coming sync.
    yielded: bool,
    next_pulse: Moment,
    serial_at_pulse: u64,
    /// Since when we have had work to do, or from when we will.
    needed: Moment,
    entropy: Hash,
    paths: BTreeMap<Path, u64>,
}

/// For the replay of our own log, when nobody is listening.
struct Nowhere;

impl Outlet for Nowhere {
    fn send(&mut self, _: Link, _: &[u8]) {}
    fn backlog(&self, _: Link) -> usize {
        0
    }
}

fn contacts_of(world: &World, me: ServerId) -> BTreeSet<ServerId> {
    let near = |region| world.neighbours(region).iter().copied().chain([region]);
    let servers = world.hosted_by(me).flat_map(near).flat_map(|it| &world.region(it).servers);
    servers.copied().filter(|server| *server != me).collect()
}

/// Apart from the nonces, which are published.
fn salt_from(entropy: &[u8; 32]) -> u64 {
    let key = blake3::derive_key("baton table salt, version 1", entropy);
    u64::from_le_bytes(key.as_chunks().0[0])
}

impl Node {
    /// Reads the disk, and brings every replica back to where the log left it.
    pub fn start(config: Config, now: Now) -> Result<Self, ServerError> {
        let Config { world, key, rules, disk, entropy, segment_bytes } = config;
        let me = server_with(&world, &key)?;
        let (store, mut pledges) = Store::open(world.clone(), &key, disk, segment_bytes)?;
        let regions: Vec<_> = world.hosted_by(me).collect();

        let blank = regions.iter().all(|region| store.fence(*region) == Fence::Forgotten);
        let contacts = contacts_of(&world, me);
        let mut peers = Peers::new(world.mates_of(me));
        store.convictions().flat_map(|(liars, _)| liars).for_each(|liar| _ = peers.convict(*liar));
        let mut node = Self {
            replicas: BTreeMap::new(),
            serials: Serials::new(store.serial(), blank, now),
            serial_at_pulse: 0,
            store,
            verifier: Verifier::new(world.clone()),
            checks_at_step: 0,
            limits: RateLimits::new(&world, me, &Vec::from_iter(contacts.iter().copied())),
            contacts,
            peers,
            post: Post::default(),
            followers: Followers::default(),
            backfill: Backfill::default(),
            postdated: Postdated::new(&world.limits),
            relays: RelayLimit::default(),
            effects: Vec::new(),
            local: VecDeque::new(),
            unsealed: Vec::new(),
            must_sync: false,
            yielded: false,
            next_pulse: now.steady,
            needed: Moment::NEVER,
            entropy: Hash(entropy),
            paths: BTreeMap::new(),
            world: world.clone(),
            me,
            key,
        };
        for region in regions {
            let member = Member::new(world.clone(), rules.clone(), region, me, salt_from(&entropy));
            let pledges = pledges.remove(&region).unwrap_or_default();
            node.host(now, region, member.expect("we host the region"), pledges);
        }
        node.paths.clear();
        Ok(node)
    }

    fn host(&mut self, now: Now, region: RegionId, member: Member, pledges: Pledges) {
        let replica =
            Replica::new(member, now, self.store.fence(region), pledges, self.fresh_nonce());
        self.replicas.insert(region, Hosted { replica, alarm: now.steady });
        let Some(checkpoint) = self.store.load_checkpoint(region) else { return };
        let restored = self.with_replica(region, now.steady, &mut Nowhere, |replica, context| {
            replica.restore(context, &checkpoint)
        });
        if let Some(Err(why)) = restored {
            tracing::error!(%region, %why, "a checkpoint is unsound");
        }
    }

    pub fn build_blocks_with(&mut self, builder: Builder) {
        for hosted in self.replicas.values_mut() {
            hosted.replica.build_blocks_with(builder.clone());
        }
    }

    fn fresh_nonce(&mut self) -> Hash {
        self.entropy = Hash(*blake3::hash(&self.entropy.0).as_bytes());
        Hash(blake3::derive_key("baton rejoin nonce, version 1", &self.entropy.0))
    }

    pub fn status(&self) -> ServerStatus {
        ServerStatus {
            server: self.me,
            replicas: self.replicas.values().map(|hosted| hosted.replica.status()).collect(),
            evidence: self.store.evidence().cloned().collect(),
        }
    }

    /// The memory taken by what others have sent and no quorum has yet accepted.
    pub fn held_bytes(&self) -> usize {
        let replicas = self.replicas.values().map(|hosted| hosted.replica.held_bytes());
        replicas.sum::<usize>() + self.postdated.held_bytes()
    }

    /// How often each of the rarer paths has been taken since the start.
    pub fn paths(&self) -> &BTreeMap<Path, u64> {
        &self.paths
    }

    /// The only place where the server signs, and it syncs first if any claim needs that. The
    /// serial is always that of the last sync, so no peer can show us one that the disk lacks.
    fn flush(&mut self, now: Moment, out: &mut dyn Outlet) -> Result<(), ServerError> {
        if mem::take(&mut self.must_sync) {
            self.store.flush(self.serials.next())?;
        }
        let (serial, claims) = (self.store.serial(), mem::take(&mut self.unsealed));
        let leaves: Vec<_> = claims.iter().map(Hashable::hash).collect();
        let seals = Seal::all(&self.key, self.world.id(), serial, &leaves);
        if let Some((seal, leaf)) = seals.first().zip(leaves.first()) {
            self.verifier.remember(Party::Server(self.me), seal.stamp(*leaf));
        }
        for (claim, seal) in claims.into_iter().zip(seals) {
            self.with_replica(claim.region, now, out, |replica, context| {
                replica.on_sealed(context, claim, seal)
            });
        }
        Ok(())
    }
}

impl Machine for Node {
    fn peers(&self) -> Vec<ServerId> {
        self.contacts.iter().copied().collect()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        self.needed = self.needed.min(now.steady);
        match event {
            LinkEvent::Frame(Link::Server(from), frame) => {
                self.on_peer_frame(now, from, &frame, out)
            }
            LinkEvent::Frame(Link::Client { agency, connection }, frame) => {
                self.on_request(now.steady, (agency, connection), &frame, out)
            }
            LinkEvent::Up(Link::Server(server)) => {
                self.pulse(now, server);
                self.remind_of_liars(server, out);
            }
            LinkEvent::Up(Link::Client { .. }) => {}
            LinkEvent::Down(Link::Server(server)) => self.on_peer_down(server),
            LinkEvent::Down(client) => self.followers.forget(client),
        }
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        self.peers.note_lag(now.steady, now.steady - self.needed);
        let mut must_flush = self.store.unflushed_bytes() >= UNFLUSHED_BYTES_MAX;
        if now.steady >= self.next_pulse {
            self.store.collect_jobs()?;
            self.store.age(now.steady);
            self.pulse_all(now);
            let idle =
                mem::replace(&mut self.serial_at_pulse, self.store.serial()) == self.store.serial();
            must_flush |= idle && self.store.unflushed_bytes() > 0;
        }
        self.take_postdated(now.steady, out);
        let alarm = self.take_turns(now.steady, out).min(self.postdated.next_due());
        let tip = |region| self.replicas[&region].replica.tip().map_or(Tick(0), |tip| tip.tick);
        let spurt = self.followers.advance(now.steady, tip, &self.store, &mut self.limits, out);
        self.ask_for_past(now.steady, out);
        self.needed = alarm.min(spurt).min(self.backfill.alarm()).min(self.next_pulse);
        if must_flush || !self.unsealed.is_empty() {
            // One more look at the sockets first: what needs no sync leaves before it, and votes
            // that have come meanwhile share it.
            self.yielded = self.must_sync && !self.yielded && !must_flush;
            self.must_sync |= must_flush;
            if !self.yielded {
                self.flush(now.steady, out)?;
            }
            self.needed = now.steady;
        }
        self.post.send(out);
        let before = mem::replace(&mut self.checks_at_step, self.verifier.checks());
        if self.checks_at_step > before {
            tracing::trace!(target: "poll", signatures = self.checks_at_step - before);
        }
        Ok(self.needed)
    }

    fn take_job(&mut self) -> Option<Job> {
        self.store.take_job()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_start_salts_its_tables_differently() {
        assert_ne!(super::salt_from(&[1; 32]), super::salt_from(&[2; 32]));
    }
}
