//! A disk in memory that fails at a chosen operation, in the worst ways that Linux allows.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
};

use baton_server::{Disk, testing::MemoryDisk};

use crate::dice::Dice;

const SECTOR: usize = 512;

pub type Files = BTreeMap<String, Vec<u8>>;
/// What is done, and to which kind of file.
pub type Operation = (&'static str, String);

pub struct Fault {
    pub at: Operation,
    /// So many such operations succeed first.
    pub after: usize,
    /// Otherwise only that one operation fails.
    pub cuts_power: bool,
}

pub struct Volume {
    cache: MemoryDisk,
    durable: MemoryDisk,
    /// Every volume has the same supply.
    is_power_off: Arc<AtomicBool>,
    state: Mutex<State>,
}

pub struct State {
    pub fault: Option<Fault>,
    pub struck: Vec<Operation>,
    pub done: BTreeSet<Operation>,
    dirty: Vec<(String, Range<usize>)>,
    dice: Dice,
}

pub fn kind_of(name: &str) -> String {
    name.trim_end_matches(|it: char| it == '-' || it.is_ascii_digit()).into()
}

impl Volume {
    pub fn new(seed: u64, is_power_off: Arc<AtomicBool>) -> Self {
        let (cache, durable, struck, done, dirty) = Default::default();
        let state = State { fault: None, struck, done, dirty, dice: Dice::new(seed) }.into();
        Self { cache, durable, is_power_off, state }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Any of the sectors that were not synced may have reached the disk.
    pub fn lose_power(&self) {
        let mut state = self.state();
        let lost_one_in = state.dice.pick(&[1, 2, 20]);
        for (name, range) in mem::take(&mut state.dirty) {
            for start in range.clone().step_by(SECTOR) {
                if !state.dice.one_in(lost_one_in) {
                    self.write_back(&name, start..range.end.min(start + SECTOR));
                }
            }
        }
        self.cache.files().clone_from(&self.durable.files());
    }

    /// Changes the files of a server that is off.
    pub fn tamper(&self, change: impl FnOnce(&mut Files)) {
        self.lose_power();
        change(&mut self.durable.files());
        self.lose_power();
    }

    /// Flips a bit under a running server.
    pub fn rot(&self, name: &str, at: usize) {
        for image in [&self.cache, &self.durable] {
            let mut files = image.files();
            files.get_mut(name).and_then(|it| it.get_mut(at)).into_iter().for_each(|it| *it ^= 1);
        }
    }

    pub fn files(&self) -> Files {
        self.cache.files().clone()
    }

    fn write_back(&self, name: &str, range: Range<usize>) {
        let bytes = self.cache.read_at(name, range.start as u64, range.len()).unwrap();
        self.durable.write_at(name, range.start as u64, &bytes).unwrap();
    }

    /// `act` is told whether the operation is to fail. It may have taken effect all the same.
    fn attempt<T>(
        &self,
        (verb, name): (&'static str, &str),
        act: impl FnOnce(&mut State, bool) -> io::Result<T>,
    ) -> io::Result<T> {
        if self.is_power_off.load(Ordering::Relaxed) {
            return Err(io::Error::other("the power is off"));
        }
        let (mut state, operation) = (self.state(), (verb, kind_of(name)));
        state.done.insert(operation.clone());
        let is_due = |it: &mut Fault| {
            it.at == operation && it.after.checked_sub(1).map(|left| it.after = left).is_none()
        };
        let Some(fault) = state.fault.take_if(is_due) else { return act(&mut state, false) };
        if state.dice.one_in(2) {
            _ = act(&mut state, true);
        }
        state.struck.push(operation);
        self.is_power_off.store(fault.cuts_power, Ordering::Relaxed);
        Err(io::Error::other("Input/output error"))
    }
}

impl Disk for Volume {
    fn list(&self) -> io::Result<Vec<String>> {
        self.attempt(("list", ""), |_, _| self.cache.list())
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        self.cache.size(name)
    }

    fn read_at(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.attempt(("read", name), |_, _| self.cache.read_at(name, offset, len))
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.attempt(("write", name), |state, fails| {
            let len = if fails { state.dice.below(bytes.len() + 1) } else { bytes.len() };
            state.dirty.push((name.into(), offset as usize..offset as usize + len));
            self.cache.write_at(name, offset, &bytes[..len])
        })
    }

    /// One that fails leaves its pages in the cache, marked clean.
    fn sync(&self, name: &str) -> io::Result<()> {
        self.attempt(("sync", name), |state, fails| {
            self.cache.read_at(name, 0, 0)?;
            let dirty = Vec::from_iter(state.dirty.extract_if(.., |it| it.0 == name));
            if !fails {
                self.durable.write_at(name, 0, &[])?;
                dirty.into_iter().for_each(|(_, range)| self.write_back(name, range));
            }
            Ok(())
        })
    }

    fn is_slow(&self) -> bool {
        self.state().dice.one_in(2)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.attempt(("rename", to), |state, _| {
            self.cache.rename(from, to)?;
            state.dirty.retain(|it| it.0 != to);
            state.dirty.iter_mut().filter(|it| it.0 == from).for_each(|it| it.0 = to.into());
            self.durable.write_at(from, 0, &[]).and(self.durable.rename(from, to))
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.attempt(("remove", name), |state, _| {
            state.dirty.retain(|it| it.0 != name);
            self.durable.files().remove(name);
            self.cache.remove(name)
        })
    }
}
