//! A truck leaves for a region that the gateway cannot hear. What are readers shown of it?

use std::ops::Range;

use super::*;

const TRUCK: EntityId = EntityId(0);
const HOME: RegionId = RegionId(0);
const UNHEARD: RegionId = RegionId(1);
const THIRD: RegionId = RegionId(2);
const FOURTH: RegionId = RegionId(3);
const END: u32 = 30;

fn parked(bounds: Rect) -> Entity {
    Entity::still(Kind::Vehicle, AgencyId(0), bounds.min)
}

struct Story {
    /// It gives the world, and certificates for the blocks.
    history: History,
    events: Vec<(u32, RegionId, Event)>,
    hops: u32,
    /// The ticks in which the truck's home is not heard either.
    home_stalls: Range<u32>,
    third_stalls: Range<u32>,
    /// The tick until which the third region is loading.
    third_joins: u32,
}

impl Story {
    fn new() -> Self {
        let populate = |region, bounds| Vec::from_iter((region == HOME).then(|| parked(bounds)));
        let fixture = Fixture::with(2, 2, 1, populate, |_| {});
        let history = play_in(fixture, &mut Dice::seed_from_u64(0));
        let (events, hops, home_stalls, third_stalls) = Default::default();
        Self { history, events, hops, home_stalls, third_stalls, third_joins: 1 }
    }

    /// The truck is released at `tick`, and arrives at the next. The source never has the verdict.
    fn send(mut self, tick: u32, from: RegionId, to: RegionId) -> Self {
        self.hops += 1;
        let bounds = self.history.fixture.world.region(to).bounds;
        let entity = Box::new(Entity { id: TRUCK, hops: self.hops, ..parked(bounds) });
        let (reached, motion) = (Tick(tick), entity.motion);
        self.events.extend([
            (tick, from, Event::Released { to, number: 0, id: TRUCK, reached, motion }),
            (tick + 1, to, Event::Arrived { from, number: 0, entity, riders: Vec::new() }),
        ]);
        self
    }

    /// The same, and the source has the verdict two ticks later.
    fn drive(self, tick: u32, from: RegionId, to: RegionId) -> Self {
        let settled = Event::Settled { to, number: 0, id: TRUCK, verdict: Verdict::Accept };
        self.send(tick, from, to).and(tick + 3, from, settled)
    }

    fn and(mut self, tick: u32, region: RegionId, event: Event) -> Self {
        self.events.push((tick, region, event));
        self
    }

    fn filter(&self, regions: &[RegionId]) -> Filter {
        let regions = regions.iter().map(|region| region.0.into()).collect();
        let given = api::Filter { regions, ..api::Filter::default() };
        Filter::new(&self.history.fixture.world, Some(given)).unwrap()
    }

    fn block(&self, region: RegionId, tick: u32) -> Arc<VerifiedBlock> {
        let events = self.events.iter().filter(|it| (it.0, it.1) == (tick, region));
        self.history.block_of(region, tick, events.map(|it| it.2.clone()).collect())
    }

    fn deliver(&self, region: RegionId, tick: u32) -> Delivery {
        let joins = if region == THIRD { self.third_joins } else { 1 };
        let load = || {
            let sheet = self.history.sheet(region);
            for tick in 1..joins {
                sheet.write().apply(&self.block(region, tick)).unwrap();
            }
            sheet
        };
        let stalls = if region == THIRD { &self.third_stalls } else { &self.home_stalls };
        let is_silent = region == UNHEARD || (region != FOURTH && stalls.contains(&tick));
        let blocks = (1..=tick).filter(|_| !is_silent).map(|tick| self.block(region, tick));
        Delivery { region, sheet: (tick == joins).then(load), blocks: blocks.collect() }
    }

    /// Plays it to a picture of these regions. Also gives the last tick at which a watcher of them, or
    /// a reader of the picture, has the truck.
    fn play(&self, regions: &[RegionId]) -> (Picture, u32) {
        self.play_for(&self.filter(regions))
    }

    fn play_for(&self, filter @ Filter { regions, .. }: &Filter) -> (Picture, u32) {
        let mut table = Table::new(&self.history.fixture.world, filter.clone());
        let (mut stage, mut is_in_table, mut last_shown) = (Stage::default(), false, 0);
        for tick in 1..=END {
            let deliveries = regions.iter().map(|region| self.deliver(*region, tick)).collect();
            let picture = stage.advance(tick, deliveries);
            let (put, gone) = table.take(&picture);
            is_in_table = (is_in_table || !put.is_empty()) && gone.is_empty();
            if is_in_table || picture.entities(filter, 10).1 > 0 {
                last_shown = tick;
            }
        }
        (stage.advance(END, Vec::new()), last_shown)
    }

    fn last_shown(&self, regions: &[RegionId]) -> u32 {
        self.play(regions).1
    }
}

fn retired_in_the_third(story: Story) -> Story {
    story.drive(10, UNHEARD, THIRD).and(15, THIRD, Event::Retired(TRUCK))
}

#[test]
fn one_that_returns_from_a_stale_region_is_gone_when_it_is_retired() {
    let story = Story::new().drive(5, HOME, UNHEARD).drive(10, UNHEARD, HOME);
    assert_eq!(story.and(15, HOME, Event::Retired(TRUCK)).last_shown(&[HOME, UNHEARD]), 14);
}

#[test]
fn one_that_passes_through_a_stale_region_is_gone_when_it_leaves_the_picture() {
    let story = Story::new().drive(5, HOME, UNHEARD).drive(10, UNHEARD, THIRD);
    assert_eq!(story.drive(15, THIRD, FOURTH).last_shown(&[HOME, UNHEARD, THIRD]), 17);
}

#[test]
fn a_release_that_is_still_open_does_not_undo_a_retirement() {
    let story = retired_in_the_third(Story::new().send(5, HOME, UNHEARD));
    assert_eq!(story.last_shown(&[HOME, UNHEARD, THIRD]), 14);
    assert_eq!(story.last_shown(&[HOME, THIRD]), 14);
}

#[test]
fn a_retirement_counts_though_it_is_heard_of_before_the_release_or_in_a_load() {
    let story = || retired_in_the_third(Story::new().drive(5, HOME, UNHEARD));
    for story in [Story { home_stalls: 3..20, ..story() }, Story { third_joins: 20, ..story() }] {
        assert_eq!(story.last_shown(&[HOME, UNHEARD, THIRD]), 19);
    }
}

#[test]
fn a_later_release_counts_though_it_is_settled_before_the_earlier_is_heard_of() {
    let story = Story::new().drive(5, HOME, UNHEARD).drive(10, UNHEARD, THIRD);
    let story = Story { home_stalls: 3..25, ..story.drive(15, THIRD, FOURTH) };
    assert_eq!(story.last_shown(&[HOME, UNHEARD, THIRD]), 24);
}

impl Story {
    /// The truck's region at the end, and where it is crossing to, for a watcher who is told of every
    /// `every`th tick. Home catches up in two steps, and the first takes it to tick 4.
    fn left_in_table(
        &self,
        regions: &[RegionId],
        every: u32,
    ) -> Option<(RegionId, Option<RegionId>)> {
        let mut table = Table::new(&self.history.fixture.world, self.filter(regions));
        let (mut stage, mut shown) = (Stage::default(), None);
        for tick in 1..=END {
            let is_replaying = |region| region == HOME && tick + 1 == self.home_stalls.end;
            let deliver = |region: &RegionId| match is_replaying(*region) {
                true => Delivery {
                    blocks: vec![self.block(HOME, 3), self.block(HOME, 4)],
                    ..self.deliver(HOME, tick)
                },
                false => self.deliver(*region, tick),
            };
            let picture = stage.advance(tick, regions.iter().map(deliver).collect());
            table.note(&picture);
            if (tick - 1) % every == 0 {
                let (put, gone) = table.take(&picture);
                let put = put.first().map(|seen| (seen.region, seen.crossing_to));
                shown = put.or(shown).filter(|_| gone.is_empty());
            }
        }
        shown
    }
}

#[test]
fn one_that_has_left_the_watch_is_gone_though_its_regions_go_stale_in_turn() {
    // The name makes home put the truck back as it catches up.
    for (every, is_named) in [(1, false), (1, true), (14, false), (14, true)] {
        let story = if is_named { Story::new().named(4, "Engine") } else { Story::new() };
        let story = story.drive(5, HOME, THIRD).drive(10, THIRD, FOURTH);
        let story = Story { home_stalls: 3..25, third_stalls: 20..99, ..story };
        assert_eq!(story.left_in_table(&[HOME, THIRD], every), None, "{every}, {is_named}");
    }
}

#[test]
fn one_whose_trail_ends_in_a_region_that_joined_late_is_kept_as_it_left_and_not_as_free() {
    for every in [1, 14] {
        let story = Story::new().drive(5, HOME, THIRD).drive(10, THIRD, UNHEARD);
        let story = Story { home_stalls: 3..25, third_joins: 20, ..story };
        assert_eq!(story.left_in_table(&[HOME, UNHEARD, THIRD], every), Some((HOME, Some(THIRD))));
    }
}

#[test]
fn a_watch_says_which_it_keeps_only_in_case() {
    let story = Story::new().drive(5, HOME, THIRD).drive(10, THIRD, UNHEARD);
    let story = Story { home_stalls: 3..25, third_joins: 20, ..story };
    let regions = [HOME, UNHEARD, THIRD];
    let mut table = Table::new(&story.history.fixture.world, story.filter(&regions));
    let mut stage = Stage::default();
    for tick in 1..=END {
        let picture = stage.advance(tick, regions.map(|it| story.deliver(it, tick)).into());
        let expected = Vec::from_iter((tick >= 25).then_some(TRUCK));
        assert_eq!(table.news(&picture).uncertain, expected, "at tick {tick}");
    }
}

#[test]
fn a_region_that_has_loaded_late_raises_a_doubt_only_about_its_neighbours() {
    let history = play_in(Fixture::grid(3, 1, 1), &mut Dice::seed_from_u64(0));
    let world = &history.fixture.world;
    let mut mirror = baton_client::Mirror::new(world, history.genesis(HOME));
    mirror.apply(&history.blocks[0][0]).unwrap();
    let departures = crate::mirror::departures::Departures::new(world, &mirror, Vec::new());
    assert_eq!([1, 2].map(|to| departures.has_all(RegionId(to), Tick(0))), [false, true]);
}

#[test]
fn one_that_left_for_a_region_with_no_view_before_the_watch_began_is_not_gone() {
    let story = Story { home_stalls: 3..25, ..Story::new().drive(5, HOME, THIRD) };
    let mut table = Table::new(&story.history.fixture.world, story.filter(&[HOME, THIRD]));
    let mut stage = Stage::default();

    let (put, _) = table.take(&stage.advance(20, vec![story.deliver(HOME, 1)]));
    assert_eq!(put.len(), 1, "home is stale, and still has the truck");
    for tick in 21..=END {
        let (_, gone) = table.take(&stage.advance(tick, vec![story.deliver(HOME, tick)]));
        assert_eq!(gone, [], "at tick {tick}");
    }
}

/// Colluders in the fourth region forge the truck's id, and retire it at tick 10.
fn forged() -> Story {
    let story = Story::new();
    let bounds = story.history.fixture.world.region(FOURTH).bounds;
    let forgery = Box::new(Entity { id: TRUCK, hops: 7, ..parked(bounds) });
    story.and(2, FOURTH, Event::Spawned(forgery)).and(10, FOURTH, Event::Retired(TRUCK))
}

#[test]
fn a_forgerys_retirement_hides_no_release_that_is_later_or_is_known_to_be_waiting() {
    assert_eq!(forged().drive(15, HOME, UNHEARD).last_shown(&[HOME, UNHEARD, FOURTH]), END);

    let mut waiting = forged().send(5, HOME, THIRD);
    waiting.events.retain(|(_, region, _)| *region != THIRD);
    assert_eq!(waiting.last_shown(&[HOME, THIRD, FOURTH]), END);
}

#[test]
fn a_forgerys_retirement_hides_nothing_from_a_reader_of_other_regions() {
    let story = forged().send(5, HOME, UNHEARD);
    for pictured in [&[HOME, UNHEARD, FOURTH][..], &[HOME, FOURTH]] {
        let (shared, _) = story.play(pictured);
        for read in [&[HOME, UNHEARD][..], &[HOME]] {
            assert_eq!(shared.entities(&story.filter(read), 10).1, 1, "{read:?} of {pictured:?}");
        }
    }
}

/// The unheard region alone knows which of the two it was. So the picture goes by the colluders' word only
/// for a reader that asks for their region.
#[test]
fn a_forgerys_retirement_looks_like_that_of_an_entity_which_came_through_an_unheard_region() {
    let honest = Story::new().drive(5, HOME, UNHEARD).drive(7, UNHEARD, FOURTH);
    let honest = honest.and(10, FOURTH, Event::Retired(TRUCK));
    let story = forged().send(5, HOME, UNHEARD);
    assert_eq!([&story, &honest].map(|it| it.last_shown(&[HOME, UNHEARD, FOURTH])), [9, 9]);
    assert_eq!(story.last_shown(&[HOME, UNHEARD]), END);
}

#[test]
fn one_that_has_left_for_a_stale_region_is_shown_only_to_its_readers_and_as_stale() {
    let story = Story::new().drive(5, HOME, UNHEARD);
    let (shared, _) = story.play(&[HOME, UNHEARD]);
    let ticks_shown = |regions: &[RegionId]| {
        Vec::from_iter(shared.entities(&story.filter(regions), 10).0.iter().map(|seen| seen.tick))
    };
    assert_eq!(ticks_shown(&[HOME]), []);
    assert!(matches!(ticks_shown(&[HOME, UNHEARD])[..], [tick] if tick < Tick(8)));
}

#[test]
fn a_watcher_is_told_of_a_change_between_a_refusal_and_a_new_release_in_the_same_tick() {
    let story = Story::new();
    let world = story.history.fixture.world.clone();
    let (id, to, verdict) = (TRUCK, THIRD, Verdict::Refuse(Refusal::Full));
    let named =
        Entity { id, attributes: b"Engine"[..].into(), ..parked(world.region(HOME).bounds) };
    let motion = named.motion;
    let released = |number, tick| Event::Released { to, number, id, reached: Tick(tick), motion };
    let story = story
        .and(5, HOME, released(0, 5))
        .and(10, HOME, Event::Settled { to, number: 0, id, verdict })
        .and(10, HOME, Event::Changed(named.clone().into()))
        .and(10, HOME, released(1, 10));
    let (mut stage, mut table) = (Stage::default(), Table::new(&world, story.filter(&[HOME])));
    let mut told_at = |tick| table.take(&stage.advance(tick, vec![story.deliver(HOME, tick)])).0;
    (1..10).for_each(|tick| drop(told_at(tick)));
    let told = told_at(10).into_iter().map(|it| (it.crossing_to, it.entity.attributes.clone()));
    assert_eq!(Vec::from_iter(told), [(Some(to), named.attributes)]);
}

impl Story {
    /// From this tick on, the truck has this name at its home. It has none wherever it arrives.
    fn named(self, tick: u32, name: &str) -> Self {
        let bounds = self.history.fixture.world.region(HOME).bounds;
        let truck = Entity { attributes: name.as_bytes().into(), ..parked(bounds) };
        self.and(tick, HOME, Event::Changed(truck.into()))
    }

    fn last_shown_as(&self, name: &str) -> u32 {
        let given = api::Filter { names: vec![name.into()], ..api::Filter::default() };
        self.play_for(&Filter::new(&self.history.fixture.world, Some(given)).unwrap()).1
    }
}

#[test]
fn one_that_is_relabelled_as_it_leaves_is_gone_from_a_watch_of_its_old_label() {
    for to in [UNHEARD, THIRD] {
        let story = Story::new().named(2, "Available").named(5, "Busy").send(5, HOME, to);
        assert_eq!(story.last_shown_as("Available"), 4, "bound for {to}");
    }
}

#[test]
fn one_that_is_relabelled_in_a_stale_region_is_gone_once_it_has_come_out() {
    let story = Story::new().named(2, "Available").send(5, HOME, UNHEARD).send(10, UNHEARD, THIRD);
    assert_eq!(story.last_shown_as("Available"), 10);
    assert_eq!(Story { third_joins: 20, ..story }.last_shown_as("Available"), 19);
}
