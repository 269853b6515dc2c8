//! A replica's account of why it is committing nothing. It is that replica's word, with no proof.

use std::{fmt, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{Round, ServerId};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Stall {
    /// For how long a tick has been due with no block committed.
    pub seconds: u32,
    pub reason: StallReason,
    /// The round that the replica is in.
    pub round: Round,
    /// The servers that the reason names, if any. All have seats in the group.
    pub servers: Vec<ServerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StallReason {
    /// The replica does not hear from the servers named, and the rest are too few.
    NoQuorum,
    CatchingUp,
    Rejoining,
    /// The round's proposer, who is named, has sent no proposal.
    NoProposal,
    /// The replica lacks the block that the named server proposed, or inputs of that block.
    MissingInputs,
    /// The replica has executed the named server's block, and found it false.
    InvalidProposal,
    /// The servers named have not voted, or not for the proposal.
    TooFewVotes,
    /// A quorum has certified a block that does not follow from this replica's state.
    Diverged,
    /// The replica is doubtful, and the servers named are missing from the quorum that it then needs.
    Doubtful,
    /// Its server has missed a change of the clock, or its lease has ended. Only a reader can tell that.
    OldClock,
}

impl Stall {
    /// A replica that has not committed for this long is stalled. It is far more than a change of
    /// leader costs, so that ordinary fail-over is never called a stall.
    pub const AFTER: Duration = Duration::from_secs(3);
}

impl StallReason {
    /// Those that a server gives of itself.
    pub const ALL: [Self; 9] = [
        Self::NoQuorum,
        Self::CatchingUp,
        Self::Rejoining,
        Self::NoProposal,
        Self::MissingInputs,
        Self::InvalidProposal,
        Self::TooFewVotes,
        Self::Diverged,
        Self::Doubtful,
    ];
}

/// The reason, in words.
impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (round, plural) = (self.round, if self.servers.len() == 1 { "" } else { "s" });
        let numbers = Vec::from_iter(self.servers.iter().map(ServerId::to_string)).join(", ");
        let servers = format!("server{plural} {numbers}");
        match self.reason {
            StallReason::NoQuorum => write!(f, "no quorum: nothing is heard from {servers}"),
            StallReason::CatchingUp => write!(f, "it has not caught up with its group"),
            StallReason::Rejoining => write!(f, "it waits for its group to let it rejoin"),
            StallReason::NoProposal => write!(f, "round {round} has no proposal from {servers}"),
            StallReason::MissingInputs => {
                write!(f, "it lacks inputs of the proposal from {servers} in round {round}")
            }
            StallReason::InvalidProposal => {
                write!(f, "the proposal from {servers} in round {round} is invalid")
            }
            StallReason::TooFewVotes => {
                write!(f, "round {round} has too few votes: it lacks those of {servers}")
            }
            StallReason::Doubtful => {
                write!(f, "its disk may be old, so its vote does not count without {servers}")
            }
            StallReason::OldClock => {
                write!(f, "it has had no word from the control plane to play on")
            }
            StallReason::Diverged => write!(f, "a certified block does not follow from its state"),
        }
    }
}
