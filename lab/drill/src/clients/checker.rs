//! Feeds the audit, and the recording if there is one.

use std::sync::{atomic::Ordering::Relaxed, mpsc::Receiver};

use anyhow::Result;
use baton_audit::{Auditor, Entry, Findings, Recorder};

use super::Shared;

pub(super) fn run(
    shared: &Shared,
    entries: Receiver<Entry>,
    mut recorder: Option<Recorder>,
) -> Result<Findings> {
    let mut auditor = Auditor::with_coverage(shared.stage.world.clone(), shared.stage.coverage());
    for entry in entries {
        shared.backlog.fetch_sub(1, Relaxed);
        if let Some(recorder) = &mut recorder {
            recorder.append(&entry)?;
        }
        auditor.feed(entry);
    }
    recorder.map(Recorder::finish).transpose()?;
    Ok(auditor.finish())
}
