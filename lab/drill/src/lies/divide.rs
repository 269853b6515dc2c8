//! Aims at locks that only some seats have. It gives its block to only some mates, or to each
//! another, and tells each something of its own in every step of every round.
//!
//! Its node goes by the true votes. So it may alone hold a certificate, which it shows to its neighbours
//! and clients, and never to its mates.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_group::{CrewOutline, Envelope, Message};
use baton_protocol::*;

use super::{
    equivocate::twin_of,
    strategy::{Scene, Strategy},
};

pub(super) struct Divide {
    /// Otherwise its mates never see two votes for one step, so nothing convicts it, and it may lead again.
    is_two_faced: bool,
    /// Its newest proposal in each region, which waits for the outline that follows it.
    proposals: BTreeMap<RegionId, Vote>,
    /// The steps of recent heights in which each mate has been told something, as votes for no block.
    told: BTreeSet<(Vote, ServerId)>,
}

/// What a mate is told in one step.
#[derive(Clone, Copy)]
enum Stance {
    Nothing,
    NoBlock,
    /// The first block that anybody names.
    AnyBlock,
    ItsOwnBlock,
}

/// The same for every repeat of a message, and for every accomplice.
fn draw<T: Copy, const N: usize>(
    scene: &Scene,
    (step, mate): (Vote, Option<ServerId>),
    among: [T; N],
) -> T {
    let value = Some(hash_changes(&encode(&(scene.order.fault as u64, mate))));
    among[usize::from(Vote { value, ..step }.hash().0[0]) % N]
}

/// The fault's number says where it begins. A leader is soon replaced, so it waits for other faults.
fn is_aimed_at(scene: &Scene, height: Height) -> bool {
    height.0 as usize >= scene.order.fault % 64
}

impl Divide {
    pub fn new(is_two_faced: bool) -> Self {
        Self { is_two_faced, proposals: BTreeMap::new(), told: BTreeSet::new() }
    }

    /// Gives this mate nothing, the block, or one of two twins. A twin is a new block of the liar's own,
    /// even if the node has proposed another's again.
    fn propose(&self, scene: &mut Scene, to: ServerId, proposal: Vote, block: &Arc<CrewOutline>) {
        let twins = [None, Some(0), Some(0), Some(0), Some(1), Some(1), Some(2)];
        let twin = match self.is_two_faced {
            true => draw(scene, (proposal, Some(to)), twins),
            false => draw(scene, (proposal, Some(to)), [None, Some(0)]),
        };
        let seat = scene.signer.seat_in(proposal.region).unwrap_or_default();
        let (kind, block) = match twin {
            None => return,
            Some(0) => (proposal.kind, block.clone()),
            Some(nth) => (VoteKind::Proposal { polka: None }, Arc::new(twin_of(block, seat, nth))),
        };
        let signed =
            scene.signer.sign(Vote { kind, value: Some(block.header().hash()), ..proposal });
        scene.tell(to, proposal.region, Message::Vote(signed));
        scene.tell(to, proposal.region, Message::Outline(block));
    }

    /// Tells a mate its vote for this step, if what has been `heard` is the cue for that.
    fn vote(&mut self, scene: &mut Scene, to: ServerId, step: Vote, heard: &SignedVote) {
        use Stance::{AnyBlock, ItsOwnBlock, NoBlock, Nothing};
        let stances = match (step.round, step.kind) {
            (Round(0), VoteKind::Precommit) => [Nothing, NoBlock, NoBlock, NoBlock, NoBlock],
            (Round(0), _) => [Nothing, NoBlock, NoBlock, AnyBlock, ItsOwnBlock],
            _ => [Nothing, NoBlock, AnyBlock, ItsOwnBlock, ItsOwnBlock],
        };
        let is_its_own = scene.signer.world.edition().seat_of(step.region, to) == Some(heard.seat);
        let value = match draw(scene, (step, self.is_two_faced.then_some(to)), stances) {
            NoBlock => None,
            AnyBlock if heard.vote.value.is_some() => heard.vote.value,
            ItsOwnBlock if heard.vote.value.is_some() && is_its_own => heard.vote.value,
            _ => return,
        };
        if self.told.insert((step, to)) {
            scene.tell(to, step.region, Message::Vote(scene.signer.sign(Vote { value, ..step })));
        }
    }
}

impl Strategy for Divide {
    fn hear(&mut self, scene: &mut Scene, Envelope { region, message }: &Envelope) {
        let Message::Vote(heard @ SignedVote { vote, .. }) = message else { return };
        if vote.region != *region || !is_aimed_at(scene, vote.height) {
            return;
        }
        self.told.retain(|(it, _)| it.region != *region || it.height.plus(2) >= vote.height);
        for kind in [VoteKind::Prevote, VoteKind::Precommit] {
            for to in scene.signer.others(*region) {
                self.vote(scene, to, Vote { kind, value: None, ..*vote }, heard);
            }
        }
    }

    fn tell(&mut self, scene: &mut Scene, to: ServerId, envelope: Envelope) -> Option<Envelope> {
        let is_for_group = scene.signer.seat_in(envelope.region).is_some();
        match &envelope.message {
            Message::Vote(signed) if signed.vote.kind == VoteKind::Ready => Some(envelope),
            Message::Vote(signed) if is_aimed_at(scene, signed.vote.height) => {
                if scene.signer.is_ours(signed)
                    && matches!(signed.vote.kind, VoteKind::Proposal { .. })
                {
                    self.proposals.insert(envelope.region, signed.vote);
                }
                scene.act(None)
            }
            Message::Outline(block) if is_aimed_at(scene, block.header().height) => {
                let proposal = self.proposals.get(&envelope.region);
                if let Some(proposal) =
                    proposal.filter(|it| it.value == Some(block.header().hash()))
                {
                    self.propose(scene, to, *proposal, block);
                }
                scene.act(None)
            }
            Message::Polka { height, .. } if is_aimed_at(scene, *height) => scene.act(None),
            Message::Head { commit: Some(_), .. } | Message::Fetched { .. } if is_for_group => {
                // It must still ask, or its node would never catch up.
                let asks = matches!(envelope.message, Message::Head { ask: true, .. });
                asks.then_some(Envelope {
                    message: Message::Head { commit: None, ask: true },
                    ..envelope
                })
            }
            _ => Some(envelope),
        }
    }
}
