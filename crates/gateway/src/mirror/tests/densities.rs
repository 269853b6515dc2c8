//! The density of a world in which many are crossing at any tick.

use baton_client::{Frozen, RegionCounts};

use super::*;
use crate::{
    density::{Count, Density, Grid, OwnedSquares},
    mirror::Ledger,
};

#[test]
fn the_density_of_live_regions_counts_everyone_once_under_their_owner() {
    let dice = &mut Dice::seed_from_u64(0);
    let history = play(dice);
    let world = &history.fixture.world;
    let (filter, mut crossing) = (Filter::new(world, None).unwrap(), 0);
    watch(&history, &filter, 0, dice, |picture, _| {
        if !picture.behind(&filter.regions).is_empty() {
            return;
        }
        // Each cell is a region.
        let grid = Grid { area: filter.area, columns: 2, rows: 2 };
        let density = Density::new(world, &filter, grid, &Count::of_each(picture, &filter));
        let mut owned = [0; 4];
        let owners = history.owners[picture.tick().0 as usize].values();
        owners.for_each(|(region, _)| owned[region.index()] += 1);
        let density = serde_json::to_value(density).unwrap();
        assert_eq!(density["loading"], serde_json::json!([]));
        let counts = &density["counts"];
        assert_eq!(*counts, serde_json::json!(owned), "at tick {}", picture.tick());
        crossing += picture.frozen(&filter).len();
    });
    assert!(crossing > 50, "only {crossing} were crossing");
}

#[test]
fn a_region_that_is_counted_alone_counts_those_that_it_has_released_until_it_has_their_verdicts() {
    let history = play(&mut Dice::seed_from_u64(0));
    let mut ledger = Ledger::new(&history.fixture.world, history.genesis(RegionId(0)));
    let (mut held, mut crossing) = (EACH, 0);
    for block in &history.blocks[0] {
        ledger.apply_until(block, Tick::NEVER).unwrap();
        for (_, event) in block.events() {
            match event {
                Event::Arrived { .. } => held += 1,
                Event::Settled { verdict: Verdict::Accept, .. } => held -= 1,
                _ => {}
            }
        }
        let (count, mirror) = (Count::new(&ledger), &ledger.mirror);
        assert_eq!(count.dots.len(), held, "at tick {}", mirror.tick());
        crossing += held - mirror.entities().len();
    }
    assert!(crossing > 50, "only {crossing} were crossing");
}

#[test]
fn regions_that_are_counted_apart_at_one_tick_count_everyone_once() {
    let history = play(&mut Dice::seed_from_u64(0));
    let (world, filter) = (&history.fixture.world, Filter::all(&history.fixture.world));
    let ledger = |region| Ledger::new(world, history.genesis(region));
    let mut ledgers = Vec::from_iter(world.region_ids().map(ledger));
    let sheet = history.sheet(RegionId(0));
    for (at, tick) in (1..=TICKS).map(Tick).enumerate() {
        let mut counts = BTreeMap::new();
        for (region, ledger) in world.region_ids().zip(&mut ledgers) {
            ledger.apply_until(&history.blocks[region.index()][at], tick).unwrap();
            counts.insert(region, Arc::new(Count::new(ledger)));
        }
        // The mirror has the first region.
        sheet.write().apply(&history.blocks[0][at]).unwrap();
        let picture = Picture::new(tick, tick, View::new(sheet.clone(), tick));
        counts.extend(Count::of_each(&picture, &filter));
        let grid = Grid { area: filter.area, columns: 2, rows: 2 };
        let density = serde_json::to_value(Density::new(world, &filter, grid, &counts)).unwrap();
        let mut owned = [0; 4];
        history.owners[at + 1].values().for_each(|(region, _)| owned[region.index()] += 1);
        assert_eq!(density["counts"], serde_json::json!(owned), "at tick {tick}");
    }
}

/// Holds what `total` makes of every three regions, at each tick, against how many entities those own or have released
/// to the fourth.
fn count_without_each_region(total: impl Fn(&World, &[&Ledger], Picture) -> usize, failure: &str) {
    let mut passed_through = 0;
    for seed in 0..4 {
        let history = play(&mut Dice::seed_from_u64(seed));
        let world = &history.fixture.world;
        let mut ledgers =
            Vec::from_iter(world.region_ids().map(|it| Ledger::new(world, history.genesis(it))));
        let sheets = Vec::from_iter(world.region_ids().map(|it| history.sheet(it)));
        for (at, tick) in (1..=TICKS).map(Tick).enumerate() {
            for ((ledger, sheet), blocks) in ledgers.iter_mut().zip(&sheets).zip(&history.blocks) {
                ledger.apply_until(&blocks[at], tick).unwrap();
                sheet.write().apply(&blocks[at]).unwrap();
            }
            for lacking in world.region_ids() {
                let rest =
                    Vec::from_iter(ledgers.iter().filter(|it| it.mirror.region() != lacking));
                let owners = &history.owners[at + 1];
                let frozen = rest.iter().flat_map(|it| it.mirror.frozen());
                let released = Vec::from_iter(frozen.filter(|it| it.to == lacking));
                let is_counted = |(id, (owner, _)): &(&EntityId, &(RegionId, u32))| {
                    *owner != lacking || released.iter().any(|it| it.entity.id == **id)
                };
                let expected = owners.iter().filter(is_counted).count();
                let views = sheets.iter().filter_map(|it| View::new(it.clone(), tick));
                let picture = Picture::new(tick, tick, views.filter(|it| it.region() != lacking));
                assert_eq!(
                    total(world, &rest, picture),
                    expected,
                    "{failure}: {tick}, without {lacking}"
                );
                let is_through = |it: &&&Frozen| owners[&it.entity.id].1 > it.entity.hops + 1;
                passed_through += released.iter().filter(is_through).count();
            }
        }
    }
    assert!(passed_through > 10, "only {passed_through} passed through");
}

#[test]
fn one_that_has_passed_through_a_region_that_the_grid_lacks_counts_once() {
    let total = |world: &World, ledgers: &[&Ledger], picture: Picture| {
        let filter = Filter::all(world);
        let counts = ledgers.iter().map(|it| (it.mirror.region(), Arc::new(Count::new(it))));
        let grid = Grid { area: filter.area, columns: 1, rows: 1 };
        let [played, mirrored] = [counts.collect(), Count::of_each(&picture, &filter)].map(|it| {
            let density = serde_json::to_value(Density::new(world, &filter, grid, &it)).unwrap();
            density["counts"][0].as_u64().unwrap() as usize
        });
        assert!(mirrored <= played, "the mirror counts one twice");
        played
    };
    count_without_each_region(total, "miscounted");
}

#[test]
fn one_that_has_passed_through_a_region_whose_squares_are_lacking_counts_once() {
    let total = |world: &World, ledgers: &[&Ledger], picture: Picture| {
        let count = |it: &Ledger| Arc::new(RegionCounts::count(world, &it.mirror, &it.verdicts));
        let counts =
            RegionCounts(ledgers.iter().map(|it| (it.mirror.region(), count(it))).collect());
        let (filter, owned) = (Filter::all(world), OwnedSquares::of_each(world, &counts));
        let grid = Grid::of_squares(filter.area, 1_024_000);
        let density = Density::new(world, &filter, grid, &Default::default());
        let density = density.filled(filter.kinds, grid, (picture.tick(), &owned));
        let density = serde_json::to_value(density).unwrap();
        let [sure, uncertain] =
            ["counts", "uncertain"].map(|key| density[key][0].as_u64().unwrap_or(0) as usize);
        // The picture has ids, and so knows which of those that are uncertain have come out again.
        let is_uncertain = |it: &&Frozen| !counts.0.contains_key(&it.to);
        let frozen = ledgers.iter().flat_map(|it| it.mirror.frozen());
        assert_eq!(uncertain, frozen.filter(is_uncertain).count());
        let is_pictured = |it: &Seen| counts.0.contains_key(&it.crossing_to.unwrap());
        let at_its_border = picture.travellers(&filter).filter(|it| !is_pictured(it));
        sure + at_its_border.count()
    };
    count_without_each_region(total, "miscounted");
}

#[test]
fn squares_that_a_reader_makes_for_regions_count_everyone_once() {
    let history = play(&mut Dice::seed_from_u64(0));
    let world = &history.fixture.world;
    let mut ledgers =
        Vec::from_iter(world.region_ids().map(|it| Ledger::new(world, history.genesis(it))));
    for (at, tick) in (1..=TICKS).map(Tick).enumerate() {
        let (mut counts, mut owned) = (RegionCounts::default(), [0; 4]);
        for (region, it) in world.region_ids().zip(&mut ledgers) {
            it.apply_until(&history.blocks[region.index()][at], tick).unwrap();
            counts.0.insert(region, RegionCounts::count(world, &it.mirror, &it.verdicts).into());
        }
        history.owners[at + 1].values().for_each(|(region, _)| owned[region.index()] += 1);
        let sum = |it| counts.owned_by(world, it).unwrap().1.as_flattened().iter().sum::<u32>();
        assert_eq!(Vec::from_iter(world.region_ids().map(sum)), owned, "at tick {tick}");
    }
}

#[test]
fn squares_that_are_summed_once_have_what_each_entity_would_add() {
    let history =
        play_in(crowd_of(600, Quotas::LIFTED.motion_bytes_per_s), &mut Dice::seed_from_u64(0));
    let mut ledger = Ledger::new(&history.fixture.world, history.genesis(RegionId(3)));
    history.blocks[3].iter().for_each(|block| ledger.apply_until(block, Tick::NEVER).unwrap());
    let count = Count::new(&ledger);
    let mut were_summed = 0;
    for side in (0..12).map(|level| 1_000 << level) {
        let squares = |asked| {
            let (mut all, mut visits) = (BTreeMap::<_, u32>::new(), 0);
            count.visit(asked, |_, at, entities| {
                *all.entry((at.x / side, at.y / side)).or_default() += entities;
                visits += 1;
            });
            (all, visits)
        };
        let ((summed, visits), (one_by_one, entities)) = (squares(Some(side)), squares(None));
        assert_eq!(summed, one_by_one, "squares of {side} mm");
        were_summed += usize::from(visits < entities);
    }
    assert!(were_summed > 3);
}

#[test]
fn squares_are_summed_exactly_into_larger_ones_and_serve_no_other_cells() {
    let world = baton_protocol::testing::Fixture::grid(3, 2, 1).world;
    let filter = Filter::all(&world);
    // There is a person for each square metre, and a fire in each region's first square.
    let counted = world.region_ids().map(|region| {
        let layout = Squares::of(world.region(region).bounds);
        let count = |square| {
            let Rect { min, max } = layout.area(square);
            [((max.x - min.x) * (max.y - min.y) / 1_000_000) as u32, 0, 0, (square == 0).into()]
        };
        let squares = (0..layout.count()).map(count).collect();
        (region, OwnedSquares::new(world.region(region).bounds, squares))
    });
    let owned = counted.collect();
    let cells = |grid: Grid, key: &str| -> Vec<u32> {
        assert!(grid.is_made_of_squares(&world, &filter.regions));
        let density = Density::new(&world, &filter, grid, &Default::default());
        let density =
            serde_json::to_value(density.filled(filter.kinds, grid, (Tick(40), &owned))).unwrap();
        assert_eq!(density["loading"], serde_json::json!([]));
        serde_json::from_value(density[key].clone()).unwrap()
    };
    let squares = Grid::of_squares(filter.area, 128_000);
    assert_eq!(
        cells(squares, "counts"),
        [128 * 128, 128 * 128, 44 * 128, 128 * 72, 128 * 72, 44 * 72]
    );
    assert_eq!(cells(squares, "fire"), [4, 2, 0, 0, 0, 0]);
    for side in [8, 16, 24, 48, 64, 256, 512, 1_024] {
        let grid = Grid::of_squares(filter.area, 1_000 * side);
        let span = |all: i32| (0..all).step_by(side as usize).map(move |at| side.min(all - at));
        let areas = span(200).flat_map(|high| span(300).map(move |wide| (high * wide) as u32));
        assert_eq!(cells(grid, "counts"), Vec::from_iter(areas), "cells of {side} m");
    }
    let cut = Grid { area: filter.area, columns: 30, rows: 20 };
    for grid in [cut, Grid::of_squares(filter.area, 4_000), Grid::of_squares(filter.area, 12_000)] {
        assert!(!grid.is_made_of_squares(&world, &filter.regions));
    }
}
