//! The files in a recording's folder.

use std::{
    fs::{self, File, Permissions, TryLockError},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

use baton_protocol::{Tick, World};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::{
    error::{RecordingError, RecordingProblem, at},
    format8::{self, Depth},
    part::Part,
};

const EXTENSION: &str = "part";
const LOCK_FILE: &str = "recorder.lock";
/// The series that holds all that is not of one region.
pub const NOTES: &str = "notes";

/// The last field keeps the parts of different recorders apart, so they can be copied into one folder.
pub fn part_name(series: &str, first_tick: Tick) -> String {
    format!("{series}.{first_tick:010}.{:08x}.{EXTENSION}", rand::random::<u32>())
}

/// The tick in a name that [`part_name`] has made.
pub fn named_tick(path: &Path) -> Option<Tick> {
    path.file_name()?.to_str()?.split('.').nth(1)?.parse().ok()
}

/// Whether this is a folder with a recording in it.
pub fn is_recording(dir: &Path) -> bool {
    files(dir).is_ok_and(|files| !files.is_empty())
}

/// Whether it was begun in format 8, whose recorder let anyone read it.
pub fn is_of_format8(dir: &Path) -> bool {
    dir.join(format8::FILE_NAME).exists()
}

/// Whether no other user can read any of its parts, wherever the folder is put.
pub fn is_private(dir: &Path) -> bool {
    let mode = |path: &Path| fs::metadata(path).map_or(0, |it| it.permissions().mode());
    // Others must be able to enter the folder, too.
    let readers = (mode(dir) & 0o011) << 2;
    files(dir).unwrap_or_default().iter().all(|file| mode(file) & readers == 0)
}

/// Takes its parts away from other users. The folder may hold other things, and is left as it is.
pub fn make_private(dir: &Path) -> Result<(), RecordingError> {
    files(dir)?.iter().try_for_each(|file| {
        at(file, || match fs::metadata(file)?.permissions().mode() {
            mode if mode & 0o077 == 0 => Ok(()),
            mode => Ok(fs::set_permissions(file, Permissions::from_mode(mode & !0o077))?),
        })
    })
}

/// In order of name. Hidden files are left out, since file managers and copying tools make those.
fn files(dir: &Path) -> Result<Vec<PathBuf>, RecordingError> {
    at(dir, || {
        let mut files = Vec::new();
        for file in fs::read_dir(dir)? {
            let name = file?.file_name();
            let extension = Path::new(&name).extension();
            let is_part = extension.is_some_and(|it| it.eq_ignore_ascii_case(EXTENSION));
            let is_hidden = name.as_encoded_bytes().starts_with(b".");
            files.extend(
                ((is_part && !is_hidden) || name == format8::FILE_NAME).then(|| dir.join(name)),
            );
        }
        files.sort();
        Ok(files)
    })
}

pub fn open_parts(world: &World, dir: &Path, depth: Depth) -> Result<Vec<Part>, RecordingError> {
    let open = |path: PathBuf| match path.ends_with(format8::FILE_NAME) {
        true => Part::open_format8(world, &path, depth),
        false => Part::open(world, &path),
    };
    let has_notes = |path: &PathBuf| path.file_prefix().is_some_and(|series| series == NOTES);
    // The notes come last, so that in a recording that grows they have all that its blocks need.
    let mut parts = Vec::new();
    for are_notes in [false, true] {
        let files = files(dir)?.into_par_iter().filter(|path| has_notes(path) == are_notes);
        parts.extend(files.map(open).collect::<Vec<_>>());
    }
    at(dir, || if parts.is_empty() { Err(RecordingProblem::NotARecording) } else { Ok(()) })?;
    let parts = parts.into_iter().collect::<Result<Vec<_>, _>>()?;
    // Nothing shows which ticks the lost notes were about.
    parts.iter().filter(|part| has_notes(&part.path)).try_for_each(Part::require_undamaged)?;
    Ok(parts)
}

/// Keeps other recorders out for as long as the file is open.
pub fn lock(dir: &Path) -> Result<File, RecordingError> {
    at(dir, || {
        let file =
            File::options().create(true).append(true).mode(0o600).open(dir.join(LOCK_FILE))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => Err(RecordingProblem::InUse),
            // A file system with no locks can still hold a recording.
            _ => Ok(file),
        }
    })
}
