//! Where a mirror gets regions' certified history. It needs no clock and no network, so a recording
//! can be a source as well as a client.

use std::{sync::Arc, time::Duration};

use baton_client::{Client, Error, RegionLists, VerifiedBlock, VerifiedCheckpoint};
use baton_protocol::{Hash, RegionId, Tick, World};
use futures_util::{
    StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};

/// It is long because downloads take turns, and a whole world's may be asked for at once, on a slow
/// link. A fetch that ends keeps nothing.
const CHECKPOINT_TIME: Duration = Duration::from_secs(3_600);

pub type Blocks = BoxStream<'static, Result<Arc<VerifiedBlock>, Error>>;

pub trait Source: Send + Sync {
    fn world(&self) -> &Arc<World>;

    /// The region's newest checkpoint at or before `at_most`. If it is known that no block is kept from
    /// before some tick, that is `oldest`, and the checkpoint must need none of those. If it can tell
    /// beforehand that it has over `bytes_max`, it fails with [`Error::TooLarge`].
    fn checkpoint(
        &self,
        region: RegionId,
        oldest: Option<Tick>,
        at_most: Tick,
        bytes_max: u64,
    ) -> BoxFuture<'static, Result<VerifiedCheckpoint, Error>>;

    /// The region's blocks, in order and with no gap, from the one that holds the tick `from`. If they
    /// end, the region stays as it is then.
    fn blocks(&self, region: RegionId, from: Tick) -> Result<Blocks, Error>;

    /// See [`Session::run`](baton_client::Session::run). It always ends. A source need not have any.
    fn run(
        &self,
        _region: RegionId,
        _from: Tick,
        _parent: Option<Hash>,
    ) -> BoxFuture<'static, Option<Arc<VerifiedBlock>>> {
        Box::pin(async { None })
    }

    /// See [`Session::lists`](baton_client::Session::lists). A source need not have any.
    fn lists(
        &self,
        _regions: &[RegionId],
        _tick: Tick,
        known: RegionLists,
        _timeout: Duration,
    ) -> BoxFuture<'static, RegionLists> {
        Box::pin(async { known })
    }

    /// Whether the region's blocks lead from one tick that it has to a later one.
    fn is_unbroken(&self, _region: RegionId, _ticks: [Tick; 2]) -> bool {
        true
    }
}

impl Source for Client {
    fn world(&self) -> &Arc<World> {
        self.world()
    }

    fn checkpoint(
        &self,
        region: RegionId,
        oldest: Option<Tick>,
        at_most: Tick,
        bytes_max: u64,
    ) -> BoxFuture<'static, Result<VerifiedCheckpoint, Error>> {
        self.checkpoint_within(region, (oldest, at_most), bytes_max, CHECKPOINT_TIME).into_future()
    }

    fn run(
        &self,
        region: RegionId,
        from: Tick,
        parent: Option<Hash>,
    ) -> BoxFuture<'static, Option<Arc<VerifiedBlock>>> {
        let reply = self.run(region, from, parent);
        Box::pin(async { reply.await.ok()? })
    }

    fn lists(
        &self,
        regions: &[RegionId],
        tick: Tick,
        known: RegionLists,
        timeout: Duration,
    ) -> BoxFuture<'static, RegionLists> {
        let none = RegionLists::none_of(known.classes.clone());
        let reply = self.lists(regions, tick, known, timeout);
        Box::pin(async { reply.await.unwrap_or(none) })
    }

    fn blocks(&self, region: RegionId, from: Tick) -> Result<Blocks, Error> {
        let blocks = self.subscribe(region, Some(from))?;
        Ok(stream::unfold(blocks, async |blocks| Some((blocks.next_async().await, blocks))).boxed())
    }
}
