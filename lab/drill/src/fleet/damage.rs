//! What faults do to a data folder.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::Path,
};

use rand::{Rng, RngExt};

/// How many bytes of each file are flipped.
const FLIPS: usize = 4;

/// Copies the folder of a server that is running, because stopping it would be a fault of its own.
/// Servers only append to their files, so if none came or went meanwhile, each copy is the file as
/// it was at some moment, which is all that a crash promises.
pub(super) fn copy_live(from: &Path, to: &Path) -> io::Result<()> {
    loop {
        empty(to)?;
        let before = names(from)?;
        match before.iter().try_for_each(|name| fs::copy(from.join(name), to.join(name)).map(drop))
        {
            Ok(()) if names(from)? == before => return Ok(()),
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
}

pub(super) fn empty(folder: &Path) -> io::Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir_all(folder)
}

/// Flips bytes in every file. Only bytes that are not zero are taken, since the rest of a file
/// may be room that was set aside and never used.
pub(super) fn corrupt(folder: &Path, rng: &mut impl Rng) -> io::Result<()> {
    for name in names(folder)? {
        let path = folder.join(name);
        let bytes = fs::read(&path)?;
        let Some(last) = bytes.iter().rposition(|byte| *byte != 0) else { continue };
        let file = File::options().write(true).open(path)?;
        for _ in 0..FLIPS {
            let used = (rng.random_range(0..=last)..).find(|at| bytes[*at] != 0).unwrap_or(last);
            file.write_all_at(&[bytes[used] ^ rng.random_range(1..=u8::MAX)], used as u64)?;
        }
    }
    Ok(())
}

fn names(folder: &Path) -> io::Result<BTreeSet<OsString>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::seed::Purpose;

    #[test]
    fn corruption_falls_on_bytes_in_use_and_spares_the_copy() {
        let root = tempfile::tempdir().unwrap();
        let [live, copy] = ["live", "copy"].map(|name| root.path().join(name));
        let log = [vec![7; 100], vec![0; 100_000]].concat();
        empty(&live).unwrap();
        fs::write(live.join("log"), &log).unwrap();
        copy_live(&live, &copy).unwrap();
        corrupt(&live, &mut Purpose::Damage.rng(1, 0)).unwrap();
        let damaged = fs::read(live.join("log")).unwrap();
        assert_ne!(damaged[..100], log[..100]);
        assert_eq!(damaged[100..], log[100..]);
        assert_eq!(fs::read(copy.join("log")).unwrap(), log);
    }
}
