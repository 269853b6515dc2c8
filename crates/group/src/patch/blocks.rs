//! Building, executing and reviewing a block, part by part.

use std::{cmp::Reverse, sync::Arc};

use baton_protocol::{
    AmendingStep, BLOCK_EVENT_BYTES_FULL, BLOCK_TICKS_MAX, Block, Hash, Inputs, Moment, Round,
    Seat, Tick,
};
use baton_region::{InvalidBlock, Staged};

use super::Patch;
use crate::{
    chain::Chain,
    crew_block::{Bet, CrewBlock, CrewHeader},
    effect::Path,
    member::{Member, Recipients},
    mempool::{Fairness, Uncommitted},
    probes::Probes,
    replica::Running,
    turn::{Turn, Weight},
};

impl Patch {
    /// The waiting inputs of each region up to this tick, for a block on the tips. With a `parent` it is on top
    /// of that, which must be staged, and is `None` unless every region can.
    pub fn gather(
        &mut self,
        turn: &mut Turn,
        parent: Option<&CrewBlock>,
        round: Round,
        last: Tick,
    ) -> Option<Vec<Inputs>> {
        let parents = match parent {
            Some(parent) => self.pin(parent).then(|| self.uncommitted(parent))?,
            None => Vec::new(),
        };
        let ends = parents.iter().map(|it| it.block.header.last_tick.next());
        let first = ends.max().unwrap_or(self.next_tick);
        let last = last.min(first.plus(self.stride.ticks_max() - 1));
        let is_adoption = |step: &AmendingStep| matches!(step, AmendingStep::Adopt(_));
        let mut steps = self.running().map(|it| it.mempool.amendments.to_propose(turn.now));
        let adopts = steps.all(|step| step.as_ref().is_some_and(is_adoption));
        drop(steps);
        // A region that is late for a merge plays up to the tick at which that was enacted, and leaves the
        // rest to the shared chain. Otherwise no block could bring it and its siblings to a pause.
        let merge = turn.me.merge_after(self.replicas[0].edition()).filter(|_| adopts);
        let adopts = adopts && merge <= Some(last);
        let last = merge.map_or(last, |enacted| last.min(enacted.max(first)));
        // A lost bet fails its round, so the later ones must do without. Queues would delay its certificate.
        // A heavy block gains more by a sketch, which can hold no bet.
        let may_bet = round == Round(0)
            && self.may_bet(turn.me)
            && !turn.timeouts.has_queues()
            && self.weight.bytes < self.sketch_bytes();
        let (mut bases, mut parts) = (parents.iter(), Vec::with_capacity(self.replicas.len()));
        self.each(turn, |Running { chain, mempool, .. }, turn| {
            let parent = bases.next();
            let first = parent.map_or(chain.next_tick(), |it| it.block.header.last_tick.next());
            let ticks = (first, last.min(first.plus(BLOCK_TICKS_MAX - 1)));
            let base = parent.map(|parent| (parent, chain.region().base_accounts()));
            let mut inputs = mempool.build(turn, base, ticks, may_bet);
            inputs.amending.take_if(|step| is_adoption(step) && !adopts);
            parent.into_iter().for_each(|it| mempool.command_pool.note_built_on(&it.block));
            parts.push(inputs);
        });
        Some(parts)
    }

    /// Executes what has been [gathered](Patch::gather), and returns the block that it makes.
    pub fn build(
        &mut self,
        turn: &mut Turn,
        is_ahead: bool,
        leader: Seat,
        parts: Vec<Inputs>,
    ) -> Result<CrewBlock, InvalidBlock> {
        let build = if is_ahead { Chain::build_ahead } else { Chain::build };
        let (mut built, mut parts) = (Vec::with_capacity(parts.len()), parts.into_iter());
        self.each(turn, |it, turn| {
            built.extend(parts.next().map(|inputs| build(&mut it.chain, turn.me, leader, inputs)));
        });
        let block =
            self.end_together(turn, built.into_iter().collect::<Result<_, _>>()?, is_ahead)?;
        self.stride.note_executed(block.header.first_tick, block.header.last_tick);
        let bets = self.with_parts(&block).flat_map(|(it, part)| {
            let region = part.header.region;
            it.mempool.bets_in(&part.inputs).map(move |(neighbour, end, expected)| Bet {
                region,
                neighbour,
                end,
                expected,
            })
        });
        let bets = Vec::from_iter(bets);
        if !bets.is_empty() {
            turn.outbox.took(Path::BetPlaced);
        }
        Ok(CrewBlock { bets, ..block })
    }

    /// Not while seats may be changing, nor in an edition whose lone locks would vouch for an unproven block.
    pub fn may_bet(&self, me: &Member) -> bool {
        let newest = me.world.edition();
        self.replicas[0].edition() == newest.id() && newest.plays_format11()
    }

    /// When the last certificate should come that we have bet on in this block and still lack.
    pub fn open_bet(&self, block: &CrewBlock) -> Option<Moment> {
        let is_won = |bet: &Bet| {
            let running =
                self.index_of(bet.region).and_then(|it| self.replicas[it].state.running.as_ref());
            running.is_some_and(|it| it.mempool.has_won(bet))
        };
        block.bets.iter().filter(|bet| !is_won(bet)).map(|bet| bet.expected).max()
    }

    /// Builds again, with fewer ticks, the parts that go beyond one that was full.
    fn end_together(
        &mut self,
        turn: &mut Turn,
        parts: Vec<Block>,
        is_ahead: bool,
    ) -> Result<CrewBlock, InvalidBlock> {
        let spans = parts.iter().map(|it| (Reverse(it.header.first_tick), it.header.last_tick));
        let (_, end) = spans.min().unwrap_or_default();
        let build = if is_ahead { Chain::build_ahead } else { Chain::build };
        let (mut ended, mut parts) = (Vec::with_capacity(parts.len()), parts.into_iter());
        self.each(turn, |it, turn| {
            ended.extend(parts.next().map(|Block { header, mut inputs }| {
                if header.last_tick <= end {
                    return Ok(Arc::new(Block { header, inputs }));
                }
                inputs.ticks.truncate(end.next().since(header.first_tick) as usize);
                build(&mut it.chain, turn.me, header.leader, inputs).map(Arc::new)
            }));
        });
        ended.into_iter().collect::<Result<_, _>>().map(CrewBlock::new)
    }

    /// What each region may count on in the block after this one, which must be staged.
    pub(super) fn uncommitted(&self, block: &CrewBlock) -> Vec<Uncommitted> {
        let mut all = Vec::from_iter(block.parts.iter().cloned().map(Uncommitted::new));
        for (Running { chain, .. }, part) in self.with_parts(block) {
            assert!(chain.weight_if_staged(part).is_some(), "these are the batches of this block");
            for (to, start, batches) in chain.region().unsent() {
                let Some(index) = self.index_of(to) else { continue };
                let mempool = self.replicas[index].state.running.iter().map(|it| &it.mempool);
                mempool.for_each(|it| all[index].add(it, (part.header.region, start), batches));
            }
        }
        all
    }

    fn with_parts<'a>(
        &'a self,
        block: &'a CrewBlock,
    ) -> impl Iterator<Item = (&'a Running, &'a Block)> {
        self.running().zip(block.parts.iter().map(|part| &**part))
    }

    /// How much work this block was, if it is the one that is staged.
    pub fn weight_if_staged(&self, block: &CrewBlock) -> Option<Weight> {
        self.with_parts(block).map(|(it, part)| it.chain.weight_if_staged(part)).sum()
    }

    /// The parts of the uncommitted block that has this hash, if it is executed.
    pub fn executed(&self, value: Hash) -> Option<(CrewHeader, Vec<Staged>)> {
        (0..2).find_map(|depth| {
            let parts = self.running().map(|it| it.chain.executed()[depth].cloned());
            let parts = parts.collect::<Option<Vec<_>>>()?;
            let header = CrewHeader::of(parts.iter().map(|part| &part.header));
            (header.hash() == value).then_some((header, parts))
        })
    }

    /// Makes this block the base for the next, if it is staged and every region can.
    pub fn pin(&mut self, block: &CrewBlock) -> bool {
        let can_pin = self.with_parts(block).all(|(it, part)| it.chain.can_pin(part));
        can_pin && self.running_mut().all(|it| it.chain.pin())
    }

    /// Whether we know the edition that a block leads to. If not, we cannot tell yet whether it is true.
    pub fn can_judge(me: &Member, block: &CrewBlock) -> bool {
        block.parts.iter().all(|part| Chain::can_judge(me, &part.header))
    }

    /// Executes a block on the tips, unless that is done already, and says whether it is true.
    pub fn execute(&mut self, block: &CrewBlock) -> bool {
        if self.weight_if_staged(block).is_none() {
            self.stride.note_executed(block.header.first_tick, block.header.last_tick);
        }
        self.is_followed_by(&block.header)
            && block.is_coherent()
            && (self.running_mut().zip(&block.parts))
                .all(|(it, part)| it.chain.execute(&part.header, &part.inputs))
    }

    /// Executes a block on top of `parent`, if that is staged and every region can. Says whether it
    /// has, and found it true.
    pub fn execute_ahead(&mut self, parent: &CrewBlock, block: &CrewBlock) -> bool {
        self.stride.note_executed(block.header.first_tick, block.header.last_tick);
        parent.is_followed_by(&block.header)
            && block.is_coherent()
            && self.pin(parent)
            && self.running_mut().zip(&block.parts).all(|(it, part)| it.chain.execute_ahead(part))
    }

    /// Whether each part's inputs can make the block after its tip. It costs little, whatever they hold.
    pub fn check(&self, block: &CrewBlock) -> bool {
        let check = |it: &Running, part: &Block| {
            it.chain.region().check(part.header.leader, &part.inputs).is_ok()
        };
        self.with_parts(block).all(|(it, part)| check(it, part))
    }

    /// How the leader's block, which is staged, treats the region that it treats worst. This
    /// also forwards to the `voters` the overdue inputs that it leaves out.
    pub fn review(
        &mut self,
        turn: &mut Turn,
        (probes, cutoff): (&mut Probes, Moment),
        block: &CrewBlock,
        voters: Recipients,
    ) -> Fairness {
        let ticks_max = self.weight.ticks_max();
        let is_held_back = |(Running { chain, .. }, part): (&Running, &Block)| {
            let has_room = |it: Weight| it.ticks < ticks_max && it.bytes < BLOCK_EVENT_BYTES_FULL;
            part.header.last_tick < block.header.last_tick
                && chain.weight_if_staged(part).is_some_and(has_room)
        };
        let sits_out = self.with_parts(block).any(is_held_back);
        let mut worst = if sits_out { Fairness::Unfair } else { Fairness::Fair };
        let mut parts = block.parts.iter();
        self.each(turn, |it, turn| {
            let Some(part) = parts.next() else { return };
            worst = worst.max(it.mempool.review(turn, (probes, cutoff), part, &voters));
        });
        probes.send_after_inputs(turn);
        worst
    }
}
