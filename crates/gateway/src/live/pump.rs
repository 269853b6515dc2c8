//! Brings a picture its regions' blocks, a tick at a time. It blocks, so it has a thread.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use baton_client::{Client, Error, VerifiedBlock};
use baton_protocol::*;

use super::{picture::Delivery, sheet::Sheet};
use crate::threads;

/// How long the other regions wait for a late one. It is enough for a change of leader, and too
/// short for the map to look frozen.
const PATIENCE: Duration = Duration::from_millis(500);
/// A region that is loading, and says nothing for this long, joins as it is.
const LOAD_PATIENCE: Duration = Duration::from_secs(2);
const CHECKPOINT_TIME: Duration = Duration::from_secs(30);
/// A load that has failed waits this long before it reports that, since it is then tried again at
/// once.
const RETRY: Duration = Duration::from_millis(500);
/// How often a waiting thread looks whether it is still wanted.
pub const GLANCE: Duration = Duration::from_millis(20);
/// A region that is far behind catches up by this many blocks at a time.
const DELIVERY_BLOCKS_MAX: usize = 512;

pub struct Pump {
    client: Arc<Client>,
    loading: BTreeMap<RegionId, Load>,
    feeds: BTreeMap<RegionId, Feed>,
    arrears: Arrears,
    /// The last tick that was gathered, and when it was due by the schedule of that moment.
    gathered: Option<(Tick, i64)>,
}

/// A region that is being loaded. It has its own thread, so that replaying up to a minute of blocks
/// does not hold up the live regions.
struct Load {
    /// Or when the system had no thread to give. That is a load that has failed.
    thread: Result<JoinHandle<Option<(Sheet, Feed)>>, Instant>,
    /// The thread gives up when this is dropped.
    _wanted: Arc<()>,
}

/// How far waiting for blocks has put a picture behind the clock. A watch leaves out no tick, so its
/// waits add up. Being behind for a reason of its own, such as a slow reader, does not count.
#[derive(Default)]
pub(super) struct Arrears {
    owed: Duration,
    /// The last tick that was read.
    tick: Tick,
    /// When that read ended.
    ended: Option<Instant>,
}

type Blocks = Result<Vec<Arc<VerifiedBlock>>, Error>;

/// Gives a region's next block, and waits no longer than it is told to.
type NextBlock = Box<dyn FnMut(Duration) -> Result<Arc<VerifiedBlock>, Error> + Send>;

pub(super) struct Feed {
    next_block: NextBlock,
    /// What was taken early to see how far the region has got, and is yet to be read.
    ahead: VecDeque<Result<Arc<VerifiedBlock>, Error>>,
    /// The last block read. It may reach beyond the picture's tick.
    newest: Option<Arc<VerifiedBlock>>,
    read_to: Tick,
    /// The region has kept the others waiting, and is not waited for again until it is less than
    /// [`PATIENCE`] behind. It cannot be asked to come closer: its blocks may take that long to reach us.
    is_late: bool,
}

impl Pump {
    pub fn new(client: Arc<Client>) -> Self {
        Self {
            client,
            loading: BTreeMap::new(),
            feeds: BTreeMap::new(),
            arrears: Arrears::default(),
            gathered: None,
        }
    }

    /// Starts to load the region as of `tick`, unless it is loading or live already.
    pub fn add(&mut self, region: RegionId, tick: Tick) {
        if !self.feeds.contains_key(&region) {
            self.loading.entry(region).or_insert_with(|| Load::start(&self.client, region, tick));
        }
    }

    pub fn remove(&mut self, region: RegionId) {
        self.loading.remove(&region);
        self.feeds.remove(&region);
    }

    /// How many regions have loaded.
    pub fn live(&self) -> usize {
        self.feeds.len()
    }

    pub fn is_loading(&self) -> bool {
        self.loading.values().any(|load| !load.is_finished())
    }

    /// Sleeps a little, or until `tick` is due, and says whether it is.
    pub fn sleep_towards(&self, tick: Tick) -> bool {
        let wait = || self.client.time().until(&self.client.schedule(), tick);
        thread::sleep(wait().min(5 * GLANCE));
        wait().is_zero()
    }

    /// Whether the clock has since stopped short of a tick that was gathered, as it does after an
    /// outage. A picture never goes back, so it must be begun again.
    pub fn has_run_ahead(&self) -> bool {
        self.gathered.is_some_and(|(tick, due_us)| {
            self.client.schedule().due_us(tick) > due_us && self.client.time().tick < tick
        })
    }

    /// What each region has up to `tick`. One that could not be loaded has nothing: add it again.
    pub fn gather(&mut self, tick: Tick) -> Vec<Delivery> {
        let schedule = self.client.schedule();
        if self.gathered.is_none_or(|(last, _)| last != tick) {
            self.gathered = Some((tick, schedule.due_us(tick)));
        }
        let mut sheets = BTreeMap::new();
        let mut absent = Vec::from_iter(self.loading.keys().copied());
        for (region, load) in self.loading.extract_if(.., |_, load| load.is_finished()) {
            if let Some((sheet, feed)) = load.finish() {
                sheets.insert(region, sheet);
                self.feeds.insert(region, feed);
            }
        }
        absent.retain(|region| !sheets.contains_key(region));
        let nothing = |region| Delivery { region, sheet: None, blocks: Ok(Vec::new()) };
        let deliver = |(region, blocks)| Delivery { region, sheet: sheets.remove(&region), blocks };
        let read = self.arrears.read(&mut self.feeds, &schedule, tick, Instant::now);
        read.into_iter().map(deliver).chain(absent.into_iter().map(nothing)).collect()
    }
}

impl Arrears {
    /// Reads each feed up to `tick`. None is waited for once the waits have held another back by
    /// [`PATIENCE`]. If all are slow alike, leaving one behind would gain nothing.
    pub(super) fn read(
        &mut self,
        feeds: &mut BTreeMap<RegionId, Feed>,
        schedule: &Schedule,
        tick: Tick,
        now: impl Fn() -> Instant,
    ) -> Vec<(RegionId, Blocks)> {
        let due_us = schedule.due_us(tick);
        let gained = Duration::from_micros(due_us.abs_diff(schedule.due_us(self.tick)));
        // A tick pays off only the part of its time that we have not used up since the last.
        let worked = self.ended.map_or(Duration::ZERO, |at| (now() - at).min(gained));
        (self.owed, self.tick) = ((self.owed + worked).saturating_sub(gained), tick);
        let later = schedule.tick_at(due_us.saturating_add(PATIENCE.as_micros() as i64));
        let is_holding_back =
            self.owed > PATIENCE && feeds.values_mut().any(|feed| feed.has_passed(later));
        let began = now();
        let deadline = if is_holding_back { began } else { began + PATIENCE };
        let read = |(region, feed): (&RegionId, &mut Feed)| {
            (*region, feed.read(schedule, tick, || deadline - now()))
        };
        let read = feeds.iter_mut().map(read).collect();
        self.owed += now() - began;
        self.ended = Some(now());
        read
    }
}

impl Feed {
    pub(super) fn new(next_block: NextBlock, read_to: Tick) -> Self {
        Self { next_block, ahead: VecDeque::new(), newest: None, read_to, is_late: false }
    }

    pub(super) fn read(
        &mut self,
        schedule: &Schedule,
        tick: Tick,
        time_left: impl Fn() -> Duration,
    ) -> Blocks {
        let nearly = schedule.tick_at(schedule.due_us(tick) - PATIENCE.as_micros() as i64);
        let mut blocks = Vec::from_iter(self.newest.clone());
        while self.read_to < tick && blocks.len() < DELIVERY_BLOCKS_MAX {
            let wait = if self.is_late { Duration::ZERO } else { time_left() };
            let Some(block) = self.next(wait)? else { break };
            blocks.push(block);
            self.is_late &= self.read_to < nearly;
        }
        self.is_late = self.read_to < tick;
        Ok(blocks)
    }

    /// Whether a block from after `tick` has come. Never waits.
    fn has_passed(&mut self, tick: Tick) -> bool {
        loop {
            let reached = match self.ahead.back() {
                Some(Ok(block)) => block.header().last_tick,
                Some(Err(_)) => return false,
                None => self.read_to,
            };
            if reached > tick {
                return true;
            }
            match (self.next_block)(Duration::ZERO) {
                Err(Error::TimedOut(_)) => return false,
                block => self.ahead.push_back(block),
            }
        }
    }

    fn next(&mut self, wait: Duration) -> Result<Option<Arc<VerifiedBlock>>, Error> {
        let block = match self.ahead.pop_front().unwrap_or_else(|| (self.next_block)(wait)) {
            Err(Error::TimedOut(_)) => return Ok(None),
            block => block?,
        };
        self.read_to = block.header().last_tick;
        self.newest = Some(block.clone());
        Ok(Some(block))
    }
}

impl Load {
    fn start(client: &Arc<Client>, region: RegionId, tick: Tick) -> Self {
        let (client, _wanted) = (client.clone(), Arc::new(()));
        let wanted = Arc::downgrade(&_wanted);
        let complain = move |error: &Error| {
            tracing::warn!(%region, %error, "cannot load a region");
            thread::sleep(RETRY);
        };
        let thread = threads::start(move || {
            let is_wanted = || wanted.strong_count() > 0;
            load(&client, region, tick, is_wanted).inspect_err(complain).ok().flatten()
        });
        let thread = thread.map_err(|error| {
            tracing::warn!(%region, %error, "cannot start a thread to load a region");
            Instant::now()
        });
        Self { thread, _wanted }
    }

    fn is_finished(&self) -> bool {
        self.thread.as_ref().map_or_else(|at| at.elapsed() >= RETRY, JoinHandle::is_finished)
    }

    fn finish(self) -> Option<(Sheet, Feed)> {
        self.thread.ok()?.join().expect("loading does not panic")
    }
}

fn load(
    client: &Client,
    region: RegionId,
    tick: Tick,
    is_wanted: impl Fn() -> bool,
) -> Result<Option<(Sheet, Feed)>, Error> {
    let reply = client.checkpoint(region, tick, CHECKPOINT_TIME);
    let mut sheet = loop {
        match reply.wait_for(5 * GLANCE) {
            _ if !is_wanted() => return Ok(None),
            // With no region named, only our short wait has ended, so wait again. The request's own
            // timeout names the region.
            Err(Error::TimedOut(regions)) if regions.is_empty() => {}
            checkpoint => break Sheet::new(client.world(), checkpoint?),
        }
    };
    let blocks = client.subscribe(region, Some(sheet.tick().next()))?;
    let mut feed = Feed::new(Box::new(move |wait| blocks.next(wait)), sheet.tick());
    while sheet.tick() < tick
        && is_wanted()
        && let Some(block) = feed.next(LOAD_PATIENCE)?
    {
        sheet.departed().clear();
        sheet.apply(&block, tick, &mut |_| {})?;
    }
    Ok(Some((sheet, feed)))
}
