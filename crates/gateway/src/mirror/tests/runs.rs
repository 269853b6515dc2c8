//! A region's old blocks come in runs, and the rest by subscription.

use std::time::Duration;

use baton_client::Error;
use futures_util::future::BoxFuture;
use tokio::time::sleep;

use super::*;
use crate::mirror::{Blocks, Mirror, Source};

const REGION: RegionId = RegionId(0);

/// Its runs are of 64 ticks, and end with the third. Each takes longer than a subscription may be silent.
struct InRuns {
    history: Arc<History>,
    subscriptions: Arc<Playback>,
}

impl Source for InRuns {
    fn world(&self) -> &Arc<World> {
        self.subscriptions.world()
    }

    fn checkpoint(
        &self,
        region: RegionId,
        oldest: Option<Tick>,
        at_most: Tick,
        bytes_max: u64,
    ) -> BoxFuture<'static, Result<VerifiedCheckpoint, Error>> {
        self.subscriptions.checkpoint(region, oldest, at_most, bytes_max)
    }

    fn run(
        &self,
        region: RegionId,
        from: Tick,
        _: Option<Hash>,
    ) -> BoxFuture<'static, Option<Arc<VerifiedBlock>>> {
        let blocks = &self.history.blocks[region.index()][from.0 as usize - 1..][..64];
        let ticks = blocks.iter().flat_map(|block| block.ticks.clone()).collect();
        let run = VerifiedBlock { certified: blocks[63].certified.clone(), ticks };
        Box::pin(async move {
            sleep(Duration::from_secs(5)).await;
            (from < Tick(3 * 64)).then(|| run.into())
        })
    }

    fn blocks(&self, region: RegionId, from: Tick) -> Result<Blocks, Error> {
        assert_eq!(from, Tick(3 * 64 + 1));
        self.subscriptions.blocks(region, from)
    }
}

fn history(seed: u64) -> Arc<History> {
    Arc::new(play(&mut Dice::seed_from_u64(seed)))
}

fn in_runs(runs: &Arc<History>, blocks: &Arc<History>) -> Arc<Mirror> {
    Mirror::new(Arc::new(InRuns {
        history: runs.clone(),
        subscriptions: Playback::new(blocks, |_, _| 0),
    }))
}

#[tokio::test(start_paused = true)]
async fn a_region_is_the_same_at_any_tick_whether_its_past_has_come_in_runs_or_in_blocks() {
    let history = history(0);
    for tick in [1, 63, 64, 65, 104, 150, 192, 193, 232, 260].map(Tick) {
        let mut sheets = Vec::new();
        for mirror in [in_runs(&history, &history), Mirror::new(Playback::new(&history, |_, _| 0))]
        {
            let (feed, view) = mirror.load(REGION, tick).await.unwrap();
            assert_eq!(view.tick(), tick);
            feed.ask_for(Tick(TICKS), Tick(TICKS));
            feed.reach(Tick(TICKS)).await;
            sheets.push(feed.sheet().unwrap().read().ledger.mirror.clone());
        }
        assert_eq!((sheets[0].tick(), &sheets[0]), (Tick(TICKS), &sheets[1]));
    }
}

/// Only the header is another, so the events would still fit.
#[tokio::test(start_paused = true)]
async fn a_subscription_must_go_on_from_the_branch_of_the_last_run() {
    let mut forked = play(&mut Dice::seed_from_u64(0));
    let block = &mut forked.blocks[0][3 * 64];
    let header = Header { parent: Hash::ZERO, ..Header::clone(block.header()) };
    let (commit, changes) =
        (forked.fixture.certify(header).into(), block.certified.changes.clone());
    let certified =
        Verifier::new(forked.fixture.world.clone()).block(CertifiedBlock { commit, changes });
    *block = Arc::new(VerifiedBlock { certified: certified.unwrap(), ticks: block.ticks.clone() });
    assert!(in_runs(&history(0), &Arc::new(forked)).load(REGION, Tick(260)).await.is_err());
}
