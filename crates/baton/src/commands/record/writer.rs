//! Packs and syncs entries on other threads, so that the client goes on reading meanwhile. If it did not,
//! every stream would be late once a second, and would ask other servers for copies.

use std::{
    mem, panic,
    sync::Arc,
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result};
use baton_audit::{Entry, Recorder};
use baton_protocol::{AgencyId, SecretKey, World, encoded_len};

/// A batch is full at this size, and the next can be as large.
const BATCH_BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
struct Batch {
    entries: Vec<Entry>,
    bytes: usize,
    signer: Option<(AgencyId, SecretKey)>,
}

impl Batch {
    /// The world has every amendment with which these entries were verified.
    fn write(self, recorder: &mut Recorder, world: &World) -> Result<()> {
        if let Some((agency, key)) = self.signer {
            recorder.sign_as(agency, key);
        }
        recorder.append_amendments(world)?;
        self.entries.into_iter().try_for_each(|entry| recorder.append(&entry))?;
        Ok(recorder.sync()?)
    }
}

/// Writes one batch at a time. `T` is what the caller may claim once that batch is on the disk, and it
/// gets that back no sooner.
pub struct Writer<T> {
    world: Arc<World>,
    next: Batch,
    /// `None` while a batch is being written, and for good once one has failed.
    recorder: Option<Recorder>,
    writing: Option<(JoinHandle<Result<Recorder>>, T)>,
}

impl<T> Writer<T> {
    pub fn new(world: Arc<World>, recorder: Recorder) -> Self {
        Self { world, next: Batch::default(), recorder: Some(recorder), writing: None }
    }

    pub fn sign_as(&mut self, agency: AgencyId, key: SecretKey) {
        self.next.signer = Some((agency, key));
    }

    pub fn append(&mut self, entry: Entry) {
        self.next.bytes += size_of::<Entry>() + encoded_len(&entry);
        self.next.entries.push(entry);
    }

    pub fn is_full(&self) -> bool {
        self.next.bytes >= BATCH_BYTES_MAX
    }

    /// Whether [`Self::wait`] would have to.
    pub fn is_busy(&self) -> bool {
        self.writing.as_ref().is_some_and(|(thread, _)| !thread.is_finished())
    }

    /// Begins to write all that has been appended. Call [`Self::wait`] first.
    pub fn begin_sync(&mut self, claim: T) -> Result<()> {
        let (mut recorder, world) = (self.take_recorder()?, self.world.clone());
        let batch = mem::take(&mut self.next);
        let write = move || batch.write(&mut recorder, &world).map(|()| recorder);
        self.writing = Some((thread::Builder::new().name("writer".into()).spawn(write)?, claim));
        Ok(())
    }

    /// Waits until the last batch is on the disk, and returns its claim, once.
    pub fn wait(&mut self) -> Result<Option<T>> {
        let Some((thread, claim)) = self.writing.take() else { return Ok(None) };
        self.recorder = Some(thread.join().unwrap_or_else(|it| panic::resume_unwind(it))?);
        Ok(Some(claim))
    }

    /// Call it when all is synced.
    pub fn finish(mut self) -> Result<()> {
        Ok(self.take_recorder()?.finish()?)
    }

    fn take_recorder(&mut self) -> Result<Recorder> {
        self.recorder.take().context("the last batch was not written")
    }
}

#[cfg(test)]
mod tests {
    use baton_audit::Coverage;
    use baton_protocol::{CertifiedBlock, Header, RegionId, Tick, testing::Fixture};

    use super::*;

    fn block_at(fixture: &Fixture, tick: u32) -> Entry {
        let header = Header { first_tick: Tick(tick), last_tick: Tick(tick), ..Header::default() };
        let commit = fixture.certify(header).into();
        Entry::Block(CertifiedBlock { commit, changes: Default::default() })
    }

    fn writer(fixture: &Fixture, folder: &std::path::Path) -> Writer<u32> {
        let recorder = Recorder::create(&fixture.world, folder, Coverage::Passive).unwrap();
        Writer::new(fixture.world.clone(), recorder)
    }

    #[test]
    fn a_claim_comes_back_once_all_that_came_before_it_is_written() {
        let (fixture, folder) = (Fixture::grid(1, 1, 1), tempfile::tempdir().unwrap());
        let mut writer = writer(&fixture, folder.path());
        for tick in 1..=2 {
            writer.append(block_at(&fixture, tick));
            writer.begin_sync(tick).unwrap();
            assert_eq!([(); 2].map(|()| writer.wait().unwrap()), [Some(tick), None]);
        }
        writer.append(block_at(&fixture, 3));
        drop(writer);
        let (_, spans) = Recorder::resume(&fixture.world, folder.path()).unwrap();
        assert_eq!(spans[&RegionId(0)].end, Tick(2));
    }

    #[test]
    fn nothing_is_claimed_for_a_batch_that_fails_or_for_any_later_one() {
        let (fixture, folder) = (Fixture::grid(1, 1, 1), tempfile::tempdir().unwrap());
        let kept = folder.path().join("kept");
        let mut writer = writer(&fixture, &kept);
        // No part can be made in a file.
        std::fs::remove_dir_all(&kept).and_then(|()| std::fs::write(&kept, "")).unwrap();
        writer.append(block_at(&fixture, 1));
        writer.begin_sync(1).unwrap();
        assert!(writer.wait().is_err() && writer.begin_sync(2).is_err());
        assert_eq!(writer.wait().unwrap(), None);
    }
}
