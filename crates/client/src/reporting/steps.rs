//! One key's reports and removals that have left. They outlive their rows, which may have ended as
//! unknown, and must not undo what the caller has said since.

use baton_protocol::{CommandId, Tick};

use super::{
    batches::{Batches, RowId},
    statement::Rank,
    wishes::Wish,
};
use crate::commands::Commander;

struct Step {
    bulletin: CommandId,
    row: RowId,
    rank: Rank,
    is_undated: bool,
}

#[derive(Default)]
pub(super) struct Steps {
    /// Those that can still act.
    open: Vec<Step>,
    /// The newest tick that an undated row was given, if that row may have acted or cannot be stopped.
    dated: Tick,
    /// No undated row gets an earlier tick. It is ahead only when the clock has been set back, and such
    /// a row then waits for it.
    pub dates_from: Tick,
}

impl Steps {
    pub fn have_ended(&self) -> bool {
        self.open.is_empty()
    }

    pub fn on_sent(&mut self, bulletin: CommandId, wish: &Wish) {
        let Some(rank) = wish.statement.rank() else { return };
        if wish.is_undated && rank.tick == self.dates_from {
            self.dates_from = rank.tick.next();
        }
        self.open.reserve_exact(1);
        self.open.push(Step { bulletin, row: wish.row, rank, is_undated: wish.is_undated });
    }

    pub fn on_ended(&mut self, bulletin: CommandId, is_void: bool) {
        for step in self.open.extract_if(.., |it| it.bulletin == bulletin) {
            if step.is_undated && !is_void {
                self.dated = self.dated.max(step.rank.tick);
            }
        }
    }

    /// The bulletins of those for which no row waits, and that are newer than what the world has.
    pub fn unawaited(
        &self,
        reached: Option<Rank>,
        batches: &Batches,
    ) -> impl Iterator<Item = CommandId> {
        let news = self.open.iter().filter(move |it| Some(it.rank) > reached);
        news.filter(|it| !batches.is_open(it.row)).map(|it| it.bulletin)
    }

    /// A row that was dated in time that has since been given up is stopped, or else outbid.
    pub fn review(&mut self, now: Tick, commander: &mut Commander) {
        let first = self.dates_from.max(now.next());
        for step in self.open.iter().filter(|it| it.is_undated && it.rank.tick >= first) {
            if commander.overtake(step.bulletin).is_some() {
                self.dated = self.dated.max(step.rank.tick);
            }
        }
        if self.dated >= first {
            self.dates_from = self.dated.next();
        }
    }
}
