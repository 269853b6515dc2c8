//! A page that is sent only changes, while its camera moves and regions stall.

use std::{collections::BTreeSet, time::Duration};

use super::*;
use crate::{
    mirror::Thinning,
    screens::{Known, Screens, read::Page},
};

/// Region, tick, place, velocity, state and hops, by id.
type Drawn = BTreeMap<u64, (u16, Tick, Point, Velocity, i64, u32)>;

fn drawn(seen: &[Seen]) -> Drawn {
    let row = |it: &Seen| {
        let (state, hops) = (it.state().0 as i64, it.entity.hops);
        (it.entity.id.0, (it.region.0, it.tick, it.position, it.velocity, state, hops))
    };
    seen.iter().map(row).collect()
}

struct Viewer {
    page: Page,
    known: String,
    filter: Filter,
}

impl Viewer {
    fn new(world: &World) -> Self {
        let filter = Filter::new(world, None).unwrap();
        Self { page: Page::default(), known: String::new(), filter }
    }

    fn move_camera(&mut self, world: &World, dice: &mut Dice) {
        let far = world.bounds().max;
        let mut side = |far: i32| {
            let low = dice.random_range(0..far * 2 / 3);
            (low, dice.random_range(low + far / 10..=far))
        };
        let ((west, east), (south, north)) = (side(far.x), side(far.y));
        let area = Rect { min: Point { x: west, y: south }, max: Point { x: east, y: north } };
        let is_under = |region: &RegionId| world.region(*region).bounds.overlaps(&area);
        (self.filter.area, self.filter.regions) =
            (area, world.region_ids().filter(is_under).collect());
    }

    /// What it draws, and whether that is a sample.
    fn ask(&mut self, screens: &Screens, picture: &Picture, limit: usize) -> (Drawn, bool) {
        let screen = screens.screen(None, self.filter.clone(), limit);
        let changes = screens.changes(picture, &screen, Known::parse(&self.known));
        self.known = changes.known.text();
        let mut copies = self.page.apply(&changes.parts, 20);
        copies.sort_by_key(|(.., held)| held.looks[4]);
        let rows = copies.into_iter().map(|(region, tick, id, held)| {
            let (leg, hops) = (held.leg, held.looks[4] as u32);
            let moves = (leg.since..leg.until).contains(&tick);
            let velocity = if moves { leg.velocity } else { Velocity::default() };
            (id as u64, (region as u16, tick, leg.position(tick, 20), velocity, held.state, hops))
        });
        (rows.filter(|(_, row)| self.filter.covers(row.2)).collect(), changes.passed.is_some())
    }
}

/// Calls `check` with a picture for each tick, of sheets that remember the last ten.
fn with_stalls(history: &History, dice: &mut Dice, mut check: impl FnMut(&Picture, &mut Dice)) {
    let sheets = Vec::from_iter(history.fixture.world.region_ids().map(|it| history.sheet(it)));
    let mut heard_to = vec![0; sheets.len()];
    for tick in 1..=TICKS {
        for (region, sheet) in sheets.iter().enumerate() {
            let is_troubled = tick % 100 > 60 && (tick / 20 + region as u32).is_multiple_of(3);
            // A sheet may also be further on than its reader.
            let to = if is_troubled { 0 } else { TICKS.min(tick + dice.random_range(0..3)) };
            for block in history.blocks[region].iter().take(to as usize).skip(heard_to[region]) {
                sheet.write().apply(block).unwrap();
                heard_to[region] += 1;
            }
            let oldest = Tick(tick).minus(10);
            sheet.write().forget(oldest..oldest, 0);
        }
        let views = sheets.iter().map(|sheet| View::new(sheet.clone(), Tick(tick)).unwrap());
        check(&Picture::new(Tick(tick), Tick(0), views), dice);
    }
}

#[test]
fn a_page_that_has_waited_long_for_a_whole_picture_needs_only_changes_next() {
    let history =
        play_in(crowd_of(EACH, Quotas::LIFTED.motion_bytes_per_s), &mut Dice::seed_from_u64(1));
    let (world, screens) = (&history.fixture.world, Screens::new());
    let sheets = Vec::from_iter(world.region_ids().map(|it| history.sheet(it)));
    // The first region is a tick late, and the second has stopped.
    let play_to = |tick: u32| {
        for (region, sheet) in sheets.iter().enumerate().filter(|(region, _)| *region != 1) {
            let blocks = history.blocks[region].iter().take(tick as usize + region.min(1));
            blocks.for_each(|block| sheet.write().apply(block).unwrap());
            sheet.write().forget(Tick(tick).minus(10)..Tick(tick).minus(10), 0);
        }
        let views = sheets.iter().map(|sheet| View::new(sheet.clone(), Tick(tick)).unwrap());
        Picture::new(Tick(tick), Tick(0), views)
    };
    let (mut early, mut viewer, first) = (Viewer::new(world), Viewer::new(world), play_to(5));
    early.ask(&screens, &first, 1_000);
    let truth = drawn(&play_to(50).entities(&viewer.filter, 1_000).0);
    assert_eq!([3, 40, 99].map(|now| first.moved_on(Tick(now)).tick().0), [5, 40, 50]);
    assert_eq!(viewer.ask(&screens, &first.moved_on(Tick(99)), 1_000), (truth, false));
    drop(first);

    let (next, screen) = (play_to(55), screens.screen(None, viewer.filter.clone(), 1_000));
    let goes_on = |it: &Viewer| Known::parse(&it.known).unwrap().leads_to(&next, &screen);
    let mut panning = Viewer::new(world);
    panning.filter.regions.pop();
    panning.ask(&screens, &next, 1_000);
    assert_eq!([&early, &viewer, &panning].map(goes_on), [false, true, true]);
}

#[tokio::test(start_paused = true)]
async fn a_page_that_waits_its_turn_keeps_its_changes_but_not_for_ever() {
    let crowd = crowd_of(400, Quotas::LIFTED.motion_bytes_per_s);
    let history = play_in(crowd, &mut Dice::seed_from_u64(1));
    // The tick at which the first is forgotten, as a feed would forget it.
    let forgets_at = async |is_marked: bool| {
        let sheet = history.sheet(RegionId(0));
        let _bookmark = is_marked.then(|| sheet.read().pages.bookmark(Some(Tick(0))));
        for (block, tick) in history.blocks[0].iter().zip(1..) {
            tokio::time::advance(Duration::from_millis(100)).await;
            sheet.write().apply(block).unwrap();
            sheet.write().forget(Tick(0)..Tick::NEVER, 2);
            if !View::new(sheet.clone(), Tick(tick)).unwrap().recalls(Tick(0)) {
                return tick;
            }
        }
        panic!("it is kept for ever");
    };
    let (unmarked, marked) = (forgets_at(false).await, forgets_at(true).await);
    assert!(marked > 3 * unmarked, "{marked} against {unmarked}");
}

#[test]
fn a_page_is_not_sampled_again_for_each_small_region_that_loads_but_for_the_last() {
    let populate = |region: RegionId, bounds: Rect| {
        let still = Entity::still(Kind::Person, AgencyId(0), bounds.min);
        let entity = |serial| Entity { id: EntityId::new(region, serial), ..still.clone() };
        (0..if region.0 == 0 { 1_020 } else { 50 }).map(entity).collect()
    };
    let fixture = Fixture::with(2, 2, 1, populate, |_| {});
    let history =
        History { fixture, blocks: Vec::new(), owners: Vec::new(), refusals: 0, lists: Vec::new() };
    let (world, screens) = (&history.fixture.world, Screens::new());
    let (mut viewer, mut drawn_of_the_first) = (Viewer::new(world), Vec::new());
    for loaded in 1..=4 {
        let views = (0..loaded).flat_map(|it| View::new(history.sheet(RegionId(it)), Tick(0)));
        let (drawn, _) = viewer.ask(&screens, &Picture::new(Tick(0), Tick(0), views), 500);
        assert!(loaded < 4 || drawn.len() == 500);
        drawn_of_the_first.push(drawn.values().filter(|row| row.0 == 0).count());
    }
    assert_eq!(drawn_of_the_first[..3], [500; 3]);
}

#[test]
fn a_page_that_is_sent_changes_draws_what_a_whole_view_has() {
    for seed in 0..12 {
        let dice = &mut Dice::seed_from_u64(seed);
        // With the small budget, entities also halt.
        let budget = [Quotas::LIFTED.motion_bytes_per_s, 600][seed as usize % 2];
        let history = play_in(crowd_of(EACH, budget), dice);
        let (world, mut screens) = (&history.fixture.world, Screens::new());
        let (mut viewers, mut asked) = ([(); 3].map(|()| Viewer::new(world)), 0);
        with_stalls(&history, dice, |picture, dice| {
            if dice.random_bool(0.005) {
                screens = Screens::new();
            }
            // The first never moves, and the last is often too late for its changes.
            for (viewer, (moves, asks)) in
                viewers.iter_mut().zip([(0., 0.9), (0.2, 0.6), (0.1, 0.1)])
            {
                if dice.random_bool(moves) {
                    viewer.move_camera(world, dice);
                }
                if dice.random_bool(asks) {
                    let truth = drawn(&picture.entities(&viewer.filter, 1_000).0);
                    let shown = viewer.ask(&screens, picture, 1_000);
                    assert_eq!(shown, (truth, false), "seed {seed}, tick {}", picture.tick());
                    asked += viewer.filter.regions.len();
                }
            }
        });
        let whole: usize = viewers.iter().map(|it| it.page.whole_tiles).sum();
        assert!(whole > 20 && whole < asked / 4, "seed {seed}: {whole} of {asked} were whole");
    }
}

#[test]
fn a_count_by_boxes_is_that_of_a_visit_to_each() {
    let dice = &mut Dice::seed_from_u64(0);
    let history = play_in(crowd_of(60, Quotas::LIFTED.motion_bytes_per_s), dice);
    let world = &history.fixture.world;
    let mut viewer = Viewer::new(world);
    with_stalls(&history, dice, |picture, dice| {
        for _ in 0..20 {
            let mut visited = 0;
            picture.visit_passing(&viewer.filter, |_| visited += 1);
            assert_eq!(picture.count(&viewer.filter), visited, "at tick {}", picture.tick());
            viewer.move_camera(world, dice);
        }
    });
}

#[test]
fn a_page_whose_sample_changes_draws_what_a_new_page_would() {
    for seed in 0..6 {
        let dice = &mut Dice::seed_from_u64(seed);
        let history = play_in(crowd_of(60, Quotas::LIFTED.motion_bytes_per_s), dice);
        let (world, screens) = (&history.fixture.world, Screens::new());
        let (mut viewer, mut samples) = (Viewer::new(world), 0);
        with_stalls(&history, dice, |picture, dice| {
            if dice.random_bool(0.05) {
                viewer.move_camera(world, dice);
            }
            let mut newcomer = Viewer { filter: viewer.filter.clone(), ..Viewer::new(world) };
            let shown = viewer.ask(&screens, picture, 25);
            assert_eq!(shown, newcomer.ask(&screens, picture, 25), "seed {seed}");
            samples += u32::from(shown.1);
        });
        assert!((20..TICKS).contains(&samples), "seed {seed} had {samples} samples");
    }
}

#[test]
fn a_thinning_keeps_just_those_that_its_sample_has() {
    let populate = |region, bounds: Rect| {
        let entity = |serial: u32| {
            let (kind, agency) = (Kind::ALL[serial as usize % 7 % 4], (serial % 11 % 3) as u16);
            let mut entity = Entity::still(kind, AgencyId(agency), bounds.min);
            let priority = [Priority::Low, Priority::High].get(serial as usize % 13).copied();
            let name = ["Engine", "Bus", "X"]
                .get(serial as usize % 17 % 9)
                .map(|word| format!("{word} {serial}").parse().unwrap());
            let label =
                LabelParts { priority: priority.unwrap_or_default(), name, ..Default::default() };
            entity.extras.edit(|it| it.label = label.into());
            Entity { id: EntityId::new(region, serial), ..entity }
        };
        (0..20_000).map(entity).collect()
    };
    let fixture = Fixture::with(1, 1, 1, populate, |_| {});
    let history =
        History { fixture, blocks: Vec::new(), owners: Vec::new(), refusals: 0, lists: Vec::new() };
    let picture = Picture::new(Tick(0), Tick(0), View::new(history.sheet(RegionId(0)), Tick(0)));
    let filter = Filter::new(&history.fixture.world, None).unwrap();
    let ids = |all: Vec<Seen>| BTreeSet::from_iter(all.iter().map(|seen| seen.entity.id));
    for limit in [10, 1_000, 5_000, 19_000, 20_000] {
        let thinning = Thinning::of(&picture, &filter, limit);
        let mut all = picture.entities(&filter, 20_000).0;
        all.retain(|seen| thinning.keeps(&seen.entity));
        assert!(ids(all) == ids(picture.entities(&filter, limit).0), "a limit of {limit}");
    }
}

#[test]
fn a_page_that_stands_still_is_told_how_many_there_are_at_its_very_tick() {
    let dice = &mut Dice::seed_from_u64(0);
    let history = play_in(crowd_of(60, Quotas::LIFTED.motion_bytes_per_s), dice);
    let (world, screens) = (&history.fixture.world, Screens::new());
    let mut filter = Filter::new(world, None).unwrap();
    filter.area.max.x = filter.area.max.x * 3 / 4;
    let mut counts = BTreeSet::new();
    with_stalls(&history, dice, |picture, _| {
        let mut screen = screens.screen(None, filter.clone(), 1);
        screens.changes(picture, &screen, None);
        screen.stands_still = true;
        if filter.regions.iter().all(|region| picture.is_current(*region)) {
            let truth = picture.entities(&filter, 1).1;
            assert_eq!(screens.changes(picture, &screen, None).passed, Some(truth));
            counts.insert(truth);
        }
    });
    assert!(counts.len() > 3);
}
