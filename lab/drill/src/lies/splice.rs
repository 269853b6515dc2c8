//! Blocks of a shared chain whose parts are each true, and do not make a whole.

use std::{collections::VecDeque, sync::Arc};

use baton_group::{BlockOutline, CrewOutline, Envelope, Message};
use baton_protocol::{
    BLOCK_TICKS_MAX, Hash, Hashed, Header, Inputs, RegionId, Seat, ServerId, Tick, TickInputs, Vote,
};

use super::strategy::{Scene, Strategy};

const BLOCKS_KEPT: usize = 16;

/// What is done to the victim's part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cut {
    LeftOut,
    Repeated,
    Moved,
    OtherLeader,
    OtherEdition,
    /// It ends before the others.
    Short,
    /// It does not adopt an amendment with the others. While there is none, it is short.
    Unamended,
}

impl Cut {
    /// The number of the fault chooses among them.
    pub const ALL: [Self; 7] = [
        Self::LeftOut,
        Self::Repeated,
        Self::Moved,
        Self::OtherLeader,
        Self::OtherEdition,
        Self::Short,
        Self::Unamended,
    ];
}

pub(super) struct Splice {
    cut: Cut,
    /// The hashes of our node's newest blocks, each with what is sent in its place.
    spliced: VecDeque<(Hash, Arc<CrewOutline>)>,
}

impl Splice {
    pub fn new(fault: usize) -> Self {
        Self { cut: Cut::ALL[fault % Cut::ALL.len()], spliced: VecDeque::new() }
    }

    fn splice(&self, scene: &Scene, block: &CrewOutline) -> Option<CrewOutline> {
        let mut parts = Vec::from_iter(block.parts().iter().map(|it| BlockOutline::clone(it)));
        let victim = scene.victim_among_siblings(parts.get(1)?.header.region);
        let index = parts.iter().position(|part| part.header.region == victim)?;
        let mut header = Header::clone(&parts[index].header);
        let (next, seats) = ((index + 1) % parts.len(), scene.signer.world.group_size() as u8);
        match self.cut {
            Cut::LeftOut => drop(parts.remove(index)),
            Cut::Repeated => parts[next] = parts[index].clone(),
            Cut::Moved => parts.swap(index, next),
            Cut::OtherLeader => {
                header.leader = Seat((header.leader.0 + 1) % seats);
                parts[index].header = Hashed::new(header);
            }
            Cut::OtherEdition => {
                header.edition.0 ^= 1;
                parts[index].header = Hashed::new(header);
            }
            Cut::Short | Cut::Unamended => return None,
        }
        Some(CrewOutline::new(parts, block.bytes))
    }

    fn in_place_of(&self, value: Option<Hash>) -> Option<&Arc<CrewOutline>> {
        self.spliced.iter().find(|(ours, _)| Some(*ours) == value).map(|(_, spliced)| spliced)
    }
}

impl Strategy for Splice {
    fn edit(&mut self, scene: &mut Scene, region: RegionId, _: Tick, inputs: &mut Inputs) {
        let is_victim = scene.victim_among_siblings(region) == region;
        let ticks = inputs.ticks.len().min(BLOCK_TICKS_MAX as usize - 1);
        match self.cut {
            _ if scene.siblings(region).len() == 1 => return,
            Cut::Unamended if inputs.amending.is_some() => {
                inputs.amending.take_if(|_| is_victim);
            }
            Cut::Short | Cut::Unamended => {
                inputs.ticks.resize(ticks + usize::from(!is_victim), TickInputs::default());
            }
            _ => return,
        }
        *scene.acts += u64::from(is_victim);
    }

    fn hear(&mut self, scene: &mut Scene, Envelope { region, message }: &Envelope) {
        if let Message::Outline(block) = message
            && scene.signer.seat_in(*region) == Some(block.header().leader)
            && self.in_place_of(Some(block.header().hash())).is_none()
            && let Some(spliced) = self.splice(scene, block)
        {
            self.spliced.truncate(BLOCKS_KEPT - 1);
            self.spliced.push_front((block.header().hash(), Arc::new(spliced)));
        }
    }

    fn tell(&mut self, scene: &mut Scene, _: ServerId, envelope: Envelope) -> Option<Envelope> {
        let message = match &envelope.message {
            Message::Outline(block) => {
                self.in_place_of(Some(block.header().hash())).cloned().map(Message::Outline)
            }
            Message::Vote(signed) if scene.signer.is_ours(signed) => {
                let value = self.in_place_of(signed.vote.value).map(|it| it.header().hash());
                value.map(|_| Message::Vote(scene.signer.sign(Vote { value, ..signed.vote })))
            }
            _ => None,
        };
        let region = envelope.region;
        Some(message.map_or(envelope, |message| scene.act(Envelope { region, message })))
    }
}
