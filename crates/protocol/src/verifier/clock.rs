//! The proofs of the clock's log: motions, the council's votes, and its entries.

use super::{Verifier, known};
use crate::{
    Attested, COUNCIL, Certificate, CertifiedEntry, ClockEntry, EntryProof, Hashable, Hashed,
    Party, ProofError, ScheduleError, Seal, Seat, SignedFiling, SignedMotion, SignedVote,
    Testimony, Vote, VoteKind,
};

impl Verifier {
    pub fn motion(&mut self, signed: &SignedMotion) -> Result<(), ScheduleError> {
        self.charge_for_agencies(signed.signatures.count());
        signed.check(&self.world)
    }

    pub fn filing(&mut self, signed: &SignedFiling) -> Result<(), ProofError> {
        self.charge_for_agencies(signed.signatures.len());
        signed.check(&self.world)
    }

    /// It may be one proof, and the sender's own word.
    pub fn testimony<T: Attested>(&mut self, words: &Testimony<T>) -> Result<(), ProofError> {
        let most = self.world.f() + 2;
        self.checks += words.0.len().min(most) as u64;
        let is_true = words.0.len() <= most && words.is_true(&self.world);
        is_true.then_some(()).ok_or(ProofError::BadSignature)
    }

    pub fn council_vote(&mut self, signed: &SignedVote) -> Result<(), ProofError> {
        self.council_seal(&signed.vote, signed.seat, &signed.seal)
    }

    /// Checks that a quorum of the council has cast this kind of vote for a sound entry.
    pub fn council_quorum(
        &mut self,
        entry: &Hashed<ClockEntry>,
        kind: VoteKind,
        Certificate { round, seals, .. }: &Certificate,
    ) -> Result<(), ProofError> {
        known(&self.world, entry.next_edition)?;
        let council = known(&self.world, entry.edition)?.council();
        let needed = council.count(seals.iter().map(|(_, seal)| seal.is_doubtful())).needed();
        Self::count_signers(seals, needed)?;
        let vote = entry.vote(*round, kind);
        seals.iter().try_for_each(|(seat, seal)| self.council_seal(&vote, *seat, seal))?;
        entry.is_sound(&self.world).then_some(()).ok_or(ProofError::WrongContent)
    }

    pub fn clock_entry(&mut self, certified: &CertifiedEntry) -> Result<(), ProofError> {
        match &certified.proof {
            EntryProof::Council(certificate) => {
                self.council_quorum(&certified.entry, VoteKind::Precommit, certificate)
            }
            EntryProof::Founding(signed) => {
                known(&self.world, signed.founding.edition)?;
                self.charge_for_agencies(signed.signatures.count());
                let founded = CertifiedEntry::founded(&self.world, (**signed).clone());
                let founded = founded.map_err(|_| ProofError::BadSignature)?;
                (founded.entry == certified.entry).then_some(()).ok_or(ProofError::WrongContent)
            }
        }
    }

    fn council_seal(&mut self, vote: &Vote, seat: Seat, seal: &Seal) -> Result<(), ProofError> {
        let council = known(&self.world, vote.edition)?.council();
        let server = council.server_at(seat).filter(|_| vote.region == COUNCIL);
        let signer = Party::Server(server.ok_or(ProofError::Stranger)?);
        self.seal(vote.edition, signer, vote.hash(), seal)
    }

    fn charge_for_agencies(&mut self, signatures: usize) {
        self.checks += signatures.min(self.world.edition().agencies().len()) as u64;
    }
}
