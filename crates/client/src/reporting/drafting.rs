//! Making bulletins of the rows that wait for one region.

use baton_protocol::{Bulletin, EntityId, Tick, encoded_len};

use super::{
    batches::RowId,
    track::Outgoing,
    tracks::{Lane, Slot, Tracks},
    tuning::{BULLETIN_BYTES_FULL, SEND_ROWS_MAX},
};

/// About what a report takes.
const REPORT_BYTES: usize = 32;

/// What is kept of a row until it is answered.
pub(super) struct SentRow {
    pub slot: Slot,
    /// If it is a report: of which entity, and from which tick.
    pub report: Option<(EntityId, Tick)>,
    /// The caller's row that it serves.
    pub sent_for: Option<RowId>,
}

#[derive(Default)]
pub(super) struct Draft {
    pub bulletin: Bulletin,
    pub rows: Vec<SentRow>,
    pub not_before: Tick,
    bytes: usize,
}

pub(super) fn draft(lane: Lane, tracks: &mut Tracks, now: Tick, tick_hz: u32) -> Vec<Draft> {
    let next = || {
        tracks.pop(lane).map(|(slot, track)| (track.take_row(now, tick_hz), slot, track.sent_for))
    };
    let mut rows = Vec::from_iter(std::iter::from_fn(next).take(SEND_ROWS_MAX));
    // Steps must come first, and ids pack best in rising order.
    rows.sort_by_key(|((row, _), ..)| match row {
        Outgoing::Step(_) => None,
        Outgoing::Report(id, _) => Some(*id),
    });
    let mut drafts = Vec::<Draft>::new();
    for ((row, not_before), slot, sent_for) in rows {
        if drafts.last().is_none_or(|last| last.bytes >= BULLETIN_BYTES_FULL) {
            drafts.push(Draft::default());
        }
        let draft = drafts.last_mut().expect("there is one");
        draft.not_before = draft.not_before.max(not_before);
        match row {
            Outgoing::Step(step) => {
                draft.bytes += encoded_len(&step).max(REPORT_BYTES);
                draft.bulletin.steps.push(step);
                draft.rows.push(SentRow { slot, sent_for, report: None });
            }
            Outgoing::Report(id, report) => {
                draft.bytes += REPORT_BYTES;
                draft.bulletin.reports.push((id, report));
                draft.rows.push(SentRow { slot, sent_for, report: Some((id, report.fix.tick)) });
            }
        }
    }
    drafts
}
