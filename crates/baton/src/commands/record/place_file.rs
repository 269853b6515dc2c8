//! What a recorder keeps beside its parts: what the servers know it by, and how far it has got. The
//! parts cannot be left to say that, since they may be moved to an archive.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsStr,
    fs,
    io::ErrorKind,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result};
use baton_protocol::{Domain, Hash, RecorderPlace, RegionId, Tick, decode, encode};
use baton_setup::{NewFile, Readers};

const FILE_NAME: &str = "recorder.place";
const FORMER_IDS_MAX: usize = 4;

/// The folder, the hash of the regions, the former ids, and the place.
type Contents = (Home, Hash, Vec<u64>, RecorderPlace);
/// A folder's path, and the [`identity`] of it and of the one above it.
type Home = (Vec<u8>, [Option<Hash>; 2]);

pub struct PlaceFile {
    path: PathBuf,
    /// A copy may run beside its original, so it draws a new id.
    home: Home,
    regions: Hash,
    place: RecorderPlace,
    /// Those that it has had, newest first. A server that was down may yet have any.
    pub former_ids: Vec<u64>,
}

impl PlaceFile {
    pub fn open(folder: &Path, regions: &BTreeSet<RegionId>) -> Result<Self> {
        let (path, folder) = (folder.join(FILE_NAME), folder.canonicalize()?);
        let identities = [identity(&folder), folder.parent().and_then(identity)];
        let home = (folder.into_os_string().into_encoded_bytes(), identities);
        let regions = Hash::of(Domain::Recording, regions);
        // Before there were such files, the servers knew a recording by its path.
        let hash = Hash::of_bytes(Domain::Recording, &home.0);
        let recording = u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
        let by_path = RecorderPlace { recording, ticks: BTreeMap::new() };
        let (last_home, last_regions, mut former_ids, mut place) =
            read(&path)?.unwrap_or((home.clone(), Hash::ZERO, Vec::new(), by_path));
        let may_be_copy = may_be_copy(&home, &last_home);
        if may_be_copy || (&last_home.0, last_regions) != (&home.0, regions) {
            former_ids.insert(0, std::mem::replace(&mut place.recording, rand::random()));
        }
        // The ids that came with a copy may still be the original's.
        former_ids.truncate(if may_be_copy { 0 } else { FORMER_IDS_MAX });
        Ok(Self { path, home, regions, place, former_ids })
    }

    pub fn is_in(folder: &Path) -> bool {
        folder.join(FILE_NAME).exists()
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
        let contents = (&self.home, self.regions, &self.former_ids, &self.place);
        let bytes = encode(&(contents, Hash::of(Domain::Recording, &contents)));
        Ok(NewFile::holding(&self.path, Readers::Owner, &bytes)?.replace()?)
    }
}

/// It outlasts a rename, and no copy has it, even on another machine.
fn identity(folder: &Path) -> Option<Hash> {
    let metadata = folder.metadata().ok()?;
    let born = metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
    Some(Hash::of(Domain::Recording, &(metadata.ino(), born.as_nanos())))
}

/// A folder is none if it is the same one, or that is seen to have left its place. The same path shows
/// neither, since it may be on another machine.
fn may_be_copy((path, [own, _]): &Home, (last_path, [last, above]): &Home) -> bool {
    let left = Path::new(OsStr::from_bytes(last_path));
    let is_in_sight = above.is_some() && left.parent().and_then(identity) == *above;
    if path == last_path {
        return own != last && !is_in_sight;
    }
    let is_renamed = own.is_some() && own == last;
    // A snapshot of a volume keeps identities, so the last place is looked at in either case.
    identity(left) == *last || !(is_renamed || is_in_sight)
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
    fn a_recording_that_has_moved_ends_its_former_place() {
        let folder = tempfile::tempdir().unwrap();
        let [first, renamed, moved] =
            ["first", "renamed", "moved"].map(|it| folder.path().join(it));
        let open = |folder| {
            let mut file = PlaceFile::open(folder, &[RegionId(0)].into()).unwrap();
            file.save(&BTreeMap::new()).unwrap();
            file
        };
        fs::create_dir(&first).unwrap();
        let id = open(&first).id();
        fs::rename(&first, &renamed).unwrap();
        assert!(open(&renamed).former_ids.contains(&id));
        // As between two disks.
        fs::create_dir(&moved).unwrap();
        fs::copy(renamed.join(FILE_NAME), moved.join(FILE_NAME)).unwrap();
        fs::remove_dir_all(&renamed).unwrap();
        assert!(open(&moved).former_ids.contains(&id));
    }

    /// Returns the place file before and after. The first machine is out of the second's sight.
    fn on_another_machine(name: &str, region: u16) -> [PlaceFile; 2] {
        let folder = tempfile::tempdir().unwrap();
        let [machine, first] = ["var", "out-of-sight"].map(|it| folder.path().join(it));
        let open = |name, region| PlaceFile::open(&machine.join(name), &[RegionId(region)].into());
        fs::create_dir_all(machine.join("kept")).unwrap();
        let mut before = open("kept", 0).unwrap();
        before.save(&BTreeMap::new()).unwrap();
        fs::rename(&machine, &first).unwrap();
        fs::create_dir_all(machine.join(name)).unwrap();
        fs::copy(first.join("kept").join(FILE_NAME), machine.join(name).join(FILE_NAME)).unwrap();
        [before, open(name, region).unwrap()]
    }

    #[test]
    fn a_copy_at_the_same_path_on_another_machine_leaves_its_original_its_place() {
        for region in [0, 1] {
            let [original, copy] = on_another_machine("kept", region);
            assert!(copy.id() != original.id() && copy.former_ids.is_empty());
        }
    }

    /// A clone of a volume has the same path, inodes and times of birth, so here it is the folder itself.
    #[test]
    #[should_panic(expected = "known issue R1000")]
    fn a_clone_of_a_whole_volume_leaves_its_original_its_place() {
        let folder = tempfile::tempdir().unwrap();
        let open = || PlaceFile::open(folder.path(), &[RegionId(0)].into()).unwrap();
        let mut original = open();
        original.save(&BTreeMap::new()).unwrap();
        let clone = open();
        let is_apart = clone.id() != original.id() && !clone.former_ids.contains(&original.id());
        assert!(is_apart, "known issue R1000: the clone speaks for its original");
    }

    #[test]
    #[should_panic(expected = "known issue R902")]
    fn a_recording_that_has_moved_to_another_machine_ends_its_former_place() {
        let [before, after] = on_another_machine("moved", 0);
        assert!(after.former_ids.contains(&before.id()), "known issue R902");
    }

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
