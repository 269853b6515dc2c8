//! What a branch keeps of its parent's journals.

use std::{sync::Arc, time::UNIX_EPOCH};

use anyhow::Result;
use baton_audit::{Recording, recorded_schedule};
use baton_client::Issued;
use baton_protocol::*;
use baton_setup::{WorldFolder, wall_time};

use super::{
    Cues, Fate, History, Journal,
    inquiry::{Inquiry, Showing, consult},
};

/// Gives a branch the part of each journal that is in its past. The other rows are played again.
pub fn inherit(
    (parent, old): (&Arc<World>, &WorldFolder),
    (branch, new): (&World, &WorldFolder),
    recording: &Recording,
) -> Result<()> {
    let first = branch.first_tick();
    for (Agency { name, .. }, agency) in branch.edition().agencies().iter().zip(0..) {
        let folders = [old, new].map(|folder| folder.injects_folder(name));
        let mut history = History::read(parent, &folders[0])?;
        let cues = [Cues::open(parent.id(), &folders[0])?, Cues::open(branch.id(), &folders[1])?];
        inherit_cues(&history, &cues, recording, first)?;
        let Some(client) = history.client else { continue };
        settle(&mut history, (AgencyId(agency), client), (parent, recording), first)?;
        let History { sent, mut fates, syntax, names, .. } = history;
        let mut journal = Journal::open(branch, &folders[1], [])?;
        journal.begin(journal.client(), syntax)?;
        journal.keep_names(names)?;
        for (row, (written, command)) in sent {
            let Some(fate) = fates.remove(&row).filter(|_| command.valid_from <= first) else {
                continue;
            };
            if matches!(fate, Fate::Applied { tick, .. } | Fate::Rejected { tick, .. } if tick > first)
            {
                continue;
            }
            journal.send(&row, &written, &command)?;
            journal.end(&row, fate)?;
        }
        // What an earlier branch had skipped is in this one's past too.
        fates.retain(|_, fate| matches!(fate, Fate::Skipped { before: Some(_), .. }));
        fates.into_iter().try_for_each(|(row, fate)| journal.end(&row, fate))?;
    }
    Ok(())
}

/// Passes on the cues that had been given when tick `first` was due. Later ones are the branch's to give.
fn inherit_cues(
    history: &History,
    [old, new]: &[Cues; 2],
    recording: &Recording,
    first: Tick,
) -> Result<()> {
    let cues = Vec::from_iter(old.all());
    if cues.is_empty() {
        return Ok(());
    }
    let due_us = recorded_schedule(recording).due(first);
    for (row, cue) in cues {
        let ahead_us = cue.clock_ahead_us.unwrap_or(history.clock_ahead_us);
        let given_us = cue.at.duration_since(UNIX_EPOCH)?.as_micros() as i64 - ahead_us;
        let was_sent = history.sent.get(row).is_some_and(|(_, sent)| sent.valid_from <= first);
        match due_us {
            _ if was_sent => new.keep(row, cue)?,
            Some(due_us) if given_us <= due_us => new.keep(row, cue)?,
            Some(_) => {}
            None => tracing::warn!(
                "the recording does not say when tick {first} was due, so row {row} needs its cue again"
            ),
        }
    }
    Ok(())
}

/// Finds in the recording what had come, by tick `until`, of the rows whose answers the player did
/// not see. A row that had no answer by then is left without a fate.
fn settle(
    History { sent, sent_to, fates, .. }: &mut History,
    (agency, client): (AgencyId, ClientId),
    (world, recording): (&Arc<World>, &Recording),
    until: Tick,
) -> Result<()> {
    let (mut rows, mut inquiries) = (Vec::new(), Vec::new());
    for (row, (_, command)) in &*sent {
        if matches!(fates.get(row), None | Some(Fate::Unknown { .. })) {
            let id = CommandId { agency, client, number: command.number };
            let (issued, sent_to) =
                (Issued { id, command: command.clone() }, sent_to.get(&id.number));
            inquiries.push(Inquiry::new(world, &issued, sent_to.map(Vec::as_slice), until));
            rows.push(row);
        }
    }
    if rows.is_empty() {
        return Ok(());
    }
    consult(recording, &mut inquiries)?;
    let schedules = recorded_schedule(recording);
    for (row, inquiry) in rows.into_iter().zip(inquiries) {
        let fate = match inquiry.showing() {
            Showing::Answered((tick, Ok(entity))) => {
                Fate::Applied { tick, wall_time: schedules.due(tick).map(wall_time), entity }
            }
            Showing::Answered((tick, Err(why))) => Fate::Rejected { tick, reason: why.to_string() },
            Showing::Unanswered => {
                fates.remove(row);
                continue;
            }
            Showing::Gap => Fate::Unknown {
                reason: "it was under way in the parent world, and the recording does not show its answer".into(),
            },
        };
        fates.insert(row.clone(), fate);
    }
    Ok(())
}
