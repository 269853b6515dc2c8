//! What a recorder keeps beside its parts: what the servers know it by, and how far it has got. The
//! parts cannot be left to say that, since they may be moved to an archive.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use baton_protocol::{Domain, Hash, RecorderPlace, RegionId, Tick, decode, encode};
use baton_setup::{NewFile, Readers};

const FILE_NAME: &str = "recorder.place";

pub struct PlaceFile {
    path: PathBuf,
    /// The hash of the folder's path and the regions. A copy with another task may run beside the
    /// original, so it draws an id of its own.
    task: Hash,
    place: RecorderPlace,
    /// The id that the recording had before this run, if that was another.
    pub former_id: Option<u64>,
}

impl PlaceFile {
    pub fn open(folder: &Path, regions: &BTreeSet<RegionId>) -> Result<Self> {
        let (path, folder) = (folder.join(FILE_NAME), folder.canonicalize()?);
        let folder = folder.as_os_str().as_encoded_bytes();
        let task = Hash::of(Domain::Recording, &(folder, regions));
        // Before there were such files, the servers knew a recording by its path.
        let by_path = Hash::of_bytes(Domain::Recording, folder);
        let recording = u64::from_le_bytes(*by_path.0.first_chunk().expect("a hash has 32 bytes"));
        let (last_task, mut place) =
            read(&path)?.unwrap_or((by_path, RecorderPlace { recording, ticks: BTreeMap::new() }));
        let former_id =
            (last_task != task).then(|| std::mem::replace(&mut place.recording, rand::random()));
        Ok(Self { path, task, place, former_id })
    }

    pub fn id(&self) -> u64 {
        self.place.recording
    }

    /// The region's last tick that is known to have been recorded.
    pub fn reached(&self, region: RegionId) -> Option<Tick> {
        self.place.ticks.get(&region).copied()
    }

    /// These ticks must have been synced.
    pub fn save(&mut self, ticks: &BTreeMap<RegionId, Tick>) -> Result<()> {
        self.place.ticks.extend(ticks);
        let contents = (self.task, &self.place);
        let bytes = encode(&(contents, Hash::of(Domain::Recording, &contents)));
        Ok(NewFile::holding(&self.path, Readers::Owner, &bytes)?.replace()?)
    }
}

/// Damage is only warned of, since a recorder that does not start loses ticks.
fn read(path: &Path) -> Result<Option<(Hash, RecorderPlace)>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes.with_context(|| path.display().to_string())?,
    };
    match decode(&bytes) {
        Ok((contents, check)) if Hash::of(Domain::Recording, &contents) == check => {
            Ok(Some(contents))
        }
        _ => {
            tracing::warn!("{} is damaged, so archived parts are not known of", path.display());
            Ok(None)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recording_keeps_its_id_only_for_the_same_task_and_its_ticks_unless_they_are_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let open = |region| PlaceFile::open(folder.path(), &[RegionId(region)].into()).unwrap();
        let mut first = open(0);
        first.save(&[(RegionId(0), Tick(7))].into()).unwrap();
        let [again, other] = [open(0), open(1)];
        assert_eq!((&again.place, again.former_id), (&first.place, None));
        assert_eq!((&other.place.ticks, other.former_id), (&first.place.ticks, Some(first.id())));
        assert_ne!(other.id(), first.id());

        let mut bytes = fs::read(&first.path).unwrap();
        bytes[47] ^= 1;
        fs::write(&first.path, bytes).unwrap();
        assert_eq!(open(1).reached(RegionId(0)), None);
    }
}
