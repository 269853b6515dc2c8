//! Keeps its precommits to itself, so that it may be the only one to have a block's certificate. It then
//! shows and gives each mate another part of that block, and no more, to leave their replicas unlevel.

use std::collections::BTreeMap;

use baton_group::{Envelope, Message};
use baton_protocol::{Height, RegionId, ServerId, VoteKind};

use super::strategy::{Scene, Strategy};

#[derive(Default)]
pub(super) struct Scatter {
    /// The newest block of each region that has been shown.
    shown: BTreeMap<RegionId, Height>,
}

fn is_its_part(scene: &Scene, mate: ServerId, region: RegionId) -> bool {
    let siblings = scene.siblings(region);
    siblings.get(mate.index() % siblings.len().max(1)) == Some(&region)
}

impl Strategy for Scatter {
    fn tell(&mut self, scene: &mut Scene, to: ServerId, envelope: Envelope) -> Option<Envelope> {
        let is_withheld = match &envelope.message {
            Message::Vote(it) => it.vote.kind == VoteKind::Precommit && it.vote.value.is_some(),
            Message::Head { .. } | Message::Fetched { .. } | Message::Block { .. } => {
                !is_its_part(scene, to, envelope.region)
            }
            _ => false,
        };
        if is_withheld { scene.act(None) } else { Some(envelope) }
    }

    fn beat(&mut self, scene: &mut Scene, _: u64) {
        for block in scene.memory.all_newest() {
            let (region, height) = (block.header().region, block.header().height);
            if self.shown.insert(region, height) == Some(height) {
                continue;
            }
            for mate in scene.signer.others(region) {
                if is_its_part(scene, mate, region) {
                    let commit = Some(block.commit.clone());
                    scene.tell(mate, region, Message::Head { commit, ask: false });
                }
            }
        }
    }
}
