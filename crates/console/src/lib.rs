//! How a program of ours meets its terminal and its parent: logs, printed results, exit codes and
//! signals. `baton` and `baton-lab` both use it, so that they behave alike.

mod allocator;
mod crowd;
mod logs;
pub mod output;
pub mod stop;
mod stream;

use std::{fmt, io::Write, process::ExitCode};

pub use allocator::keep_long_buffers;
pub use crowd::CrowdWatch;
pub use logs::Logs;
use stream::Stream;
pub use stream::never_wait_for_readers;
use tracing::level_filters::LevelFilter;

/// An error, or an error's context, which says that what was asked may have been done or may yet be.
/// It has an exit code of its own, so that a script does not take it for a failure and ask again.
#[derive(Debug)]
pub struct OutcomeUnknown(pub String);

impl fmt::Display for OutcomeUnknown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Runs a command, logging at `level` unless `logs` says otherwise. An error exits with 2, or with 3
/// if it is an [`OutcomeUnknown`].
pub fn run(
    logs: &Logs,
    level: LevelFilter,
    command: impl FnOnce() -> anyhow::Result<ExitCode>,
) -> ExitCode {
    logs.start(level);
    allocator::start();
    // Raise the limit on open files. The usual 1,024 is too few for a server's clients, or for a
    // client's servers.
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
    let code = command().unwrap_or_else(|error| {
        logs.last_words(&error);
        ExitCode::from(if error.is::<OutcomeUnknown>() { 3 } else { 2 })
    });
    _ = Stream::Errors.flush();
    code
}
