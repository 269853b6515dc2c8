//! Tries to halt a group for good, by making every honest proposal unacceptable to the others.
//!
//! As leader, the liar gives each mate commands that it then leaves out of a block. The mates
//! forward them, which fills the room that each keeps in its mempool for each other. The liar also
//! gives each a private list, which only that mate will propose, and falls silent. A replica that
//! needed room in its mempool to accept a proposal would now refuse them all. Commands expire only
//! as ticks are committed, so the group would stay halted after the liar had gone.

use std::collections::BTreeMap;

use baton_group::{Envelope, Message};
use baton_protocol::*;
use rand::seq::IteratorRandom;

use super::{
    junk::{LIST_BYTES_MAX, Lists},
    strategy::{Scene, Strategy},
    wire::frame_of,
};

/// A server takes commands into its mempool from about this long before their tick is due.
const POOLING_LEAD_US: i64 = 120_000;
/// The time between attempts. A mate forwards nothing more until it has paid for the last fillers.
const REST_US: i64 = 600_000;
/// How long it stays silent in a region that goes on all the same.
const SILENCE_US: i64 = 1_000_000;

/// One attempt on one region.
struct Trap {
    region: RegionId,
    /// The first tick that is never to be committed. The fillers are for the tick before.
    tick: Tick,
    has_sent_fillers: bool,
    has_sent_private_lists: bool,
}

#[derive(Default)]
pub(super) struct Wedge {
    trap: Option<Trap>,
    /// The regions where it says nothing, each with the tick at which it meant to halt them.
    silent: BTreeMap<RegionId, Tick>,
    lists: Lists,
}

/// The room that a replica keeps for one agency's commands from one mate.
fn forward_room(world: &World) -> usize {
    (world.limits().mempool_bytes as usize).div_ceil(4)
}

impl Wedge {
    /// Chooses a region that the liar leads, since the attack needs the lead. If there is none, it
    /// chooses any, and the same lists then test that region's honest leader.
    fn choose_trap(&self, scene: &mut Scene, rest_us: i64) -> Option<Trap> {
        let tips = || scene.memory.all_newest().map(CertifiedBlock::header);
        let open = || tips().filter(|header| !self.silent.contains_key(&header.region));
        let mut victims = open().filter(|it| scene.victim_among_siblings(it.region) == it.region);
        let led = victims.find(|header| scene.signer.seat_in(header.region) == Some(header.leader));
        Some(Trap {
            region: led.or_else(|| open().choose(scene.rng))?.region,
            tick: scene.schedule.tick_at(scene.unix_us + rest_us + POOLING_LEAD_US).plus(2),
            has_sent_fillers: false,
            has_sent_private_lists: false,
        })
    }

    /// The fewest lists that fill one room.
    fn fillers(&mut self, scene: &Scene, region: RegionId, tick: Tick) -> Vec<SignedCommands> {
        let room = forward_room(&scene.signer.world);
        let bytes = room.div_ceil(3).min(LIST_BYTES_MAX);
        let first = self.lists.long(scene, region, tick, bytes);
        let more = room.div_ceil(first.footprint()) - 1;
        (0..more).map(|_| self.lists.long(scene, region, tick, bytes)).chain([first]).collect()
    }

    /// Sends each kind of list as soon as a mempool would take it.
    fn bait(&mut self, scene: &mut Scene, trap: &mut Trap) {
        let (region, tick, signer) = (trap.region, trap.tick, scene.signer);
        let (now_us, schedule) = (scene.unix_us, scene.schedule);
        let is_open = |tick| now_us >= schedule.due_us(tick) - POOLING_LEAD_US;
        if is_open(tick.minus(1)) && !std::mem::replace(&mut trap.has_sent_fillers, true) {
            for to in signer.others(region) {
                for filler in self.fillers(scene, region, tick.minus(1)) {
                    scene.request(to, &Request::Commands(vec![filler]));
                }
            }
        }
        if is_open(tick) && !std::mem::replace(&mut trap.has_sent_private_lists, true) {
            // The liar sends these as a server, because the fillers have used up its agency's
            // rate limit as a client. Its own node gets a private list too. Otherwise that node
            // could make a proposal that all accept, and end the halt, once the lie is over.
            for to in signer.others(region) {
                let private = self.lists.long(scene, region, tick, 0);
                scene.tell(to, region, Message::Commands(private));
            }
            let private = self.lists.long(scene, region, tick, 0);
            scene.request(signer.me, &Request::Commands(vec![private]));
        }
    }

    /// Fills the room that the mates keep for the liar itself, which nothing forwarded can use.
    fn shut_itself_out(&mut self, scene: &mut Scene, region: RegionId, tick: Tick) {
        let frame =
            frame_of(region, self.fillers(scene, region, tick).into_iter().map(Message::Commands));
        scene.signer.others(region).for_each(|to| scene.send_frame(to, frame.clone()));
    }
}

/// Whether every mate holds all the others' fillers, as far as the liar can see. If not, falling
/// silent would only lose it the lead.
fn is_ready(scene: &Scene, region: RegionId) -> bool {
    let full_bytes = forward_room(&scene.signer.world) * scene.signer.others(region).count();
    let mut seen = scene.signer.others(region).filter_map(|mate| scene.memory.insights.get(&mate));
    seen.all(|insight| insight.held_bytes >= full_bytes)
}

impl Strategy for Wedge {
    /// The node is about to propose. If that is for the trap's tick, the liar falls silent there.
    fn edit(&mut self, scene: &mut Scene, region: RegionId, first: Tick, _: &mut Inputs) {
        if let Some(trap) = self.trap.take_if(|trap| trap.region == region && first >= trap.tick)
            && is_ready(scene, region)
        {
            self.silent.extend(scene.siblings(region).iter().map(|it| (*it, trap.tick)));
            self.shut_itself_out(scene, region, trap.tick);
        }
    }

    fn tell(&mut self, scene: &mut Scene, _: ServerId, envelope: Envelope) -> Option<Envelope> {
        if self.silent.contains_key(&envelope.region) { scene.act(None) } else { Some(envelope) }
    }

    fn beat(&mut self, scene: &mut Scene, beat: u64) {
        self.silent.retain(|region, tick| {
            let reached = scene.memory.newest(*region).map_or(*tick, |it| it.header().last_tick);
            scene.schedule.due_us(reached) < scene.schedule.due_us(*tick) + SILENCE_US
        });
        self.trap.take_if(|trap| scene.tick > trap.tick.next());
        let rest_us = if beat < 10 { 0 } else { REST_US };
        if let Some(mut trap) = self.trap.take().or_else(|| self.choose_trap(scene, rest_us)) {
            self.bait(scene, &mut trap);
            self.trap = Some(trap);
        }
    }
}
