//! Counts and times the crossings of a committed block, and tells of a crowd that is about to cross.

use baton_protocol::{Batch, Cursor, Hashed, Inputs, RegionId, Verdict};

use crate::{
    crossings::{CrossingStep, CrossingTimes, Crossings},
    crowds::is_crowd,
    effect::Effect,
    turn::Turn,
};

/// Reports a block's releases and verdicts. `sent` is what it has added to each stream.
pub(super) fn report(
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

/// Tells of the crowds among batches that have just come, so that the server is ready for their first block.
pub(super) fn report_crowds<'a>(turn: &mut Turn, batches: impl Iterator<Item = &'a Batch>) {
    for count in batches.map(|batch| batch.releases.len()) {
        if is_crowd(turn.me.world.limits(), count, 1) {
            emit(turn, CrossingStep::Awaited, count);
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
