//! One site's router: what leaves by its uplink, and what comes in by its downlink.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{Read, Write},
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender},
    },
    time::{Duration, Instant},
};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{
    Site,
    conditions::Conditions,
    path::Path,
    queue::{Capacity, Queue},
    tally::Tally,
};

const PACKET_BYTES_MAX: usize = 1_500;
/// One site that floods must not keep its thread from the other sites for long.
const READS_AT_ONCE_MAX: usize = 1_024;

pub(super) struct Packet {
    bytes: Box<[u8]>,
    to: Site,
    /// The longest that it can have waited to be read.
    unread: Duration,
}

impl AsRef<[u8]> for Packet {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A packet, and when it reaches its site's downlink.
pub(super) type Flight = (Duration, Packet);

/// The last stretch of a packet's way, into one site.
pub(super) struct Downlink {
    device: Arc<File>,
    inbox: Receiver<Flight>,
    /// By time of arrival, and then by order of coming.
    approaching: BTreeMap<(Duration, u64), Packet>,
    count: u64,
    queue: Queue<Packet>,
}

/// The first stretch, out of one site.
pub(super) struct Uplink {
    device: Arc<File>,
    /// When the device was last found to have nothing more.
    drained_at: Duration,
    queue: Queue<Packet>,
    /// By site.
    paths: Vec<(Path, Sender<Flight>)>,
    rng: ChaCha8Rng,
}

pub(super) struct Router {
    pub site: Site,
    pub uplink: Uplink,
    pub downlink: Downlink,
    /// Delivery is most of the work, and more than a third of it is to the clients. They have no
    /// queue to share, so each router delivers its own packets to them.
    pub to_clients: Downlink,
}

impl Router {
    /// Does all that is due.
    pub fn turn(&mut self, epoch: Instant, conditions: &Conditions, tally: &mut Tally) {
        let capacity = conditions.capacity;
        (self.uplink.queue.capacity, self.downlink.queue.capacity) = (capacity, capacity);
        self.downlink.receive(epoch, tally);
        self.to_clients.receive(epoch, tally);
        self.uplink.send(epoch, conditions, tally);
    }
}

impl Uplink {
    pub fn new(device: Arc<File>, paths: Vec<(Path, Sender<Flight>)>, rng: ChaCha8Rng) -> Self {
        let queue = Queue::new(Capacity::unlimited());
        Self { device, drained_at: Duration::ZERO, queue, paths, rng }
    }

    fn send(&mut self, epoch: Instant, conditions: &Conditions, tally: &mut Tally) {
        let mut buffer = [0; PACKET_BYTES_MAX];
        for _ in 0..READS_AT_ONCE_MAX {
            let read = self.device.read(&mut buffer);
            let now = epoch.elapsed();
            self.dispatch(now, conditions, tally);
            let Ok(length) = read else { return self.drained_at = now };
            let bytes = &buffer[..length];
            if let Some(to) = Site::of_packet(bytes).filter(|to| to.index() < self.paths.len()) {
                let packet = Packet { bytes: bytes.into(), to, unread: now - self.drained_at };
                tally.dropped += u64::from(!self.queue.push(now, packet));
            }
        }
    }

    fn dispatch(&mut self, now: Duration, conditions: &Conditions, tally: &mut Tally) {
        while let Some((left, packet)) = self.queue.pop(now) {
            let route = conditions.routes[packet.to.index()];
            if route.loss > 0.0 && self.rng.random_bool(route.loss) {
                tally.lost += 1;
                continue;
            }
            let (path, inbox) = &mut self.paths[packet.to.index()];
            // It fails only when the links are being taken down.
            let _ = inbox.send((path.arrival(left, route.length, &mut self.rng), packet));
        }
    }
}

impl Downlink {
    pub fn new(device: Arc<File>) -> (Self, Sender<Flight>) {
        let ((sender, inbox), queue) = (mpsc::channel(), Queue::new(Capacity::unlimited()));
        (Self { device, inbox, approaching: BTreeMap::new(), count: 0, queue }, sender)
    }

    /// Each packet meets the downlink as that was when it arrived, however late this is called.
    fn receive(&mut self, epoch: Instant, tally: &mut Tally) {
        let now = epoch.elapsed();
        for (at, packet) in self.inbox.try_iter() {
            self.count += 1;
            self.approaching.insert((at, self.count), packet);
        }
        while let Some(first) = self.approaching.first_entry().filter(|it| it.key().0 <= now) {
            let ((at, _), packet) = first.remove_entry();
            self.deliver(at, epoch, tally);
            tally.dropped += u64::from(!self.queue.push(at, packet));
        }
        self.deliver(now, epoch, tally);
    }

    fn deliver(&mut self, until: Duration, epoch: Instant, tally: &mut Tally) {
        while let Some((due, packet)) = self.queue.pop(until) {
            match self.device.write_all(&packet.bytes) {
                Ok(()) => tally.note_delivery(packet.unread + (epoch.elapsed() - due)),
                Err(_) => tally.dropped += 1,
            }
        }
    }
}
