//! Judging, at a start, whether the disk has all that the server ever wrote on it.

use std::{io, sync::Arc};

use baton_group::Fence;

use super::{VoteLog, anchor::is_copy};
use crate::{
    Disk,
    counter::{Counter, Verdict},
    store::log::Log,
};

/// The number of the flush that makes a disk.
pub(crate) const FIRST_FLUSH: u64 = 1;

/// What a start has found. It holds for the whole server, and every group's fence says so.
pub(crate) struct Judgement {
    /// Whether the counter has just shown that the disk is old.
    pub is_old: bool,
    /// The highest sequence number that the server is known to have used.
    pub sequence: u64,
    /// Whether a fence may have changed, which must be durable before the start is over.
    pub must_flush: bool,
}

/// Sets the fences by what the counter and the anchor say, and counts every flush from now on.
pub(crate) fn judge(
    votes: &mut VoteLog,
    log: &mut Log,
    disk: &dyn Disk,
    counter: Arc<dyn Counter>,
) -> io::Result<Judgement> {
    let skipped = votes.skipped();
    let (end, is_vouched_for) = votes.log_end(log, &skipped);
    let (last, verdict) = (end.last, counter.judge(end));
    // The word of `init` or of an operator ends with our first flush, and nothing is signed before that.
    let is_vouched_for = is_vouched_for || last == FIRST_FLUSH;
    let is_copy = doubt_if_copied(votes, log, disk)?;
    let mut judgement = Judgement { is_old: false, sequence: last, must_flush: is_copy };
    match verdict {
        Verdict::Old(sequence) => {
            judgement.is_old = votes.replace_fences(log, |_| Fence::Forgotten);
            judgement.sequence = sequence.max(last);
            judgement.must_flush |= judgement.is_old;
        }
        Verdict::Unknown if !is_vouched_for => judgement.must_flush |= doubt(votes, log),
        Verdict::Whole | Verdict::Unknown if votes.is_blank() => {}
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
    log.count_with(counter);
    Ok(judgement)
}

/// Returns whether that is news.
fn doubt(votes: &mut VoteLog, log: &mut Log) -> bool {
    let is_news = votes.replace_fences(log, |fence| match fence {
        Fence::Above(height) => Fence::Doubted(height),
        Fence::Trusted(_) => Fence::Forgotten,
        other => other,
    });
    if is_news {
        tracing::warn!(
            "no counter shows that the disk is whole, as after a power cut, so this server is doubtful \
                 (possibly rolled back) until it has rejoined its groups. If they stay halted, `baton status` says what to do"
        );
    }
    is_news
}

/// Returns whether the folder is a copy, and if so puts every replica's votes in doubt.
pub(crate) fn doubt_if_copied(
    votes: &mut VoteLog,
    log: &mut Log,
    disk: &dyn Disk,
) -> io::Result<bool> {
    let is_copy = is_copy(disk)?;
    votes.replace_fences(log, |fence| match fence {
        Fence::Above(height) | Fence::Doubted(height) if is_copy => Fence::Copied(height),
        Fence::Trusted(_) if is_copy => Fence::Forgotten,
        other => other,
    });
    Ok(is_copy)
}
