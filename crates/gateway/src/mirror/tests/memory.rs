//! What a mirror and its watches keep beside a crowd.

use std::time::Duration;

use futures_util::StreamExt;
use tokio::time::{advance, sleep, timeout};

use super::{
    simulation::{Outside, in_made_up_time},
    *,
};
use crate::{
    answers::READER_TIME,
    budget::Budget,
    error::Code,
    mirror::Mirror,
    watch::{Timekeeper, Watches},
};

const TIMEOUT: Duration = Duration::from_secs(10);

#[test]
fn watches_that_a_crowd_walks_into_end_until_the_rest_fit_and_a_small_one_goes_on() {
    const FREE: u64 = 8_000_000;
    in_made_up_time(async {
        // The crowd gets to the area after ten seconds.
        let area = Rect { min: Point { x: 50_000, y: 1 }, max: Point { x: 90_000, y: 90_000 } };
        let populate = |region: RegionId, _| {
            let walker = |serial| {
                let entity = Entity {
                    id: EntityId::new(region, serial),
                    speed: 5_000,
                    plan: Plan::Goto(Point { x: 60_000, y: 9 }),
                    ..Entity::still(Kind::Vehicle, AgencyId(0), Point { x: 0, y: 9 })
                };
                StandardRules::set_off(entity, Tick(0), 20)
            };
            (0..if region == RegionId(0) { 400 } else { 0 }).map(walker).collect()
        };
        let mut dice = Dice::seed_from_u64(0);
        let history = Arc::new(play_in(Fixture::with(2, 2, 1, populate, |_| {}), &mut dice));
        let (outside, budget) = (Outside::new(&history, dice), Budget::default());
        budget.suppose_free::<FREE>();
        let (mirror, time) = (Mirror::new(outside.clone()), Timekeeper::new(outside, TIMEOUT));
        tokio::spawn(time.clone().keep_time());
        let watches = Watches::new(mirror, budget.clone(), TIMEOUT);
        let open = async |kind: Kind| {
            let mut filter = Filter::new(&history.fixture.world, None).unwrap();
            (filter.area, filter.kinds) = (area, Kinds::from_iter([kind]));
            let watch = watches.admit(filter, 1).await.unwrap();
            watch.follow(&time, None).await.unwrap()
        };
        let unread = open(Kind::Vehicle).await;
        let watch = async |kind: Kind| {
            let mut updates = open(kind).await;
            assert_eq!(updates.next().await.unwrap().unwrap().entities, []);
            while updates.next().await.unwrap().map_err(|it| it.code)?.tick < TICKS {
                assert!(budget.held() as u64 <= FREE);
            }
            Ok(())
        };
        let kinds = [Kind::Vehicle; 40].into_iter().chain([Kind::Aircraft]);
        let ended = timeout(9 * TIMEOUT, futures_util::future::join_all(kinds.map(watch))).await;
        let mut ended = ended.unwrap();
        assert_eq!(ended.pop(), Some(Ok(())));
        assert!(ended.contains(&Ok(())) && ended.contains(&Err(Code::Exhausted)), "{ended:?}");
        sleep(READER_TIME).await;
        assert!(budget.share().claim(usize::MAX).is_err());
        sleep(TIMEOUT).await;
        assert_eq!(budget.held(), 0);
        let unread = timeout(TIMEOUT, unread.collect::<Vec<_>>()).await.expect("it has given way");
        assert_eq!(unread.last().unwrap().as_ref().unwrap_err().code, Code::Exhausted);
    });
}

#[test]
fn new_watches_are_refused_and_those_that_run_go_on_though_less_is_then_free() {
    in_made_up_time(async {
        let mut dice = Dice::seed_from_u64(0);
        let populate = |region: RegionId, _| {
            let still = Entity::still(Kind::Vehicle, AgencyId(0), Point { x: 9, y: 9 });
            let one = |serial| Entity { id: EntityId::new(region, serial), ..still.clone() };
            (0..if region == RegionId(0) { 2_000 } else { 0 }).map(one).collect()
        };
        let history = Arc::new(play_in(Fixture::with(2, 2, 1, populate, |_| {}), &mut dice));
        let (outside, budget) = (Outside::new(&history, dice), Budget::default());
        budget.suppose_free::<4_000_000>();
        let (mirror, time) = (Mirror::new(outside.clone()), Timekeeper::new(outside, TIMEOUT));
        tokio::spawn(time.clone().keep_time());
        let watches = Watches::new(mirror, budget.clone(), TIMEOUT);
        let (mut running, mut refused) = (Vec::new(), 0);
        for _ in 0..40 {
            let filter = Filter::new(&history.fixture.world, None).unwrap();
            let watch = watches.admit(filter, 1).await.unwrap();
            let mut updates = watch.follow(&time, None).await.unwrap();
            // The newest may yet be refused its second update.
            let first = timeout(TIMEOUT, updates.by_ref().take(2).collect::<Vec<_>>()).await;
            if first.unwrap().iter().any(Result::is_err) {
                refused += 1;
                continue;
            }
            running.push(tokio::spawn(async move {
                while updates.next().await.unwrap().map_err(|it| it.code)?.tick < TICKS {}
                Ok::<_, Code>(())
            }));
        }
        budget.suppose_free::<2_000_000>();
        let ended = timeout(9 * TIMEOUT, futures_util::future::try_join_all(running)).await;
        let ended = ended.unwrap().unwrap();
        assert!(ended.len() > 1 && ended.iter().all(Result::is_ok), "{ended:?}");
        assert!(refused > 0, "all were let in");
    });
}

#[test]
fn the_open_releases_are_not_kept_for_each_tick_that_has_been_read() {
    let history = play(&mut Dice::seed_from_u64(0));
    let (sheet, filter) = (history.sheet(RegionId(0)), Filter::new(&history.fixture.world, None));
    let (filter, mut lists) = (filter.unwrap(), Vec::new());
    for (block, tick) in history.blocks[0].iter().zip((1..).map(Tick)) {
        sheet.write().apply(block).unwrap();
        View::new(sheet.clone(), tick).unwrap().open(&filter, |_| true);
        let list = sheet.read().pages.open_releases(tick);
        assert!(list.get().is_some(), "the next reader would make it again");
        lists.push(Arc::downgrade(&list));
    }
    assert_eq!(*sheet.read().pages.ticks().start(), Tick(0));
    assert!(lists.iter().filter(|it| it.strong_count() > 0).count() < 10);
}

#[tokio::test(start_paused = true)]
async fn pages_with_no_change_but_many_refusals_are_forgotten() {
    let history = play_in(crowd_of(1, 600), &mut Dice::seed_from_u64(0));
    let oldest_after = async |each_tick: u64| {
        let sheet = history.sheet(RegionId(0));
        for tick in 1..=TICKS {
            let numbers = (0..each_tick).map(|n| 2 * (u64::from(tick) * each_tick + n));
            let refused = numbers.flat_map(|number| {
                let (id, reason) = (EntityId(number), Refusal::Closed);
                [1, 2].map(|from| Event::Refused { from: RegionId(from), number, id, reason })
            });
            advance(Duration::from_millis(50)).await;
            sheet.write().apply(&history.block_of(RegionId(0), tick, refused.collect())).unwrap();
            sheet.write().forget(Tick(0)..Tick::NEVER, 2);
        }
        *sheet.read().pages.ticks().start()
    };
    assert_eq!(oldest_after(0).await, Tick(0));
    assert!(oldest_after(100).await > Tick(0));
}
