//! What has been said of one key and is not yet in the world, with the rows that wait for it.
//!
//! Only the newest position or removal is kept. The rows that it supersedes end when it does, and
//! fail if it fails. So a row succeeds only when the world has it, or something newer.

use baton_protocol::Tick;
use smallvec::SmallVec;

use super::{
    batches::{Batches, Ending, RowId},
    statement::{KeyHolder, Rank, RowFailure, Statement},
};

struct Wish {
    statement: Statement,
    row: RowId,
    /// The rows that it has superseded, or the spawns that repeat it.
    others: Vec<(RowId, Option<Rank>)>,
}

/// In order. Spawns take turns with the other statements.
#[derive(Default)]
pub(super) struct Wishes(SmallVec<[Wish; 1]>);

impl Wishes {
    pub fn first(&self) -> Option<&Statement> {
        self.0.first().map(|wish| &wish.statement)
    }

    /// The row that made the first statement.
    pub fn first_row(&self) -> Option<RowId> {
        self.0.first().map(|wish| wish.row)
    }

    pub fn add(&mut self, statement: Statement, row: RowId) {
        let rank = statement.rank();
        match self.0.last_mut().filter(|last| last.statement.rank().is_some() == rank.is_some()) {
            Some(last) if last.statement.rank() < rank => {
                last.others.push((last.row, last.statement.rank()));
                (last.statement, last.row) = (statement, row);
            }
            Some(last) => last.others.push((row, rank)),
            None => self.0.push(Wish { statement, row, others: Vec::new() }),
        }
    }

    /// The world has a statement of this rank. `applied` is the row that made it, if that is one of ours.
    pub fn reach(&mut self, reached: Rank, applied: Option<RowId>, batches: &mut Batches) {
        let Some(wish) = self.0.first_mut().filter(|it| it.statement.rank().is_some()) else {
            return;
        };
        let mut ends = |row, rank| {
            if rank == Some(reached) && applied == Some(row) {
                batches.end(row, Ending::Applied);
            } else if rank <= Some(reached) {
                batches.end(row, Ending::Superseded);
            }
            rank <= Some(reached)
        };
        let is_over = ends(wish.row, wish.statement.rank());
        wish.others.retain(|(row, rank)| !ends(*row, *rank));
        if is_over {
            self.0.remove(0);
        }
    }

    /// The key has an entity, which is all that a spawn asks.
    pub fn grant_spawn(&mut self, holder: KeyHolder, batches: &mut Batches) {
        if matches!(self.first(), Some(Statement::Spawn(_))) {
            let Wish { row, others, .. } = self.0.remove(0);
            for (repeat, _) in others {
                batches.end(repeat, Ending::Spawned(KeyHolder { is_new: false, ..holder.clone() }));
            }
            batches.end(row, Ending::Spawned(holder));
        }
    }

    /// Fails the first wish, unless a newer statement has taken the place of the one that was sent.
    pub fn fail(&mut self, sent: Option<Rank>, why: &RowFailure, batches: &mut Batches) {
        if self.first().is_some_and(|first| first.rank() == sent) {
            self.0.remove(0).fail(why, batches);
        } else if let Some(Wish { others, .. }) = self.0.first_mut() {
            let failed = others.extract_if(.., |(_, rank)| rank.is_some() && *rank <= sent);
            failed.for_each(|(row, _)| batches.end(row, Ending::Failed(why.clone())));
        }
    }

    /// Gives up the wishes for which no row waits any more. And those from after `horizon`, as when the
    /// clock has been set back, since they would supersede every true report until then.
    pub fn prune(&mut self, horizon: Tick, batches: &mut Batches) {
        self.0.retain(|wish| {
            wish.others.retain(|(row, _)| batches.is_open(*row));
            let is_over = (!batches.is_open(wish.row) && wish.others.is_empty())
                || wish.statement.rank().is_some_and(|it| it.tick > horizon);
            if is_over {
                wish.fail(&RowFailure::Unknown, batches);
            }
            !is_over
        });
    }
}

impl Wish {
    fn fail(&self, why: &RowFailure, batches: &mut Batches) {
        for row in self.others.iter().map(|(row, _)| *row).chain([self.row]) {
            batches.end(row, Ending::Failed(why.clone()));
        }
    }
}
