//! Whether the mirror should begin to follow the regions of a wide read, or only load them up to its tick.
//!
//! Each region that is followed takes its share of the link and the cores from those that have yet to load. On a link
//! that carries little more than all their blocks, the last would never load (journal/wide-reads.md).

use std::{sync::Mutex, time::Duration};

use tokio::time::Instant;

use super::IDLE;

/// So many regions may always be taken up at once.
const REGIONS_MAX: usize = 250;
/// A region is loaded with half a minute of its blocks, on average. So if that takes no longer than this, following
/// the same regions takes under half of what the gateway has.
const QUICK: Duration = Duration::from_secs(15);

/// The number of regions in the last wide read that was quick, and when it ended.
#[derive(Default)]
pub struct Uptake(Mutex<Option<(usize, Instant)>>);

impl Uptake {
    /// Notes that so many regions have been read without being followed.
    pub fn note(&self, regions: usize, began: Instant) {
        if regions > REGIONS_MAX {
            let quick = (began.elapsed() <= QUICK).then(|| (regions, Instant::now()));
            *self.0.lock().expect("nothing panics here") = quick;
        }
    }

    /// More than the usual are followed for a caller who comes back, once they have proved cheap enough.
    pub fn allows(&self, regions: usize) -> bool {
        let quick = *self.0.lock().expect("nothing panics here");
        regions <= quick.filter(|(_, at)| at.elapsed() <= IDLE).map_or(REGIONS_MAX, |it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn many_regions_are_followed_only_soon_after_as_many_were_quick_to_load() {
        let uptake = Uptake::default();
        let allowed = || [250, 1_000, 1_001].map(|regions| uptake.allows(regions));
        let load = async |seconds| {
            let began = Instant::now();
            sleep(Duration::from_secs(seconds)).await;
            uptake.note(1_000, began);
        };
        assert_eq!(allowed(), [true, false, false]);
        load(10).await;
        assert_eq!(allowed(), [true, true, false]);
        load(20).await;
        assert_eq!(allowed(), [true, false, false]);
        load(10).await;
        sleep(2 * IDLE).await;
        assert_eq!(allowed(), [true, false, false]);
    }
}
