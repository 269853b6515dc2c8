//! The edits of a list that would play a sent row again, or pass off another command as played.

use std::{
    collections::{HashMap, HashSet},
    path::Path,
};

use baton_setup::FileError;

use super::{EventList, Fate, History, Inject};

/// The journal knows a row by its number, so that number cannot be given to another command.
/// Nor can the row be given another number, as a spreadsheet does when it makes 2.1 of 2.10.
pub fn check_edits(path: &Path, list: &EventList, history: &History) -> Result<(), FileError> {
    let refuse = |line, problem| Err(FileError { line, ..FileError::new(path, problem) });
    let listed = HashSet::<&String>::from_iter(list.rows.iter().map(|row| &row.number));
    let rows = list.rows.iter().map(|row| (row.line, &row.number, &*row.command));
    let notes = list.notes.iter().filter(|note| !listed.contains(&note.number));
    for (line, number, command) in rows.chain(notes.map(|it| (it.line, &it.number, ""))) {
        if let Some((sent, _)) = history.sent.get(number).filter(|(sent, _)| sent != command) {
            return refuse(line, format!("row {number} was sent as `{sent}`: use a new number"));
        }
    }

    // The numbers of the sent rows that have left the list, by their commands.
    let mut gone = HashMap::<&str, Vec<&str>>::new();
    for (number, (command, _)) in history.sent.iter().filter(|it| !listed.contains(it.0)) {
        gone.entry(command).or_default().push(number);
    }
    for row in list.rows.iter().filter(|row| !history.sent.contains_key(&row.number)) {
        let mut alike = gone.get(&*row.command).into_iter().flatten();
        if let Some(former) = alike.find(|former| may_have_been(row, former, history)) {
            let problem = format!(
                "row {} was sent as row {former}: give it that number, and format the numbers as \
                 text. If it is to play again, list both rows",
                row.number
            );
            return refuse(row.line, problem);
        }
    }
    Ok(())
}

/// `former` is a sent row with the same command. A row that was not due by then is taken to be new.
fn may_have_been(row: &Inject, former: &str, history: &History) -> bool {
    let has_its_value = former.parse::<f64>().is_ok_and(|it| row.number.parse() == Ok(it));
    has_its_value
        || match history.fates.get(former) {
            Some(Fate::Rejected { .. }) => false,
            Some(Fate::Applied { tick, .. }) => row.is_before(tick.next()),
            _ => row.is_before(history.sent[former].1.valid_until.next()),
        }
}
