//! When to fetch a decided block although its long inputs may still be on their way.
//!
//! They are late either because our link is full, and a second copy would keep it so, or because their
//! sender holds them back. A long wait leaves us behind, so a fetch follows it in any case, and that tells
//! which it was. If it is prompt we cut the next waits short, until some fetch is slow.

use baton_protocol::*;

use crate::{tuning::SHORTCUT_AFTER, turn::Turn};

#[derive(Default)]
pub(crate) struct Shortcut {
    /// The last height whose inputs we have awaited though our mates had left it, and since when.
    awaited: Option<(Height, Moment)>,
    /// Whether such a wait has been long, since our last fetch.
    has_waited_long: bool,
    /// When the fetch that is to tell whether our link has room will count as slow.
    overdue: Option<Moment>,
    is_open: bool,
}

impl Shortcut {
    /// Whether to wait no longer for the inputs of this height.
    pub fn is_due(&mut self, turn: &mut Turn, height: Height) -> bool {
        self.is_open &= self.overdue.is_none_or(|overdue| turn.now < overdue);
        self.awaited.take_if(|(awaited, _)| *awaited != height);
        let (_, since) = *self.awaited.get_or_insert((height, turn.now));
        let is_long = turn.timer.wait_until(since + SHORTCUT_AFTER);
        self.has_waited_long |= is_long;
        is_long && self.is_open
    }

    pub fn on_fetch(&mut self, turn: &Turn) {
        if std::mem::take(&mut self.has_waited_long) || self.is_open {
            self.overdue.get_or_insert(turn.now + SHORTCUT_AFTER + turn.timeouts.round_trip());
        }
    }

    /// A mate has answered a fetch with blocks.
    pub fn on_answer(&mut self, now: Moment) {
        if let Some(overdue) = self.overdue.take() {
            self.is_open = now < overdue;
        }
    }
}
