//! A client does not stay linked to every server for having once asked them all.

use baton_client::*;
use baton_protocol::*;

use crate::{
    commands::{TRUCK, set},
    fake::*,
};

const GROUPS: u16 = 24;

/// Each region has four servers of its own.
fn many_groups() -> Bench {
    shards(GROUPS, 1)
}

fn shards(groups: u16, regions_each: u16) -> Bench {
    let key = |n: u16| SecretKey::from_seed([110 + n as u8; 32]);
    let mut fixture = row(groups * regions_each, vec![vehicle(50, 0, Plan::Stop)], |charter| {
        for n in 4..4 * groups {
            let (agency, address) = (AgencyId(n % 4), format!("127.0.0.1:{}", 7_400 + n));
            charter.servers.push(Server { agency, key: key(n).public(), address });
        }
        for (region, number) in charter.regions.iter_mut().zip(0..) {
            let first = 4 * (number / regions_each);
            region.servers = (first..first + 4).map(ServerId).collect();
        }
    });
    fixture.server_keys.extend((4..4 * groups).map(key));
    Bench::new(fixture)
}

fn links(bench: &Bench) -> usize {
    bench.servers.iter().filter(|server| server.is_wanted).count()
}

fn search_the_world(bench: &mut Bench) {
    let search = bench.ask(|session, _| session.locate(EntityId::new(WEST, 999)));
    assert!(matches!(bench.wait_for(search), News::Failed(_, Error::NotFound(_))));
    assert_eq!(links(bench), bench.servers.len());
}

#[test]
fn idle_links_are_closed_and_are_made_again_when_they_are_needed() {
    let mut bench = many_groups();
    search_the_world(&mut bench);
    let reader = bench.subscribe(EAST, 1);
    bench.run_until(|bench| links(bench) == 64);
    let group = bench.fixture.world.edition().group(EAST);
    assert!(group.iter().all(|it| bench.servers[it.index()].is_wanted));
    assert!(!bench.servers[0].is_wanted, "the truck's group is among those that stay");

    let command = bench.send(set(TRUCK)).id;
    assert_eq!(bench.answer_to(command), Ok(Some(TRUCK)));
    assert!(bench.blocks(reader).skip(20).all(|(_, lag_ms)| lag_ms < TICK_MS));
    search_the_world(&mut bench);
}

#[test]
fn as_many_links_stay_however_many_regions_each_group_runs() {
    for (groups, regions_each, kept) in [(2, 20, 8), (18, 3, 64)] {
        let mut bench = shards(groups, regions_each);
        search_the_world(&mut bench);
        bench.run_ms(30_000);
        assert_eq!(links(&bench), kept, "{groups} groups");
    }
}

#[test]
fn a_link_that_is_needed_as_it_closes_is_not_taken_for_lost() {
    let mut bench = many_groups();
    search_the_world(&mut bench);
    bench.run_until(|bench| links(bench) == 64);
    search_the_world(&mut bench);
}

#[test]
fn a_client_that_surveys_the_servers_keeps_its_links_for_the_next_survey() {
    let mut bench = many_groups();
    let all = Vec::from_iter(bench.servers.iter().map(|server| server.id));
    bench.ask(|session, now| session.status(now, &all, TIMEOUT)).unwrap();
    bench.run_ms(30_000);
    assert_eq!(links(&bench), all.len());
}
