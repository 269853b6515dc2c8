//! What a gateway has only if it serves a running world.

use std::{sync::Arc, time::Duration};

use baton_client::{Alarms, Client};
use baton_protocol::{Phase, RegionId};

use crate::{
    Gateway, api,
    density::{Census, Certified, Counts, Grid, Owned},
    error::Result,
    filter::Filter,
    frames::Frames,
    mirror::Picture,
    status::{Survey, Surveyor},
    watch::Timekeeper,
    world_clock::WorldClock,
};

pub struct Live {
    pub client: Arc<Client>,
    pub census: Arc<Census>,
    pub certified: Arc<Certified>,
    pub timekeeper: Arc<Timekeeper>,
    pub frames: Frames,
    surveyor: Surveyor,
}

impl Live {
    pub fn new(client: Arc<Client>, timeout: Duration) -> Arc<Self> {
        let timekeeper = Timekeeper::new(client.clone(), timeout);
        let frames = Frames::new(client.clone());
        let (census, certified, surveyor) = Default::default();
        Arc::new(Self { client, timekeeper, frames, census, certified, surveyor })
    }

    /// Starts the tasks that a gateway needs while it is served.
    pub fn start(self: &Arc<Self>, timeout: Duration) {
        tokio::spawn(self.timekeeper.clone().keep_time());
        // Asking at once puts a wrong clock in the log before any request comes.
        tokio::spawn(self.client.confirm_time(&[], timeout).into_future());
        tokio::spawn(self.clone().watch_for_stalls());
    }

    /// What a grid over the filter's regions is made from.
    pub async fn count(
        &self,
        gateway: &Arc<Gateway>,
        (filter, grid): (&Filter, Grid),
        age_max: Option<Duration>,
    ) -> ((Counts, Option<Picture>), Arc<Owned>) {
        let (client, world) = (&self.client, gateway.world());
        let by_entities = self.count_entities(gateway, filter, age_max);
        if !Certified::suits(world, &filter.regions, grid) {
            return (by_entities.await, Arc::default());
        }
        let may_be_old = age_max >= Some(Certified::age_max(world));
        let time = match client.time() {
            time if may_be_old && time.is_confirmed() && time.phase.is_running() => time,
            time => client.confirm_time(&[], gateway.timeout).await.unwrap_or(time),
        };
        let age_ticks = age_max.map_or(0, |age| age.as_secs() as u32 * world.tick_hz());
        let squares = self.certified.last_by(client, [time.tick.minus(age_ticks), time.tick]).await;
        let Some(squares) = squares.filter(|it| it.serves(&filter.regions)) else {
            return (by_entities.await, Arc::default());
        };
        let tick_of = |region: &RegionId| squares.owned.get(region).map(|it| it.tick);
        let is_played_on = matches!(time.phase, Phase::Paused { .. })
            && !(may_be_old && squares.are_populous(&filter.regions));
        // The squares are shown until the regions have been played on to the pause.
        if is_played_on && squares.tick < time.tick {
            let (counts, picture) = by_entities.await;
            let is_played = |region: &RegionId| {
                let view = picture.as_ref().and_then(|it| it.view(*region)).map(|it| it.tick());
                view.or(counts.get(region).map(|it| it.tick)) >= Some(time.tick)
            };
            if filter.regions.iter().all(|it| is_played(it) || tick_of(it) != Some(squares.tick)) {
                return ((counts, picture), squares.owned);
            }
        }
        // Whoever has crossed between the mirror's regions and older squares counts twice, or not at all. So those
        // are shown only to a caller who needs them.
        let picture = match may_be_old {
            true => None,
            false => Some(gateway.as_it_stands(filter, &client.beat()).await),
        };
        // A region that has yet to answer is not worth a download.
        let has_none = |it: &RegionId| (squares.is_final || is_played_on) && tick_of(it).is_none();
        let others = self.census.want(client, filter.regions.iter().copied().filter(has_none));
        ((others, picture), squares.owned)
    }

    /// With no `age_max`, it gives a picture of the mirror's regions, and counts only the others.
    async fn count_entities(
        &self,
        gateway: &Arc<Gateway>,
        filter: &Filter,
        age_max: Option<Duration>,
    ) -> (Counts, Option<Picture>) {
        let client = &self.client;
        if let Some(age_max) = age_max {
            return (self.census.counts((gateway, client), &filter.regions, age_max).await, None);
        }
        let picture = gateway.as_it_stands(filter, &client.beat()).await;
        let others = filter.regions.iter().copied().filter(|it| picture.view(*it).is_none());
        (self.census.want(client, others), Some(picture))
    }

    pub async fn status(&self) -> Result<Arc<api::Status>> {
        Ok(self.survey().await?.status.clone())
    }

    pub async fn survey(&self) -> Result<Arc<Survey>> {
        self.surveyor.status(&self.client).await
    }

    /// Surveys the servers for ever, so that a stall shows in the log though nobody is asking.
    async fn watch_for_stalls(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Alarms::survey_gap(self.client.world())).await;
            _ = self.status().await;
        }
    }
}
