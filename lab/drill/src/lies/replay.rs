//! Says again what was once true: old messages to peers, old blocks to clients, and old batches and
//! commands in new blocks, whose headers are true to them.

use std::collections::BTreeMap;

use baton_group::{Envelope, Message, Want};
use baton_protocol::*;
use rand::seq::IndexedRandom;

use super::strategy::{Scene, Strategy};

const MESSAGES_KEPT: usize = 256;
const MESSAGE_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Replay {
    heard: Vec<Envelope>,
    /// The last of each that was in one of the region's blocks. Of batches, we see only our own blocks'.
    batches: BTreeMap<RegionId, (RegionId, Hashed<Batch>)>,
    commands: BTreeMap<RegionId, SignedCommands>,
}

/// Spends the agency's whole quota on copies, as an excuse for leaving out its new commands.
fn crowd_out(world: &World, old: &Hashed<Commands>, tick: &mut TickInputs) {
    let quota = world.edition().agency(old.agency).quotas.commands_max as usize;
    let share = BLOCK_INPUT_BYTES_MAX / 3 / world.edition().agencies().len();
    tick.commands.retain(|commands| commands.agency != old.agency);
    let copies = (quota / old.list.len()).min(share.div_ceil(old.size()));
    tick.commands.extend(std::iter::repeat_n(old.clone(), copies));
}

impl Strategy for Replay {
    fn hear(&mut self, scene: &mut Scene, envelope: &Envelope) {
        let region = envelope.region;
        match &envelope.message {
            Message::Outline(block) => {
                for part in block.parts() {
                    let named = part.outline.commands().filter_map(|it| scene.memory.commands(it));
                    self.commands.extend(named.last().map(|it| (part.header.region, it.clone())));
                }
            }
            // A mate asks for the replayed commands. The node dropped them when they were first
            // committed, so the liar answers in its place.
            Message::Want(Want::Inputs(lacking)) => {
                let old = self.commands.get(&region);
                if let Some(old) = old.filter(|it| lacking.commands.contains(&it.commands.hash())) {
                    scene.tell_group(region, &Message::Wanted(old.clone().into()));
                }
            }
            _ => {}
        }
        if encoded_len(envelope) > MESSAGE_BYTES_MAX {
            return;
        }
        // At random, so that what is kept is of all ages.
        self.heard.push(envelope.clone());
        if self.heard.len() > MESSAGES_KEPT {
            self.heard.swap_remove(scene.roll(MESSAGES_KEPT as u32) as usize);
        }
    }

    fn edit(&mut self, scene: &mut Scene, region: RegionId, first: Tick, inputs: &mut Inputs) {
        if scene.spares(region) {
            return;
        }
        let world = &scene.signer.world;
        let usable = |old: &&Hashed<Commands>| {
            old.region == region
                && old.agency.index() < world.edition().agencies().len()
                && !old.list.is_empty()
                && (old.tick..=old.last_tick()).contains(&first)
        };
        // Where it can, the liar replays only batches in some regions and only commands in others.
        // A block with both would be refused for either, which could hide a missing check.
        let commands = self.commands.get(&region).map(|old| &old.commands).filter(usable);
        let newest = inputs.ticks.iter().flat_map(|tick| &tick.batches).last().cloned();
        let batch = self.batches.get(&region).cloned();
        self.batches.extend(newest.map(|newest| (region, newest)));
        match (batch, commands) {
            (batch, Some(old)) if batch.is_none() || region.0.is_multiple_of(2) => {
                crowd_out(world, old, &mut inputs.ticks[0]);
            }
            (Some(old), _) => inputs.ticks[0].batches.insert(0, old),
            (None, _) => return,
        }
        *scene.acts += 1;
    }

    fn answer(&mut self, scene: &mut Scene, response: Response) -> Option<Response> {
        match &response {
            Response::Block(block) if scene.roll(4) == 0 => {
                let old = scene.memory.oldest(block.header().region).unwrap_or(block);
                Some(scene.act(Response::Block(old.clone())))
            }
            _ => Some(response),
        }
    }

    fn beat(&mut self, scene: &mut Scene, beat: u64) {
        let Some(Envelope { region, message }) = self.heard.choose(scene.rng) else { return };
        scene.tell_group(*region, message);
        if !scene.dares(beat, 150) {
            return;
        }
        // A true vote, passed off as one of this height, of the next round or of another region.
        let signed = self.heard.iter().find_map(|heard| match &heard.message {
            Message::Vote(signed) if !scene.signer.is_ours(signed) => Some(signed.clone()),
            _ => None,
        });
        if let Some((mut signed, block)) = signed.zip(scene.some_block()) {
            let (region, height) = block.commit.certificate.place(block.header());
            signed.vote = Vote { region, height: height.next(), round: Round(1), ..signed.vote };
            scene.tell_group(region, &Message::Vote(signed));
        }
    }
}
