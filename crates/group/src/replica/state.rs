//! A replica's turn: commit all that is decided, catch up if behind, and vote if allowed.

use std::sync::Arc;

use baton_protocol::*;
use baton_region::{Region, RestoreError};

use crate::{
    admission::Admission,
    catch_up::CatchUp,
    chain::Chain,
    forks::Forks,
    stall::{self, Diagnosis},
    turn::Turn,
    *,
};

/// All that a turn can change. It is apart from the rest of the replica, which the turn borrows.
pub(super) struct State {
    /// `None` until a checkpoint has come, from the disk or from a mate.
    pub chain: Option<Chain>,
    pub pledges: Pledges,
    pub admission: Admission,
    pub catch_up: CatchUp,
    pub forks: Forks,
}

impl State {
    pub fn load(&mut self, turn: &Turn, checkpoint: &[u8]) -> Result<&mut Chain, RestoreError> {
        let region = Region::restore(
            turn.me.world.clone(),
            turn.me.rules.clone(),
            turn.me.region,
            checkpoint,
        )?;
        Ok(self.chain.insert(Chain::new(turn, region)))
    }

    pub fn height(&self) -> Option<Height> {
        self.chain.as_ref().map(Chain::height)
    }

    pub fn head(&self) -> Option<Arc<Commit>> {
        self.chain.as_ref()?.head.clone()
    }

    pub fn advance(&mut self, turn: &mut Turn) {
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

    pub fn diagnose(&self, turn: &Turn) -> Diagnosis {
        let (chain, proven) = (self.chain.as_ref(), self.catch_up.proven_height());
        let (reason, servers) = stall::outside_cause(turn, self.admission.standing())
            .or_else(|| Some(chain?.diagnose(turn, proven)))
            .unwrap_or((StallReason::CatchingUp, Vec::new()));
        (reason, chain.map_or(Round(0), Chain::round), servers)
    }

    pub fn commit(&mut self, turn: &mut Turn, decided: Decided) -> bool {
        let Some(changes) = self.chain.as_mut().and_then(|chain| chain.commit(turn, &decided))
        else {
            return false;
        };
        self.admission.on_commit(turn, decided.commit.header.height, &decided.inputs);
        turn.emit(Effect::Log(Record::Commit { decided, changes }));
        true
    }

    pub fn on_evidence(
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
            (Some(_), _) => {}
        }
        turn.emit(Effect::Convict(evidence, servers));
        Ok(())
    }
}
