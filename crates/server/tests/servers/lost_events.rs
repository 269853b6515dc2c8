//! Events are written a while after their blocks. Whenever the power fails, a server that starts
//! alone must have the events of every block that it has.

use std::{sync::Arc, time::Duration};

use baton_protocol::{testing::Fixture, *};
use baton_region::StandardRules;
use baton_server::{
    Disk, Machine, Node,
    testing::{self, CachedDisk, Sent, TestNet},
};

use crate::cached::{Servers, new_disk};

const SECOND: Duration = Duration::from_secs(1);
const REGION: RegionId = RegionId(0);
const WATCHED: ServerId = ServerId(3);
const KEEP_TICKS: u32 = 60;
const CLIENT: Link = Link::Client { agency: AgencyId(0), connection: 0 };

impl Servers {
    /// Its walkers turn so often that every block has events of its own.
    fn with_walkers() -> Self {
        let walkers = |_, bounds: Rect| {
            let still = Entity::still(Kind::Person, AgencyId(0), bounds.min);
            let walker = Entity { speed: 1_000, plan: Plan::Wander { turn_ticks: 2 }, ..still };
            vec![StandardRules::set_off(walker, Tick(0), 20); 10]
        };
        let fixture = Fixture::with(1, 1, 1, walkers, |Charter { limits, .. }| {
            (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (15, 2);
            limits.keep_ticks = KEEP_TICKS;
        });
        Self::start(fixture)
    }

    /// Starts the server on this disk, and asks it for every tick that it owes.
    /// Returns whether the start had to write events again.
    fn assert_serves(&self, disk: &Arc<CachedDisk>) -> bool {
        let before = event_files(disk);
        // It serves only once its mates have answered. These have nothing but the genesis to offer.
        let mut alone = TestNet::new(self.fixture.world.clone(), |server| {
            let disk =
                if server == WATCHED { disk.clone() } else { new_disk(&self.fixture, server) };
            testing::start(&self.fixture, server, disk, Moment(0)).unwrap()
        });
        let has_mended = event_files(disk) != before;
        let node = WATCHED.index();
        let newest = newest_tick(&alone.machines[node]);
        while alone.machines[node].status().replicas[0].standing == Standing::CatchingUp {
            alone.run_for(SECOND / 100, |_, _, _| {});
        }
        let (now, node) = (testing::at(&self.fixture.world, alone.now), &mut alone.machines[node]);
        let mut verifier = Verifier::new(self.fixture.world.clone());
        for tick in (newest.minus(KEEP_TICKS).next().0..=newest.0).map(Tick) {
            let (mut out, request) = (Sent::default(), Request::Await { region: REGION, tick });
            let now = Now { steady: now.steady + SECOND / 100 * tick.0, ..now };
            node.handle(now, LinkEvent::Frame(CLIENT, encode(&request).into()), &mut out);
            node.step(now, &mut out).unwrap();
            let answer = out.0.iter().rfind(|(to, _)| *to == CLIENT).map(|it| decode(&it.1));
            let Some(Ok(Response::Block(block))) = answer else { panic!("{tick}: {answer:?}") };
            assert!(verifier.block(block).is_ok());
            std::iter::from_fn(|| node.take_job()).for_each(|job| job.run(&mut || {}));
        }
        has_mended
    }
}

fn newest_tick(node: &Node) -> Tick {
    node.status().replicas[0].tick
}

fn event_files(disk: &CachedDisk) -> Vec<Vec<u8>> {
    let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with("events-"));
    names.map(|name| disk.read_at(&name, 0, usize::MAX).unwrap()).collect()
}

#[test]
fn no_power_loss_loses_events_and_nor_does_another_during_the_start() {
    let mut group = Servers::with_walkers();
    group.testnet.run_for(8 * SECOND, |_, _, _| {});
    let disk = group.disks[WATCHED.index()].clone();
    disk.take_crashes();
    group.testnet.run_for(SECOND, |_, _, _| {});
    let mut mended = 0;
    for (n, crashed) in disk.take_crashes().into_iter().enumerate() {
        crashed.take_crashes();
        mended += usize::from(group.assert_serves(&crashed));
        for again in crashed.take_crashes().iter().filter(|_| n % 32 == 0) {
            group.assert_serves(again);
        }
    }
    assert!(mended > 25, "only {mended} starts had events to write again");
}

#[test]
fn a_file_of_events_goes_with_its_segment() {
    let mut group = Servers::with_walkers();
    let disk = group.disks[WATCHED.index()].clone();
    disk.write_at("events-00009999", 0, b"of a segment that is gone").unwrap();
    group.testnet.machines[WATCHED.index()] =
        testing::start(&group.fixture, WATCHED, disk.clone(), Moment(0)).unwrap();
    group.testnet.run_for(20 * SECOND, |_, _, _| {});
    let names = disk.list().unwrap();
    let numbers = Vec::from_iter(names.iter().filter_map(|name| name.strip_prefix("events-")));
    assert!(!numbers.is_empty() && !names.contains(&"log-00000001".into()));
    assert!(numbers.iter().all(|number| names.contains(&format!("log-{number}"))), "{names:?}");
}

#[test]
fn a_replaced_disk_keeps_events_beside_its_log_once_it_has_a_checkpoint_of_its_own() {
    let mut group = Servers::with_walkers();
    group.testnet.run_for(8 * SECOND, |_, _, _| {});
    let blank = Arc::new(CachedDisk::default());
    group.testnet.machines[WATCHED.index()] =
        testing::start(&group.fixture, WATCHED, blank.clone(), group.testnet.now).unwrap();
    let newest = |group: &Servers| newest_tick(&group.testnet.machines[WATCHED.index()]);
    while newest(&group) == Tick(0) {
        group.testnet.run_for(SECOND / 1_000, |_, _, _| {});
    }
    assert!(event_files(&blank).is_empty());
    group.testnet.run_for(6 * SECOND, |_, _, _| {});
    assert!(!event_files(&blank).is_empty());
    group.assert_serves(&blank.after_power_loss());
}

#[test]
fn events_that_no_replay_can_make_again_come_from_mates() {
    for has_damaged_log in [false, true] {
        let mut group = Servers::with_walkers();
        group.testnet.run_for(8 * SECOND, |_, _, _| {});
        let disk = group.disks[WATCHED.index()].after_power_loss();
        let names = disk.list().unwrap();
        for name in names.iter().filter(|name| name.starts_with("events-")) {
            disk.remove(name).unwrap();
        }
        // A flush near the end of each segment, so that the replay stops short.
        for name in names.iter().filter(|name| has_damaged_log && name.starts_with("log-")) {
            let bytes = disk.read_at(name, 0, usize::MAX).unwrap();
            let end = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
            disk.write_at(name, (end / 4096).saturating_sub(3) as u64 * 4096, &[0xff; 16]).unwrap();
        }
        group.testnet.machines[WATCHED.index()] =
            testing::start(&group.fixture, WATCHED, disk.clone(), group.testnet.now).unwrap();
        group.testnet.run_for(2 * SECOND, |_, _, _| {});
        group.assert_serves(&disk.after_power_loss());
    }
}
