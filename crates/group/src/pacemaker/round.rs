//! All that the pacemaker knows of the voting.

use std::ops::Range;

use baton_protocol::{Height, Moment, Round, Seat, Tick};

use crate::{crew_block::CrewHeader, turn::Weight};

/// The round in which this replica votes.
pub(crate) trait RoundState {
    fn height(&self) -> Height;
    /// The proposer of round 0.
    fn leader(&self) -> Seat;
    fn round(&self) -> Round;
    fn began(&self) -> Moment;
    /// The round whose timeout this one has. Timeouts start again when an absent seat returns.
    fn timed_as(&self) -> Round;

    fn has_proposal(&self) -> bool;
    /// Whether we have executed this round's block, and found it true.
    fn is_checked(&self) -> bool;
    /// Whether we have yet to prevote.
    fn is_undecided(&self) -> bool;
    /// How many seats have prevoted for no block in this round.
    fn refusals(&self) -> usize;
    /// Whether this seat has cast any vote at this height.
    fn has_voted(&self, seat: Seat) -> bool;
    /// Whether the leader has prevoted for no block in round 0.
    fn has_leader_declined(&self) -> bool;

    /// The header of round 0's block, and when its outline came, if that has.
    fn leaders_outline(&self) -> Option<(&CrewHeader, Moment)>;
    /// The same, once we have all its inputs.
    fn leaders_block(&self) -> Option<(&CrewHeader, Moment)>;
    /// Whether a part of the block that we are putting together lacks only commands.
    fn lacks_commands(&self) -> bool;
    /// Whether that block names inputs which have been played already.
    fn replays_inputs(&self) -> bool;
    /// When we have been executing the leader's sketch, if it has sent one.
    fn sketched(&self, now: Moment) -> Option<Range<Moment>>;

    /// The first tick of this height.
    fn next_tick(&self) -> Tick;
    /// How much work the last block was.
    fn last_weight(&self) -> Weight;
    /// Whether the leader also led the last height, and could have proposed this one ahead.
    fn was_free_ahead(&self) -> bool;
    fn is_rejoining(&self, seat: Seat) -> bool;
}
