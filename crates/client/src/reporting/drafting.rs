//! Making bulletins of the rows that wait for one region.

use baton_protocol::{Bulletin, COMMANDS_LIFETIME_TICKS, Guard, KeyStep, Tick, World, encoded_len};

use super::{
    Dispatch,
    batches::{Batches, RowId},
    edges,
    errand::Errand,
    track::{Outgoing, Standing, Track},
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

/// When a bulletin may leave, and what its callers knew.
#[derive(Clone, Copy)]
pub(super) struct Dates {
    /// The first tick that may take it, and the last.
    pub not_before: Tick,
    pub last: Tick,
    /// It is not signed until its region has certified this tick.
    pub certified: Tick,
    /// The tick in which its reports enter the world, if they must wait for that. No other row waits with them.
    pub entry: Tick,
    pub guard: Option<Guard>,
}

impl Default for Dates {
    fn default() -> Self {
        Self {
            not_before: Tick(0),
            last: Tick::NEVER,
            certified: Tick(0),
            entry: Tick(0),
            guard: None,
        }
    }
}

#[derive(Default)]
pub(super) struct Draft {
    pub bulletin: Bulletin,
    pub rows: Vec<SentRow>,
    pub dates: Dates,
    bytes: usize,
}

/// A row, when it may leave, its track, and the caller's row that it is for.
type Taken = ((Outgoing, Dates), (Slot, Option<RowId>));

/// A row stays behind while a write that was given up could undo it, so that it holds up no other.
pub(super) fn take_rows(
    lane: Lane,
    (tracks, batches): (&mut Tracks, &mut Batches),
    out: &mut Dispatch,
    world: &World,
) -> Vec<Taken> {
    let (now, mut begun, mut rows, mut waiting) = (out.time.tick, 0, Vec::new(), Vec::new());
    while begun < SEND_BIRTH_BYTES_FULL
        && rows.len() < SEND_ROWS_MAX
        && let Some((slot, track)) = tracks.pop(lane)
    {
        if !track.wishes.rows().all(|row| batches.is_open(row)) {
            track.wishes.prune(now, batches, world);
        }
        track.park_unchecked_founders(batches);
        let clear = track.deed().map_or(Tick(0), |deed| out.commander.make_way(deed));
        let clear = track.wishes.rows().map(|row| batches.first_tick(row)).fold(clear, Tick::max);
        // While the clock stands still, its bulletin is refused.
        let must_wait = out.is_running && clear > now.next();
        if track.destination(world) != Some(lane.1) || must_wait {
            waiting.push(slot);
            continue;
        } else if track.standing == Standing::Free {
            begun += track.wishes.birth().map_or(0, |(spawn, _)| encoded_len(&spawn));
        }
        let (row, not_before) = track.take_row(now, world);
        let on_line = entry_of(&row, world);
        let lead = track.wishes.lead().map(|it| it.row);
        let dates = Dates {
            last: lead.map_or(Tick::NEVER, |row| batches.last_tick(row)),
            not_before: not_before.max(clear).max(on_line),
            certified: track.wishes.needs_certified(),
            entry: if on_line > now.next() { on_line } else { Tick(0) },
            guard: track.guard(lane.1, batches, out.commander.knowledge()),
        };
        rows.push(((row, dates), (slot, lead)));
    }
    waiting.into_iter().for_each(|slot| tracks.change(slot, world, Track::wake));
    rows
}

/// The first tick that may play a row's report, if it has one.
fn entry_of(row: &Outgoing, world: &World) -> Tick {
    let report = match row {
        Outgoing::Report(_, report) => Some(report),
        Outgoing::Step(KeyStep::Create(creation)) => creation.report.as_ref(),
        Outgoing::Step(_) => None,
    };
    report.map_or(Tick(0), |it| edges::entry(it, world))
}

pub(super) fn draft(mut rows: Vec<Taken>, now: Tick) -> Vec<Draft> {
    // A bulletin expires with the first of its rows, so one that soon may must take no other with it.
    let company = |it: &Dates| (it.entry, it.last.min(now.plus(COMMANDS_LIFETIME_TICKS)), it.guard);
    // Steps must come first, and ids pack best in rising order.
    rows.sort_by_key(|((row, dates), _)| match row {
        Outgoing::Step(KeyStep::Renew(it)) => (company(dates), 0, Some(it.id)),
        Outgoing::Step(_) => (company(dates), 0, None),
        Outgoing::Report(id, _) => (company(dates), 1, Some(*id)),
    });
    let mut drafts = Vec::<Draft>::new();
    for ((row, dates), (slot, lead)) in rows {
        let has_room =
            |it: &Draft| it.bytes < BULLETIN_BYTES_FULL && company(&it.dates) == company(&dates);
        if !drafts.last().is_some_and(has_room) {
            drafts.push(Draft { dates, ..Draft::default() });
        }
        let draft = drafts.last_mut().expect("there is one");
        draft.dates.not_before = draft.dates.not_before.max(dates.not_before);
        draft.dates.last = draft.dates.last.min(dates.last);
        draft.dates.certified = draft.dates.certified.max(dates.certified);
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
