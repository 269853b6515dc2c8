//! What becomes of a spawn after its batch has run out of time.
//!
//! No more steps leave for it, or it could take the place of its caller's newer one. So it takes effect
//! only by a creation that had left already.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{AgencyId, CommandId};

use super::batches::RowId;
use crate::{Error, Fate, News, RowFailure, Tally, Ticket};

struct Straggler {
    agency: AgencyId,
    /// What its caller knows it by, once it is unknown.
    id: Option<CommandId>,
    /// What is to be said of it, unless a creation that is under way makes its entity.
    fate: Fate,
}

/// It has every spawn from when that comes.
#[derive(Default)]
pub(super) struct Stragglers(BTreeMap<RowId, Straggler>);

impl Stragglers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, row: RowId, agency: AgencyId) {
        self.0.insert(row, Straggler { agency, id: None, fate: Fate::Unsent(Error::GivenUp) });
    }

    /// A creation for the row has made its entity, or has ended unread.
    pub fn note(&mut self, row: Option<RowId>, fate: Fate) {
        let straggler = row.and_then(|row| self.0.get_mut(&row));
        if let Some(straggler) = straggler.filter(|it| !matches!(it.fate, Fate::Answered { .. })) {
            straggler.fate = fate;
        }
    }

    /// Gives an id to each spawn that the tally calls unknown, and forgets the batch's others.
    pub fn on_ended(
        &mut self,
        batch: Ticket,
        tally: &mut Tally,
        mut new_id: impl FnMut(AgencyId) -> CommandId,
    ) {
        let rows = RowId { batch, row: 0 }..=RowId { batch, row: usize::MAX };
        self.0
            .extract_if(rows, |RowId { row, .. }, it| {
                let failure = tally.failures.binary_search_by_key(row, |(row, _)| *row);
                if failure.is_ok_and(|at| tally.failures[at].1 == RowFailure::Unknown) {
                    tally.stragglers.push((*row, *it.id.insert(new_id(it.agency))));
                }
                it.id.is_none()
            })
            .for_each(drop);
    }

    /// The last word on those that have no creation under way. Their wishes must have been pruned.
    pub fn take_settled(&mut self, creating: BTreeSet<RowId>) -> impl Iterator<Item = News> {
        let settled =
            self.0.extract_if(.., move |row, it| it.id.is_some() && !creating.contains(row));
        settled.filter_map(|(_, it)| Some(News::Straggler(it.id?, it.fate)))
    }
}
