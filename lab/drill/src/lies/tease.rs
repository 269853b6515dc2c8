//! Withholds and falsifies what goes ahead to the neighbours: notices, early bytes and seals. All that it
//! sends is well formed, so it is never ignored for it. It changes its trick every few ticks.

use baton_group::{Envelope, Message};
use baton_protocol::{CrewSlice, Hashed, Header, Packed, ServerId, StreamHeads, Stretch, Vote};

use super::{
    strategy::{Scene, Strategy},
    theft::Theft,
};

pub(super) struct Tease;

#[derive(Clone, Copy)]
enum Trick {
    /// True notices, so that the neighbours bet, and then nothing.
    NoticesAlone,
    /// The same with no batches in them.
    BareNotices,
    /// Each seat next door is told something else, or nothing, and every other one that we are late.
    Uneven,
    /// Notices, bytes and seals of a block with a made-up batch, and then the true ones.
    FalseFirst,
    FalseAlone,
}

const TRICKS: [Trick; 5] =
    [Trick::NoticesAlone, Trick::FalseFirst, Trick::BareNotices, Trick::Uneven, Trick::FalseAlone];
const TICKS_OF_A_TRICK: u32 = 4;

/// For the same place in the stream, in a block that differs in nothing else.
fn falsified(scene: &Scene, stretch: &Stretch) -> Stretch {
    let (from, to) = stretch.border();
    let mut batch = Theft::Duplicate.batch(scene, from, to);
    // Long enough for the neighbour's seats to tell each other that they hold it.
    batch.releases = vec![batch.releases[0].clone(); 200];
    let batch = Packed::from(Hashed::new(batch));
    let heads = Hashed::new(StreamHeads(vec![(to, stretch.start.after(batch.hash()))]));
    let header = Hashed::new(Header { streams: heads.hash(), ..Header::clone(&stretch.header) });
    Stretch { header, heads, batches: vec![batch], ..stretch.clone() }
}

/// Sends false bytes in place of the first that a message carries, with a notice of them and a true seal.
fn send_false(scene: &mut Scene, to: ServerId, Envelope { region, message }: &Envelope) {
    let (stretch, precommit) = match message {
        Message::Stretch(stretch) => (Some(stretch), None),
        Message::CrewSlice(slice) => (slice.stretches.first(), Some(slice.precommit)),
        _ => return,
    };
    let Some(stretch) = stretch.map(|it| falsified(scene, it)) else { return };
    if let Some(precommit) = precommit.map(|it| Vote { value: stretch.block(), ..it }) {
        let signed = scene.signer.sign(precommit);
        for seals in [Vec::new(), vec![(signed.seat, signed.seal)]] {
            let slice = CrewSlice { precommit, seals, stretches: Vec::new() };
            scene.tell(to, *region, Message::CrewSlice(slice));
        }
    }
    scene.tell(to, *region, Message::Stretch(stretch));
}

impl Strategy for Tease {
    fn tell(
        &mut self,
        scene: &mut Scene,
        to: ServerId,
        mut envelope: Envelope,
    ) -> Option<Envelope> {
        let is_notice = match &envelope.message {
            Message::CrewSlice(slice) => slice.seals.is_empty(),
            Message::Stretch(_) => false,
            _ => return Some(envelope),
        };
        let turn = (scene.tick.0 / TICKS_OF_A_TRICK) as usize + scene.order.fault;
        let is_sent = match TRICKS[turn % TRICKS.len()] {
            Trick::NoticesAlone => is_notice,
            Trick::BareNotices => {
                if let Message::CrewSlice(slice) = &mut envelope.message {
                    slice.stretches.clear();
                }
                is_notice
            }
            Trick::Uneven => {
                if to.index().is_multiple_of(2) {
                    scene.tell(to, envelope.region, Message::Late);
                }
                scene.roll(2) == 0
            }
            trick @ (Trick::FalseFirst | Trick::FalseAlone) => {
                send_false(scene, to, &envelope);
                matches!(trick, Trick::FalseFirst)
            }
        };
        if is_sent { Some(envelope) } else { scene.act(None) }
    }
}
