//! From a quorum's precommits to the next height: the block is committed, and its batches leave.

use std::{mem, sync::Arc};

use baton_protocol::*;
use baton_region::Staged;
use bytes::Bytes;

use super::Chain;
use crate::{agreement::Ballot, courier, forks::Forks, timetable::Weight, turn::Turn, *};

/// A block that we only fetched is news to the neighbours for this long.
const RECENT_TICKS: u32 = 4;

impl Chain {
    /// Takes the highest verified commit that a mate has shown. If it is this height's, the mate
    /// may be the only one to have committed it, and may lie or be gone. But f+1 honest members
    /// have its block on disk, as their lock, and so perhaps do we.
    pub fn hear_certified(&mut self, commit: Option<&Arc<Commit>>, pledges: &Pledges) {
        let Some(commit) = commit.filter(|commit| commit.header.height == self.ballot.height)
        else {
            return;
        };
        self.ballot.certified = Some(commit.clone());
        if let Some((block, _)) = &pledges.lock
            && block.header == commit.header
            && self.ballot.block(commit.header.hash()).is_none()
        {
            self.ballot.keep_block(block.clone(), self.began);
        }
    }

    /// The block that a quorum has precommitted at this height, if we have both.
    pub fn decided(&mut self, turn: &Turn) -> Option<Decided> {
        let claim = self.ballot.decision(turn).filter(|claim| claim.value != self.refuted)?;
        self.assemble(claim.value?);
        let (block, _) = self.ballot.block(claim.value?)?;
        let commit = self.ballot.certified.clone().unwrap_or_else(|| {
            let certificate = Certificate { round: claim.round, seals: self.ballot.seals(&claim) };
            Arc::new(Commit { header: block.header.clone(), certificate })
        });
        Some(Decided { commit, inputs: block.inputs.clone() })
    }

    /// Executes a block on the tip, unless that is done already, and says whether its header is true.
    pub(super) fn execute(&mut self, header: &Hashed<Header>, inputs: &Inputs) -> bool {
        let is_staged = |staged: &Option<Staged>| {
            staged.as_ref().is_some_and(|staged| staged.header == *header)
        };
        if !is_staged(&self.staged) && self.refuted != Some(header.hash()) {
            self.staged = self.region.stage(header.leader, inputs).ok();
            if !is_staged(&self.staged) {
                self.refuted = Some(header.hash());
            }
        }
        is_staged(&self.staged)
    }

    /// Commits the next block, whose certificate and inputs are verified, and returns its changes.
    pub fn commit(&mut self, turn: &mut Turn, decided: &Decided) -> Option<Bytes> {
        let Decided { commit, inputs } = decided;
        if !self.execute(&commit.header, inputs) {
            let Header { region, height, .. } = *commit.header;
            tracing::error!(%region, %height, "a certified block does not follow from our state: the group has forked, or runs other rules");
            return None;
        }
        let changes = self.staged.take()?.changes;
        let committed = self.region.commit();
        let batches =
            inputs.ticks.iter().flat_map(|tick| &tick.batches).map(|(_, batch)| batch.size());
        self.weight = Weight {
            bytes: changes.len() + batches.sum::<usize>(),
            ticks: inputs.ticks.len() as u32,
        };
        self.supply.on_commit(&self.region, inputs);
        self.review_term(turn, commit);
        self.note_laps(turn, commit);
        self.begin_height_after(turn.now, commit);
        if let Some(capture) = committed.checkpoint {
            turn.emit(Effect::Capture(capture));
        }
        // What we fetch from long ago, the others have delivered. A nudge mends it if not.
        let voted_on = self.last_ballot.block(commit.header.hash()).is_some();
        if voted_on || turn.tick_at(turn.now).since(commit.header.last_tick) < RECENT_TICKS {
            for (to, start, _) in committed.sent {
                courier::deliver(turn, &self.region, commit, to, start.count);
            }
            Forks::show(turn, commit);
            self.courier.check_borders();
        }
        // After a failed round the quorum may rest on a liar's precommit, which it can keep from the
        // new leader. That one would then be deposed for not beginning the next height.
        if voted_on && commit.certificate.round > Round(0) {
            turn.tell_group(Message::Head { commit: self.head.clone(), ask: true });
        }
        Some(changes)
    }

    /// A new leader begins its term. One that keeps it answers for a block that we gave up on.
    fn review_term(&mut self, turn: &mut Turn, commit: &Commit) {
        let header = &commit.header;
        if header.leader != self.ballot.leader {
            self.leader_changes += 1;
            self.watch.begin_term(turn.now, header.height);
            self.supply.begin_term(turn.now);
            turn.took(Path::LeaderChanged);
        } else {
            self.watch.on_reelected(commit.certificate.round);
            if self.voting.as_ref().is_some_and(|voting| voting.missed_leader) {
                self.watch
                    .book(turn, turn.now - self.expected(turn, self.began, header.first_tick));
            }
        }
    }

    fn begin_height_after(&mut self, now: Moment, commit: &Arc<Commit>) {
        let next = Ballot::new(commit.header.height.next(), commit.header.leader);
        self.last_ballot = mem::replace(&mut self.ballot, next);
        self.head = Some(commit.clone());
        self.voting = None;
        self.began = now;
        self.assembly = None;
        self.next_want = None;
    }
}
