//! What one server has been asked for, and how much else it has sent.
//!
//! A question asks for one answer of a bounded size. A subscription asks for true messages in rising
//! order. Neither is ever called back, since nobody can say how much is still on its way: what comes after
//! a lost race or a cancelled download is still asked for, however late it is read. Nor does a new
//! connection change the account, since a request may leave on one of which the session has yet to hear.
//! All other bytes come out of a budget.
//!
//! [`super::terms`] says which message is which.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::Moment;

use super::terms::{Ask, Claim, Place, Question, Stream};
use crate::tuning::{STREAMS_KEPT, UNASKED_BYTES_MAX, UNASKED_BYTES_PER_S, UNPROVEN_BYTES_MAX};

#[derive(Default)]
struct Subscriptions {
    /// The first place that each may still bring, the least recently used first. Messages do not say which
    /// request they answer, and a new stream can overtake the end of an old one.
    cursors: VecDeque<Place>,
    /// What has come since the last message that was proven true.
    unproven_bytes: usize,
}

impl Subscriptions {
    fn open(&mut self, from: Place) {
        self.cursors.push_back(from);
        if self.cursors.len() > STREAMS_KEPT {
            self.cursors.pop_front();
        }
    }

    /// Moves on the cursor that fits most tightly, which leaves one for every other true stream.
    fn advance(&mut self, place: Place, next: Place) -> bool {
        let fitting = self.cursors.iter().enumerate().filter(|(_, cursor)| **cursor <= place);
        let Some((index, _)) = fitting.max_by_key(|(_, cursor)| **cursor) else { return false };
        self.cursors.remove(index);
        self.cursors.push_back(next);
        true
    }
}

pub(super) struct Account {
    unanswered: BTreeMap<Question, u64>,
    streams: BTreeMap<Stream, Subscriptions>,
    /// The bytes that were not asked for, less what time has paid off.
    debt: usize,
    charged_at: Moment,
}

impl Default for Account {
    fn default() -> Self {
        let (unanswered, streams, debt, charged_at) = Default::default();
        let mut account = Self { unanswered, streams, debt, charged_at };
        account.ask(Ask::Stream(Stream::Clock, Place::default()));
        account
    }
}

impl Account {
    pub fn ask(&mut self, ask: Ask) {
        match ask {
            Ask::Answers(question, count) => {
                *self.unanswered.entry(question).or_default() += u64::from(count)
            }
            Ask::Stream(stream, from) => self.streams.entry(stream).or_default().open(from),
        }
    }

    /// Books a message of so many bytes under the first of its claims that holds.
    pub fn book(&mut self, now: Moment, claims: impl IntoIterator<Item = Claim>, bytes: usize) {
        for claim in claims {
            match claim {
                Claim::Answer { question, bytes_max } => {
                    if let Some(open @ 1..) = self.unanswered.get_mut(&question) {
                        *open -= 1;
                        self.charge(now, bytes.saturating_sub(bytes_max));
                        return;
                    }
                }
                Claim::Preview => return self.ask(Ask::Answers(Question::Certificate, 1)),
                Claim::Part { stream, place, next } => {
                    if let Some(open) = self.streams.get_mut(&stream)
                        && open.advance(place, next)
                    {
                        open.unproven_bytes += bytes;
                        return;
                    }
                }
            }
        }
        self.charge(now, bytes);
    }

    /// A message that nobody needs is not checked, so a stream could be made up. So one is checked
    /// whenever too much has come without a proof.
    pub fn needs_proof(&self, stream: Stream) -> bool {
        self.streams.get(&stream).is_some_and(|it| it.unproven_bytes > UNPROVEN_BYTES_MAX)
    }

    pub fn on_proof(&mut self, now: Moment, stream: Stream, is_true: bool) {
        let Some(open) = self.streams.get_mut(&stream) else { return };
        let bytes = std::mem::take(&mut open.unproven_bytes);
        if !is_true {
            self.charge(now, bytes);
        }
    }

    pub fn charge(&mut self, now: Moment, bytes: usize) {
        if bytes > 0 {
            let paid =
                (now - self.charged_at).as_micros() * UNASKED_BYTES_PER_S as u128 / 1_000_000;
            let paid = usize::try_from(paid).unwrap_or(usize::MAX);
            (self.debt, self.charged_at) = (self.debt.saturating_sub(paid) + bytes, now);
        }
    }

    /// Whether the budget is exceeded. The server is then left with none of it.
    pub fn take_overdraft(&mut self) -> bool {
        let is_overdrawn = self.debt > UNASKED_BYTES_MAX;
        self.debt = self.debt.min(UNASKED_BYTES_MAX);
        is_overdrawn
    }
}

#[cfg(test)]
mod tests;
