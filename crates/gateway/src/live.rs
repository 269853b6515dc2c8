//! What a gateway has only if it serves a running world.

use std::{sync::Arc, time::Duration};

use baton_client::{Alarms, Client};

use crate::{
    api,
    density::Census,
    error::Result,
    frames::Frames,
    status::{Survey, Surveyor},
    watch::Timekeeper,
};

pub struct Live {
    pub client: Arc<Client>,
    pub census: Arc<Census>,
    pub timekeeper: Arc<Timekeeper>,
    pub frames: Frames,
    surveyor: Surveyor,
}

impl Live {
    pub fn new(client: Arc<Client>, timeout: Duration) -> Arc<Self> {
        let timekeeper = Timekeeper::new(client.clone(), timeout);
        let frames = Frames::new(client.clone());
        let (census, surveyor) = Default::default();
        Arc::new(Self { client, timekeeper, frames, census, surveyor })
    }

    /// Starts the tasks that a gateway needs while it is served.
    pub fn start(self: &Arc<Self>, timeout: Duration) {
        tokio::spawn(self.timekeeper.clone().keep_time());
        // Asking at once puts a wrong clock in the log before any request comes.
        tokio::spawn(self.client.confirm_time(&[], timeout).into_future());
        tokio::spawn(self.clone().watch_for_stalls());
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
