//! Whether a height would end if all messages were timely from now on. The neighbour is silent for good,
//! and its batch's proof is lost. The liar is silent too, or, if a disk was spoilt, it has been mended.

use super::{Flaw, Height, LEADER, Mishap, SEATS, State, Value};

/// A seat that takes part.
#[derive(Clone, Copy)]
struct Voter {
    seat: usize,
    lone_lock: Option<Value>,
    is_doubtful: bool,
    /// The blocks that it has prevoted in the calm. `NoBlock` stands for any that is new.
    prevoted: [bool; 4],
}

pub(super) fn ends_the_height(model: &Height, state: &State) -> bool {
    let is_mended = state.is_spoilt && model.mishap != Some(Mishap::Restart);
    let takes_part =
        |seat: &usize| !state.seats[*seat].is_wiped && (Some(*seat) != model.liar || is_mended);
    let seats = || (0..SEATS).filter(takes_part).map(|seat| (seat, state.seats[seat]));
    let mut voters = Vec::from_iter(seats().map(|(seat, it)| Voter {
        seat,
        lone_lock: it.lone_lock(),
        is_doubtful: it.is_doubtful,
        prevoted: [false; 4],
    }));
    // The last polka's block is proposed again, and that frees every lock on another.
    let polkas = seats().filter(|(_, it)| it.lone_lock().is_none()).filter_map(|(_, it)| it.lock());
    if let Some((_, value)) = polkas.max() {
        let is_unproven = value == Value::Consuming && model.has(Flaw::PolkaDoesNotVouch);
        return !is_unproven && is_quorum(model, voters.iter());
    }
    (0..2).any(|_| (0..voters.len()).any(|proposer| play_round(model, &mut voters, proposer)))
}

fn is_quorum<'a>(model: &Height, voters: impl Iterator<Item = &'a Voter> + Clone) -> bool {
    model.is_quorum(voters.clone().filter(|it| !it.is_doubtful).count(), voters.count())
}

/// L3. Only the holders are sure to have kept the leader's proposals.
fn binding(model: &Height, voters: &[Voter], holder: &Voter) -> Option<Value> {
    let locked = holder.lone_lock?;
    let has_leader_lied = voters.iter().any(|it| it.lone_lock.is_some_and(|it| it != locked));
    let dissents = |it: &&Voter| {
        let has_rival = (0..4).any(|value| value != locked as usize && it.prevoted[value]);
        ![LEADER, holder.seat].contains(&it.seat) && !it.is_doubtful && has_rival
    };
    let has_ended = has_leader_lied && voters.iter().filter(dissents).count() >= 2;
    (!has_ended || model.has(Flaw::LoneLockNeverEnds)).then_some(locked)
}

/// Returns whether the round has a polka.
fn play_round(model: &Height, voters: &mut [Voter], proposer: usize) -> bool {
    let own = binding(model, voters, &voters[proposer]);
    let bets = model.has(Flaw::LaterRoundsBet);
    let fresh = if bets { Value::Consuming } else { Value::NoBlock };
    let value = own.filter(|_| !model.has(Flaw::LoneLockIsNotProposed)).unwrap_or(fresh);
    let is_unproven = value == Value::Consuming && (bets || model.has(Flaw::TwoSeatsDoNotVouch));
    let accepts = |it: &Voter| binding(model, voters, it).map_or(!is_unproven, |it| it == value);
    let accepting = Vec::from_iter((0..voters.len()).filter(|index| accepts(&voters[*index])));
    accepting.iter().for_each(|index| voters[*index].prevoted[value as usize] = true);
    is_quorum(model, accepting.iter().map(|index| &voters[*index]))
}
