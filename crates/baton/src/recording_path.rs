//! A recording, and the world against which it is read.

use std::{path::PathBuf, sync::Arc};

use baton_protocol::World;
use baton_setup::{FileError, WorldFolder};

use crate::world_path::open_world;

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

#[derive(clap::Args)]
pub struct RecordingPath {
    /// The recording
    pub folder: PathBuf,
    // With our own world and its amendments, retired keys cannot forge a recording. That gain was
    // not measured. It is off so that a recording can be read by itself, even one that ends before
    // later amendments. Give it whenever the recording is someone else's. See
    // journal/bugs/M36-reader-without-amendments.md.
    /// Your own copy of the world file [default: the one in the recording, and not $BATON_WORLD]
    #[arg(long, short, value_name = "PATH")]
    world: Option<PathBuf>,
}

impl RecordingPath {
    pub fn world(&self) -> Result<Arc<World>, FileError> {
        Ok(self.open_world()?.0)
    }

    /// The world, and the folder that its file is in.
    pub fn open_world(&self) -> Result<(Arc<World>, WorldFolder), FileError> {
        open_world(self.world.as_ref().unwrap_or(&self.folder))
    }
}
