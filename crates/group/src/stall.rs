//! Notices that a replica has stopped committing, and says so in the log and in its status.
//! `consensus/diagnosis.rs` works out why. Nothing here affects how the replica votes.

use baton_protocol::*;

use crate::{
    tuning::{DIAGNOSE_EVERY, STALLED_AFTER, WARN_EVERY},
    turn::Turn,
};

/// Why a replica is not committing: the reason, its round, and the servers that the reason names.
pub(crate) type Diagnosis = (StallReason, Round, Vec<ServerId>);

#[derive(Default)]
pub(crate) struct Watchdog {
    /// The replica's newest committed tick, and when it was first seen to have it.
    progress: Option<(Tick, Moment)>,
    stalled: Option<Stalled>,
}

struct Stalled {
    stall: Stall,
    since: Moment,
    /// The number of the schedule by which it was last found.
    schedule: u64,
    next_diagnosis: Moment,
    next_warning: Moment,
}

impl Watchdog {
    pub fn stall(&self) -> Option<&Stall> {
        self.stalled.as_ref().map(|stalled| &stalled.stall)
    }

    /// Checks for a stall. `tick` is the replica's newest committed tick. A replica is not stalled
    /// if it is still committing, however far behind the clock, or if its next tick is not yet due.
    pub fn advance(
        &mut self,
        turn: &mut Turn,
        tick: Tick,
        diagnose: impl FnOnce(&Turn) -> Diagnosis,
    ) {
        let (region, now) = (turn.me.region, turn.now);
        // An outage also leaves no tick due, but only the agencies can call one off.
        let (schedule, due) = (turn.me.schedule.number(), turn.timetable.due(tick.next()));
        let is_called_off =
            self.stalled.as_ref().is_some_and(|it| it.schedule != schedule && due > now);
        if (self.progress.take_if(|(seen, _)| *seen != tick).is_some() || is_called_off)
            && let Some(Stalled { since, .. }) = self.stalled.take()
        {
            tracing::info!(%region, %tick, seconds = (now - since).as_secs(), "the stall has ended");
        }
        let (_, committed) = *self.progress.get_or_insert((tick, now));
        let (since, next_diagnosis, mut next_warning) = match &self.stalled {
            Some(stalled) => (stalled.since, stalled.next_diagnosis, stalled.next_warning),
            None => {
                let since = committed.max(due);
                (since, since + STALLED_AFTER, now)
            }
        };
        if !turn.timer.wait_until(next_diagnosis) {
            return;
        }
        let (reason, round, servers) = diagnose(turn);
        let seconds = (now - since).as_secs() as u32;
        let stall = Stall { seconds, reason, round, servers };
        if now >= next_warning {
            tracing::warn!(%region, %tick, seconds, reason = %stall, "the replica is stalled");
            next_warning = now + WARN_EVERY;
        }
        let next_diagnosis = now + DIAGNOSE_EVERY;
        turn.timer.wake_at(next_diagnosis);
        self.stalled = Some(Stalled { stall, since, schedule, next_diagnosis, next_warning });
    }
}

/// The cause of a stall, if it lies outside the present height's voting. These causes are checked
/// first, because each of them also shows up as a missing proposal or missing votes.
pub(crate) fn outside_cause(
    turn: &Turn,
    standing: Standing,
) -> Option<(StallReason, Vec<ServerId>)> {
    let unheard = turn.me.mates.iter().copied().filter(|mate| !turn.timeouts.is_reachable(*mate));
    let unheard = Vec::from_iter(unheard);
    match standing {
        _ if unheard.len() > turn.me.world.f() => Some((StallReason::NoQuorum, unheard)),
        Standing::CatchingUp => Some((StallReason::CatchingUp, Vec::new())),
        Standing::Rejoining => Some((StallReason::Rejoining, Vec::new())),
        Standing::Doubtful if unheard.len() == turn.me.world.f() => {
            Some((StallReason::Doubtful, unheard))
        }
        Standing::Doubtful | Standing::Restoring | Standing::Voting | Standing::CutOff => None,
    }
}
