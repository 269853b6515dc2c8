//! The commands of a recording. Blocks do not say what was ordered, so each is known by what it did.

use std::mem;

use baton_protocol::{Entity, Event, Kind, Point, Status};

pub use crate::effect::{Answer, Effect, Guests};
use crate::replay::Replay;

pub struct Ordered {
    pub answer: Answer,
    /// The entity that it was applied to, at the end of that tick or as it left the region.
    pub subject: Option<Entity>,
    /// The vehicle that this entity has boarded or left.
    pub vehicle: Option<Entity>,
}

/// What was asked of some regions in some ticks.
#[derive(Default)]
pub struct Deeds {
    /// The commands that were answered for good.
    pub orders: Vec<Ordered>,
    /// Where each entity was as it was removed, by a command or by its key.
    pub removals: Vec<(Kind, Point)>,
}

/// Replays one tick, and adds its deeds.
pub(crate) fn add_tick(deeds: &mut Deeds, replay: &mut Replay, events: Vec<Event>) {
    let removed = |it: &Event| if let Event::Retired(id) = it { Some(*id) } else { None };
    let removed = Vec::from_iter(events.iter().filter_map(removed));
    replay.tick_with_leavers(events);
    let answers = mem::take(&mut replay.facts.answers);
    let find = |id| replay.last_seen(id).map(|it| it.entity.clone());
    let carrier = |it: &Entity| if let Status::Aboard(id) = it.status { Some(id) } else { None };
    let ordered = |answer: Answer| {
        let effect = answer.result.as_ref().ok();
        let vehicle = match effect {
            Some(Effect::Changed(pair, _)) => pair.iter().find_map(carrier).and_then(find),
            _ => None,
        };
        Ordered { subject: effect.and_then(Effect::entity).and_then(find), vehicle, answer }
    };
    deeds.orders.extend(answers.into_iter().map(ordered));
    let removed = removed.iter().filter_map(|id| replay.leaver(*id));
    deeds.removals.extend(removed.map(|it| (it.entity.kind, it.position)));
}
