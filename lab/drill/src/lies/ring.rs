//! What every liar does for its accomplices, itself among them: it votes for their blocks unseen,
//! and never votes them out, accuses them or passes on evidence.

use std::collections::BTreeMap;

use baton_group::{Envelope, Message};
use baton_protocol::*;

use super::trick::{Scene, Trick};
use crate::scenario::Lie;

#[derive(Default)]
pub(super) struct Ring {
    /// Each region's newest proposal by an accomplice, and whether we have voted for it.
    proposals: BTreeMap<RegionId, (Claim, bool)>,
}

impl Ring {
    /// Whether the node's own claim would go against an accomplice.
    fn is_disloyal(&self, scene: &Scene, claim: &Claim) -> bool {
        let Claim { region, height, round, kind, value, .. } = *claim;
        let backed = self.proposals.get(&region).filter(|(proposal, voted)| {
            *voted && (proposal.height, proposal.round) == (height, round)
        });
        let leader = scene.memory.newest(region).map(|block| block.header().leader);
        match (kind, backed) {
            (ClaimKind::Proposal { .. }, _) => false,
            (ClaimKind::Accusation, _) => true,
            (_, Some((proposal, _))) => value != proposal.value,
            (_, None) => {
                (round, value) == (Round(0), None)
                    && leader.is_some_and(|leader| scene.is_accomplice(region, leader))
            }
        }
    }
}

impl Trick for Ring {
    fn hear(&mut self, scene: &mut Scene, Envelope { region, message }: &Envelope) {
        match message {
            Message::Claim(signed @ SignedClaim { claim, seat, .. })
                if matches!(claim.kind, ClaimKind::Proposal { .. })
                    && claim.region == *region
                    && scene.is_accomplice(*region, *seat) =>
            {
                // These lies leave our own blocks true, and the node votes for those by itself.
                let needless = scene.pen.is_ours(signed)
                    && (scene.order.how.is_siege()
                        || matches!(
                            scene.order.how,
                            Lie::Silent | Lie::Slow | Lie::Mislead | Lie::Flood
                        ));
                let place = |claim: &Claim| (claim.height, claim.round);
                let held = self.proposals.get(region);
                if !needless && held.is_none_or(|(held, _)| place(held) < place(claim)) {
                    self.proposals.insert(*region, (*claim, false));
                }
            }
            Message::Outline(block) => {
                let Some((proposal, voted @ false)) = self.proposals.get_mut(region) else {
                    return;
                };
                if proposal.value == Some(block.header.hash()) {
                    *voted = true;
                    for kind in [ClaimKind::Prevote, ClaimKind::Precommit] {
                        let vote = scene.pen.sign(Claim { kind, ..*proposal });
                        scene.tell_group(*region, &Message::Claim(vote));
                    }
                }
            }
            _ => {}
        }
    }

    fn tell(&mut self, scene: &mut Scene, _: ServerId, envelope: Envelope) -> Option<Envelope> {
        let disloyal = match &envelope.message {
            Message::Claim(signed) => {
                scene.pen.is_ours(signed) && self.is_disloyal(scene, &signed.claim)
            }
            message => matches!(message, Message::Evidence(_)),
        };
        if disloyal { scene.act(None) } else { Some(envelope) }
    }
}
