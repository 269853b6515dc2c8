//! Making a folder that somebody else has put there outlast a power cut. `mv`, `cp` and `rsync` sync nothing.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::Path,
};

use rayon::iter::{IntoParallelRefIterator, ParallelIterator};

/// Syncs each file in the folder, and then the names. Call it before relying on what the folder holds.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let paths = paths.collect::<io::Result<Vec<_>>>()?;
    // A disk serves syncs that come together with one flush.
    paths.par_iter().filter(|it| it.is_file()).try_for_each(|it| sync_if_readable(it))?;
    sync_names(folder)
}

/// Syncs the names in the folder, and those that lead to it on its volume.
pub fn sync_names(folder: &Path) -> io::Result<()> {
    let folder = Path::new(".").join(folder).canonicalize()?;
    File::open(&folder)?.sync_all()?;
    let volume = folder.metadata()?.dev();
    let is_on_volume = |it: &&Path| it.metadata().is_ok_and(|it| it.dev() == volume);
    folder.ancestors().skip(1).take_while(is_on_volume).try_for_each(sync_if_readable)
}

/// A folder may be shared with other users and programs, and nothing of ours rests on their files.
fn sync_if_readable(path: &Path) -> io::Result<()> {
    let synced = match File::open(path) {
        Err(why) if matches!(why.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
            Ok(())
        }
        file => file.and_then(|it| it.sync_all()),
    };
    synced.map_err(|why| io::Error::new(why.kind(), format!("{}: {why}", path.display())))
}
