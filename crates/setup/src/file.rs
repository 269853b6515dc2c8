//! Errors that say where in which file, and the one way in which files are made.

use std::{
    fmt,
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::{Path, PathBuf},
};

use tempfile::NamedTempFile;

/// How the name of a file begins until it is whole. One that a crash leaves can be deleted.
const UNFINISHED: &str = ".unfinished-";

/// Shown as `world.toml:12: region.3.servers: gives one agency two members`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct FileError {
    pub path: PathBuf,
    pub line: Option<usize>,
    pub key: Option<String>,
    pub problem: String,
}

impl FileError {
    pub fn new(path: &Path, problem: impl fmt::Display) -> Self {
        Self { path: path.into(), line: None, key: None, problem: problem.to_string() }
    }
}

impl fmt::Display for FileError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.path.display())?;
        self.line.iter().try_for_each(|line| write!(f, ":{line}"))?;
        self.key.iter().try_for_each(|key| write!(f, ": {key}"))?;
        write!(f, ": {}", self.problem)
    }
}

#[derive(Clone, Copy)]
pub enum Readers {
    Anyone = 0o644,
    Owner = 0o600,
}

/// The file is in UTF-8, unless it begins with the byte order mark of UTF-16. No mark is kept.
pub fn read_text(path: &Path) -> Result<String, FileError> {
    text_of(path, &fs::read(path).map_err(|error| FileError::new(path, error))?)
}

/// [`read_text`], for a file whose bytes have been read.
pub fn text_of(path: &Path, bytes: &[u8]) -> Result<String, FileError> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => Ok(text.into_owned()),
        (text, _, true) => {
            let before = text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or_default();
            let line = Some(1 + before.matches('\n').count());
            Err(FileError { line, ..FileError::new(path, "is not UTF-8 text: save it as UTF-8") })
        }
    }
}

/// `None` only if there is no such file. One that cannot be read is an error.
pub fn read_if_there(path: &Path) -> Result<Option<Vec<u8>>, FileError> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(|error| FileError::new(path, error)),
    }
}

/// A file that gets its name only once all of it is on the disk. So a full disk, a kill or a power
/// cut leaves the whole file or none of it.
pub struct NewFile {
    path: PathBuf,
    unfinished: NamedTempFile,
}

impl NewFile {
    /// It makes the file's folder if need be.
    pub fn begin(path: &Path, readers: Readers) -> Result<Self, FileError> {
        let begin = || {
            make_folder(folder_of(path), Readers::Anyone)?;
            let permissions = Permissions::from_mode(readers as u32);
            let mut builder = tempfile::Builder::new();
            builder.prefix(UNFINISHED).permissions(permissions).tempfile_in(folder_of(path))
        };
        Ok(Self { path: path.into(), unfinished: begin().map_err(|it| FileError::new(path, it))? })
    }

    pub fn holding(path: &Path, readers: Readers, bytes: &[u8]) -> Result<Self, FileError> {
        let new = Self::begin(path, readers)?;
        new.file().write_all(bytes).map_err(|error| FileError::new(path, error))?;
        Ok(new)
    }

    pub fn file(&self) -> &File {
        self.unfinished.as_file()
    }

    /// It never overwrites a file: a key or a world that is replaced by accident cannot be had back.
    pub fn create(self) -> Result<(), FileError> {
        self.finish(|unfinished, path| Ok(unfinished.persist_noclobber(path)?))
    }

    /// It takes the place of any file of its name.
    pub fn replace(self) -> Result<(), FileError> {
        self.finish(|unfinished, path| Ok(unfinished.persist(path)?))
    }

    fn finish(self, name: fn(NamedTempFile, &Path) -> io::Result<File>) -> Result<(), FileError> {
        let Self { path, unfinished } = self;
        let finish = || {
            unfinished.as_file().sync_all()?;
            name(unfinished, &path)?;
            File::open(folder_of(&path))?.sync_all()
        };
        finish().map_err(|error| match error.kind() {
            ErrorKind::AlreadyExists => {
                FileError::new(&path, "already exists, and is left as it is")
            }
            _ => FileError::new(&path, error),
        })
    }
}

/// Makes a folder that only its owner can enter. One that is there already is left as it is.
pub fn make_private_folder(path: &Path) -> Result<(), FileError> {
    make_folder(path, Readers::Owner).map_err(|error| FileError::new(path, error))
}

/// Makes a folder and those above it, so that they outlast a power cut. A new name is durable only once
/// the folder that holds it is synced. `readers` are those of the folder itself, if it is new.
pub fn make_folder(path: &Path, readers: Readers) -> io::Result<()> {
    if path.as_os_str().is_empty() || path.is_dir() {
        return Ok(());
    }
    make_folder(path.parent().unwrap_or(Path::new("")), Readers::Anyone)?;
    let mode = match readers {
        Readers::Anyone => 0o777,
        Readers::Owner => 0o700,
    };
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    File::open(folder_of(path))?.sync_all()
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub(crate) fn create(path: &Path, readers: Readers, text: &str) -> Result<(), FileError> {
    NewFile::holding(path, readers, text.as_bytes())?.create()
}

/// Writes a public file, in place of any that is there.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    NewFile::holding(path, Readers::Anyone, bytes)?.replace()
}
