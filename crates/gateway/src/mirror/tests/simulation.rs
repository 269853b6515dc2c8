//! The mirror, its feeds and whole watches in made-up time. A seed chooses the world's history, when its
//! regions stall and their streams break, and how the watchers behave.
//!
//! `WATCH_SEEDS=100..500 cargo test -p baton-gateway --lib watchers_have` tries others.

use std::{
    ops::Range,
    sync::{
        Mutex, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_client::{ClockError, Error, Present, RegionLists, Time};
use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all},
};
use tokio::time::{Instant, sleep, timeout};

use super::*;
use crate::{
    error::Code,
    mirror::{Blocks, Mirror, Source},
    watch::{Timekeeper, Watches},
    world_clock::{Beat, WorldClock},
};

const TICK_MS: u64 = 50;
pub const TIMEOUT: Duration = Duration::from_secs(10);
/// Nothing goes wrong after this, and by then the clock has stopped for good.
const CALM_MS: u64 = 20_000;
const WATCHERS: u64 = 6;

/// The world as a gateway's client shows it.
pub struct Outside {
    history: Arc<History>,
    blocks: Arc<Playback>,
    schedule: Arc<Schedule>,
    /// By region, the times in which it is not heard.
    stalls: Arc<Vec<Vec<Range<u64>>>>,
    dice: Mutex<Dice>,
    /// Once it is set, every stream of blocks fails so, and for a retired key every roll call.
    failure: Arc<OnceLock<Error>>,
    /// How many regions' lists have been given.
    pub lists_given: AtomicUsize,
}

impl Outside {
    pub fn new(history: &Arc<History>, mut dice: Dice) -> Arc<Self> {
        let mut stall = || {
            let longest_ms = [300, 1_500, 5_000][dice.random_range(0..3)];
            let from_ms = dice.random_range(0..CALM_MS - 5_000);
            (from_ms..from_ms + dice.random_range(0..longest_ms), dice.random_bool(0.4))
        };
        let mut stalls_of_one =
            || (0..2).map(|_| stall()).filter(|it| it.1).map(|it| it.0).collect();
        let stalls = Arc::new(Vec::from_iter(history.blocks.iter().map(|_| stalls_of_one())));
        let (stalled, delay_ms): (Arc<Vec<Vec<Range<u64>>>>, u64) =
            (stalls.clone(), dice.random_range(0..200));
        let blocks = Playback::new(history, move |region, tick| {
            let due_ms = TICK_MS * u64::from(tick.0);
            let over = stalled[region.index()].iter().filter(|it| it.start <= due_ms);
            over.map(|it| it.end).fold(due_ms, u64::max) + delay_ms
        });
        let span = Span { from_us: 0, speed: Speed::REAL, last: Tick(TICKS) };
        let schedule = Schedule::of_playback(20, Tick(0), span).into();
        Arc::new(Self {
            history: history.clone(),
            blocks,
            schedule,
            stalls,
            dice: dice.into(),
            failure: Arc::default(),
            lists_given: 0.into(),
        })
    }

    fn roll(&self, range: Range<u64>) -> u64 {
        self.dice.lock().unwrap().random_range(range)
    }
}

impl WorldClock for Outside {
    fn beat(&self) -> Beat {
        let (schedule, unix_us) = (self.schedule.clone(), 1_000 * self.blocks.now_ms() as i64);
        let (tick, phase) = (schedule.tick_at(unix_us), schedule.phase_at(unix_us));
        let time = Time { tick, unix_us, phase, clock_error: Some(ClockError { ahead_us: 0 }) };
        Beat { time, schedule }
    }

    fn present(
        &self,
        regions: &[RegionId],
        _: Duration,
    ) -> BoxFuture<'static, Result<Present, Error>> {
        if let Some(Error::KeyRetired) = self.failure.get() {
            return async { Err(Error::KeyRetired) }.boxed();
        }
        let is_stalled = |it: &RegionId| {
            self.stalls[it.index()].iter().any(|it| it.contains(&self.blocks.now_ms()))
        };
        let unheard = regions.iter().copied().filter(is_stalled).collect();
        let present = Present { tick: self.beat().time.tick, unheard };
        sleep(Duration::from_millis(self.roll(0..100))).map(|()| Ok(present)).boxed()
    }
}

impl Source for Outside {
    fn world(&self) -> &Arc<World> {
        self.blocks.world()
    }

    fn checkpoint(
        &self,
        region: RegionId,
        oldest: Option<Tick>,
        at_most: Tick,
        bytes_max: u64,
    ) -> BoxFuture<'static, Result<VerifiedCheckpoint, Error>> {
        let checkpoint = self.blocks.checkpoint(region, oldest, at_most, bytes_max);
        sleep(Duration::from_millis(self.roll(0..1_500))).then(|()| checkpoint).boxed()
    }

    /// A region that is stalled gives nothing, or what it had when it stalled.
    fn lists(
        &self,
        regions: &[RegionId],
        tick: Tick,
        mut known: RegionLists,
        patience: Duration,
    ) -> BoxFuture<'static, RegionLists> {
        let mut wait = Duration::from_millis(self.roll(0..100));
        for region in regions {
            let stalls = self.stalls[region.index()].iter();
            let stall =
                stalls.filter(|it| it.contains(&self.blocks.now_ms())).map(|it| it.start).min();
            wait = stall.map_or(wait, |_| patience);
            let newest =
                stall.map_or(tick, |ms| tick.min(Tick((ms / TICK_MS * self.roll(0..2)) as u32)));
            if newest > known.regions.get(region).map_or(Tick(0), |it| it.tick) {
                let lists = &self.history.lists[region.index()][newest.0 as usize - 1];
                known.regions.insert(*region, lists.clone());
                self.lists_given.fetch_add(1, Relaxed);
            }
        }
        sleep(wait).map(|()| known).boxed()
    }

    /// One in five ends with an error. The others go silent after the last tick, as in a pause.
    fn blocks(&self, region: RegionId, from: Tick) -> Result<Blocks, Error> {
        let failure = self.failure.clone();
        let checked = move |block| failure.get().cloned().map_or(block, Err);
        let blocks = self.blocks.blocks(region, from)?.map(checked);
        if self.blocks.now_ms() < CALM_MS / 2 && self.roll(0..5) == 0 {
            let failure = futures_util::stream::iter([Err(Error::TimedOut(vec![region]))]);
            return Ok(blocks.take(self.roll(0..150) as usize).chain(failure).boxed());
        }
        Ok(blocks.chain(futures_util::stream::pending()).boxed())
    }
}

#[derive(Default)]
pub struct Tried {
    pub exact: u32,
    pub stale: u32,
    pub gone: u32,
    resets: u32,
    resumes: u32,
}

/// Watches the whole world until it has the last tick. It reads slowly at times, hangs up and resumes.
async fn watcher(
    history: &History,
    (watches, time): (&Arc<Watches>, &Arc<Timekeeper>),
    mut dice: Dice,
    seed: u64,
) -> Tried {
    let (mut table, mut resume, mut tried) = (Owners::new(), None, Tried::default());
    let (every_ticks, dawdles) = ([1, 1, 7, 40][dice.random_range(0..4)], dice.random_bool(0.5));
    let (began, mut filter) = (Instant::now(), Filter::new(&history.fixture.world, None).unwrap());
    let is_wide = !history.lists[0][0].lists.classes.is_empty();
    if is_wide {
        filter.kinds = Kinds::from_iter([Kind::Aircraft]);
    }
    sleep(Duration::from_millis(dice.random_range(0..8_000))).await;
    loop {
        let watch = watches.admit(filter.clone(), every_ticks).await.unwrap();
        let mut updates = watch.follow(time, resume).await.unwrap();
        let mut last = resume.unwrap_or_default();
        tried.resumes += u32::from(resume.is_some());
        loop {
            let update = updates.next().await.unwrap().unwrap();
            let (tick, at) = (Tick(update.tick), format!("seed {seed}, tick {}", update.tick));
            assert!(update.reset || tick >= last, "{at}: it has gone back from {last}");
            if update.reset {
                tried.resets += u32::from(!std::mem::take(&mut table).is_empty());
            }
            for id in update.gone.iter().copied().map(EntityId) {
                let (owner, _) = history.owners[tick.0 as usize][&id];
                let is_named = update.stale.iter().any(|it| it.region == u32::from(owner.0));
                assert!(is_wide && is_named, "{at}: nobody leaves the world");
                table.remove(&id);
                tried.gone += 1;
            }
            let owner = |it: &api::Entity| (EntityId(it.id), (RegionId(it.region as u16), it.hops));
            table.extend(update.entities.iter().map(owner));
            assert!(update.set_aside.is_empty() && !update.more, "{at}");
            (last, resume) = (tick, (update.cursor != 0).then_some(tick));
            if update.stale.is_empty() {
                assert_eq!(table, history.owners[tick.0 as usize], "{at}");
                tried.exact += 1;
                if tick.0 == TICKS {
                    return tried;
                }
            } else {
                tried.stale += 1;
            }
            let is_calm = began.elapsed() > Duration::from_millis(CALM_MS);
            if dawdles && !is_calm && dice.random_bool(0.03) {
                sleep(Duration::from_millis(dice.random_range(0..6_000))).await;
                if dice.random_bool(0.5) {
                    break;
                }
            }
        }
    }
}

/// Aircraft are watched through their regions' lists.
pub async fn simulate(seed: u64, kind: Kind, each: usize) -> Vec<Tried> {
    let crowd = crowd_of_kind(kind, each, Quotas::LIFTED.motion_bytes_per_s);
    let dice = |purpose: u64| Dice::seed_from_u64(seed * 100 + purpose);
    let history = Arc::new(play_in(crowd, &mut dice(0)));
    let outside = Outside::new(&history, dice(1));
    let (mirror, time) = (Mirror::new(outside.clone()), Timekeeper::new(outside, TIMEOUT));
    tokio::spawn(mirror.clone().keep_sweeping());
    tokio::spawn(time.clone().keep_time());
    let watches = Watches::wide_beyond(0, mirror.clone(), TIMEOUT);
    let all = (0..WATCHERS).map(|n| watcher(&history, (&watches, &time), dice(2 + n), seed));
    let tried = timeout(Duration::from_secs(90), join_all(all)).await;
    let tried = tried.unwrap_or_else(|_| panic!("seed {seed}: a watch never got to the last tick"));
    sleep(Duration::from_secs(90)).await;
    let left = (watches.regions(), mirror.followed().len(), mirror.past_feeds());
    assert_eq!(left, (0, 0, 0), "seed {seed}: something is kept for watches that have ended");
    tried
}

/// Those of `WATCH_SEEDS`, or else so many.
pub fn seeds(usual: u64) -> Range<u64> {
    let Ok(given) = std::env::var("WATCH_SEEDS") else { return 0..usual };
    let (first, end) = given.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

pub fn in_made_up_time<T>(work: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).max_blocking_threads(1);
    runtime.build().unwrap().block_on(work)
}

#[test]
fn watchers_have_the_true_owners_whenever_nothing_is_stale_and_catch_up_in_the_end() {
    let mut all = Vec::new();
    for seed in seeds(24) {
        // With so many, sheets keep only their last two seconds, and slow readers need copies of the past.
        let each = [EACH, 300][seed as usize % 4 / 3];
        all.extend(in_made_up_time(simulate(seed, Kind::Vehicle, each)));
    }
    let sum = |count: fn(&Tried) -> u32| all.iter().map(count).sum::<u32>();
    let counts =
        [sum(|it| it.exact), sum(|it| it.stale), sum(|it| it.resets), sum(|it| it.resumes)];
    assert!(counts.iter().all(|count| *count > 5), "it tried too little: {counts:?}");
}

#[test]
fn a_watch_whose_regions_fail_for_good_ends_or_names_them() {
    let failures =
        [(Error::KeyRetired, Code::Forbidden), (Error::NoMemory(RegionId(0)), Code::Unavailable)];
    for (failure, code) in failures {
        in_made_up_time(async {
            let history = Arc::new(play(&mut Dice::seed_from_u64(0)));
            let outside = Outside::new(&history, Dice::seed_from_u64(0));
            let time = Timekeeper::new(outside.clone(), TIMEOUT);
            tokio::spawn(time.clone().keep_time());
            let watches = Watches::new(Mirror::new(outside.clone()), Default::default(), TIMEOUT);
            let watch = watches.admit(Filter::all(&history.fixture.world), 100).await.unwrap();
            let mut updates = watch.follow(&time, None).await.unwrap();
            updates.next().await.unwrap().unwrap();
            outside.failure.set(failure).unwrap();
            let mut stale = Vec::new();
            loop {
                match timeout(Duration::from_secs(90), updates.next()).await {
                    Ok(Some(Ok(update))) => stale = update.stale,
                    Ok(Some(Err(error))) => break assert_eq!(error.code, code),
                    // The clock has stopped by now, so a watch that has named every region has no more to say.
                    _ => {
                        break assert_eq!(
                            (code, stale.len()),
                            (Code::Unavailable, 4),
                            "it is silent"
                        );
                    }
                }
            }
        });
    }
}
