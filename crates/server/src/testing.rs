//! A fixture's servers on one thread, with time made up and a network that loses nothing.

mod cached_disk;
mod counters;

use std::{
    collections::{BTreeMap, VecDeque},
    io, mem,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use baton_protocol::{testing::Fixture, *};
use baton_region::StandardRules;
use bytes::Bytes;
pub use cached_disk::CachedDisk;
pub use counters::{MemoryCounter, RolledBackCounter};

use crate::{Config, Counter, Disk, Job, Machine, Node, ServerError, init};

#[derive(Default)]
pub struct MemoryDisk {
    files: Mutex<BTreeMap<String, Vec<u8>>>,
    /// That of every file. By default the disk records none.
    birth: Option<u128>,
}

impl MemoryDisk {
    /// A disk whose files were born later than those of any before it.
    pub fn copy_of(files: BTreeMap<String, Vec<u8>>) -> Self {
        static COPIES: AtomicU64 = AtomicU64::new(0);
        Self { files: files.into(), birth: Some(COPIES.fetch_add(1, Ordering::Relaxed).into()) }
    }

    pub fn files(&self) -> MutexGuard<'_, BTreeMap<String, Vec<u8>>> {
        self.files.lock().expect("nothing panics while holding the lock")
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.files().keys().cloned().collect())
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        Ok(self.files().get(name).ok_or(io::ErrorKind::NotFound)?.len() as u64)
    }

    fn read_at(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let files = self.files();
        let file = files.get(name).ok_or(io::ErrorKind::NotFound)?;
        let rest = file.get(offset as usize..).unwrap_or_default();
        Ok(rest[..len.min(rest.len())].to_vec())
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut files = self.files();
        let (file, start) = (files.entry(name.into()).or_default(), offset as usize);
        file.resize(file.len().max(start), 0);
        // Not by resizing further, which goes a byte at a time in a build that is not optimised.
        let (within, beyond) = bytes.split_at(bytes.len().min(file.len() - start));
        file[start..][..within.len()].copy_from_slice(within);
        file.extend_from_slice(beyond);
        Ok(())
    }

    fn sync(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn is_slow(&self) -> bool {
        false
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let file = self.files().remove(from).ok_or(io::ErrorKind::NotFound)?;
        self.files().insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(self.files().remove(name).map(drop).ok_or(io::ErrorKind::NotFound)?)
    }

    fn birth(&self, name: &str) -> io::Result<Option<u128>> {
        Ok(self.files().get(name).map(|_| self.birth).ok_or(io::ErrorKind::NotFound)?)
    }
}

/// An outlet that keeps what it is given.
#[derive(Default)]
pub struct Sent(pub Vec<(Link, Bytes)>);

impl Outlet for Sent {
    fn send(&mut self, to: Link, frame: &[u8]) {
        self.0.push((to, Bytes::copy_from_slice(frame)));
    }

    fn backlog(&self, _: Link) -> usize {
        0
    }
}

/// The clocks this long after the world's start.
pub fn at(world: &World, steady: Moment) -> Now {
    Now { steady, unix_us: world.first_schedule().due_us(Tick(0)) + steady.0 as i64 }
}

fn wrong_by(now: Now, error_us: i64) -> Now {
    Now { unix_us: now.unix_us + error_us, ..now }
}

/// Makes a disk on which a server may vote from the start.
pub fn init_disk(fixture: &Fixture, server: ServerId, disk: Arc<dyn Disk>) {
    let genesis = |region: RegionId| Ok(fixture.genesis[region.index()].clone());
    init(&fixture.world, &fixture.server_keys[server.index()], disk, genesis)
        .expect("the disk is blank and sound");
}

/// Starts a server on whatever its disk holds. Only its mates can show that the disk is old.
pub fn start(
    fixture: &Fixture,
    server: ServerId,
    disk: Arc<dyn Disk>,
    now: Moment,
) -> Result<Node, ServerError> {
    start_with_counter(fixture, server, (disk, Arc::new(RolledBackCounter)), now)
}

pub fn start_with_counter(
    fixture: &Fixture,
    server: ServerId,
    (disk, counter): (Arc<dyn Disk>, Arc<dyn Counter>),
    now: Moment,
) -> Result<Node, ServerError> {
    let config = Config {
        world: fixture.world.clone(),
        key: fixture.server_keys[server.index()].clone(),
        rules: Arc::new(StandardRules),
        disk,
        counter,
        entropy: *blake3::hash(&encode(&(server, now.0))).as_bytes(),
        segment_bytes: 1 << 16,
        history_bytes: 0,
    };
    Node::start(config, at(&fixture.world, now))
}

/// A server, or `None` while it is switched off.
pub struct Slot(pub Option<Node>);

impl Machine for Slot {
    fn peers(&self) -> Vec<ServerId> {
        self.0.iter().flat_map(Node::peers).collect()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        self.0.iter_mut().for_each(|node| node.handle(now, event.clone(), out));
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        self.0.as_mut().map_or(Ok(Moment::NEVER), |node| node.step(now, out))
    }

    fn take_job(&mut self) -> Option<Job> {
        self.0.as_mut()?.take_job()
    }
}

/// Every server of a world, in order.
pub struct TestNet<M> {
    pub machines: Vec<M>,
    pub now: Moment,
    /// How long a frame takes between servers. It is zero at first, and may only grow.
    pub one_way: Duration,
    /// What each server's wall clock adds to the time.
    pub clock_errors_us: Vec<i64>,
    in_flight: VecDeque<(Moment, ServerId, LinkEvent)>,
    world: Arc<World>,
    sent: Vec<Sent>,
}

impl<M: Machine> TestNet<M> {
    pub fn new(world: Arc<World>, machine: impl FnMut(ServerId) -> M) -> Self {
        let sent = world.edition().server_ids().map(|_| Sent::default()).collect();
        Self {
            machines: world.edition().server_ids().map(machine).collect(),
            now: Moment(0),
            one_way: Duration::ZERO,
            clock_errors_us: world.edition().server_ids().map(|_| 0).collect(),
            in_flight: VecDeque::new(),
            world,
            sent,
        }
    }

    pub fn deliver(&mut self, to: ServerId, event: LinkEvent) {
        let now = wrong_by(at(&self.world, self.now), self.clock_errors_us[to.index()]);
        self.machines[to.index()].handle(now, event, &mut self.sent[to.index()]);
    }

    /// `tap` sees each frame that is sent, with its sender. It is all that becomes of a client's.
    pub fn run_for(&mut self, time: Duration, mut tap: impl FnMut(ServerId, Link, &Bytes)) {
        self.run_altering(time, |from, to, frame| tap(from, to, frame));
    }

    /// The same, with a tap that may change what is delivered.
    pub fn run_altering(
        &mut self,
        time: Duration,
        mut tap: impl FnMut(ServerId, Link, &mut Bytes),
    ) {
        let end = self.now + time;
        while self.now < end {
            let mut next = end;
            let machines = self.machines.iter_mut().zip(&self.clock_errors_us);
            for ((machine, error_us), sent) in machines.zip(&mut self.sent) {
                let wake = machine.step(wrong_by(at(&self.world, self.now), *error_us), sent);
                next = next.min(wake.expect("the disk does not fail"));
                while let Some(job) = machine.take_job() {
                    next = if job.is_urgent() { self.now } else { next };
                    job.run(&mut || {});
                }
            }
            for from in self.world.edition().server_ids() {
                for (link, mut frame) in mem::take(&mut self.sent[from.index()].0) {
                    tap(from, link, &mut frame);
                    if let Link::Server(to) = link {
                        let event = LinkEvent::Frame(Link::Server(from), frame);
                        self.in_flight.push_back((self.now + self.one_way, to, event));
                    }
                }
            }
            next = self.in_flight.front().map_or(next, |(at, ..)| next.min(*at));
            while let Some((_, to, event)) = self.in_flight.pop_front_if(|it| it.0 <= self.now) {
                self.deliver(to, event);
            }
            self.now = next.max(self.now);
        }
    }
}
