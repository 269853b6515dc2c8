//! A recording's checkpoints and blocks, in the forms in which a client has them from the servers.

use std::sync::Arc;

use baton_audit::{RecordedState, TimelineError};
use baton_client::{Error, Found, Handoff, Patience, VerifiedBlock, VerifiedCheckpoint};
use baton_protocol::{Edition, RegionId, Tick, Verifier, World};
use futures_util::{FutureExt, StreamExt, TryFutureExt, future::BoxFuture, stream};

use super::Replay;
use crate::{
    mirror::{Blocks, Source},
    work::{Threads, blocking_among},
};

const BLOCKS_AT_ONCE: usize = 32;
/// More than the cores, since a crew's regions wait while one of them unpacks a chunk for all.
static READERS: Threads = Threads::at_most(128);

type Block = Result<Arc<VerifiedBlock>, Error>;

impl Source for Arc<Replay> {
    fn world(&self) -> &Arc<World> {
        Replay::world(self)
    }

    fn checkpoint(
        &self,
        region: RegionId,
        _: Option<Tick>,
        at_most: Tick,
        _bytes_max: u64,
    ) -> BoxFuture<'static, Result<VerifiedCheckpoint, Error>> {
        let replay = self.clone();
        blocking_among(&READERS, move || replay.state(region, at_most)).boxed()
    }

    fn blocks(&self, region: RegionId, from: Tick) -> Result<Blocks, Error> {
        let replay = self.clone();
        let opened = blocking_among(&READERS, move || replay.blocks_after(region, from.minus(1)));
        Ok(opened.map_ok(streamed).try_flatten_stream().boxed())
    }

    fn is_unbroken(&self, region: RegionId, [one, other]: [Tick; 2]) -> bool {
        self.archive.run(region, one).is_some_and(|run| run.has(other))
    }
}

fn streamed(blocks: impl Iterator<Item = Block> + Send + 'static) -> Blocks {
    let batches = stream::unfold(blocks, |mut blocks| {
        blocking_among(&READERS, move || {
            let batch = Vec::from_iter(blocks.by_ref().take(BLOCKS_AT_ONCE));
            (!batch.is_empty()).then(|| (stream::iter(batch), blocks))
        })
    });
    batches.flatten().boxed()
}

impl Replay {
    fn state(&self, region: RegionId, tick: Tick) -> Result<VerifiedCheckpoint, Error> {
        self.run(&[region], tick)?;
        let RecordedState { proof, bytes } =
            self.archive.state(region, tick).map_err(unreadable)?;
        let mut verifier = Verifier::new(self.world().clone());
        let state = match proof {
            Some(proof) => VerifiedCheckpoint::certified(&mut verifier, proof, bytes.into()),
            None => VerifiedCheckpoint::genesis(self.world(), region, bytes.into()),
        };
        state.ok_or_else(|| {
            Error::BadRecording(format!(
                "a checkpoint of region {region} is altered: see `baton audit`"
            ))
        })
    }

    pub(super) fn blocks_after(
        &self,
        region: RegionId,
        tick: Tick,
    ) -> Result<impl Iterator<Item = Block> + use<>, Error> {
        Ok(self.archive.blocks_after(region, tick).map_err(unreadable)?.map(move |block| {
            let certified = block.map_err(unreadable)?;
            let tick = certified.header().first_tick;
            let ticks = certified.ticks().map_err(|_| Error::Inconsistent { region, tick })?;
            Ok(Arc::new(VerifiedBlock { certified, ticks }))
        }))
    }

    /// The edition whose servers had the region at this tick, and that whose terms it played by.
    pub(crate) fn editions_at(&self, region: RegionId, tick: Tick) -> Result<[&Edition; 2], Error> {
        let before = self.run(&[region], tick)?.start.max(tick.minus(1));
        let block = self.blocks_after(region, before)?.next().transpose()?;
        let ids = block.map(|it| [it.header().edition, it.header().terms()]);
        let named = |id| self.world().edition_named(id).unwrap_or(self.world().edition());
        Ok(ids.map_or([self.world().edition(); 2], |ids| ids.map(named)))
    }

    /// As far back as the servers would have kept them, and not across a gap.
    pub(crate) fn handoffs(
        &self,
        found: &Found,
        limit: usize,
        patience: &Patience,
    ) -> Result<Vec<Handoff>, Error> {
        let (handoffs, failure) = found.handoffs_in(self.world(), (limit, None), |region, from| {
            let oldest = self.run(&[region], found.tick)?.start.next();
            let mut blocks = self.blocks_after(region, from.max(oldest).minus(1))?;
            Ok(move || match from < oldest {
                true => Err(Error::Trimmed { region, oldest }),
                false if patience.left().is_zero() => Err(Error::TimedOut(vec![region])),
                false => blocks.next().unwrap_or_else(|| Err(self.lacks(region, found.tick))),
            })
        });
        failure.filter(|it| !matches!(it, Error::NotRecorded(_))).map_or(Ok(handoffs), Err)
    }
}

pub(super) fn unreadable(error: TimelineError) -> Error {
    match error {
        TimelineError::Unvouched(_) | TimelineError::TooLate(_) => {
            Error::NotRecorded(error.to_string())
        }
        _ => Error::BadRecording(error.to_string()),
    }
}
