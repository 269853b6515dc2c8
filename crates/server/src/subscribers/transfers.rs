//! The long blocks that are on their way to clients. Each is like one heavy frame: once begun it is
//! sent to its end, and its region's next block stays behind it. But its pieces are cut only as the
//! link takes them, and all who get one block share one copy of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_protocol::*;

use crate::{
    traffic::{HeavyLane, Mark},
    tuning::{
        LONG_BLOCKS_OF_ONE_AGENCY, PIECE_PATIENCE, PIECES_CHECKED_EVERY, PIECES_QUEUED_BYTES,
        TRANSFERS_OF_ONE_AGENCY,
    },
};

struct Transfer {
    block: Arc<LongBlock>,
    /// Where the next piece begins.
    offset: u64,
    /// The last piece that the link has taken, and when.
    last: Mark,
    moved: Moment,
}

/// At most one for each link.
#[derive(Default)]
pub(super) struct Transfers(BTreeMap<Link, Transfer>);

impl Transfers {
    /// Whether a block must wait for the transfer on its own link.
    pub fn hold_up(&self, (to, region): (Link, RegionId), is_heavy: bool) -> bool {
        self.0.get(&to).is_some_and(|own| is_heavy || own.block.header().region == region)
    }

    /// Whether another may begin for this client's agency.
    pub fn has_place(&self, to: Link) -> bool {
        let of_agency = self.0.iter().filter(|(link, _)| link.party() == to.party());
        let held = Vec::from_iter(of_agency.map(|(_, transfer)| transfer.block.header().hash()));
        held.len() < TRANSFERS_OF_ONE_AGENCY
            && BTreeSet::from_iter(held).len() < LONG_BLOCKS_OF_ONE_AGENCY
    }

    pub fn begin(&mut self, now: Moment, to: Link, block: &CertifiedBlock) {
        let held = self.0.values().map(|it| &it.block).find(|it| it.header() == block.header());
        let block = held.cloned().unwrap_or_else(|| Arc::new(block.clone().into()));
        self.0.insert(to, Transfer { block, offset: 0, last: Mark::default(), moved: now });
    }

    /// Hands each link the pieces that it has room for. Returns when to call again.
    pub fn advance(
        &mut self,
        now: Moment,
        lanes: &mut BTreeMap<Link, HeavyLane>,
        out: &mut dyn Outlet,
    ) -> Moment {
        // If a transfer ends now, the blocks that it has held up need that call too.
        let next = if self.0.is_empty() { Moment::NEVER } else { now + PIECES_CHECKED_EVERY };
        self.0.retain(|&to, Transfer { block, offset, last, moved }| {
            let lane = lanes.entry(to).or_default();
            while out.backlog(to) < PIECES_QUEUED_BYTES {
                let Some(piece) = block.piece(*offset) else { break };
                *offset += CHUNK_BYTES_MAX as u64;
                (*last, *moved) = (lane.send(to, &encode(&Response::Piece(piece)), out), now);
            }
            if block.piece(*offset).is_none() && lane.has_left(*last, to, out) {
                return false;
            }
            let is_stalled = now >= *moved + PIECE_PATIENCE;
            if is_stalled {
                out.close(to);
            }
            !is_stalled
        });
        next
    }

    pub fn forget(&mut self, link: Link) {
        self.0.remove(&link);
    }
}

#[cfg(test)]
mod tests;
