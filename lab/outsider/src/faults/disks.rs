//! Harm to a stopped server's data folder, done with no knowledge of what its files mean.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use rand::RngExt;

use crate::stage::Dice;

fn files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(folder)?.map(|e| Ok(e?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

pub fn empty(folder: &Path) -> io::Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir(folder)
}

pub fn replace(folder: &Path, with: &Path) -> io::Result<()> {
    empty(folder)?;
    for file in files(with)? {
        fs::copy(&file, folder.join(file.file_name().expect("a file has a name")))?;
    }
    Ok(())
}

/// Flips a few bits in about half of the files, short of any zeros that pad them.
pub fn flip(folder: &Path, seed_dice: &mut Dice) -> io::Result<()> {
    // How many files there are depends on timing, and must not change the later faults.
    let mut dice: Dice = rand::SeedableRng::from_rng(seed_dice);
    let mut flipped = false;
    while !flipped {
        for file in files(folder)? {
            let mut bytes = fs::read(&file)?;
            let last_used = bytes.iter().rposition(|byte| *byte != 0);
            let Some(last) = last_used.filter(|_| dice.random()) else { continue };
            for _ in 0..3 {
                bytes[dice.random_range(0..=last)] ^= 1 << dice.random_range(0..8);
            }
            fs::write(file, bytes)?;
            flipped = true;
        }
    }
    Ok(())
}
