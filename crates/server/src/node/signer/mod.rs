//! The flush: one sync makes all the replicas' new votes durable, and one signature seals them.
//!
//! A quick disk is synced on this thread, because handing the sync over would cost more than it
//! saves. A slow one is synced by a job. The server meanwhile reads votes, commits blocks and sends
//! the precommits that fall due, none of which needs its own disk.

mod sequence_numbers;

use std::mem;

use baton_protocol::*;
pub(super) use sequence_numbers::SequenceNumbers;

use crate::{ServerError, store::Store, tuning::UNFLUSHED_BYTES_MAX};

/// How far [`Signer::flush`] has got.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Flushed {
    /// The sync is put off for one step, and nothing is to be sealed before it.
    Yielded,
    Synced,
    /// No sync was needed, or a job is at work on it.
    Waiting,
}

/// Holds the server's key, and the votes that it has been asked to sign.
pub(super) struct Signer {
    key: SecretKey,
    sequence_numbers: SequenceNumbers,
    entropy: Hash,
    /// They are logged, and wait for a flush to begin.
    logged: Vec<Vote>,
    /// They are in the flush that is under way.
    flushing: Vec<Vote>,
    /// They are on disk, or need not be.
    ready: Vec<Vote>,
    /// When the flush that is under way began.
    flushing_since: Option<Moment>,
    /// For how long it had lasted at the last step.
    seconds_flushing: u32,
    /// Whether the log is to be flushed even if no vote waits for that.
    must_flush: bool,
    /// Whether we have put off the coming flush for one step.
    yielded: bool,
    sequence_at_heartbeat: u64,
}

impl Signer {
    pub fn new(key: SecretKey, sequence_numbers: SequenceNumbers, entropy: [u8; 32]) -> Self {
        Self {
            key,
            sequence_numbers,
            entropy: Hash(entropy),
            logged: Vec::new(),
            flushing: Vec::new(),
            ready: Vec::new(),
            flushing_since: None,
            seconds_flushing: 0,
            must_flush: false,
            yielded: false,
            sequence_at_heartbeat: 0,
        }
    }

    /// The vote has been appended to the log.
    pub fn sign_when_durable(&mut self, vote: Vote) {
        self.logged.push(vote);
    }

    pub fn sign_at_once(&mut self, vote: Vote) {
        self.ready.push(vote);
    }

    /// For statements that are no votes, and so need no log.
    pub fn key(&self) -> &SecretKey {
        &self.key
    }

    pub fn fresh_nonce(&mut self) -> Hash {
        self.entropy = Hash(*blake3::hash(&self.entropy.0).as_bytes());
        Hash(blake3::derive_key("baton rejoin nonce, version 1", &self.entropy.0))
    }

    pub fn next_sequence(&mut self) -> u64 {
        self.sequence_numbers.next()
    }

    /// See [`SequenceNumbers::is_forgotten`].
    pub fn is_forgotten(&self, sequence: u64) -> bool {
        self.sequence_numbers.is_forgotten(sequence)
    }

    /// Takes note of a forgotten sequence number, and returns whether every replica must now forget its
    /// votes. Those that were waiting are then never signed.
    #[must_use]
    pub fn account_for(&mut self, sequence: u64, now: Moment) -> bool {
        let is_news = self.sequence_numbers.account_for(sequence, now);
        if is_news {
            (self.logged, self.flushing, self.ready) = Default::default();
        }
        is_news
    }

    pub fn flushing_since(&self) -> Moment {
        self.flushing_since.unwrap_or(Moment::NEVER)
    }

    pub fn seconds_flushing(&self) -> u32 {
        self.seconds_flushing
    }

    /// Has the log flushed even if no vote waits for that.
    pub fn flush_soon(&mut self) {
        self.must_flush = true;
    }

    /// What no vote has carried to the disk since the last heartbeat gets a flush of its own.
    pub fn on_heartbeat(&mut self, store: &Store) {
        let sequence = store.log.sequence();
        let is_idle = mem::replace(&mut self.sequence_at_heartbeat, sequence) == sequence;
        self.must_flush |= is_idle && store.log.unflushed_bytes() > 0;
    }

    /// Takes the votes as far as they can go without waiting.
    pub fn flush(&mut self, now: Moment, store: &mut Store) -> Result<Flushed, ServerError> {
        // A disk that does not keep up stops the server here, before the log fills its memory.
        let is_full = store.log.unflushed_bytes() >= UNFLUSHED_BYTES_MAX;
        if is_full || !store.log.is_syncing() {
            self.end_flush(store)?;
        }

        self.seconds_flushing = (now - self.flushing_since()).as_secs() as u32;
        self.must_flush |= is_full;
        let is_needed = self.must_flush || !self.logged.is_empty();
        if is_needed && self.flushing_since.is_none() {
            // Put off a sync on this thread for one step, so that the shell looks at the sockets
            // once more. What needs no sync then leaves before it, and votes that have come
            // meanwhile share it.
            let is_slow = store.log.is_slow();
            self.yielded = !(is_slow || self.yielded || self.must_flush);
            if self.yielded {
                return Ok(Flushed::Yielded);
            }
            (self.flushing_since, self.must_flush) = (Some(now), false);
            self.flushing.append(&mut self.logged);
            store.retention.horizons.count_uptime(now);
            store.begin_flush(self.sequence_numbers.next())?;
            if !is_slow {
                self.end_flush(store)?;
                return Ok(Flushed::Synced);
            }
        }
        Ok(Flushed::Waiting)
    }

    fn end_flush(&mut self, store: &mut Store) -> Result<(), ServerError> {
        store.log.end_flush()?;
        self.flushing_since = None;
        self.ready.append(&mut self.flushing);
        Ok(())
    }

    /// Signs the votes that are ready. This is the only place where the server signs any. It signs with
    /// the sequence number of the last sync, so no peer can hold a stamp whose number our disk lacks.
    pub fn seal(
        &mut self,
        (world, me): (&World, ServerId),
        store: &Store,
        verifier: &mut Verifier,
    ) -> Vec<(Vote, Seal)> {
        let votes = mem::take(&mut self.ready);
        let marked = |vote: &Vote| (vote.hash(), store.votes.fence(vote.region).doubts(vote));
        let leaves = Vec::from_iter(votes.iter().map(marked));
        let Some((first, _)) = leaves.first() else { return Vec::new() };
        let seals = Seal::all_marked(&self.key, world.id(), store.log.sequence(), &leaves);
        verifier.remember(Party::Server(me), seals[0].stamp(*first));
        votes.into_iter().zip(seals).collect()
    }
}
