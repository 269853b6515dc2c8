//! Writing a recording, and going on with one.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{File, Permissions, TryLockError},
    io::{self, BufWriter, Read, Seek, SeekFrom, Write},
    mem,
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
};

use baton_protocol::*;
use baton_setup::{Readers, make_folder};

use super::{
    ENTRIES_FILE, Recording, RecordingError, RecordingProblem, Spans, at, extend_spans,
    frames::{BUFFER_BYTES, Preamble, write_frame},
};
use crate::{Attestation, Coverage, Entry};

/// A bookmark follows this many bytes of entries. That is as much as a recorder reads before it goes
/// on, however long the recording is, and meanwhile the servers drop the ticks that it lacks.
const BOOKMARK_BYTES: u64 = 16 << 20;

/// Appends entries to a recording, which is whole only after [`Recorder::finish`].
pub struct Recorder {
    path: PathBuf,
    file: BufWriter<File>,
    scratch: Vec<u8>,
    genesis: Tick,
    /// As it will be after the next sync.
    preamble: Preamble,
    spans: Spans,
    /// The edition that the last amendment in it makes.
    edition: EditionId,
    /// The headers that have yet to be signed: each region's last, and the proofs of checkpoints.
    unsigned_tips: BTreeMap<RegionId, Hash>,
    unsigned_proofs: BTreeSet<Hash>,
}

impl Recorder {
    /// Makes the folder if need be, and keeps other users from reading it. It never overwrites a recording.
    pub fn create(world: &World, dir: &Path, coverage: Coverage) -> Result<Self, RecordingError> {
        let path = dir.join(ENTRIES_FILE);
        at(&path, || {
            make_folder(dir, Readers::Owner)?;
            // It gets its name once its preamble is on the disk, since nothing less can be resumed.
            let mut builder = tempfile::Builder::new();
            builder.prefix(".unfinished-").permissions(Permissions::from_mode(0o600));
            let (file, unfinished) = builder.tempfile_in(dir)?.into_parts();
            let mut file = locked(file)?;
            let preamble = Preamble { world: world.id(), coverage, synced: 0, bookmark: 0 };
            file.write_all(&preamble.to_bytes()?)?;
            let preamble = Preamble { synced: file.stream_position()?, ..preamble };
            let recorder = Self::begin(world, &path, file, preamble, Spans::new())?;
            unfinished.persist_noclobber(&path).map_err(io::Error::from)?;
            // The names of the file and of its folder must outlast a power cut too.
            for folder in [".", ".."] {
                File::open(dir.join(folder))?.sync_all()?;
            }
            Ok(recorder)
        })
    }

    /// Opens a passive recording to add to it, whether it was finished or cut short. Whatever
    /// follows its last whole entry is dropped.
    ///
    /// The entries of an older format stay as they are. The first line names our format before any
    /// is added, so that an older Baton refuses the file, and does not take new entries for damage.
    pub fn resume(world: &World, dir: &Path) -> Result<(Self, Spans), RecordingError> {
        let path = dir.join(ENTRIES_FILE);
        let mut file = at(&path, || locked(File::options().read(true).write(true).open(&path)?))?;
        let mut recording = Recording::open(world, dir)?;
        if recording.coverage() != Coverage::Passive {
            return Err(RecordingError { path, problem: RecordingProblem::NotPassive });
        }
        let spans = recording.spans()?;
        let (Preamble { synced, bookmark, .. }, end) = (recording.preamble, recording.read_up_to);
        let bookmark = if bookmark < end { bookmark } else { 0 };
        let preamble = Preamble { synced: end, bookmark, ..recording.preamble };
        at(&path, || {
            file.set_len(end)?;
            // If the last recorder's sync failed, the rest is only in the cache, which takes it for
            // written. So it is written again. That also brings us to the file's end.
            let mut unsynced = File::open(&path)?;
            for file in [&mut unsynced, &mut file] {
                file.seek(SeekFrom::Start(synced.min(end)))?;
            }
            let mut rest = unsynced.take(end.saturating_sub(synced));
            let mut page = vec![0; BUFFER_BYTES];
            while let read @ 1.. = rest.read(&mut page)? {
                file.write_all(&page[..read])?;
            }
            Ok((Self::begin(world, &path, file, preamble, spans.clone())?, spans))
        })
    }

    fn begin(
        world: &World,
        path: &Path,
        file: File,
        preamble: Preamble,
        spans: Spans,
    ) -> io::Result<Self> {
        let mut recorder = Self {
            path: path.into(),
            file: BufWriter::with_capacity(BUFFER_BYTES, file),
            scratch: Vec::new(),
            genesis: world.first_tick(),
            preamble,
            spans,
            edition: EditionId::FIRST,
            unsigned_tips: BTreeMap::new(),
            unsigned_proofs: BTreeSet::new(),
        };
        recorder.sync_file()?;
        Ok(recorder)
    }

    pub fn append(&mut self, entry: &Entry) -> Result<(), RecordingError> {
        if self.preamble.synced - self.preamble.bookmark >= BOOKMARK_BYTES {
            self.preamble.bookmark = self.preamble.synced;
            self.write(&Entry::Bookmark(self.spans.clone()))?;
        }
        extend_spans(&mut self.spans, self.genesis, entry);
        match entry {
            Entry::Block(block) => {
                self.unsigned_tips.insert(block.header().region, block.header().hash());
            }
            Entry::Checkpoint { proof, .. } => _ = self.unsigned_proofs.insert(proof.header.hash()),
            _ => {}
        }
        self.write(entry)
    }

    /// Signs what has been appended since the last time. A client must have verified all of it.
    pub fn sign(&mut self, agency: AgencyId, key: &SecretKey) -> Result<(), RecordingError> {
        let mut headers = mem::take(&mut self.unsigned_proofs);
        headers.extend(mem::take(&mut self.unsigned_tips).into_values());
        if headers.is_empty() {
            return Ok(());
        }
        self.append(&Entry::Attestation(Attestation::sign(
            self.preamble.world,
            agency,
            key,
            headers,
        )))
    }

    fn write(&mut self, entry: &Entry) -> Result<(), RecordingError> {
        self.scratch.clear();
        encode_into(entry, &mut self.scratch);
        self.preamble.synced += at(&self.path, || Ok(write_frame(&mut self.file, &self.scratch)?))?;
        Ok(())
    }

    /// Appends the world's amendments that the recording lacks. Call it before appending anything that
    /// was verified with them.
    pub fn append_amendments(&mut self, world: &World) -> Result<(), RecordingError> {
        for enacted in world.amendments_after(self.edition) {
            self.append(&Entry::Amendment(enacted.clone()))?;
            self.edition = enacted.bill.amendment.number();
        }
        Ok(())
    }

    /// Makes what has been appended so far outlast a crash.
    pub fn sync(&mut self) -> Result<(), RecordingError> {
        let synced = self.sync_file();
        at(&self.path, || Ok(synced?))
    }

    /// The entries come first, so that the preamble never claims more than the disk has.
    fn sync_file(&mut self) -> io::Result<()> {
        self.file.flush()?;
        let file = self.file.get_ref();
        file.sync_all()?;
        file.write_all_at(&self.preamble.to_bytes()?, 0)?;
        file.sync_data()
    }

    pub fn finish(mut self) -> Result<(), RecordingError> {
        self.preamble.synced += at(&self.path, || Ok(write_frame(&mut self.file, &[])?))?;
        self.sync()
    }
}

fn locked(file: File) -> Result<File, RecordingProblem> {
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Err(RecordingProblem::InUse),
        // A file system with no locks can still hold a recording.
        _ => Ok(file),
    }
}
