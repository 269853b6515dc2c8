//! Watches that read regions' lists, and follow only the regions that are crowded.

use baton_client::RegionLists;

use super::{simulation::*, *};
use crate::{
    mirror::{Mirror, lists::Lists},
    watch::{WideTable, wide_snapshot},
};

fn of_lists(world: &World, tick: Tick, lists: RegionLists) -> Picture {
    Picture::new(tick, tick, []).with_lists(Lists::new(world, lists))
}

#[test]
fn wide_watchers_have_the_true_owners_whenever_nothing_is_stale_and_lack_only_those_in_stale_regions()
 {
    let mut all = Vec::new();
    for seed in 0..12 {
        // With so many, the releases that are open make some regions crowded.
        let each = [EACH, LIST_MEMBERS_MAX - 10][seed as usize % 6 / 5];
        all.extend(in_made_up_time(simulate(seed, Kind::Aircraft, each)));
    }
    assert!(all.iter().any(|it| it.exact > 10) && all.iter().any(|it| it.stale > 3));
    assert!(all.iter().any(|it| it.gone > 0), "none was lost in a stale region");
}

/// Real lists, from which every live copy is taken, as if each had been retired in the tick of its arrival.
#[test]
fn one_that_is_retired_as_it_arrives_is_gone_at_once_and_one_that_is_refused_is_not() {
    let crowd = crowd_of_kind(Kind::Aircraft, EACH, Quotas::LIFTED.motion_bytes_per_s);
    let history = play_in(crowd, &mut Dice::seed_from_u64(0));
    let (world, filter) = (&history.fixture.world, Filter::all(&history.fixture.world));
    let sheets = Vec::from_iter(world.region_ids().map(|it| history.sheet(it)));
    let (mut accepted, mut kept, mut refusals) = (0, 0, 0);
    for (at, tick) in (1..=TICKS).map(Tick).enumerate() {
        let mut whole = RegionLists::none_of(ClassChoice::all());
        for (region, sheet) in world.region_ids().zip(&sheets) {
            sheet.write().apply(&history.blocks[region.index()][at]).unwrap();
            whole.regions.insert(region, history.lists[region.index()][at].clone());
        }
        let (mut lists, mut truth) = (whole.clone(), Owners::new());
        for (region, all) in &mut lists.regions {
            for (_, list) in &mut Arc::make_mut(all).lists.classes {
                let released = list.members().iter().filter(|it| it.held_as != LIVE);
                *list = ClassList::of(released.cloned().collect());
                for Entity { id, hops, .. } in list.members().iter().map(|it| &*it.entity) {
                    match history.owners[at + 1][id] == (*region, *hops) {
                        true => _ = truth.insert(*id, (*region, *hops)),
                        false => accepted += 1,
                    }
                }
            }
        }
        // With the live copies, only a refusal needs a judge.
        for judge in of_lists(world, tick, whole).judges_wanted(&filter) {
            let mut events = history.blocks[judge.index()][..=at].iter().flat_map(|it| it.events());
            assert!(events.any(|(_, it)| matches!(it, Event::Refused { .. })), "at tick {tick}");
            refusals += 1;
        }
        let picture = of_lists(world, tick, lists);
        let judges = picture.judges_wanted(&filter);
        let stale = picture.stale(&filter).into_iter().map(|it| RegionId(it.region as u16));
        assert_eq!(Vec::from_iter(stale), judges, "each must be stale");
        let views = judges.iter().filter_map(|it| View::new(sheets[it.index()].clone(), tick));
        let picture = picture.with(views);
        assert_eq!(picture.stale(&filter), [], "at tick {tick}");
        let mut news = WideTable::new(filter.clone(), 20).news(&picture);
        // A judge's view has the live copies that its lists were made to lack.
        let live = Vec::from_iter(news.put.extract_if(.., |it| it.crossing_to.is_none()));
        for (id, owner) in owners(&live) {
            assert_eq!(owner, history.owners[at + 1][&id], "at tick {tick}");
            assert!(judges.contains(&owner.0), "at tick {tick}");
        }
        assert_eq!(owners(&news.put), truth, "at tick {tick}");
        kept += truth.len();
    }
    assert!(accepted > 50 && kept > 50 && refusals > 0, "it tried too little");
}

/// A row of ten regions, and one aircraft.
struct Row {
    world: Arc<World>,
    table: WideTable,
    lists: RegionLists,
}

impl Row {
    fn new() -> Self {
        let world = Fixture::grid(10, 1, 1).world;
        let table = WideTable::new(Filter::all(&world), world.tick_hz());
        Self { world, table, lists: RegionLists::none_of(ClassChoice::all()) }
    }

    fn picture(&self, tick: Tick) -> Picture {
        of_lists(&self.world, tick, self.lists.clone())
    }

    /// All but the stale region get to the tick, with these copies: each a region, its hops and how it is held.
    /// Returns the regions of what is put, how many are gone, and the regions of what is apart.
    fn at(
        &mut self,
        tick: u32,
        stale: Option<u16>,
        copies: &[(u16, u32, HeldAs)],
    ) -> (Vec<u16>, usize, Vec<u16>) {
        let tick = Tick(tick);
        for region in (0..10).filter(|it| Some(*it) != stale) {
            let still = Entity::still(Kind::Aircraft, AgencyId(0), Point::default());
            let own = copies.iter().filter(|it| it.0 == region).map(|&(_, hops, held_as)| {
                let entity = Entity { hops, ..still.clone() }.into();
                (
                    still.class(),
                    ClassList::of(vec![Hashed::new(ClassMember {
                        entity,
                        vehicle: None,
                        held_as,
                    })]),
                )
            });
            // Each region has judged the first release of the one before.
            let arrivals = region.checked_sub(1).map(|it| (RegionId(it), 1)).into_iter().collect();
            let lists = ClassLists { classes: own.collect(), arrivals };
            let lists = TickLists { tick, names: Hash::ZERO, lists };
            self.lists.regions.insert(RegionId(region), lists.into());
        }
        let news = self.table.news(&self.picture(tick));
        let regions = |all: Vec<Seen>| all.iter().map(|it| it.region.0).collect();
        (regions(news.put), news.gone.len(), regions(news.set_aside))
    }
}

const LIVE: HeldAs = HeldAs::Live;
const RELEASED: HeldAs = HeldAs::Released { to: RegionId(1), tick: Tick(1), number: 0 };

#[test]
fn one_that_leaves_the_lists_is_gone_whichever_region_is_stale() {
    for stale in [None, Some(9), Some(2)] {
        let mut row = Row::new();
        assert_eq!(row.at(4, None, &[(0, 0, LIVE)]), (vec![0], 0, vec![]));
        assert_eq!(row.at(8, None, &[(0, 0, LIVE)]), (vec![], 0, vec![]));
        assert_eq!(row.at(12, stale, &[]), (vec![], 1, vec![]));
        assert_eq!(row.at(16, None, &[]), (vec![], 0, vec![]));
    }
}

#[test]
fn an_open_release_of_one_that_has_arrived_and_been_retired_wants_its_judge() {
    let mut row = Row::new();
    let filter = Filter::all(&row.world);
    assert_eq!(row.at(4, None, &[(0, 0, RELEASED), (1, 1, LIVE)]), (vec![1], 0, vec![]));
    assert_eq!(row.picture(Tick(4)).stale(&filter), []);
    row.at(8, None, &[(0, 0, RELEASED)]);
    assert_eq!(row.picture(Tick(8)).judges_wanted(&filter), [RegionId(1)]);
    assert_eq!(row.picture(Tick(8)).stale(&filter), [api::Stale { region: 1, tick: Some(8) }]);
}

/// Real blocks bring the judge's verdict. The lists and the later blocks are those of a retirement on arrival.
#[test]
fn an_open_release_does_not_bring_back_one_that_has_arrived_and_been_retired() {
    let crowd = crowd_of_kind(Kind::Aircraft, EACH, Quotas::LIFTED.motion_bytes_per_s);
    let history = play_in(crowd, &mut Dice::seed_from_u64(0));
    let (world, filter) = (&history.fixture.world, Filter::all(&history.fixture.world));
    // The first release that is still open at its source when it has arrived.
    let arrival = |(at, source): (usize, RegionId)| {
        let classes = history.lists[source.index()][at].lists.classes.iter();
        let members = classes.flat_map(|(_, list)| list.members());
        members.filter(|it| it.held_as != LIVE).find_map(|it| {
            let (judge, hops) = history.owners[at + 1][&it.entity.id];
            (hops == it.entity.hops + 1).then_some((at, source, judge, it.entity.id))
        })
    };
    let mut all = (0..TICKS as usize).flat_map(|at| world.region_ids().map(move |it| (at, it)));
    let (at, source, judge, id) = all.find_map(arrival).unwrap();
    let sheet = history.sheet(judge);
    history.blocks[judge.index()][..=at].iter().for_each(|it| sheet.write().apply(it).unwrap());
    let (mut table, mut told) = (WideTable::new(filter.clone(), 20), Vec::new());
    for later in 0..3 {
        let tick = Tick((at + 1 + later) as u32);
        if later > 0 {
            let events = Vec::from_iter((later == 1).then_some(Event::Retired(id)));
            sheet.write().apply(&history.block_of(judge, tick.0, events)).unwrap();
        }
        let mut lists = RegionLists::none_of(ClassChoice::all());
        for region in world.region_ids() {
            let mut own =
                TickLists { tick, ..TickLists::clone(&history.lists[region.index()][at]) };
            for (_, list) in &mut own.lists.classes {
                let is_kept = region == source || later == 0;
                let kept = list.members().iter().filter(|it| is_kept && it.entity.id == id);
                *list = ClassList::of(kept.cloned().collect());
            }
            lists.regions.insert(region, own.into());
        }
        let picture = of_lists(world, tick, lists).with(View::new(sheet.clone(), tick));
        assert_eq!(picture.stale(&filter), []);
        let news = table.news(&picture);
        let put = news.put.iter().filter(|it| it.entity.id == id).map(|it| it.region);
        told.push((Vec::from_iter(put), news.gone.contains(&id)));
    }
    assert_eq!(told, [(vec![judge], false), (vec![], true), (vec![], false)]);
}

#[test]
fn a_stale_regions_copy_gives_way_to_a_later_one() {
    let mut row = Row::new();
    assert_eq!(row.at(4, None, &[(0, 0, LIVE)]), (vec![0], 0, vec![]));
    assert_eq!(row.at(8, Some(0), &[(1, 1, LIVE)]), (vec![1], 0, vec![]));
}

#[test]
fn a_forgery_with_more_hops_hides_no_live_entity() {
    let mut row = Row::new();
    assert_eq!(row.at(4, None, &[(0, 0, LIVE), (5, 9, LIVE)]), (vec![5], 0, vec![0]));
    assert_eq!(row.at(8, None, &[(0, 0, LIVE)]), (vec![0], 0, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_wide_snapshot_does_not_wait_for_a_neighbour_that_nothing_is_entering() {
    let parked = |_, bounds: Rect| vec![Entity::still(Kind::Aircraft, AgencyId(0), bounds.min)];
    let history = play_in(Fixture::with(2, 1, 1, parked, |_| {}), &mut Dice::seed_from_u64(0));
    let mut filter = Filter::all(&history.fixture.world);
    filter.regions.truncate(1);
    let source = Playback::new(&Arc::new(history), |region, _| u64::from(region.0) << 30);
    let all = wide_snapshot::take(&Mirror::new(source), &filter, Tick(10), TIMEOUT).await;
    assert_eq!(all.unwrap().unwrap().len(), 1);
}
