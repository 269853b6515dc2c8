//! Punctual, true blocks that leave out each region's busiest border, its busiest agency and every
//! request to rejoin. As a follower, it withholds its votes from blocks that let them in.

use std::collections::BTreeMap;

use baton_group::{Envelope, Message};
use baton_protocol::*;

use super::{
    memory::Memory,
    strategy::{Scene, Strategy},
};

#[derive(Default)]
pub(super) struct Censor(BTreeMap<RegionId, Grudge>);

/// How many inputs each border and agency has offered to one region. An input that is left out is
/// counted again with each block, so the censored border and agency stay the busiest.
#[derive(Default)]
struct Grudge {
    borders: BTreeMap<RegionId, usize>,
    agencies: BTreeMap<AgencyId, usize>,
    /// The newest block that held something unwelcome.
    boycotted: Option<Hash>,
}

fn busiest<K: Copy>(tally: &BTreeMap<K, usize>) -> Option<K> {
    tally.iter().max_by_key(|(_, count)| **count).map(|(key, _)| *key)
}

impl Grudge {
    /// Takes out what is unwelcome, and returns how much that was.
    fn sift(&mut self, inputs: &mut Inputs) -> usize {
        for tick in &inputs.ticks {
            for (from, batch) in &tick.batches {
                *self.borders.entry(*from).or_default() += 1 + batch.releases.len();
            }
            for commands in &tick.commands {
                *self.agencies.entry(commands.agency).or_default() += commands.list.len();
            }
        }
        let (border, agency) = (busiest(&self.borders), busiest(&self.agencies));
        let mut removed = inputs.rejoins.drain(..).count();
        for tick in &mut inputs.ticks {
            removed += tick.batches.extract_if(.., |(from, _)| Some(*from) == border).count();
            removed += tick.commands.extract_if(.., |each| Some(each.agency) == agency).count();
        }
        removed
    }

    /// Counts what another's block lets in, and returns whether any of that is unwelcome.
    fn resents(&mut self, memory: &Memory, outline: &Outline) -> bool {
        let heard = outline.commands().filter_map(|hash| memory.commands(hash));
        let commands = Vec::from_iter(heard.map(|signed| &signed.commands));
        for each in &commands {
            *self.agencies.entry(each.agency).or_default() += each.list.len();
        }
        outline.batches().for_each(|(from, _)| *self.borders.entry(from).or_default() += 1);
        let (border, agency) = (busiest(&self.borders), busiest(&self.agencies));
        !outline.rejoins.is_empty()
            || outline.batches().any(|(from, _)| Some(from) == border)
            || commands.iter().any(|each| Some(each.agency) == agency)
    }
}

impl Strategy for Censor {
    fn edit(&mut self, scene: &mut Scene, region: RegionId, _: Tick, inputs: &mut Inputs) {
        if !scene.spares(region) {
            *scene.acts += self.0.entry(region).or_default().sift(inputs) as u64;
        }
    }

    fn hear(&mut self, scene: &mut Scene, Envelope { region, message }: &Envelope) {
        if let Message::Outline(block) = message
            && !scene.is_accomplice(*region, block.header().leader)
        {
            let resented = block.parts().iter().filter(|part| {
                self.0.entry(part.header.region).or_default().resents(scene.memory, &part.outline)
            });
            if resented.count() > 0 {
                self.0.entry(*region).or_default().boycotted = Some(block.header().hash());
            }
        }
    }

    fn tell(&mut self, scene: &mut Scene, _: ServerId, envelope: Envelope) -> Option<Envelope> {
        let withheld = match (&envelope.message, self.0.get(&envelope.region)) {
            (Message::Vote(signed), Some(grudge)) => {
                grudge.boycotted.is_some() && signed.vote.value == grudge.boycotted
            }
            // The liar delivers no batches and passes on no commands, so the others must do it all.
            (message, _) => {
                matches!(
                    message,
                    Message::StreamSlice(_)
                        | Message::CrewSlice(_)
                        | Message::Stretch(_)
                        | Message::Commands(_)
                        | Message::Wanted(_)
                )
            }
        };
        if withheld { scene.act(None) } else { Some(envelope) }
    }
}
