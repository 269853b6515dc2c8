//! Why a recording cannot be read or written.

use std::{
    io,
    path::{Path, PathBuf},
};

use baton_protocol::{AnotherFormat, Hash};

#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct RecordingError {
    pub path: PathBuf,
    pub problem: RecordingProblem,
}

#[derive(Debug, thiserror::Error)]
pub enum RecordingProblem {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("this is not a recording")]
    NotARecording,
    #[error(transparent)]
    AnotherFormat(#[from] AnotherFormat),
    #[error("this was recorded in another world, {0}")]
    OtherWorld(Hash),
    #[error("the recording is cut short at byte {0}")]
    Truncated(u64),
    #[error("the recording is damaged after byte {0}")]
    Damaged(u64),
    #[error("another recorder is writing it")]
    InUse,
    #[error("it holds a recording already")]
    Exists,
    #[error("it claims to hold every command that was sent, so a watcher cannot add to it")]
    NotPassive,
}

/// Names the file in whatever goes wrong.
pub fn at<T>(
    path: &Path,
    work: impl FnOnce() -> Result<T, RecordingProblem>,
) -> Result<T, RecordingError> {
    work().map_err(|problem| RecordingError { path: path.into(), problem })
}
