//! What replicas say to each other. Any of it may be lost, repeated, late or a lie.

use std::sync::Arc;

use baton_protocol::*;
use borsh::{BorshDeserialize, BorshSerialize};

/// A message, and the region of the replica that it is for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub region: RegionId,
    pub message: Message,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A proposal, a vote or an accusation: the sender's own, or one that it passes on.
    Claim(SignedClaim),
    /// The block that a proposal names. It follows the proposal, or answers a [`Want`].
    Block(Arc<Block>),
    /// 2f+1 prevotes for one block, whole, since one of them may be a liar's second vote.
    Polka {
        height: Height,
        value: Hash,
        certificate: Certificate,
    },
    Want(Want),

    /// From a neighbour, or passed on within the group.
    Parcel(Parcel),
    Nudge(Nudge),
    /// Passed on within the group.
    Commands(SignedCommands),
    /// A replica has forgotten its votes, and asks the group to commit this nonce. Also passed on.
    Rejoin(Rejoin),

    /// The sender's newest commit, to a mate or a neighbour. With `ask`, it wants ours.
    Head {
        commit: Option<Arc<Commit>>,
        ask: bool,
    },
    Fetch {
        from: Height,
    },
    /// Answers a `Fetch`. It has no blocks if the sender lacks the first one asked for.
    Fetched {
        blocks: Vec<Decided>,
        head: Option<Arc<Commit>>,
    },
    FetchChunk(ChunkRequest),
    Chunk(Chunk),

    Evidence(Evidence),

    /// For the history that a disk lacks. The server answers, since a replica needs none of it.
    FetchPast {
        below: Height,
    },
    /// Newest first.
    Past(Vec<CertifiedBlock>),
}

impl Message {
    /// The height, for a message that means something at one height only.
    pub(crate) fn height(&self) -> Option<Height> {
        match self {
            Self::Claim(signed) => Some(signed.claim.height),
            Self::Block(block) => Some(block.header.height),
            Self::Polka { height, .. } => Some(*height),
            _ => None,
        }
    }

    /// Whether answering may cost far more than asking.
    pub fn asks_for_bulk(&self) -> bool {
        matches!(
            self,
            Self::Want(_)
                | Self::Nudge(_)
                | Self::Fetch { .. }
                | Self::FetchChunk(_)
                | Self::FetchPast { .. }
        )
    }
}

/// What the sender lacks before it can vote: a block, or the proofs of some of its inputs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Want {
    pub block: Option<Hash>,
    pub forks: Vec<RegionId>,
    pub borders: Vec<RegionId>,
    pub commands: Vec<Hash>,
}

/// "This border has gone quiet. Here is where I stand on both its streams."
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Nudge {
    pub from: RegionId,
    /// How many batches the sender has of the receiver's stream.
    pub received: u64,
    /// How many it has sent on its own. An answer leaves this out, and so is not answered in turn.
    pub sent: Option<u64>,
}

/// A committed block, as a replica needs it to catch up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decided {
    pub commit: Arc<Commit>,
    pub inputs: Inputs,
}
