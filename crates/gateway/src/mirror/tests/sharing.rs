//! One copy of each region, read at many ticks.

use std::time::Duration;

use futures_util::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
};
use tokio::time::{sleep, sleep_until};

use super::*;
use crate::mirror::Retention;
use crate::{
    answers::Answers,
    error::Code,
    mirror::{Listing, Mirror},
};

const PATIENCE: Duration = Duration::from_secs(10);
const TICK_MS: u64 = 50;
const NEVER_MS: u64 = 1 << 30;

/// Its regions make so many changes that a sheet keeps only its last two seconds.
fn busy_history() -> Arc<History> {
    Arc::new(play_in(crowd_of(400, Quotas::LIFTED.motion_bytes_per_s), &mut Dice::seed_from_u64(1)))
}

fn on_time(_: RegionId, tick: Tick) -> u64 {
    TICK_MS * u64::from(tick.0)
}

fn of_regions(history: &History, regions: &[u32]) -> Filter {
    let given = api::Filter { regions: regions.into(), ..api::Filter::default() };
    Filter::new(&history.fixture.world, Some(given)).unwrap()
}

fn truth(history: &History, filter: &Filter, tick: u32) -> Owners {
    let all = history.owners[tick as usize].clone().into_iter();
    all.filter(|(_, (region, _))| filter.reads(*region)).collect()
}

async fn snapshot(mirror: &Mirror, filter: &Filter, at: At) -> crate::error::Result<Owners> {
    let picture = Picture::exact(mirror, filter, at, PATIENCE).await?;
    Ok(owners(&Vec::from_iter(Listing::snapshot(picture, filter.clone()))))
}

#[test]
fn a_view_of_an_old_tick_has_just_what_a_scan_of_the_region_had_then() {
    for (seed, _, history, filter) in areas() {
        let (region, mut shown) = (RegionId(0), 0);
        let sheet = history.sheet(region);
        history.blocks[0].iter().for_each(|block| sheet.write().apply(block).unwrap());
        let mut then = baton_client::Mirror::new(&history.fixture.world, history.genesis(region));
        for block in &history.blocks[0] {
            then.apply(block).unwrap();
            let (view, at) = (View::new(sheet.clone(), then.tick()).unwrap(), (seed, then.tick()));
            let inside = then.entities().filter(|it| filter.area.contains(then.position(it)));
            let inside = Vec::from_iter(inside.map(|it| (it.clone().into(), then.position(it))));
            let mut live = Vec::from_iter(view.live(&filter).map(|it| (it.entity, it.position)));
            live.sort_by_key(|(entity, _)| entity.id);
            assert_eq!(live, inside, "{at:?}");
            for id in history.owners[0].keys() {
                assert_eq!(view.get(*id).map(|it| it.entity).as_deref(), then.get(*id), "{at:?}");
            }
            let open = view.released(&filter, |_| Tick::NEVER);
            let mut open = Vec::from_iter(open.iter().map(|it| (it.to, it.number)));
            open.sort();
            assert_eq!(open, Vec::from_iter(then.frozen().map(|it| (it.to, it.number))), "{at:?}");
            shown += live.len().min(open.len());
        }
        assert!(shown > 20, "seed {seed} tried too little");
    }
}

#[tokio::test(start_paused = true)]
async fn snapshots_of_any_regions_have_the_true_owners_and_load_each_region_once() {
    let history = Arc::new(play(&mut Dice::seed_from_u64(0)));
    let source = Playback::new(&history, on_time);
    let mirror = Mirror::new(source.clone());
    tokio::spawn(mirror.clone().keep_sweeping());
    for tick in 0..=TICKS {
        for regions in [&[0][..], &[1, 2], &[]] {
            let filter = of_regions(&history, regions);
            let listed = snapshot(&mirror, &filter, At::Now(Tick(tick))).await;
            assert_eq!(listed, Ok(truth(&history, &filter, tick)), "{regions:?} at tick {tick}");
        }
    }
    assert_eq!(source.loads(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_names_a_silent_neighbour_if_it_needs_a_verdict_of_that_one_and_only_then() {
    let history = Arc::new(play(&mut Dice::seed_from_u64(0)));
    let comes_ms = |region, tick| match region == RegionId(1) && tick > Tick(100) {
        true => NEVER_MS,
        false => on_time(region, tick),
    };
    let (mirror, filter) =
        (Mirror::new(Playback::new(&history, comes_ms)), of_regions(&history, &[0]));
    let (mut answered, mut refused) = (0, 0);
    for tick in 101..=TICKS {
        match snapshot(&mirror, &filter, At::Now(Tick(tick))).await {
            Ok(listed) => {
                assert_eq!(listed, truth(&history, &filter, tick), "at tick {tick}");
                answered += 1;
            }
            Err(error) => {
                assert_eq!(error, Code::Unavailable.because("timed out waiting for region 1"));
                refused += 1;
            }
        }
    }
    assert!(answered > 5 && refused > 5, "{answered} were answered, and {refused} refused");
}

#[tokio::test(start_paused = true)]
async fn readers_of_a_forgotten_tick_share_one_more_copy_and_unread_regions_are_let_go() {
    let history = busy_history();
    let source = Playback::new(&history, on_time);
    let (mirror, filter) = (Mirror::new(source.clone()), of_regions(&history, &[]));
    tokio::spawn(mirror.clone().keep_sweeping());
    snapshot(&mirror, &filter, At::Now(Tick(0))).await.unwrap();
    sleep_until(source.at(TICK_MS * u64::from(TICKS))).await;
    assert!(mirror.followed().iter().all(|feed| feed.oldest() > Tick(150)));

    let ticks = [100, 90, 110, 100];
    let listed = try_join_all(ticks.map(|it| snapshot(&mirror, &filter, At::Past(Tick(it))))).await;
    assert_eq!(listed.unwrap(), ticks.map(|tick| truth(&history, &filter, tick)));
    assert_eq!((source.loads(), mirror.past_feeds()), (8, 4));
    sleep(Duration::from_secs(10)).await;
    assert_eq!((mirror.followed().len(), mirror.past_feeds()), (4, 0));
    sleep(Duration::from_secs(60)).await;
    assert!(mirror.followed().is_empty());
}

#[tokio::test(start_paused = true)]
async fn answers_that_are_not_read_hold_up_no_other_and_are_whole_when_they_are_read() {
    let history = Arc::new(play(&mut Dice::seed_from_u64(0)));
    let (view, answers) =
        (View::new(history.sheet(RegionId(0)), Tick(0)).unwrap(), Answers::new(Default::default()));
    let long = vec![view.get(EntityId(0)).unwrap(); 50_000];
    let mut unread = Vec::new();
    for _ in 0..30 {
        let turn = answers.turn(Duration::from_secs(1)).await.unwrap();
        unread.push(turn.stream(long.clone().into(), <[Seen]>::len));
    }
    let last = unread.pop().unwrap();
    for answer in unread {
        let parts: Vec<_> = answer.try_collect().await.unwrap();
        assert!(parts.len() > 3 && parts.iter().sum::<usize>() == long.len());
    }
    sleep(Duration::from_secs(40)).await;
    let ending = last.collect::<Vec<_>>().await.pop().unwrap();
    assert_eq!(ending.map_err(|error| error.code), Err(Code::Exhausted));
}

#[tokio::test(start_paused = true)]
async fn a_listing_keeps_its_tick_in_the_mirror_until_it_is_detached_and_is_right_after_that() {
    let history = busy_history();
    let mirror = Mirror::new(Playback::new(&history, on_time));
    let filter = of_regions(&history, &[]);
    let picture = Picture::exact(&mirror, &filter, At::Now(Tick(20)), PATIENCE).await.unwrap();
    let mut listing = Listing::snapshot(picture, filter.clone());
    let first = listing.next();
    sleep(Duration::from_secs(8)).await;
    assert!(mirror.followed().iter().all(|feed| feed.oldest() == Tick(20)));
    listing.detach();
    sleep(Duration::from_secs(1)).await;
    assert!(mirror.followed().iter().all(|feed| feed.oldest() > Tick(20)));
    let listed = Vec::from_iter(first.into_iter().chain(listing));
    assert_eq!(owners(&listed), truth(&history, &filter, 20));
}

#[tokio::test(start_paused = true)]
async fn viewers_at_two_times_keep_their_copies_while_a_third_skips_about_within_the_bounds() {
    let history = busy_history();
    let near = Retention { stride_ticks: 1, ..Retention::REPLAY };
    let (source, filter) = (Playback::new(&history, |_, _| 0), of_regions(&history, &[]));
    let mirror = Mirror::retaining(source.clone(), Retention { copies_of_a_region: 3, ..near });
    let read = async |tick| {
        let listed = snapshot(&mirror, &filter, At::Past(Tick(tick))).await;
        assert_eq!(listed, Ok(truth(&history, &filter, tick)), "at tick {tick}");
    };
    for step in 0..10 {
        for tick in [step, 60 + step, 130 + 5 * step] {
            read(tick).await;
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!((source.loads(), mirror.past_feeds()), (4 * (3 + step as usize), 4 * 3));
    }

    let mirror = Mirror::retaining(source, Retention { spare_entities: 0, ..near });
    let held = mirror.load(RegionId(0), Tick(0)).await.unwrap();
    let refusal = async || mirror.load(RegionId(0), Tick(100)).await.err().map(|it| it.code);
    assert_eq!(refusal().await, Some(Code::Exhausted));
    drop(held);
    assert_eq!((refusal().await, mirror.past_feeds()), (None, 1));
}

#[tokio::test(start_paused = true)]
async fn snapshots_of_now_that_follow_nothing_share_one_copy_and_leave_the_room_for_the_past() {
    let history = busy_history();
    // The first region is in at once, and the others take 8 s.
    let source = Playback::new(&history, |region, _| if region.0 == 0 { 0 } else { 8_000 });
    let mirror = Mirror::retaining(source.clone(), Retention { copies: 4, ..Retention::LIVE });
    tokio::spawn(mirror.clone().keep_sweeping());
    let filter = of_regions(&history, &[]);
    let read = async |ms, at: fn(Tick) -> At, tick| {
        sleep_until(source.at(ms)).await;
        let listed = snapshot(&mirror, &filter, at(Tick(tick))).await;
        assert_eq!(listed, Ok(truth(&history, &filter, tick)), "at tick {tick}");
    };
    tokio::join!(read(0, At::Once, 100), read(1_000, At::Past, 10), read(6_000, At::Once, 220));
    assert_eq!((source.loads(), mirror.followed().len()), (8, 0));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(mirror.past_feeds(), 0);
}

#[tokio::test(start_paused = true)]
async fn readers_who_come_before_a_regions_size_is_known_do_not_all_get_a_copy() {
    let source = Playback::new(&busy_history(), |_, _| 0);
    let retention = Retention { stride_ticks: 1, spare_entities: 0, ..Retention::REPLAY };
    let mirror = Mirror::retaining(source.clone(), retention);
    let loads = join_all((0..10).map(|n| mirror.load(RegionId(0), Tick(10 * n)))).await;
    let refusals = Vec::from_iter(loads.iter().filter_map(|it| Some(it.as_ref().err()?.code)));
    assert_eq!((source.loads(), refusals), (3, vec![Code::Exhausted; 7]));
}
