//! Tries to get honest leaders deposed.
//!
//! The liar withholds its first prevotes, so that a single honest mate's blame is enough. Its agency
//! then gives a leader and one mate different lists, short and long, in all the regions that they
//! share. The mate must ask for the one kind and forward the other, and every limit on either is used up.

use baton_group::{Envelope, Message};
use baton_protocol::*;
use rand::seq::IteratorRandom;

use super::{
    junk::{LIST_BYTES_MAX, Lists},
    strategy::{Scene, Strategy},
};

/// The beats between strikes, in which the limits refill.
const REST_BEATS: u64 = 50;
const LISTS_IN_A_REGION: usize = 8;

#[derive(Default)]
pub(super) struct Frame {
    lists: Lists,
}

impl Strategy for Frame {
    fn tell(&mut self, scene: &mut Scene, _: ServerId, envelope: Envelope) -> Option<Envelope> {
        let leader = scene.memory.newest(envelope.region).map(|block| block.header().leader);
        let is_withheld = matches!(&envelope.message, Message::Vote(SignedVote { vote, .. })
            if (vote.kind, vote.round) == (VoteKind::Prevote, Round(0)) && vote.value.is_some())
            && leader.is_some_and(|seat| !scene.is_accomplice(envelope.region, seat));
        if is_withheld { scene.act(None) } else { Some(envelope) }
    }

    fn beat(&mut self, scene: &mut Scene, beat: u64) {
        if !beat.is_multiple_of(REST_BEATS) {
            return;
        }
        let (signer, memory) = (scene.signer, scene.memory);
        let leader_of = |tip: &Header| signer.world.edition().server_at(tip.region, tip.leader);
        let tips = || memory.all_newest().map(CertifiedBlock::header);
        let honest = tips().filter(|tip| !scene.is_accomplice(tip.region, tip.leader));
        let Some(aim) = Vec::from_iter(honest).into_iter().choose(scene.rng) else { return };
        let mates = signer.others(aim.region).filter(|mate| Some(*mate) != leader_of(aim));
        let Some((leader, mate)) = leader_of(aim).zip(mates.choose(scene.rng)) else { return };
        let is_shared = |region| signer.others(region).any(|server| server == mate);
        for tip in tips().filter(|tip| leader_of(tip) == Some(leader) && is_shared(tip.region)) {
            for _ in 0..LISTS_IN_A_REGION {
                let bytes = scene.choose([0, 0, 0, 10_000, 40_000, LIST_BYTES_MAX]);
                let tick = scene.tick.plus(scene.choose([1, 2]));
                let list = self.lists.long(scene, tip.region, tick, bytes);
                let to = scene.choose([leader, mate]);
                scene.request(to, &Request::Commands(vec![list]));
            }
        }
    }
}
