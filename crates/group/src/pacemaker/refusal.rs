//! Why the pacemaker has a replica prevote for no block.

use crate::effect::Path;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    /// The proposer has had all the time that the group's load explains.
    ProposalDeadline,
    /// It has had the time that a calm group would give it, and has ignored our `Prompts`.
    PromptsDeadline,
    /// The votes or the links show that the block will not come, or not in time.
    Hopeless,
    /// The block's ticks are further ahead than any honest leader builds.
    Premature,
    /// The block names a seat that may not lead next.
    UnfitHeir,
    Unfair,
    /// A seat of better standing could lead.
    PassedOver,
}

impl From<Refusal> for Path {
    fn from(why: Refusal) -> Self {
        use Refusal::*;
        match why {
            ProposalDeadline | PromptsDeadline | Hopeless | Premature => Self::LeaderLate,
            UnfitHeir => Self::LeaderClung,
            Unfair => Self::BlockUnfair,
            PassedOver => Self::LiarPassedOver,
        }
    }
}
