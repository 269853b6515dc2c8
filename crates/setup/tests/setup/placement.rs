//! Maps and placement, judged by the worlds that they make.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{testing::Fixture, *};
use baton_setup::*;

fn squares(columns: u16, rows: u16) -> Vec<Site> {
    let size = Point { x: i32::from(columns) * 1_000_000, y: i32::from(rows) * 1_000_000 };
    grid(size, columns, rows, &[])
}

/// Head counts that fall off as a power of rank, with the ranks scattered over the map.
fn skewed(mut sites: Vec<Site>) -> Vec<Site> {
    let count = sites.len();
    for (n, site) in sites.iter_mut().enumerate() {
        let rank = (n * 7_919 % count + 1) as f64;
        site.entities = (4_000.0 * (count as f64 / rank).powf(0.6)) as u64;
    }
    sites
}

fn in_turn(servers: u16, agencies: u16) -> Vec<AgencyId> {
    (0..servers).map(|server| AgencyId(server % agencies)).collect()
}

/// `World::new` checks the tiling, and that each group has 3f+1 different agencies.
fn world(sites: &[Site], agencies: &[AgencyId], f: u8, patches_per_server: Option<u16>) -> World {
    let key = |n: usize| SecretKey::from_seed(Hash::of(Domain::World, &(n as u64)).0).public();
    let mut charter = Fixture::grid(1, 1, f).world.to_charter();
    let agency = |n| Agency { name: format!("a{n}"), key: key(n), quotas: Quotas::LIFTED };
    charter.agencies = (0..=agencies.iter().max().unwrap().index()).map(agency).collect();
    let server = |(n, agency)| Server { agency, key: key(70_000 + n), address: String::new() };
    charter.servers = agencies.iter().copied().enumerate().map(server).collect();
    let groups = place(sites, agencies, f, patches_per_server).unwrap();
    let plan = |(group, site): (Group, &Site)| {
        let steward = agencies[group.servers[group.steward.index()].index()];
        group.into_plan(site.bounds, steward, CheckpointId::default())
    };
    charter.regions = groups.into_iter().zip(sites).map(plan).collect();
    World::new(charter).unwrap()
}

fn by_crew(world: &World) -> BTreeMap<&[ServerId], Vec<RegionId>> {
    let mut crews = BTreeMap::<_, Vec<_>>::new();
    world.region_ids().for_each(|r| crews.entry(world.edition().group(r)).or_default().push(r));
    crews
}

fn heaviest_over_mean(world: &World, sites: &[Site]) -> f64 {
    let load = |server| {
        world.edition().hosted_by(server).map(|r| sites[r.index()].load()).sum::<u64>() as f64
    };
    let loads = Vec::from_iter(world.edition().server_ids().map(load));
    loads.iter().copied().fold(0.0, f64::max) * loads.len() as f64 / loads.iter().sum::<f64>()
}

fn most_peers(world: &World) -> usize {
    let peers = |server| {
        let near = world.edition().hosted_by(server).flat_map(|region| world.neighbours(region));
        BTreeSet::from_iter(near.flat_map(|region| world.edition().group(*region))).len() - 1
    };
    world.edition().server_ids().map(peers).max().unwrap()
}

fn borders(world: &World) -> impl Iterator<Item = [RegionId; 2]> {
    let pairs = world.region_ids().flat_map(|a| world.neighbours(a).iter().map(move |b| [a, *b]));
    pairs.filter(|[a, b]| a < b)
}

fn shared_stewards(world: &World) -> usize {
    borders(world).filter(|[a, b]| steward(world, *a) == steward(world, *b)).count()
}

/// The steward's server in the region's group.
fn steward(world: &World, region: RegionId) -> ServerId {
    let edition = world.edition();
    let mut group = edition.group(region).iter().copied();
    group.find(|it| edition.agency_of(*it) == edition.steward(region)).unwrap()
}

fn is_connected(world: &World, regions: &[RegionId]) -> bool {
    let (mut reached, mut next) = (BTreeSet::new(), vec![regions[0]]);
    while let Some(region) = next.pop() {
        if regions.contains(&region) && reached.insert(region) {
            next.extend(world.neighbours(region));
        }
    }
    reached.len() == regions.len()
}

#[test]
fn forty_servers_make_ten_disjoint_compact_even_patches() {
    let sites = skewed(squares(16, 13));
    let world = world(&sites, &in_turn(40, 12), 1, None);
    let crews = by_crew(&world);
    assert_eq!(crews.len(), 10);
    assert_eq!(BTreeSet::from_iter(crews.keys().copied().flatten()).len(), 40);
    assert!(heaviest_over_mean(&world, &sites) < 1.1);
    assert_eq!(shared_stewards(&world), 0);
    for (crew, regions) in &crews {
        assert!(is_connected(&world, regions));
        let has =
            |seat: usize| regions.iter().filter(|it| steward(&world, **it) == crew[seat]).count();
        let counts = [0, 1, 2, 3].map(has);
        assert!(counts.iter().all(|count| count.abs_diff(regions.len() / 4) <= 2), "{counts:?}");
    }
    let leads = |it: &Vec<RegionId>| world.edition().agency_of(world.edition().first_led_by(it[0]));
    assert!(BTreeSet::from_iter(crews.values().map(leads)).len() >= 9);
    let inner = borders(&world)
        .filter(|[a, b]| world.edition().group(*a) == world.edition().group(*b))
        .count();
    assert!(3 * inner > 2 * borders(&world).count());
}

#[test]
fn any_numbers_of_servers_and_agencies_can_be_placed() {
    let sites = squares(12, 10);
    for f in 1..=3 {
        let size = u16::from(3 * f + 1);
        for (servers, agencies) in (size..30).flat_map(|s| [size, size + 1, s].map(|a| (s, a))) {
            let world = world(&sites, &in_turn(servers, agencies), f, None);
            let case = format!("f = {f}, {servers} servers, {agencies} agencies");
            assert!(
                world.edition().server_ids().all(|s| world.edition().hosted_by(s).next().is_some()),
                "{case}"
            );
            assert!(shared_stewards(&world) <= 8, "{case}");
            if agencies == servers {
                assert!(heaviest_over_mean(&world, &sites) < 1.25, "{case}");
            }
        }
    }
}

#[test]
fn one_crew_has_any_grid_with_no_steward_on_both_sides_of_a_border() {
    for (columns, rows) in (1..12).flat_map(|columns| (1..12).map(move |rows| (columns, rows))) {
        assert_eq!(shared_stewards(&world(&squares(columns, rows), &in_turn(4, 4), 1, None)), 0);
    }
}

#[test]
fn a_large_agency_gets_one_seat_in_a_group_and_all_its_servers_work() {
    let world = world(&squares(4, 4), &[0, 0, 0, 0, 0, 1, 2, 3].map(AgencyId), 1, None);
    assert!(
        world.edition().server_ids().all(|server| world.edition().hosted_by(server).count() >= 3)
    );
}

#[test]
fn there_may_be_more_servers_than_the_regions_need() {
    assert_eq!(by_crew(&world(&squares(2, 1), &in_turn(41, 12), 1, Some(3))).len(), 2);
}

#[test]
fn smaller_patches_scatter_each_crew() {
    let sites = squares(16, 13);
    let world = world(&sites, &in_turn(40, 12), 1, Some(4));
    assert_eq!(by_crew(&world).len(), 10);
    assert!(by_crew(&world).values().all(|regions| !is_connected(&world, regions)));
    assert!(heaviest_over_mean(&world, &sites) < 1.2);
}

#[test]
fn a_server_has_no_more_peers_in_a_larger_world() {
    let sites = skewed(squares(64, 64));
    let world = world(&sites, &in_turn(800, 12), 1, None);
    // Its own crew and those of the patches around it.
    assert!(most_peers(&world) < 4 * 12);
    assert_eq!(shared_stewards(&world), 0);
}

#[test]
fn too_few_agencies_is_said_plainly() {
    let error = place(&squares(2, 2), &in_turn(40, 6), 2, None).unwrap_err();
    assert!(error.to_string().starts_with("f = 2 needs servers from 7 different agencies"));
}

#[test]
fn a_town_gets_small_regions() {
    let town = (0..10_000)
        .map(|n| Point { x: 3_000_000 + n % 100 * 20_000, y: 9_000_000 + n / 100 * 20_000 });
    let farms = (0..400).map(|n| Point { x: n % 20 * 1_000_000, y: n / 20 * 800_000 });
    let people = Vec::from_iter(town.chain(farms).map(|at| Settlement { at, people: 2 }));
    let size = Point { x: 20_000_000, y: 16_000_000 };
    for sites in [cut(size, 32, &people), grid(size, 8, 4, &people)] {
        assert_eq!(sites.len(), 32);
        for site in &sites {
            let inside = people.iter().filter(|settlement| site.bounds.contains(settlement.at));
            assert_eq!(site.entities, 2 * inside.count() as u64);
        }
    }
    let sites = cut(size, 32, &people);
    assert!(sites.iter().all(|site| site.entities < 20_800 / 12));
    let world = world(&sites, &in_turn(8, 4), 1, None);
    let area_at = |x, y| world.region(world.region_at(Point { x, y }).unwrap()).bounds.area();
    assert!(100 * area_at(4_000_000, 10_000_000) < area_at(19_000_000, 1_000_000));
}

#[test]
fn a_cut_stops_at_the_narrowest_region() {
    let tower = [Settlement { at: Point { x: 7, y: 7 }, people: u32::MAX }];
    let sites = cut(Point { x: 450_500, y: 300_000 }, 1_000, &tower);
    assert!((4..=12).contains(&sites.len()));
    for Site { bounds: Rect { min, max }, .. } in &sites {
        assert!((max.x - min.x).min(max.y - min.y) >= CUT_SIDE_MM_MIN);
    }
    world(&sites, &in_turn(4, 4), 1, None);
}
