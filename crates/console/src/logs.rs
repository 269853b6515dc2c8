//! Logs, on standard error.

use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

use crate::{output::remark, stream::Stream};

/// All that it logs is that a seat has equivocated, and it says that of every honest seat that is
/// doubtful. A group finds and proves true equivocation by itself.
const VOTE_KEEPER: &str = "arc_malachitebft_core_votekeeper";

#[derive(clap::Args)]
#[command(next_help_heading = "Logs")]
pub struct Logs {
    /// What to log: a level, or a list such as `info,baton_transport=debug`
    #[arg(long, global = true, env = "BATON_LOG", value_name = "FILTER")]
    log: Option<Targets>,
    /// Log one JSON object on each line
    #[arg(long, global = true, env = "BATON_LOG_JSON")]
    log_json: bool,
}

impl Logs {
    pub(crate) fn start(&self, default: LevelFilter) {
        let filter = self.log.clone().unwrap_or_else(|| Targets::new().with_default(default));
        let filter = filter.with_target(VOTE_KEEPER, LevelFilter::OFF);
        // Ignore failures to write the log. It may be on the very disk that is full, and reporting
        // that would panic.
        let lines = fmt::layer().with_writer(|| Stream::Errors).log_internal_errors(false);
        let lines = if self.log_json { lines.json().boxed() } else { lines.boxed() };
        tracing_subscriber::registry().with(lines).with(filter).init();
    }

    /// Says why the command failed. With JSON logs this line is JSON too, so that a program reading
    /// them does not miss it.
    pub(crate) fn last_words(&self, error: &anyhow::Error) {
        if self.log_json && tracing::enabled!(tracing::Level::ERROR) {
            tracing::error!("{error:#}");
        } else {
            remark(format_args!("error: {error:#}"));
        }
    }
}
