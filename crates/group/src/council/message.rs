//! What servers say to each other about the clock.

use std::sync::Arc;

use baton_protocol::{
    Absence, Agenda, Bill, Certificate, CertifiedEntry, ClockEntry, Commit, EditionId, Frontier,
    Hash, Hashed, Overruns, Rank, Seal, Seat, ServerId, Sightings, SignedMotion, SignedVote, Tick,
    Vote,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// What any server tells its contacts.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockNews {
    /// The [`ClockEntry::rank`] of the sender's entry.
    pub holds: Rank,
    /// Its [`ClockEntry::gist`] and [`ClockEntry::runs_low_us`].
    pub gist: Hash,
    pub runs_low_us: i64,
    /// That entry, if the receiver lacks it, and has asked for it or cannot wait.
    pub entry: Option<Arc<CertifiedEntry>>,
    /// Whether the receiver is to send its own.
    pub wants_entry: bool,
    /// The latest tick that the sender knows any region to have reached.
    pub furthest: Tick,
    /// The proof of that, if the council needs it and the receiver lacks it.
    pub frontier: Option<Frontier>,
    /// The last tick that is proven to the sender to have been overrun, and the last that it has the receiver's
    /// own word for.
    pub overrun: Tick,
    pub receivers_overrun: Tick,
    /// The proof and the sender's own word, if the receiver lacks them and the clock has yet to get there.
    pub overruns: Overruns,
    /// When a region was last proven to the sender to be committing, or 0.
    pub moved_us: i64,
    /// The proof of that and the sender's own word, if the receiver could use them.
    pub sightings: Sightings,
    /// The worst that the sender can prove of a region, by [`ClockEntry::parts_unrecorded`].
    pub parts_unrecorded: u64,
    /// The proof of that, if the receiver has none as bad.
    pub unrecorded: Option<Frontier>,
    /// Whether the receiver is to reply with its own news.
    pub ask: bool,
}

/// What the council's seats tell each other, and what a newcomer tells them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CouncilMessage {
    /// The sender's own. A proposal of a new entry comes with its agenda.
    Vote(SignedVote, Option<Arc<Agenda>>),
    Polka(Polka),
    /// Passed on, in case a client reached only the sender.
    Motion(Arc<SignedMotion>),
    /// A part of the bill that the sender would propose.
    Bill(Arc<Bill>),
    /// The sender may have forgotten its votes, and asks for an entry with this nonce.
    Rejoin(Hash),
    /// The sender has a seat in the newest edition's council, and can vote as soon as that sits.
    Ready,
    /// Answers a `Rejoin`, if the sender has kept its own votes.
    Remembers,
    Unlock(Unlock),
    /// For a standby, from a mate of one of its agency's servers.
    Absent(AbsenceReport),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbsenceReport {
    pub edition: EditionId,
    pub absent: ServerId,
    pub absence: Absence,
    /// Some of those that the takeover's bill needs.
    pub closings: Vec<Arc<Commit>>,
}

/// An entry that a quorum has prevoted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Polka {
    pub entry: Hashed<ClockEntry>,
    pub certificate: Certificate,
}

/// What a seat that holds no lock precommits in place of nothing. No entry has this hash.
pub const UNLOCKED: Hash = Hash([0xff; 32]);

/// Precommits for [`UNLOCKED`], of so many seats that a certified entry would leave an honest one of them
/// locked. So none was in this round or before, or ever can be, and those rounds' locks bind no longer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unlock {
    pub vote: Vote,
    /// In the order of their seats.
    pub seals: Vec<(Seat, Seal)>,
}
