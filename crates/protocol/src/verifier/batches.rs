//! Checks several signatures at once, which is cheaper than one by one.

use super::Verifier;
use crate::{
    Commit, Hash, Hashable, Party, ProofError, Seal, SignedCommands, Stamp, VoteKind,
    keys::accept_all, seal::signed_bytes,
};

/// A longer path would be refused, so it is not hashed.
fn stamp_of(seal: &Seal, leaf: Hash) -> Option<Stamp> {
    (seal.path.len() <= Seal::PATH_MAX).then(|| seal.stamp(leaf))
}

impl Verifier {
    /// Whether the stamp is known to be good, so that checking it costs nothing.
    pub fn knows(&self, signer: Party, stamp: Stamp) -> bool {
        self.recent.contains(&(signer, stamp)) || self.older.contains(&(signer, stamp))
    }

    /// What [`Verifier::stamps`] would have to check for a list of commands.
    pub fn stamp_on(SignedCommands { commands, seal }: &SignedCommands) -> Option<(Party, Stamp)> {
        Some((Party::Agency(commands.agency), stamp_of(seal, commands.hash())?))
    }

    /// The same for a commit. There are none if it is of another edition, or plainly unsound.
    pub fn stamps_on(&self, Commit { header, certificate }: &Commit) -> Vec<(Party, Stamp)> {
        let vote = certificate.vote(header, VoteKind::Precommit);
        if vote.edition != self.world.edition().id() {
            return Vec::new();
        }
        let (leaf, seals) = (vote.hash(), certificate.seals.iter().take(self.world.group_size()));
        let stamps = seals.map(|(seat, seal)| {
            Some((Party::Server(self.seated(&vote, *seat).ok()?), stamp_of(seal, leaf)?))
        });
        stamps.collect::<Option<_>>().unwrap_or_default()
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
