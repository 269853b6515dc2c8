//! An entry with its proof, which anyone who knows the world's members can check.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    COUNCIL, Certificate, ClockEntry, Hashed, Round, ScheduleError, SignedFounding, Vote, VoteKind,
    World,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedEntry {
    pub entry: Hashed<ClockEntry>,
    pub proof: EntryProof,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EntryProof {
    /// The precommits of a quorum of the council.
    Council(Certificate),
    Founding(Box<SignedFounding>),
}

impl CertifiedEntry {
    /// The first entry of a world that is older than its council.
    pub fn founded(world: &World, signed: SignedFounding) -> Result<Self, ScheduleError> {
        signed.check(world)?;
        let entry = Hashed::new(signed.founding.entry(world));
        Ok(Self { entry, proof: EntryProof::Founding(Box::new(signed)) })
    }

    /// Whether this entry outranks the `earlier`, and lacks a motion that the same seats decided there. In
    /// one log that never happens. So if both are true, more seats than the council bears have lost votes.
    /// Another council's entry shows nothing, since its keys may have been retired.
    pub fn undoes(&self, earlier: &Self, world: &World) -> bool {
        let seats = |it: &Self| match it.proof {
            EntryProof::Council(_) => {
                Some(world.edition_named(it.entry.edition)?.council().servers())
            }
            EntryProof::Founding(_) => None,
        };
        let (old, new) = (&earlier.entry, &self.entry);
        new.rank() > old.rank()
            && (new.motions < old.motions
                || (new.motions == old.motions && new.decision != old.decision))
            && seats(self).is_some_and(|ours| Some(ours) == seats(earlier))
    }
}

impl Hashed<ClockEntry> {
    /// A vote for this entry.
    pub fn vote(&self, round: Round, kind: VoteKind) -> Vote {
        let ClockEntry { edition, height, .. } = **self;
        Vote { edition, region: COUNCIL, height, round, kind, value: Some(self.hash()) }
    }
}
