//! Making bulletins of the rows that wait for one region.

use std::collections::BTreeSet;

use baton_protocol::{Bulletin, EntityId, KeyStep, RowReply, Tick, World, encoded_len};

use super::{
    batches::RowId,
    track::{Outgoing, Standing},
    tracks::{Lane, Slot, Tracks},
    tuning::{BULLETIN_BYTES_FULL, SEND_BIRTH_BYTES_FULL, SEND_ROWS_MAX},
};

/// About what a report takes.
const REPORT_BYTES: usize = 32;

/// What is kept of a row until it is answered.
pub(super) struct SentRow {
    pub slot: Slot,
    /// The caller's row that it left for.
    pub lead: Option<RowId>,
    pub errand: Errand,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Errand {
    /// Of this entity, and from this tick.
    Report(EntityId, Tick),
    Renewal,
    Creation(EntityId),
    /// Of this entity, or else of a free key.
    Removal(Option<EntityId>),
    /// A step that does nothing of what a caller has asked for.
    Preparation,
}

impl Errand {
    fn of(step: &KeyStep) -> Self {
        match step {
            KeyStep::Create(it) => Self::Creation(it.id),
            KeyStep::Renew(_) => Self::Renewal,
            KeyStep::RemoveIfBorn { id, .. } | KeyStep::Remove { id, .. } => {
                Self::Removal(Some(*id))
            }
            KeyStep::Unbind { id: None, .. } => Self::Removal(None),
            _ => Self::Preparation,
        }
    }

    pub fn can_act(self) -> bool {
        self != Self::Preparation
    }

    /// Whether this reply shows that it has not acted.
    pub fn is_voided_by(self, reply: RowReply) -> bool {
        match reply {
            RowReply::Created | RowReply::Removed(_) | RowReply::Free { .. } => false,
            // A removal that cancels a reservation is answered so.
            RowReply::Gone { .. } => !matches!(self, Self::Removal(_)),
            _ => true,
        }
    }
}

#[derive(Default)]
pub(super) struct Draft {
    pub bulletin: Bulletin,
    pub rows: Vec<SentRow>,
    pub not_before: Tick,
    bytes: usize,
}

impl Draft {
    /// The entities of its reports, even of those that are left out.
    pub fn reported(&self) -> impl Iterator<Item = EntityId> {
        let renewed =
            |step: &KeyStep| if let KeyStep::Renew(it) = step { Some(it.id) } else { None };
        self.bulletin
            .steps
            .iter()
            .filter_map(renewed)
            .chain(self.bulletin.reports.iter().map(|(id, _)| *id))
    }
}

/// A spawn rests while its entity is among those that are `doomed`, since bulletins keep no order.
pub(super) fn draft(
    lane: Lane,
    tracks: &mut Tracks,
    doomed: &BTreeSet<EntityId>,
    now: Tick,
    world: &World,
) -> Vec<Draft> {
    let mut begun = 0;
    let next = || {
        let slot = loop {
            let (slot, track) = (begun < SEND_BIRTH_BYTES_FULL).then(|| tracks.pop(lane))??;
            let spawns = track.wishes.first().is_some_and(|it| it.rank().is_none());
            match track.standing {
                Standing::At(id, _) | Standing::Unborn(id) if spawns && doomed.contains(&id) => {}
                _ => break slot,
            }
        };
        let track = tracks.get(slot)?;
        if track.standing == Standing::Free {
            begun += track.wishes.birth().map_or(0, |(spawn, _)| encoded_len(&spawn));
        }
        Some((track.take_row(now, world), (slot, track.wishes.lead().map(|it| it.row))))
    };
    let mut rows = Vec::from_iter(std::iter::from_fn(next).take(SEND_ROWS_MAX));
    // Steps must come first, and ids pack best in rising order.
    rows.sort_by_key(|((row, _), _)| match row {
        Outgoing::Step(KeyStep::Renew(it)) => (0, Some(it.id)),
        Outgoing::Step(_) => (0, None),
        Outgoing::Report(id, _) => (1, Some(*id)),
    });
    let mut drafts = Vec::<Draft>::new();
    for ((row, not_before), (slot, lead)) in rows {
        if drafts.last().is_none_or(|last| last.bytes >= BULLETIN_BYTES_FULL) {
            drafts.push(Draft::default());
        }
        let draft = drafts.last_mut().expect("there is one");
        draft.not_before = draft.not_before.max(not_before);
        let errand = match row {
            Outgoing::Step(step) => {
                let errand = Errand::of(&step);
                draft.bytes += encoded_len(&step).max(REPORT_BYTES);
                draft.bulletin.steps.push(step);
                errand
            }
            Outgoing::Report(id, report) => {
                draft.bytes += REPORT_BYTES;
                draft.bulletin.reports.push((id, report));
                Errand::Report(id, report.fix.tick)
            }
        };
        draft.rows.push(SentRow { slot, lead, errand });
    }
    drafts
}
