//! One key's reports and removals that have left. They outlive their rows, which may have ended as
//! unknown, and must not undo what the caller has said since.

use baton_protocol::CommandId;

use super::{
    batches::{Batches, RowId},
    statement::Rank,
    wishes::Wish,
};

struct Step {
    bulletin: CommandId,
    row: RowId,
    rank: Rank,
}

#[derive(Default)]
pub(super) struct Steps {
    /// Those that can still act.
    open: Vec<Step>,
}

impl Steps {
    pub fn have_ended(&self) -> bool {
        self.open.is_empty()
    }

    pub fn on_sent(&mut self, bulletin: CommandId, wish: &Wish) {
        let Some(rank) = wish.statement.rank() else { return };
        self.open.reserve_exact(1);
        self.open.push(Step { bulletin, row: wish.row, rank });
    }

    pub fn on_ended(&mut self, bulletin: CommandId) {
        self.open.retain(|it| it.bulletin != bulletin);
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
}
