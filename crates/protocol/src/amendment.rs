//! Changing a world's members while it runs. `docs/design/protocol.md` has the whole design.
//!
//! An [`Amendment`] becomes a [`Bill`] when enough agencies have signed it. It is [`Enacted`] when
//! the council has put it in an entry, so that no two amendments share a number. Every region then
//! adopts it in a block of its own.

mod bill;
mod enacted;
mod exchange;
mod rules;
mod succession;
mod takeover;

use std::sync::Arc;

pub use bill::{Act, BILL_BYTES_MAX, Bill, Closing, PETITION_STEPS_MAX, Petition};
use borsh::{BorshDeserialize, BorshSerialize};
pub use enacted::Enacted;
pub use exchange::{Editions, Offers};
pub use rules::AmendmentError;
pub use takeover::{Absence, Takeover, is_witnessed};

use crate::*;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Clause {
    /// Lists a server, with the next id. Ids and keys are never used twice, so a new key is a new
    /// server, with an empty disk.
    AddServer {
        agency: AgencyId,
        key: PublicKey,
        address: String,
    },
    Reseat {
        region: RegionId,
        seat: Seat,
        server: ServerId,
    },
    Address {
        server: ServerId,
        address: String,
    },
    /// Names the agency that may close the region, from the block after the one that adopts this.
    Steward {
        region: RegionId,
        agency: AgencyId,
    },
    /// The regions of each patch share a chain from now on. Only a world from format 8 needs it.
    Crews,
    /// Lists an agency, with the next id. It has no servers or seats unless later clauses give it some.
    Admit(Agency),
    Rekey {
        agency: AgencyId,
        key: PublicKey,
    },
    Quotas {
        agency: AgencyId,
        quotas: Quotas,
    },
    /// Retires the agency's key and its servers, whose seats earlier clauses must have refilled. The heir
    /// commands its entities, and is the steward of its regions.
    Expel {
        agency: AgencyId,
        heir: AgencyId,
    },
    /// Blocks are played by the rules of format 10 from now on. Only an older world needs it.
    Format10,
    /// Retires the key of a server that has no seat. Any other is retired by the loss of its last.
    Retire(ServerId),
    /// Blocks are played by the rules of format 11 from now on. Only an older world needs it.
    Format11,
    /// Nothing that the server has signed under an earlier edition convicts it any more.
    Pardon(ServerId),
    /// The proof of a takeover, whose changes of seat follow.
    TakeOver(Box<Takeover>),
    /// Ends an amendment that was signed as one to this edition, of which takeovers have since made another.
    SignedFor {
        amends: EditionId,
        follows: Hash,
    },
    /// Lets a standby claim this seat once it runs, in place of any other that could. Since format 12 a seat
    /// can be promised both within its holder's agency and to another.
    Promise {
        region: RegionId,
        seat: Seat,
        server: ServerId,
    },
    /// Blocks are played by the rules of format 12 from now on. Only an older world needs it.
    Format12,
    /// Stands for a signed [`Clause::Reseat`] that changes nothing, since that server has the seat already,
    /// or the standby that has replaced it. In an expulsion, clauses for the same seat may follow in its place.
    Seated {
        region: RegionId,
        seat: Seat,
        server: ServerId,
    },
}

/// What agencies sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Amendment {
    /// The edition that it amends, and the hash of that edition.
    pub amends: EditionId,
    pub follows: Hash,
    pub clauses: Vec<Clause>,
}

impl Hashable for Amendment {
    const DOMAIN: Domain = Domain::Amendment;
}

impl Amendment {
    pub fn to(edition: &Edition, clauses: Vec<Clause>) -> Self {
        Self { amends: edition.id(), follows: edition.hash(), clauses }
    }

    /// The one that gives an older world what a new one has from the start, if this edition lacks any of
    /// that. The council enacts it by itself.
    pub fn upgrading(world: &World, edition: &Edition) -> Option<Self> {
        let lacks_crews = world.is_older_than_its_council() && !edition.has_crews();
        let lacking = [
            lacks_crews.then_some(Clause::Crews),
            (!edition.plays_format10()).then_some(Clause::Format10),
            (!edition.plays_format11()).then_some(Clause::Format11),
            (!edition.plays_format12()).then_some(Clause::Format12),
        ];
        let clauses = Vec::from_iter(lacking.into_iter().flatten());
        (!clauses.is_empty()).then(|| Self::to(edition, clauses))
    }

    /// Whether it is that one, as far as this or an earlier format knew it. It changes no member, so it
    /// needs no signature.
    fn only_upgrades(&self, world: &World, edition: &Edition) -> bool {
        Self::upgrading(world, edition).is_some_and(|mut due| {
            due.clauses.truncate(self.clauses.len().max(1));
            due == *self
        })
    }

    /// The edition that it makes.
    pub fn number(&self) -> EditionId {
        self.amends.next()
    }

    pub fn seal(&self, world: &World, key: &SecretKey) -> Seal {
        Seal::all(key, world.id(), 0, &[self.hash()]).remove(0)
    }
}

/// The input by which a block moves an amendment on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AmendingStep {
    /// Only the [clerk](format8::CLERK) of format 8 proposed this.
    Enact(Arc<Bill>),
    /// Names the amendment that makes the next edition.
    Adopt(Hash),
    /// Names the first amendment whose terms the region lacks. Its seats stay as they are.
    TakeTerms(Hash),
}

/// What a header says of the next edition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Amending {
    #[default]
    No,
    /// The [clerk](format8::CLERK) enacts the bill with this hash.
    Enacts(Hash),
    /// The clerk has enacted one and has yet to adopt it, so it may enact no other.
    Pending,
    /// The old roster certifies this block, and the next block belongs to the next edition.
    Adopts(Hash),
    /// The region has taken the [terms](crate::Header::terms) of an edition that it has yet to adopt, or does
    /// so now. It may adopt the next edition too.
    Early { terms: EditionId, next_terms: EditionId, adopts: Option<Hash> },
}

impl Amending {
    /// What the header after this one says, if it is of this edition and its block takes this step.
    pub fn then(self, edition: EditionId, step: Option<&AmendingStep>) -> Self {
        let terms = self.next_terms(edition);
        let early = |next_terms, adopts| Self::Early { terms, next_terms, adopts };
        match step {
            Some(AmendingStep::Enact(bill)) => Self::Enacts(bill.hash()),
            Some(AmendingStep::TakeTerms(_)) => early(terms.next(), None),
            Some(AmendingStep::Adopt(hash)) if terms > edition => early(terms, Some(*hash)),
            Some(AmendingStep::Adopt(hash)) => Self::Adopts(*hash),
            None if terms > edition => early(terms, None),
            None if self.is_enacted() => Self::Pending,
            None => Self::No,
        }
    }

    /// The amendment that its block adopts.
    pub fn adopted(self) -> Option<Hash> {
        match self {
            Self::Adopts(hash) => Some(hash),
            Self::Early { adopts, .. } => adopts,
            Self::No | Self::Enacts(_) | Self::Pending => None,
        }
    }

    /// The terms of the next block, which is of this edition.
    pub fn next_terms(self, edition: EditionId) -> EditionId {
        if let Self::Early { next_terms, .. } = self { next_terms } else { edition }
    }

    pub fn is_enacted(self) -> bool {
        matches!(self, Self::Enacts(_) | Self::Pending)
    }
}
