//! What the regions need of a block without ticks, and building one.

use std::sync::Arc;

use baton_protocol::{AmendingStep, Inputs, Seat};
use baton_region::InvalidBlock;

use super::Patch;
use crate::{crew_block::CrewBlock, message::Message, replica::Running, turn::Turn};

impl Patch {
    /// Whether no tick is near, in an edition that has blocks without ticks.
    pub fn is_idle(&self, turn: &Turn) -> bool {
        turn.timetable.is_far_off(self.next_tick, turn.now)
            && turn.me.edition(self.replicas[0].edition()).plays_format11()
    }

    /// Whether a request to rejoin or an adoption waits, or a new roster has yet to close the old one.
    pub fn needs_a_block(&self, turn: &mut Turn) -> bool {
        let adoptions = self.running().map(|it| it.mempool.amendments.adoption_time());
        let adoption = adoptions.collect::<Option<Vec<_>>>().and_then(|it| it.into_iter().max());
        let rejoins = self.running().filter_map(|it| it.mempool.rejoins.due());
        rejoins.chain(adoption).min().is_some_and(|due| turn.timer.wait_until(due))
            || self.running().any(|it| it.chain.region().tip().amending.adopted().is_some())
    }

    /// Passes on the overdue requests to rejoin that this block leaves out, and returns whether there are any.
    pub fn forward_left_out(&self, turn: &mut Turn, block: &CrewBlock) -> bool {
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
