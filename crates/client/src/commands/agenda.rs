//! Which queues need work, and when. A queue that only waits for room in a list is in a *line*, where
//! it costs nothing. Nor does one that only waits for its answers. So the work of a tick goes by what is sent and answered, whatever the backlog.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

use baton_protocol::{AgencyId, RegionId};
use rustc_hash::FxHashSet;

use super::Key;
use crate::tuning::{STALL_SEARCH_PAUSE_SENDS, STALL_SEARCHES_MAX};

/// A queue's place in a line. The oldest command goes first. Queues with copies outstanding come
/// last, because what they send is wasted if those are turned away.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    pub line: (AgencyId, RegionId),
    pub has_outstanding: bool,
    pub number: u64,
}

/// What the agenda has of one queue.
#[derive(Default)]
pub(super) struct Entry {
    turn: Option<Turn>,
    alarm: Option<u64>,
    is_stirred: bool,
}

#[derive(Default)]
pub(super) struct Agenda {
    /// The number of the next send. It stands for time here, since it never goes back.
    pub send: u64,
    stirred: Vec<Key>,
    alarms: BTreeMap<u64, Vec<Key>>,
    lines: BTreeMap<Turn, Key>,
    pub stalls: Stalls,
}

impl Agenda {
    /// Has the queue looked at in the next step.
    pub fn stir(&mut self, key: Key, entry: &mut Entry) {
        if !mem::replace(&mut entry.is_stirred, true) {
            self.stirred.push(key);
        }
    }

    /// Has the queue looked at before the send with this number.
    pub fn remind(&mut self, key: Key, entry: &mut Entry, send: u64) {
        let send = send.max(self.send + 1);
        if entry.alarm.is_none_or(|alarm| alarm <= self.send || send < alarm) {
            entry.alarm = Some(send);
            self.alarms.entry(send).or_default().push(key);
        }
    }

    /// The queues to look at. Some may have ended since.
    pub fn take_due(&mut self) -> Vec<Key> {
        let mut due = mem::take(&mut self.stirred);
        due.extend(self.alarms.remove(&self.send).unwrap_or_default());
        due
    }

    /// Notes that a queue has been looked at, and puts it in a line or in none.
    pub fn file(&mut self, key: Key, entry: &mut Entry, turn: Option<Turn>) {
        entry.is_stirred = false;
        if entry.turn != turn {
            entry.turn.inspect(|old| _ = self.lines.remove(old));
            entry.turn = turn.inspect(|new| _ = self.lines.insert(*new, key));
        }
    }

    /// The first line after this one that is not empty.
    pub fn line_after(&self, line: Option<(AgencyId, RegionId)>) -> Option<(AgencyId, RegionId)> {
        let Some(line) = line else { return self.lines.keys().next().map(|turn| turn.line) };
        let last = Turn { line, has_outstanding: true, number: u64::MAX };
        self.lines.range(last..).map(|(turn, _)| turn.line).find(|next| *next != line)
    }

    pub fn in_line(&self, line: (AgencyId, RegionId)) -> impl Iterator<Item = Key> {
        let first = Turn { line, has_outstanding: false, number: 0 };
        self.lines
            .range(first..)
            .take_while(move |(turn, _)| turn.line == line)
            .map(|(_, key)| *key)
    }
}

/// The queues that wait for a stalled region, whose entities may have left it. When servers are
/// overloaded every region looks stalled, so the searches for them are rationed.
#[derive(Default)]
pub(super) struct Stalls {
    listed: FxHashSet<Key>,
    /// Those that have had no search go first, or the region's own entities would starve the rest.
    fresh: VecDeque<Key>,
    again: VecDeque<(u64, Key)>,
    /// The lines whose queues have all been listed.
    pub lines: BTreeSet<(AgencyId, RegionId)>,
}

impl Stalls {
    pub fn add(&mut self, key: Key) {
        if self.listed.insert(key) {
            self.fresh.push_back(key);
        }
    }

    /// Offers this send's ration to `search`, which says whether the queue is still stalled. The more
    /// `crews` have stalled, the likelier it is an overload, and the smaller the ration.
    pub fn take_ration(
        &mut self,
        send: u64,
        crews: impl FnOnce() -> usize,
        mut search: impl FnMut(Key) -> bool,
    ) {
        if self.listed.is_empty() {
            return;
        }
        let mut left = (STALL_SEARCHES_MAX / crews().max(1)).max(1);
        while left > 0 {
            let again = &mut self.again;
            let due = || again.pop_front_if(|(due, _)| *due <= send).map(|(_, key)| key);
            let Some(key) = self.fresh.pop_front().or_else(due) else { return };
            if search(key) {
                self.again.push_back((send + STALL_SEARCH_PAUSE_SENDS, key));
                left -= 1;
            } else {
                self.listed.remove(&key);
            }
        }
    }
}
