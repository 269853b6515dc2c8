//! What has been said of one key and is not yet in the world, in the order in which it came.
//!
//! Wishes are served in *turns*: a run of spawns, or a run of positions and removals. One wish leads
//! the turn, and steps leave for it: the first spawn, or else the newest statement. The others end
//! with it. So a row succeeds only when the world has it, or something newer.
//!
//! A row is refused only if no step that left in its turn has acted, or still can.

use std::ops::Range;

use baton_protocol::{EntityId, PositionReport, Spawn, Tick, World, WriterId};
use smallvec::SmallVec;

use super::{
    batches::{Batches, Ending, RowId},
    statement::{KeyHolder, Rank, RowFailure, Statement, Terms, horizon},
    tuning::TIES_MAX,
};
use crate::{Caller, Ticket, guards::Refusal};

/// Which entity a removal is for, even if a later removal has overtaken it. A spawn may have made one since.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Claim {
    /// None: it has taken one, or it is no removal.
    Spent,
    /// It is from before its call, and for an entity that was born by its tick.
    Past,
    /// It is from the moment of its call or later, and for the entity that the key has now.
    Current,
}

pub(super) struct Wish {
    pub statement: Statement,
    pub row: RowId,
    pub tolerance: u32,
    /// As it stood when the wish came.
    caller: Caller,
    claim: Claim,
    /// Its caller gave it no tick.
    is_undated: bool,
    /// How many more times it may take the next tick, because another report has its own.
    ties: u8,
    /// Its caller has dated it after the tick of the call.
    is_ahead: bool,
    /// The number of the first bulletin that left for its turn after it came.
    asked_in: Option<u64>,
    /// How many steps for it can still act, and whether one that has ended may have.
    open_steps: u32,
    may_have_acted: bool,
    /// By this entity, or else by the key's home.
    refusal: Option<Box<(Option<EntityId>, Refusal)>>,
}

impl Wish {
    pub fn new(statement: Statement, row: RowId, terms: &Terms) -> Self {
        let Terms { tolerance_mm: tolerance, called, are_undated: is_undated, .. } = *terms;
        let claim = match statement {
            Statement::Removal(tick) if tick >= called => Claim::Current,
            Statement::Removal(_) => Claim::Past,
            _ => Claim::Spent,
        };
        Self {
            is_ahead: !is_undated && statement.rank().is_some_and(|it| it.tick > called),
            statement,
            row,
            tolerance,
            caller: terms.caller,
            claim,
            is_undated,
            ties: if is_undated && terms.caller != Caller::Bare { TIES_MAX } else { 0 },
            asked_in: None,
            open_steps: 0,
            may_have_acted: false,
            refusal: None,
        }
    }

    /// A retirement is answered within its own tick, and counts as a removal from then. An undated
    /// report of that tick came after it, and so is given the next.
    ///
    /// A guarded one also passes another batch's row of that tick, whose caller may have died before it was made.
    /// If it is the older of the two, its guard keeps it out. `applied` is the row that has reached that rank.
    pub fn slip_past(&mut self, Rank { tick, is_removal }: Rank, applied: Option<RowId>) {
        let Statement::Position { report, .. } = &mut self.statement else { return };
        if report.fix.tick != tick {
            return;
        }
        if is_removal && std::mem::take(&mut self.is_undated) {
            report.fix.tick = tick.next();
        } else if self.ties > 0 && applied.is_none_or(|it| it.batch != self.row.batch) {
            (report.fix.tick, self.ties) = (tick.next(), self.ties - 1);
        }
    }

    /// A dead caller's retirement counts from when it applied, which may be well after this report was made.
    /// If the report is the older of the two, its guard keeps it out.
    pub fn pass_removal(&mut self, Rank { tick, is_removal }: Rank, now: Tick) {
        if let Statement::Position { report, .. } = &mut self.statement
            && is_removal
            && self.ties > 0
            && (report.fix.tick..=now).contains(&tick)
        {
            (report.fix.tick, self.ties) = (tick.next(), self.ties - 1);
        }
    }

    pub fn writer(&self) -> Option<WriterId> {
        self.caller.remote_writer()
    }

    pub fn is_current(&self) -> bool {
        self.claim == Claim::Current
    }

    /// Whether it is enough that the world has a statement of this rank, whatever entity the key has.
    pub fn is_answered_by(&self, reached: Rank) -> bool {
        match self.claim {
            Claim::Spent => self.rank().is_some_and(|it| it <= reached),
            Claim::Past => self.rank() == Some(reached),
            Claim::Current => false,
        }
    }

    fn rank(&self) -> Option<Rank> {
        self.statement.rank()
    }

    fn is_removal(&self) -> bool {
        matches!(self.statement, Statement::Removal(_))
    }

    fn left_with(&self, bulletin: u64) -> bool {
        self.asked_in.is_some_and(|first| first <= bulletin)
    }
}

#[derive(Default)]
pub(super) struct Wishes {
    all: SmallVec<[Wish; 1]>,
    /// The length of the first turn, and the place of the wish that leads it.
    turn: usize,
    lead: usize,
}

impl Wishes {
    pub fn lead(&self) -> Option<&Wish> {
        self.all.get(self.lead)
    }

    pub fn first(&self) -> Option<&Statement> {
        self.lead().map(|wish| &wish.statement)
    }

    pub fn writer_of(&self, row: RowId) -> Option<WriterId> {
        self.all.iter().find(|it| it.row == row)?.writer()
    }

    pub fn turn(&self) -> &[Wish] {
        &self.all[..self.turn]
    }

    /// The tick that must be certified before a step is signed for the first turn. One that is only due
    /// may yet be given up, and a row from then would outrank those that come after the resume.
    pub fn needs_certified(&self) -> Tick {
        self.lead().filter(|it| !it.is_ahead).and_then(Wish::rank).map_or(Tick(0), |it| it.tick)
    }

    pub fn rows(&self) -> impl DoubleEndedIterator<Item = RowId> {
        self.all.iter().map(|wish| wish.row)
    }

    /// The entity that the key would get. It stands where the newest report says. All else is as in
    /// the report that would have made it, had its writer sent them one by one.
    /// The guard says nothing of any other writer.
    pub fn birth(&self) -> Option<(Spawn, Option<PositionReport>)> {
        let removed = self.turn().iter().filter_map(Wish::rank).filter(|it| it.is_removal).max();
        let lead = self.lead()?;
        let founder = self
            .turn()
            .iter()
            .find(|it| it.rank() > removed && it.writer() == lead.writer())
            .unwrap_or(lead);
        let (Spawn { at, .. }, report) = self.first()?.birth()?;
        Some((Spawn { at, ..founder.statement.birth()?.0 }, report))
    }

    pub fn last_removal(&self) -> Option<Tick> {
        self.all.iter().filter_map(Wish::rank).filter(|it| it.is_removal).map(|it| it.tick).max()
    }

    pub fn add(&mut self, wish: Wish) {
        self.all.push(wish);
        self.lengthen_turn();
    }

    /// A step has left for the first turn.
    pub fn on_sent(&mut self, bulletin: u64, can_act: bool) {
        for wish in &mut self.all[..self.turn] {
            wish.asked_in.get_or_insert(bulletin);
            wish.open_steps += u32::from(can_act);
        }
    }

    /// What the first turn has been refused with. Its newest wish keeps the place of those before it.
    pub fn refusal(&self, by: Option<EntityId>) -> Option<Refusal> {
        let all = self.turn().iter().filter_map(|it| it.refusal.as_deref());
        let its = all.filter(|(of, _)| *of == by).map(|(_, refusal)| *refusal);
        its.reduce(|a, b| Refusal {
            first: a.first.min(b.first),
            ..if a.last < b.last { b } else { a }
        })
    }

    pub fn on_overtaken(&mut self, row: RowId, refusal: (Option<EntityId>, Refusal)) {
        if let Some(wish) = self.all.iter_mut().find(|it| it.row == row) {
            wish.refusal = Some(refusal.into());
        }
    }

    /// Takes out one writer's. Any step for them that has yet to end may have acted.
    pub fn take(&mut self, writer: Option<WriterId>) -> Vec<Wish> {
        let (taken, kept): (Vec<_>, Vec<_>) =
            self.all.drain(..).partition(|it| it.writer() == writer);
        (self.all, self.turn, self.lead) = (kept.into(), 0, 0);
        self.lengthen_turn();
        let apart = |wish: Wish| {
            let may_have_acted = wish.may_have_acted || wish.open_steps > 0;
            Wish { asked_in: None, open_steps: 0, may_have_acted, ..wish }
        };
        taken.into_iter().map(apart).collect()
    }

    /// The step in this bulletin could have acted, and no longer can.
    pub fn on_ended(&mut self, bulletin: u64, is_void: bool) {
        for wish in self.all.iter_mut().filter(|it| it.left_with(bulletin)) {
            wish.open_steps -= 1;
            wish.may_have_acted |= !is_void;
        }
    }

    /// The removal in this bulletin has taken its entity, and must not take the key's next one too.
    pub fn on_removed(&mut self, bulletin: u64) {
        self.all
            .iter_mut()
            .filter(|it| it.left_with(bulletin))
            .for_each(|it| it.claim = Claim::Spent);
    }

    /// A retirement was under way in these ticks, and had been abandoned before the batches after `last`.
    /// It counts as a removal from when it applied, so their newest report is dated after that.
    pub fn pass_retirement(&mut self, last: Ticket, ticks: Range<Tick>, world: &World) {
        let Some(lead) = self.all.get_mut(self.lead).filter(|it| it.row.batch > last) else {
            return;
        };
        if lead.statement.report().is_some_and(|it| ticks.contains(&it.fix.tick)) {
            lead.statement.postpone(ticks.end, world);
            lead.is_undated = false;
        }
    }

    /// See [`Wish::pass_removal`]. Call it just before [`Self::reach`].
    pub fn pass_removal(&mut self, reached: Rank, now: Tick) {
        let latest = self.all.iter_mut().rev().take_while(|it| !it.is_removal());
        latest.for_each(|wish| wish.pass_removal(reached, now));
    }

    /// The world has a statement of this rank, and the row `applied` has taken effect. `proof` is the
    /// bulletin whose reply has shown that the key has no entity or a later report, if one has.
    pub fn reach(
        &mut self,
        reached: Rank,
        (applied, proof): (Option<RowId>, Option<u64>),
        batches: &mut Batches,
    ) {
        // Those that came before a removal of ours stay behind it.
        let latest = self.all.iter_mut().rev().take_while(|it| !it.is_removal());
        latest.for_each(|wish| wish.slip_past(reached, applied));
        self.end(batches, |wish| {
            let is_over = wish.is_answered_by(reached)
                || (wish.rank()? <= reached && proof.is_some_and(|it| wish.left_with(it)));
            let is_applied = applied == Some(wish.row);
            is_over.then_some(if is_applied { Ending::Applied } else { Ending::Superseded })
        });
    }

    /// The answer to this bulletin shows that the reports of its turn need not be sent.
    pub fn leave_out(&mut self, bulletin: u64, batches: &mut Batches) {
        self.end(batches, |wish| wish.left_with(bulletin).then_some(Ending::LeftOut));
    }

    /// The reply to this bulletin shows the key's entity, which is all that a spawn asks. It counts
    /// only for the batches up to `last`. If the entity is new, the row `maker` has made it.
    pub fn grant_spawns(
        &mut self,
        holder: &KeyHolder,
        (bulletin, maker, last): (u64, Option<RowId>, Option<Ticket>),
        batches: &mut Batches,
    ) {
        self.end(batches, |wish| {
            let is_new = holder.is_new && maker == Some(wish.row);
            let counts = wish.left_with(bulletin) && last.is_none_or(|it| wish.row.batch <= it);
            (counts && wish.rank().is_none())
                .then(|| Ending::Spawned(KeyHolder { is_new, ..holder.clone() }))
        });
        // The rest have had their turn, and must not keep overtaking the retirement that they wait for.
        self.all.iter_mut().filter(|it| it.rank().is_none()).for_each(|it| it.refusal = None);
    }

    /// The key still had this entity when the batch `last` had come. That answers the spawns until
    /// then, but for those behind a removal, and those that the retirement's caller may have died before.
    pub fn grant_spawns_until(
        &mut self,
        (last, retirer): (Ticket, Caller),
        holder: &KeyHolder,
        batches: &mut Batches,
    ) {
        let count =
            self.all.iter().take_while(|it| it.row.batch <= last && !it.is_removal()).count();
        self.end_among(count, batches, |wish| {
            (wish.rank().is_none() && retirer.may_follow(wish.caller))
                .then(|| Ending::Spawned(holder.clone()))
        });
    }

    /// A region has rejected the step for the row `sent`. That goes for the same spawn too, or for
    /// the older statements of its sort. One with another step under way waits for the end of that.
    pub fn reject(
        &mut self,
        (bulletin, sent): (u64, RowId),
        why: &RowFailure,
        batches: &mut Batches,
    ) {
        let Some(sent) = self.turn().iter().find(|it| it.row == sent) else { return };
        let sent = sent.statement.clone();
        self.end(batches, |wish| {
            let is_meant = wish.left_with(bulletin)
                && match (wish.rank(), sent.rank()) {
                    (Some(own), Some(sent)) => own <= sent && own.is_removal == sent.is_removal,
                    _ => wish.statement == sent,
                };
            let why = if wish.may_have_acted { &RowFailure::Unknown } else { why };
            (is_meant && wish.open_steps == 0).then(|| Ending::Failed(why.clone()))
        });
    }

    /// Refuses the rows up to `last`, since the clock stands still. One that is in doubt waits for the resume.
    pub fn refuse(&mut self, last: Option<RowId>, why: &RowFailure, batches: &mut Batches) {
        self.end_among(self.all.len(), batches, |wish| {
            (wish.open_steps == 0 && !wish.may_have_acted && Some(wish.row) <= last)
                .then(|| Ending::Failed(why.clone()))
        });
    }

    pub fn refuse_reports_before(&mut self, first: Tick, batches: &mut Batches) {
        self.end_among(self.all.len(), batches, |wish| {
            wish.rank().filter(|it| !it.is_removal && it.tick < first)?;
            Some(Ending::Failed(match wish.open_steps > 0 || wish.may_have_acted {
                true => RowFailure::Unknown,
                false => RowFailure::Rejected(baton_protocol::Rejection::Expired),
            }))
        });
    }

    /// Drops the wishes for which no row waits any more. And those from too far ahead, as when the clock
    /// has been set back, since they would supersede every true report until then.
    pub fn prune(&mut self, now: Tick, batches: &mut Batches, world: &World) {
        self.all.retain(|wish| batches.is_open(wish.row));
        self.end_among(self.all.len(), batches, |wish| {
            let is_early = wish.rank()?.tick > horizon(world, now, wish.is_undated);
            is_early.then_some(Ending::Failed(RowFailure::Unknown))
        });
    }

    /// Ends as unknown those whose ticks are meant, unless they were dated ahead.
    pub fn give_up(&mut self, is_meant: impl Fn(Tick) -> bool, batches: &mut Batches) {
        self.end_among(self.all.len(), batches, |wish| {
            (!wish.is_ahead && is_meant(wish.rank()?.tick))
                .then_some(Ending::Failed(RowFailure::Unknown))
        });
    }

    /// Ends those of the first turn that are given an ending.
    fn end(&mut self, batches: &mut Batches, ending: impl Fn(&Wish) -> Option<Ending>) {
        self.end_among(self.turn, batches, ending);
    }

    fn end_among(
        &mut self,
        count: usize,
        batches: &mut Batches,
        ending: impl Fn(&Wish) -> Option<Ending>,
    ) {
        let mut places = 0..count;
        self.all.retain(|wish| {
            let Some(ending) = places.next().and_then(|_| ending(wish)) else { return true };
            batches.end(wish.row, ending);
            false
        });
        if self.all.is_empty() {
            self.all.shrink_to_fit();
        }
        (self.turn, self.lead) = (0, 0);
        self.lengthen_turn();
    }

    fn lengthen_turn(&mut self) {
        while let Some(next) = self.all.get(self.turn)
            && next.rank().is_some() == self.all[0].rank().is_some()
        {
            if next.rank() > self.all[self.lead].rank() {
                self.lead = self.turn;
            }
            self.turn += 1;
        }
    }
}
