//! What a source has said that the world may lack. A bridge writes nothing else, since that would undo
//! what people have done to an entity. It is saved with each thing's record.

use std::ops::BitOr;

use baton_protocol::{Hash, Kind, Label, Tick, World};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Owed {
    pub place: Sent,
    pub parts: Parts,
    /// A world in which an entity has had that place, and a tick by which it had. It is forgotten before the
    /// bridge removes the entity.
    pub had: Option<(Hash, Tick)>,
    /// For the kind, the name and the type, the world that was given the last change, and a tick by which it was.
    given: [Option<(Hash, Tick)>; 3],
}

impl Owed {
    /// Those that were owed, and are no longer, have been given in this world by this tick.
    pub fn set_parts(&mut self, parts: Parts, now: (Hash, Tick)) {
        let each = |it: Parts| [it.kind, it.name, it.r#type];
        for ((given, was_owed), is_owed) in
            self.given.iter_mut().zip(each(self.parts)).zip(each(parts))
        {
            if was_owed && !is_owed {
                *given = Some(now);
            }
        }
        self.parts = parts;
    }

    /// A branch lacks the changes that another world was given after they parted.
    pub fn owe_what_is_missed_in(&mut self, world: &World) {
        let is_missed = |(by, tick)| by != world.id() && tick > world.first_tick();
        let [kind, name, r#type] = self.given.map(|it| it.is_some_and(is_missed));
        self.parts = self.parts | Parts { kind, name, r#type };
    }

    /// If so, and there is no entity now, somebody has retired it.
    pub fn was_had_in(&self, world: &World) -> bool {
        self.had.is_some_and(|(by, tick)| {
            by == world.id() || world.parent().is_some_and(|it| it.world == by && tick <= it.tick)
        })
    }
}

/// Whether a row has left with an event's place. It is saved before that row leaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Sent {
    /// A memory of format 11 does not say.
    #[default]
    Unknown,
    No,
    /// An entity with a report from this tick or a later one has had the place.
    At(Tick),
}

/// Those that a report gives only to a new entity.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Parts {
    pub kind: bool,
    pub name: bool,
    pub r#type: bool,
}

impl Parts {
    pub const NONE: Self = Self { kind: false, name: false, r#type: false };
    pub const ALL: Self = Self { kind: true, name: true, r#type: true };
    /// Nobody else can change it, so it is always safe to compare.
    pub const KIND: Self = Self { kind: true, ..Self::NONE };

    pub fn that_differ(one: (Kind, &Label), other: (Kind, &Label)) -> Self {
        Self {
            kind: one.0 != other.0,
            name: one.1.name != other.1.name,
            r#type: one.1.r#type != other.1.r#type,
        }
    }
}

impl BitOr for Parts {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self {
            kind: self.kind || other.kind,
            name: self.name || other.name,
            r#type: self.r#type || other.r#type,
        }
    }
}
