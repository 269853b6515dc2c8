//! `baton upgrade`. The crate `baton_upgrade` converts the disks.

use std::{fs, path::PathBuf, process::ExitCode};

use anyhow::Result;
use baton_audit::is_recording;

use crate::{output::say, recording_path::tighten, world_path::open_world};

/// Bring a stopped world of an older Baton up to this version, in place
#[derive(clap::Args)]
#[command(after_help = "\
With every key and disk in the folder:
  baton upgrade town --check
  baton upgrade town

Among agencies, one file goes round three times:
  baton upgrade ours --founding founding.bin           each adds what its disks hold
  baton upgrade ours --founding founding.bin --sign    each compares its id with the others, and signs
  baton upgrade ours --founding founding.bin           once enough have signed, each upgrades its disks

The world keeps its id, keys, ticks and entities, and its recordings are read as they are. Those in
its folder are closed to other users, and `baton upgrade RECORDING` closes one that is elsewhere. A run
that was cut short is finished by the next. The older Baton cannot use a disk afterwards.")]
pub struct Upgrade {
    /// The world's folder
    #[arg(default_value = ".")]
    world: PathBuf,
    #[command(flatten)]
    conversion: baton_upgrade::Conversion,
}

impl Upgrade {
    pub fn run(self) -> Result<ExitCode> {
        let (world, folder) = open_world(&self.world)?;
        if !self.conversion.check {
            // The folder may be a recording, or hold some.
            let inside = fs::read_dir(&self.world).into_iter().flatten().flatten();
            inside.map(|it| it.path()).chain([self.world.clone()]).for_each(|it| tighten(&it));
        }
        if !world.is_older_than_its_council() {
            let format = world.first_edition().format();
            say(format!("{} was made in format {format}, and needs no upgrade", world.name()))?;
        } else if is_recording(&self.world) && !folder.keys_folder().exists() {
            say("This is a recording, which is read as it is.")?;
        } else {
            self.conversion.run(world, folder)?;
        }
        Ok(ExitCode::SUCCESS)
    }
}
