//! Feeds the audit, and the recording if there is one.

use std::sync::{Arc, mpsc::Receiver};

use anyhow::Result;
use baton_audit::{Auditor, Entry, Findings, Recorder};
use baton_protocol::World;

pub(super) fn run(
    world: Arc<World>,
    entries: Receiver<Entry>,
    mut recorder: Option<Recorder>,
) -> Result<Findings> {
    let mut auditor = Auditor::new(world);
    for entry in entries {
        if let Some(recorder) = &mut recorder {
            recorder.append(&entry)?;
        }
        auditor.feed(entry);
    }
    recorder.map(Recorder::finish).transpose()?;
    Ok(auditor.finish())
}
