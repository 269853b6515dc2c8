//! A disk that promises what the [`Disk`] trait says and nothing more.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex, MutexGuard},
};

use baton_server::Disk;

use crate::dice::Dice;

const SECTOR: usize = 512;

#[derive(Clone, Default)]
struct File {
    durable: Arc<Vec<u8>>,
    /// What the operating system's cache has in place of `durable`, if a sync has failed. It takes
    /// those pages for clean, so no later sync writes them.
    cached: Option<Arc<Vec<u8>>>,
    /// Writes that a power loss may keep, lose or tear.
    unsynced: Vec<(usize, Vec<u8>)>,
    /// Until it is first synced, a power loss may take its name too.
    named: bool,
    /// Where the last write that was synced began.
    tail: usize,
}

fn overlay(bytes: &mut Vec<u8>, offset: usize, new: &[u8]) {
    bytes.resize(bytes.len().max(offset + new.len()), 0);
    bytes[offset..offset + new.len()].copy_from_slice(new);
}

impl File {
    fn as_read(&self) -> Arc<Vec<u8>> {
        let mut bytes = self.cached.as_ref().unwrap_or(&self.durable).clone();
        for (offset, new) in &self.unsynced {
            overlay(Arc::make_mut(&mut bytes), *offset, new);
        }
        bytes
    }

    /// Each sector of each unsynced write arrives, does not, or is left as noise.
    fn tear(&mut self, dice: &mut Dice) {
        for (offset, bytes) in std::mem::take(&mut self.unsynced) {
            let arrives = dice.among([0, 50, 100]);
            for (sector, at) in bytes.chunks(SECTOR).zip((offset..).step_by(SECTOR)) {
                if dice.percent(arrives) {
                    overlay(Arc::make_mut(&mut self.durable), at, sector);
                } else if dice.percent(10) {
                    let noise = dice.bytes().repeat(SECTOR / 32);
                    overlay(Arc::make_mut(&mut self.durable), at, &noise[..sector.len()]);
                }
            }
        }
    }
}

/// All that is on a disk at one time. Copies share their bytes.
#[derive(Clone, Default)]
pub struct Image(BTreeMap<String, File>);

/// The way in which a disk operation fails, when a fault has been set for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doom {
    /// The process dies, and the operating system keeps what it had written.
    Kill,
    PowerLoss,
    /// The operation fails, and the process is left to notice.
    Error,
}

/// What a corruption hit.
pub enum Damage {
    /// What may be the log's last flush, whose loss cannot be told from a torn write.
    Tail,
    Elsewhere,
}

struct State {
    image: Image,
    dice: Dice,
    /// For what becomes of reads and of the cache.
    cache_dice: Dice,
    /// How many more reads will succeed, if one is to fail.
    read_fuse: Option<u64>,
    /// A fault that has been set: how many more operations that change the disk will succeed, and
    /// how the next one fails.
    fuse: Option<(u32, Doom)>,
    struck: Option<Doom>,
    full: bool,
    is_slow: bool,
    syncs: u32,
}

pub struct SimulatedDisk(Mutex<State>);

impl SimulatedDisk {
    pub fn new(image: Image, dice: Dice) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State {
            image,
            cache_dice: dice.aside(),
            read_fuse: None,
            dice,
            fuse: None,
            struck: None,
            full: false,
            is_slow: false,
            syncs: 0,
        })))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a run ends at its first panic")
    }

    pub fn image(&self) -> Image {
        self.state().image.clone()
    }

    pub fn replace(&self, image: Image) {
        self.state().image = image;
    }

    /// Half of all errors are followed or preceded by a read that fails, often in the next start.
    pub fn doom(&self, after_operations: u32, doom: Doom) {
        let State { fuse, read_fuse, cache_dice, .. } = &mut *self.state();
        *fuse = Some((after_operations, doom));
        if doom == Doom::Error && cache_dice.percent(50) {
            *read_fuse = Some(cache_dice.scale(1..=200) - 1);
        }
    }

    /// While it is full, no file can grow.
    pub fn set_full(&self, full: bool) {
        self.state().full = full;
    }

    pub fn set_slow(&self, is_slow: bool) {
        self.state().is_slow = is_slow;
    }

    pub fn defuse(&self) {
        let mut state = self.state();
        (state.fuse, state.read_fuse) = (None, None);
    }

    /// What has gone wrong since the process started.
    pub fn struck(&self) -> Option<Doom> {
        self.state().struck
    }

    pub fn take_syncs(&self) -> u32 {
        std::mem::take(&mut self.state().syncs)
    }

    /// The process has ended. Returns whether a power loss met writes that were not synced.
    pub fn release(&self, doom: Doom) -> bool {
        let State { image, dice, struck, .. } = &mut *self.state();
        *struck = None;
        if doom != Doom::PowerLoss {
            return false;
        }
        let torn = image.0.values().any(|file| !file.unsynced.is_empty());
        image.0.retain(|_, file| {
            file.tear(dice);
            file.cached = None;
            file.named |= dice.percent(50);
            file.named
        });
        torn
    }

    /// Spoils a bit, a sector or the whole rest of one file, on a disk that has lost power.
    pub fn corrupt(&self) -> Option<Damage> {
        let State { image, dice, .. } = &mut *self.state();
        let in_use = |name: &str, file: &File| name.starts_with("log-") && file.tail > 0;
        let newest = image.0.iter().rev().find(|(name, file)| in_use(name, file));
        let newest = newest.map(|(name, _)| name.clone()).unwrap_or_default();
        let (name, file) = dice.pick(image.0.iter_mut().filter(|(_, f)| !f.durable.is_empty()))?;
        let bytes = Arc::make_mut(&mut file.durable);
        let start = dice.roll(0..bytes.len());
        let end = bytes.len().min(start + dice.among([1, 1, SECTOR, usize::MAX / 2]));
        let flip = 1 << dice.roll(0..8);
        bytes[start..end].iter_mut().for_each(|byte| *byte ^= flip);
        let tail = name.starts_with("log-") && (name.as_str(), end) > (newest.as_str(), file.tail);
        Some(if tail { Damage::Tail } else { Damage::Elsewhere })
    }
}

impl State {
    fn read(&mut self) -> io::Result<()> {
        if self.read_fuse.take_if(|left| *left == 0).is_none() {
            self.read_fuse.iter_mut().for_each(|left| *left -= 1);
            return Ok(());
        }
        self.struck.get_or_insert(Doom::Error);
        Err(io::Error::other("a simulated failure to read"))
    }

    /// Runs a change. A doomed one fails, and may or may not have happened.
    fn change(&mut self, apply: impl FnOnce(&mut Image) -> io::Result<()>) -> io::Result<()> {
        if self.struck.is_some_and(|doom| doom != Doom::Error) {
            return Err(io::Error::other("the process is dead"));
        }
        let Some((_, doom)) = self.fuse.take_if(|(left, _)| *left == 0) else {
            self.fuse.iter_mut().for_each(|(left, _)| *left -= 1);
            return apply(&mut self.image);
        };
        self.struck = Some(doom);
        if self.dice.percent(50) {
            apply(&mut self.image)?;
        }
        Err(io::Error::other("a simulated failure"))
    }
}

fn missing() -> io::Error {
    io::ErrorKind::NotFound.into()
}

impl Disk for SimulatedDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let State { image, dice, .. } = &mut *self.state();
        Ok(dice.shuffled(image.0.keys().cloned()))
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        Ok(self.state().image.0.get(name).ok_or_else(missing)?.as_read().len() as u64)
    }

    fn read_at(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut state = self.state();
        state.read()?;
        let bytes = state.image.0.get(name).ok_or_else(missing)?.as_read();
        let rest = bytes.get(offset as usize..).unwrap_or_default();
        Ok(rest[..rest.len().min(len)].to_vec())
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut state, offset) = (self.state(), offset as usize);
        let allocated = state.image.0.get(name).map_or(0, |file| file.durable.len());
        let room = if state.full { allocated.saturating_sub(offset) } else { usize::MAX };
        state.change(|image| {
            let written = bytes[..bytes.len().min(room)].to_vec();
            image.0.entry(name.into()).or_default().unsynced.push((offset, written));
            Ok(())
        })?;
        if bytes.len() > room {
            state.struck = Some(Doom::Error);
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let state = &mut *self.state();
        state.syncs += 1;
        let result = state.change(|image| {
            let file = image.0.get_mut(name).ok_or_else(missing)?;
            for (offset, bytes) in file.unsynced.drain(..) {
                overlay(Arc::make_mut(&mut file.durable), offset, &bytes);
                file.cached.iter_mut().for_each(|it| overlay(Arc::make_mut(it), offset, &bytes));
                file.tail = offset;
            }
            file.named = true;
            Ok(())
        });
        // The operating system does not retry a write-back that failed. So a failed sync may lose
        // or tear the unsynced writes, as a power loss does. Its cache usually hides that, until the
        // power is really lost.
        if result.is_err()
            && state.struck == Some(Doom::Error)
            && let Some(file) = state.image.0.get_mut(name)
        {
            file.cached = state.cache_dice.percent(75).then(|| file.as_read());
            file.tear(&mut state.dice);
        }
        result
    }

    fn is_slow(&self) -> bool {
        self.state().is_slow
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.state().change(|image| {
            let file = image.0.remove(from).ok_or_else(missing)?;
            image.0.insert(to.into(), File { named: true, tail: 0, ..file });
            Ok(())
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.state().change(|image| image.0.remove(name).map(drop).ok_or_else(missing))
    }
}
