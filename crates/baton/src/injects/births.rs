//! Holding a row back until the clock has passed its entity's birth.
//!
//! A region rejects a command that is valid from before its entity was born, and one that missed a
//! pause has issued ids at ticks that are still to come. A row is dated by the clock, and its date is
//! final once it is in the journal. So the player asks first: the entity's birth region how far it has
//! got, and if that settles nothing, every server where the entity is.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use baton_client::{Client, Error, Present, Reply};
use baton_protocol::*;

/// How long a region's word is awaited. A client can use no server that is further away.
const PATIENCE: Duration = Duration::from_secs(2);
/// How soon a row that still waits asks again.
const REST: Duration = Duration::from_secs(1);

enum Step {
    Asking(Reply<Present>),
    Searching(Reply<(Sighting, Vec<RegionId>)>),
    RestingUntil(Instant),
}

struct Inquiry {
    step: Step,
    /// The earliest tick by which the entity is known to have been born, if it exists.
    born_by: Tick,
}

/// By the place of its row in the list.
#[derive(Default)]
pub struct Births(BTreeMap<usize, Inquiry>);

impl Births {
    /// How many rows are waiting, besides this one.
    pub fn others(&self, place: usize) -> usize {
        self.0.len() - usize::from(self.0.contains_key(&place))
    }

    /// Whether the row may be dated from the tick after `due`. If not, ask again soon.
    pub fn is_past(&mut self, client: &Client, place: usize, order: &Order, due: Tick) -> bool {
        let Order::Entity(id, _) = *order else { return true };
        let world = client.world();
        let Some(home) = id.birth().filter(|it| world.has_region(*it)) else { return true };
        let ask = || Step::Asking(client.confirm_present(&[home], PATIENCE));
        let begin = || Inquiry { step: ask(), born_by: Tick::NEVER };
        let Inquiry { step, born_by } = self.0.entry(place).or_insert_with(begin);
        let mut learn = |tick: Option<Tick>| *born_by = tick.unwrap_or(Tick::NEVER).min(*born_by);
        match step {
            Step::Asking(reply) => {
                if let Some(present) = ended(reply) {
                    let heard = present.ok().filter(|it| it.unheard.is_empty());
                    learn(heard.map(|it| it.tick));
                    if *born_by > due {
                        *step = Step::Searching(client.locate(id));
                    }
                }
            }
            Step::Searching(reply) => {
                if let Some(found) = ended(reply) {
                    learn(found.ok().map(|(sighting, _)| sighting.tick));
                    *step = Step::RestingUntil(Instant::now() + REST);
                }
            }
            Step::RestingUntil(until) if *until <= Instant::now() => *step = ask(),
            Step::RestingUntil(_) => {}
        }
        *born_by <= due && self.0.remove(&place).is_some()
    }
}

fn ended<T>(reply: &Reply<T>) -> Option<Result<T, Error>> {
    reply.has_ended().then(|| reply.wait_for(Duration::ZERO))
}
