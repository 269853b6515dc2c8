//! The one amendment that no agency signs: a standby takes all the seats of a silent server of its own agency.
//!
//! The agency gains no seat, and the others agreed when the standby was listed. It takes the word of f+1 of
//! each of those groups, so whoever steals a standby's key cannot choose where it sits.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// A server's word that its groups have committed for `standby_s` without a mate. It counts in one edition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Absence {
    pub unix_us: i64,
    signature: Signature,
}

impl Absence {
    pub fn signed(edition: &Edition, absent: ServerId, unix_us: i64, key: &SecretKey) -> Self {
        Self { unix_us, signature: key.sign(&Self::statement(edition, absent, unix_us).0) }
    }

    fn statement(edition: &Edition, absent: ServerId, unix_us: i64) -> Hash {
        Hash::of(Domain::Absence, &(edition.hash(), absent, unix_us))
    }
}

/// Whether f+1 of each of the absent server's groups are witnesses.
pub fn is_witnessed(
    world: &World,
    edition: &Edition,
    absent: ServerId,
    is_witness: impl Fn(ServerId) -> bool,
) -> bool {
    edition.hosted_by(absent).all(|region| {
        let mates = edition.group(region).iter().filter(|it| **it != absent);
        mates.filter(|it| is_witness(**it)).count() > world.f()
    })
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Takeover {
    pub leaver: ServerId,
    pub standby: ServerId,
    /// By witness.
    pub absences: BTreeMap<ServerId, Absence>,
    /// The standby's.
    signature: Signature,
}

impl Takeover {
    pub fn signed(
        edition: &Edition,
        (leaver, standby): (ServerId, ServerId),
        absences: BTreeMap<ServerId, Absence>,
        key: &SecretKey,
    ) -> Self {
        let signature = key.sign(&Self::statement(edition, leaver, &absences).0);
        Self { leaver, standby, absences, signature }
    }

    fn statement(edition: &Edition, leaver: ServerId, absences: &impl BorshSerialize) -> Hash {
        Hash::of(Domain::Takeover, &(edition.hash(), leaver, absences))
    }

    /// The only amendment that may hold it.
    pub fn amendment(&self, edition: &Edition) -> Amendment {
        let reseat = |region| {
            let seat = edition.seat_of(region, self.leaver)?;
            Some(Clause::Reseat { region, seat, server: self.standby })
        };
        let reseats = edition.hosted_by(self.leaver).filter_map(reseat);
        let clauses = [Clause::TakeOver(Box::new(self.clone()))].into_iter().chain(reseats);
        Amendment::to(edition, clauses.collect())
    }

    /// Whether these two servers may change places, whoever says so.
    pub(crate) fn is_allowed(&self, edition: &Edition) -> bool {
        edition.plays_format11()
            && edition.is_standby(self.standby)
            && edition.hosted_by(self.leaver).next().is_some()
            && edition.agency_of(self.leaver) == edition.agency_of(self.standby)
    }
}

impl Amendment {
    pub fn takeover(&self) -> Option<&Takeover> {
        self.clauses.iter().find_map(|clause| match clause {
            Clause::TakeOver(takeover) => Some(&**takeover),
            _ => None,
        })
    }
}

impl Verifier {
    pub fn absence(
        &mut self,
        edition: &Edition,
        (witness, absent): (ServerId, ServerId),
        absence: &Absence,
    ) -> Result<(), ProofError> {
        let statement = Absence::statement(edition, absent, absence.unix_us);
        self.word(edition, witness, statement, &absence.signature)
    }

    /// Checks its signatures. Only the council can know that they were fresh.
    pub(crate) fn takeover(
        &mut self,
        edition: &Edition,
        takeover @ Takeover { leaver, standby, absences, signature }: &Takeover,
    ) -> Result<(), AmendmentError> {
        self.word(edition, *standby, Takeover::statement(edition, *leaver, absences), signature)?;
        if !takeover.is_allowed(edition)
            || !is_witnessed(self.world(), edition, *leaver, |it| absences.contains_key(&it))
        {
            return Err(AmendmentError::NoTakeover);
        }
        Ok(absences.iter().try_for_each(|(by, it)| self.absence(edition, (*by, *leaver), it))?)
    }
}
