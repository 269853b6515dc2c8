//! Executing a heavy block beside its builder, and between other work.
//!
//! The builder sends a *sketch*, which names the inputs, before it executes them. Every replica then executes
//! them a slice at a time, when it has no vote to send. So the group executes the block once and not twice
//! in a row, and votes and batches wait for one slice at most.
//!
//! Nobody votes on a sketch. If the proposal differs from it, that is executed like any other, and the builder's
//! sketches are ignored for a while. An honest one's may differ too, after a pause, so it is not blamed.

use std::{ops::Range, sync::Arc, time::Duration};

use baton_protocol::{Hash, Height, Inputs, Moment, Round, Tick};

use super::{Consensus, voting::Voting};
use crate::{
    crew_block::{CrewBlock, CrewHeader},
    effect::Path,
    message::Message,
    patch::{CrewAssembly, Patch},
    tuning::FAILURE_COUNTS_FOR,
    turn::Turn,
};

pub(super) struct Sketch {
    /// Its parts' headers have no results.
    header: CrewHeader,
    hashes: Vec<Hash>,
    /// Only its builder keeps these, until it proposes them.
    own: Option<Vec<Inputs>>,
    came: Moment,
    began: Moment,
    /// The part of its work that does not come of batches, in thousandths.
    for_ticks: u32,
    is_played: bool,
    /// The first turn after that.
    ended: Option<Moment>,
}

impl Sketch {
    fn new(turn: &mut Turn, patch: &Patch, header: CrewHeader, parts: &[Inputs]) -> Self {
        turn.outbox.took(Path::Sketched);
        let weight = patch.expected_weight(parts);
        Self {
            header,
            hashes: parts.iter().map(Inputs::hash).collect(),
            own: None,
            came: turn.now,
            began: turn.now,
            for_ticks: (1_000 * weight.for_ticks / weight.bytes.max(1)) as u32,
            is_played: false,
            ended: None,
        }
    }

    fn is_of(&self, block: &CrewBlock) -> bool {
        self.header.places == block.header.places
            && self.hashes.iter().eq(block.parts.iter().map(|part| &part.header.inputs))
    }

    fn time_for_ticks(&self, ended: Moment) -> Duration {
        (ended - self.began) * self.for_ticks / 1_000
    }
}

impl Consensus {
    /// The inputs of our block of round 0, on top of the staged `parent` or else on the tip, which ends with the
    /// tick `last` at the latest. If they are heavy, it is `None` until they have been executed as a sketch.
    pub(super) fn inputs_to_propose(
        &mut self,
        turn: &mut Turn,
        patch: &mut Patch,
        parent: Option<&CrewBlock>,
        last: Tick,
    ) -> Option<Vec<Inputs>> {
        let height = self.height().plus(parent.is_some().into());
        let sketch = self.sketch.as_mut().filter(|it| it.header.height == height);
        if let Some(sketch) = sketch {
            sketch.ended?;
            let header = &sketch.header;
            let fits = parent.map_or(patch.is_followed_by(header), |it| it.is_followed_by(header));
            // The clock may have been paused since.
            match sketch.own.take().filter(|_| fits && sketch.header.last_tick <= last) {
                None if parent.is_none() => return patch.gather(turn, None, Round(0), last),
                parts => return parts,
            }
        }
        let parts = patch.gather(turn, parent, Round(0), last)?;
        if !(patch.is_worth_a_sketch(&parts) && patch.begin_sketch(parent.is_some(), &parts)) {
            return Some(parts);
        }
        let outline = patch.outline_of_sketch(&parts);
        let sketch = Sketch::new(turn, patch, outline.header.clone(), &parts);
        self.sketch = Some(Sketch { own: Some(parts), ..sketch });
        turn.outbox.tell_group(Message::Sketch(Arc::new(outline)));
        None
    }

    /// Begins the sketch of this height's leader, or of the next once we have checked this height's block.
    /// A builder gets one at each height, and no sooner than it could propose those ticks.
    pub(super) fn follow_sketch(&mut self, turn: &mut Turn, patch: &mut Patch, voting: &Voting) {
        let proposal =
            self.vote_set.proposal(Round(0)).filter(|_| voting.checked == Some(Round(0)));
        let parent = proposal.and_then(|it| Some(&*self.vote_set.block(it.vote.value?)?.0));
        let height = self.height().plus(parent.is_some().into());
        let builder = parent.map_or(self.leader(), |it| it.header.leader);
        let offered = match parent {
            Some(_) => self.early.sketch(turn.me, builder, height),
            None => self.offered.as_ref().map(|(outline, came)| (outline, *came)),
        };
        let Some((outline, came)) = offered else { return };
        let belied = self.belied_at.get(&turn.me.server_at(builder));
        if self.round() > Round(0)
            || self.sketched_up_to() >= height
            || belied.is_some_and(|at| turn.now - *at < FAILURE_COUNTS_FOR)
        {
            return;
        }
        // Nothing has checked the ticks that its headers claim.
        let ticks = outline.parts().iter().map(|part| part.outline.ticks.len() as u32).max();
        let base = parent.map_or(patch.next_tick().minus(1), |it| it.header.last_tick);
        let last = base.plus(ticks.unwrap_or(0).max(1));
        if !turn.timer.wait_until(turn.timetable.proposal_time(last, patch.weight())) {
            return;
        }
        // Each try goes on from the last, or a liar could have every turn look up thousands of inputs.
        if self.sketch_assembly.as_ref().is_none_or(|it| !Arc::ptr_eq(&it.proposed, outline)) {
            self.sketch_assembly = match parent {
                Some(parent) if parent.is_followed_by(&outline.header) => {
                    CrewAssembly::after(patch, parent, outline.clone())
                }
                None if patch.is_followed_by(&outline.header) => {
                    Some(CrewAssembly::new(outline.clone()))
                }
                _ => None,
            };
        }
        let Some(block) = self.sketch_assembly.as_mut().and_then(|it| it.complete(patch)) else {
            return;
        };
        self.sketch_assembly = None;
        let parts = Vec::from_iter(block.parts.iter().map(|part| part.inputs.clone()));
        let is_begun =
            parent.is_none_or(|it| patch.pin(it)) && patch.begin_sketch(parent.is_some(), &parts);
        let is_played = !is_begun;
        self.sketch =
            Some(Sketch { came, is_played, ..Sketch::new(turn, patch, block.header, &parts) });
    }

    /// Drops a sketch that the leader's block has belied, so that it excuses no lateness.
    pub(super) fn compare_sketch(&mut self, turn: &mut Turn) {
        let value = self.vote_set.proposal(Round(0)).and_then(|it| it.vote.value);
        let Some((block, _)) = value.and_then(|value| self.vote_set.block(value)) else { return };
        let differs = |it: &mut Sketch| it.header.places == block.header.places && !it.is_of(block);
        if self.leader() != turn.me.seat && self.sketch.take_if(differs).is_some() {
            turn.outbox.took(Path::SketchBelied);
            self.belied_at.insert(turn.me.server_at(self.leader()), turn.now);
        }
    }

    /// Takes up the sketch that came before this height began. If the last height's first block was decided
    /// only in a later round, the builder has dropped what it had sketched on that, and sends another.
    pub(super) fn take_up_sketch(&mut self, turn: &Turn) {
        let first = self.last_vote_set.proposal(Round(0)).and_then(|it| it.vote.value);
        let is_stale = self.last_vote_set.round > Round(0) && first == Some(self.last_value);
        let early = self.early.sketch(turn.me, self.leader(), self.height()).filter(|_| !is_stale);
        self.offered = early.map(|(outline, came)| (outline.clone(), came));
    }

    fn sketched_up_to(&self) -> Height {
        self.sketch.as_ref().map_or(Height(0), |it| it.header.height)
    }

    /// Notes when the sketch has been executed, and drops one that has been overtaken.
    pub(super) fn review_sketch(&mut self, turn: &Turn, patch: &mut Patch) {
        let (height, round) = (self.height(), self.round());
        self.sketch.take_if(|it| it.header.height < height || round > Round(0));
        if let Some(sketch) = self.sketch.as_mut().filter(|it| it.is_played && it.ended.is_none()) {
            sketch.ended = Some(turn.now);
            patch.stride.note_sketched(sketch.time_for_ticks(turn.now));
        }
    }

    /// When we began the sketch that we are executing.
    pub fn sketching_since(&self) -> Option<Moment> {
        self.sketch.as_ref().filter(|it| !it.is_played).map(|it| it.began)
    }

    pub fn play_slice(&mut self, patch: &mut Patch) {
        if let Some(sketch) = self.sketch.as_mut().filter(|it| !it.is_played) {
            sketch.is_played = !patch.play_slice();
        }
    }

    /// Whether we are executing this block's inputs as a sketch, which a turn should not finish in one go.
    pub(super) fn is_sketching(&self, block: &CrewBlock) -> bool {
        self.sketch.as_ref().is_some_and(|it| !it.is_played && it.is_of(block))
    }

    /// When the sketch of this block came, if it had one. Its inputs were chosen by then.
    pub(super) fn sketched_at(&self, block: &CrewBlock) -> Option<Moment> {
        self.sketch.as_ref().filter(|it| it.is_of(block)).map(|it| it.came)
    }

    /// When we have been executing the sketch of this height.
    pub(super) fn sketched(&self, now: Moment) -> Option<Range<Moment>> {
        let sketch = self.sketch.as_ref().filter(|it| it.header.height == self.height())?;
        Some(sketch.began..sketch.ended.unwrap_or(now))
    }
}
