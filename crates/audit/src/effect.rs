//! What an applied command was seen to do, and whether that is what was ordered.
//!
//! The replay has already checked the events against the rules that bind every command, such as
//! that nothing jumps. It cannot do more, since blocks do not say what was ordered.

use std::{ops::Range, sync::Arc};

use baton_protocol::*;

/// A command's final answer, as history has it.
pub struct Answer {
    pub id: CommandId,
    pub region: RegionId,
    pub tick: Tick,
    pub result: Result<Effect, Rejection>,
}

#[derive(Debug)]
pub enum Effect {
    Nothing,
    Closed(Kinds),
    Uploaded(Hash),
    Revised(AgencyId, Arc<ShapeChange>),
    Spawned(Box<Entity>),
    Steered {
        id: EntityId,
        speed: u32,
        was_moving: bool,
        velocity: Velocity,
    },
    /// Before and after.
    Changed(Box<[Entity; 2]>, Guests),
    Retired {
        id: EntityId,
        hops: u32,
        /// The ticks at whose end it was live there, since it last came.
        live: Range<Tick>,
    },
}

/// What became of the riders who needed an invitation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guests {
    None,
    Aboard,
    SetDown,
}

impl Effect {
    pub fn entity(&self) -> Option<EntityId> {
        match self {
            Self::Nothing | Self::Closed(_) | Self::Uploaded(_) | Self::Revised(..) => None,
            Self::Spawned(entity) => Some(entity.id),
            Self::Changed(pair, _) => Some(pair[0].id),
            Self::Steered { id, .. } | Self::Retired { id, .. } => Some(*id),
        }
    }

    pub fn obeys(&self, order: &Order, applied_in: RegionId) -> bool {
        match (order, self) {
            (Order::Close { region, kinds }, Self::Closed(closed)) => {
                (*region, kinds) == (applied_in, closed)
            }
            (Order::Shapes(_, order), Self::Uploaded(hash)) => {
                matches!(&**order, ShapeOrder::Upload(bytes) if Upload::hash_of(bytes) == *hash)
            }
            (Order::Shapes(owner, order), Self::Revised(whose, change)) => {
                owner == whose && is_ordered(change, order)
            }
            (Order::Spawn(spawn), Self::Spawned(entity)) => {
                let Entity { kind, speed, plan, motion, attributes, extras, .. } =
                    (**entity).clone();
                let label = extras.label.clone();
                **spawn == Spawn { kind, at: motion.from, speed, plan, attributes, label }
                    && extras == spawn.extras()
            }
            (
                Order::Entity(id, Action::RetireSeen { region, tick, hops }),
                Self::Retired { id: it, hops: its, live },
            ) => (id, *region, hops) == (it, applied_in, its) && live.contains(tick),
            (Order::Entity(id, action), _) => self.entity() == Some(*id) && self.is(action),
            _ => false,
        }
    }

    fn is(&self, action: &Action) -> bool {
        match (action, self) {
            (Action::Retire, Self::Retired { .. }) => true,
            (Action::Steer(heading), Self::Steered { speed, was_moving, velocity, .. }) => {
                follows(*velocity, *heading, if *was_moving { *speed } else { 0 })
            }
            (_, Self::Changed(pair, guests)) => {
                let undue =
                    if *action == Action::SetDown { Guests::Aboard } else { Guests::SetDown };
                *guests != undue && ordered(action, pair).is_some_and(|due| due == pair[1])
            }
            _ => false,
        }
    }
}

fn is_ordered(change: &ShapeChange, order: &ShapeOrder) -> bool {
    match (change, order) {
        (ShapeChange::Erased(erased), ShapeOrder::Erase(keys)) => erased == keys,
        (ShapeChange::Drawn(drawings), ShapeOrder::Draw { uploads, rest }) => {
            encode(drawings).strip_suffix(&rest[..]).is_some_and(|uploaded| {
                uploaded.chunks(UPLOAD_BYTES).map(Upload::hash_of).eq(uploads.iter().copied())
            })
        }
        _ => false,
    }
}

/// What the action makes of the entity. Where the rules leave a choice, it is taken from `after`.
fn ordered(action: &Action, [before, after]: &[Entity; 2]) -> Option<Entity> {
    let riding = matches!(before.status, Status::Aboard(_));
    let (before, motion, status) = (before.clone(), after.motion, Status::Free);
    // The replay checks the invitation at a loan's end, since that depends on the edition.
    let is_returned = before.lent_to().is_some() && after.lent_to().is_none();
    let before = if is_returned { Entity { invited: after.invited, ..before } } else { before };
    match action.clone() {
        Action::Set(attributes) => Some(Entity { attributes, ..before }),
        Action::Label(change) => Some(relabelled(before, *change)),
        Action::Drive { speed, plan } if !riding => {
            Some(Entity { speed, plan, motion, status, ..before })
        }
        Action::Board { vehicle } if !riding => {
            Some(Entity { motion, status: Status::Aboard(vehicle), ..before })
        }
        Action::Invite(invited) => Some(Entity { invited, ..before }),
        Action::SetDown => Some(Entity { invited: None, ..before }),
        Action::Offer(to) => Some(before.with_loan(Some(Loan::Offered(to)))),
        Action::Accept => before.offered_to().map(|by| before.with_loan(Some(Loan::Accepted(by)))),
        Action::Recall => before.extras.loan.map(|_| before.with_loan(None)),
        Action::Alight if riding => Some(alighted(before, motion)),
        _ => None,
    }
}

/// The regions have their own code for this, so that a fault in it shows.
fn relabelled(mut entity: Entity, change: LabelChange) -> Entity {
    let old = LabelParts::clone(&entity.extras.label);
    let label = LabelParts {
        name: change.name.unwrap_or(old.name),
        r#type: change.r#type.unwrap_or(old.r#type),
        priority: change.priority.unwrap_or(old.priority),
        tags: change.tags.unwrap_or(old.tags),
    };
    entity.extras.edit(|parts| parts.label = label.into());
    entity
}

/// A rider who has been set down at `motion.from`.
pub fn alighted(rider: Entity, motion: Motion) -> Entity {
    let motion = Motion { velocity: Velocity::default(), ..motion };
    Entity { plan: Plan::Stop, motion, status: Status::Free, ..rider }
}

/// Velocities are whole millimetres a second on each axis, so they miss a speed by up to this.
const ROUNDING: f64 = 3.0;

fn length(x: f64, y: f64) -> f64 {
    (x * x + y * y).sqrt()
}

pub fn within_speed(velocity: Velocity, speed: u32) -> bool {
    length(velocity.x.into(), velocity.y.into()) <= f64::from(speed) + ROUNDING
}

fn follows(velocity: Velocity, heading: Velocity, speed: u32) -> bool {
    let scale = f64::from(speed) / length(heading.x.into(), heading.y.into());
    let error = |is: i32, heading: i32| f64::from(is) - f64::from(heading) * scale;
    length(error(velocity.x, heading.x), error(velocity.y, heading.y)) <= ROUNDING
}
