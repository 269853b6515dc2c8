//! An entity can be commanded in a running region, whatever has become of those that it has left.

use baton_client::*;
use baton_protocol::{testing::Fixture, *};

use crate::{
    commands::{TRUCK, set},
    fake::*,
};

/// Half of a gateway's usual timeout.
const PATIENCE_TICKS: u32 = 100;

/// Four regions. Servers 0 to 3 run the first `old_regions`, and servers 4 to 7 run the rest.
pub fn two_groups(old_regions: usize, entities: Vec<Entity>) -> Fixture {
    let mut fixture = row(4, entities, |charter| {
        add_a_group(charter);
        for region in &mut charter.regions[old_regions..] {
            region.servers = (4..8).map(ServerId).collect();
        }
    });
    fixture.server_keys.extend(more_keys());
    fixture
}

fn more_keys() -> impl Iterator<Item = SecretKey> {
    (4..8).map(|seed| SecretKey::from_seed([seed; 32]))
}

fn add_a_group(charter: &mut Charter) {
    for (key, n) in more_keys().zip(0..) {
        let address = format!("127.0.0.1:{}", 7_404 + n);
        charter.servers.push(Server { agency: AgencyId(n), key: key.public(), address });
    }
}

/// The truck has driven from the west into the first region of the second group.
fn driven_out_of(old_regions: usize) -> Bench {
    let truck = vehicle(50, 50, Plan::Goto(at(50 + 100 * old_regions as i32)));
    let mut bench = Bench::new(two_groups(old_regions, vec![truck]));
    bench.ask(|session, _| session.hint(TRUCK, WEST, Tick(0))).unwrap();
    bench.run_ticks(150);
    bench
}

/// Halts the first group's regions, with so many of its servers down.
fn halt(bench: &mut Bench, old_regions: usize, servers_down: u16) {
    (0..servers_down).for_each(|server| bench.set(ServerId(server), Conduct::Down));
    bench.groups[..old_regions].iter_mut().for_each(|group| group.is_stalled = true);
    bench.run_ticks(2);
}

fn confirm_time(bench: &mut Bench) {
    let ticket = bench.ask(|session, now| session.confirm_time(now, &[WEST], TIMEOUT)).unwrap();
    assert!(matches!(bench.wait_for(ticket), News::Time(..)));
}

fn assert_obeys(bench: &mut Bench) {
    let id = bench.send(set(TRUCK)).id;
    assert!(bench.finish() < PATIENCE_TICKS);
    bench.assert_applied(&[id]);
}

#[test]
fn a_new_client_asks_other_groups_the_time_if_its_commands_group_is_down() {
    for servers_down in [3, 4] {
        let mut bench = driven_out_of(1);
        halt(&mut bench, 1, servers_down);
        assert_obeys(&mut bench);
    }
}

#[test]
fn an_entity_is_sought_if_no_server_of_its_last_region_can_be_reached() {
    let mut bench = driven_out_of(1);
    confirm_time(&mut bench);
    halt(&mut bench, 1, 4);
    assert_obeys(&mut bench);
}

#[test]
fn an_entity_is_sought_beyond_the_neighbours_of_a_halted_region() {
    let mut bench = driven_out_of(3);
    confirm_time(&mut bench);
    halt(&mut bench, 3, 3);
    assert_obeys(&mut bench);
}

/// After minutes without a block, no list is signed until some group says how far the world has got.
#[test]
fn a_command_does_not_wait_for_the_word_of_halted_regions_on_how_far_the_world_has_got() {
    let mut bench = driven_out_of(3);
    confirm_time(&mut bench);
    halt(&mut bench, 3, 4);
    bench.run_ticks(u64::from(COMMAND_LIFETIME_TICKS_MAX / 2));
    assert_obeys(&mut bench);
}

#[test]
fn an_entity_is_sought_again_when_its_own_group_is_back() {
    let mut bench = driven_out_of(3);
    confirm_time(&mut bench);
    halt(&mut bench, 3, 8);
    let id = bench.send(set(TRUCK)).id;
    bench.run_ticks(600);
    (4..8).for_each(|server| bench.set(ServerId(server), Conduct::Honest));
    assert!(bench.finish() < PATIENCE_TICKS);
    bench.assert_applied(&[id]);
}

/// The parked ones really are in the halted west, and their queues come before the truck's.
#[test]
fn the_searches_for_a_halted_regions_own_entities_are_rationed_and_starve_no_other() {
    const PARKED: u64 = 2_000;
    let mut entities = vec![vehicle(50, 0, Plan::Stop); PARKED as usize];
    entities.push(vehicle(50, 50, Plan::Goto(at(150))));
    let mut bench = Bench::new(two_groups(1, entities));
    bench.run_ticks(60);
    confirm_time(&mut bench);
    halt(&mut bench, 1, 4);
    (0..PARKED).for_each(|id| _ = bench.send(set(EntityId(id))));
    bench.run_ticks(600);
    let id = bench.send(set(EntityId(PARKED))).id;
    bench.run_ticks(PATIENCE_TICKS.into());
    bench.assert_applied(&[id]);
    assert_eq!(
        bench.count_requests(|it| matches!(it, Request::Locate { ids, .. } if ids.len() > 16)),
        0
    );
}

#[test]
fn the_ration_of_searches_shrinks_when_more_crews_stall() {
    let mut bench = Bench::new(two_groups(
        1,
        [50, 150].map(|x| vec![vehicle(x, 0, Plan::Stop); 1_000]).concat(),
    ));
    bench.run_ticks(60);
    confirm_time(&mut bench);
    halt(&mut bench, 4, 0);
    for region in [WEST, RegionId(1)] {
        (0..1_000).for_each(|serial| _ = bench.send(set(EntityId::new(region, serial))));
    }
    bench.run_ticks(100);
    let longer = |bench: &mut Bench, than: usize| {
        bench.count_requests(|it| matches!(it, Request::Locate { ids, .. } if ids.len() > than))
    };
    let before = [7, 8].map(|than| longer(&mut bench, than));
    bench.run_ticks(100);
    assert!(longer(&mut bench, 7) > before[0]);
    assert_eq!(longer(&mut bench, 8), before[1]);
}

/// The outsider's seed 18805, whose gateway waits for a second. Only one server is faulty at a time.
#[test]
fn a_search_does_not_wait_for_a_silent_server_because_another_is_still_shunned() {
    let ticks = |has_lied: bool| {
        let mut bench = driven_out_of(3);
        // The west forgets the departure, as it also does in a restart.
        bench.run_ticks(6 * 20 * u64::from(bench.fixture.world.limits().speed_max));
        confirm_time(&mut bench);
        if has_lied {
            bench.set(ServerId(1), Conduct::Babble);
            bench.ask(|session, now| session.status(now, &[ServerId(1)], TIMEOUT)).unwrap();
            bench.run_ticks(1);
            bench.set(ServerId(1), Conduct::Honest);
        }
        assert_eq!(bench.ask(|session, _| session.refusals()) > 0, has_lied);
        bench.set(ServerId(2), Conduct::Silent);
        let id = bench.send(set(TRUCK)).id;
        let ticks = bench.finish();
        bench.assert_applied(&[id]);
        ticks
    };
    let [usual, after_a_lie] = [false, true].map(ticks);
    assert!(after_a_lie < usual + 10, "{after_a_lie} ticks, and not {usual}");
}

/// The client has read the west's release, and no block of the middle, whose servers then go down.
#[test]
fn an_entity_is_commanded_though_a_region_that_it_has_passed_through_has_halted() {
    let mut fixture = row(3, vec![vehicle(50, 50, Plan::Goto(at(250)))], |charter| {
        add_a_group(charter);
        charter.regions[MIDDLE.index()].servers = (4..8).map(ServerId).collect();
    });
    fixture.server_keys.extend(more_keys());
    let mut bench = Bench::new(fixture);
    bench.send(set(TRUCK));
    bench.finish();
    bench.run_ticks(100);
    let east = bench.groups[EAST.index()].region.locate(TRUCK);
    assert_eq!(east, Some(Presence::Live { hops: 2 }));
    bench.group(MIDDLE).is_stalled = true;
    (4..8).for_each(|server| bench.set(ServerId(server), Conduct::Down));
    let id = bench.send(set(TRUCK)).id;
    bench.run_ticks(2 * u64::from(PATIENCE_TICKS));
    assert!(bench.answers().any(|it| it.id == id), "it has no answer");
}
