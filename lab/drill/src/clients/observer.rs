//! The checker's own subscribers. Between them they get every block once, and note when.

use std::sync::{
    Arc,
    mpsc::{Receiver, Sender},
};

use anyhow::{Result, bail};
use baton_audit::Entry;
use baton_client::{News, VerifiedBlock};
use baton_protocol::{RegionId, Tick};

use super::{
    ThreadContext,
    station::{GLANCE, Station},
};

/// A block, and when it was in hand and verified.
pub(super) type Arrival = (Arc<VerifiedBlock>, i64);

pub(super) fn run(
    context: &ThreadContext,
    regions: Vec<RegionId>,
    blocks: Sender<Arrival>,
) -> Result<()> {
    let mut station = Station::observer(context.stage(), context.stage().peaceful_agency(0))?;
    for region in regions {
        station.session.subscribe(region, Some(Tick(1)))?;
    }
    while context.is_open() {
        station.turn(GLANCE);
        // A block counts as held once it is verified, which is later than its frame's arrival.
        let held_us = baton_transport::now().unix_us;
        while let Some(update) = station.session.next_update() {
            match update.news {
                News::Block(_, block) => blocks.send((block, held_us))?,
                News::Fork(proof) => context.record(Entry::Evidence(proof)),
                News::Failed(_, error) => bail!(error),
                _ => {}
            }
        }
    }
    Ok(())
}

pub(super) fn keep_ledger(context: &ThreadContext, blocks: Receiver<Arrival>) -> Result<()> {
    for (block, at_us) in blocks {
        context.enter(block.certified.clone().into_inner(), &block.ticks, at_us);
    }
    Ok(())
}
