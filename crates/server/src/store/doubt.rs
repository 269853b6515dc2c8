//! Judging, at a start, whether the disk has all that the server ever wrote on it.

use std::{io, sync::Arc};

use baton_group::Fence;

use super::Store;
use crate::counter::{Counter, LogEnd, Verdict};

/// The number of the flush that makes a disk.
pub(super) const FIRST_FLUSH: u64 = 1;

/// What a start has found. It holds for the whole server, and every group's fence says so.
pub(crate) struct Judgement {
    /// Whether the counter has just shown that the disk is old.
    pub is_old: bool,
    /// The highest sequence number that the server is known to have used.
    pub sequence: u64,
    /// Whether a fence may have changed, which must be durable before the start is over.
    pub must_flush: bool,
}

impl Store {
    /// Sets the fences by what the counter and the anchor say, and counts every flush from now on.
    pub fn judge(&mut self, counter: Arc<dyn Counter>) -> io::Result<Judgement> {
        let last = self.sequence();
        let verdict = counter.judge(LogEnd {
            previous: self.index.previous_flush,
            last,
            skipped: self.skipped(),
        });
        // The word of `init` or of an operator ends with our first flush, and nothing is signed before that.
        let is_vouched_for = self.index.is_vouched_for || last == FIRST_FLUSH;
        let is_copy = self.doubt_if_copied()?;
        let mut judgement = Judgement { is_old: false, sequence: last, must_flush: is_copy };
        match verdict {
            Verdict::Old(sequence) => {
                judgement.is_old = self.replace_fences(|_| Fence::Forgotten);
                judgement.sequence = sequence.max(last);
                judgement.must_flush |= judgement.is_old;
            }
            Verdict::Unknown if !is_vouched_for => judgement.must_flush |= self.doubt(),
            Verdict::Whole | Verdict::Unknown if self.is_blank() => {}
            Verdict::Whole | Verdict::Unknown => counter.catch_up(last)?,
        }
        if judgement.is_old {
            tracing::warn!(
                "the disk is older than this server's counter, so it will rejoin its groups"
            );
        } else if is_copy {
            tracing::warn!(
                "the data folder is a copy, and may lack votes, so it will rejoin its groups. If more than f \
                 servers of a group were moved at once, see `baton trust-disk --help` for `--moved`"
            );
        }
        self.counter = Some(counter);
        Ok(judgement)
    }

    /// Returns whether that is news.
    fn doubt(&mut self) -> bool {
        let is_news = self.replace_fences(|fence| match fence {
            Fence::Above(height) => Fence::Doubted(height),
            Fence::Trusted(_) => Fence::Forgotten,
            other => other,
        });
        if is_news {
            tracing::warn!(
                "no counter shows that the disk is whole, as after a power cut, so this server is doubtful \
                 until it has rejoined its groups. If they stay halted, `baton status` says what to do"
            );
        }
        is_news
    }
}
