//! What makes a charter a world, and what follows from one.

use baton_protocol::{testing::Fixture, *};

use crate::samples::*;

const SIDE: i32 = Fixture::REGION_SIDE_MM;

fn world_after(change: impl FnOnce(&mut Charter)) -> Result<World, String> {
    World::new(changed(&fixture(1).world.to_charter(), change)).map_err(|error| error.to_string())
}

#[track_caller]
fn refused(start: &str, change: Change<Charter>) {
    let error = world_after(change).map(drop).expect_err("it was accepted");
    assert!(error.starts_with(start), "{error}");
}

#[track_caller]
fn accepted(change: Change<Charter>) {
    assert_eq!(world_after(change).map(drop), Ok(()));
}

#[test]
fn each_setting_is_refused_just_outside_its_range() {
    refused("tick_hz:", |c| c.tick_hz = 0);
    accepted(|c| c.tick_hz = 1);
    accepted(|c| c.tick_hz = 1_000);
    refused("tick_hz:", |c| c.tick_hz = 1_001);
    refused("f:", |c| c.f = 0);
    refused("f:", |c| c.f = 11);
    assert_eq!(Fixture::grid(1, 1, 10).world.group_size(), 31);
    refused("format:", |c| c.format.0 += 1);
    accepted(|c| c.start_unix_ms = Some((1 << 48) - 1));
    refused("start_unix_ms:", |c| c.start_unix_ms = Some(1 << 48));
    accepted(|c| c.origin = [-180.0, 85.0]);
    for origin in [[180.1, 0.0], [-180.1, 0.0], [0.0, 85.1], [0.0, -85.1], [f64::NAN, 0.0]] {
        assert!(world_after(|c| c.origin = origin).unwrap_err().starts_with("origin:"));
    }
    refused("agency:", |c| c.agencies.clear());
    refused("server:", |c| c.servers.clear());
    refused("region: there must be", |c| c.regions.clear());
    refused("server:", |c| c.servers.resize(1 << 16, c.servers[0].clone()));
}

#[test]
fn each_limit_is_refused_just_outside_its_range() {
    refused("limits.open_releases:", |c| c.limits.open_releases = 0);
    refused("limits.border_bytes_per_s:", |c| c.limits.border_bytes_per_s = 0);
    refused("limits.open_ticks:", |c| c.limits.open_ticks = 0);
    refused("limits.open_ticks:", |c| c.limits.open_ticks = OPEN_TICKS_MAX + 1);
    refused("limits.mempool_bytes:", |c| c.limits.mempool_bytes = 0);
    accepted(|c| (c.limits.open_ticks, c.limits.mempool_bytes) = (OPEN_TICKS_MAX, 1));
    refused("limits.checkpoint_delay_ticks:", |c| c.limits.checkpoint_delay_ticks = 0);
    refused("limits.checkpoint_ticks:", |c| {
        c.limits.checkpoint_ticks = c.limits.checkpoint_delay_ticks;
    });
    accepted(|c| (c.limits.open_releases, c.limits.open_ticks) = (1, 1));
    accepted(|c| (c.limits.checkpoint_ticks, c.limits.checkpoint_delay_ticks) = (2, 1));
}

#[test]
fn each_member_has_a_real_key_of_its_own() {
    /// No point of the curve has y = 2.
    const OFF_CURVE: PublicKey = {
        let mut bytes = [0; 32];
        bytes[0] = 2;
        PublicKey(bytes)
    };
    refused("agency.4.key: is another member's", |c| c.agencies[4].key = c.agencies[0].key);
    refused("server.4.key: is another member's", |c| c.servers[4].key = c.servers[0].key);
    refused("server.4.key: is another member's", |c| c.servers[4].key = c.agencies[4].key);
    refused("agency.4.key: is not an Ed25519", |c| c.agencies[4].key = OFF_CURVE);
    refused("server.4.key: is not an Ed25519", |c| c.servers[4].key = OFF_CURVE);
    refused("agency.4.name:", |c| c.agencies[4].name = c.agencies[0].name.clone());
    refused("server.4.agency: names no agency", |c| c.servers[4].agency = AgencyId(5));
}

#[test]
fn each_group_is_3f_plus_1_servers_of_different_agencies() {
    refused("region.2.servers: f = 1 needs 4", |c| c.regions[2].servers.truncate(3));
    refused("region.2.servers: f = 1 needs 4", |c| c.regions[2].servers.push(ServerId(4)));
    refused("region.2.servers: must be in rising", |c| c.regions[2].servers.swap(2, 3));
    refused("region.2.servers: names no server", |c| c.regions[2].servers[3] = ServerId(5));
    refused("region.2.servers: gives one agency two", |c| c.regions[2].servers[3] = ServerId(2));
    refused("region.1.servers: gives one agency two", |c| c.servers[4].agency = AgencyId(1));
    accepted(|c| c.servers[4].agency = AgencyId(0));
    refused("region.2.first_leader:", |c| c.regions[2].first_leader = Seat(4));
    accepted(|c| c.regions[2].first_leader = Seat(3));
    refused("region.2.steward:", |c| c.regions[2].steward = AgencyId(5));
    accepted(|c| c.regions[2].steward = AgencyId(4));
}

#[test]
fn the_regions_tile_a_rectangle_from_the_origin() {
    let shapeless = "region.0.bounds: must be a rectangle";
    refused(shapeless, |c| c.regions[0].bounds.min.x = -1);
    refused(shapeless, |c| c.regions[0].bounds.min.y = -1);
    refused(shapeless, |c| c.regions[0].bounds.max.x = 0);
    refused(shapeless, |c| c.regions[0].bounds.max.y = 0);
    refused(shapeless, |c| c.regions[0].bounds.max.x = WORLD_SIDE_MM_MAX + 1);
    refused(shapeless, |c| c.regions[0].bounds.max.y = WORLD_SIDE_MM_MAX + 1);
    accepted(|c| c.regions[2].bounds.max.x = WORLD_SIDE_MM_MAX);
    // The overlap makes up for the gap, so the areas add up.
    refused("region.1.bounds: overlaps region 0", |c| {
        c.regions[1].bounds.min.x -= 1;
        c.regions[1].bounds.max.x -= 1;
    });
    let gap = "region: the regions leave a gap";
    refused(gap, |c| c.regions[1].bounds.max.y -= 1);
    refused(gap, |c| c.regions[1].bounds.min.y += 1);
    refused(gap, |c| c.regions[0].bounds.min.x += 1);
}

/// Every signature covers the id, so members that disagree on any rule cannot work together.
#[test]
fn a_worlds_id_covers_all_of_its_charter_but_the_addresses() {
    let id = fixture(1).world.id();
    assert_eq!(world_after(|c| c.servers[0].address = "elsewhere:1".into()).unwrap().id(), id);
    let changes: &[Change<Charter>] = &[
        |c| c.name.push('2'),
        |c| c.start_unix_ms = None,
        |c| c.assembled_unix_ms += 1,
        |c| c.tick_hz += 1,
        |c| c.origin[1] += 1.0,
        |c| c.limits.open_releases += 1,
        |c| c.limits.open_ticks += 1,
        |c| c.limits.prompt_ticks += 1,
        |c| c.limits.checkpoint_ticks += 1,
        |c| c.limits.checkpoint_delay_ticks += 1,
        |c| c.limits.keep_ticks += 1,
        |c| c.limits.mempool_bytes += 1,
        |c| c.limits.early_bytes += 1,
        |c| c.limits.leader_credit_ms += 1,
        |c| c.agencies[4].name.push('2'),
        |c| c.agencies[4].key = SecretKey::from_seed([250; 32]).public(),
        |c| c.servers[4].agency = AgencyId(0),
        |c| c.servers[4].key = SecretKey::from_seed([250; 32]).public(),
        |c| c.regions[2].bounds.max.x += 1,
        |c| c.regions[2].servers[3] = ServerId(4),
        |c| c.regions[2].first_leader = Seat(0),
        |c| c.regions[2].steward = AgencyId(1),
        |c| c.regions[2].genesis.hash = Hash::ZERO,
    ];
    for (n, change) in changes.iter().enumerate() {
        assert_ne!(world_after(change).unwrap().id(), id, "change {n}");
    }
}

#[test]
fn a_world_knows_who_sits_where() {
    let Fixture { world, server_keys, agency_keys, .. } = fixture(1);
    assert_eq!((world.f(), world.quorum(), world.group_size()), (1, 3, 4));
    assert!(world.region_ids().eq([0, 1, 2].map(RegionId)));
    assert!(world.edition().server_ids().eq([0, 1, 2, 3, 4].map(ServerId)));
    assert!(world.has_region(RegionId(2)) && !world.has_region(RegionId(3)));
    let seat_of = |region, server| world.edition().seat_of(RegionId(region), ServerId(server));
    assert_eq!([seat_of(1, 4), seat_of(1, 0), seat_of(3, 0)], [Some(Seat(3)), None, None]);
    assert!(world.edition().hosted_by(ServerId(0)).eq([0, 2].map(RegionId)));
    assert_eq!(world.edition().mates_of(ServerId(4)), [1, 2, 3].map(ServerId).into());
    assert_eq!(world.edition().first_led_by(REGION), ServerId(2));
    assert_eq!(
        ["last", "las"].map(|name| world.edition().agency_named(name)),
        [Some(AgencyId(4)), None]
    );
    assert_eq!(
        world.edition().party_with(&server_keys[4].public()),
        Some(Party::Server(ServerId(4)))
    );
    assert_eq!(
        world.edition().party_with(&agency_keys[4].public()),
        Some(Party::Agency(AgencyId(4)))
    );
    assert_eq!(world.edition().party_with(&SecretKey::from_seed([250; 32]).public()), None);
}

#[test]
fn each_point_of_a_world_is_in_one_region() {
    let world = fixture(1).world;
    assert_eq!(world.bounds(), Rect { min: Point::default(), max: Point { x: 3 * SIDE, y: SIDE } });
    let at = |x, y| world.region_at(Point { x, y }).map(|region| region.0);
    assert_eq!([at(0, 0), at(SIDE - 1, SIDE - 1), at(SIDE, 0)], [Some(0), Some(0), Some(1)]);
    assert_eq!([at(-1, 0), at(0, -1), at(3 * SIDE, 0), at(0, SIDE)], [None; 4]);
    let grid = Fixture::grid(3, 3, 1).world;
    assert_eq!(grid.neighbours(RegionId(8)), [4, 5, 7].map(RegionId));
    assert_eq!(grid.neighbours(RegionId(2)), [1, 4, 5].map(RegionId));
}

#[test]
fn a_tick_is_due_from_its_own_microsecond_and_no_sooner() {
    let world = world_after(|c| (c.start_unix_ms, c.tick_hz) = (Some(5_000), 3)).unwrap();
    assert_eq!(
        [0, 1, 3].map(|tick| world.first_schedule().due_us(Tick(tick))),
        [5_000_000, 5_333_334, 6_000_000]
    );
    for tick in (1..10).map(Tick) {
        assert_eq!(world.first_schedule().tick_at(world.first_schedule().due_us(tick)), tick);
        assert_eq!(
            world.first_schedule().tick_at(world.first_schedule().due_us(tick) - 1),
            tick.minus(1)
        );
    }
    assert_eq!(
        [world.first_schedule().tick_at(i64::MIN), world.first_schedule().tick_at(i64::MAX)],
        [Tick(0), Tick::NEVER]
    );
}
