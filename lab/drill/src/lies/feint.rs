//! Sketches that are false, too long, late, repeated or withheld. Its blocks are true, and all that it sends is
//! well formed, so it is never ignored for it. It changes its trick every few heights.

use std::{collections::BTreeMap, sync::Arc};

use baton_group::{BlockOutline, CrewOutline, Envelope, Message};
use baton_protocol::*;

use super::strategy::{Scene, Strategy};

#[derive(Default)]
pub(super) struct Feint {
    /// The sketches that wait for their proposals, by receiver and chain.
    late: BTreeMap<(ServerId, RegionId), Arc<CrewOutline>>,
}

#[derive(Clone, Copy)]
enum Trick {
    Withheld,
    Late,
    /// The true one twice, and then others.
    Repeated,
    /// As many ticks as a block may have, whether or not the next block is heavy.
    Endless,
    /// No commands, or no tick at all.
    Hollow,
    /// The last part is invalid, so only its siblings can begin.
    Lopsided,
}

const TRICKS: [Trick; 6] =
    [Trick::Late, Trick::Endless, Trick::Repeated, Trick::Hollow, Trick::Withheld, Trick::Lopsided];
const HEIGHTS_OF_A_TRICK: u32 = 3;

/// Half of the liars play another trick on each mate.
fn trick(scene: &Scene, to: ServerId, height: Height) -> Trick {
    let mate = scene.order.fault % 2 * to.index();
    TRICKS[((height.0 / HEIGHTS_OF_A_TRICK) as usize + scene.order.fault / 2 + mate) % TRICKS.len()]
}

fn changed(model: &CrewOutline, change: impl Fn(&mut Header, &mut Outline)) -> Message {
    let part = |part: &Arc<BlockOutline>| {
        let (mut header, mut outline) = (Header::clone(&part.header), part.outline.clone());
        change(&mut header, &mut outline);
        BlockOutline { header: Hashed::new(Header { inputs: outline.hash(), ..header }), outline }
    };
    Message::Sketch(Arc::new(CrewOutline::new(model.parts().iter().map(part), 0)))
}

fn hollow(sketch: &CrewOutline) -> Message {
    changed(sketch, |header, outline| match header.height.0 % 2 {
        0 => outline.ticks.clear(),
        _ => outline.ticks.iter_mut().for_each(|tick| tick.commands.clear()),
    })
}

/// On top of this block. Its headers claim a single tick.
fn endless_after(parent: &CrewOutline) -> Message {
    changed(parent, |header, outline| {
        let (parent, height, tick) = (header.hash(), header.height.next(), header.last_tick.next());
        *header = Header { parent, height, first_tick: tick, last_tick: tick, ..header.clone() };
        let ticks = vec![TickOutline::default(); BLOCK_TICKS_MAX as usize];
        *outline = Outline { ticks, ..Outline::default() };
    })
}

impl Feint {
    fn in_place_of(
        &mut self,
        scene: &Scene,
        (to, region): (ServerId, RegionId),
        sketch: &Arc<CrewOutline>,
    ) -> Vec<Message> {
        let last = sketch.parts().last().map(|part| part.header.region);
        match trick(scene, to, sketch.header().height) {
            Trick::Withheld | Trick::Endless => Vec::new(),
            Trick::Late => {
                self.late.insert((to, region), sketch.clone());
                Vec::new()
            }
            Trick::Repeated => {
                let same = || Message::Sketch(sketch.clone());
                vec![same(), same(), hollow(sketch), same()]
            }
            Trick::Hollow => vec![hollow(sketch)],
            Trick::Lopsided => vec![changed(sketch, |header, outline| {
                let stranger = Rejoin { seat: Seat(u8::MAX), nonce: Hash::ZERO };
                outline.rejoins = Vec::from_iter((Some(header.region) == last).then_some(stranger));
            })],
        }
    }
}

impl Strategy for Feint {
    fn tell(&mut self, scene: &mut Scene, to: ServerId, envelope: Envelope) -> Option<Envelope> {
        let region = envelope.region;
        match &envelope.message {
            Message::Sketch(sketch) => {
                let told = self.in_place_of(scene, (to, region), sketch);
                told.into_iter().for_each(|message| scene.tell(to, region, message));
                return scene.act(None);
            }
            Message::Outline(block) => {
                let late = self.late.remove(&(to, region)).map(Message::Sketch);
                let next = trick(scene, to, block.header().height.next());
                let endless = matches!(next, Trick::Endless).then(|| endless_after(block));
                late.into_iter().chain(endless).for_each(|it| scene.tell(to, region, it));
            }
            _ => {}
        }
        Some(envelope)
    }
}
