//! One replica: it sorts what arrives, and on each turn does whatever has become possible.

use std::sync::Arc;

use baton_protocol::*;
use baton_region::{Region, RestoreError, Tip};

use crate::{
    admission::Admission,
    catch_up::{self, CatchUp},
    chain::Chain,
    courier,
    forks::Forks,
    peers::Pace,
    turn::Turn,
    *,
};

pub struct Replica {
    me: Member,
    pace: Pace,
    state: State,
}

struct State {
    /// `None` until a checkpoint has come, from the disk or from a mate.
    chain: Option<Chain>,
    pledges: Pledges,
    admission: Admission,
    catch_up: CatchUp,
    forks: Forks,
}

impl Replica {
    /// A replica with what its log says of its votes, and no state yet. `nonce` must be fresh.
    pub fn new(me: Member, now: Now, fence: Fence, pledges: Pledges, nonce: Hash) -> Self {
        let admission = Admission::new(fence, nonce);
        let state = State {
            chain: None,
            pledges,
            admission,
            catch_up: CatchUp::default(),
            forks: Forks::default(),
        };
        Self { pace: Peers::default().pace(&me, now), me, state }
    }

    /// Loads a checkpoint from our own disk, and replays the blocks that the log has after it.
    pub fn restore(&mut self, context: Context, checkpoint: &[u8]) -> Result<(), RestoreError> {
        let turn = &mut Turn::new(&self.me, self.pace, context);
        let chain = self.state.load(turn, checkpoint)?;
        while let Some(decided) = turn.history.decided(turn.me.region, chain.height().next()) {
            if chain.commit(turn, &decided).is_none() {
                break;
            }
        }
        chain.leader_changes = 0;
        // So that we have a recent stamp to show each mate, even after all restart at once.
        if let Some(head) = &chain.head {
            turn.verifier.commit(head).ok();
        }
        Ok(())
    }

    pub fn build_blocks_with(&mut self, builder: Builder) {
        self.me.builder = builder;
    }

    /// Takes the newest measurements of the group's clocks and distances.
    pub fn observe(&mut self, peers: &Peers, now: Now) {
        self.pace = peers.pace(&self.me, now);
    }

    /// An error means that the sender has misbehaved. Call [`Replica::advance`] afterwards.
    pub fn on_message(
        &mut self,
        context: Context,
        from: ServerId,
        message: Message,
    ) -> Result<(), ProofError> {
        let turn = &mut Turn::new(&self.me, self.pace, context);
        match (self.me.world.seat_of(self.me.region, from), message) {
            (_, Message::Evidence(evidence)) => self.state.on_evidence(turn, Some(evidence)),
            (_, Message::Head { commit: Some(head), .. })
                if head.header.region != self.me.region =>
            {
                let fork = self.state.forks.compare_neighbour(turn, from, head)?;
                self.state.on_evidence(turn, fork)
            }
            (_, Message::Parcel(parcel)) => self
                .state
                .chain
                .as_mut()
                .map_or(Ok(()), |chain| chain.on_parcel(turn, from, parcel)),
            (_, Message::Nudge(nudge)) => {
                if let Some(chain) = &mut self.state.chain {
                    courier::answer(
                        turn,
                        &chain.region,
                        chain.head.as_ref(),
                        &mut chain.supply,
                        from,
                        nudge,
                    );
                }
                Ok(())
            }
            (Some(seat), message) => self.state.on_mate(turn, from, seat, message),
            (None, _) => Err(ProofError::Stranger),
        }
    }

    /// Commands that come too early are not taken. Then it returns when to offer them again,
    /// unless that is further off than they may wait.
    pub fn on_commands(
        &mut self,
        context: Context,
        signed: &SignedCommands,
    ) -> Result<Option<Moment>, ProofError> {
        let turn = &mut Turn::new(&self.me, self.pace, context);
        let (tick, present) = (signed.commands.tick, turn.tick_at(turn.now));
        match turn.pooling_time(tick) {
            at if at > turn.now => Ok((tick.since(present) <= COMMANDS_LIFE_TICKS).then_some(at)),
            _ => self.state.on_commands(turn, None, signed.clone()).map(|()| None),
        }
    }

    /// Answers an [`Effect::Sign`].
    pub fn on_sealed(&mut self, context: Context, claim: Claim, seal: Seal) {
        let turn = &mut Turn::new(&self.me, self.pace, context);
        let signed = SignedClaim { claim, seat: self.me.seat, seal };
        let evidence = self.state.chain.as_mut().and_then(|chain| chain.on_sealed(turn, signed));
        self.state.on_evidence(turn, evidence).ok();
    }

    /// The server's disk has been shown to be old. `nonce` must be fresh.
    pub fn forget_votes(&mut self, context: Context, nonce: Hash) {
        self.state.admission.forget(&mut Turn::new(&self.me, self.pace, context), nonce);
    }

    /// Does all that can be done now, and returns when to call again if nothing arrives.
    pub fn advance(&mut self, context: Context) -> Moment {
        let turn = &mut Turn::new(&self.me, self.pace, context);
        self.state.advance(turn);
        turn.alarm
    }

    pub fn region(&self) -> RegionId {
        self.me.region
    }

    pub fn fence(&self) -> Fence {
        self.state.admission.fence()
    }

    pub fn standing(&self) -> Standing {
        self.state.admission.standing()
    }

    pub fn tip(&self) -> Option<Tip> {
        Some(self.state.chain.as_ref()?.region.tip())
    }

    /// Whether it may answer clients, and is no more than half a second behind the clock.
    pub fn is_current(&self, now: Moment) -> bool {
        let recent = self.pace.tick_at(&self.me.world, now - std::time::Duration::from_millis(500));
        self.standing() != Standing::CatchingUp && self.tip().is_some_and(|tip| tip.tick >= recent)
    }

    pub fn locate(&self, id: EntityId) -> Option<Sighting> {
        let region =
            &self.state.chain.as_ref().filter(|_| self.standing() != Standing::CatchingUp)?.region;
        Some(Sighting {
            region: self.me.region,
            tick: region.tip().tick,
            presence: region.locate(id)?,
        })
    }

    pub fn status(&self) -> ReplicaStatus {
        let (chain, tip) = (self.state.chain.as_ref(), self.tip());
        ReplicaStatus {
            region: self.me.region,
            standing: self.standing(),
            height: tip.map_or(Height(0), |tip| tip.height),
            tick: tip.map_or(Tick(0), |tip| tip.tick),
            leader: tip.map_or(Seat(0), |tip| tip.leader),
            leader_changes: chain.map_or(0, |chain| chain.leader_changes),
            entities: chain.map_or(0, |chain| chain.region.entity_count()),
            borders: chain.map_or(Vec::new(), |chain| chain.region.border_statuses()),
        }
    }
}

impl State {
    fn load(&mut self, turn: &Turn, checkpoint: &[u8]) -> Result<&mut Chain, RestoreError> {
        let region = Region::restore(
            turn.me.world.clone(),
            turn.me.rules.clone(),
            turn.me.region,
            checkpoint,
        )?;
        Ok(self.chain.insert(Chain::new(turn, region)))
    }

    fn height(&self) -> Option<Height> {
        self.chain.as_ref().map(Chain::height)
    }

    fn head(&self) -> Option<Arc<Commit>> {
        self.chain.as_ref()?.head.clone()
    }

    fn advance(&mut self, turn: &mut Turn) {
        // Our mates are waiting for these, so they leave before we do anything else.
        if self.chain.as_mut().is_some_and(|chain| chain.send_due_precommits(turn)) {
            return turn.resume_soon();
        }
        while let Some(chain) = &mut self.chain {
            chain.hear_certified(self.catch_up.best(), &self.pledges);
            let (evidence, decided) = (chain.hear_early(turn), chain.decided(turn));
            for evidence in evidence {
                self.on_evidence(turn, Some(evidence)).ok();
            }
            if !decided.is_some_and(|decided| self.commit(turn, decided)) {
                break;
            }
        }
        self.admission.advance(turn, self.height());
        self.catch_up.advance(turn, self.height());
        if let Some(chain) = &mut self.chain {
            let next = chain.height().next();
            // We keep only our newest height's pledges, so we must never vote below it again.
            let may_vote = self.admission.may_vote_at(next)
                && next >= self.pledges.height
                && next > self.catch_up.proven_height();
            chain.advance(turn, may_vote.then_some(&mut self.pledges));
        }
    }

    fn commit(&mut self, turn: &mut Turn, decided: Decided) -> bool {
        let Some(changes) = self.chain.as_mut().and_then(|chain| chain.commit(turn, &decided))
        else {
            return false;
        };
        self.admission.on_commit(turn, decided.commit.header.height, &decided.inputs);
        turn.emit(Effect::Log(Record::Commit { decided, changes }));
        true
    }

    fn on_mate(
        &mut self,
        turn: &mut Turn,
        from: ServerId,
        seat: Seat,
        message: Message,
    ) -> Result<(), ProofError> {
        match (message, &mut self.chain) {
            (Message::Head { commit, ask }, _) => return self.on_head(turn, from, commit, ask),
            (Message::Fetch { from: height }, _) => {
                catch_up::answer_fetch(turn, from, height, self.head())
            }
            (Message::Fetched { blocks, head }, _) if self.catch_up.awaits(turn, from) => {
                return self.on_fetched(turn, blocks, head);
            }
            (Message::FetchChunk(request), _) if request.region == turn.me.region => {
                if let Some(chunk) = turn.history.chunk(request) {
                    turn.tell(from, Message::Chunk(chunk));
                }
            }
            (Message::Chunk(chunk), _) if self.catch_up.awaits(turn, from) => {
                self.on_chunk(turn, chunk)
            }
            (Message::Commands(signed), _) => return self.on_commands(turn, Some(from), signed),
            (Message::Rejoin(rejoin), _) if rejoin.seat.index() >= turn.me.world.group_size() => {
                return Err(ProofError::Stranger);
            }
            (Message::Rejoin(rejoin), Some(chain)) => {
                chain.supply.rejoins.add(turn.now, seat, rejoin)
            }
            (Message::Want(want), Some(chain)) => return chain.answer_want(turn, from, &want),
            (message, Some(chain)) => {
                if let Some(height) =
                    message.height().filter(|height| *height > chain.height().next())
                {
                    self.catch_up.on_rumour(turn.now, height.minus(1));
                }
                let evidence = chain.hear(turn, from, message)?;
                return self.on_evidence(turn, evidence);
            }
            (_, None) => {}
        }
        Ok(())
    }

    fn on_commands(
        &mut self,
        turn: &mut Turn,
        via: Option<ServerId>,
        signed: SignedCommands,
    ) -> Result<(), ProofError> {
        let Some(chain) = &mut self.chain else { return Ok(()) };
        chain.supply.pool.add(turn, chain.region.tip().tick, via, signed)
    }

    fn on_head(
        &mut self,
        turn: &mut Turn,
        from: ServerId,
        theirs: Option<Arc<Commit>>,
        ask: bool,
    ) -> Result<(), ProofError> {
        if let Some(theirs) = theirs {
            let fork = Forks::compare_own(turn, self.head().as_ref(), &theirs)?;
            self.on_evidence(turn, fork)?;
            self.catch_up.on_head(turn, self.height().unwrap_or_default(), theirs)?;
        }
        if ask {
            turn.tell(from, Message::Head { commit: self.head(), ask: false });
        } else {
            self.admission.on_reply(turn, from, self.catch_up.proven_height());
        }
        Ok(())
    }

    fn on_fetched(
        &mut self,
        turn: &mut Turn,
        blocks: Vec<Decided>,
        head: Option<Arc<Commit>>,
    ) -> Result<(), ProofError> {
        let mut gained = 0;
        for decided in blocks {
            let header = &decided.commit.header;
            let Some(tip) = self.chain.as_ref().map(|chain| chain.region.tip()) else { break };
            if header.height <= tip.height {
                continue;
            }
            if (header.region, header.height, header.parent)
                != (turn.me.region, tip.height.next(), tip.hash)
            {
                break;
            }
            if decided.inputs.hash() != header.inputs {
                return Err(ProofError::WrongContent);
            }
            turn.verifier.commit(&decided.commit)?;
            turn.took(Path::BlocksFetched);
            gained += u32::from(self.commit(turn, decided));
        }
        if let Some(head) = head {
            self.catch_up.on_head(turn, self.height().unwrap_or_default(), head)?;
        }
        // If that was because we are on another branch, the mate can prove it before we leave ours.
        if gained == 0
            && self.head().is_some()
            && self.height() < Some(self.catch_up.proven_height())
        {
            turn.tell_group(Message::Head { commit: self.head(), ask: true });
        }
        self.catch_up.on_fetched(turn, self.height(), gained);
        Ok(())
    }

    fn on_chunk(&mut self, turn: &mut Turn, chunk: Chunk) {
        // Blocks may have taken us past the checkpoint while it was on its way.
        if self.height().is_some_and(|height| height >= chunk.request.height) {
            return;
        }
        let Some((proof, bytes)) = self.catch_up.on_chunk(turn, chunk) else { return };
        match self.load(turn, &bytes) {
            Ok(_) => {
                turn.took(Path::CheckpointInstalled);
                turn.emit(Effect::Install { proof, bytes });
            }
            Err(why) => {
                tracing::error!(region = %turn.me.region, %why, "a certified checkpoint is unsound")
            }
        }
    }

    fn on_evidence(
        &mut self,
        turn: &mut Turn,
        evidence: Option<Evidence>,
    ) -> Result<(), ProofError> {
        let Some(evidence) = evidence else { return Ok(()) };
        let servers = evidence.verify(turn.verifier)?;
        let lied_at = match &evidence {
            Evidence::Equivocation(pair) => Some(pair[0].claim.height),
            Evidence::FalseBlock { proposal, .. } => Some(proposal.claim.height),
            Evidence::Fork(_) => None,
        };
        match (lied_at, &mut self.chain) {
            (None, chain) => {
                self.forks.spread(turn, &evidence);
                chain.iter_mut().for_each(|chain| chain.supply.add_fork(turn.now, &evidence));
            }
            (Some(height), Some(chain)) if evidence.region() == turn.me.region => {
                if chain.convict(turn, &servers, height) {
                    turn.tell_group(Message::Evidence(evidence.clone()));
                }
            }
            (Some(_), _) => return Ok(()),
        }
        turn.emit(Effect::Convict(evidence, servers));
        Ok(())
    }
}
