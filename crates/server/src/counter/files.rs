//! The counter of a real server, in two small files.
//!
//! The *volatile* one is in memory, and is written at each flush. It outlasts the process and not the
//! machine. The *lasting* one is synced when a run first flushes, and again when the server stops. So a
//! flush costs no sync, and only a power cut leaves the disk in doubt. So does any reboot if the lasting
//! file is on the data's own volume. A *second store* is a lasting file that is read and synced at each flush,
//! on a thread of its own and while the log is synced.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
};

use baton_protocol::{ServerId, World};
use baton_setup::{Readers, make_folder, sync_names};
use bytes::Bytes;
use rustix::process::geteuid;

use super::{
    Counter, LogEnd, Reading, SyncLog, Verdict,
    cell::{Cell, SLOT_BYTES, naming},
};

/// Where a server's counter is kept.
#[derive(Clone, Debug)]
pub struct CounterFolders {
    /// The server's data folder, which must exist.
    pub data: PathBuf,
    /// A folder that outlasts a reboot, and is no part of a snapshot of the data.
    pub lasting: PathBuf,
    /// A folder in memory. By default it is one of the user's own in `/dev/shm`.
    pub volatile: Option<PathBuf>,
    pub is_second_store: bool,
}

impl CounterFolders {
    pub fn new(data: impl Into<PathBuf>, lasting: impl Into<PathBuf>) -> Self {
        Self { data: data.into(), lasting: lasting.into(), volatile: None, is_second_store: false }
    }
}

pub struct FileCounter {
    volatile: Option<Cell>,
    lasting: Option<Arc<Cell>>,
    is_second_store: bool,
    at_start: Reading,
    run: Mutex<Run>,
}

#[derive(Default)]
struct Run {
    counted: Option<u64>,
    has_flushed: bool,
    copier: Option<Copier>,
}

/// The thread that saves copies in a second store. It ends when this is dropped.
struct Copier {
    orders: SyncSender<Order>,
    results: Receiver<io::Result<()>>,
}

struct Order {
    counted: Option<u64>,
    sequence: u64,
    copy: Bytes,
}

impl Copier {
    fn start(store: Arc<Cell>) -> io::Result<Self> {
        store.make_slots().map_err(|error| naming(&store.path, error))?;
        let ((orders, queue), (done, results)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
        thread::Builder::new().name("second store".into()).spawn(move || {
            let mut slot = store.slot;
            for Order { counted, sequence, copy } in queue {
                slot = 1 - slot;
                let checked = check_not_rolled_back(&store, counted);
                _ = done.send(checked.and_then(|()| store.save_copy(slot, sequence, &copy)));
            }
        })?;
        Ok(Self { orders, results })
    }
}

/// A machine that is put back with its memory runs on with no start, and only the store can tell.
fn check_not_rolled_back(store: &Cell, counted: Option<u64>) -> io::Result<()> {
    let stored = store.read_from_device()?;
    if counted.is_some_and(|counted| counted < stored) {
        let problem = "it is ahead of this process, as when a machine is put back from a \
                       snapshot: start the server again, and it will rejoin its groups";
        return Err(naming(&store.path, io::Error::other(problem)));
    }
    Ok(())
}

impl FileCounter {
    /// Call it with the data folder locked. A file that cannot be written is done without, since that
    /// can only put the disk in doubt. But a second store is a promise, and must work.
    pub fn open(world: &World, server: ServerId, folders: &CounterFolders) -> io::Result<Self> {
        let name = format!("counter-{:.16}-server-{server}", world.id());
        let volatile = open_volatile(folders, &name).inspect_err(|error| {
            tracing::warn!(%error, "with no counter in memory, after a crash the disk counts as possibly rolled back");
        });
        let lasting = match open_lasting(folders, &name) {
            Err(error) if folders.is_second_store => return Err(error),
            lasting => lasting.inspect_err(|error| {
                tracing::warn!(%error, "with no `--counter` folder, after a reboot the disk counts as possibly rolled back");
            }),
        };
        let (volatile, lasting) = (volatile.ok(), lasting.ok().map(Arc::new));
        let at_start = volatile.iter().chain(lasting.as_deref()).map(|cell| cell.at_start).max();
        let (at_start, is_second_store) = (at_start.unwrap_or_default(), folders.is_second_store);
        let copier = lasting.clone().filter(|_| is_second_store).map(Copier::start).transpose()?;
        let run = Mutex::new(Run { copier, ..Run::default() });
        Ok(Self { volatile, lasting, is_second_store, at_start, run })
    }

    /// Makes the counter outlast a reboot. Call it only once the server can sign nothing more.
    pub fn close(&self) -> io::Result<()> {
        let Some(sequence) = self.run().counted else { return Ok(()) };
        self.lasting.iter().try_for_each(|cell| cell.save(Reading { sequence, is_last: true }))
    }

    /// Where its second store is, if it has one.
    pub fn second_store(&self) -> Option<&Path> {
        self.lasting.as_deref().filter(|_| self.is_second_store).map(|cell| &*cell.path)
    }

    /// The counter in memory is kept beside a second store too. Otherwise it would still vouch for the
    /// disk as an earlier run left it, to a start that has another `--counter`.
    fn note_counted(&self, run: &mut Run, sequence: u64) -> io::Result<()> {
        let reading = Reading { sequence, is_last: true };
        self.volatile.iter().try_for_each(|cell| cell.write(reading))?;
        run.counted = Some(sequence);
        Ok(())
    }

    fn run(&self) -> MutexGuard<'_, Run> {
        self.run.lock().expect("nothing panics while holding the lock")
    }
}

impl Counter for FileCounter {
    fn judge(&self, log: LogEnd) -> Verdict {
        self.at_start.judge(log)
    }

    fn catch_up(&self, sequence: u64) -> io::Result<()> {
        let reading = Reading { sequence, is_last: true };
        if self.is_second_store {
            self.lasting.iter().try_for_each(|cell| cell.save(reading))?;
        }
        self.note_counted(&mut self.run(), sequence)
    }

    fn advance(&self, sequence: u64) -> io::Result<()> {
        if self.is_second_store {
            let counted = self.run().counted;
            self.lasting.iter().try_for_each(|cell| check_not_rolled_back(cell, counted))?;
        }
        self.catch_up(sequence)?;
        // This takes back what the last stop said, before anything is signed that would belie it.
        if !self.is_second_store && !self.run().has_flushed {
            let reading = Reading { sequence, is_last: false };
            self.lasting.iter().try_for_each(|cell| cell.save(reading))?;
            self.run().has_flushed = true;
        }
        Ok(())
    }

    fn copy_bytes_max(&self) -> usize {
        if self.is_second_store { SLOT_BYTES } else { 0 }
    }

    fn advance_beside(&self, sequence: u64, copy: &Bytes, sync_log: SyncLog) -> io::Result<()> {
        const RUNS: &str = "the thread runs for as long as it can be given orders";
        let mut run = self.run();
        let copier = run.copier.as_ref().expect("only a second store takes copies");
        let order = Order { counted: run.counted, sequence, copy: copy.clone() };
        copier.orders.send(order).expect(RUNS);
        sync_log().and(copier.results.recv().expect(RUNS))?;
        self.note_counted(&mut run, sequence)
    }

    fn copy(&self) -> Bytes {
        self.lasting.as_ref().map(|cell| cell.copy.clone()).unwrap_or_default()
    }

    fn is_slow(&self) -> bool {
        self.is_second_store
    }
}

fn open_volatile(folders: &CounterFolders, name: &str) -> io::Result<Cell> {
    let own = || PathBuf::from(format!("/dev/shm/baton-{}", geteuid().as_raw()));
    let folder = folders.volatile.clone().unwrap_or_else(own);
    // The file is never synced, so one that has outlasted a boot must not be found. And copies of a
    // world that run on one machine must not share it.
    let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
    let place = blake3::hash(
        &[&boot, folders.data.canonicalize()?.as_os_str().as_encoded_bytes()].concat(),
    );
    let open = || {
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        // Anyone may make a name in `/dev/shm`, and whoever can write the counter can vouch for a disk.
        let about = fs::symlink_metadata(&folder)?;
        if !about.is_dir() || about.uid() != geteuid().as_raw() || about.mode() & 0o022 != 0 {
            return Err(io::Error::other("it is not a folder that this user alone can write in"));
        }
        Cell::open(folder.join(format!("{name}-{:.16}", place.to_hex())))
    };
    open().map_err(|error| naming(&folder, error))
}

fn open_lasting(folders: &CounterFolders, name: &str) -> io::Result<Cell> {
    let folder = &folders.lasting;
    let open = || {
        make_folder(folder, Readers::Owner)?;
        let is_beside_data = folder.metadata()?.dev() == folders.data.metadata()?.dev();
        if folders.is_second_store && is_beside_data {
            return Err(io::Error::other(
                "it is on the data's own volume, and a second store must not be rolled back with that. \
                 Mount another volume there, or do without by setting BATON_SECOND_STORE=false",
            ));
        }
        let mut cell = Cell::open(folder.join(name))?;
        // A snapshot of the volume brings it back too. So it can expose a disk, but not vouch for one.
        cell.at_start.is_last &= !is_beside_data;
        sync_names(folder).map(|()| cell)
    };
    open().map_err(|error| naming(folder, error))
}
