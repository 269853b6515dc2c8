//! Which of a watch's regions have not said how far they have got. While the clock runs, their blocks show
//! whether they keep up. While it seems to stand, only asking shows that they have not gone on without us.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use baton_client::{Client, Error, Present, Time};
use baton_protocol::RegionId;

/// How often the servers are asked, while the clock stands still or a region has not answered.
const ASK_AGAIN: Duration = Duration::from_millis(500);

/// It is filled in when the servers have answered.
type Reply = Arc<OnceLock<Result<Present, Error>>>;

/// One question for all the watches that want to ask.
pub struct RollCall {
    client: Arc<Client>,
    timeout: Duration,
    next: Mutex<Option<(BTreeSet<RegionId>, Reply)>>,
}

impl RollCall {
    pub fn new(client: Arc<Client>, timeout: Duration) -> Arc<Self> {
        Arc::new(Self { client, timeout, next: Mutex::default() })
    }

    fn join(self: &Arc<Self>, regions: &[RegionId]) -> Reply {
        let mut next = self.next.lock().expect("no watch has panicked");
        let (asked, reply) = next.get_or_insert_with(|| {
            tokio::spawn(self.clone().ask_soon());
            Default::default()
        });
        asked.extend(regions);
        reply.clone()
    }

    async fn ask_soon(self: Arc<Self>) {
        tokio::time::sleep(ASK_AGAIN).await;
        let next = self.next.lock().expect("no watch has panicked").take();
        let (regions, reply) = next.expect("only this task takes it");
        _ = reply.set(self.client.confirm_present(&Vec::from_iter(regions), self.timeout).await);
    }
}

pub struct Vigil {
    pub unheard: Vec<RegionId>,
    reply: Option<Reply>,
}

impl Vigil {
    pub fn new(unheard: Vec<RegionId>) -> Self {
        Self { unheard, reply: None }
    }

    /// Never waits. Returns whether there is news.
    pub fn keep(&mut self, roll_call: &Arc<RollCall>, regions: &[RegionId], now: Time) -> bool {
        let Some(reply) = &self.reply else {
            let has_cause = !self.unheard.is_empty() || !now.phase.is_running();
            self.reply = has_cause.then(|| roll_call.join(regions));
            return false;
        };
        let Some(answer) = reply.get() else { return false };
        let is_unheard = |region: &RegionId| match answer {
            // If the watch has yet to get there, no region can be cleared.
            Ok(Present { tick, unheard }) => {
                unheard.contains(region) || (*tick > now.tick && self.unheard.contains(region))
            }
            Err(_) => true,
        };
        let unheard = regions.iter().copied().filter(is_unheard).collect();
        self.reply = None;
        std::mem::replace(&mut self.unheard, unheard) != self.unheard
    }
}
