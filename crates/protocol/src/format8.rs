//! What format 8 signed about the clock and the members. Its recordings and disks hold this, and nothing new is made.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AgencyId, Amending, Bill, Certificate, Domain, Edition, EditionId, Format, Hash, Hashable,
    Hashed, Header, Height, RegionId, Round, Schedule, ScheduleError, Signatures, Tick, Verifier,
    VoteKind, World,
};

/// The last format that had no council.
pub const FORMAT: Format = Format(8);
/// The region that put its amendments in order.
pub const CLERK: RegionId = RegionId(0);

/// A schedule that f+1 agencies signed whole. Their signatures cover every field before them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedSchedule {
    pub schedule: Schedule,
    pub catch_up_us: i64,
    pub drafted_us: i64,
    pub follows_outage: bool,
    pub first_change: Tick,
    pub signatures: Signatures,
}

impl SignedSchedule {
    /// Of two that a server has held, the one of greater rank was in force.
    pub fn rank(&self) -> (u64, i64, Reverse<Hash>) {
        (self.schedule.number(), self.drafted_us, Reverse(self.id()))
    }

    /// Checks it against each edition, since its signers may have lost their seats since.
    pub fn check(&self, world: &World) -> Result<(), ScheduleError> {
        self.schedule.check(world)?;
        let check = |edition| self.signatures.check(edition, self.statement(world), world.f() + 1);
        check(world.edition()).or_else(|why| {
            // Only an edition in which the signers stood differently is worth the signatures.
            let standing = |edition: &Edition| {
                let seated = edition.seated_agencies();
                let key = |it: AgencyId| seated.contains(&it).then(|| edition.agency(it).key);
                self.signatures.signers().map(key).collect::<Option<Vec<_>>>()
            };
            let mut tried = BTreeSet::from([None, standing(world.edition())]);
            let older = (0..world.edition().id().0).map(EditionId);
            let older = older.filter_map(|id| world.edition_named(id));
            let mut older = older.filter(|edition| tried.insert(standing(edition)));
            older.any(|edition| check(edition).is_ok()).then_some(()).ok_or(why)
        })
    }

    fn id(&self) -> Hash {
        let Self { schedule, catch_up_us, drafted_us, follows_outage, first_change, .. } = self;
        Hash::of(
            Domain::Schedule,
            &(schedule, catch_up_us, drafted_us, follows_outage, first_change),
        )
    }

    pub(crate) fn statement(&self, world: &World) -> Hash {
        Hash::of(Domain::ScheduleSigned, &(world.id(), self.id()))
    }
}

/// A bill in a block that one of the clerk's replicas had locked when the world stopped.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockedBill {
    pub bill: Arc<Bill>,
    pub header: Hashed<Header>,
    pub polka: Certificate,
}

impl LockedBill {
    /// Of two, only the one of greater rank can have been committed.
    pub fn rank(&self) -> (Height, Round) {
        (self.header.height, self.polka.round)
    }

    pub fn is_true(&self, verifier: &mut Verifier) -> bool {
        let Self { bill, header, polka } = self;
        (header.region, header.amending) == (CLERK, Amending::Enacts(bill.hash()))
            && verifier.quorum(&header.vote(polka.round, VoteKind::Prevote), &polka.seals).is_ok()
            && verifier.bill(bill).is_ok()
    }
}
