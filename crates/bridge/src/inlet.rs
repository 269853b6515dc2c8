//! Reports what a bridge hears, once a tick at most, and only while the clock runs.

use std::{
    collections::HashMap,
    mem,
    ops::Range,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use baton_client::{Client, KeyRow, RowFailure, Time};
use baton_gateway::{Beat, Gateway, Selection};
use baton_protocol::{
    Action, COMMANDS_LIFETIME_TICKS, EntityId, EntityKey, LabelChange, Order, Phase, Tick,
};
use tokio::{
    task::block_in_place,
    time::{sleep, timeout},
};

use crate::{
    Dropped, Heard,
    memory::{Memory, Record},
    metrics::Metrics,
    stalls::{STALL, Stalls, Wait},
    stopwatch::{Stopwatch, run_between},
    tagging::{Retag, send_tags},
    tracks::Tracks,
    unconfirmed::Told,
};

const GLANCE: Duration = Duration::from_millis(50);
const RETRY: Duration = Duration::from_secs(1);
/// A rejection may pass too, as when a quota is raised or a rider alights, but seldom soon.
const RETRY_REJECTED: Duration = Duration::from_secs(5);
/// By now the last reports of an earlier bridge have made their entities.
const ADOPTION_DELAY: Duration = Duration::from_secs(3);
/// A search for labels reads all of the agency's entities, so it takes this share of the time at most.
const RESTS_PER_SEARCH: u32 = 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Protocol {
    Dis,
    Tak,
}

pub struct Inlet {
    gateway: Arc<Gateway>,
    client: Arc<Client>,
    /// What each of its keys begins with.
    prefix: String,
    metrics: Metrics,
    tracks: Mutex<Tracks>,
    stopwatch: Mutex<Stopwatch>,
    stalls: Mutex<Stalls>,
    protocol: Protocol,
    /// A DIS bridge can do without, since its source soon says everything again.
    memory: Option<tokio::sync::Mutex<Memory>>,
}

impl Inlet {
    /// An entity that an earlier bridge left is removed unless it is remembered, or heard of within
    /// `grace`.
    pub fn open(
        (gateway, client): (Arc<Gateway>, Arc<Client>),
        prefix: String,
        metrics: Metrics,
        (protocol, grace): (Protocol, Duration),
        memory: Option<(Memory, Vec<Record>)>,
    ) -> Arc<Self> {
        let (memory, saved) = memory.unzip();
        // The file may have been a bridge's of another name.
        let saved = saved.into_iter().flatten().filter(|(key, _)| key.starts_with(&prefix));
        let clock = client.clone();
        let run =
            move |from_us, to_us| run_between(clock.world(), &clock.schedule(), from_us, to_us);
        let tracks =
            Mutex::new(Tracks::new(client.world().clone(), saved.collect(), Box::new(run)));
        let inlet = Arc::new(Self {
            gateway,
            client,
            prefix,
            metrics,
            tracks,
            stopwatch: Mutex::new(Stopwatch::stopped()),
            stalls: Mutex::new(Stalls::new(Instant::now())),
            protocol,
            memory: memory.map(Into::into),
        });
        if inlet.memory.is_some() {
            tokio::spawn(inlet.clone().keep_saving());
        }
        if protocol == Protocol::Tak {
            tokio::spawn(inlet.clone().outlast_earlier_tags());
        }
        tokio::spawn(inlet.clone().keep_labelling());
        tokio::spawn(inlet.clone().watch_for_stalls());
        tokio::spawn(inlet.clone().keep_reporting());
        tokio::spawn(inlet.clone().adopt_leftovers(grace));
        inlet
    }

    pub fn hear(&self, heard: Result<Heard, Dropped>, wait: Option<Wait>) {
        let now = Instant::now();
        let wait = wait.map(|it| (it, self.unix_us(now)));
        let take = |Heard { id, stamp, sighting }| {
            let is_live = sighting.as_ref().is_some_and(|seen| !seen.lifetime.is_zero());
            let key = self.key_of(&id)?;
            let (mut tracks, stopwatch) = (lock(&self.tracks), lock(&self.stopwatch));
            tracks.hear(key.clone(), stamp, sighting, stopwatch.read())?;
            if !stopwatch.is_running() {
                tracks.note_pause(&key, now);
            }
            let came = wait.filter(|_| is_live).and_then(|(wait, now_us)| match wait {
                Wait::Since(came) => Some(came),
                Wait::Within(stall) => {
                    let ago_us = now_us.saturating_sub(tracks.expected_us(&key)?);
                    let came = now.checked_sub(Duration::from_micros(ago_us.try_into().ok()?))?;
                    // Any other time says only that its sender's clock is wrong.
                    (stall.start < came + STALL && came < stall.end).then_some(came)
                }
            });
            if let Some(came) = came {
                tracks.note_wait(&key, came);
            }
            Ok(())
        };
        self.metrics.count_received(heard.and_then(take));
    }

    pub fn key_of(&self, id: &str) -> Result<EntityKey, Dropped> {
        format!("{}{id}", self.prefix).parse().map_err(|_| Dropped::Malformed)
    }

    /// Call it before the first event of each link to a TAK server.
    pub fn note_link(&self) {
        lock(&self.tracks).doubt_all();
    }

    /// The stall in which something that was read then may have come.
    pub fn stall_before(&self, read: Instant) -> Option<Range<Instant>> {
        let mut stalls = lock(&self.stalls);
        stalls.note_awake(Instant::now());
        stalls.before(read)
    }

    async fn watch_for_stalls(self: Arc<Self>) {
        loop {
            sleep(GLANCE).await;
            lock(&self.stalls).note_awake(Instant::now());
        }
    }

    /// The servers' time, once they have told it. This machine's clock may be wrong.
    pub async fn confirmed_time(&self) -> Time {
        let regions = Vec::from_iter(self.client.world().region_ids());
        loop {
            match self.client.confirm_time(&regions, self.gateway.timeout()).await {
                Ok(time) => return time,
                Err(error) => tracing::warn!(%error, "nothing can be reported"),
            }
            sleep(RETRY).await;
        }
    }

    /// The same, by a schedule that they have just vouched for. An older one may lack a pause.
    async fn fresh_time(&self) -> Time {
        loop {
            match self.client.confirm_fresh_time(self.gateway.timeout()).await {
                Ok(time) => return time,
                Err(error) => tracing::warn!(%error, "nothing can be reported"),
            }
            sleep(RETRY).await;
        }
    }

    /// By the servers' clocks.
    pub fn unix_us(&self, then: Instant) -> i64 {
        self.client.time().unix_us - then.elapsed().as_micros() as i64
    }

    /// The wall time for which the exercise's clock has run since then.
    pub fn run_since(&self, then: Instant) -> Duration {
        let [from_us, to_us] = [then, Instant::now()].map(|it| self.unix_us(it));
        run_between(self.client.world(), &self.client.schedule(), from_us, to_us)
    }

    fn now(&self) -> Duration {
        lock(&self.stopwatch).read()
    }

    async fn keep_reporting(self: Arc<Self>) {
        let (client, mut last_tick) = (&self.client, None);
        let mut last_glance = (Duration::ZERO, Instant::now());
        loop {
            sleep(GLANCE).await;
            let (asked, mut awake) = (Instant::now(), Duration::ZERO);
            let mut time = count_awake(self.fresh_time(), &mut awake).await;
            // That answer may be from before a stall.
            if asked.elapsed() > STALL {
                time = count_awake(self.fresh_time(), &mut awake).await;
            }
            let mut tracks = lock(&self.tracks);
            // While we were stalled or cut off, the stopwatch has missed any resume or pause.
            if let Some(stopped) = lock(&self.stopwatch).set_running(time.phase.is_running()) {
                tracks.catch_up(stopped, |since| self.run_since(since));
            }
            let (now, looked) = (self.now(), Instant::now());
            let (before, then) = mem::replace(&mut last_glance, (now, looked));
            if let Some(gap) = (looked - then).checked_sub(STALL) {
                let stood = (now - before).saturating_sub(self.run_since(then));
                // It goes on hearing its source while it waits for the servers.
                tracks.prolong(stood, gap.saturating_sub(awake), now);
            }
            let beat =
                Beat::at(&client.schedule(), client.world().tick_hz(), client.time().unix_us);
            if !time.phase.is_running() || last_tick.replace(beat.tick) == Some(beat.tick) {
                continue;
            }
            tracks.date_those_that_waited(now, |since| self.run_since(since));
            let rows = tracks.rows(now, beat);
            if !rows.is_empty() {
                // A row that waits for a halted region must not hold up the next tick's.
                tokio::spawn(self.clone().report(rows));
            }
        }
    }

    /// Events are saved in a pause or an outage too, when nothing is reported.
    async fn keep_saving(self: Arc<Self>) {
        loop {
            let is_saved = self.save().await;
            lock(&self.tracks).note_saving(is_saved || self.protocol == Protocol::Dis);
            sleep(if is_saved { GLANCE } else { RETRY_REJECTED }).await;
        }
    }

    /// Syncs all that has been heard.
    async fn save(&self) -> bool {
        let Some(memory) = &self.memory else { return true };
        let mut memory = memory.lock().await;
        let (has_room, records) = {
            let order = &mut lock(&self.tracks).order;
            let has_room = memory.has_room(order.tak_things());
            (has_room, if has_room { order.take_unsaved() } else { order.take_all() })
        };
        let saved = match has_room {
            true if records.is_empty() => Ok(()),
            true => block_in_place(|| memory.append(&records)),
            false => block_in_place(|| memory.replace(&records)),
        };
        saved.inspect_err(|error| tracing::error!(%error, "the memory cannot be saved")).is_ok()
    }

    /// A report gives a kind and a label only to a new entity.
    async fn keep_labelling(self: Arc<Self>) {
        let is_tak = self.protocol == Protocol::Tak;
        let ours = Selection::of_own_agency(self.gateway.clone(), self.client.clone());
        let mut rest = RETRY;
        loop {
            sleep(rest).await;
            let keys = lock(&self.tracks).labels_due(is_tak);
            if !lock(&self.stopwatch).is_running() || keys.is_empty() {
                continue;
            }
            let began = Instant::now();
            let Ok(present) = ours.present().await else { continue };
            rest = (RESTS_PER_SEARCH * began.elapsed()).clamp(RETRY, 30 * RETRY);
            for seen in present.entities.iter().filter(|it| !present.is_behind(it.region, it.tick))
            {
                let (id, extras) = (seen.entity.id, &seen.entity.extras);
                let Some(key) = extras.key.clone().filter(|it| keys.contains(it)) else {
                    continue;
                };
                let (now, mut tracks) = (self.now(), lock(&self.tracks));
                if let Some(change) = tracks.relabel(&key, (seen.entity.kind, &extras.label), now) {
                    tokio::spawn(self.clone().relabel(key.clone(), id, change));
                }
                if is_tak && let Some((wanted, first_read)) = tracks.retag(&key, &extras.label.tags)
                {
                    let retag = Retag { key, id, wanted, read_at: seen.tick, first_read };
                    tokio::spawn(self.clone().tag(retag));
                }
            }
        }
    }

    async fn outlast_earlier_tags(self: Arc<Self>) {
        outlast_earlier_lists(|| self.client.time()).await;
        lock(&self.tracks).check_tags_again();
    }

    async fn relabel(self: Arc<Self>, key: EntityKey, id: EntityId, change: LabelChange) {
        let answer = match self.client.send(Order::Entity(id, Action::Label(change.into()))) {
            Ok((_, reply)) => reply.await.ok().filter(|answer| answer.result.is_ok()),
            Err(_) => None,
        };
        match &answer {
            // The next search must see this change.
            Some(answer) => self.client.note_answer(answer.tick),
            None => sleep(RETRY_REJECTED).await,
        }
        lock(&self.tracks).on_relabelled(&key, answer.is_some());
    }

    async fn tag(self: Arc<Self>, retag: Retag) {
        let key = retag.key.clone();
        let told = send_tags(&self.client, retag).await;
        if let Told::Failed = told {
            sleep(RETRY_REJECTED).await;
        }
        lock(&self.tracks).on_retagged(&key, told);
    }

    async fn report(self: Arc<Self>, rows: Vec<KeyRow>) {
        // The next bridge would undo what the world has and the memory lacks.
        let is_disk_failing = lock(&self.tracks).is_disk_failing();
        if self.protocol == Protocol::Tak && (is_disk_failing || !self.save().await) {
            let retry_at = self.now() + RETRY;
            for row in &rows {
                self.metrics.count_report(Some("the memory cannot be saved"));
                lock(&self.tracks).on_failed(row, retry_at);
            }
            return;
        }
        let reply = self.client.report(rows.clone(), 0, self.gateway.timeout());
        let failures: HashMap<_, _> = match reply.await {
            Ok(tally) => tally.failures.into_iter().collect(),
            Err(failure) => (0..).zip(vec![failure.into(); rows.len()]).collect(),
        };
        let now = self.now();
        for (place, row) in rows.into_iter().enumerate() {
            self.metrics.count_report(failures.get(&place));
            let mut tracks = lock(&self.tracks);
            match failures.get(&place) {
                None => tracks.on_confirmed(&row, now, RETRY),
                Some(RowFailure::Rejected(_)) => tracks.on_failed(&row, now + RETRY_REJECTED),
                Some(_) => tracks.on_failed(&row, now + RETRY),
            }
        }
    }

    /// It goes on until it has seen every region.
    async fn adopt_leftovers(self: Arc<Self>, grace: Duration) {
        let ours = Selection::of_own_agency(self.gateway.clone(), self.client.clone());
        loop {
            sleep(RETRY).await;
            if self.now() >= ADOPTION_DELAY
                && let Ok(present) = ours.present().await
            {
                for extras in present.entities.iter().map(|it| &it.entity.extras) {
                    if let Some(key) = extras.key.clone().filter(|it| it.starts_with(&self.prefix))
                    {
                        lock(&self.tracks).adopt(key, grace, extras.fix.map(|it| it.tick));
                    }
                }
                let (now_us, now) = (self.unix_us(Instant::now()), self.now());
                let schedule = self.client.schedule();
                // A report from before a stop may be dated beyond it, so no tick dates what came in one.
                let tick_at = |us| schedule.phase_at(us).is_running().then(|| schedule.tick_at(us));
                let mut tracks = lock(&self.tracks);
                tracks.order.date_unknown_rows(|us| match schedule.phase_at(us) {
                    // A branch begins at a later tick than the reports that it inherits.
                    Phase::NotStarted { .. } => Tick(0),
                    _ => schedule.tick_at(us),
                });
                if present.stale.is_empty() {
                    tracks.finish_adopting();
                    return tracks.recall(now_us, now, tick_at);
                }
                tracks.recall(now_us, now, tick_at);
            }
        }
    }
}

/// Adds to `awake` the time that `work` takes, but for any stalls of this process.
async fn count_awake<T>(work: impl Future<Output = T>, awake: &mut Duration) -> T {
    let mut work = pin!(work);
    loop {
        let began = Instant::now();
        let outcome = timeout(GLANCE, &mut work).await;
        *awake += Some(began.elapsed()).filter(|it| *it < STALL).unwrap_or_default();
        if let Ok(done) = outcome {
            return done;
        }
    }
}

/// A command of a bridge that was killed can take effect for as long as its list lasts.
async fn outlast_earlier_lists(time: impl Fn() -> Time) {
    let mut last = None;
    loop {
        sleep(RETRY).await;
        let time = time();
        // Twice that, since a list is dated a little ahead.
        let end = time.tick.plus(2 * COMMANDS_LIFETIME_TICKS);
        if time.is_confirmed() && time.tick > *last.get_or_insert(end) {
            return;
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, pin::pin};

    use baton_client::ClockError;
    use baton_protocol::{Phase, Tick};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_earlier_bridge_is_outlasted_by_confirmed_ticks_and_not_by_the_wall_clock() {
        let now = Cell::new((0, false));
        let mut wait = pin!(outlast_earlier_lists(|| {
            let (tick, is_confirmed) = now.get();
            let clock_error = is_confirmed.then_some(ClockError { ahead_us: 0 });
            Time { tick: Tick(tick), unix_us: 0, phase: Phase::Interrupted, clock_error }
        }));
        let end = 1_000 + 2 * COMMANDS_LIFETIME_TICKS;
        for time in [(0, false), (1_000, true), (9_000, false), (end, true), (end + 1, true)] {
            now.set(time);
            let has_ended = timeout(100 * RETRY, &mut wait).await.is_ok();
            assert_eq!(has_ended, time == (end + 1, true), "{time:?}");
        }
    }
}
