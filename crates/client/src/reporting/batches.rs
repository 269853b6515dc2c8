//! The batches that are open, and what has become of each of their rows.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_protocol::{AgencyId, EntityKey, Moment, Tick, WriterId};

use super::{
    statement::{KeyHolder, RowFailure, Tally, Terms},
    tuning::TURN_PATIENCE,
};
use crate::{Caller, Heard, Ticket};

/// Rows are ordered as they came.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RowId {
    pub batch: Ticket,
    pub row: usize,
}

pub(super) enum Ending {
    Applied,
    LeftOut,
    Superseded,
    Spawned(KeyHolder),
    Failed(RowFailure),
}

struct Batch {
    tally: Tally,
    is_open: Vec<bool>,
    open: usize,
    /// It ends when none of its rows has got on for this long.
    timeout: Duration,
    came: Moment,
    deadline: Moment,
    first_tick: Tick,
    last_tick: Tick,
    caller: Caller,
    /// The keys whose wishes are [parked](super::parking) until its caller is heard from.
    parked: Vec<Parked>,
}

/// A key, and the moment after which that must be.
pub(super) type Parked = ((AgencyId, EntityKey), Heard);

#[derive(Default)]
pub(super) struct Batches {
    batches: BTreeMap<Ticket, Batch>,
    /// When each batch ends. That is at once, for one with no open row.
    ends: BTreeSet<(Moment, Ticket)>,
    last_ticks: BTreeSet<(Tick, Ticket)>,
    rows: usize,
}

impl Batches {
    pub fn open(&mut self, ticket: Ticket, rows: usize, came: Moment, terms: &Terms) {
        let Terms { timeout, first_tick, last_tick, caller, .. } = *terms;
        let (is_open, deadline) = (vec![true; rows], came + timeout);
        let batch = Batch {
            tally: Tally::default(),
            is_open,
            open: rows,
            timeout,
            came,
            deadline,
            first_tick,
            last_tick,
            caller,
            parked: Vec::new(),
        };
        self.last_ticks.insert((last_tick, ticket));
        self.batches.insert(ticket, batch);
        self.ends.insert((if rows == 0 { Moment(0) } else { deadline }, ticket));
        self.rows += rows;
    }

    pub fn open_rows(&self) -> usize {
        self.rows
    }

    pub fn is_open(&self, row: RowId) -> bool {
        self.batches.contains_key(&row.batch)
    }

    pub fn oldest(&self) -> Option<Ticket> {
        self.batches.keys().next().copied()
    }

    /// The first tick in which the row may take effect.
    pub fn first_tick(&self, row: RowId) -> Tick {
        self.batches.get(&row.batch).map_or(Tick(0), |it| it.first_tick)
    }

    pub fn caller(&self, row: RowId) -> Option<Caller> {
        self.batches.get(&row.batch).map(|it| it.caller)
    }

    pub fn park(&mut self, ticket: Ticket, parked: Parked) {
        if let Some(batch) = self.batches.get_mut(&ticket) {
            batch.parked.push(parked);
        }
    }

    /// Returns the keys that have waited for this.
    pub fn hear(&mut self, ticket: Ticket, (writer, heard): (WriterId, Heard)) -> Vec<Parked> {
        let Some(batch) = self.batches.get_mut(&ticket) else { return Vec::new() };
        batch.caller.hear(writer, heard);
        batch.parked.extract_if(.., |(_, refused)| *refused <= heard).collect()
    }

    /// Gives a batch a later last tick, unless it has expired.
    pub fn prolong(&mut self, ticket: Ticket, last: Tick) {
        if let Some(batch) = self.batches.get_mut(&ticket)
            && self.last_ticks.remove(&(batch.last_tick, ticket))
        {
            batch.last_tick = batch.last_tick.max(last);
            self.last_ticks.insert((batch.last_tick, ticket));
        }
    }

    /// The last tick in which the row may take effect.
    pub fn last_tick(&self, row: RowId) -> Tick {
        self.batches.get(&row.batch).map_or(Tick(0), |it| it.last_tick)
    }

    /// Has a batch run out of time at once.
    pub fn cut_short(&mut self, ticket: Ticket) {
        if let Some(batch) = self.batches.get_mut(&ticket) {
            self.ends.remove(&(std::mem::replace(&mut batch.deadline, Moment(0)), ticket));
            self.ends.insert((Moment(0), ticket));
        }
    }

    /// Cuts short the batches that have no tick left after this one, and says whether there were any.
    pub fn expire(&mut self, now: Tick) -> bool {
        let before = self.last_ticks.len();
        while let Some(&(_, ticket)) = self.last_ticks.first().filter(|(last, _)| *last <= now) {
            self.last_ticks.pop_first();
            self.cut_short(ticket);
        }
        self.last_ticks.len() < before
    }

    /// A row has got on, or only waits its turn. So its batch's timeout begins anew.
    pub fn on_progress(&mut self, RowId { batch: ticket, .. }: RowId, now: Moment) {
        let Some(batch) = self.batches.get_mut(&ticket) else { return };
        let deadline = now.min(batch.came + TURN_PATIENCE) + batch.timeout;
        if deadline > batch.deadline {
            self.ends.remove(&(std::mem::replace(&mut batch.deadline, deadline), ticket));
            self.ends.insert((deadline, ticket));
        }
    }

    /// Does nothing if the row's batch has run out of time.
    pub fn end(&mut self, RowId { batch: ticket, row }: RowId, ending: Ending) {
        let Some(batch) = self.batches.get_mut(&ticket) else { return };
        assert!(std::mem::take(&mut batch.is_open[row]), "a row ends once");
        match ending {
            Ending::Applied => batch.tally.applied += 1,
            Ending::LeftOut => batch.tally.left_out += 1,
            Ending::Superseded => batch.tally.superseded += 1,
            Ending::Spawned(holder) => {
                batch.tally.applied += 1;
                batch.tally.spawned.push((row, holder));
            }
            Ending::Failed(why) => batch.tally.failures.push((row, why)),
        }
        (batch.open, self.rows) = (batch.open - 1, self.rows - 1);
        if batch.open == 0 {
            self.ends.remove(&(batch.deadline, ticket));
            self.ends.insert((Moment(0), ticket));
        }
    }

    pub fn next_end(&self) -> Moment {
        self.ends.first().map_or(Moment::NEVER, |(at, _)| *at)
    }

    /// A batch that has no open row, or no time left.
    pub fn take_ended(&mut self, now: Moment) -> Option<(Ticket, Tally)> {
        let (_, ticket) = (self.next_end() <= now).then(|| self.ends.pop_first())??;
        let Batch { mut tally, is_open, open, last_tick, .. } = self.batches.remove(&ticket)?;
        self.last_ticks.remove(&(last_tick, ticket));
        self.rows -= open;
        let late = is_open.into_iter().enumerate().filter(|(_, is_open)| *is_open);
        tally.failures.extend(late.map(|(row, _)| (row, RowFailure::Unknown)));
        tally.failures.sort_unstable_by_key(|(row, _)| *row);
        tally.spawned.sort_unstable_by_key(|(row, _)| *row);
        Some((ticket, tally))
    }
}
