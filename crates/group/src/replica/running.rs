//! The parts that a replica has once it has its region's state, and the commit that moves them all on.

use baton_protocol::*;
use baton_region::Region;
use bytes::Bytes;

use crate::{
    agreement::Pledges,
    chain::Chain,
    consensus::{Consensus, Parts},
    courier::{self, Courier},
    effect::Effect,
    forks::Forks,
    message::{Decided, Message, Nudge},
    supply::Supply,
    tuning::RECENT_TICKS,
    turn::Turn,
    watch::Watch,
};

pub(super) struct Running {
    pub chain: Chain,
    pub consensus: Consensus,
    pub supply: Supply,
    pub watch: Watch,
    courier: Courier,
}

impl Running {
    pub fn new(turn: &Turn, region: Region) -> Self {
        let tip = region.tip();
        Self {
            supply: Supply::new(turn.me, &region),
            consensus: Consensus::new(turn, tip),
            watch: Watch::new(turn.now, tip.height),
            courier: Courier::default(),
            chain: Chain::new(region),
        }
    }

    /// Does all that is due at this height. `pledges` is there if the replica may vote.
    pub fn advance(&mut self, turn: &mut Turn, pledges: Option<&mut Pledges>) {
        let Self { chain, consensus, supply, watch, courier } = self;
        assert_eq!(consensus.height(), chain.height().next(), "we vote on the next block");
        consensus.advance(turn, &mut Parts { chain, supply, watch }, pledges);
        courier.advance(turn, chain.region(), supply);
    }

    /// Commits the next block, whose certificate and inputs are verified, and returns its changes.
    pub fn commit(&mut self, turn: &mut Turn, decided: &Decided) -> Option<Bytes> {
        let Self { chain, consensus, supply, watch, courier } = self;
        let Decided { commit, inputs } = decided;
        let (changes, committed) = chain.commit(decided)?;
        supply.on_commit(chain.region(), inputs);
        let ended = consensus.end_height(turn, commit);
        if watch.on_commit(turn, commit, ended.leader, ended.missed_by) {
            supply.begin_term(turn.now);
        }
        if let Some(capture) = committed.checkpoint {
            turn.outbox.emit(Effect::Capture(capture));
        }
        // The batches of an old block that we only fetched have been delivered by the others. If
        // they have not, the neighbour asks for them.
        let age = turn.timetable.tick_at(turn.now).since(commit.header.last_tick);
        if ended.held_block || age < RECENT_TICKS {
            for (to, start, _) in committed.sent {
                courier::deliver(turn, chain.region(), commit, to, start.count);
            }
            Forks::show(turn, commit);
            courier.check_borders();
        }
        // After a failed round the quorum may rest on a liar's precommit, which it can keep from the
        // new leader. That one would then be deposed for not beginning the next height.
        if ended.held_block && commit.certificate.round > Round(0) {
            turn.outbox.tell_group(Message::Head { commit: Some(commit.clone()), ask: true });
        }
        Some(changes)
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
            courier::answer(turn, self.chain.region(), self.chain.head(), inbox, from, nudge);
        }
    }

    /// Whether this proof against `servers` is news about the leader, which the group should hear.
    pub fn convict(&mut self, turn: &Turn, servers: &[ServerId], height: Height) -> bool {
        servers.contains(&turn.me.server_at(self.consensus.leader())) && self.watch.convict(height)
    }

    /// The memory taken by what others have sent us and no quorum has yet accepted.
    pub fn held_bytes(&self) -> usize {
        self.supply.pool.held_bytes() + self.consensus.held_bytes()
    }
}
