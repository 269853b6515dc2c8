//! The least that a replica needs of a server, and a record of all that the replica did.

use std::{collections::BTreeMap, mem, sync::Arc};

use baton_protocol::testing::Fixture;
use baton_region::StandardRules;

use super::*;

/// A log and checkpoints. Each signature syncs the log, and a crash loses what came after that.
#[derive(Clone, Default)]
pub struct Disk {
    pub log: Vec<LogRecord>,
    synced: usize,
    checkpoints: BTreeMap<Height, Vec<u8>>,
    /// The checkpoint that a restart begins from.
    base: Height,
}

impl Disk {
    pub fn at_genesis(fixture: &Fixture) -> Self {
        let checkpoints = [(Height(0), fixture.genesis[HOME.index()].clone())].into();
        Self {
            log: vec![LogRecord::Fence(Fence::Above(Height(0)))],
            synced: 1,
            checkpoints,
            base: Height(0),
        }
    }

    pub fn sync(&mut self) {
        self.synced = self.log.len();
    }

    /// Forgets the blocks up to the newest checkpoint.
    pub fn trim(&mut self) {
        self.base = *self.checkpoints.keys().next_back().unwrap();
        let is_old = |decided: &Decided| decided.commit.header.height <= self.base;
        self.log.retain(|it| !matches!(it, LogRecord::Commit { decided, .. } if is_old(decided)));
        self.sync();
    }

    pub fn commits(&self) -> impl DoubleEndedIterator<Item = &Decided> {
        self.log.iter().filter_map(|record| match record {
            LogRecord::Commit { decided, .. } => Some(decided),
            _ => None,
        })
    }

    fn fence(&self) -> Fence {
        let newest = self.log.iter().rev().find_map(|record| match record {
            LogRecord::Fence(fence) => Some(*fence),
            _ => None,
        });
        newest.unwrap_or(Fence::Forgotten)
    }
}

impl History for Disk {
    fn decided(&self, _: RegionId, height: Height) -> Option<Decided> {
        self.commits().rfind(|decided| decided.commit.header.height == height).cloned()
    }

    fn height_at(&self, _: RegionId, tick: Tick) -> Option<Height> {
        let mut headers = self.commits().map(|decided| &decided.commit.header);
        Some(headers.find(|it| (it.first_tick..=it.last_tick).contains(&tick))?.height)
    }

    fn written_proof(&self, _: RegionId) -> Option<Arc<Commit>> {
        let mut commits = self.commits().map(|decided| &decided.commit);
        commits.rfind(|it| self.checkpoints.contains_key(&it.header.checkpoint.height)).cloned()
    }

    fn chunk(&self, request: ChunkRequest) -> Option<Chunk> {
        Some(wire::chunk(request.height.0, self.checkpoints.get(&request.height)?))
    }
}

pub struct Server {
    pub id: ServerId,
    pub replica: Solo,
    pub peers: Peers,
    pub disk: Disk,
    /// What it has done since it started.
    pub signed: Vec<Vote>,
    pub signed_without_sync: Vec<Vote>,
    pub sent: Vec<Letter>,
    pub convicted: Vec<ServerId>,
    pub crossings: Vec<baton_group::Crossings>,
    paths: Vec<Path>,
    fixture: &'static Fixture,
    pub verifier: Verifier,
    /// Checks what the replica sends.
    auditor: Verifier,
    forward_limit: ForwardLimit,
    /// What it has sent that the network has yet to take, and when it next needs a turn.
    pub(super) outbox: Vec<Letter>,
    pub(super) alarm: Moment,
    unsealed: Vec<Vote>,
}

impl Server {
    /// Starts on whatever the disk had synced.
    pub(super) fn start(fixture: &'static Fixture, id: ServerId, mut disk: Disk, now: Now) -> Self {
        disk.log.truncate(disk.synced);
        let mut logged_votes = LoggedVotes::default();
        disk.log.iter().for_each(|record| logged_votes.note(record));
        let world = fixture.world.clone();
        let member = Member::new(world.clone(), Arc::new(StandardRules), HOME, id, 0).unwrap();
        let nonce = Hash::of(Domain::Root, &(id, now.steady.0));
        let mut replica = Replica::new(member, disk.fence(), logged_votes, nonce);
        let (peers, mut verifier) =
            (Peers::new(world.edition().mates_of(id)), Verifier::new(world.clone()));
        let (mut forward_limit, mut effects) = (ForwardLimit::default(), Vec::new());
        if let Some(checkpoint) = disk.checkpoints.get(&disk.base) {
            let context = Context {
                now: now.steady,
                verifier: &mut verifier,
                peers: &peers,
                forward_limit: &mut forward_limit,
                history: &disk,
                effects: &mut effects,
            };
            replica.restore(now, context, checkpoint).unwrap();
        }
        let mut server = Self {
            id,
            replica: Solo::new(replica, now),
            peers,
            disk,
            signed: Vec::new(),
            signed_without_sync: Vec::new(),
            sent: Vec::new(),
            convicted: Vec::new(),
            crossings: Vec::new(),
            paths: Vec::new(),
            fixture,
            verifier,
            auditor: Verifier::new(world),
            forward_limit,
            outbox: Vec::new(),
            alarm: now.steady,
            unsealed: Vec::new(),
        };
        effects.into_iter().for_each(|effect| server.carry_out(effect));
        server
    }

    /// Calls the replica, and carries out what it asks for, except for signing.
    pub fn call<T>(&mut self, now: Moment, call: impl FnOnce(&mut Solo, Context) -> T) -> T {
        let (Self { replica, verifier, peers, forward_limit, disk, .. }, mut effects) =
            (&mut *self, Vec::new());
        let result = call(
            replica,
            Context { now, verifier, peers, forward_limit, history: disk, effects: &mut effects },
        );
        effects.into_iter().for_each(|effect| self.carry_out(effect));
        self.alarm = now;
        result
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Send(recipients, Envelope { region, message }) => {
                self.check_proof(&message);
                for to in recipients {
                    let letter = Letter { from: self.id, to, region, message: message.clone() };
                    self.sent.push(letter.clone());
                    self.outbox.extend((region == HOME).then_some(letter));
                }
            }
            Effect::Log(_, record) => {
                if let LogRecord::Lock { block, polka: certificate } = &record {
                    self.check_proof(&polka(block, Certificate::clone(certificate)));
                }
                self.disk.log.push(record)
            }
            Effect::Sign(vote) => {
                let records = [LogRecord::Vote(vote), LogRecord::PrevoteAhead(vote)];
                let is_logged = self.disk.log.iter().rev().any(|it| records.contains(it));
                assert!(is_logged || vote.kind == VoteKind::Accusation, "{vote:?} is not logged");
                self.disk.sync();
                self.unsealed.push(vote);
            }
            Effect::SignAtOnce(vote) => {
                assert!(matches!(vote.kind, VoteKind::Proposal { .. }), "{vote:?} needs a sync");
                self.signed_without_sync.push(vote);
                self.unsealed.push(vote);
            }
            Effect::Capture(capture) => {
                self.disk.checkpoints.insert(capture.height(), capture.encode().1);
            }
            Effect::Install { proof, bytes, .. } => {
                self.disk.base = proof.map_or(Height(0), |proof| proof.header.checkpoint.height);
                self.disk.checkpoints.insert(self.disk.base, bytes);
            }
            Effect::Convict(_, servers) => {
                servers.iter().for_each(|server| _ = self.peers.convict(*server));
                self.convicted.extend(servers);
            }
            Effect::Took(path) => self.paths.push(path),
            Effect::Crossed(crossings) => self.crossings.push(crossings),
        }
    }

    /// Whoever is sent a false proof would ignore this server for it.
    fn check_proof(&mut self, message: &Message) {
        let auditor = &mut self.auditor;
        let checked = match message {
            Message::Vote(signed) => auditor.vote(signed),
            Message::Polka {
                edition,
                height,
                value,
                certificate: Certificate { round, seals, .. },
            } => {
                let (kind, value) = (VoteKind::Prevote, Some(*value));
                let vote = Vote {
                    edition: *edition,
                    region: HOME,
                    height: *height,
                    round: *round,
                    kind,
                    value,
                };
                auditor.quorum(&vote, seals)
            }
            Message::Head { commit: Some(commit), .. } => auditor.commit(commit),
            Message::Evidence(evidence) => evidence.verify(auditor).map(drop),
            other => wire::slice_in(other).map_or(Ok(()), |it| auditor.slice(it).map(drop)),
        };
        assert_eq!(checked, Ok(()), "{message:?}");
    }

    /// Gives the replica a turn, and returns the votes that were then signed.
    pub(super) fn step(&mut self, now: Moment) -> Vec<Vote> {
        self.alarm = self.call(now, Solo::advance);
        let votes = mem::take(&mut self.unsealed);
        for vote in &votes {
            let seal = self
                .fixture
                .sign_marked(seat(self.id), *vote, self.replica.fence().doubts(vote))
                .seal;
            self.call(now, |replica, context| replica.on_sealed(context, *vote, seal));
        }
        self.signed.extend(&votes);
        votes
    }

    pub fn height(&self) -> u32 {
        self.replica.status().height.0
    }

    /// Whether this is the newest block that it has committed.
    pub fn stands_on(&self, block: &Block) -> bool {
        self.replica.tip().is_some_and(|tip| tip.hash == block.header.hash())
    }

    pub fn leader(&self) -> ServerId {
        ServerId(self.replica.status().leader.0.into())
    }

    pub fn has_signed(&self, vote: Vote) -> bool {
        self.signed.contains(&vote)
    }

    pub fn has_complained(&self) -> bool {
        self.took(Path::Complained) > 0
    }

    pub fn took(&self, path: Path) -> usize {
        self.paths.iter().filter(|taken| **taken == path).count()
    }

    /// What it has sent a server, leaving out the copies for `NORTH`, which its mates host too.
    pub fn told(&self, to: ServerId) -> impl DoubleEndedIterator<Item = &Message> {
        let letters =
            self.sent.iter().filter(move |letter| letter.to == to && letter.region != NORTH);
        letters.map(|letter| &letter.message)
    }

    pub fn has_sent(&self, vote: Vote) -> bool {
        let own = Message::Vote(self.fixture.sign(seat(self.id), vote));
        self.sent.iter().any(|letter| letter.message == own)
    }

    /// How often it has sent a mate a polka for this block.
    pub fn polkas_sent(&self, to: ServerId, block: &Block) -> usize {
        let is_for = |it: &&Message| matches!(it, Message::Polka { value, .. } if *value == block.header.hash());
        self.told(to).filter(is_for).count()
    }

    /// The inputs of every tick in its log.
    pub fn inputs(&self) -> Vec<TickInputs> {
        self.disk.commits().flat_map(|decided| wire::inputs_of(decided).ticks).collect()
    }
}
