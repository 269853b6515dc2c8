//! What the regions need of a block without ticks, and building one.

use std::{collections::BTreeSet, sync::Arc};

use baton_protocol::{AmendingStep, Editions, Inputs, Moment, Seat};
use baton_region::InvalidBlock;

use super::Patch;
use crate::{
    consensus::Reason, crew_block::CrewBlock, message::Message, replica::Running, turn::Turn,
};

impl Patch {
    /// Whether no tick is near, in an edition that has blocks without ticks.
    pub fn is_idle(&self, turn: &Turn) -> bool {
        turn.timetable.is_far_off(self.next_tick, turn.now)
            && turn.me.edition(self.replicas[0].edition()).plays_format11()
    }

    /// When the adoption may be proposed, if one waits in every region.
    pub fn adoption_time(&self) -> Option<Moment> {
        let mut times = self.running().map(|it| it.mempool.amendments.adoption_time());
        times.try_fold(Moment(0), |latest, time| Some(latest.max(time?)))
    }

    pub fn reasons_for_a_block(&self, turn: &mut Turn) -> BTreeSet<Reason> {
        let is_due = self.adoption_time().is_some_and(|due| turn.timer.wait_until(due));
        let is_new = self.running().any(|it| it.chain.region().tip().amending.adopted().is_some());
        let rejoins = self.running().flat_map(|it| {
            let region = it.chain.region().id();
            it.mempool.rejoins.askers().map(move |asker| Reason::Rejoin(asker, region))
        });
        rejoins
            .chain(is_due.then_some(Reason::Adoption))
            .chain(is_new.then_some(Reason::Closing))
            .collect()
    }

    /// Passes on the grounds for the adoption if this block leaves it out, and returns whether it does.
    pub fn forward_adoption(&self, turn: &mut Turn, block: &CrewBlock) -> bool {
        if block.parts.iter().all(|part| part.header.amending.adopted().is_some()) {
            return false;
        }
        let greeting = Editions::greeting(&turn.me.world).map(Message::Editions);
        greeting.into_iter().for_each(|it| turn.outbox.tell_group(it));
        for running in self.running() {
            for proof in running.mempool.amendments.proofs() {
                turn.outbox.send(turn.me.audience(), running.chain.region().id(), proof);
            }
        }
        true
    }

    /// Passes on the overdue requests to rejoin that this block leaves out, and returns whether there are any.
    pub fn forward_requests(&self, turn: &mut Turn, block: &CrewBlock) -> bool {
        let mut has_any = false;
        for (running, part) in self.running().zip(&block.parts) {
            let overdue = running.mempool.rejoins.overdue();
            if let Some(rejoin) = overdue.filter(|it| !part.inputs.rejoins.contains(it)) {
                turn.outbox.send(turn.me.audience(), part.header.region, Message::Rejoin(rejoin));
                has_any = true;
            }
        }
        has_any
    }

    pub fn build_without_ticks(
        &mut self,
        turn: &mut Turn,
        leader: Seat,
    ) -> Result<CrewBlock, InvalidBlock> {
        let step_of = |it: &Running| it.mempool.amendments.to_propose(turn.now);
        let adopts = self.running().all(|it| matches!(step_of(it), Some(AmendingStep::Adopt(_))));
        let amending = self.running().next().and_then(step_of).filter(|_| adopts);
        let mut parts = Vec::with_capacity(self.replicas.len());
        self.each(turn, |Running { chain, mempool, .. }, turn| {
            let rejoins = mempool.rejoins.for_block(turn.me, &[]);
            let inputs = Inputs { ticks: Vec::new(), rejoins, amending: amending.clone() };
            parts.push(chain.build(turn.me, leader, inputs).map(Arc::new));
        });
        parts.into_iter().collect::<Result<_, _>>().map(CrewBlock::new)
    }
}
