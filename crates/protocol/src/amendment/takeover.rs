//! The one amendment that no agency signs: a standby takes all the seats of a silent server of its own agency,
//! or claims those that it has been promised.
//!
//! The agencies agreed when the standby was listed. It takes the word of f+1 of
//! each of those groups, so whoever steals a standby's key cannot choose where it sits.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// A server's word that its groups have committed for `standby_s` without a mate, or are ready for a successor.
/// It counts in one edition.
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
    edition.seats_of(absent).into_iter().all(|(region, seat)| {
        edition.others_at(region, seat).filter(|it| is_witness(*it)).count() > world.f()
    })
}

impl Edition {
    /// The servers whose word counts in a takeover that has this subject.
    pub fn witnesses_of(&self, subject: ServerId) -> BTreeSet<ServerId> {
        let seats = self.seats_of(subject).into_iter();
        seats.flat_map(|(region, seat)| self.others_at(region, seat)).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Takeover {
    /// The server whose [seats](Edition::seats_of) are taken: a silent one, or the standby itself if it has been promised some.
    pub subject: ServerId,
    pub standby: ServerId,
    /// By witness.
    pub absences: BTreeMap<ServerId, Absence>,
    /// The standby's.
    signature: Signature,
}

impl Takeover {
    pub fn signed(
        edition: &Edition,
        (subject, standby): (ServerId, ServerId),
        absences: BTreeMap<ServerId, Absence>,
        key: &SecretKey,
    ) -> Self {
        let signature = key.sign(&Self::statement(edition, subject, &absences).0);
        Self { subject, standby, absences, signature }
    }

    fn statement(edition: &Edition, subject: ServerId, absences: &impl BorshSerialize) -> Hash {
        Hash::of(Domain::Takeover, &(edition.hash(), subject, absences))
    }

    /// The only amendment that may hold it.
    pub fn amendment(&self, edition: &Edition) -> Amendment {
        let reseat = |(region, seat)| Clause::Reseat { region, seat, server: self.standby };
        let reseats = edition.seats_of(self.subject).into_iter().map(reseat);
        let clauses = [Clause::TakeOver(Box::new(self.clone()))].into_iter().chain(reseats);
        Amendment::to(edition, clauses.collect())
    }

    /// Whether the standby claims the seats that it has been promised.
    pub fn is_claim(&self) -> bool {
        self.subject == self.standby
    }

    /// Whether the standby may have these seats, whoever says so. A successor may have no others.
    pub(crate) fn is_allowed(&self, edition: &Edition) -> bool {
        let is_stand_in = || {
            edition.hosted_by(self.subject).next().is_some()
                && edition.agency_of(self.subject) == edition.agency_of(self.standby)
        };
        edition.plays_format11()
            && edition.is_standby(self.standby)
            && if edition.successors().contains(&self.standby) {
                self.is_claim()
            } else {
                is_stand_in()
            }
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
        takeover @ Takeover { subject, standby, absences, signature }: &Takeover,
    ) -> Result<(), AmendmentError> {
        self.word(edition, *standby, Takeover::statement(edition, *subject, absences), signature)?;
        if !takeover.is_allowed(edition)
            || !is_witnessed(self.world(), edition, *subject, |it| absences.contains_key(&it))
        {
            return Err(AmendmentError::NoTakeover);
        }
        Ok(absences.iter().try_for_each(|(by, it)| self.absence(edition, (*by, *subject), it))?)
    }
}
