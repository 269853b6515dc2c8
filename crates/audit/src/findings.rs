//! What the audit concludes.

use std::{collections::BTreeMap, fmt, ops::AddAssign};

use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{Breach, Coverage, Gap};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Findings {
    /// Whether all that the entries can show has held. Checking nothing is itself a violation.
    pub ok: bool,
    /// The earliest few of each kind, in order of tick.
    pub violations: Vec<Violation>,
    /// How many violations there were in all.
    pub violation_count: u64,
    pub coverage: Coverage,
    /// The entries came from a recording that has no end, and were checked up to the cut.
    pub cut_short: bool,
    /// See [`Recording::unread_bytes`](crate::Recording::unread_bytes).
    pub unread_bytes: u64,
    /// Nothing is said of these ticks, or of these regions.
    pub gaps: Vec<Gap>,
    pub unrecorded_regions: Vec<RegionId>,
    /// The first tick that every region has: 0, unless some began from a checkpoint.
    pub start_tick: Tick,
    /// The world ticks after `start_tick` for which every entity's owner was established. Those of
    /// `gaps` are not among them.
    pub ticks_checked: u32,
    pub clock: ClockFindings,
    /// How many entities there were at the last of those ticks.
    pub entities: u64,
    pub handoffs: HandoffCounts,
    pub commands: CommandFindings,
    /// In a passive recording, how often each agency's command ids took effect again or out of
    /// order. An agency can cause that by itself, so it proves nothing against the servers.
    pub reused_ids: BTreeMap<AgencyId, u64>,
    /// How many position reports were applied.
    pub reports: u64,
    /// In a passive recording, how often each agency gave a second entity a key that was in use.
    /// Baton's own client never does, but an agency's may, so it proves nothing against the servers.
    pub doubled_keys: BTreeMap<AgencyId, u64>,
    pub checkpoints: Tally,
    /// Counted by region.
    pub snapshots: Tally,
    pub deliveries: Tally,
    pub evidence: Vec<Conviction>,
    /// Evidence that proved nothing. A liar may serve it, so it breaks no promise.
    pub false_evidence: u64,
    /// Evidence of a fork or a false block by a roster that has since been changed. Its retired keys
    /// could have forged it, so it is not weighed.
    pub lapsed_evidence: u64,
}

impl Findings {
    /// Whether a promise is shown to have broken. If not, and yet it is not `ok`, something could not
    /// be checked.
    pub fn shows_a_breach(&self) -> bool {
        self.violations.iter().any(|violation| violation.kind != Breach::Uncheckable)
    }

    pub fn has(&self, kind: Breach) -> bool {
        self.violations.iter().any(|violation| violation.kind == kind)
    }
}

/// The checked ticks in exercise time and in wall time, which differ by pauses and changes of speed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ClockFindings {
    /// The number of the newest schedule among the entries.
    pub schedule: u64,
    pub exercise_ms: u64,
    /// When the first and the last were due. `None` for a tick that the schedule does not reach, or
    /// whose time is not proven.
    pub start_unix_ms: Option<i64>,
    pub end_unix_ms: Option<i64>,
    /// The same, proven or not.
    pub estimated_end_unix_ms: Option<i64>,
    /// The times of later ticks are estimates, which are wrong if the entries lack a change of the clock.
    pub proven_until: Tick,
}

/// A vehicle with its riders counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct HandoffCounts {
    pub done: u64,
    pub refused: u64,
    /// Crossings given up because the entity turned away while it was held.
    pub abandoned: u64,
    /// Released, with no verdict among the entries.
    pub open_at_end: u64,
    pub held_at_end: u64,
}

impl AddAssign for HandoffCounts {
    fn add_assign(&mut self, other: Self) {
        self.done += other.done;
        self.refused += other.refused;
        self.abandoned += other.abandoned;
        self.open_at_end += other.open_at_end;
        self.held_at_end += other.held_at_end;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CommandFindings {
    #[serde(flatten)]
    pub sent: CommandCounts,
    /// In history, whoever sent them.
    pub applied: u64,
}

/// What became of the commands that were sent. A drill's report has these too.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize,
)]
pub struct CommandCounts {
    pub offered: u64,
    /// These three go by what the client told its user.
    pub acknowledged: u64,
    pub rejected: u64,
    pub unanswered: u64,
    /// Acknowledged, but absent from history.
    pub lost: u64,
    /// Acknowledged at a tick after the end of what was checked.
    pub unchecked: u64,
}

impl AddAssign for CommandCounts {
    fn add_assign(&mut self, other: Self) {
        self.offered += other.offered;
        self.acknowledged += other.acknowledged;
        self.rejected += other.rejected;
        self.unanswered += other.unanswered;
        self.lost += other.lost;
        self.unchecked += other.unchecked;
    }
}

/// Things that were served to clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    pub checked: u64,
    /// Their tick was not replayed, or they were recorded minutes after it.
    pub unchecked: u64,
}

impl Tally {
    pub(crate) fn with_unchecked(self, more: usize) -> Self {
        Self { unchecked: self.unchecked + more as u64, ..self }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.checked += other.checked;
        self.unchecked += other.unchecked;
    }
}

/// Misbehaviour that is proven.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Conviction {
    /// [`Evidence::name`].
    pub offence: &'static str,
    /// See [`OffenceKind::meaning`].
    pub meaning: &'static str,
    pub region: RegionId,
    /// Empty for a fork across two rounds, where an honest seat may have signed both sides.
    pub servers: Vec<ServerId>,
    /// The name of each server's agency.
    pub agencies: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub kind: Breach,
    /// Such as `P1` or `H3`.
    pub promise: &'static str,
    pub entity: Option<EntityId>,
    pub region: Option<RegionId>,
    pub tick: Option<Tick>,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:?}", self.promise, self.kind)?;
        self.entity.map_or(Ok(()), |entity| write!(f, ", entity {entity}"))?;
        self.region.map_or(Ok(()), |region| write!(f, ", region {region}"))?;
        self.tick.map_or(Ok(()), |tick| write!(f, ", tick {tick}"))?;
        write!(f, ": {}", self.message)
    }
}
