//! Each way in which a promise can be broken, and which promise or handoff rule that is.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Breach {
    Duplicate,
    Vanished,
    /// A spawn with an id that is not its region's next.
    WrongId,
    /// Two entities of one agency have one key.
    KeyDoubled,
    RiderUnaccounted,
    /// A `Free` entity ends a tick outside its region.
    Astray,
    FalseCheckpoint,
    FalseSnapshot,
    /// A header commits to other names, lists or counts than its region holds.
    FalseIndex,
    /// Something is missing from the entries, or is not of this world.
    Uncheckable,

    MissingCertificate,
    ShortCertificate,
    FalseCertificate,
    /// A header names another edition than the one that its region has adopted, or an amendment is
    /// unsound.
    WrongEdition,

    Fork,
    LostCommand,

    TickGap,
    Rewind,
    BrokenParent,
    /// Certified changes that do not decode, or do not fit their header.
    MalformedBlock,
    /// A watcher was given a header that is not in the chain.
    FalseDelivery,

    /// A crossing of a severed border, or a border severed with no fork.
    SeveredBorder,

    /// An arrival with no release, or a change with no cause.
    Seizure,
    AlteredInTransit,
    /// A jump, or more than the entity's speed.
    Teleport,
    /// An entity's motion ran out, and it was left standing.
    MissedWake,
    AppliedTwice,
    AppliedOutOfOrder,
    /// A position report undid one that was no older.
    StaleReport,
    AppliedUnoffered,
    WrongAgency,
    WrongEffect,
    BadCommandApplied,
    GoodCommandRejected,
    /// Rejected for good, or out of date, and applied all the same.
    RejectedButApplied,

    /// A schedule that f+1 agencies have not signed, or that the charter does not allow.
    FalseSchedule,

    /// A release that is misnumbered, or not of an entity at that border.
    WrongRelease,
    ConsumedTwice,
    ConsumedOutOfOrder,
    EarlyVerdict,
    UnexplainedRefusal,
    /// Accepted against the region's closure or an agency's quota.
    WrongAdmission,
    /// A settlement that contradicts its verdict, or is not of the oldest open release.
    WrongSettlement,
    EarlySettlement,
    SettledWithoutVerdict,
    /// Released with no room, or held with room.
    WrongHold,
}

impl Breach {
    pub fn promise(self) -> &'static str {
        use Breach::*;
        match self {
            Duplicate | Vanished | WrongId | RiderUnaccounted | FalseCheckpoint | Uncheckable => {
                "P1"
            }
            MissingCertificate | ShortCertificate | FalseCertificate | WrongEdition => "P2",
            Fork | LostCommand => "P3",
            TickGap | Rewind | BrokenParent | MalformedBlock | FalseDelivery => "P4",
            SeveredBorder => "P5",
            Seizure | AlteredInTransit | Teleport | MissedWake | AppliedTwice
            | AppliedOutOfOrder | AppliedUnoffered | WrongAgency | WrongEffect
            | BadCommandApplied | GoodCommandRejected | RejectedButApplied => "P6",
            KeyDoubled => "P8",
            StaleReport => "P6",
            FalseSchedule => "P7",
            Astray | WrongRelease => "H1",
            ConsumedTwice | ConsumedOutOfOrder | EarlyVerdict | UnexplainedRefusal
            | WrongAdmission => "H2",
            WrongSettlement | EarlySettlement => "H3",
            SettledWithoutVerdict => "H4",
            WrongHold => "H5",
            FalseSnapshot | FalseIndex => "H6",
        }
    }
}
