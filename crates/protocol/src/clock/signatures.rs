//! The signatures that agencies have put to one statement about the clock.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AgencyId, Edition, Hash, Party, ScheduleError, SecretKey, Signature};

/// In rising order of agency. Only an agency that holds a seat may sign.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signatures(pub Vec<(AgencyId, Signature)>);

impl Signatures {
    /// Adds an agency's signature, in place of any that it had.
    pub(crate) fn add(
        &mut self,
        edition: &Edition,
        key: &SecretKey,
        statement: Hash,
    ) -> Result<(), ScheduleError> {
        let agency = match edition.party_with(&key.public()) {
            Some(Party::Agency(agency)) if edition.seated_agencies().contains(&agency) => agency,
            _ => return Err(ScheduleError::NoSeat),
        };
        self.merge(&Self(vec![(agency, key.sign(&statement.0))]));
        Ok(())
    }

    /// Adds signatures of the same statement.
    pub fn merge(&mut self, more: &Self) {
        self.0.retain(|(ours, _)| more.signers().all(|theirs| theirs != *ours));
        self.0.extend(&more.0);
        self.0.sort();
    }

    /// The agencies that they claim to be of.
    pub fn signers(&self) -> impl Iterator<Item = AgencyId> {
        self.0.iter().map(|(agency, _)| *agency)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Checks that there are enough, and that none is false.
    pub(crate) fn check(
        &self,
        edition: &Edition,
        statement: Hash,
        needed: usize,
    ) -> Result<(), ScheduleError> {
        let (seated, mut previous) = (edition.seated_agencies(), None);
        for (agency, signature) in &self.0 {
            let key = edition.checking_key(Party::Agency(*agency));
            let is_new = previous.replace(*agency) < Some(*agency);
            if !(is_new && key.is_some_and(|key| key.accepts(&statement.0, signature))) {
                return Err(ScheduleError::BadSignature(*agency));
            }
            if !seated.contains(agency) {
                return Err(ScheduleError::NoSeat);
            }
        }
        let (got, needed) = (self.count() as u16, needed as u16);
        (got >= needed).then_some(()).ok_or(ScheduleError::Unsigned { got, needed })
    }
}
