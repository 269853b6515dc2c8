//! How much of a region a snapshot is for.

use baton_protocol::EntityId;

use crate::{Frozen, LabelFilter};

/// Which frozen entities a snapshot lists, and so awaits the verdicts on.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Scope {
    All,
    /// Only this one, and those that cross with it.
    Entity(EntityId),
    /// The same for those whose labels pass.
    Labelled(LabelFilter),
}

impl Scope {
    pub fn covers(&self, frozen: &Frozen) -> bool {
        match self {
            Self::All => true,
            Self::Entity(id) => frozen.members().any(|it| it.id == *id),
            Self::Labelled(filter) => frozen.members().any(|it| filter.admits(it)),
        }
    }
}
