//! How far our own server's pauses put off the wait for one round's block.
//!
//! A pause starts the wait afresh, since the block may be lying unread. But an overloaded server can
//! pause more often than the wait is long, and would then never give up on a silent proposer.

use baton_protocol::*;

use crate::tuning::{LAG_MAX, PAUSES_EXCUSED_MAX};

#[derive(Default)]
pub(super) struct Pauses {
    round: Round,
    count: u32,
    last_ended: Moment,
    /// The end of the last one that starts the wait afresh, once there has been another.
    excused_until: Option<Moment>,
}

impl Pauses {
    /// Takes the end of our latest pause. That keeps moving while a long sync lasts, which is one pause.
    pub fn note(&mut self, round: Round, ended: Moment) {
        if round != self.round {
            *self = Self { round, ..Self::default() };
        }
        self.count += u32::from(ended - self.last_ended > LAG_MAX);
        if self.count > PAUSES_EXCUSED_MAX {
            self.excused_until.get_or_insert(self.last_ended);
        }
        self.last_ended = ended;
    }

    pub fn excused_until(&self, round: Round) -> Moment {
        self.excused_until.filter(|_| round == self.round).unwrap_or(Moment::NEVER)
    }
}
