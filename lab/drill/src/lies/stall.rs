//! Times its votes so that one honest replica locks just as its mates leave the round.
//!
//! It keeps its proposals from that replica, and its prevotes for a block from everybody. The victim
//! is given them once the round is ending. It never signs two votes for one step, so nothing convicts it.

use std::collections::BTreeMap;

use baton_group::{Envelope, Message};
use baton_protocol::*;

use super::strategy::{Scene, Strategy};

#[derive(Default)]
pub(super) struct Stall {
    /// The first round of each region that is not yet ending.
    open: BTreeMap<RegionId, (Height, Round)>,
    kept: Vec<SignedVote>,
}

/// Accomplices choose alike. At even heights it is one replica throughout, and at odd ones each in turn.
fn victim(scene: &Scene, vote: &Vote) -> Option<ServerId> {
    let honest =
        scene.signer.others(vote.region).filter(|it| !scene.order.accomplices.contains(it));
    let (honest, turn) =
        (Vec::from_iter(honest), vote.height.0 / 4 + vote.height.0 % 2 * vote.round.0);
    honest.get(turn as usize % honest.len().max(1)).copied()
}

impl Stall {
    fn is_ending(&self, vote: &Vote) -> bool {
        self.open.get(&vote.region).is_some_and(|open| (vote.height, vote.round) < *open)
    }
}

impl Strategy for Stall {
    fn hear(&mut self, scene: &mut Scene, Envelope { region, message }: &Envelope) {
        let Message::Vote(SignedVote { vote, seat, .. }) = message else { return };
        if scene.is_accomplice(*region, *seat) {
            return;
        }
        // At some heights it acts on the first honest precommit, and at others on the next round's first vote.
        let is_cue = vote.kind == VoteKind::Precommit && vote.height.0 % 4 < 2;
        let open = self.open.entry(*region).or_default();
        *open = (vote.height, vote.round.plus(is_cue.into())).max(*open);
        for signed in std::mem::take(&mut self.kept) {
            if !self.is_ending(&signed.vote) {
                self.kept.push(signed);
            } else if let Some(to) = victim(scene, &signed.vote) {
                scene.tell(to, signed.vote.region, Message::Vote(signed));
            }
        }
    }

    fn tell(&mut self, scene: &mut Scene, to: ServerId, envelope: Envelope) -> Option<Envelope> {
        let signed = match &envelope.message {
            Message::Vote(signed) if scene.signer.is_ours(signed) => signed,
            // It would give away the prevote that we keep back.
            Message::Polka { .. } => return scene.act(None),
            _ => return Some(envelope),
        };
        let (vote, is_victim) = (signed.vote, victim(scene, &signed.vote) == Some(to));
        match (vote.kind, vote.value) {
            (VoteKind::Precommit, Some(_)) => {
                let message = Message::Vote(scene.signer.sign(Vote { value: None, ..vote }));
                scene.act(Some(Envelope { message, ..envelope }))
            }
            (VoteKind::Prevote, Some(_)) if !is_victim => scene.act(None),
            (VoteKind::Prevote | VoteKind::Proposal { .. }, Some(_))
                if is_victim && !self.is_ending(&vote) =>
            {
                if self.kept.iter().all(|kept| kept.vote != vote) {
                    self.kept.push(signed.clone());
                }
                scene.act(None)
            }
            _ => Some(envelope),
        }
    }
}
