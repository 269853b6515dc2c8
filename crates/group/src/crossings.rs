//! What a committed block did at its region's borders, for the operator's metrics.

use std::time::Duration;

use baton_protocol::{Batch, Cursor, Hashed, Inputs, RegionId, Verdict};

use crate::{effect::Effect, turn::Turn};

/// Some crossings that have fared alike. A vehicle with its riders is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crossings {
    /// The source of those that were released, and the destination of the others.
    pub region: RegionId,
    pub step: CrossingStep,
    pub count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrossingStep {
    Released,
    /// There are no times if we got the block by catching up, since they would be those of our absence.
    Accepted(Option<CrossingTimes>),
    Refused,
}

/// Each ends at our commit of the block that accepts the entity, and leaves out pauses. Neither has
/// the time for which it was held before its release, which only the source knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CrossingTimes {
    /// From the due time of the tick in which it was to cross.
    pub handoff: Duration,
    /// From that of the tick of its release.
    pub transfer: Duration,
}

/// Reports a block's releases and verdicts. `sent` is what it has added to each stream.
pub(crate) fn report(
    turn: &mut Turn,
    inputs: &Inputs,
    sent: &[(RegionId, Cursor, Vec<Hashed<Batch>>)],
    is_timed: bool,
) {
    for (neighbour, _, ours) in sent {
        emit(turn, CrossingStep::Released, ours.iter().map(|it| it.releases.len()).sum());
        // H2: each release is judged in the tick that consumes it, and in order.
        let mut verdicts = ours.iter().flat_map(|it| &it.verdicts);
        let consumed = inputs.ticks.iter().flat_map(|tick| &tick.batches);
        for (_, theirs) in consumed.filter(|(from, _)| from == neighbour) {
            report_verdicts(turn, (*neighbour, theirs), &mut verdicts, is_timed);
        }
    }
}

fn report_verdicts<'a>(
    turn: &mut Turn,
    (source, batch): (RegionId, &Batch),
    verdicts: impl Iterator<Item = &'a Verdict>,
    is_timed: bool,
) {
    let (bounds, tick_hz) = (turn.me.world.region(source).bounds, turn.me.world.tick_hz());
    // Those that were released at the border, and those released a tick ahead of it.
    let (mut accepted, mut refused) = ([0; 2], 0);
    for (release, verdict) in batch.releases.iter().zip(verdicts) {
        let reached = release.traveller.entity.motion.reached(batch.tick, bounds, tick_hz);
        match verdict {
            Verdict::Accept => accepted[usize::from(reached > batch.tick)] += 1,
            Verdict::Refuse(_) => refused += 1,
        }
    }
    emit(turn, CrossingStep::Refused, refused);
    for (reached, count) in [batch.tick, batch.tick.next()].into_iter().zip(accepted) {
        let times = (is_timed && count > 0).then(|| CrossingTimes {
            handoff: turn.timetable.since_due(reached, turn.now),
            transfer: turn.timetable.since_due(batch.tick, turn.now),
        });
        emit(turn, CrossingStep::Accepted(times), count);
    }
}

fn emit(turn: &mut Turn, step: CrossingStep, count: usize) {
    if count > 0 {
        turn.outbox.emit(Effect::Crossed(Crossings { region: turn.me.region, step, count }));
    }
}
