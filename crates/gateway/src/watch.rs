//! Watches: a snapshot and then changes, made from the mirror only as fast as they are read.
//!
//! Each is a task with a [`Table`] of the ids that its reader has. It costs what changes in its
//! regions, however many entities they hold. One that spans too many for the mirror is [`wide`].

mod beat;
mod cursor;
mod edges;
mod pace;
mod playback;
mod poller;
mod run;
mod table;
mod updates;
mod vigil;
mod wide;
pub mod wide_snapshot;
mod wide_table;

use std::{sync::Arc, time::Duration};

use baton_client::Present;
use baton_protocol::Tick;
pub use beat::Timekeeper;
pub use cursor::Cursors;
use futures_util::stream::BoxStream;
use playback::Playback;
use poller::Pollers;
use run::{End, Run};
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep, timeout},
};
use updates::Updates;
use wide::WideRun;
#[cfg(test)]
pub use {pace::Pace, table::Table, wide_table::WideTable};

use crate::{
    api,
    budget::{Budget, Share},
    error::{Code, Error, Result},
    filter::Filter,
    headroom::{Headroom, REGION_BYTES, Reservation},
    mirror::Mirror,
    replay::Playhead,
    work::{Permits, produced},
};

/// The most regions that one watch may read whole, and that all may span together.
const REGIONS_MAX: usize = 512;
const ALL_REGIONS_MAX: usize = 100_000;
/// A watch that must begin anew waits this long first, since it may fail again at once.
const RESTART: Duration = Duration::from_millis(100);
/// One that has told nothing for so many timeouts, since it keeps beginning anew, ends. One run may take two.
const SILENT_TIMEOUTS: u32 = 3;

type Stream = BoxStream<'static, Result<api::Update>>;

/// What all watches share.
pub struct Watches {
    mirror: Arc<Mirror>,
    /// How long a snapshot waits for regions to load.
    timeout: Duration,
    narrow_max: usize,
    pollers: Pollers,
    regions: Permits,
    budget: Budget,
    headroom: Headroom,
}

pub struct Watch {
    all: Arc<Watches>,
    filter: Filter,
    every_ticks: u32,
    is_wide: bool,
    _regions: OwnedSemaphorePermit,
    /// Until its table is first filled.
    room: Option<Reservation>,
}

impl Watches {
    pub fn new(mirror: Arc<Mirror>, budget: Budget, timeout: Duration) -> Arc<Self> {
        Arc::new(Self {
            pollers: Pollers::default(),
            narrow_max: REGIONS_MAX,
            regions: Permits::new(ALL_REGIONS_MAX, "regions of watches"),
            headroom: Headroom::default(),
            budget,
            mirror,
            timeout,
        })
    }

    /// A watch of over so many regions is wide, if it can be.
    #[cfg(test)]
    pub fn wide_beyond(narrow_max: usize, mirror: Arc<Mirror>, timeout: Duration) -> Arc<Self> {
        let usual = Arc::into_inner(Self::new(mirror, Budget::default(), timeout));
        Arc::new(Self { narrow_max, ..usual.expect("it is new") })
    }

    /// Summed over the open watches.
    pub fn regions(&self) -> usize {
        self.regions.taken()
    }

    pub async fn admit(self: &Arc<Self>, filter: Filter, every_ticks: u32) -> Result<Watch> {
        let is_listed =
            filter.passes_only_notable() && self.mirror.world().edition().plays_format11();
        let is_wide = is_listed && filter.regions.len() > self.narrow_max;
        if !is_listed {
            filter.spans_at_most(REGIONS_MAX).map_err(|error| {
                Error::invalid(format!("{error}, or ask only for aircraft, a type or a tag"))
            })?;
        }
        let regions = self.regions.take(filter.regions.len().max(1), Duration::ZERO).await?;
        let room = timeout(
            self.timeout,
            self.headroom.reserve(if is_wide { 1 } else { filter.regions.len() }),
        )
        .await;
        let room = room.map_err(|_| Code::Exhausted.because("memory is short: try again later"))?;
        let all = self.clone();
        Ok(Watch { all, filter, every_ticks, is_wide, room: Some(room), _regions: regions })
    }
}

impl Watch {
    /// The updates after the tick `resume`, or else a snapshot and those after it.
    pub async fn follow(self, time: &Arc<Timekeeper>, resume: Option<Tick>) -> Result<Stream> {
        let present = time.clock.present(&self.filter.regions, self.all.timeout).await?;
        let (time, world) = (time.clone(), self.all.mirror.world().clone());
        Ok(produced(async move |reader| {
            let updates = Updates::new(world, self.share(), reader);
            self.serve((&time, &updates), present, resume).await
        }))
    }

    /// The same from a recording. They end with an error at its next gap, or at its end.
    pub fn play(self, playhead: Playhead, is_resumed: bool) -> Result<Stream> {
        self.filter.spans_at_most(REGIONS_MAX)?;
        let last = playhead.replay.run(&self.filter.regions, playhead.first())?.end;
        Ok(produced(async move |reader| {
            let updates = Updates::new(playhead.replay.world().clone(), self.share(), reader);
            Playback::new(self, playhead, updates).play(is_resumed, last).await
        }))
    }

    /// It is a newcomer's until the table is first filled.
    fn share(&self) -> Share {
        match self.room {
            Some(_) => self.all.budget.newcomer(REGION_BYTES as usize),
            None => self.all.budget.share(),
        }
    }

    async fn serve(
        mut self,
        (time, updates): (&Timekeeper, &Updates),
        mut now: Present,
        mut resume: Option<Tick>,
    ) -> Result<()> {
        // How long runs have been breaking before they could tell anything.
        let mut silence = Duration::ZERO;
        loop {
            let (began, told) = (Instant::now(), updates.told());
            let ended = if self.is_wide {
                self.room.take();
                WideRun::new(&mut self, (time, updates), now).follow().await
            } else {
                let run = Run::new(&mut self, (time, updates), now, resume);
                run.follow(resume.take().is_some()).await
            };
            match ended {
                Ok(()) | Err(End::ReaderLeft) => return Ok(()),
                Err(End::Refused(error)) => return Err(error),
                Err(End::Broken) => sleep(RESTART).await,
            }
            let (clock, regions) = (&time.clock, &self.filter.regions);
            silence =
                if updates.told() == told { silence + began.elapsed() } else { Duration::ZERO };
            // To its reader, a watch that says nothing is one of a world that stands still.
            if silence > SILENT_TIMEOUTS * self.all.timeout {
                let problem =
                    "the watch's regions keep failing to load: the gateway's log says why";
                return Err(Code::Unavailable.because(problem));
            }
            now = match clock.present(regions, self.all.timeout).await {
                Ok(present) => present,
                Err(error @ baton_client::Error::KeyRetired) => return Err(error.into()),
                Err(_) => Present { tick: clock.beat().time.tick, unheard: regions.clone() },
            };
        }
    }
}
