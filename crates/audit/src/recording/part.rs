//! One file of a recording, to be read.
//!
//! A passive part can be read up to a cut, since any prefix of it can be checked by itself. A complete
//! one cannot, because the cut would separate commands from their answers. A bad frame is a cut if it
//! lies past what was synced, and damage if it does not. So is an end of the file that comes too soon.

use std::{
    fs::File,
    io::Seek,
    path::{Path, PathBuf},
    sync::Arc,
};

use baton_protocol::World;

use super::{
    chunk::{Chunk, Contents, Ending, Label, Scan},
    error::{RecordingError, RecordingProblem, at},
    format8::{self, Depth},
    frames::{Frames, Preamble, read_format},
    packing::unpack,
};
use crate::{Coverage, Entry};

pub struct Part {
    pub path: PathBuf,
    pub coverage: Coverage,
    pub contents: Contents,
    pub ending: Ending,
    index: Index,
}

enum Index {
    /// It is read from this place whenever it is needed, so a long recording takes little memory.
    Stored(u64),
    /// The part has none yet, and this was made from its labels.
    Scanned(Arc<[Chunk]>),
    Format8(Arc<[Chunk]>),
}

impl Part {
    /// The notes of any other part are copies.
    pub fn is_for_notes(&self) -> bool {
        self.contents.blocks.is_empty() || self.path.ends_with(super::format8::FILE_NAME)
    }

    pub fn open(world: &World, path: &Path) -> Result<Self, RecordingError> {
        at(path, || {
            let file = File::open(path)?;
            let (preamble, mut frames) = begin(world, &file)?;
            let Preamble { coverage, synced, chunks_end, .. } = preamble;
            let path = path.into();
            if chunks_end > 0 && synced <= frames.end {
                frames.offset = chunks_end;
                if synced < frames.end || frames.read::<Option<Label>>()?.is_some() {
                    return Err(RecordingProblem::Damaged(chunks_end));
                }
                let (contents, index) = (frames.read()?, Index::Stored(frames.offset));
                return Ok(Self { path, coverage, contents, ending: Ending::Finished, index });
            }
            let (Scan { contents, chunks }, unread_bytes) = scan(&mut frames, synced)?;
            if coverage == Coverage::Complete {
                return Err(RecordingProblem::Truncated(frames.end));
            }
            let ending = match frames.end < synced {
                true => Ending::Damaged(frames.end),
                false => Ending::Cut { unread_bytes },
            };
            Ok(Self { path, coverage, contents, ending, index: Index::Scanned(chunks.into()) })
        })
    }

    pub fn open_format8(world: &World, path: &Path, depth: Depth) -> Result<Self, RecordingError> {
        let (coverage, scan, ending) = at(path, || format8::scan(world, path, depth))?;
        let (contents, index) = (scan.contents, Index::Format8(scan.chunks.into()));
        Ok(Self { path: path.into(), coverage, contents, ending, index })
    }

    /// Fails if it has, or had, more than its contents say.
    pub fn require_undamaged(&self) -> Result<(), RecordingError> {
        match self.ending {
            Ending::Damaged(offset) => at(&self.path, || Err(RecordingProblem::Damaged(offset))),
            _ => Ok(()),
        }
    }

    /// In the order in which they were written.
    pub fn chunks(&self) -> Result<Arc<[Chunk]>, RecordingError> {
        match &self.index {
            Index::Scanned(chunks) | Index::Format8(chunks) => Ok(chunks.clone()),
            Index::Stored(offset) => {
                self.with_frames(*offset, u64::MAX, |it| Ok(it.read::<Vec<Chunk>>()?.into()))
            }
        }
    }

    pub fn read(&self, chunk: Chunk) -> Result<Vec<Entry>, RecordingError> {
        if let Index::Format8(_) = self.index {
            return at(&self.path, || format8::read(&self.path, chunk));
        }
        self.with_frames(chunk.start, chunk.end, |frames| {
            let label = frames.read::<Option<Label>>()?.filter(|it| it.subject == chunk.subject);
            label.and(unpack(&frames.read_bytes()?)).ok_or(RecordingProblem::Damaged(chunk.start))
        })
    }

    /// The file is opened each time, since a recording may have more parts than may be open at once.
    fn with_frames<T>(
        &self,
        offset: u64,
        end: u64,
        read: impl FnOnce(&mut Frames) -> Result<T, RecordingProblem>,
    ) -> Result<T, RecordingError> {
        at(&self.path, || {
            let file = &File::open(&self.path)?;
            read(&mut Frames { file, offset, end: end.min(file.metadata()?.len()) })
        })
    }
}

/// Reads the preamble, and returns it with the frames that follow it.
pub fn begin<'a>(
    world: &World,
    file: &'a File,
) -> Result<(Preamble, Frames<'a>), RecordingProblem> {
    let read = || {
        let mut line = file;
        line.rewind()?;
        let format = read_format(&mut line)?;
        let (offset, end) = (line.stream_position()?, file.metadata()?.len());
        let mut frames = Frames { file, offset, end };
        let preamble = Some(frames.read::<Preamble>()?).filter(|it| it.format == format);
        Ok((preamble.ok_or(RecordingProblem::Damaged(0))?, frames))
    };
    // A recorder may have been writing the preamble at that very moment.
    let (preamble, frames) = read().or_else(|_: RecordingProblem| read())?;
    if preamble.world != world.id() {
        return Err(RecordingProblem::OtherWorld(preamble.world));
    }
    // A file that grows is by now at least as long as that preamble says.
    Ok((preamble, Frames { end: file.metadata()?.len(), ..frames }))
}

/// Leaves `frames` at the end of the last whole chunk. Also returns how many bytes are garbled.
pub fn scan(frames: &mut Frames, synced: u64) -> Result<(Scan, u64), RecordingProblem> {
    let mut scan = Scan::default();
    loop {
        let start = frames.offset;
        let label = frames.read::<Option<Label>>().and_then(|label| {
            if start < synced { frames.skip() } else { frames.read_bytes().map(drop) }?;
            Ok(label)
        });
        let unread_bytes = match label {
            Ok(Some(label)) => {
                scan.add(&label, start, frames.offset);
                continue;
            }
            Ok(None) | Err(RecordingProblem::Truncated(_)) => 0,
            Err(RecordingProblem::Damaged(_)) if start >= synced => frames.end - start,
            Err(problem) => return Err(problem),
        };
        frames.offset = start;
        return Ok((scan, unread_bytes));
    }
}
