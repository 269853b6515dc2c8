//! How long an input has waited for the leader, and when that makes the leader a censor.

use baton_protocol::Moment;

/// How long an input has waited for the present leader.
#[derive(Clone, Copy)]
pub(crate) struct Wait {
    since: Moment,
    pub forwarded: bool,
}

impl From<Moment> for Wait {
    fn from(since: Moment) -> Self {
        Self { since, forwarded: false }
    }
}

/// The check of one block for the inputs that it leaves out.
pub(super) struct Review {
    /// An input that came after this may simply have missed the block.
    pub cutoff: Moment,
    pub now: Moment,
    pub censored: bool,
}

impl Review {
    pub fn is_overdue(&self, wait: &Wait) -> bool {
        wait.since < self.cutoff
    }

    /// Notes that an input was left out, and returns whether it is overdue and so to be forwarded.
    /// The first omission is excused, since the leader may not have had the input. The second is
    /// censorship, because by then we have sent it to the leader ourselves.
    pub fn left_out(&mut self, wait: &mut Wait) -> bool {
        let overdue = self.is_overdue(wait);
        if overdue {
            self.censored |= wait.forwarded;
            *wait =
                Wait { since: if wait.forwarded { wait.since } else { self.now }, forwarded: true };
        }
        overdue
    }
}
