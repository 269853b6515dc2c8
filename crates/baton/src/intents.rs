//! A write of a program that has died never undoes one of the next program on its machine.
//!
//! Each program writes the last tick of its writes down before they leave, in a file that it keeps
//! locked while it lives. The next one waits for the last ticks in the files that nobody holds.
//! `python/src/baton/intents.py` keeps the same files, and gives their format.

use std::{
    convert::Infallible,
    fs::{self, DirBuilder, File, TryLockError},
    io::{self, ErrorKind, Read},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use baton_client::{Client, Unwritten};
use baton_console::OutcomeUnknown;
use baton_gateway::state_folder;
use baton_protocol::Tick;

use crate::output::remark;

/// So many files outlast their last ticks, since an outage can bring those back.
const KEPT: usize = 64;
/// With the default lease, no outage sets the clock back so far at a steady speed.
const WAIT_MAX_S: f64 = 1_200.0;
const GLANCE: Duration = Duration::from_millis(1);
const GLANCE_AT_CLOCK: Duration = Duration::from_millis(20);

/// Runs `write` once no dead program's write can take effect, and keeps the next program from
/// overtaking it. It is given its first tick, since an outage can set the clock back after the wait.
/// The client must [write ahead](baton_client::Options::writes_ahead).
pub fn in_turn<T>(
    client: &Client,
    timeout: Duration,
    write: impl FnOnce(Tick) -> Result<T>,
) -> Result<T> {
    let (world, agency) = (client.world(), client.agency());
    let name = format!("{}-{}", world.id(), world.edition().agency(agency).name);
    let folder = state_folder().map(|it| it.join("calls").join(name));
    let dead = folder.as_deref().map(of_the_dead).unwrap_or_default();
    await_the_dead(client, &dead, timeout)?;
    let first_tick = dead.last().map_or(Tick(0), |(last, _)| last.next());
    let mut own = folder.and_then(|it| OwnFile::create(&it)).inspect_err(warn).ok();
    let result = thread::scope(|scope| {
        let (_under_way, end) = mpsc::channel::<Infallible>();
        let own = &mut own;
        scope.spawn(move || {
            while end.recv_timeout(GLANCE) == Err(RecvTimeoutError::Timeout) {
                let Ok(()) = client.write_ahead(|copies| {
                    own.iter_mut().for_each(|it| _ = it.note(&copies).inspect_err(warn));
                    Ok::<_, Infallible>(())
                });
            }
        });
        write(first_tick)
    });
    if !result.as_ref().is_err_and(|error| error.is::<OutcomeUnknown>()) {
        own.into_iter().for_each(OwnFile::remove);
    }
    result
}

fn warn(error: &io::Error) {
    remark(format!(
        "the command cannot be written down ({error}): set XDG_STATE_HOME to a folder of your own. \
         Otherwise, if a program is killed, let the world play for 15 s before the next"
    ));
}

fn await_the_dead(client: &Client, dead: &[(Tick, PathBuf)], timeout: Duration) -> Result<()> {
    let Some((last, file)) = dead.last() else { return Ok(()) };
    let regions = Vec::from_iter(client.world().region_ids());
    let mut time = client.confirm_time(&regions, timeout).wait()?;
    for (_, old) in dead.iter().rev().skip(KEPT).filter(|(tick, _)| *tick < time.tick) {
        _ = fs::remove_file(old);
    }
    let speed = client.schedule().speed_at(time.tick.next()).as_f64();
    let ticks_max = WAIT_MAX_S * speed * f64::from(client.world().tick_hz());
    ensure!(
        f64::from(last.0.saturating_sub(time.tick.0)) <= ticks_max,
        "{} says that a write of a program that has ended may take effect until tick {last}, which \
         is over 20 minutes off. Unless the clock has just been slowed or set back, delete that file",
        file.display()
    );
    if time.tick <= *last && time.check_running().is_ok() {
        remark(format!(
            "waiting for tick {last}, until which a write of a program that has ended may take \
             effect (see {})",
            file.display()
        ));
    }
    while time.tick <= *last {
        time.check_running()?;
        thread::sleep(GLANCE_AT_CLOCK);
        time = client.confirm_time(&regions, timeout).wait()?;
    }
    Ok(())
}

/// The file of each dead program, and of each call that our process group has given up, with its last
/// tick, in order of those.
fn of_the_dead(folder: &Path) -> Vec<(Tick, PathBuf)> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let group = rustix::process::getpgrp().as_raw_nonzero().to_string();
    let paths = paths.filter(|path| path.extension().is_none_or(|its| *its == *group));
    let mut dead = Vec::from_iter(paths.filter_map(|path| Some((last_tick_in(&path)?, path))));
    dead.sort_unstable();
    dead
}

/// `None` if its program lives, or has left nothing in doubt.
fn last_tick_in(path: &Path) -> Option<Tick> {
    let (mut file, mut bytes) = (File::open(path).ok()?, Vec::new());
    file.try_lock_shared().ok()?;
    file.read_to_end(&mut bytes).ok()?;
    let text = String::from_utf8_lossy(&bytes).replace('\0', " ");
    let last = text.lines().filter_map(|line| line.split_whitespace().next()?.parse().ok()).max();
    if last.is_none() {
        // While it is locked, so that a program which has only just made it notices.
        _ = fs::remove_file(path);
    }
    last.map(Tick)
}

struct OwnFile {
    file: File,
    path: PathBuf,
    last: Tick,
}

impl OwnFile {
    /// Until it is locked, another program may take it for a dead one's, and remove it or its folder.
    fn create(folder: &Path) -> io::Result<Self> {
        loop {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            let path = folder.join(hex::encode(rand::random::<[u8; 8]>()));
            let file = match File::options().write(true).create_new(true).mode(0o600).open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                opened => opened?,
            };
            match file.try_lock() {
                Ok(()) if file.metadata()?.nlink() > 0 => {
                    return Ok(Self { file, path, last: Tick(0) });
                }
                Err(TryLockError::Error(error)) => return Err(error),
                _ => {}
            }
        }
    }

    fn note(&mut self, copies: &[Unwritten]) -> io::Result<()> {
        let ends = copies.iter().map(|it| it.copy.valid_until.min(it.last_tick));
        self.last = ends.fold(self.last, Tick::max);
        // The number never gets shorter, so it covers the last one.
        self.file.write_all_at(format!("{}\n", self.last.0).as_bytes(), 0)
    }

    /// Its folder goes too, if that is then empty.
    fn remove(self) {
        _ = fs::remove_file(&self.path);
        _ = self.path.parent().map(fs::remove_dir);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_files_that_nobody_holds_count_and_those_with_no_call_are_removed() {
        let state = tempfile::tempdir().unwrap();
        let folder = state.path().join("calls");
        let living = OwnFile::create(&folder).unwrap();
        living.file.write_all_at(b"900\n", 0).unwrap();
        fs::write(folder.join("python"), b"\0\0\x0070 run a 5  \n   \n8 run b\n\xff\n").unwrap();
        fs::write(folder.join("blank"), "    \n").unwrap();
        assert_eq!(of_the_dead(&folder), [(Tick(70), folder.join("python"))]);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 2);
        let modes = [&folder, &living.path].map(|it| it.metadata().unwrap().mode() & 0o777);
        assert_eq!(modes, [0o700, 0o600]);
        living.file.unlock().unwrap();
        assert_eq!(of_the_dead(&folder).last(), Some(&(Tick(900), living.path)));
        let group = rustix::process::getpgrp().as_raw_nonzero().get();
        fs::write(folder.join(format!("ours.{group}")), "950 run a\n").unwrap();
        fs::write(folder.join(format!("theirs.{}", group + 1)), "999 run b\n").unwrap();
        assert_eq!(of_the_dead(&folder).last().map(|it| it.0), Some(Tick(950)));
    }
}
