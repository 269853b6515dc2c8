//! What agencies tell a region to do, and what it answers. `lab/spec/region.md` has the rules.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::*;

/// The longest that a command may stay valid, and so the longest that anything remembers it.
pub const COMMAND_LIFETIME_TICKS_MAX: u32 = 12_000;
/// How long signed [`Commands`] may wait for a block. Short, so that replaying them soon fails.
pub const COMMANDS_LIFETIME_TICKS: u32 = 100;
/// The most that one [`Commands`] may take, encoded.
pub const COMMANDS_BYTES_MAX: usize = 256 << 10;

/// The most of one agency's commands that may wait in a region for their entities.
pub const WAITING_COMMANDS_MAX: usize = 1_024;

/// A command's identity. However often it is sent, it takes effect at most once.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
)]
pub struct CommandId {
    pub agency: AgencyId,
    pub client: ClientId,
    /// Rises with each command of the client, from 1.
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Command {
    pub number: u64,
    /// The client's previous command for the same target, while it is still unanswered.
    pub after: Option<u64>,
    /// It may take effect from tick `valid_from` to tick `valid_until`, both included.
    pub valid_from: Tick,
    pub valid_until: Tick,
    pub order: Order,
}

impl Command {
    /// Whether it retires whichever entity has an id, in whichever stay.
    pub fn is_unpinned_retirement(&self) -> bool {
        matches!(self.order, Order::Entity(_, Action::Retire))
    }

    /// Such a retirement that is to come after itself asks the region never to carry it out.
    pub fn is_recall(&self) -> bool {
        self.after == Some(self.number) && self.is_unpinned_retirement()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Order {
    Spawn(Box<Spawn>),
    /// Refuse entry to exactly these kinds from now on. An empty set opens the region.
    Close {
        region: RegionId,
        kinds: Kinds,
    },
    /// What a caller orders. A client sends it as copies of the two kinds below, one at a time,
    /// unless it is a `RetireSeen`. Blocks of format 8 hold it as it is.
    Entity(EntityId, Action),
    /// A copy for one stay: that of the entity which has been live in the region without a break
    /// since before `valid_from`. The region's release of that entity ends the copy too.
    Pinned(EntityId, Action),
    /// A copy for any stay up to tick `until`, which waits in the region for the entity to come in.
    /// Before format 10 it was as `Pinned`, and waited only for an entry `from` that neighbour.
    Awaiting {
        id: EntityId,
        from: RegionId,
        until: Tick,
        action: Action,
    },
    /// Ends the waits of its client's copies for this entity. It has no answer but theirs.
    StopWaiting(EntityId),
    /// Position reports and steps for keys, all for this region. It is `Applied` as a whole, and the
    /// events of its rows follow. It is in no order with other commands.
    Bulletin(RegionId, Arc<Bulletin>),
    /// For the shapes of this agency, which is the sender or one whose heir that is. It goes to their
    /// [home](World::home_of_shapes), and is answered there once.
    Shapes(AgencyId, Arc<ShapeOrder>),
    /// A copy or a bulletin that is refused if its caller may not have outlived what it would replace.
    Guarded(Box<Guarded>),
}

impl Order {
    pub fn with_guard(self, guard: Option<Guard>) -> Self {
        match guard {
            Some(guard) => Self::Guarded(Guarded { guard, order: self }.into()),
            None => self,
        }
    }

    pub fn guard(&self) -> Option<&Guard> {
        if let Self::Guarded(it) = self { Some(&it.guard) } else { None }
    }

    pub fn unguarded(&self) -> &Self {
        if let Self::Guarded(it) = self { &it.order } else { self }
    }

    /// The entity that it is for, and what is to be done.
    pub fn on_entity(&self) -> Option<(EntityId, &Action)> {
        match self.unguarded() {
            Self::Entity(id, action)
            | Self::Pinned(id, action)
            | Self::Awaiting { id, action, .. } => Some((*id, action)),
            Self::Spawn(_)
            | Self::Close { .. }
            | Self::StopWaiting(_)
            | Self::Bulletin(..)
            | Self::Shapes(..)
            | Self::Guarded(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// A new heading (only its direction counts) at the same speed, until the next turn.
    Steer(Velocity),
    /// A new speed and plan, starting now.
    Drive {
        speed: u32,
        plan: Plan,
    },
    Set(Attributes),
    Retire,
    Board {
        vehicle: EntityId,
    },
    Alight,
    /// Lets this agency's people board the vehicle, in place of any that was invited before.
    /// Those who are aboard already stay.
    Invite(Option<AgencyId>),
    /// Retires the entity that was live in this region at this tick with these hops, if it has been
    /// ever since. That tells a forgery from the real entity, however alike they are. Like a spawn,
    /// it goes to one region and is answered there once.
    RetireSeen {
        region: RegionId,
        tick: Tick,
        hops: u32,
    },
    Label(Box<LabelChange>),
    /// Offers to lend it to this agency, in place of any offer before.
    Offer(AgencyId),
    /// Takes command of an entity that is offered to the sender.
    Accept,
    /// Ends a loan or an offer. Either side may.
    Recall,
    /// Sets a vehicle's guests down where it is, and withdraws its invitation.
    SetDown,
}

/// One client's commands for one region, applied in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commands {
    pub region: RegionId,
    pub agency: AgencyId,
    pub client: ClientId,
    /// The first tick that may hold them; the last is [`COMMANDS_LIFETIME_TICKS`] later.
    pub tick: Tick,
    pub list: Vec<Command>,
}

impl Hashable for Commands {
    const DOMAIN: Domain = Domain::Commands;
}

impl Commands {
    pub fn last_tick(&self) -> Tick {
        self.tick.plus(COMMANDS_LIFETIME_TICKS)
    }

    pub fn id_of(&self, command: &Command) -> CommandId {
        CommandId { agency: self.agency, client: self.client, number: command.number }
    }
}

/// An agency seals all that it sends in one tick, to any regions, with one signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedCommands {
    pub commands: Hashed<Commands>,
    pub seal: Seal,
}

impl SignedCommands {
    /// The most memory that these commands take. A decoded command is up to three times as long as
    /// its encoding. The fixed part is generous, so that a limit on bytes also limits a queue's
    /// length.
    pub fn footprint(&self) -> usize {
        Self::footprint_of(self.commands.size())
    }

    /// The same for any list of this size.
    pub fn footprint_of(size: usize) -> usize {
        3 * size + (4 << 10)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It took effect, on this entity (for a spawn, the new one).
    Applied(Option<EntityId>),
    /// Nothing happened, and it may still take effect.
    TryAgain(Obstacle),
    /// This copy had no effect, and no later copy will.
    Rejected(Rejection),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    NotHere,
    /// Released to this neighbour, and not yet settled.
    Crossing(RegionId),
    OutOfOrder,
    /// `valid_from` is still to come.
    Early,
    /// Too many other clients have commanded the entity lately, or the agency's commands have
    /// caused more events, dedup counters or tombstones than its quotas allow for now.
    Busy,
    /// A retirement of format 8 has been taken back. It has had no effect here, and can have none.
    Recalled,
    /// The entity's stay is another than the one that the copy was for, or the wait for it is over.
    Missed,
    /// The copy waits in the region for its entity, and will be answered again.
    Awaited,
    /// Another has written since its [`Guard`]'s ticks, or has the turn.
    Overtaken,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    #[error("this command, or a later one of its client, has been answered already")]
    Replayed,
    #[error("the command's last valid tick has passed")]
    Expired,
    #[error(
        "that is for another agency to do: only a region's administrator may close it, and only an \
         entity's own agency may command it, or its borrower while it is lent"
    )]
    WrongAgency,
    #[error("no such entity existed when the command was made")]
    UnknownEntity,
    #[error("the entity has been retired")]
    Retired,
    #[error("a value in the command is out of range")]
    Malformed,
    #[error(
        "the agency has as many entities, bytes or ids in that region as its quotas allow: see \
         `entities_max` and `held_bytes_max`, and `baton status` for how to raise them"
    )]
    OverQuota,
    #[error(
        "the entity cannot do that now: a person can board a vehicle with room, within 100 m and \
         in the same region, if it is their agency's or has invited their agency; a rider must \
         alight before being driven; and only an offer can be accepted, or a loan or offer recalled"
    )]
    Impossible,
    #[error(
        "no entity with that id and those hops has been live in that region ever since that tick"
    )]
    NotAsSeen,
    #[error("the agency has no shape of one of those names, so none was erased")]
    NoSuchShape,
    #[error(
        "the agency would have over {SHAPES_MAX} shapes, or over {} MiB of them, which is about \
         2 million points: erase or simplify some",
        SHAPE_BYTES_MAX >> 20
    )]
    TooManyShapes,
}

/// What an entity remembers of one client. It travels with the entity, which is what makes a
/// command take effect once and in order even across a border.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DedupCounter {
    pub client: ClientId,
    /// The highest command number that has had a final answer.
    pub number: u64,
    /// The latest `valid_until` among those commands. After it, the dedup counter can be forgotten.
    pub expires: Tick,
}
