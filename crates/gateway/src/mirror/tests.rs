//! Real regions with slow borders, seen through a picture whose regions stall at random.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use baton_client::{VerifiedBlock, VerifiedCheckpoint};
use baton_protocol::{testing::Fixture, *};
use baton_region::{Region, Rules, StandardRules};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng as Dice;

use stage::{Delivery, Playback, Stage};

use super::{At, Picture, View, sample::Sample};
use crate::{api, filter::Filter, seen::Seen, watch::Table};

mod densities;
mod departures;
mod feeds;
mod memory;
mod runs;
mod samples;
mod screens;
mod sharing;
mod simulation;
mod stage;
mod truths;
mod waits;
mod wide;

const TICKS: u32 = 300;
const EACH: usize = 12;

/// Each entity's owner and hops.
type Owners = BTreeMap<EntityId, (RegionId, u32)>;

struct History {
    fixture: Fixture,
    /// By region, then by tick from 1.
    blocks: Vec<Vec<Arc<VerifiedBlock>>>,
    /// By tick from 0, and by H6 alone: an entity is where it last arrived.
    owners: Vec<Owners>,
    refusals: usize,
    /// By region, then by tick from 1.
    lists: Vec<Vec<Arc<TickLists>>>,
}

/// Fast wanderers, and a quota that they often fill, so that some are refused.
fn crowd_of(each: usize, motion_bytes_per_s: u32) -> Fixture {
    crowd_of_kind(Kind::Vehicle, each, motion_bytes_per_s)
}

fn crowd_of_kind(kind: Kind, each: usize, motion_bytes_per_s: u32) -> Fixture {
    let populate = |region, bounds: Rect| {
        let wanderer = |serial| {
            let entity = Entity {
                id: EntityId::new(region, serial),
                speed: 200_000,
                plan: Plan::Wander { turn_ticks: 6 },
                ..Entity::still(kind, AgencyId(0), bounds.min)
            };
            StandardRules::set_off(entity, Tick(0), 20)
        };
        (0..each as u32).map(wanderer).collect()
    };
    Fixture::with(2, 2, 1, populate, |charter| {
        (charter.agencies[0].quotas.entities_max, charter.limits.open_ticks) = (each as u32, 10);
        charter.agencies[0].quotas.motion_bytes_per_s = motion_bytes_per_s;
    })
}

fn play(dice: &mut Dice) -> History {
    play_in(crowd_of(EACH, Quotas::LIFTED.motion_bytes_per_s), dice)
}

fn play_in(fixture: Fixture, dice: &mut Dice) -> History {
    play_with(fixture, dice, |_, _, _| false, |_, _, _| Vec::new())
}

/// `is_cut` says whether nothing gets from one region to another in a tick. `orders` gives a region's for a tick, and
/// is told the owners before it.
fn play_with(
    fixture: Fixture,
    dice: &mut Dice,
    is_cut: impl Fn(RegionId, RegionId, Tick) -> bool,
    mut orders: impl FnMut(RegionId, Tick, &Owners) -> Vec<Order>,
) -> History {
    let world = fixture.world.clone();
    let rules: Arc<dyn Rules> = Arc::new(StandardRules);
    let restore = |id: RegionId| {
        Region::restore(world.clone(), rules.clone(), id, &fixture.genesis[id.index()]).unwrap()
    };
    let mut regions = Vec::from_iter(world.region_ids().map(restore));
    let born = |region: RegionId| {
        let genesis: Checkpoint = decode(&fixture.genesis[region.index()]).unwrap();
        genesis.residents.into_iter().map(move |it| (it.entity.id, (region, 0)))
    };
    let mut owners = vec![Owners::from_iter(world.region_ids().flat_map(born))];
    let (mut blocks, mut refusals) = (vec![Vec::new(); regions.len()], 0);
    let (mut verifier, mut lists) = (Verifier::new(world.clone()), vec![Vec::new(); regions.len()]);
    let (mut borders, mut numbers) = (BTreeMap::<_, VecDeque<Hashed<Batch>>>::new(), 0);

    for tick in (1..=TICKS).map(Tick) {
        let mut now = owners[owners.len() - 1].clone();
        for region in &mut regions {
            let (here, mut inputs) = (region.id(), TickInputs::default());
            for from in world.neighbours(here).iter().filter(|_| dice.random_bool(0.3)) {
                let stream = borders.entry((*from, here)).or_default();
                let is_due = |it: &mut Hashed<Batch>| it.tick < tick && !is_cut(*from, here, tick);
                while let Some(batch) = stream.pop_front_if(is_due) {
                    inputs.batches.push((*from, batch));
                }
            }
            for order in orders(here, tick, &owners[owners.len() - 1]) {
                numbers += 1;
                let (valid_from, valid_until) = (tick, tick.plus(4));
                let list =
                    vec![Command { number: numbers, after: None, valid_from, valid_until, order }];
                let (agency, client) = (AgencyId(0), ClientId(0));
                let commands = Commands { region: here, agency, client, tick, list };
                inputs.commands.push(Hashed::new(commands));
            }
            let inputs = Inputs { ticks: vec![inputs], rejoins: Vec::new(), amending: None };
            let staged = region.stage(Seat(0), &inputs).unwrap();
            for (to, _, batches) in region.commit().sent {
                borders.entry((here, to)).or_default().extend(batches);
            }
            let commit = Arc::new(fixture.certify(Header::clone(&staged.header)));
            lists[here.index()].extend(lists_of(region, &commit, &mut verifier));
            let block = CertifiedBlock { commit, changes: staged.changes };
            let ticks = block.ticks().unwrap();
            let block = VerifiedBlock { certified: verifier.block(block).unwrap(), ticks };
            for (_, event) in block.events() {
                match event {
                    Event::Arrived { entity, .. } => _ = now.insert(entity.id, (here, entity.hops)),
                    Event::Retired(id) => _ = now.remove(id),
                    _ => {}
                }
                refusals += usize::from(matches!(event, Event::Refused { .. }));
            }
            blocks[here.index()].push(Arc::new(block));
        }
        owners.push(now);
    }
    History { fixture, blocks, owners, refusals, lists }
}

/// As a reader gets them, after the block that the region has just committed.
fn lists_of(
    region: &Region,
    commit: &Arc<Commit>,
    verifier: &mut Verifier,
) -> Option<Arc<TickLists>> {
    let lookup = IndexLookup::Lists { tick: Tick::NEVER, classes: ClassChoice::all(), known: None };
    let mut indexes = baton_region::Indexes::default();
    indexes.keep(commit, region.index());
    match verifier.excerpt((&lookup, None), &indexes.excerpt(&lookup)?).unwrap().into_inner() {
        IndexAnswer::Lists(lists) => Some(lists.into()),
        other => panic!("{other:?}"),
    }
}

fn owners(seen: &[Seen]) -> Owners {
    let owners =
        Owners::from_iter(seen.iter().map(|it| (it.entity.id, (it.region, it.entity.hops))));
    assert_eq!(owners.len(), seen.len(), "an entity is shown twice");
    owners
}

/// Calls `check` after each tick, with the picture and the watcher's table. Region 0 is still loading
/// until the tick `joins`.
fn watch(
    history: &History,
    filter: &Filter,
    joins: u32,
    dice: &mut Dice,
    mut check: impl FnMut(&Picture, &Owners),
) {
    let History { fixture: Fixture { world, .. }, blocks, .. } = history;
    let (mut stage, mut changes) = (Stage::default(), Table::new(world, filter.clone()));
    let (mut table, mut heard_to) = (Owners::new(), vec![0; blocks.len()]);
    for tick in 0..=TICKS {
        let deliver = |region: &RegionId| {
            let joins = if *region == RegionId(0) { joins } else { 0 };
            if tick < joins {
                return Delivery { region: *region, sheet: None, blocks: Vec::new() };
            }
            let from = heard_to[region.index()];
            // Each has trouble for some of the time, and then only now and then catches up a bit.
            let is_troubled = tick % 100 > 40 && (tick / 20 + u32::from(region.0)) % 3 > 0;
            let to = if is_troubled { (from + dice.random_range(0..2)).min(tick) } else { tick };
            heard_to[region.index()] = to;
            let blocks = blocks[region.index()][from as usize..to as usize].to_vec();
            let load = || {
                let sheet = history.sheet(*region);
                blocks.iter().for_each(|block| sheet.write().apply(block).unwrap());
                sheet
            };
            Delivery { region: *region, sheet: (tick == joins).then(load), blocks }
        };
        let deliveries = filter.regions.iter().map(deliver).collect();
        let picture = stage.advance(tick, deliveries);
        let (put, gone) = changes.take(&picture);
        table.extend(owners(&put));
        gone.iter().for_each(|id| assert!(table.remove(id).is_some()));
        assert!(changes.doubles(&picture).is_empty(), "an honest world has no second copy");
        check(&picture, &table);
    }
}

#[test]
fn everyone_is_shown_once_however_regions_stall_and_under_their_owner_when_none_does() {
    for seed in 0..12 {
        let dice = &mut Dice::seed_from_u64(seed);
        let history = play(dice);
        let filter = Filter::new(&history.fixture.world, None).unwrap();
        let (mut level, mut uneven) = (0, 0);
        watch(&history, &filter, 0, dice, |picture, table| {
            let (truth, tick) = (&history.owners[picture.tick().0 as usize], picture.tick());
            assert!(table.keys().eq(truth.keys()), "seed {seed}, tick {tick}: someone is missing");
            assert_eq!(
                owners(&picture.entities(&filter, 1_000).0),
                *table,
                "seed {seed}, tick {tick}"
            );
            let few = owners(&picture.entities(&filter, 5).0);
            assert!(few.iter().all(|(id, owner)| table[id] == *owner), "seed {seed}, tick {tick}");
            if picture.behind(&filter.regions).is_empty() {
                assert_eq!(table, truth, "seed {seed}, tick {tick}");
                level += 1;
            } else {
                uneven += usize::from(table != truth);
            }
        });
        assert!(level > 50 && uneven > 50 && history.refusals > 0, "seed {seed} tried too little");
    }
}

#[test]
fn nobody_is_gone_for_crossing_into_a_region_that_is_still_loading() {
    for seed in 0..12 {
        let dice = &mut Dice::seed_from_u64(seed);
        let history = play(dice);
        let filter = Filter::new(&history.fixture.world, None).unwrap();
        let mut before = Owners::new();
        watch(&history, &filter, 130 + 6 * seed as u32, dice, |picture, table| {
            let (truth, tick) = (&history.owners[picture.tick().0 as usize], picture.tick());
            let gone = before.keys().find(|id| !table.contains_key(id));
            assert_eq!(gone, None, "seed {seed}, tick {tick}");
            if picture.behind(&filter.regions).is_empty() {
                assert_eq!(table, truth, "seed {seed}, tick {tick}");
            }
            before = table.clone();
        });
        assert_eq!(before.len(), 4 * EACH);
    }
}

/// Histories, each with an area: parts of all four regions, then of only the southern two.
fn areas() -> impl Iterator<Item = (u64, Dice, History, Filter)> {
    let place = |x, y| Some(api::Place { x_m: Some(x), y_m: Some(y), lon: None, lat: None });
    (0..8).zip([150.0, 100.0].into_iter().cycle()).map(move |(seed, north)| {
        let mut dice = Dice::seed_from_u64(seed);
        let history = play(&mut dice);
        let area =
            Some(api::Area { south_west: place(40.0, 40.0), north_east: place(160.0, north) });
        let given = api::Filter { area, ..api::Filter::default() };
        let filter = Filter::new(&history.fixture.world, Some(given)).unwrap();
        (seed, dice, history, filter)
    })
}

#[test]
fn an_old_copy_never_stands_for_one_that_has_walked_into_the_area() {
    for (seed, mut dice, history, filter) in areas() {
        let mut checked = 0;
        watch(&history, &filter, 0, &mut dice, |picture, table| {
            let (truth, tick) = (&history.owners[picture.tick().0 as usize], picture.tick());
            let current = picture.views(&filter).filter(|view| view.tick() == tick);
            for Seen { entity, .. } in current.flat_map(|view| view.live(&filter)) {
                assert_eq!(
                    table.get(&entity.id),
                    truth.get(&entity.id),
                    "seed {seed}, tick {tick}"
                );
                checked += usize::from(!picture.behind(&filter.regions).is_empty());
            }
        });
        assert!(checked > 50, "seed {seed} tried too little");
    }
}

#[test]
fn a_watch_of_an_area_is_exact_whenever_it_can_be_resumed() {
    for (seed, mut dice, history, filter) in areas() {
        let dice = &mut dice;
        let mut shown = 0;
        watch(&history, &filter, 0, dice, |picture, table| {
            if picture.behind(&filter.regions).is_empty() {
                let tick = picture.tick();
                assert_eq!(
                    owners(&picture.entities(&filter, 1_000).0),
                    *table,
                    "seed {seed}, tick {tick}"
                );
                shown += table.len();
            }
        });
        assert!(shown > 100, "seed {seed} tried too little");
    }
}

#[test]
fn a_watcher_is_told_when_an_entity_stops_for_lack_of_budget() {
    let history = play_in(crowd_of(EACH, 500), &mut Dice::seed_from_u64(0));
    let everyone = Filter::new(&history.fixture.world, None).unwrap();
    let (sheet, mut stops) = (history.sheet(RegionId(0)), 0);
    let newest = || View::new(sheet.clone(), Tick::NEVER).unwrap();
    for block in &history.blocks[0] {
        let (before, mut named) = (newest(), Vec::new());
        sheet.write().apply(block).unwrap();
        let view = newest();
        assert!(view.changes_since(before.tick(), &everyone, |change| named.push(change.id)));
        for (id, velocity) in before.live(&everyone).map(|seen| (seen.entity.id, seen.velocity)) {
            let Some(seen) = view.get(id).filter(|seen| seen.velocity != velocity) else {
                continue;
            };
            assert!(named.contains(&id), "{id} changed its velocity at tick {}", view.tick());
            stops += usize::from(seen.entity.motion.until == view.tick());
        }
    }
    assert!(stops > 5, "only {stops} stopped");
}

/// A watcher moves each entity on at the velocity that it was last told.
#[test]
fn a_watcher_follows_a_release_to_the_border_and_is_told_if_it_must_stop_there() {
    let history = play(&mut Dice::seed_from_u64(0));
    let History { fixture: Fixture { world, .. }, blocks, .. } = &history;
    let filter = Filter::new(world, None).unwrap();
    let (mut stage, mut changes) = (Stage::default(), Table::new(world, filter.clone()));
    let (mut told, mut ahead, mut stopped) = (BTreeMap::new(), 0, 0);
    for tick in (1..=TICKS).map(Tick) {
        let deliver = |region: RegionId| {
            let sheet = (tick == Tick(1)).then(|| history.sheet(region));
            let block = blocks[region.index()][tick.0 as usize - 1].clone();
            Delivery { region, sheet, blocks: vec![block] }
        };
        let picture = stage.advance(tick.0, world.region_ids().map(deliver).collect());
        for Seen { entity, position: from, velocity, .. } in changes.take(&picture).0 {
            told.insert(entity.id, Motion { velocity, ..Motion::still(from, tick) });
        }
        for seen @ &Seen { ref entity, position, .. } in &picture.entities(&filter, 1_000).0 {
            let (bounds, reckoned) =
                (world.region(seen.region).bounds, told[&entity.id].position(tick, 20));
            let error = position.x.abs_diff(reckoned.x).max(position.y.abs_diff(reckoned.y));
            assert!(
                error <= 1 && bounds.contains(position),
                "{seen:?} is reckoned at {reckoned:?}"
            );
            let on_its_path = entity.motion.position(tick, 20);
            if seen.crossing_to.is_some() && bounds.contains(on_its_path) {
                assert_eq!((position, seen.velocity), (on_its_path, entity.motion.velocity));
                ahead += 1;
            } else if seen.crossing_to.is_some() {
                let is_at_border = bounds.min.x == position.x
                    || bounds.min.y == position.y
                    || !bounds.contains(Point { x: position.x + 1, y: position.y + 1 });
                assert!(is_at_border && seen.velocity == Velocity::default(), "{seen:?}");
                stopped += 1;
            }
        }
    }
    assert!(ahead > 50 && stopped > 50, "only {ahead} ahead and {stopped} stopped");
}

/// A forgery of an entity of `home` comes to `forger` at tick 5, and is retired at tick 10. Gives the
/// regions that a watcher is shown for their id at each tick from 1 to 14, the table's first.
fn watch_a_forgery(
    [home, forger]: [RegionId; 2],
    is_heard: impl Fn(RegionId, u32) -> bool,
) -> Vec<Vec<RegionId>> {
    let parked = |_, bounds: Rect| vec![Entity::still(Kind::Vehicle, AgencyId(0), bounds.min)];
    let fixture = Fixture::with(2, 1, 1, parked, |_| {});
    let (world, id) = (&fixture.world, EntityId(u64::from(home.0) << 32));
    let forgery = Entity { hops: 7, ..parked(forger, world.region(forger).bounds).remove(0) };
    let events = |region, tick| match (region == forger, tick) {
        (true, 5) => {
            let entity = Box::new(Entity { id, ..forgery.clone() });
            vec![Event::Arrived { from: home, number: 0, entity, riders: Vec::new() }]
        }
        (true, 10) => vec![Event::Retired(id)],
        _ => Vec::new(),
    };
    let history = play_in(Fixture::with(2, 1, 1, parked, |_| {}), &mut Dice::seed_from_u64(0));
    let (mut stage, mut changes) =
        (Stage::default(), Table::new(world, Filter::new(world, None).unwrap()));
    let (mut table, mut heard_to, mut shown) = (Owners::new(), [0; 2], Vec::new());
    for tick in 1..15 {
        let deliver = |region: RegionId| {
            let block = |tick| history.block_of(region, tick, events(region, tick));
            let from = heard_to[region.index()];
            heard_to[region.index()] = if is_heard(region, tick) { tick } else { from };
            let blocks = (from + 1..=heard_to[region.index()]).map(block).collect();
            Delivery { region, sheet: (tick == 1).then(|| history.sheet(region)), blocks }
        };
        let picture = stage.advance(tick, [0, 1].map(RegionId).map(deliver).into());
        let (put, gone) = changes.take(&picture);
        table.extend(owners(&put));
        gone.iter().for_each(|id| _ = table.remove(id));
        let beside = changes.doubles(&picture).into_iter().map(|seen| seen.region);
        shown.push(Vec::from_iter(table.get(&id).map(|it| it.0).into_iter().chain(beside)));
    }
    shown
}

#[test]
fn a_watcher_sees_both_entities_with_one_id_and_keeps_the_one_that_is_left() {
    for regions @ [home, forger] in [[0, 1], [1, 0]].map(|it| it.map(RegionId)) {
        for (shown, tick) in watch_a_forgery(regions, |_, _| true).into_iter().zip(1..) {
            let expected = if (5..10).contains(&tick) { vec![forger, home] } else { vec![home] };
            assert_eq!(shown, expected, "at tick {tick}");
        }
    }
}

#[test]
fn a_watcher_keeps_the_real_entity_though_a_region_was_stale_when_its_forgery_came() {
    let [west, east] = [0, 1].map(RegionId);
    for (late, until) in [(west, 7), (west, 12), (east, 7), (east, 12)] {
        let is_heard = |region, tick| region != late || !(4..until).contains(&tick);
        for (shown, tick) in
            watch_a_forgery([west, east], is_heard).into_iter().zip(1..).skip(until as usize)
        {
            let expected = if tick < 10 { vec![east, west] } else { vec![west] };
            assert_eq!(shown, expected, "at tick {tick}, with {late} stale until {until}");
        }
    }
}

#[test]
fn a_sample_shows_the_newest_copy_of_an_entity_that_has_lost_its_name() {
    let nameless =
        Entity { hops: 1, ..Entity::still(Kind::Vehicle, AgencyId(0), Point::default()) };
    let named = Entity { hops: 0, attributes: b"Engine"[..].into(), ..nameless.clone() };
    let others = Vec::from_iter((1..9).map(|n| Entity { id: EntityId(n), ..nameless.clone() }));
    // Its id is one that does not come first among the others.
    let [nameless, named] = [nameless, named].map(|it| Entity { id: EntityId(9), ..it });
    let mut sample = Sample::new(100);
    for entity in others.iter().chain([&named, &nameless]) {
        let (region, tick, position, velocity, altitude) = Default::default();
        let (entity, crossing_to, is_set_aside) = (entity.clone().into(), None, false);
        sample.offer(&Seen {
            entity,
            region,
            tick,
            position,
            velocity,
            altitude,
            crossing_to,
            is_set_aside,
        });
    }
    let (shown, passed) = sample.finish();
    assert_eq!((Vec::from_iter(shown.iter().map(|it| it.entity.hops)), passed), (vec![1; 9], 9));
}
