//! A recording, and the world against which it is read.

use std::{
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use baton_audit::{
    Gap, Progress, Recording, Source, is_of_format8, is_private, is_recording, make_private,
};
use baton_protocol::{AgencyId, Party, World};
use baton_setup::WorldFolder;
use serde::Serialize;

use crate::{
    held_edition::HeldEdition, output::remark, progress::ProgressLine, world_path::open_world,
};

/// Says that a recording has no end, and how much of it could not be read.
pub fn cut_short_note(unread_bytes: u64) -> String {
    match unread_bytes {
        0 => {
            "The recording is cut short: its recorder crashed, or is still running. It was read up \
              to the cut."
                .into()
        }
        _ => format!(
            "The recording is cut short, and the {unread_bytes} bytes after the cut could not be \
             read. A power cut can leave about a second's worth. More than that is damage, and \
             nothing is known of the ticks in it."
        ),
    }
}

/// What a recording lacks. It goes with each answer that is drawn from one.
#[derive(Serialize)]
pub struct Omissions {
    pub gaps: Vec<Gap>,
    pub cut_short: bool,
    pub unread_bytes: u64,
}

impl Omissions {
    pub fn of(recording: &Recording, gaps: Vec<Gap>) -> Self {
        Self { gaps, cut_short: recording.is_cut_short(), unread_bytes: recording.unread_bytes() }
    }
}

impl fmt::Display for Omissions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.gaps.iter().try_for_each(|gap| writeln!(f, "GAP: {gap}"))?;
        if self.cut_short { writeln!(f, "{}", cut_short_note(self.unread_bytes)) } else { Ok(()) }
    }
}

#[derive(clap::Args)]
pub struct RecordingPath {
    /// The recording
    pub folder: PathBuf,
    /// Another recording of the same world, for the regions and ticks that the first lacks. It can be repeated
    #[arg(long = "with", value_name = "FOLDER")]
    others: Vec<PathBuf>,
    /// Your own copy of the world file, or the folder that holds it
    #[arg(long, short, env = "BATON_WORLD", default_value = ".", value_name = "PATH")]
    world: PathBuf,
    // With this a recording can be read by itself, even one of format 8 that ends before later
    // amendments. It is off because whoever hands over a recording can put any world in it. Turn it on
    // for one that you made yourself. See journal/bugs/M162-another-worlds-recording.md.
    /// Believe the world file that is in the recording, in place of --world
    #[arg(long)]
    its_own_world: bool,
    #[command(flatten)]
    edition: HeldEdition,
    // With this a recording can lie on a share that several users read. It is off because a recording
    // holds the whole world, and one that is open by mistake would go unnoticed. Turn it on when all
    // who can read the folder may read the world. See journal/bugs/K35-old-modes-and-advisories.md.
    /// Read a recording that other users of this machine can read too
    #[arg(long)]
    pub shared: bool,
}

/// A recording, with the reader's world and the folder that its file is in.
pub struct OpenRecording<'a> {
    pub world: Arc<World>,
    pub home: WorldFolder,
    pub line: Arc<ProgressLine>,
    path: &'a RecordingPath,
    reading: Progress,
    /// The agencies whose keys are in that folder.
    ours: Vec<AgencyId>,
}

impl RecordingPath {
    pub fn new(folder: PathBuf, others: Vec<PathBuf>, world: PathBuf, its_own_world: bool) -> Self {
        Self {
            folder,
            others,
            world,
            its_own_world,
            edition: HeldEdition::default(),
            shared: false,
        }
    }

    pub fn is_held_to_an_edition(&self) -> bool {
        self.edition.is_named()
    }

    pub fn open(&self) -> Result<OpenRecording<'_>> {
        let advice = "name your own copy of the recording's world with --world, or give \
                      --its-own-world if you trust whoever made the recording";
        let (world, home) = match self.its_own_world {
            true => open_world(&self.folder)?,
            false => open_world(&self.world).context(advice)?,
        };
        let is_inside = self.world == Path::new(".")
            && is_recording(&self.folder)
            && self.folder.canonicalize().ok() == self.world.canonicalize().ok();
        ensure!(self.its_own_world || !is_inside, "this folder is the recording: {advice}");
        self.edition.number_in(&world)?;
        if !self.shared {
            self.others.iter().chain([&self.folder]).try_for_each(|it| require_private(it))?;
        }
        let mut ours = home.own_agencies(&world);
        ours.retain(|agency| home.read_key(&world, Party::Agency(*agency)).is_ok());
        let line = ProgressLine::new();
        Ok(OpenRecording { world, home, reading: line.of("reading"), line, path: self, ours })
    }
}

/// A recording of format 8 was never private, so it is made so when it is first read.
fn require_private(folder: &Path) -> Result<()> {
    if is_of_format8(folder) {
        tighten(folder);
    }
    ensure!(
        is_private(folder),
        "other users can read the recording in {0}. Run `chmod -R go= {0}`, or give --shared if they may",
        folder.display()
    );
    Ok(())
}

/// Makes an older recording private, and says so. A failure must not stop a recorder or an upgrade.
pub fn tighten(folder: &Path) {
    if !is_private(folder) {
        match make_private(folder) {
            Ok(()) => {
                remark(format!("Other users could read {}, and now cannot.", folder.display()))
            }
            Err(error) => tracing::warn!(%error, "other users can read a recording"),
        }
    }
}

impl OpenRecording<'_> {
    pub fn source(&self) -> Source<'_> {
        let RecordingPath { folder, others, .. } = self.path;
        Source { dir: folder, others, believed: &self.ours, progress: Some(&self.reading) }
    }
}
