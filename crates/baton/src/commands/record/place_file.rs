//! What a recorder keeps beside its parts: its name, and how far it has got. The parts cannot be left to
//! say that, since they may be moved to an archive.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use baton_audit::Span;
use baton_protocol::{Domain, Hash, RegionId, Tick, decode, encode};
use baton_setup::{NewFile, Readers};
use borsh::{BorshDeserialize, BorshSerialize};

use super::track::Track;

const FILE_NAME: &str = "recorder.place";

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    /// It goes with the folder, so a folder that is moved or copied is still that recorder.
    pub name: Option<String>,
    /// The first tick that all its regions had.
    pub began: Option<Tick>,
    /// Each region's last tick that has been synced.
    pub ticks: BTreeMap<RegionId, Tick>,
    /// The checkpoints that it wanted, and has not got.
    pub lacking: BTreeSet<(RegionId, Tick)>,
    /// The last tick that `--from` has left out, in each region that began late by choice.
    pub skipped: BTreeMap<RegionId, Tick>,
    /// The furthest that it has known each region to be recorded, or to have had no recorder.
    pub seen: BTreeMap<RegionId, Tick>,
    /// The ticks, after the first and up to the second, that it found missing before later parts. It looks at
    /// them when it is next to have a name.
    pub holes: BTreeSet<(RegionId, Tick, Tick)>,
}

impl Place {
    /// The tick after which a region's track has left nothing out.
    pub fn start(&self, region: RegionId, track: &Track) -> Tick {
        track.start(self.skipped.get(&region).copied().unwrap_or_default())
    }

    pub fn seen(&self, region: RegionId) -> Tick {
        self.seen.get(&region).copied().unwrap_or_default()
    }

    /// Notes the tick after which the world is owed a region's ticks, and returns the furthest so far.
    pub fn see(&mut self, region: RegionId, owed_after: Tick) -> Tick {
        let seen = self.seen(region).max(owed_after);
        self.seen.insert(region, seen);
        seen
    }

    /// Takes the chains of a region's blocks that are in the folder. Some may have been copied in.
    pub fn note_holes(&mut self, region: RegionId, chains: &[Span]) {
        let Some(first) = chains.first() else { return };
        let own = self.ticks.get(&region).copied();
        if own.is_none() {
            self.skipped.entry(region).or_insert(first.start);
        }
        let is_filled = |after, until| chains.iter().any(|it| it.start <= after && until <= it.end);
        self.holes.retain(|(of, after, until)| *of != region || !is_filled(*after, *until));
        let mut before = None;
        for chain in chains {
            // Its own parts may lead into the hole from an archive.
            let after = before.max(own.filter(|it| *it < chain.start));
            self.holes.extend(after.map(|it| (region, it, chain.start)));
            before = Some(chain.end);
        }
    }

    /// Goes back to the region's first hole that has a tick after `kept`, and returns the tick before it.
    pub fn go_back(&mut self, region: RegionId, kept: Tick) -> Option<Tick> {
        let all = (region, Tick(0), Tick(0))..=(region, Tick::NEVER, Tick::NEVER);
        let holes = self.holes.extract_if(all, |_| true);
        let after = holes.filter(|(.., until)| *until > kept).map(|it| it.1).min()?;
        self.ticks.insert(region, after);
        Some(after)
    }
}

/// What format 11 wrote. It does not say why it began late, so that may have been by choice.
type Format11 =
    (Option<String>, Option<Tick>, BTreeMap<RegionId, Tick>, BTreeSet<(RegionId, Tick)>);

/// What format 10 wrote. Only the ticks at its end still matter.
type Format10 = ((Vec<u8>, [Option<Hash>; 2]), Hash, Vec<u64>, u64, BTreeMap<RegionId, Tick>);

pub struct PlaceFile {
    path: PathBuf,
    pub place: Place,
}

impl PlaceFile {
    /// Damage is only warned of, since a recorder that does not start falls behind.
    pub fn open(folder: &Path) -> Result<Self> {
        let path = folder.join(FILE_NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Ok(Self { path, place: Place::default() });
            }
            bytes => bytes.with_context(|| path.display().to_string())?,
        };
        let format11 = || {
            let (name, began, ticks, lacking) = checked::<Format11>(&bytes)?;
            let skipped = ticks.keys().filter_map(|region| Some((*region, began?))).collect();
            Some(Place { name, began, ticks, lacking, skipped, ..Place::default() })
        };
        let format10 = || Some(Place { ticks: checked::<Format10>(&bytes)?.4, ..Place::default() });
        let place = checked(&bytes).or_else(format11).or_else(format10).unwrap_or_else(|| {
            tracing::warn!("{} is damaged, so archived parts are not known of", path.display());
            Place::default()
        });
        Ok(Self { path, place })
    }

    pub fn is_in(folder: &Path) -> bool {
        folder.join(FILE_NAME).exists()
    }

    pub fn save(&self) -> Result<()> {
        let bytes = encode(&(&self.place, Hash::of(Domain::Recording, &self.place)));
        Ok(NewFile::holding(&self.path, Readers::Owner, &bytes)?.replace()?)
    }
}

fn checked<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let (contents, check): (T, Hash) = decode(bytes).ok()?;
    (Hash::of(Domain::Recording, &contents) == check).then_some(contents)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_or_a_move_keeps_the_name_and_the_ticks_unless_they_are_damaged() {
        let [first, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut file = PlaceFile::open(first.path()).unwrap();
        (file.place.name, file.place.ticks) =
            (Some("kept".into()), [(RegionId(0), Tick(7))].into());
        file.save().unwrap();
        let mut bytes = fs::read(&file.path).unwrap();
        fs::write(copy.path().join(FILE_NAME), &bytes).unwrap();
        assert_eq!(PlaceFile::open(copy.path()).unwrap().place, file.place);

        bytes[7] ^= 1;
        fs::write(&file.path, bytes).unwrap();
        assert_eq!(PlaceFile::open(first.path()).unwrap().place, Place::default());
    }

    #[test]
    fn a_recorder_goes_back_to_a_hole_unless_the_world_has_its_ticks() {
        let region = RegionId(3);
        let back = |chains: &[(u32, u32)], seen| {
            let mut place = Place { ticks: [(region, Tick(100))].into(), ..Place::default() };
            let span = |it: &(u32, u32)| Span { start: Tick(it.0), end: Tick(it.1) };
            place.note_holes(region, &Vec::from_iter(chains.iter().map(span)));
            place.go_back(region, Tick(seen)).map(|it| it.0)
        };
        let chains = [(0, 100), (400, 500), (800, 950)];
        assert_eq!([90, 400, 800].map(|seen| back(&chains, seen)), [Some(100), Some(500), None]);
        assert_eq!(back(&chains[2..], 90), Some(100), "its own parts are in an archive");
        assert_eq!(back(&[(0, 40), (800, 950)], 90), Some(100), "its newer ones are");
    }

    #[test]
    fn a_hole_that_has_been_filled_is_forgotten() {
        let (region, mut place) = (RegionId(3), Place::default());
        let span = |start, end| Span { start: Tick(start), end: Tick(end) };
        place.note_holes(region, &[span(0, 100), span(400, 500)]);
        place.note_holes(region, &[span(0, 500)]);
        assert_eq!(place.go_back(region, Tick(90)), None);
    }

    #[test]
    fn a_file_of_format_11_keeps_all_that_it_said() {
        let (folder, region) = (tempfile::tempdir().unwrap(), RegionId(3));
        let old: Format11 = (
            Some("kept".into()),
            Some(Tick(2)),
            [(region, Tick(7))].into(),
            [(region, Tick(5))].into(),
        );
        let bytes = encode(&(&old, Hash::of(Domain::Recording, &old)));
        fs::write(folder.path().join(FILE_NAME), bytes).unwrap();
        let Place { name, began, ticks, lacking, skipped, .. } =
            PlaceFile::open(folder.path()).unwrap().place;
        assert_eq!(((name, began, ticks, lacking), skipped), (old, [(region, Tick(2))].into()));
    }

    #[test]
    fn a_file_of_format_10_gives_its_ticks() {
        let (folder, ticks) =
            (tempfile::tempdir().unwrap(), BTreeMap::from([(RegionId(3), Tick(7))]));
        let old: Format10 = ((b"/kept".to_vec(), [None; 2]), Hash::ZERO, vec![1], 2, ticks.clone());
        let bytes = encode(&(&old, Hash::of(Domain::Recording, &old)));
        fs::write(folder.path().join(FILE_NAME), bytes).unwrap();
        // It does not say where it began, which may have been late.
        let place = Place { ticks, ..Place::default() };
        assert_eq!(PlaceFile::open(folder.path()).unwrap().place, place);
    }
}
