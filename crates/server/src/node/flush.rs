//! The flush: one sync makes all the replicas' new votes durable, and one signature seals them.
//!
//! A quick disk is synced on this thread, because handing the sync over would cost more than it
//! saves. A slow one is synced by a job. The server meanwhile reads votes, commits blocks and sends
//! the precommits that fall due, none of which needs its own disk.

use std::mem;

use baton_protocol::*;

use super::Node;
use crate::{ServerError, tuning::UNFLUSHED_BYTES_MAX};

/// The votes that the replicas have asked us to sign.
#[derive(Default)]
pub(super) struct Unsealed {
    /// They are logged, and wait for a flush to begin.
    pub logged: Vec<Vote>,
    /// They are in the flush that is under way.
    flushing: Vec<Vote>,
    /// They are on disk, or need not be.
    pub ready: Vec<Vote>,
    /// When the flush that is under way began.
    flushing_since: Option<Moment>,
    /// For how long it had lasted at the last step.
    pub seconds_flushing: u32,
    /// Whether the log is to be flushed even if no vote waits for that.
    pub must_flush: bool,
    /// Whether we have put off the coming flush for one step.
    yielded: bool,
}

impl Unsealed {
    pub fn flushing_since(&self) -> Moment {
        self.flushing_since.unwrap_or(Moment::NEVER)
    }

    pub fn forget(&mut self) {
        (self.logged, self.flushing, self.ready) = Default::default();
    }
}

impl Node {
    /// Takes the votes as far as they can go without waiting. Returns whether there is more to do
    /// as soon as the shell has sent what it has.
    pub(super) fn flush(&mut self, now: Moment, out: &mut dyn Outlet) -> Result<bool, ServerError> {
        // A disk that does not keep up stops the server here, before the log fills its memory.
        let is_full = self.store.log.unflushed_bytes() >= UNFLUSHED_BYTES_MAX;
        if is_full || !self.store.log.is_syncing() {
            self.end_flush()?;
        }
        let unsealed = &mut self.unsealed;
        unsealed.seconds_flushing = (now - unsealed.flushing_since()).as_secs() as u32;
        unsealed.must_flush |= is_full;
        let is_needed = unsealed.must_flush || !unsealed.logged.is_empty();
        if is_needed && unsealed.flushing_since.is_none() {
            // Put off a sync on this thread for one step, so that the shell looks at the sockets
            // once more. What needs no sync then leaves before it, and votes that have come
            // meanwhile share it.
            let is_slow = self.store.log.is_slow();
            unsealed.yielded = !(is_slow || unsealed.yielded || unsealed.must_flush);
            if unsealed.yielded {
                return Ok(true);
            }
            (unsealed.flushing_since, unsealed.must_flush) = (Some(now), false);
            unsealed.flushing.append(&mut unsealed.logged);
            self.store.retention.horizons.count_uptime(now);
            self.store.begin_flush(self.sequence_numbers.next())?;
            if !is_slow {
                self.end_flush()?;
                self.seal(now, out);
                return Ok(true);
            }
        }
        Ok(self.seal(now, out))
    }

    fn end_flush(&mut self) -> Result<(), ServerError> {
        self.store.log.end_flush()?;
        self.unsealed.flushing_since = None;
        self.unsealed.ready.append(&mut self.unsealed.flushing);
        Ok(())
    }

    /// Signs the votes that are ready, and returns whether there were any. This is the only place
    /// where the server signs. It signs with the sequence number of the last sync, so no peer can
    /// hold a stamp whose number our disk lacks.
    fn seal(&mut self, now: Moment, out: &mut dyn Outlet) -> bool {
        let votes = mem::take(&mut self.unsealed.ready);
        let marked = |vote: &Vote| (vote.hash(), self.store.votes.fence(vote.region).doubts(vote));
        let leaves = Vec::from_iter(votes.iter().map(marked));
        let Some((first, _)) = leaves.first() else { return false };
        let seals =
            Seal::all_marked(&self.key, self.world.id(), self.store.log.sequence(), &leaves);
        self.verifier.remember(Party::Server(self.me), seals[0].stamp(*first));
        for (vote, seal) in votes.into_iter().zip(seals) {
            if vote.region == COUNCIL {
                self.with_councillor(now, |it, chamber| it.on_sealed(chamber, vote, seal));
                continue;
            }
            self.with_crew(vote.region, now, out, |crew, context| {
                crew.on_sealed(context, vote, seal)
            });
        }
        true
    }
}
