//! Watches: a snapshot and then changes, made from the mirror only as fast as they are read.
//!
//! Each is a task with a [`Table`] of the ids that its reader has. It costs what changes in its
//! regions, however many entities they hold.

mod beat;
mod cursor;
mod edges;
mod pace;
mod run;
mod table;
mod updates;
mod vigil;

use std::{sync::Arc, time::Duration};

use baton_client::{Client, Present};
use baton_protocol::Tick;
use beat::Beat;
pub use cursor::Cursors;
use futures_util::stream::BoxStream;
use run::{End, Run};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use updates::Updates;
use vigil::RollCall;
#[cfg(test)]
pub use {pace::Pace, table::Table};

use crate::{
    api,
    budget::{Budget, Share},
    error::{Code, Result},
    filter::Filter,
    headroom::{Headroom, Reservation},
    mirror::Mirror,
    work::{Permits, produced},
};

/// The most regions that one watch may span, and that all may span together.
const REGIONS_MAX: usize = 512;
const ALL_REGIONS_MAX: usize = 100_000;
/// The most entities in all watches' tables. Each takes about 40 bytes.
const ENTITIES_MAX: usize = 10_000_000;
/// A watch that must begin anew waits this long first, since it may fail again at once.
const RESTART: Duration = Duration::from_millis(100);

/// What all watches share.
pub struct Watches {
    client: Arc<Client>,
    mirror: Arc<Mirror>,
    /// How long a snapshot waits for regions to load.
    timeout: Duration,
    beats: watch::Sender<Beat>,
    roll_call: Arc<RollCall>,
    regions: Permits,
    entities: Budget,
    headroom: Headroom,
}

struct Watch {
    all: Arc<Watches>,
    filter: Filter,
    every_ticks: u32,
    updates: Updates,
    share: Share,
    /// Until its table is first filled.
    room: Option<Reservation>,
}

impl Watches {
    pub fn new(client: Arc<Client>, mirror: Arc<Mirror>, timeout: Duration) -> Arc<Self> {
        Arc::new(Self {
            beats: watch::Sender::new(Beat::read(&client)),
            roll_call: RollCall::new(client.clone(), timeout),
            regions: Permits::new(ALL_REGIONS_MAX, "regions of watches"),
            entities: Budget::new(ENTITIES_MAX, "all watches"),
            headroom: Headroom::default(),
            client,
            mirror,
            timeout,
        })
    }

    /// No watch goes on unless this runs.
    pub async fn keep_time(self: Arc<Self>) {
        beat::keep_time(&self.client, &self.beats).await;
    }

    /// Summed over the open watches.
    pub fn regions(&self) -> usize {
        self.regions.taken()
    }

    /// The updates after the tick `resume`, or else a snapshot and those after it.
    pub async fn begin(
        self: &Arc<Self>,
        filter: Filter,
        every_ticks: u32,
        resume: Option<Tick>,
    ) -> Result<BoxStream<'static, Result<api::Update>>> {
        filter.spans_at_most(REGIONS_MAX)?;
        let regions = self.regions.take(filter.regions.len().max(1), Duration::ZERO).await?;
        let room = timeout(self.timeout, self.headroom.reserve(filter.regions.len())).await;
        let room = room.map_err(|_| Code::Exhausted.because("memory is short: try again later"))?;
        let present = self.client.confirm_present(&filter.regions, self.timeout).await?;
        let (all, share) = (self.clone(), self.entities.share());
        Ok(produced(async move |reader| {
            let (_regions, updates) = (regions, Updates::new(all.client.world().clone(), reader));
            let watch = Watch { all, filter, every_ticks, updates, share, room: Some(room) };
            watch.serve(present, resume).await
        }))
    }
}

impl Watch {
    async fn serve(mut self, mut now: Present, mut resume: Option<Tick>) -> Result<()> {
        loop {
            match Run::new(&mut self, now, resume).follow(resume.take().is_some()).await {
                Ok(()) | Err(End::ReaderLeft) => return Ok(()),
                Err(End::Refused(error)) => return Err(error),
                Err(End::Broken) => sleep(RESTART).await,
            }
            let (Watches { client, timeout, .. }, regions) = (&*self.all, &self.filter.regions);
            let unheard = |_| Present { tick: client.time().tick, unheard: regions.clone() };
            now = client.confirm_present(regions, *timeout).await.unwrap_or_else(unheard);
        }
    }
}
