//! The audit of a recording, which may lack regions and have gaps.

use std::sync::Arc;

use baton_protocol::World;

use crate::{
    Auditor, Findings, Recording, RecordingError, Source, Span,
    batches::batches,
    digest::Digests,
    log::{Site, region_list},
    regions::Regions,
    rivals::compare_overlaps,
    vouched::Vouched,
};

pub fn audit_recording<'a>(
    world: Arc<World>,
    source: impl Into<Source<'a>>,
) -> Result<Findings, RecordingError> {
    let recording = Recording::open(&world, source)?;
    recording.require_undamaged()?;
    recording.require_sound_copies()?;
    let (regions, passes) = (recording.regions(), recording.passes()?);
    let digests = if recording.has_clients() { Digests::Whole } else { Digests::IdsOnly };
    let replayed = Regions::new(world.clone(), regions.clone(), digests);
    let mut auditor = Auditor::of_regions(world.clone(), recording.coverage(), replayed);
    auditor.schedules.noted_until = recording.noted_until();
    recording.notes().iter().for_each(|note| auditor.feed(note.clone()));
    compare_overlaps(&recording, &mut auditor)?;

    let all = passes.iter().map(|pass| pass.ticks()).fold(Span::NONE, Span::joined_with);
    for (index, pass) in passes.into_iter().enumerate() {
        if index > 0 {
            auditor.pass_gap();
        }
        let last = pass.ticks().end;
        if let Err(why) = Vouched::up_to(&recording, &pass, last)?.require_whole(last) {
            auditor.doubt(Site { region: Some(why.0), ..Site::default() }, why);
        }
        for batch in batches(&recording, recording.with_all_else(pass)) {
            let batch = batch?;
            recording.show_progress(batch.tick, all);
            auditor.feed_batch(batch);
        }
    }

    let gaps = recording.gaps(&regions);
    for gap in &gaps {
        auditor.doubt(Site { tick: Some(gap.after.next()), ..Site::default() }, gap);
    }
    let unrecorded_regions = recording.unrecorded_regions();
    if !unrecorded_regions.is_empty() && !regions.is_empty() {
        let (lacking, ticks) = (region_list(unrecorded_regions.clone()), auditor.ticks_checked());
        let message = format_args!(
            "the recording has no tick of {lacking}. The others were checked for {ticks} ticks, \
             but not their handoffs with those"
        );
        auditor.doubt(Site::default(), message);
    }
    let mut findings = auditor.finish();
    if !unrecorded_regions.is_empty() {
        // These are said of the whole world.
        (findings.ticks_checked, findings.entities) = (0, 0);
        findings.doubled_keys.clear();
    }
    let (cut_short, unread_bytes) = (recording.is_cut_short(), recording.unread_bytes());
    Ok(Findings { cut_short, unread_bytes, gaps, unrecorded_regions, ..findings })
}
