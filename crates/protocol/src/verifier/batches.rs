//! Checks several signatures at once, which is cheaper than one by one.

use super::Verifier;
use crate::{
    Hash, Party, ProofError, Seal, Seat, Stamp, Vote, keys::accept_all, seal::signed_bytes,
};

impl Verifier {
    /// Whether the stamp is known to be good, so that checking it costs nothing.
    pub fn knows(&self, signer: Party, stamp: Stamp) -> bool {
        self.has_cached((signer, self.world.edition().key_since(signer)), stamp)
    }

    /// Checks the seals on a vote of the present edition, whose hash is `leaf`.
    pub(super) fn seals_together(
        &mut self,
        vote: &Vote,
        leaf: Hash,
        seals: &[(Seat, Seal)],
    ) -> Result<(), ProofError> {
        let mut unknown = Vec::new();
        for (seat, seal) in seals {
            let signer = Party::Server(self.seated(vote, *seat)?);
            if seal.path.len() > Seal::PATH_MAX {
                return Err(ProofError::BadSignature);
            }
            let stamp = seal.stamp(leaf);
            unknown.extend((!self.knows(signer, stamp)).then_some((signer, stamp)));
        }
        match unknown[..] {
            [] => Ok(()),
            [(signer, stamp)] => self.stamp(signer, stamp),
            _ => self.stamps(&unknown),
        }
    }

    /// Checks stamps against their signers' present keys. If any is bad, it does not say which, and
    /// remembers none.
    pub fn stamps(&mut self, stamps: &[(Party, Stamp)]) -> Result<(), ProofError> {
        let claim = |(signer, Stamp { sequence, root, signature }): &(Party, Stamp)| {
            let key = self.world.edition().checking_key(*signer).ok_or(ProofError::Stranger)?;
            Ok((key, signed_bytes(self.world.id(), *sequence, root).0, *signature))
        };
        let claims = stamps.iter().map(claim).collect::<Result<Vec<_>, ProofError>>()?;
        self.checks += claims.len() as u64;
        if !accept_all(&claims) {
            return Err(ProofError::BadSignature);
        }
        stamps.iter().for_each(|(signer, stamp)| self.remember(*signer, *stamp));
        Ok(())
    }
}
