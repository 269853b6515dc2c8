//! What runs really reached. A pass means little for a fault or a path whose count is zero.

use std::{collections::BTreeMap, fmt, ops::AddAssign};

use baton_drill::{
    lies::{Check, Defect, Forgery},
    scenario::Lie,
};
use baton_group::Path;
use strum::{EnumIter, IntoEnumIterator};

use crate::{
    faults::{Fault, Plot},
    unscripted::Deed,
};

/// Things that happened, as seen from outside the servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
pub(crate) enum Seen {
    Ticks,
    Handoffs,
    HandoffsAtCorners,
    HandoffsWithRiders,
    RefusedClosed,
    RefusedFull,
    Holds,
    CommandsApplied,
    CommandsRejected,
    CommandsRetried,
    CommandsThrottled,
    MotionThrottled,
    ReportsApplied,
    ReportsSuperseded,
    KeysUsedAgain,
    CheckpointsAudited,
    SnapshotsAudited,
    RunsRead,
    CountsChecked,
    SearchesNarrowed,
    BearersProven,
    ListsChecked,
    StreamsTrimmed,
    TornWrites,
    StopsOnDiskError,
    CrashesWhileStarting,
    StopsInSketches,
    RollbacksShown,
    Convictions,
    FirstLocksContested,
    FirstLocksOutvoted,
    Ambushes,
    DisksSpoiltBesideLiars,
    BordersSevered,
    LiarsDeposedInCalm,
    ServersLeftDead,
    ServersLeftLying,
    BesiegersGone,
    FalseEvidenceIgnored,
    LinksShrunk,
    FramesDelayedByLinks,
    GroupsOfSevenOrMore,
    WorldsWithEd25519,
    ChainsOfSixOrMore,
    SharedChainsSideBySide,
    ChainsSplit,
    ChainsMerged,
    Pauses,
    ChangesOfSpeed,
    RivalMotions,
    MotionsSentToSome,
    MotionsSentLate,
    MotionsUnsigned,
    MotionsRefused,
    Interruptions,
    ClockLevelled,
    PausesCalledFinal,
    ChecksOfGroupsOnTheirLease,
    ChecksOfGroupsOutOfLease,
    CouncilsChanged,
    LastingFaults,
    Amendments,
    AgenciesAdmitted,
    AgenciesExpelled,
    KeysChanged,
    QuotasChanged,
    CommandsUnderLaterKeys,
    CommandsOfHeirs,
    CrossingsOnLoan,
    ArrivalsAheadOfTheirAgency,
    GroupsChangedAgain,
    Takeovers,
    BlocksForgedByRetiredKeys,
    ForksForgedByRetiredKeys,
    LyingNewcomers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Count {
    Plot(Plot),
    Fault(Fault),
    /// Things really forged, delayed or withheld.
    Acts(Lie),
    /// The same, by liars that know no script.
    Deeds(Deed),
    DeedsInPauses,
    HabitsGivenUp,
    /// Forgeries that an honest receiver refused for the right reason, by check and by defect.
    Refused(Check),
    RefusedDefect(Defect),
    Path(Path),
    Seen(Seen),
}

impl Count {
    fn all() -> impl Iterator<Item = Self> {
        (Plot::iter().map(Self::Plot))
            .chain(Fault::iter().map(Self::Fault))
            .chain(Lie::iter().map(Self::Acts))
            .chain(Deed::iter().map(Self::Deeds))
            .chain([Self::DeedsInPauses, Self::HabitsGivenUp])
            .chain(Check::iter().map(Self::Refused))
            .chain(Defect::iter().map(Self::RefusedDefect))
            .chain(Path::iter().map(Self::Path))
            .chain(Seen::iter().map(Self::Seen))
    }
}

impl fmt::Display for Count {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Plot(plot) => write!(f, "plot.{plot:?}"),
            Self::Fault(fault) => write!(f, "fault.{fault:?}"),
            Self::Acts(lie) => write!(f, "lie.{lie:?}"),
            Self::Deeds(deed) => write!(f, "unscripted.{deed:?}"),
            Self::DeedsInPauses => write!(f, "unscripted.InPauses"),
            Self::HabitsGivenUp => write!(f, "unscripted.GivenUp"),
            Self::Refused(check) => write!(f, "refused.{check:?}"),
            Self::RefusedDefect(defect) => write!(f, "refused.certificate.{defect:?}"),
            Self::Path(path) => write!(f, "path.{path:?}"),
            Self::Seen(seen) => write!(f, "seen.{seen:?}"),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally(BTreeMap<Count, u64>);

impl Tally {
    pub(crate) fn add(&mut self, count: Count, times: u64) {
        *self.0.entry(count).or_default() += times;
    }

    pub(crate) fn saw(&mut self, seen: Seen, times: impl Into<u64>) {
        self.add(Count::Seen(seen), times.into());
    }

    pub(crate) fn refused(&mut self, forgery: Forgery, times: u64) {
        self.add(Count::Refused(forgery.check), times);
        if let Some(defect) = forgery.defect {
            self.add(Count::RefusedDefect(defect), times);
        }
    }

    /// Everything that is counted, by name, zeros included.
    pub fn counts(&self) -> impl Iterator<Item = (String, u64)> {
        Count::all().map(|count| (count.to_string(), self.0.get(&count).copied().unwrap_or(0)))
    }
}

impl AddAssign<&Tally> for Tally {
    fn add_assign(&mut self, other: &Tally) {
        other.0.iter().for_each(|(count, times)| self.add(*count, *times));
    }
}
