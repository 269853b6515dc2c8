//! Agreeing on the block at one height.
//!
//! # Every height ends
//!
//! Baton departs from Tendermint's paper, so the paper's proof of progress does not carry over as
//! it is. This one holds for any f and any distances. Say that from some time on, whatever an
//! honest replica sends or repeats reaches the others within D.
//!
//! 1. **No round is left without a quorum.** Take the honest replica that is furthest on. It
//!    repeats the votes of its last two rounds, and those bring its mates after it:
//!    - It may have seen 2f+1 precommits in the round before, or a polka. That shows f+1 seats,
//!      which draws every mate that far, and they then end that round as it did.
//!    - It may have leapt. Beyond round 2, some honest mate got as far without leaping, and the
//!      first case applies to that one.
//!    - Rounds 1 and 2 can be entered early, with nothing to show. But such a replica has cast both
//!      its votes in the round before. Another leaps out of that round only with f+1 seats' votes
//!      in the very next, which draw all its mates too. So either all follow, or all 2f+1 vote in
//!      the round before and its timeouts end it.
//! 2. **Timeouts outgrow every difference between replicas.** From round 3 the wait for prevotes
//!    grows by 25 ms a round, that for precommits by 75 ms and that for a proposer by 125 ms, in
//!    every replica alike. From round 64 they go by the square root of the round, which has no
//!    bound either. What each has measured, and the returns that it has counted, add or take away
//!    only a bounded amount. So in the end each kind of wait, at its shortest, exceeds the longest
//!    of the kind before by several D. Multiples of measured times would not do that. The waits
//!    that stay short are in the end never for an honest replica.
//! 3. **An honest proposer's round leaves no lock hidden.** By 1 and 2, every honest replica gets
//!    its proposal, and all their prevotes are known within a few D. One that locks does so within
//!    its wait for prevotes, and sends its polka. While a polka is possible, nobody leaves before
//!    its wait for precommits has passed, or it has every honest precommit, with the polka and
//!    block of any lock. So the next proposer knows of every lock, and has had time to fetch its
//!    block from the replica that is locked.
//! 4. **The next honest proposer is accepted.** It repeats the block of the latest polka that it
//!    can, and sends that polka along. No honest replica has a later lock, so all 2f+1 prevote it.
//!    Lone locks have their own argument.
//! 5. **Two honest proposers do follow each other.** Every lap gives each seat one round, and f
//!    liars cannot separate 2f+1 honest seats. After the first lap no seat is passed over for a
//!    lie, a handover or a request to rejoin. A checked block that waits for its time is given up
//!    like any other, unless that time is near.

mod backing;
mod driver;
mod early;
mod logged_votes;
mod lone_lock;
mod malachite;
mod vote_set;
mod voter;

pub(crate) use driver::{Driver, Poll};
pub(crate) use early::Early;
pub use logged_votes::LoggedVotes;
pub use lone_lock::LoneLock;
pub(crate) use vote_set::{VoteSet, is_first_prevote, is_proposal};
pub(crate) use voter::Voter;
