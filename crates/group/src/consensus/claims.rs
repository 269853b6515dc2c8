//! Claims in and out: our mates' go into the ballot, and our own go to our mates once sealed.

use baton_protocol::*;

use super::Consensus;
use crate::{agreement::is_proposal, chain::Chain, effect::Path, message::Message, turn::Turn};

impl Consensus {
    /// Takes a claim, an outline, a block or a polka from a mate, and returns any evidence that it completes.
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
            Message::Claim(signed) => self.enter_claim(turn, signed),
            Message::Outline(proposed) if current => {
                self.ballot.add_outline(turn, proposed, arrived).map(|()| None)
            }
            Message::Block { header, inputs } => {
                self.ballot.add_block(turn, header, &inputs).map(|()| None)
            }
            Message::Polka { value, certificate, .. } if current => {
                self.ballot.add_polka(turn, value, certificate).map(|()| None)
            }
            _ => Ok(None),
        }
    }

    fn enter_claim(
        &mut self,
        turn: &mut Turn,
        signed: SignedClaim,
    ) -> Result<Option<Evidence>, ProofError> {
        let (claim, held) = (signed.claim, self.ballot.claims.len());
        if claim.height == self.last_ballot.height {
            return self.last_ballot.conflict(turn, signed);
        } else if claim.height != self.ballot.height {
            return Ok(None);
        }
        let evidence = self.ballot.add(turn, signed)?;
        // A mate that prevotes another block was shown another proposal. Ours is the other half
        // of the proof.
        if claim.kind == ClaimKind::Prevote
            && claim.value.is_some()
            && self.ballot.claims.len() > held
            && let Some(ours) = self.ballot.proposal(claim.round)
            && ours.claim.value != claim.value
        {
            turn.outbox.tell_group(Message::Claim(ours.clone()));
        }
        Ok(evidence)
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
        while let Some(index) =
            self.held.iter().position(|(tick, _)| turn.timer.wait_until(turn.timetable.due(*tick)))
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
        turn.outbox.tell_group(Message::Claim(signed.clone()));
        // The round has failed. If its proposer told mates different things, this brings them together.
        if current && claim.kind == ClaimKind::Precommit && claim.value.is_none() {
            let proposer = (turn.me.proposer(self.ballot.leader, claim.round), claim.round);
            let said =
                self.ballot.claims.iter().filter(|held| (held.seat, held.claim.round) == proposer);
            said.for_each(|held| turn.outbox.tell_group(Message::Claim(held.clone())));
        }
        let proposed = claim.value.filter(|_| current && is_proposal(&claim));
        if let Some((block, _)) = proposed.and_then(|value| self.ballot.block(value)) {
            turn.outbox.tell_group(Message::outline_of(block));
        }
        self.enter_in_ballot(turn, turn.now, Message::Claim(signed)).ok().flatten()
    }

    /// A block proposed again needs its polka. So does a lock after round 0, which a liar could
    /// otherwise hide from the next proposer, round after round. And a refusal after round 0 may be
    /// for the sake of a lock that the next proposer has never heard of.
    fn send_grounds(&self, turn: &mut Turn, claim: &Claim) {
        let grounds = match (claim.kind, claim.value) {
            (ClaimKind::Proposal { polka: Some(round) }, Some(value)) => Some((round, value)),
            (ClaimKind::Precommit, Some(value)) if claim.round > Round(0) => {
                Some((claim.round, value))
            }
            (ClaimKind::Prevote, None) => self.ballot.last_polka(claim.round),
            _ => None,
        };
        if let Some((round, value)) = grounds
            && let Some(certificate) = self.ballot.polka(round, value)
        {
            turn.outbox.tell_group(Message::Polka { height: claim.height, value, certificate });
            if is_proposal(claim) {
                turn.outbox.took(Path::ProposedAgain);
            }
        }
    }

    /// Tendermint assumes that what one honest replica has heard, all will. While a height is
    /// overdue, this makes it so.
    pub(super) fn rebroadcast(&mut self, turn: &mut Turn, chain: &Chain) {
        let overdue =
            turn.timetable.expected(self.began, chain.next_tick()) + turn.timeouts.retry();
        if turn.timer.wait_until(overdue) && turn.timer.wait_to_retry(&mut self.next_rebroadcast) {
            turn.outbox.took(Path::Rebroadcast);
            turn.outbox.tell_group(Message::Head { commit: chain.head().cloned(), ask: true });
            for signed in self.ballot.around(self.ballot.round) {
                self.send_grounds(turn, &signed.claim);
                turn.outbox.tell_group(Message::Claim(signed.clone()));
            }
        }
    }
}
