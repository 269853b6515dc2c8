//! Who may change the clock: any f+1 agencies that hold seats. So one of them is honest, and no f
//! can keep the rest from doing it.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// A schedule and the signatures that it has gathered, which may still be too few.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedSchedule {
    pub schedule: Schedule,
    /// In rising order of agency.
    pub signatures: Vec<(AgencyId, Signature)>,
}

impl SignedSchedule {
    pub fn unsigned(schedule: Schedule) -> Self {
        Self { schedule, signatures: Vec::new() }
    }

    /// Adds an agency's signature, in place of any that it had.
    pub fn sign(&mut self, world: &World, key: &SecretKey) -> Result<(), ScheduleError> {
        self.schedule.check(world)?;
        let agency = match world.edition().party_with(&key.public()) {
            Some(Party::Agency(agency)) if world.edition().seated_agencies().contains(&agency) => {
                agency
            }
            _ => return Err(ScheduleError::NoSeat),
        };
        self.signatures.retain(|(signer, _)| *signer != agency);
        self.signatures.push((agency, key.sign(&self.signed_bytes(world).0)));
        self.signatures.sort();
        Ok(())
    }

    /// The agencies that it claims to be signed by.
    pub fn signers(&self) -> impl Iterator<Item = AgencyId> {
        self.signatures.iter().map(|(agency, _)| *agency)
    }

    /// Checks the schedule, and that it has f+1 signatures and no false one.
    pub fn check(&self, world: &World) -> Result<(), ScheduleError> {
        self.check_in(world, world.edition())
    }

    /// The same for a schedule that others say is in force. Its signers may since have lost their
    /// seats or changed their keys.
    pub fn check_held(&self, world: &World) -> Result<(), ScheduleError> {
        let newest = world.edition();
        self.check_in(world, newest).or_else(|why| {
            // Only an edition in which the signers stood differently is worth the signatures.
            let standing = |edition: &Edition| {
                let seated = edition.seated_agencies();
                let key = |it: AgencyId| seated.contains(&it).then(|| edition.agency(it).key);
                self.signers().map(key).collect::<Option<Vec<_>>>()
            };
            let mut tried = BTreeSet::from([None, standing(newest)]);
            let older = (0..newest.id().0).filter_map(|id| world.edition_named(EditionId(id)));
            let mut older = older.filter(|edition| tried.insert(standing(edition)));
            older.any(|edition| self.check_in(world, edition).is_ok()).then_some(()).ok_or(why)
        })
    }

    fn check_in(&self, world: &World, edition: &Edition) -> Result<(), ScheduleError> {
        self.schedule.check(world)?;
        let (signed, seated, mut previous) =
            (self.signed_bytes(world), edition.seated_agencies(), None);
        for (agency, signature) in &self.signatures {
            let key = edition.checking_key(Party::Agency(*agency));
            let is_new = previous.replace(*agency) < Some(*agency);
            if !(is_new && key.is_some_and(|key| key.accepts(&signed.0, signature))) {
                return Err(ScheduleError::BadSignature(*agency));
            }
            if !seated.contains(agency) {
                return Err(ScheduleError::NoSeat);
            }
        }
        let (got, needed) = (self.signatures.len() as u16, world.f() as u16 + 1);
        (got >= needed).then_some(()).ok_or(ScheduleError::Unsigned { got, needed })
    }

    fn signed_bytes(&self, world: &World) -> Hash {
        Hash::of(Domain::ScheduleSigned, &(world.id(), self.schedule.id()))
    }
}
