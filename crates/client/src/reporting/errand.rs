//! What a row of a bulletin is for.

use baton_protocol::{EntityId, KeyStep, RowReply, Tick};

use crate::commands::{Deed, Effect, Sort};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Errand {
    /// Of this entity, and from this tick.
    Report(EntityId, Tick),
    Renewal,
    Creation(EntityId),
    /// Of this entity and from this tick, or else of a free key.
    Removal(Option<(EntityId, Tick)>),
    /// Asks whether this entity is live, which is all that a spawn needs.
    Find(EntityId),
    /// A step that does nothing of what a caller has asked for.
    Preparation,
}

impl Errand {
    pub fn of(step: &KeyStep) -> Self {
        match step {
            KeyStep::Create(it) => Self::Creation(it.id),
            KeyStep::Renew(_) => Self::Renewal,
            KeyStep::RemoveIfBorn { id, tick } | KeyStep::Remove { id, tick } => {
                Self::Removal(Some((*id, *tick)))
            }
            KeyStep::Unbind { id: None, .. } => Self::Removal(None),
            KeyStep::Find(id) => Self::Find(*id),
            _ => Self::Preparation,
        }
    }

    /// What it does to an entity that there is already.
    pub fn deed(self) -> Option<Deed> {
        let (entity, tick, effect) = match self {
            Self::Report(id, tick) => (id, tick, Effect::Moves),
            Self::Removal(Some((id, tick))) => (id, tick, Effect::Ends),
            _ => return None,
        };
        Some(Deed { entity, sort: Sort::Row(tick), effect })
    }

    pub fn can_act(self) -> bool {
        !matches!(self, Self::Find(_) | Self::Preparation)
    }

    /// Whether this reply shows that it has not acted.
    pub fn is_voided_by(self, reply: RowReply) -> bool {
        match reply {
            RowReply::Created | RowReply::Removed(_) | RowReply::Free { .. } => false,
            // A removal that cancels a reservation is answered so, with its own tick.
            RowReply::Gone { revives_from } => {
                !matches!(self, Self::Removal(Some((_, tick))) if tick.next() == revives_from)
            }
            _ => true,
        }
    }
}
