//! Feeds the audit, and the recording if there is one.

use std::{
    iter,
    sync::{
        atomic::Ordering::Relaxed,
        mpsc::{Receiver, TryRecvError},
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use baton_audit::{Auditor, Entry, Findings, Recorder};
use baton_protocol::EditionId;

use super::{Parcel, Shared};

const REST: Duration = Duration::from_millis(5);

/// It rests and looks again, since a client that had to wake it would pay for that with each entry.
fn next(parcels: &Receiver<Parcel>) -> Option<Parcel> {
    loop {
        match parcels.try_recv() {
            Err(TryRecvError::Empty) => thread::sleep(REST),
            parcel => return parcel.ok(),
        }
    }
}

pub(super) fn run(
    shared: &Shared,
    parcels: Receiver<Parcel>,
    mut recorder: Option<Recorder>,
) -> Result<Findings> {
    let (world, mut edition) = (&shared.stage.world, EditionId::FIRST);
    let mut auditor = Auditor::with_coverage(world.detached(), shared.stage.coverage());
    for parcel in iter::from_fn(|| next(&parcels)) {
        shared.backlog.fetch_sub(parcel.count(), Relaxed);
        // Whoever sent the entries had learnt of the amendments that they rest on.
        let amendments = world.amendments_after(edition).map(|enacted| {
            edition = edition.next();
            Entry::Amendment(enacted.clone())
        });
        for entry in amendments.chain(parcel.entries()) {
            if let Some(recorder) = &mut recorder {
                recorder.append(&entry)?;
            }
            auditor.feed(entry);
        }
    }
    recorder.map(Recorder::finish).transpose()?;
    Ok(auditor.finish())
}
