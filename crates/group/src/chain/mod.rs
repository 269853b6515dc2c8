//! A replica that has its region's state: it takes in claims and inputs, and commits blocks.
//!
//! `claims` fills the ballot, `obtaining` gets the blocks that it names, `voting` acts on it, and
//! `commit` ends the height. `succession` keeps proven liars from leading.

mod claims;
mod commit;
mod diagnosis;
mod obtaining;
mod succession;
mod voting;

use std::sync::Arc;

use baton_protocol::*;
use baton_region::{Region, Staged};

use crate::{
    agreement::{Ballot, Early, Pledges},
    courier::{self, Courier},
    supply::{Assembly, Supply},
    timetable::Weight,
    turn::Turn,
    watch::Watch,
    *,
};
use obtaining::Asking;
use voting::Voting;

pub(crate) struct Chain {
    pub region: Region,
    /// The certificate of the region's tip. There is none straight after a checkpoint is loaded.
    pub head: Option<Arc<Commit>>,
    pub supply: Supply,
    pub leader_changes: u64,
    /// The block that the region has executed and not yet committed.
    staged: Option<Staged>,
    /// The last block that was executed and found false.
    refuted: Option<Hash>,
    ballot: Ballot,
    /// The previous height's, kept since a liar's second vote often comes just too late.
    last_ballot: Ballot,
    early: Early,
    voting: Option<Voting>,
    /// Our precommits, sealed, that wait for their block's last tick to be due.
    held: Vec<(Tick, SignedClaim)>,
    /// When we last sent one.
    precommitted: Moment,
    weight: Weight,
    /// When this height began here.
    began: Moment,
    /// The block that we are putting together, and our requests for it.
    assembly: Option<Assembly>,
    next_want: Option<Asking>,
    next_rebroadcast: Moment,
    watch: Watch,
    /// Until then a proven liar may lead, since no other seat could.
    amnesty_until: Moment,
    courier: Courier,
}

impl Chain {
    pub fn new(turn: &Turn, region: Region) -> Self {
        let tip = region.tip();
        Self {
            head: None,
            supply: Supply::new(turn.me, &region),
            leader_changes: 0,
            staged: None,
            refuted: None,
            ballot: Ballot::new(tip.height.next(), tip.leader),
            last_ballot: Ballot::new(tip.height, tip.leader),
            early: Early::default(),
            voting: None,
            held: Vec::new(),
            precommitted: Moment::NEVER,
            weight: Weight::default(),
            began: turn.now,
            assembly: None,
            next_want: None,
            next_rebroadcast: turn.now,
            watch: Watch::new(turn.now, tip.height),
            amnesty_until: Moment(0),
            courier: Courier::default(),
            region,
        }
    }

    pub fn height(&self) -> Height {
        self.region.tip().height
    }

    pub fn on_parcel(
        &mut self,
        turn: &mut Turn,
        from: ServerId,
        parcel: Parcel,
    ) -> Result<(), ProofError> {
        let Some(inbox) =
            self.supply.inbox(parcel.source()).filter(|_| parcel.to == turn.me.region)
        else {
            return Ok(());
        };
        inbox.add(turn, from, parcel)?;
        if inbox.lacks_more {
            self.courier.check_borders();
        }
        Ok(())
    }

    pub fn on_nudge(&mut self, turn: &mut Turn, from: ServerId, nudge: Nudge) {
        if let Some(inbox) = self.supply.inbox(nudge.from) {
            courier::answer(turn, &self.region, self.head.as_ref(), inbox, from, nudge);
        }
    }

    /// The memory taken by what others have sent us and no quorum has yet accepted.
    pub fn held_bytes(&self) -> usize {
        let assembly = self.assembly.as_ref().map_or(0, Assembly::held_bytes);
        self.supply.pool.held_bytes() + self.early.held_bytes() + assembly
    }

    /// Whether this proof against `servers` is news about the leader, which the group should hear.
    pub fn convict(&mut self, turn: &Turn, servers: &[ServerId], height: Height) -> bool {
        servers.contains(&turn.me.server_at(self.ballot.leader)) && self.watch.convict(height)
    }

    /// When a proposer who was free from `free` could first have been expected to deliver `tick`.
    fn expected(&self, turn: &Turn, free: Moment, tick: Tick) -> Moment {
        free.max(turn.prevote_time(tick))
    }

    /// Does all that is due at this height. `pledges` is there if the replica may vote.
    pub fn advance(&mut self, turn: &mut Turn, pledges: Option<&mut Pledges>) {
        let lacking = match pledges {
            Some(pledges) => self.vote(turn, pledges),
            None => {
                self.voting = None;
                None
            }
        };
        let undelivered = self
            .ballot
            .decision(turn)
            .and_then(|claim| claim.value)
            .filter(|value| self.ballot.block(*value).is_none());
        self.ask(turn, undelivered.or(lacking));
        self.rebroadcast(turn);
        self.courier.advance(turn, &self.region, &self.supply);
    }
}
