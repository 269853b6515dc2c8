//! What a gateway has only if it serves a running world.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use baton_client::{Alarms, Client};
use baton_protocol::{Phase, RegionId, Tick};

use crate::{
    Gateway, api,
    density::{AGE_MAX, Census, Certified, Counts, Grid, Headcount},
    error::Result,
    filter::Filter,
    frames::{Frames, VIEW_PATIENCE},
    status::{Survey, Surveyor},
    watch::Timekeeper,
};

pub struct Live {
    pub client: Arc<Client>,
    pub census: Arc<Census>,
    pub certified: Arc<Certified>,
    pub timekeeper: Arc<Timekeeper>,
    pub frames: Arc<Frames>,
    surveyor: Surveyor,
    /// Since when no survey has heard of any region.
    cut_off: Mutex<Option<Instant>>,
}

impl Live {
    pub fn new(client: Arc<Client>, timeout: Duration) -> Arc<Self> {
        let timekeeper = Timekeeper::new(client.clone(), timeout);
        let frames = Frames::new(client.clone());
        let (census, certified, surveyor, cut_off) = Default::default();
        Arc::new(Self { client, timekeeper, frames, census, certified, surveyor, cut_off })
    }

    /// Starts the tasks that a gateway needs while it is served.
    pub fn start(self: &Arc<Self>, timeout: Duration) {
        tokio::spawn(self.timekeeper.clone().keep_time());
        // Asking at once puts a wrong clock in the log before any request comes.
        tokio::spawn(self.client.confirm_time(&[], timeout).into_future());
        tokio::spawn(self.clone().watch_for_stalls());
    }

    /// What a grid over the filter's regions is made from. A caller with no `age_max` gets the present, if the mirror
    /// has all of them.
    pub async fn headcount(
        &self,
        gateway: &Arc<Gateway>,
        (filter, grid): (&Filter, Grid),
        age_max: Option<Duration>,
    ) -> Headcount {
        let regions = &filter.regions;
        if age_max.is_some() {
            let shared = self.shared(gateway, (regions, grid), age_max).await;
            if shared.lacks(regions) == 0 && shared.tick() >= self.oldest(age_max) {
                return shared;
            }
            let mirrored = self.mirrored(gateway, filter, false).await;
            return Headcount::best([shared].into_iter().chain(mirrored), regions);
        }
        match self.mirrored(gateway, filter, true).await {
            Some(mirrored) if mirrored.lacks(regions) == 0 => mirrored,
            mirrored => {
                let shared = self.shared(gateway, (regions, grid), None).await;
                Headcount::best(mirrored.into_iter().chain([shared]), regions)
            }
        }
    }

    fn oldest(&self, age_max: Option<Duration>) -> Tick {
        let age_s = age_max.unwrap_or(AGE_MAX).as_secs() as u32;
        self.client.time().tick.minus(age_s * self.client.world().tick_hz())
    }

    /// If the mirror follows all of the filter's regions: those that are known to be as they are now.
    async fn mirrored(
        &self,
        gateway: &Gateway,
        filter: &Filter,
        is_live: bool,
    ) -> Option<Headcount> {
        let followed = gateway.mirror.followed().into_iter().filter(|it| filter.reads(it.region()));
        if followed.count() < filter.regions.len() {
            return None;
        }
        let now = self.client.confirm_present(&filter.regions, VIEW_PATIENCE).await.ok()?;
        let picture = gateway.as_it_stands(filter, &now, &self.client.schedule()).await;
        Some(Headcount::of_picture(picture, Counts::new(), is_live))
    }

    /// From the counts that all callers share. A gateway that is cut off cannot renew those, nor tell that a pause lasts.
    async fn shared(
        &self,
        gateway: &Arc<Gateway>,
        wanted: (&[RegionId], Grid),
        age_max: Option<Duration>,
    ) -> Headcount {
        let best = self.best_shared(gateway, wanted, age_max).await;
        let is_old = |since: Instant| since.elapsed() > AGE_MAX || best.tick() < self.oldest(None);
        if self.cut_off().is_some_and(is_old) { Headcount::default() } else { best }
    }

    async fn best_shared(
        &self,
        gateway: &Arc<Gateway>,
        (regions, grid): (&[RegionId], Grid),
        age_max: Option<Duration>,
    ) -> Headcount {
        let (client, world) = (&self.client, gateway.world());
        let by_entities = self.census.headcount(gateway, regions);
        if !Certified::suits(world, regions, grid) {
            return by_entities.await;
        }
        let may_be_old = age_max >= Some(Certified::age_max(world));
        let time = match client.time() {
            time if may_be_old && time.is_confirmed() && time.phase.is_running() => time,
            time => client.confirm_time(&[], gateway.timeout).await.unwrap_or(time),
        };
        let unawaited = if age_max.is_some() { self.oldest(age_max) } else { time.tick };
        let reading = self.certified.last_by(client, [unawaited, time.tick]).await;
        let Some(reading) = reading.filter(|it| it.serves(regions)) else {
            return by_entities.await;
        };
        let squares = reading.headcount(regions, self.oldest(age_max));
        let is_paused = matches!(time.phase, Phase::Paused { .. });
        if is_paused && reading.is_played_on(world, time.tick, age_max) {
            // The squares are shown until the regions have been played on to the pause.
            let played = by_entities.await;
            return match self.census.has_ended(regions, time.tick) {
                true => played,
                false => Headcount::best([squares, played], regions),
            };
        }
        squares
    }

    pub async fn status(&self) -> Result<Arc<api::Status>> {
        Ok(self.survey().await?.status.clone())
    }

    pub async fn survey(&self) -> Result<Arc<Survey>> {
        let survey = self.surveyor.status(&self.client).await?;
        let is_cut_off = survey.status.regions.iter().all(|region| region.tick.is_none());
        let mut since = self.cut_off();
        *since = is_cut_off.then(|| since.unwrap_or_else(Instant::now));
        Ok(survey)
    }

    fn cut_off(&self) -> MutexGuard<'_, Option<Instant>> {
        self.cut_off.lock().expect("no reader has panicked")
    }

    /// Surveys the servers for ever, so that a stall shows in the log though nobody is asking.
    async fn watch_for_stalls(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Alarms::survey_gap(self.client.world())).await;
            _ = self.status().await;
        }
    }
}
