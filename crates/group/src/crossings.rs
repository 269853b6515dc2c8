//! What happens at a region's borders, for the operator's metrics and the server's share of its machine.

use std::time::Duration;

use baton_protocol::RegionId;

/// Some crossings that have fared alike. A vehicle with its riders is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crossings {
    /// The source of those that were released, and the destination of the others.
    pub region: RegionId,
    pub step: CrossingStep,
    pub count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrossingStep {
    Released,
    /// A crowd's certified batch has come, and waits for a block. Fewer crossings than that are not told of.
    Awaited,
    /// There are no times if we got the block by catching up, since they would be those of our absence.
    Accepted(Option<CrossingTimes>),
    Refused,
}

/// Each ends at our commit of the block that accepts the entity, and leaves out pauses. Neither has
/// the time for which it was held before its release, which only the source knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CrossingTimes {
    /// From the due time of the tick in which it was to cross.
    pub handoff: Duration,
    /// From that of the tick of its release.
    pub transfer: Duration,
}
