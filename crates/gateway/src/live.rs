//! What a gateway has only if it serves a running world.

use std::{sync::Arc, time::Duration};

use baton_client::{Alarms, Client};
use baton_protocol::{COUNT_TICKS, RegionId};

use crate::{
    Gateway, api,
    density::{Census, Certified, Counts, Owned},
    error::Result,
    filter::Filter,
    frames::Frames,
    mirror::Picture,
    status::{Survey, Surveyor},
    watch::Timekeeper,
    world_clock::WorldClock,
};

/// The most ticks by which certified squares are old, unless their region is behind.
const SQUARES_AGE_TICKS: u32 = 2 * COUNT_TICKS + 10;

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

    /// Counts the entities of the `others`, for which these squares will not do, and of the mirror's regions,
    /// unless the caller takes counts as old as squares. With no `age_max`, it gives a picture of those.
    pub async fn count_entities(
        &self,
        gateway: &Arc<Gateway>,
        filter: &Filter,
        (squares, mut others): (&Owned, Vec<RegionId>),
        age_max: Option<Duration>,
    ) -> (Counts, Option<Picture>) {
        let client = &self.client;
        let (mut counts, picture) = match age_max {
            None => {
                let picture = gateway.as_it_stands(filter, &client.beat()).await;
                others.retain(|it| picture.view(*it).is_none());
                (self.census.want(client, others.into_iter()), Some(picture))
            }
            Some(age_max) => {
                if age_max
                    < Duration::from_secs(SQUARES_AGE_TICKS.into()) / client.world().tick_hz()
                {
                    let loaded =
                        gateway.mirror.followed().into_iter().filter(|it| it.tick().is_some());
                    others.extend(loaded.map(|feed| feed.region()).filter(|it| filter.reads(*it)));
                }
                if others.is_empty() {
                    return Default::default();
                }
                (self.census.counts((gateway, client), &others, age_max).await, None)
            }
        };
        counts
            .retain(|region, count| squares.get(region).is_none_or(|(tick, _)| *tick < count.tick));
        (counts, picture)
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
