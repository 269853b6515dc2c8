//! Room for the mirrors of watches that have been let in, under a limit on address space.
//!
//! A watch takes its memory only as it loads. If each were judged by what is in use when it asks,
//! hundreds that ask at once would all be let in, and the gateway would abort.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

use crate::{
    error::{Code, Result},
    threads,
};

/// What loading a region may take. That is enough for about 100,000 entities.
const REGION_BYTES: u64 = 48 << 20;
const GLANCE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Headroom {
    /// It has a clone for each region that is loading.
    loading: Arc<()>,
    queue: Mutex<()>,
}

/// Room that is kept for the regions that one watch has yet to load.
pub struct Reservation {
    regions: Vec<Arc<()>>,
}

impl Reservation {
    pub fn shrink_to(&mut self, regions: usize) {
        self.regions.truncate(regions);
    }
}

impl Headroom {
    /// Waits while the watches that are loading may need the room. Most take far less than they may.
    pub async fn reserve(&self, regions: usize, wait: Duration) -> Result<Reservation> {
        let fits = || {
            let loading = Arc::strong_count(&self.loading) - 1;
            loading == 0 || threads::has_room_for((loading + regions) as u64 * REGION_BYTES)
        };
        let reserve = async {
            let _first = self.queue.lock().await;
            while !fits() {
                sleep(GLANCE).await;
            }
            Reservation { regions: vec![self.loading.clone(); regions] }
        };
        timeout(wait, reserve).await.map_err(|_| {
            Code::Exhausted
                .because("other watches are loading, and memory is short: try again later")
        })
    }
}
