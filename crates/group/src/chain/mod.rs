//! A replica that has its region's state: it takes in claims and inputs, and commits blocks.

mod voting;

use std::{sync::Arc, time::Duration};

use baton_protocol::*;
use baton_region::{Region, Staged};

use crate::{
    agreement::{Ballot, Early, Pledges, is_proposal},
    courier::{self, Courier},
    forks::Forks,
    supply::Supply,
    turn::Turn,
    watch::Watch,
    *,
};
use voting::Voting;

/// What the proposer had a moment ago is usually about to reach us too.
const WANT_AFTER: Duration = Duration::from_millis(2);

pub(crate) struct Chain {
    pub region: Region,
    /// The certificate of the region's tip. There is none straight after a checkpoint is loaded.
    pub head: Option<Arc<Commit>>,
    pub supply: Supply,
    pub leader_changes: u64,
    /// The block that the region has executed and not yet committed.
    staged: Option<Staged>,
    /// The last block that was executed and found false.
    refuted: Option<Hash>,
    ballot: Ballot,
    /// The previous height's, kept since a liar's second vote often comes just too late.
    last_ballot: Ballot,
    early: Early,
    voting: Option<Voting>,
    /// Our precommits, sealed, that wait for their block's last tick to be due.
    held: Vec<(Tick, SignedClaim)>,
    /// When we last sent one.
    precommitted: Moment,
    last_block_bytes: usize,
    /// When this height began here, and when to ask again for what it lacks.
    began: Moment,
    next_want: Option<Moment>,
    next_rebroadcast: Moment,
    watch: Watch,
    courier: Courier,
}

impl Chain {
    pub fn new(turn: &Turn, region: Region) -> Self {
        let tip = region.tip();
        Self {
            head: None,
            supply: Supply::new(turn.me, &region),
            leader_changes: 0,
            staged: None,
            refuted: None,
            ballot: Ballot::new(tip.height.next(), tip.leader),
            last_ballot: Ballot::new(tip.height, tip.leader),
            early: Early::default(),
            voting: None,
            held: Vec::new(),
            precommitted: Moment::NEVER,
            last_block_bytes: 0,
            began: turn.now,
            next_want: None,
            next_rebroadcast: turn.now,
            watch: Watch::new(turn.now, tip.height),
            courier: Courier::default(),
            region,
        }
    }

    pub fn height(&self) -> Height {
        self.region.tip().height
    }

    /// Takes a claim, a block or a polka from a mate, and returns any evidence that it completes.
    pub fn hear(
        &mut self,
        turn: &mut Turn,
        from: ServerId,
        message: Message,
    ) -> Result<Option<Evidence>, ProofError> {
        if message.height() > Some(self.ballot.height) {
            return self.early.keep(turn, from, self.ballot.height, message).map(|()| None);
        }
        self.enter_in_ballot(turn, turn.now, message)
    }

    fn enter_in_ballot(
        &mut self,
        turn: &mut Turn,
        arrived: Moment,
        message: Message,
    ) -> Result<Option<Evidence>, ProofError> {
        let current = message.height() == Some(self.ballot.height);
        match message {
            Message::Claim(signed) if signed.claim.region != turn.me.region => {
                Err(ProofError::Stranger)
            }
            Message::Claim(signed) => {
                let ballot = if current { &mut self.ballot } else { &mut self.last_ballot };
                let (claim, held) = (signed.claim, ballot.claims.len());
                if claim.height != ballot.height {
                    return Ok(None);
                }
                let evidence = if current {
                    ballot.add(turn, signed)?
                } else {
                    ballot.conflict(turn, signed)?
                };
                // A mate that prevotes another block was shown another proposal. Ours is the other half of the proof.
                let rival = claim.kind == ClaimKind::Prevote
                    && claim.value.is_some()
                    && ballot.claims.len() > held;
                if let Some(proposal) = ballot
                    .proposal(claim.round)
                    .filter(|ours| rival && ours.claim.value != claim.value)
                {
                    turn.tell_group(Message::Claim(proposal.clone()));
                }
                Ok(evidence)
            }
            Message::Block(block) if current => {
                self.ballot.add_block(turn, block, arrived).map(|()| None)
            }
            Message::Polka { value, certificate, .. } if current => {
                self.ballot.add_polka(turn, value, certificate).map(|()| None)
            }
            _ => Ok(None),
        }
    }

    /// Enters what came before its height did, and returns any evidence in it.
    pub fn hear_early(&mut self, turn: &mut Turn) -> Vec<Evidence> {
        let mut evidence = Vec::new();
        while let Some((arrived, message)) = self.early.take(self.ballot.height) {
            evidence.extend(self.enter_in_ballot(turn, arrived, message).ok().flatten());
        }
        evidence
    }

    /// Takes one of our own claims, now that it is on disk and sealed.
    pub fn on_sealed(&mut self, turn: &mut Turn, signed: SignedClaim) -> Option<Evidence> {
        let precommitted = signed.claim.value.filter(|_| signed.claim.kind == ClaimKind::Precommit);
        if let Some((block, _)) = precommitted.and_then(|value| self.ballot.block(value)) {
            self.held.push((block.header.last_tick, signed));
            return None;
        }
        self.send_claim(turn, signed)
    }

    /// No honest replica sends a precommit for a tick that is not due, so none is committed early.
    /// Returns whether any have been sent at this very moment.
    pub fn send_due_precommits(&mut self, turn: &mut Turn) -> bool {
        while let Some(index) = self.held.iter().position(|(tick, _)| turn.reached(turn.due(*tick)))
        {
            let (_, signed) = self.held.remove(index);
            self.send_claim(turn, signed);
            self.precommitted = turn.now;
        }
        self.precommitted == turn.now
    }

    fn send_claim(&mut self, turn: &mut Turn, signed: SignedClaim) -> Option<Evidence> {
        let claim = signed.claim;
        let current = claim.height == self.ballot.height;
        if current {
            self.send_grounds(turn, &claim);
        }
        turn.tell_group(Message::Claim(signed.clone()));
        let proposed = claim.value.filter(|_| current && is_proposal(&claim));
        if let Some((block, _)) = proposed.and_then(|value| self.ballot.block(value)) {
            turn.tell_group(Message::Block(block.clone()));
        }
        self.enter_in_ballot(turn, turn.now, Message::Claim(signed)).ok().flatten()
    }

    /// A block proposed again needs its polka. So does a lock after round 0, which a liar could
    /// otherwise hide from the next proposer, round after round.
    fn send_grounds(&self, turn: &mut Turn, claim: &Claim) {
        let round = match claim.kind {
            ClaimKind::Proposal { polka: Some(round) } => round,
            ClaimKind::Precommit if claim.round > Round(0) => claim.round,
            _ => return,
        };
        if let Some((value, certificate)) =
            claim.value.and_then(|value| Some((value, self.ballot.polka(turn, round, value)?)))
        {
            turn.tell_group(Message::Polka { height: claim.height, value, certificate });
            if is_proposal(claim) {
                turn.took(Path::ProposedAgain);
            }
        }
    }

    pub fn on_parcel(
        &mut self,
        turn: &mut Turn,
        from: ServerId,
        parcel: Parcel,
    ) -> Result<(), ProofError> {
        let Some(inbox) =
            self.supply.inbox(parcel.source()).filter(|_| parcel.to == turn.me.region)
        else {
            return Ok(());
        };
        inbox.add(turn, from, parcel)?;
        if inbox.lacks_more {
            self.courier.check_borders();
        }
        Ok(())
    }

    pub fn answer_want(
        &self,
        turn: &mut Turn,
        to: ServerId,
        want: &Want,
    ) -> Result<(), ProofError> {
        let held = want.block.and_then(|value| self.ballot.block(value));
        if let Some((block, _)) = held.filter(|(block, _)| self.is_valid(block)) {
            turn.tell(to, Message::Block(block.clone()));
        }
        self.supply.answer(turn, to, want)
    }

    /// Only a valid block is bounded: any other may be too long to pass on, or built to be slow.
    fn is_valid(&self, block: &Block) -> bool {
        self.region.check(block.header.leader, &block.inputs).is_ok()
    }

    /// Whether this proof against `servers` is news about the leader, which the group should hear.
    pub fn convict(&mut self, turn: &Turn, servers: &[ServerId], height: Height) -> bool {
        servers.contains(&turn.me.server_at(self.ballot.leader)) && self.watch.convict(height)
    }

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
    pub fn decided(&self, turn: &Turn) -> Option<Decided> {
        let claim = self.ballot.decision(turn).filter(|claim| claim.value != self.refuted)?;
        let (block, _) = self.ballot.block(claim.value?)?;
        let commit = self.ballot.certified.clone().unwrap_or_else(|| {
            let certificate = Certificate { round: claim.round, seals: self.ballot.seals(&claim) };
            Arc::new(Commit { header: block.header.clone(), certificate })
        });
        Some(Decided { commit, inputs: block.inputs.clone() })
    }

    /// Executes a block on the tip, unless that is done already, and says whether its header is true.
    fn execute(&mut self, header: &Hashed<Header>, inputs: &Inputs) -> bool {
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
    pub fn commit(&mut self, turn: &mut Turn, decided: &Decided) -> Option<bytes::Bytes> {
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
        self.last_block_bytes = changes.len() + batches.sum::<usize>();
        self.supply.on_commit(&self.region, inputs);
        if commit.header.leader != self.ballot.leader {
            self.leader_changes += 1;
            self.watch.begin_term(turn.now, commit.header.height);
            self.supply.begin_term(turn.now);
            turn.took(Path::LeaderChanged);
        } else if self.voting.as_ref().is_some_and(|voting| voting.missed_leader) {
            self.watch
                .book(turn, turn.now - self.expected(turn, self.began, commit.header.first_tick));
        }
        let next = Ballot::new(commit.header.height.next(), commit.header.leader);
        self.last_ballot = std::mem::replace(&mut self.ballot, next);
        (self.head, self.voting, self.began, self.next_want) =
            (Some(commit.clone()), None, turn.now, None);
        if let Some(capture) = committed.checkpoint {
            turn.emit(Effect::Capture(capture));
        }
        // What we fetch from long ago, the others have delivered. A nudge mends it if not.
        let voted_on = self.last_ballot.block(commit.header.hash()).is_some();
        if voted_on || turn.tick_at(turn.now).since(commit.header.last_tick) < 4 {
            for (to, start, _) in committed.sent {
                if let Some(parcel) = courier::parcel(&self.region, commit, to, start.count) {
                    turn.send(turn.me.couriers_to(to), to, Message::Parcel(parcel));
                }
            }
            Forks::show(turn, commit);
            self.courier.check_borders();
        }
        Some(changes)
    }

    /// When a proposer who was free from `free` could first have been expected to deliver `tick`.
    fn expected(&self, turn: &Turn, free: Moment, tick: Tick) -> Moment {
        free.max(turn.prevote_time(tick))
    }

    /// Does all that is due at this height. `pledges` is there if the replica may vote.
    pub fn advance(&mut self, turn: &mut Turn, pledges: Option<&mut Pledges>) {
        let want = match pledges {
            Some(pledges) => self.vote(turn, pledges),
            None => self.voting.take().and(None),
        };
        let undelivered = self
            .ballot
            .decision(turn)
            .and_then(|claim| claim.value)
            .filter(|value| self.ballot.block(*value).is_none());
        self.ask(
            turn,
            undelivered.map(|value| Want { block: Some(value), ..Want::default() }).or(want),
        );
        self.rebroadcast(turn);
        self.courier.advance(turn, &self.region, &self.supply);
    }

    fn ask(&mut self, turn: &mut Turn, want: Option<Want>) {
        let Some(want) = want else { return self.next_want = None };
        let next = self.next_want.get_or_insert(turn.now + WANT_AFTER);
        if turn.retry_due(next) {
            turn.took(Path::InputWanted);
            turn.tell_group(Message::Want(want));
        }
    }

    /// Tendermint assumes that what one honest replica has heard, all will. While a height is
    /// overdue, this makes it so.
    fn rebroadcast(&mut self, turn: &mut Turn) {
        let overdue =
            self.expected(turn, self.began, self.region.tip().tick.next()) + turn.patience();
        if turn.reached(overdue) && turn.retry_due(&mut self.next_rebroadcast) {
            turn.took(Path::Rebroadcast);
            turn.tell_group(Message::Head { commit: self.head.clone(), ask: true });
            for signed in self.ballot.around(self.ballot.round) {
                self.send_grounds(turn, &signed.claim);
                turn.tell_group(Message::Claim(signed.clone()));
            }
        }
    }
}
