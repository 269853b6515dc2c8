//! One region's blocks from a checkpoint on: in runs while they are old, and then by subscription.

use std::{sync::Arc, time::Duration};

use baton_client::{Error, VerifiedBlock};
use baton_protocol::{Hash, RegionId, Tick};
use futures_util::{StreamExt, stream::Fuse};
use tokio::time::timeout;

use super::source::{Blocks, Source};

pub struct Reading {
    source: Arc<dyn Source>,
    region: RegionId,
    next: Tick,
    /// The hash of the last run's last block, until the subscription has gone on from it.
    parent: Option<Hash>,
    subscription: Option<Fuse<Blocks>>,
}

impl Reading {
    pub fn new(source: Arc<dyn Source>, region: RegionId, next: Tick) -> Self {
        Self { source, region, next, parent: None, subscription: None }
    }

    /// The next block or run. `None` if the blocks have ended, or the subscription is silent for this long.
    pub async fn next(&mut self, patience: Duration) -> Result<Option<Arc<VerifiedBlock>>, Error> {
        let Self { region, next, parent, .. } = *self;
        let subscription = match &mut self.subscription {
            Some(subscription) => subscription,
            None => match self.source.run(region, next, parent).await {
                Some(run) => return Ok(Some(self.note(run))),
                None => self.subscription.insert(self.source.blocks(region, next)?.fuse()),
            },
        };
        let Ok(Some(block)) = timeout(patience, subscription.next()).await else { return Ok(None) };
        let block = block?;
        // Colluders may have forked the region, and the runs may have come from another branch.
        if parent.is_some_and(|parent| parent != block.header().parent) {
            return Err(Error::Inconsistent { region, tick: next });
        }
        self.parent = None;
        Ok(Some(block))
    }

    fn note(&mut self, run: Arc<VerifiedBlock>) -> Arc<VerifiedBlock> {
        (self.next, self.parent) =
            (run.header().last_tick.next(), Some(run.header().next_parent()));
        run
    }
}
