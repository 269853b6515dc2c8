//! A feed: the task that loads one region's sheet and then applies its blocks, and the readers' end of it.

use std::{sync::Arc, time::Duration};

use baton_client::{Error, VerifiedBlock};
use baton_protocol::{Event, Holding, RegionId, Tick};
use tokio::{
    runtime::Handle,
    sync::watch,
    task::{AbortHandle, yield_now},
    time::{Instant, sleep, timeout},
};

use super::{
    reading::Reading,
    sheet::{Ledger, SharedSheet},
    source::Source,
    view::View,
};
use crate::{
    headroom::Headroom,
    work::{Threads, blocking_among},
};

/// Readers whose ticks are this close share a feed.
pub(super) const MARGIN_TICKS: u32 = 40;
/// A region that is loading, and says nothing for this long, is shown as it is.
const LOAD_PATIENCE: Duration = Duration::from_secs(2);
/// A load of the present waits this long before it says that it has failed, since it is then tried again.
const RETRY: Duration = Duration::from_millis(500);

/// Loads have threads of their own, so that no answer waits in line behind a whole world's.
static LOADERS: Threads = Threads::at_most(8);

/// Its task ends when it is dropped.
pub struct Feed {
    region: RegionId,
    first: Tick,
    began: Instant,
    follows: bool,
    demand: watch::Sender<Demand>,
    state: watch::Receiver<State>,
    task: AbortHandle,
}

#[derive(Clone, Copy, PartialEq)]
struct Demand {
    /// The tick of the reader that is furthest on.
    reading: Tick,
    /// No block is applied once the sheet has this tick.
    goal: Tick,
}

#[derive(Default)]
struct State {
    loaded: Option<Loaded>,
    failure: Option<Error>,
}

struct Loaded {
    sheet: SharedSheet,
    oldest: Tick,
    newest: Tick,
    population: usize,
}

impl Feed {
    /// Loads the region as of `first`, and goes on to `goal`. With [`Tick::NEVER`] it follows the present.
    pub(super) fn start(
        threads: &Handle,
        source: Arc<dyn Source>,
        headroom: Arc<Headroom>,
        region: RegionId,
        first: Tick,
        goal: Tick,
    ) -> Self {
        let (demand, demanded) = watch::channel(Demand { reading: goal, goal });
        let (told, state) = watch::channel(State::default());
        let feeder = Feeder { source, headroom, region, first, demand: demanded, state: told };
        let (task, follows) = (threads.spawn(feeder.run()).abort_handle(), goal == Tick::NEVER);
        Self { region, first, began: Instant::now(), follows, demand, state, task }
    }

    pub fn region(&self) -> RegionId {
        self.region
    }

    /// The tick for which it was begun.
    pub fn first(&self) -> Tick {
        self.first
    }

    pub fn began(&self) -> Instant {
        self.began
    }

    /// Whether it applies every block as it comes. Otherwise it goes only as far as it is asked.
    pub fn follows(&self) -> bool {
        self.follows
    }

    /// Its newest tick. `None` while it is loading.
    pub fn tick(&self) -> Option<Tick> {
        self.state.borrow().loaded.as_ref().map(|loaded| loaded.newest)
    }

    /// It will never show a tick before this one.
    pub fn oldest(&self) -> Tick {
        let state = self.state.borrow();
        state.loaded.as_ref().map_or(self.first.minus(MARGIN_TICKS), |loaded| loaded.oldest)
    }

    /// Why it has stopped for good.
    pub fn failure(&self) -> Option<Error> {
        let (has_ended, state) = (self.task.is_finished(), self.state.borrow());
        let has_panicked = has_ended && state.loaded.is_none();
        state.failure.clone().or(has_panicked.then_some(Error::Stopped))
    }

    pub(super) fn sheet(&self) -> Option<SharedSheet> {
        self.state.borrow().loaded.as_ref().map(|loaded| loaded.sheet.clone())
    }

    /// How many are live in its newest tick. `None` while it is loading.
    pub(super) fn population(&self) -> Option<usize> {
        self.state.borrow().loaded.as_ref().map(|loaded| loaded.population)
    }

    /// How far beyond its readers it must go to show this tick. `None` if it never will.
    pub(super) fn distance_to(&self, tick: Tick) -> Option<u32> {
        let distance = tick.since(self.demand.borrow().reading);
        (self.failure().is_none() && self.oldest() <= tick).then_some(distance)
    }

    /// Says that a reader has got to the tick `reading`, and would like the blocks up to `goal`.
    pub fn ask_for(&self, reading: Tick, goal: Tick) {
        if !self.follows {
            self.demand.send_if_modified(|it| {
                let raised = Demand { reading: reading.max(it.reading), goal: goal.max(it.goal) };
                std::mem::replace(it, raised) != raised
            });
        }
    }

    /// Waits until it has loaded and has reached `tick`, or never will.
    pub async fn reach(&self, tick: Tick) {
        let is_there = |state: &State| state.loaded.as_ref().is_some_and(|it| it.newest >= tick);
        if !is_there(&self.state.borrow()) {
            // The task has ended if this fails.
            _ = self.state.clone().wait_for(is_there).await;
        }
    }

    /// The same, but once it has loaded this also ends if the region falls silent.
    pub async fn catch_up(&self, tick: Tick) {
        self.reach(Tick(0)).await;
        let mut reached = None;
        while reached < self.tick() && self.tick() < Some(tick) {
            reached = self.tick();
            _ = timeout(LOAD_PATIENCE, self.reach(reached.unwrap_or_default().next())).await;
        }
    }

    /// The region at `tick`, or at its newest tick if that is earlier. `None` while it is loading, and
    /// if it has forgotten that tick.
    pub fn view(&self, tick: Tick) -> Option<View> {
        View::new(self.sheet()?, tick)
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Feeder {
    source: Arc<dyn Source>,
    headroom: Arc<Headroom>,
    region: RegionId,
    first: Tick,
    demand: watch::Receiver<Demand>,
    state: watch::Sender<State>,
}

impl Feeder {
    async fn run(mut self) {
        let Err(error) = self.feed().await else { return };
        if self.demand.borrow().goal == Tick::NEVER {
            tracing::warn!(region = %self.region, %error, "a region must be loaded again");
            sleep(RETRY).await;
        }
        self.state.send_modify(|state| state.failure = Some(error));
    }

    async fn feed(&mut self) -> Result<(), Error> {
        let mut oldest_block = None;
        let (sheet, mut blocks) = loop {
            match self.load(oldest_block).await {
                // The checkpoint may have been a liar's old one, which was offered before any other.
                Err(Error::Trimmed { oldest, .. })
                    if oldest <= self.first.next() && Some(oldest) > oldest_block =>
                {
                    oldest_block = Some(oldest);
                }
                loaded => break loaded?,
            }
        };
        loop {
            let (oldest, newest) = sheet.read().pages.ticks().into_inner();
            let population = sheet.read().index.len();
            let loaded = Loaded { sheet: sheet.clone(), oldest, newest, population };
            self.state.send_modify(|state| state.loaded = Some(loaded));
            _ = self.demand.wait_for(|demand| newest < demand.goal).await;
            let Some(block) = blocks.next(Duration::MAX).await? else { return Ok(()) };
            self.check_room(&block)?;
            let reading = self.demand.borrow().reading;
            let mut sheet = sheet.write();
            sheet.apply(&block)?;
            let optional = self.first.min(newest).minus(MARGIN_TICKS)..reading.minus(MARGIN_TICKS);
            // Pages go only twice as fast as they come, so that a reader who has held many can catch up.
            sheet.forget(optional, 2 * block.ticks.len());
        }
    }

    fn check_room(&self, block: &VerifiedBlock) -> Result<(), Error> {
        let fits = self.headroom.may_grow(block.events().map(|(_, event)| growth(event)).sum());
        fits.then_some(()).ok_or(Error::NoMemory(self.region))
    }

    /// The sheet as of the first tick, and the blocks that follow.
    async fn load(&self, oldest_block: Option<Tick>) -> Result<(SharedSheet, Reading), Error> {
        let mut size = 0;
        let (_room, checkpoint) = loop {
            let (room, bytes_max) = self.headroom.reserve_for_checkpoint(size).await;
            size = match self
                .source
                .checkpoint(self.region, oldest_block, self.first, bytes_max)
                .await
            {
                Err(Error::TooLarge { bytes }) => bytes as u64,
                Ok(it) if it.bytes().len() as u64 > bytes_max => it.bytes().len() as u64,
                fetched => break (room, fetched?),
            };
        };
        let world = self.source.world().clone();
        let mut ledger = blocking_among(&LOADERS, move || Ledger::new(&world, checkpoint)).await;
        let mut blocks = Reading::new(self.source.clone(), self.region, ledger.tick().next());
        // Nobody will read the ticks before this one, so they are applied with no index and no pages.
        let (unread, mut last, mut is_silent) = (self.first.minus(MARGIN_TICKS), None, false);
        while ledger.tick() < unread && !is_silent {
            last = blocks.next(LOAD_PATIENCE).await?;
            last.iter().try_for_each(|block| self.check_room(block))?;
            last.iter().try_for_each(|block| ledger.apply_until(block, unread))?;
            is_silent = last.is_none();
            yield_now().await;
        }
        let sheet = blocking_among(&LOADERS, move || SharedSheet::new(ledger)).await;
        last.iter().try_for_each(|block| sheet.write().apply(block))?;
        while !is_silent
            && *sheet.read().pages.ticks().end() < self.first
            && let Some(block) = blocks.next(LOAD_PATIENCE).await?
        {
            self.check_room(&block)?;
            sheet.write().apply(&block)?;
        }
        Ok((sheet, blocks))
    }
}

/// The most that an event adds to what its region holds.
fn growth(event: &Event) -> u64 {
    match event {
        Event::Spawned(entity) | Event::Changed(entity) => Holding::of(entity).bytes,
        Event::Arrived { entity, riders, .. } => {
            riders.iter().chain([&**entity]).map(|it| Holding::of(it).bytes).sum()
        }
        _ => 0,
    }
}
