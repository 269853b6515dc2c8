//! Watches that read regions' lists, and follow only the regions that are crowded.

use baton_client::RegionLists;

use super::{simulation::simulate, *};
use crate::watch::{Copies, WideTable};

#[test]
fn wide_watchers_have_the_true_owners_whenever_nothing_is_stale_and_lose_nobody_meanwhile() {
    let mut all = Vec::new();
    for seed in 0..12 {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).max_blocking_threads(1);
        // With so many, the releases that are open make some regions crowded.
        let each = [EACH, LIST_MEMBERS_MAX - 10][seed as usize % 6 / 5];
        all.extend(runtime.build().unwrap().block_on(simulate(seed, Kind::Aircraft, each)));
    }
    assert!(all.iter().any(|it| it.exact > 10) && all.iter().any(|it| it.stale > 3));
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
        let unjudged =
            |lists| Copies { lists, picture: Picture::new(tick, tick, []), judges: [].into() };
        // With the live copies, only a refusal needs a judge.
        for judge in unjudged(whole).doubts(&filter) {
            let mut events = history.blocks[judge.index()][..=at].iter().flat_map(|it| it.events());
            assert!(events.any(|(_, it)| matches!(it, Event::Refused { .. })), "at tick {tick}");
            refusals += 1;
        }
        let mut copies = unjudged(lists);
        copies.judges = copies.doubts(&filter);
        assert!(copies.judges.iter().all(|it| copies.heard_to(*it).is_none()), "it must be stale");
        let views = copies.judges.iter().map(|it| View::new(sheets[it.index()].clone(), tick));
        copies.picture = Picture::new(tick, tick, views.flatten());
        let news = WideTable::new(world.clone(), filter.clone()).news(&copies);
        assert_eq!(owners(&news.put), truth, "at tick {tick}");
        kept += truth.len();
    }
    assert!(accepted > 50 && kept > 50 && refusals > 0, "it tried too little");
}

/// A row of ten regions, and one aircraft.
struct Row {
    table: WideTable,
    lists: RegionLists,
}

impl Row {
    fn new() -> Self {
        let world = Fixture::grid(10, 1, 1).world;
        let table = WideTable::new(world.clone(), Filter::all(&world));
        Self { table, lists: RegionLists::none_of(ClassChoice::all()) }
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
            let lists = ClassLists { classes: own.collect(), ..Default::default() };
            let lists = TickLists { tick, names: Hash::ZERO, lists };
            self.lists.regions.insert(RegionId(region), lists.into());
        }
        let picture = Picture::new(tick, tick, []);
        let (lists, judges) = (self.lists.clone(), Default::default());
        let news = self.table.news(&Copies { lists, picture, judges });
        let regions = |all: Vec<Seen>| all.iter().map(|it| it.region.0).collect();
        (regions(news.put), news.gone.len(), regions(news.set_aside))
    }
}

const LIVE: HeldAs = HeldAs::Live;
const RELEASED: HeldAs = HeldAs::Released { to: RegionId(1), tick: Tick(1), number: 0 };

#[test]
fn one_that_vanishes_is_kept_only_while_it_could_be_in_a_stale_region() {
    for (stale, gone) in [(None, 1), (Some(9), 1), (Some(2), 0)] {
        let mut row = Row::new();
        assert_eq!(row.at(4, None, &[(0, 0, LIVE)]), (vec![0], 0, vec![]));
        assert_eq!(row.at(8, None, &[(0, 0, LIVE)]), (vec![], 0, vec![]));
        assert_eq!(row.at(12, stale, &[]), (vec![], gone, vec![]));
        assert_eq!(row.at(16, None, &[]), (vec![], 1 - gone, vec![]));
    }
}

#[test]
fn an_open_release_does_not_bring_back_one_that_has_arrived_and_been_retired() {
    let mut row = Row::new();
    assert_eq!(row.at(4, None, &[(0, 0, RELEASED), (1, 1, LIVE)]), (vec![1], 0, vec![]));
    assert_eq!(row.at(8, None, &[(0, 0, RELEASED)]), (vec![], 1, vec![]));
    assert_eq!(row.at(12, None, &[(0, 0, RELEASED)]), (vec![], 0, vec![]));
}

#[test]
fn a_forgery_with_more_hops_hides_no_live_entity() {
    let mut row = Row::new();
    assert_eq!(row.at(4, None, &[(0, 0, LIVE), (5, 9, LIVE)]), (vec![5], 0, vec![0]));
    assert_eq!(row.at(8, None, &[(0, 0, LIVE)]), (vec![0], 0, vec![]));
}
