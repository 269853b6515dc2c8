//! The block that a leader has proposed ahead, while a follower puts it together.

use baton_protocol::Moment;

use crate::patch::CrewAssembly;

/// How far a follower has got with the block that its leader has proposed ahead.
#[derive(Default)]
pub(super) enum NextBlock {
    #[default]
    Awaited,
    Gathering(Box<Gathering>),
    /// It is executed once. If that failed, it is left until its height begins.
    Executed,
}

pub(super) struct Gathering {
    pub assembly: CrewAssembly,
    pub arrived: Moment,
    /// Whether we have looked for what we lack.
    pub has_looked: bool,
    /// When we asked for its commands, if we did.
    pub asked: Option<Moment>,
}

impl NextBlock {
    pub fn assembly(&self) -> Option<&CrewAssembly> {
        let Self::Gathering(gathering) = self else { return None };
        Some(&gathering.assembly)
    }
}
