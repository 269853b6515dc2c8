//! Liars that plan for the order in which seats lead. Their blocks are true and they vote like anybody,
//! so nothing convicts them, and they look as fit to lead as any honest seat.

use baton_group::{Envelope, Message};
use baton_protocol::*;

use super::{
    censor::Censor,
    strategy::{Scene, Strategy},
};

/// Censors in its own blocks, punctually, and hands over like an honest leader.
#[derive(Default)]
pub(super) struct Skim(Censor);

impl Strategy for Skim {
    fn edit(&mut self, scene: &mut Scene, region: RegionId, first: Tick, inputs: &mut Inputs) {
        self.0.edit(scene, region, first, inputs);
    }
}

/// Names an accomplice in every block, so that none of them leads for long enough to be complained of.
pub(super) struct Relay;

impl Strategy for Relay {
    fn name_leader(&mut self, scene: &mut Scene, region: RegionId, chosen: Seat) -> Seat {
        let accomplice = mates(scene, region).find(|seat| scene.is_accomplice(region, *seat));
        accomplice.map_or(chosen, |seat| scene.act(seat))
    }
}

/// Names an honest heir in every block, and keeps that block from it, so that the heir's round fails.
#[derive(Default)]
pub(super) struct Trip {
    /// It trips each in turn, so that all of them are blamed.
    turns: usize,
}

impl Strategy for Trip {
    fn name_leader(&mut self, scene: &mut Scene, region: RegionId, chosen: Seat) -> Seat {
        self.turns += usize::from(scene.anchor(region) == region);
        let honest =
            Vec::from_iter(mates(scene, region).filter(|it| !scene.is_accomplice(region, *it)));
        honest.get(self.turns % honest.len().max(1)).copied().unwrap_or(chosen)
    }

    fn tell(&mut self, scene: &mut Scene, to: ServerId, envelope: Envelope) -> Option<Envelope> {
        let is_withheld = match &envelope.message {
            Message::Outline(it) => {
                scene.signer.world.edition().server_at(envelope.region, it.header().leader)
                    == Some(to)
            }
            message => matches!(message, Message::Block { .. } | Message::Fetched { .. }),
        };
        if is_withheld { scene.act(None) } else { Some(envelope) }
    }
}

/// Behaves until it is named. Its blocks then reach the honest seats late, by the order's delay.
#[derive(Default)]
pub(super) struct Lurk {
    /// With the time at which each is let go.
    held: Vec<(i64, ServerId, Envelope)>,
}

impl Strategy for Lurk {
    fn tell(&mut self, scene: &mut Scene, to: ServerId, envelope: Envelope) -> Option<Envelope> {
        let is_proposal = match &envelope.message {
            Message::Vote(it) => matches!(it.vote.kind, VoteKind::Proposal { .. }),
            message => matches!(message, Message::Outline(_)),
        };
        if !is_proposal || scene.order.delay.is_zero() || scene.order.accomplices.contains(&to) {
            return Some(envelope);
        }
        self.held.push((scene.unix_us + scene.order.delay.as_micros() as i64, to, envelope));
        scene.act(None)
    }

    fn beat(&mut self, scene: &mut Scene, _: u64) {
        let now_us = scene.unix_us;
        let due = self.held.extract_if(.., |(until_us, ..)| *until_us <= now_us);
        due.for_each(|(_, to, Envelope { region, message })| scene.tell(to, region, message));
    }
}

fn mates(scene: &Scene, region: RegionId) -> impl Iterator<Item = Seat> + use<> {
    let (ours, seats) = (scene.signer.seat_in(region), scene.signer.world.group_size());
    (0..seats as u8).map(Seat).filter(move |seat| Some(*seat) != ours)
}
