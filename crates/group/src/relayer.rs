//! Carries a region's streams to its neighbours. Every replica does so; no leader is trusted to.
//!
//! Each batch is sent once, when it commits. If a release then stays open too long, either it or
//! its verdict was lost, and one retransmit request in each direction finds out which.

use std::{sync::Arc, time::Duration};

use baton_protocol::*;
use baton_region::Region;

use crate::{
    effect::Path,
    mempool::{Inbox, Mempool, split_for_slice},
    message::{Message, RetransmitRequest},
    tuning::{SETTLEMENT_TICKS, SLICE_BYTES_FULL},
    turn::Turn,
};

#[derive(Default)]
pub(crate) struct Relayer {
    next_retransmit_request: Moment,
    /// Whether any border may need a retransmit request. It saves looking at them all on every
    /// turn.
    may_need_request: bool,
}

/// Sends a neighbour the batches that `commit` has just certified, which begin at `from`.
pub(crate) fn deliver(
    turn: &mut Turn,
    region: &Region,
    commit: &Arc<Commit>,
    to: RegionId,
    from: u64,
) {
    if let Some(slice) = slice(region, commit, to, from) {
        turn.outbox.send(turn.me.relayers_to(to), to, Message::StreamSlice(slice));
    }
}

/// Our stream to a neighbour from batch `from` on, proven by `commit`, the region's newest.
fn slice(region: &Region, commit: &Arc<Commit>, to: RegionId, from: u64) -> Option<StreamSlice> {
    let border = region.border(to)?;
    let skipped = usize::try_from(from.checked_sub(border.outbox_start.count)?).ok()?;
    let (old, new) = border.outbox.split_at_checked(skipped).filter(|(_, new)| !new.is_empty())?;
    let start = old.iter().map(Hashed::hash).fold(border.outbox_start, Cursor::after);
    let (batches, rest) = split_for_slice(new.iter(), SLICE_BYTES_FULL);
    Some(StreamSlice {
        commit: commit.clone(),
        heads: region.heads().clone(),
        to,
        start,
        batches,
        rest,
    })
}

impl Relayer {
    /// Something has happened that could leave a border waiting.
    pub fn check_borders(&mut self) {
        self.may_need_request = true;
    }

    pub fn advance(&mut self, turn: &mut Turn, region: &Region, mempool: &Mempool) {
        if !self.may_need_request || !turn.timer.wait_until(self.next_retransmit_request) {
            return;
        }
        let tick = Duration::from_secs(1) / turn.me.world.tick_hz();
        let overdue = turn.timetable.tick_at(
            turn.now
                - (SETTLEMENT_TICKS * (tick + 2 * turn.timeouts.round_trip())
                    + turn.timeouts.step()),
        );
        let overdue = overdue.min(region.tip().tick.minus(SETTLEMENT_TICKS));
        self.may_need_request = false;
        for inbox in &mempool.inboxes {
            if inbox.lacks_more
                || region.oldest_open(inbox.neighbour).is_some_and(|released| released < overdue)
            {
                let retransmit_request =
                    retransmit_request(turn, region, inbox.neighbour, inbox.received());
                turn.outbox.send(
                    turn.me.relayers_to(inbox.neighbour),
                    inbox.neighbour,
                    retransmit_request,
                );
                self.next_retransmit_request = turn.now + turn.timeouts.retry();
            }
        }
    }
}

/// Sends a neighbour what its retransmit request shows that it lacks, and asks in turn if we lack
/// some of its own.
pub(crate) fn answer(
    turn: &mut Turn,
    region: &Region,
    head: Option<&Arc<Commit>>,
    inbox: &Inbox,
    from: ServerId,
    theirs: RetransmitRequest,
) {
    let reply = |turn: &mut Turn, message| {
        turn.outbox.send([from].into_iter().collect(), theirs.from, message)
    };
    if let Some(slice) = head.and_then(|commit| slice(region, commit, theirs.from, theirs.received))
    {
        turn.outbox.took(Path::StreamResent);
        reply(turn, Message::StreamSlice(slice));
    }
    if theirs.sent.is_some_and(|sent| sent > inbox.received()) {
        reply(
            turn,
            Message::RetransmitRequest(RetransmitRequest {
                from: turn.me.region,
                received: inbox.received(),
                sent: None,
            }),
        );
    }
}

fn retransmit_request(turn: &Turn, region: &Region, neighbour: RegionId, received: u64) -> Message {
    let sent = region
        .border(neighbour)
        .map(|border| border.outbox_start.count + border.outbox.len() as u64);
    Message::RetransmitRequest(RetransmitRequest { from: turn.me.region, received, sent })
}
