//! How each row of an event list stands.

use std::fmt;

use baton_protocol::World;
use baton_setup::ExerciseTime;
use serde::Serialize;

use super::{Cues, EventList, Fate, History, Inject, Note};

#[derive(Serialize)]
pub struct RowView<'a> {
    number: &'a str,
    planned: Option<ExerciseTime>,
    #[serde(flatten)]
    state: State<'a>,
    /// When it was applied or rejected.
    exercise_time: Option<ExerciseTime>,
    description: &'a str,
}

#[derive(Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
enum State<'a> {
    Waiting,
    AwaitsCue,
    Sent,
    /// It has no command.
    Note,
    #[serde(untagged)]
    Ended(&'a Fate),
}

#[derive(Serialize)]
pub struct Report<'a> {
    rows: Vec<RowView<'a>>,
}

impl<'a> Report<'a> {
    pub fn new(world: &World, list: &'a EventList, history: &'a History, cues: &Cues) -> Self {
        let view = |row| RowView::new(world, row, history, cues);
        let notes = list.notes.iter().map(|note| (note.place, RowView::of_note(world, note)));
        let mut all = Vec::from_iter(notes.chain(list.rows.iter().map(view).enumerate()));
        all.sort_by_key(|(place, _)| *place);
        Self { rows: all.into_iter().map(|(_, row)| row).collect() }
    }

    /// Only the rows that had been played by then, in order of time. The others may still be a secret.
    pub fn until(mut self, end: ExerciseTime) -> Self {
        let time = |row: &RowView| row.exercise_time.or(row.planned);
        let is_played = |row: &RowView| {
            matches!(
                row.state,
                State::Note
                    | State::Sent
                    | State::Ended(
                        Fate::Applied { .. } | Fate::Rejected { .. } | Fate::Unknown { .. }
                    )
            )
        };
        self.rows.retain(|row| is_played(row) && time(row).is_some_and(|it| it <= end));
        self.rows.sort_by_key(time);
        self
    }
}

impl<'a> RowView<'a> {
    pub fn new(world: &World, row: &'a Inject, history: &'a History, cues: &Cues) -> Self {
        let state = match history.fates.get(&row.number) {
            Some(fate) => State::Ended(fate),
            None if history.sent.contains_key(&row.number) => State::Sent,
            None if row.on_cue && cues.given_at(row).is_none() => State::AwaitsCue,
            None => State::Waiting,
        };
        let answered = match state {
            State::Ended(Fate::Applied { tick, .. } | Fate::Rejected { tick, .. }) => Some(*tick),
            _ => None,
        };
        let [planned, exercise_time] =
            [row.due, answered].map(|tick| Some(ExerciseTime::of(world, tick?)));
        Self { number: &row.number, planned, state, exercise_time, description: &row.description }
    }

    fn of_note(world: &World, Note { number, due, description, .. }: &'a Note) -> Self {
        let planned = due.map(|tick| ExerciseTime::of(world, tick));
        Self { number, planned, state: State::Note, exercise_time: None, description }
    }
}

impl fmt::Display for RowView<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [planned, at] =
            [self.planned, self.exercise_time].map(|time| time.map(|time| time.to_string()));
        let untimed = if matches!(self.state, State::Note) { "" } else { "on cue" };
        let (planned, at) = (planned.unwrap_or(untimed.into()), at.unwrap_or_default());
        write!(f, "{}\t{planned}\t{}\t", self.number, self.description)?;
        match self.state {
            State::Waiting => writeln!(f, "waiting"),
            State::AwaitsCue => writeln!(f, "awaits its cue"),
            State::Note => writeln!(f, "a note, with no command"),
            State::Sent => writeln!(f, "sent, and not yet answered"),
            State::Ended(Fate::Applied { tick, wall_time, entity }) => {
                let wall_time = wall_time.as_ref().map_or(String::new(), |it| format!(", {it}"));
                write!(f, "applied at {at} (tick {tick}{wall_time})")?;
                entity.iter().try_for_each(|entity| write!(f, " to entity {entity}"))?;
                writeln!(f)
            }
            State::Ended(Fate::Rejected { reason, .. }) => {
                writeln!(f, "REJECTED at {at}: {reason}")
            }
            State::Ended(Fate::Skipped { reason, .. }) => writeln!(f, "skipped: {reason}"),
            State::Ended(Fate::Unknown { reason }) => writeln!(f, "UNKNOWN: {reason}"),
        }
    }
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "number\tplanned\tdescription\tstate")?;
        self.rows.iter().try_for_each(|row| row.fmt(f))
    }
}
