//! One file of a recording, while it is written.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Seek},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use baton_protocol::{World, encode};
use baton_setup::{FileError, NewFile, Readers};

use super::{
    chunk::{Label, Scan},
    error::{RecordingError, RecordingProblem, at},
    frames::{Preamble, push_frame},
    part::{begin, scan},
};

pub struct PartWriter {
    path: PathBuf,
    file: File,
    /// As it is in the file.
    preamble: Preamble,
    written: Scan,
    end: u64,
}

impl PartWriter {
    /// The file gets its name once its preamble is on the disk, since nothing less can be read.
    pub fn create(path: PathBuf, preamble: Preamble) -> Result<Self, RecordingError> {
        let file = at(&path, || {
            let new = NewFile::holding(&path, Readers::Owner, &preamble.to_bytes());
            let new = new.map_err(failed)?;
            let file = new.file().try_clone()?;
            new.create().map_err(failed)?;
            Ok(file)
        })?;
        Ok(Self { path, file, preamble, written: Scan::default(), end: preamble.synced })
    }

    /// Finishes a part that is cut short. Whatever follows its last whole chunk is dropped.
    pub fn finish_cut(world: &World, path: &Path) -> Result<(), RecordingError> {
        let writer = at(path, || {
            let file = File::options().read(true).write(true).open(path)?;
            let (preamble, mut frames) = begin(world, &file)?;
            let (written, _) = scan(&mut frames, preamble.synced)?;
            let end = frames.offset;
            let mut writer = Self { path: path.into(), file, preamble, written, end };
            writer.put_preamble(preamble)?;
            writer.file.set_len(end)?;
            writer.write_unsynced_again()?;
            Ok(writer)
        });
        writer?.finish()
    }

    /// If the last recorder's sync failed, these chunks are only in the cache, which takes them for
    /// written.
    fn write_unsynced_again(&self) -> io::Result<()> {
        for chunk in self.written.chunks.iter().filter(|it| it.start >= self.preamble.synced) {
            let mut bytes = vec![0; (chunk.end - chunk.start) as usize];
            self.file.read_exact_at(&mut bytes, chunk.start)?;
            self.file.write_all_at(&bytes, chunk.start)?;
        }
        Ok(())
    }

    pub fn written(&self) -> &Scan {
        &self.written
    }

    pub fn append(&mut self, label: &Label, packed: &[u8]) -> Result<(), RecordingError> {
        let start = self.end;
        self.write_frames(&[&encode(&Some(label)), packed])?;
        self.written.add(label, start, self.end);
        Ok(())
    }

    /// Makes what has been appended outlast a crash.
    pub fn sync(&mut self) -> Result<(), RecordingError> {
        if self.end != self.preamble.synced {
            self.sync_with(0)?;
        }
        self.keep_in_folder()
    }

    pub fn finish(mut self) -> Result<(), RecordingError> {
        let (chunks_end, Scan { contents, chunks }) = (self.end, &self.written);
        self.write_frames(&[&encode(&None::<Label>), &encode(contents), &encode(chunks)])?;
        self.sync_with(chunks_end)?;
        self.keep_in_folder()
    }

    /// Puts the part back if it has been archived or deleted while open. Whatever is written to a file with
    /// no name is lost when that is closed.
    fn keep_in_folder(&mut self) -> Result<(), RecordingError> {
        let Self { path, file, .. } = self;
        at(path, || {
            let ours = file.metadata()?;
            match fs::metadata(&path) {
                Ok(named) if (named.dev(), named.ino()) == (ours.dev(), ours.ino()) => {
                    return Ok(());
                }
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
            let new = NewFile::begin(path, Readers::Owner).map_err(failed)?;
            file.rewind()?;
            io::copy(file, &mut new.file())?;
            let copy = new.file().try_clone()?;
            new.replace().map_err(failed)?;
            *file = copy;
            Ok(())
        })
    }

    fn write_frames(&mut self, frames: &[&[u8]]) -> Result<(), RecordingError> {
        let mut bytes = Vec::new();
        frames.iter().for_each(|frame| push_frame(&mut bytes, frame));
        at(&self.path, || Ok(self.file.write_all_at(&bytes, self.end)?))?;
        self.end += bytes.len() as u64;
        Ok(())
    }

    /// The frames come first, so that the preamble never claims more than the disk has.
    fn sync_with(&mut self, chunks_end: u64) -> Result<(), RecordingError> {
        let preamble = Preamble { synced: self.end, chunks_end, ..self.preamble };
        let synced = self.file.sync_data().and_then(|()| self.put_preamble(preamble));
        at(&self.path, || synced.map_err(RecordingProblem::Io))
    }

    fn put_preamble(&mut self, preamble: Preamble) -> io::Result<()> {
        self.preamble = preamble;
        self.file.write_all_at(&preamble.to_bytes(), 0)?;
        self.file.sync_data()
    }
}

fn failed(error: FileError) -> io::Error {
    io::Error::other(error.problem)
}
