//! What agencies tell the council about a recorder.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{RecorderId, RecorderProgress, RecorderTerms};
use crate::{AgencyId, Domain, Hash, Party, ProofError, SecretKey, Signature, World};

/// The most in one agenda.
pub const FILINGS_MAX: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Filing {
    /// Its own agency's asks for the name, and another's consents.
    Name(RecorderTerms),
    Drop(RecorderId),
    /// Only its own agency's counts. The ticks must be on the recorder's disk.
    Receipt(RecorderId, RecorderProgress),
}

impl Filing {
    pub fn recorder(&self) -> RecorderId {
        match self {
            Self::Name(terms) => terms.id(),
            Self::Drop(id) | Self::Receipt(id, _) => *id,
        }
    }

    /// Signs it with each of these keys that is an agency's.
    pub fn signed<'a>(
        self,
        world: &World,
        keys: impl IntoIterator<Item = &'a SecretKey>,
    ) -> SignedFiling {
        let statement = self.statement(world);
        let sign = |key: &SecretKey| match world.edition().party_with(&key.public())? {
            Party::Agency(agency) => Some((agency, key.sign(&statement.0))),
            Party::Server(_) => None,
        };
        SignedFiling { signatures: keys.into_iter().filter_map(sign).collect(), filing: self }
    }

    fn statement(&self, world: &World) -> Hash {
        Hash::of(Domain::Filing, &(world.id(), self))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedFiling {
    pub filing: Filing,
    pub signatures: BTreeMap<AgencyId, Signature>,
}

impl SignedFiling {
    /// The agencies that claim to have signed it.
    pub fn signers(&self) -> impl Iterator<Item = AgencyId> {
        self.signatures.keys().copied()
    }

    /// Checks that nothing in it is out of range, and that no signature is false.
    pub(crate) fn check(&self, world: &World) -> Result<(), ProofError> {
        let is_sound = match &self.filing {
            Filing::Name(terms) => terms.are_sound(world),
            Filing::Drop(_) => true,
            Filing::Receipt(_, it) => it.halted.keys().all(|region| world.has_region(*region)),
        };
        is_sound.then_some(()).ok_or(ProofError::WrongContent)?;
        let statement = self.filing.statement(world);
        let are_true = self.signatures.iter().all(|(agency, signature)| {
            let key = world.edition().checking_key(Party::Agency(*agency));
            key.is_some_and(|key| key.accepts(&statement.0, signature))
        });
        are_true.then_some(()).ok_or(ProofError::BadSignature)
    }
}
