//! Finishing a height at which a server of format 9 or 10 took a *lone lock*: among four seats it could
//! precommit the leader's block in round 0 without a polka. No server takes one now, but a stored one
//! may be part of a certificate that somebody holds. So it binds, and its block must stay decidable.
//!
//! - **L1.** Its holder prevotes no other block, and proposes that one in its own rounds.
//! - **L2.** A block that one seat has precommitted in round 0, and another has signed there, needs no
//!   proofs of its inputs: one of the two is honest, and has checked them. The holder repeats those votes.
//! - **L3.** The lock ends on a polka for another block. It also ends once the leader has proposed two
//!   blocks, and both other followers, which must then be honest, have prevoted another in a later round.
//!   Their prevotes of round 0 do not show that: one may still precommit ours there, on a polka.
//!
//! None of this applies to an edition of format 11, whose heights all began after the upgrade.
//! `lab/spec/src/height.rs` has the model.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{EditionId, Hash, Round, Seat, SignedVote, Vote, VoteKind, World};
use borsh::{BorshDeserialize, BorshSerialize};

/// As the log has it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoneLock {
    pub proposal: SignedVote,
    /// A follower's prevote for the same block. A leader's lock always has one.
    pub prevote: Option<SignedVote>,
}

impl LoneLock {
    pub(crate) fn vote(&self) -> Vote {
        Vote { kind: VoteKind::Precommit, ..self.proposal.vote }
    }

    pub(crate) fn grounds(&self) -> impl Iterator<Item = &SignedVote> {
        [&self.proposal].into_iter().chain(&self.prevote)
    }

    /// Whether any seat can hold one at a height of this edition.
    pub(crate) fn may_exist(world: &World, edition: EditionId) -> bool {
        world.f() == 1 && world.edition_named(edition).is_some_and(|it| !it.plays_format11())
    }
}

/// What one height's votes say of lone locks. Unlike the vote set, it heeds a liar's second vote in a
/// slot, and forgets no round.
#[derive(Default)]
pub(crate) struct LoneLocks {
    ours: Option<LoneLock>,
    /// Each seat's precommit for a block in round 0.
    precommits: BTreeMap<Seat, SignedVote>,
    /// The blocks that L2 vouches for.
    vouched: BTreeSet<Hash>,
    /// The leader's blocks, and those that each follower has prevoted after round 0, while it was sure of its disk.
    /// Two of each are enough to tell that one differs from ours.
    backed: BTreeMap<Seat, BTreeSet<Hash>>,
}

impl LoneLocks {
    pub fn hold(&mut self, ours: &LoneLock) {
        self.vouched.extend(ours.vote().value);
        self.ours = Some(ours.clone());
    }

    /// Takes a verified vote of this height.
    pub fn hear(&mut self, leader: Seat, signed: &SignedVote) {
        let (Vote { round, kind, value, .. }, seat) = (signed.vote, signed.seat);
        let Some(value) = value else { return };
        let is_first_proposal =
            (seat, round, kind) == (leader, Round(0), VoteKind::Proposal { polka: None });
        let is_first_vote =
            round == Round(0) && matches!(kind, VoteKind::Prevote | VoteKind::Precommit);
        if (round, kind) == (Round(0), VoteKind::Precommit) {
            self.precommits.entry(seat).or_insert_with(|| signed.clone());
        }
        if (is_first_proposal || is_first_vote) && self.precommitters(value).any(|it| it != seat) {
            self.vouched.insert(value);
        }
        let is_sure_prevote =
            kind == VoteKind::Prevote && round > Round(0) && !signed.seal.is_doubtful();
        let backed = self.backed.entry(seat).or_default();
        if backed.len() < 2 && (is_first_proposal || (seat != leader && is_sure_prevote)) {
            backed.insert(value);
        }
    }

    fn precommitters(&self, value: Hash) -> impl Iterator<Item = Seat> {
        self.precommits.values().filter(move |it| it.vote.value == Some(value)).map(|it| it.seat)
    }

    /// L2.
    pub fn vouch_for(&self, value: Hash) -> bool {
        self.vouched.contains(&value)
    }

    /// Whether an honest seat has sent its precommit for this block, and so has seen its time come.
    pub fn show_as_due(&self, value: Hash) -> bool {
        self.precommitters(value).count() >= 2
    }

    /// L3: the block of our lock, unless that has ended. These blocks have had polkas.
    pub fn binding(&self, me: Seat, mut polkas: impl Iterator<Item = Hash>) -> Option<Hash> {
        let locked = self.ours.as_ref()?.proposal.vote.value?;
        let dissent = self.backed.iter().filter(|(seat, _)| **seat != me);
        let dissent = dissent.filter(|(_, backed)| backed.iter().any(|it| *it != locked));
        (dissent.count() < 3 && polkas.all(|it| it == locked)).then_some(locked)
    }

    /// L2: what we repeat. Our precommit comes first, since the others count only beside it.
    pub fn grounds(&self, me: Seat) -> impl Iterator<Item = &SignedVote> {
        let ours = self.ours.iter();
        ours.flat_map(move |lock| self.precommits.get(&me).into_iter().chain(lock.grounds()))
    }
}
