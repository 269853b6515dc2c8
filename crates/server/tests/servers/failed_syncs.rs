//! A sync that has failed has written nothing, though the file reads as if it had.

use std::{
    io,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Disk, Job, Machine, Node, ServerError,
    testing::{self, MemoryDisk, TestNet},
};

const SECOND: Duration = Duration::from_secs(1);
const SERVERS: [ServerId; 4] = [ServerId(0), ServerId(1), ServerId(2), ServerId(3)];

/// A volume whose room is found only when pages are written back, as a thin one's is. Linux marks
/// the pages clean if that fails, and keeps them in its cache.
#[derive(Default)]
struct Volume {
    cache: MemoryDisk,
    durable: MemoryDisk,
    dirty: Mutex<Vec<(String, Range<usize>)>>,
    is_full: AtomicBool,
    /// While it is full, only the files whose names begin so need more room.
    growing: &'static str,
    /// Whether a process dies at a sync that fails, and so can do nothing about it.
    kills: bool,
    has_killed: AtomicBool,
}

impl Volume {
    fn lose_power(&self) {
        self.dirty.lock().unwrap().clear();
        self.cache.files().clone_from(&self.durable.files());
    }
}

impl Disk for Volume {
    fn list(&self) -> io::Result<Vec<String>> {
        self.cache.list()
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        self.cache.size(name)
    }

    fn read_at(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.cache.read_at(name, offset, len)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.has_killed.load(Ordering::Relaxed) {
            return Err(io::Error::other("the process is dead"));
        }
        let start = offset as usize;
        self.dirty.lock().unwrap().push((name.into(), start..start + bytes.len()));
        self.cache.write_at(name, offset, bytes)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let dirty = Vec::from_iter(self.dirty.lock().unwrap().extract_if(.., |it| it.0 == name));
        if self.is_full.load(Ordering::Relaxed)
            && name.starts_with(self.growing)
            && !dirty.is_empty()
        {
            self.has_killed.store(self.kills, Ordering::Relaxed);
            return Err(io::ErrorKind::StorageFull.into());
        }
        dirty.into_iter().try_for_each(|(_, range)| {
            let bytes = self.cache.read_at(name, range.start as u64, range.len())?;
            self.durable.write_at(name, range.start as u64, &bytes)
        })
    }

    fn is_slow(&self) -> bool {
        false
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.cache.rename(from, to).and(self.durable.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.dirty.lock().unwrap().retain(|it| it.0 != name);
        self.durable.files().remove(name);
        self.cache.remove(name)
    }
}

/// `None` once the server has stopped for its disk.
struct Process(Option<Node>);

impl Machine for Process {
    fn peers(&self) -> Vec<ServerId> {
        self.0.iter().flat_map(Node::peers).collect()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        self.0.iter_mut().zip([event]).for_each(|(node, event)| node.handle(now, event, out));
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        let next = self.0.as_mut().and_then(|node| node.step(now, out).ok());
        self.0.take_if(|_| next.is_none());
        Ok(next.unwrap_or(Moment::NEVER))
    }

    fn take_job(&mut self) -> Option<Job> {
        self.0.as_mut()?.take_job()
    }
}

#[test]
fn servers_that_start_again_after_a_full_disk_lose_nothing_in_a_later_power_cut() {
    fill_restart_and_cut_the_power(Fixture::grid(1, 1, 1), Volume::default);
}

#[test]
fn servers_that_die_at_a_failed_sync_lose_nothing_in_a_later_power_cut() {
    let volume = || Volume { kills: true, ..Volume::default() };
    fill_restart_and_cut_the_power(Fixture::grid(1, 1, 1), volume);
}

/// A checkpoint is written after the restart, so the last start cannot make the events again.
#[test]
fn events_whose_sync_has_failed_are_not_lost_in_a_later_power_cut() {
    let fixture = Fixture::with(
        1,
        1,
        1,
        |_, _| Vec::new(),
        |Charter { limits, .. }| {
            (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (10, 2);
        },
    );
    fill_restart_and_cut_the_power(fixture, || Volume { growing: "events", ..Volume::default() });
}

fn fill_restart_and_cut_the_power(fixture: Fixture, volume: impl Fn() -> Volume) {
    let volumes = SERVERS.map(|_| Arc::new(volume()));
    let start = |server: ServerId, now| {
        let volume = volumes[server.index()].clone();
        volume.has_killed.store(false, Ordering::Relaxed);
        Process(Some(testing::start(&fixture, server, volume, now).unwrap()))
    };
    let mut testnet = TestNet::new(fixture.world.clone(), |server| {
        testing::init_disk(&fixture, server, volumes[server.index()].clone());
        start(server, Moment(0))
    });
    let replicas = |testnet: &TestNet<Process>| {
        let nodes = testnet.machines.iter().flat_map(|process| &process.0);
        let replicas = nodes.flat_map(|node| node.status().replicas);
        Vec::from_iter(replicas.map(|replica| (replica.tick, replica.standing)))
    };
    testnet.run_for(SECOND, |_, _, _| {});
    volumes.iter().for_each(|volume| volume.is_full.store(true, Ordering::Relaxed));
    testnet.run_for(SECOND, |_, _, _| {});
    assert_eq!(replicas(&testnet), []);

    // The operators make room, and start the servers.
    volumes.iter().for_each(|volume| volume.is_full.store(false, Ordering::Relaxed));
    testnet.machines = SERVERS.map(|server| start(server, testnet.now)).into();
    testnet.run_for(3 * SECOND, |_, _, _| {});
    let (committed, _) = replicas(&testnet)[0];
    assert!(committed > Tick(90));

    volumes.iter().for_each(|volume| volume.lose_power());
    testnet.machines = SERVERS.map(|server| start(server, testnet.now)).into();
    let mut nodes = testnet.machines.iter().flat_map(|process| &process.0);
    assert!(nodes.all(|node| !node.lacks_history(RegionId(0))), "some blocks are lost");
    testnet.run_for(10 * SECOND, |_, _, _| {});
    let after = replicas(&testnet);
    assert!(
        after.iter().all(|it| it.0 > committed),
        "{committed} was committed, and now {after:?}"
    );
}
