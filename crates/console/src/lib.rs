//! How a program of ours meets its terminal and its parent: logs, printed results, exit codes and
//! signals. `baton` and `baton-lab` both use it, so that they behave alike.

mod logs;
pub mod output;
pub mod stop;

use std::process::ExitCode;

pub use logs::Logs;
use tracing::level_filters::LevelFilter;

/// Runs a command, logging at `level` unless `logs` says otherwise. An error exits with 2.
pub fn run(
    logs: &Logs,
    level: LevelFilter,
    command: impl FnOnce() -> anyhow::Result<ExitCode>,
) -> ExitCode {
    logs.start(level);
    // Raise the limit on open files. The usual 1,024 is too few for a server's clients, or for a
    // client's servers.
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
    command().unwrap_or_else(|error| {
        logs.last_words(&error);
        ExitCode::from(2)
    })
}
