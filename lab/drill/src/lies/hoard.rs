//! Tries to fill honest servers' memory with things that they must keep for later.
//!
//! In every region it sends outlines for the furthest height that a replica keeps, commands for the
//! mempool both as a client and as a forwarding mate, and commands for a tick that is still far
//! off. It votes and leads honestly meanwhile, so that it is never ignored for long.

use baton_group::{Envelope, Message};
use baton_protocol::*;
use baton_server::PeerFrame;

use super::{
    junk::{self, LIST_BYTES_MAX, Lists},
    strategy::{Scene, Strategy},
};

/// A replica keeps messages for this many heights beyond the one that it is at.
const HEIGHTS_AHEAD: u32 = 16;
/// How far off the postdated commands are. Sooner ones would not pile up, and later ones would
/// outlast a simulated run, which waits to see them go.
const POSTDATED_TICKS: u32 = 30;
/// Once in this many beats it sends an outline that is sure to be caught.
const OVERLONG_EVERY: u64 = 400;

#[derive(Default)]
pub(super) struct Hoard {
    lists: Lists,
    /// Each a quarter as long as the last, so that whatever room is left is filled too.
    outlines: Vec<Hashed<Outline>>,
}

/// The furthest height that a mate would keep. Where the liar cannot see it, it goes by its own.
fn furthest_height(scene: &Scene, mate: ServerId, tip: &Header) -> Height {
    let seen = scene.memory.insights.get(&mate).and_then(|it| it.heights.get(&tip.region));
    seen.unwrap_or(&tip.height).next().plus(HEIGHTS_AHEAD)
}

impl Strategy for Hoard {
    fn beat(&mut self, scene: &mut Scene, beat: u64) {
        let most = scene.signer.junk_bytes;
        if self.outlines.is_empty() {
            let longest = most.min(BLOCK_INPUTS_MAX * size_of::<Hash>());
            self.outlines
                .extend((0..4).map(|n| Hashed::new(junk::long_outline(longest >> (2 * n)))));
        }
        let tips = Vec::from_iter(scene.memory.all_newest().map(CertifiedBlock::header));
        let Some(tip) = tips.get(beat as usize % tips.len().max(1)) else { return };
        let (region, turn) = (tip.region, beat as usize / tips.len());
        let anchor = scene.memory.newest(scene.anchor(region)).map_or(*tip, CertifiedBlock::header);
        let mut list = |tick| self.lists.long(scene, region, tick, most.min(LIST_BYTES_MAX));
        let own = [list(scene.tick.next()), list(scene.tick.plus(POSTDATED_TICKS))];
        let (own, forwarded) = (encode(&Request::Commands(own.into())), list(scene.tick.next()));
        let overlong = (beat + 1).is_multiple_of(OVERLONG_EVERY);
        let overlong = overlong.then(|| Hashed::new(junk::empty_ticks(most - most / 4)));
        for to in scene.signer.others(region) {
            scene.request_encoded(to, own.clone());
            if !scene.memory.has_room_for(to) {
                continue;
            }
            let height = furthest_height(scene, to, anchor);
            let outlines = match &overlong {
                Some(overlong) => vec![overlong],
                None => vec![&self.outlines[0], &self.outlines[1 + turn % 3]],
            };
            let early = outlines.into_iter().map(|it| {
                let message = junk::outline_at(anchor.region, height, it);
                Envelope { region: anchor.region, message }
            });
            let list = Envelope { region, message: Message::Commands(forwarded.clone()) };
            let envelopes = early.chain([list]).collect();
            scene.send_frame(to, encode(&PeerFrame { heartbeat: None, envelopes }));
        }
    }
}
