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
const FORMER_IDS_MAX: usize = 4;

/// The hashes of the folder's path and of the regions, the former ids, and the place.
type Contents = ([Hash; 2], Vec<u64>, RecorderPlace);

pub struct PlaceFile {
    path: PathBuf,
    /// A copy with another path or other regions may run beside its original, so it draws a new id.
    task: [Hash; 2],
    place: RecorderPlace,
    /// Those that it has had at this path, newest first. A server that was down may yet have any.
    pub former_ids: Vec<u64>,
}

impl PlaceFile {
    pub fn open(folder: &Path, regions: &BTreeSet<RegionId>) -> Result<Self> {
        let (path, folder) = (folder.join(FILE_NAME), folder.canonicalize()?);
        let home = Hash::of_bytes(Domain::Recording, folder.as_os_str().as_encoded_bytes());
        let task = [home, Hash::of(Domain::Recording, regions)];
        // Before there were such files, the servers knew a recording by its path.
        let recording = u64::from_le_bytes(*home.0.first_chunk().expect("a hash has 32 bytes"));
        let by_path = RecorderPlace { recording, ticks: BTreeMap::new() };
        let (last_task, mut former_ids, mut place) =
            read(&path)?.unwrap_or(([home, Hash::ZERO], Vec::new(), by_path));
        if last_task != task {
            former_ids.insert(0, std::mem::replace(&mut place.recording, rand::random()));
        }
        // The ids of another path may still be the original's.
        former_ids.truncate(if last_task[0] == home { FORMER_IDS_MAX } else { 0 });
        Ok(Self { path, task, place, former_ids })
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
        let contents = (self.task, &self.former_ids, &self.place);
        let bytes = encode(&(contents, Hash::of(Domain::Recording, &contents)));
        Ok(NewFile::holding(&self.path, Readers::Owner, &bytes)?.replace()?)
    }
}

/// Damage is only warned of, since a recorder that does not start loses ticks.
fn read(path: &Path) -> Result<Option<Contents>> {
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
        assert_eq!((&again.place, &again.former_ids), (&first.place, &first.former_ids));
        assert_eq!((&other.place.ticks, other.former_ids[0]), (&first.place.ticks, first.id()));
        assert_ne!(other.id(), first.id());

        let copy = tempfile::tempdir().unwrap();
        fs::copy(&first.path, copy.path().join(FILE_NAME)).unwrap();
        let copy = PlaceFile::open(copy.path(), &[RegionId(1)].into()).unwrap();
        assert!(copy.id() != other.id() && copy.former_ids.is_empty());

        let mut bytes = fs::read(&first.path).unwrap();
        bytes[47] ^= 1;
        fs::write(&first.path, bytes).unwrap();
        assert_eq!(open(1).reached(RegionId(0)), None);
    }
}
