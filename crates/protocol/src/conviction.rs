//! Who has been caught lying. `journal/convictions.md` has the argument.
//!
//! - **V1.** A proof convicts only while it can be checked by the newest edition, since retired keys
//!   could have forged it.
//! - **V2.** The council orders proofs and amendments in one log. So it knows that a proof came before its
//!   signers retired, and the conviction that it logs outlasts the proof.
//! - **V3.** A conviction stands until the server is retired or [pardoned](crate::Clause::Pardon). Every
//!   vote names its edition, and a pardon covers those that name an earlier one than its own.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Edition, EditionId, Evidence, RegionId, ServerId, World};

/// The most proofs in one agenda. The rest wait for the next entry, which follows soon.
pub const CHARGES_MAX: usize = 32;
/// What they may take together. Any one proof fits, and so does a record of nine thousand convicts.
pub const CONVICTIONS_BYTES_MAX: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum OffenceKind {
    Equivocation,
    FalseBlock,
    Fork,
}

impl OffenceKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Equivocation => "equivocation",
            Self::FalseBlock => "false block",
            Self::Fork => "fork",
        }
    }

    /// What the proof shows, and no more. A disk that lost its last votes signs the same bytes as a liar.
    pub fn meaning(self) -> &'static str {
        match self {
            Self::Equivocation => "signed twice: a lie or an old disk",
            Self::FalseBlock => "proposed what its group found false: a lie or other rules",
            Self::Fork => "certified two blocks: more than f are faulty",
        }
    }
}

/// What a proof shows of one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Offence {
    pub server: ServerId,
    pub kind: OffenceKind,
    pub region: RegionId,
    /// The one that the offending vote names.
    pub edition: EditionId,
}

impl Offence {
    /// V3.
    pub fn is_pardoned(&self, edition: &Edition) -> bool {
        edition.pardons(self.server, self.edition)
    }
}

/// The council's record: one offence for each server at most, in the servers' order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Convictions(Vec<Offence>);

impl Convictions {
    /// Those that have not been pardoned. Any of an edition that the reader lacks is left out.
    pub fn standing<'a>(&'a self, world: &'a World) -> impl Iterator<Item = Offence> + 'a {
        let is_known = |it: &Offence| {
            world.edition_named(it.edition).is_some_and(|then| {
                world.has_region(it.region) && then.seat_of(it.region, it.server).is_some()
            })
        };
        self.0.iter().copied().filter(is_known).filter(|it| !it.is_pardoned(world.edition()))
    }

    /// Whether logging this would convict a server that has yet to be.
    pub fn lacks(&self, offence: &Offence, newest: &Edition) -> bool {
        let logged = self.place_of(offence.server).ok().map(|place| &self.0[place]);
        logged.is_none_or(|it| it.is_pardoned(newest))
            && !offence.is_pardoned(newest)
            && !newest.is_retired(offence.server)
    }

    /// V2 and V3: the record of the next entry. The proofs must have been checked. Every seat has to arrive
    /// at the same, so it goes by the edition of the `sitting` council, and not by the newest.
    pub(crate) fn next(&self, world: &World, sitting: &Edition, charges: &[Evidence]) -> Self {
        let mut next = self.clone();
        for offence in charges.iter().flat_map(|it| it.offences(world)) {
            match next.place_of(offence.server) {
                Ok(place) if next.0[place].edition < offence.edition => next.0[place] = offence,
                Ok(_) => {}
                Err(place) => next.0.insert(place, offence),
            }
        }
        next.0.retain(|it| !it.is_pardoned(sitting) && !sitting.is_retired(it.server));
        next
    }

    fn place_of(&self, server: ServerId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&server, |it| it.server)
    }
}
