//! The loop of a run that has been set up: play the faults, drain the world, and gather the report.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};

use super::{Director, Phase, Progress, now_us, reporting};
use crate::{
    Stage,
    clients::Clients,
    faults::Cue,
    fleet::Fleet,
    measure::{AFTERMATH_US, HEALED_TICKS},
    report::Report,
    scenario::Harm,
};

/// How long the world has, after the run, to finish what was due.
pub(super) const DRAIN: Duration = Duration::from_secs(30);

/// `attend` is called at every step. It may add to the run, and returns when the run is to end.
pub(super) fn play(
    stage: &Stage,
    mut director: Director,
    mut clients: Clients,
    mut progress: Progress,
    stop: &AtomicBool,
    mut attend: impl FnMut(&mut Director, &Clients) -> Result<i64>,
) -> Result<Report> {
    let mut end_us = stage.timed().end_us;
    while director.schedule.next_due_us().is_some()
        || director.phase != Phase::Drain
        || !(is_drained(stage, &clients, end_us) || now_us() >= end_us + DRAIN.as_micros() as i64)
    {
        ensure!(!stop.load(Relaxed), "interrupted");
        thread::sleep(director.wait());
        for cue in director.play(|region| clients.ledger().leader_at(region, i64::MAX))? {
            let episode = director.schedule.episode(cue);
            let starts = matches!(cue, Cue::Start(_));
            progress.announce(stage, episode, if starts { "starts" } else { "is undone" });
            if !starts {
                clients.note_undoing(episode);
            }
            if starts && episode.fault.harm == Harm::Lie {
                clients.attach_to_liars(episode)?;
            }
            if starts && episode.fault.is_siege() {
                clients.note_siege(episode);
            }
        }
        end_us = attend(&mut director, &clients)?;
        let is_prolonged = director.phase == Phase::Drain && now_us() < end_us;
        progress.show(stage, if is_prolonged { Phase::Timed } else { director.phase }, &clients);
    }
    progress.say("checking what the clients saw");
    director.cost.client_cores.take_if(|_| clients.are_elsewhere());
    let closing = clients.close();
    let Director { schedule, mut fleet, cost, links, .. } = director;
    fleet.iter_mut().for_each(Fleet::look);
    let crashes = fleet.iter().flat_map(Fleet::crashes).collect();
    let inside = fleet.map(|fleet| (fleet.acts(&schedule), fleet.worst_honest_servers(&schedule)));
    let harvest = closing.harvest(stop)?;
    Ok(reporting::report(stage, harvest, schedule.episodes(), cost, links, crashes, inside))
}

/// Whether all that was due by the end is finished, and every region is back with the clock
/// and has all its seats.
fn is_drained(stage: &Stage, clients: &Clients, end_us: i64) -> bool {
    let ledger = clients.ledger();
    let watched =
        stage.clock.windows.iter().map(|it| ledger.schedule.tick_at(it.end_us + AFTERMATH_US));
    let end = ledger.schedule.tick_at(end_us);
    let held = ledger.common_tick();
    // Only guests can leave the world paused, and it then has no tick after the end.
    (held > end
        || Some(held) == ledger.schedule.last_tick().filter(|_| stage.clock.changes.is_empty()))
        && watched.max() <= Some(held)
        && (stage.scenario.faults.is_empty()
            || ledger.schedule.tick_at(now_us()).since(held) <= HEALED_TICKS)
        && ledger.open_by(end) == 0
        && clients.all_answered()
        && clients.is_world_whole()
}
