//! Where a run's time went: by step of a handoff, and by group.

use baton_protocol::{RegionId, ServerId};
use serde::Serialize;

use super::Latency;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Phases {
    pub background: HandoffSteps,
    pub stampede: HandoffSteps,
    pub ticks: TickSpread,
    pub groups: Vec<GroupReport>,
}

/// For one crossing, these add up to its transfer.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct HandoffSteps {
    /// From the tick in which it reached the border to that of its release, if that is later.
    pub held_ms: Latency,
    /// From the due time of that tick until a client holds the release.
    pub release_ms: Latency,
    /// From then until a client holds the verdict too.
    pub verdict_ms: Latency,
}

/// For each tick, how long after it was due clients held it of so many of the groups.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct TickSpread {
    pub half_ms: Latency,
    pub nine_tenths_ms: Latency,
    pub all_ms: Latency,
}

/// The regions that share a chain.
#[derive(Clone, Debug, Serialize)]
pub struct GroupReport {
    pub regions: Vec<RegionId>,
    pub servers: Vec<ServerId>,
    pub tick_lag_ms: Latency,
    /// Those that ended here.
    pub crossings: u64,
    pub blocks: u64,
    pub leader_changes: u64,
}
