//! A crew's turn: commit all that is decided, let each replica catch up, and vote if allowed.

use baton_protocol::{Commit, Evidence, Moment, ProofError};

use crate::{
    consensus::{Consensus, Parts},
    courier::Courier,
    effect::Effect,
    member::Member,
    message::{Decided, Message},
    pacemaker::{Lead, Pacemaker},
    patch::Patch,
    replica::{Replica, Witnessed},
    turn::Turn,
};

/// All of a crew that a turn can change. It is a separate struct because the `Turn` borrows the rest.
pub(super) struct State {
    pub patch: Patch,
    pub courier: Courier,
    /// `None` until we know how far every sibling has got.
    pub session: Option<Session>,
    /// Whether a replica may have reached an edition for which our place in the group has yet to be
    /// worked out. That is done between turns.
    pub has_new_edition: bool,
    pub next_inquiry: Moment,
}

/// Our part in deciding blocks. It is at the height of the replicas that are furthest behind.
pub(super) struct Session {
    pub consensus: Consensus,
    pub pacemaker: Pacemaker,
}

impl Session {
    pub fn forget_mates(&mut self, me: &Member, now: Moment) {
        let tip = (self.consensus.height().minus(1), self.consensus.leader());
        self.pacemaker.on_new_mates(me, now, tip);
    }
}

impl State {
    /// Begins a session, if there is none and can be one.
    pub fn convene(&mut self, turn: &mut Turn) {
        if self.session.is_none()
            && let Some(tip) = self.patch.begin_height(turn)
        {
            self.deliver(turn);
            let mut pacemaker = Pacemaker::new(turn.me, turn.now, (tip.height, tip.leader));
            pacemaker.on_crowds(self.patch.crowds(tip.height));
            let restored = self.patch.replicas.iter().filter_map(|it| it.restored).max();
            restored.into_iter().for_each(|restored| pacemaker.on_restart(restored));
            self.session = Some(Session { consensus: Consensus::new(turn, tip), pacemaker });
        }
    }

    /// Ends the session. The next takes up our logged votes, as after a restart.
    pub fn adjourn(&mut self) {
        self.session = None;
        self.patch.replicas.iter_mut().for_each(Replica::count_lock_as_sent);
    }

    pub fn advance(&mut self, turn: &mut Turn) {
        self.patch.stride.begin_turn(turn.now);
        self.take_turn(turn);
        self.courier.dispatcher.advance(turn);
        self.courier.receiver.advance(turn);
        let awaited = self.patch.next_tick();
        self.patch.stride.end_turn(turn, awaited);
    }

    fn take_turn(&mut self, turn: &mut Turn) {
        self.convene(turn);
        // Our mates are waiting for our due precommits. Let the server send them, and do the rest
        // in another turn straight afterwards.
        if let Some(Session { consensus, .. }) = &mut self.session
            && consensus.send_due_precommits(turn)
        {
            if let Some((signed, block)) = consensus.take_untold() {
                self.courier.dispatcher.on_precommit(turn, &self.patch, signed, block);
            }
            return turn.timer.wake_soon();
        }
        while !self.has_new_edition && self.commit_decided(turn) {}
        if self.has_new_edition {
            return turn.timer.wake_soon();
        }
        let consensus = self.session.as_ref().map(|session| &session.consensus);
        let gap = consensus.map(|it| it.gap(turn, &self.patch)).unwrap_or_default();
        for replica in &mut self.patch.replicas {
            replica.tend(turn, gap, |turn, chain, proven| {
                consensus.map(|consensus| consensus.diagnose(turn, chain, proven))
            });
        }
        if let Some(Session { consensus, pacemaker }) = &mut self.session {
            let patch = &mut self.patch;
            assert_eq!(
                Some(consensus.height().minus(1)),
                patch.height(),
                "we vote on the next block"
            );
            patch.await_adoption(turn);
            let Courier { dispatcher, receiver } = &mut self.courier;
            consensus.advance(turn, &mut Parts { patch, pacemaker, arrivals: &receiver.arrivals });
            if let Some((prevote, block)) = consensus.last_prevote(patch) {
                dispatcher.on_prevote(
                    turn,
                    patch,
                    (prevote, prevote.height > consensus.height()),
                    block,
                );
            }
            consensus.hold_to_account(turn, patch, pacemaker);
            pacemaker.measure(turn, patch.next_tick());
        } else if !self.patch.is_whole() {
            self.ask_if_overdue(turn);
        }
    }

    /// With only some of the siblings we follow no votes, so nothing else would show us that the group
    /// has gone on, or that we have left it.
    fn ask_if_overdue(&mut self, turn: &mut Turn) {
        if let Some(tick) = self.patch.running().map(|it| it.chain.next_tick()).min()
            && turn.timetable.is_scheduled(tick)
            && turn.timer.wait_until(turn.timetable.due(tick) + turn.timeouts.retry())
            && turn.timer.wait_to_retry(&mut self.next_inquiry)
        {
            self.patch.ask_for_heads(turn);
        }
    }

    /// Commits each part of the next block that is decided and whole. Returns whether there was any.
    fn commit_decided(&mut self, turn: &mut Turn) -> bool {
        let mut has_committed = false;
        if let Some(Session { consensus, .. }) = &mut self.session {
            consensus.hear_certified(&self.patch);
            let (evidence, decided) = (consensus.hear_early(turn), consensus.decided(&self.patch));
            for evidence in evidence {
                self.on_evidence(turn, 0, Some(evidence)).ok();
            }
            for (index, decided) in decided {
                has_committed |= self.commit(turn, index, decided, true);
            }
        }
        if has_committed {
            self.deliver(turn);
        }
        for index in 0..if has_committed { 0 } else { self.patch.replicas.len() } {
            let Replica { me, state, .. } = &self.patch.replicas[index];
            if let Some(decided) = state.decided_before_restart(turn, me.region) {
                has_committed |= self.commit_missed(turn, index, decided);
            }
        }
        has_committed
    }

    /// Commits one replica's next block, which was decided without us.
    pub fn commit_missed(&mut self, turn: &mut Turn, index: usize, decided: Decided) -> bool {
        let commit = decided.commit.clone();
        let was_held = self.session.as_ref().is_some_and(|it| it.consensus.holds(&commit));
        if !self.commit(turn, index, decided, was_held) {
            return false;
        }
        self.patch.pass_on_batches(turn, index);
        for (index, decided) in self.patch.locked_with(&commit) {
            self.commit(turn, index, decided, true);
        }
        self.deliver(turn);
        self.convene(turn);
        true
    }

    /// Sends the neighbouring chains what the replicas have just committed, or replayed from their logs.
    fn deliver(&mut self, turn: &mut Turn) {
        self.courier.dispatcher.send_certified(turn, &mut self.patch);
    }

    fn commit(&mut self, turn: &mut Turn, index: usize, decided: Decided, was_held: bool) -> bool {
        let (me, commit) = (turn.me, decided.commit.clone());
        self.session.iter_mut().for_each(|it| it.consensus.check_size(me, index, &decided));
        let consensus = self.session.as_ref().map(|session| &session.consensus);
        let has_voted = &|mate| consensus.is_some_and(|it| it.has_voted(me, mate));
        let replica = &mut self.patch.replicas[index];
        if !replica
            .with(turn, |it, turn| it.commit(turn, decided, Witnessed { was_held, has_voted }))
        {
            return false;
        }
        self.has_new_edition |= commit.header.next_edition() != commit.header.edition;
        self.patch.note_commit(index);
        let Some(height) = consensus.map(Consensus::height) else { return true };
        let is_ours = commit.certificate.place(&commit.header) == (self.patch.siblings[0], height);
        match self.patch.height() {
            Some(lowest) if lowest.next() == height => {}
            Some(lowest) if lowest == height && is_ours => self.end_height(turn, &commit),
            // The replica has fetched its way on to another chain, or colluders have named a false place.
            _ => self.adjourn(),
        }
        true
    }

    /// Every replica has committed its part of this height's block. This is the last part's commit.
    fn end_height(&mut self, turn: &mut Turn, commit: &Commit) {
        let (Some(Session { consensus, pacemaker }), patch) = (&mut self.session, &mut self.patch)
        else {
            return;
        };
        consensus.hold_to_account(turn, patch, pacemaker);
        if consensus.holds(commit) {
            self.courier.dispatcher.on_commit(turn, patch);
        }
        patch.begin_height(turn);
        let ended = consensus.end_height(turn, patch, commit);
        pacemaker.on_crowds(patch.crowds(ended.height));
        if pacemaker.on_commit(turn, ended, commit) == Lead::IsLost {
            patch.replicas.iter_mut().for_each(|replica| replica.begin_term(turn.now));
        }
    }

    /// Takes evidence that has come to this replica.
    pub fn on_evidence(
        &mut self,
        turn: &mut Turn,
        index: usize,
        evidence: Option<Evidence>,
    ) -> Result<(), ProofError> {
        let Some(evidence) = evidence else { return Ok(()) };
        let servers = evidence.verify(turn.verifier)?;
        if self.is_of_a_trusted_disk(turn, &evidence) {
            return Ok(());
        }
        let lied_at = match &evidence {
            Evidence::Equivocation(pair) => Some(pair[0].vote.height),
            Evidence::FalseBlock { proposal, .. } => Some(proposal.vote.height),
            Evidence::Fork(_) => None,
        };
        match (lied_at, &mut self.session) {
            (None, _) => {
                self.patch.replicas[index].with(turn, |state, turn| state.on_fork(turn, &evidence));
            }
            (Some(height), Some(Session { consensus, pacemaker }))
                if evidence.region() == turn.me.region =>
            {
                if servers.contains(&turn.me.server_at(consensus.leader()))
                    && pacemaker.on_lie(height)
                {
                    turn.outbox.tell_group(Message::Evidence(evidence.clone()));
                }
            }
            (Some(_), _) => {}
        }
        turn.outbox.emit(Effect::Convict(evidence, servers));
        Ok(())
    }

    /// Two votes at the height where the group has halted for lost disks prove no lie against one of those.
    /// Only its mates can know that, and only now. f liars alone are one too few to feign it.
    fn is_of_a_trusted_disk(&self, turn: &Turn, evidence: &Evidence) -> bool {
        let (Evidence::Equivocation(pair), Some(session)) = (evidence, &self.session) else {
            return false;
        };
        let (vote, seat) = (pair[0].vote, pair[0].seat);
        let anchor = self.patch.running().next();
        vote.region == turn.me.region
            && vote.height >= session.consensus.height()
            && anchor.is_some_and(|it| it.mempool.rejoins.may_be_trusted(seat, turn.me.world.f()))
    }
}
