//! Whether the leader should hand over, and to whom. `docs/design/protocol.md` has the argument.
//!
//! A server complains when the leader's account is over budget. With f+1 complaints the leader names
//! another seat in its next block, so no round fails. With 2f+1, blocks that do not are refused. While
//! `Crowds` cross, that goes for every block, and takes no complaint.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use baton_protocol::{Commit, Height, Moment, RegionId, Round, Seat, Tick};

use super::{accounts::Accounts, complaints::Complaints};
use crate::{
    crew_block::CrewHeader,
    crowds::Crowds,
    distances,
    effect::Path,
    member::Member,
    message::{Complaint, Message},
    succession::Predecessors,
    tuning::{CREDITS_OF_BUDGET, FAILED_ROUND_COSTS, FAILURE_COUNTS_FOR, USUAL_TICK},
    turn::{Turn, longest_wait},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Attendance {
    /// Its sure precommit helped to make our last quorum. That of a seat which is distant, starved or on a
    /// slow disk seldom does.
    Prompt,
    Tardy,
    /// It has only just come back, so it may have restarted, and would then let its round pass.
    Returning,
    /// It has voted for no block at several heights.
    Absent,
}

/// What the end of a height does to the lead.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lead {
    Stays,
    /// It moves by plan, which counts as no change of leader.
    GoesRound,
    IsLost,
}

pub(super) struct Tenure {
    leader: Seat,
    began: Moment,
    /// Whether the leader was named by the one before.
    is_heir: bool,
    predecessors: Predecessors,
    /// How each seat has voted lately.
    pub attendance: Vec<Attendance>,
    /// See [`EndedHeight::was_idle`](super::EndedHeight::was_idle).
    pub was_idle: bool,
    /// The seats whose last term had a failed round.
    failed: BTreeSet<Seat>,
    /// The height at which each seat last became the leader.
    led_from: BTreeMap<Seat, Height>,
    /// Whether round 0 of this height has waited in vain for a neighbour's certificate.
    pub has_lost_a_bet: bool,
    pub crowds: Crowds,
    pub accounts: Accounts,
    pub complaints: Complaints,
}

impl Tenure {
    /// `leader` leads the height after `tip`.
    pub fn new(me: &Member, now: Moment, (tip, leader): (Height, Seat)) -> Self {
        let credit = Duration::from_millis(me.world.limits().leader_credit_ms.into());
        Self {
            leader,
            began: now,
            is_heir: false,
            predecessors: Predecessors::new(me.world.f()),
            attendance: Vec::new(),
            was_idle: false,
            failed: BTreeSet::new(),
            led_from: [(leader, tip)].into(),
            has_lost_a_bet: false,
            crowds: Crowds::default(),
            accounts: Accounts::new(CREDITS_OF_BUDGET * credit),
            complaints: Complaints::new(leader, tip),
        }
    }

    /// Notes by how much this tick, which is not committed yet, is later than distance explains. One that
    /// the leader has inherited counts from the start of its term.
    pub fn await_tick(&mut self, turn: &mut Turn, tick: Tick) {
        // Just after a change of the clock, blocks have one tick. The leader may have heard of it after us.
        let retimed =
            turn.me.rescheduling.retimed.map_or(Moment(0), |at| at + 2 * turn.timeouts.retry());
        let due = turn.timetable.due(tick).max(self.began).max(retimed);
        let par = due + turn.timeouts.usual_lag();
        self.accounts.note_hiccup(turn.peers.hiccup());
        self.accounts.note_lateness(turn.now - par);
        turn.timer.wake_at(par + self.accounts.left());
    }

    /// Complains, once for each height, if the leader is over budget or f+1 mates say so. We have yet to
    /// precommit at this `height`.
    pub fn complain_if_due(&mut self, turn: &mut Turn, height: Height) {
        let mates = self.complaints.seats(turn.now).filter(|seat| *seat != turn.me.seat).count();
        if (self.accounts.is_over_budget() || mates > turn.me.world.f())
            && self.complaints.last_by(turn.me.seat) < Some(height)
            && !self.is_last_block(turn, self.leader, height)
        {
            let complaint = Complaint { leader: self.leader, height };
            self.complaints.lodge(turn.now, turn.me.seat, complaint);
            turn.outbox.tell_group(Message::Complaint(complaint));
            turn.outbox.took(Path::Complained);
        }
    }

    /// The seat that our block for round 0 of this `height` names to lead the next, of the chain of these `regions`.
    ///
    /// We hand over unasked, to a sound mate, if we are to give up our seat in only some of them. The lead would
    /// go with the seat, to a newcomer that can follow no votes of this chain, and so is late with its first block.
    pub fn next_leader(&self, turn: &Turn, regions: &[RegionId], height: Height) -> Seat {
        let (me, newest) = (turn.me, turn.me.world.edition());
        let splits = |seat| {
            let kept = regions.iter().filter_map(|it| newest.seat_of(*it, me.server_at(seat)));
            (1..regions.len()).contains(&kept.count())
        };
        let leads = self.leader == me.seat;
        let must_go = self.is_last_block(turn, me.seat, height)
            || (leads && self.complaints.seats(turn.now).count() > me.world.f());
        if !(must_go || (leads && splits(me.seat))) {
            return me.seat;
        }
        let is_sound = |seat| self.drawbacks(turn, seat).0 == [false; 3];
        let will_do = |seat: &Seat| {
            must_go || (is_sound(*seat) && !splits(*seat) && !self.predecessors.contains(*seat))
        };
        let rank = |seat: &Seat| {
            let (grave, slight) = self.drawbacks(turn, *seat);
            (grave, splits(*seat), slight)
        };
        self.heirs_of(me, me.seat).filter(will_do).min_by_key(rank).unwrap_or(me.seat)
    }

    /// The seats that `builder` may hand over to. It is the leader, or the leader's heir that builds ahead.
    fn heirs_of(&self, me: &Member, builder: Seat) -> impl Iterator<Item = Seat> {
        let predecessors = self.predecessors.of(self.leader, builder);
        let others =
            (1..me.world.group_size() as u32).map(move |it| me.proposer(builder, Round(it)));
        others.filter(move |seat| predecessors.may_name(*seat))
    }

    /// Whether the block of round 0 at this height must name another seat than its builder, with no complaint.
    /// It need not if there is none to name.
    pub fn is_last_block(&self, turn: &Turn, builder: Seat, height: Height) -> bool {
        let may_lead = |seat| {
            !turn.peers.is_convicted(turn.me.server_at(seat))
                && (seat == turn.me.seat || !self.is_away(turn, seat))
        };
        self.crowds.ends_term(height) && self.heirs_of(turn.me, builder).any(may_lead)
    }

    fn is_away(&self, turn: &Turn, mate: Seat) -> bool {
        !turn.timeouts.is_reachable(turn.me.server_at(mate))
            || self.attendance.get(mate.index()) == Some(&Attendance::Absent)
    }

    /// What speaks against this heir, the gravest first. One that has none of the first three is sound. A liar
    /// can be prompt and near, so that counts for nothing once it has cost far more than we have. Seats that have
    /// cost about the same take turns.
    fn drawbacks(&self, turn: &Turn, seat: Seat) -> ([bool; 3], impl Ord + use<>) {
        let server = turn.me.server_at(seat);
        let attendance = self.attendance.get(seat.index()).copied();
        let total = self.accounts.total(seat);
        let is_dear = total > 2 * self.accounts.total(turn.me.seat) + FAILED_ROUND_COSTS / 2;
        let is_distant = distances::is_beyond_nearest(turn, server);
        let grave = [turn.peers.is_convicted(server), self.is_away(turn, seat), is_dear];
        let cost = (total + turn.peers.held_up(server)).as_millis() / USUAL_TICK.as_millis();
        (grave, (attendance, is_distant, cost, self.led_from.get(&seat).copied()))
    }

    /// How much longer than usual the leader's block is waited for. A distant heir has not sought the lead,
    /// and must be able to pass it on without a failed round.
    pub fn time_for_heir(&self, turn: &Turn) -> Duration {
        let theirs = turn.peers.round_trip(turn.me.server_at(self.leader)).filter(|_| self.is_heir);
        theirs
            .unwrap_or_default()
            .saturating_sub(turn.timeouts.round_trip())
            .min(longest_wait(turn.me))
    }

    /// Whether this seat should not get the lead back if the leader's round fails. It could make that happen
    /// to a new leader, by keeping from it the block that names it.
    pub fn has_just_led(&self, now: Moment, seat: Seat) -> bool {
        now - self.began < FAILURE_COUNTS_FOR && self.predecessors.contains(seat)
    }

    /// Whether an heir may build on the leader's block before that has a polka. If the block lost to the
    /// heir's own, the heir would have to let its first round pass, and a liar could repeat that trick.
    pub fn is_leader_reliable(&self) -> bool {
        !self.failed.contains(&self.leader)
    }

    /// Whether a block of round 0, which came at `arrived`, names a seat that may not lead next. Its `builder` is
    /// the leader, or the leader's heir that builds ahead.
    pub fn forbids(
        &self,
        turn: &Turn,
        builder: Seat,
        header: &CrewHeader,
        arrived: Moment,
    ) -> bool {
        if header.leader != builder {
            return self.heirs_of(turn.me, builder).all(|heir| heir != header.leader);
        }
        let by = arrived - (turn.timeouts.jitter() + distances::beyond_ours(turn, self.leader));
        let complaints = self.complaints.count_heeded_at(turn.now, header.height, by);
        self.is_last_block(turn, builder, header.height)
            || (builder == self.leader && complaints >= turn.me.world.quorum())
    }

    /// Charges the height that has ended, and returns how the next gets its leader.
    pub fn on_commit(&mut self, turn: &mut Turn, height: Height, commit: &Commit) -> Lead {
        let Commit { header, certificate } = commit;
        if certificate.round > Round(0) {
            turn.outbox.took(Path::RoundFailed);
        }
        let is_kept_over_pause = header.leader == self.leader
            && (self.was_idle
                || !header.has_ticks()
                || turn.timetable.pauses_after(header.last_tick));
        let is_excused = mem::take(&mut self.has_lost_a_bet);
        if certificate.round > Round(0) && !is_kept_over_pause {
            let later = (1..certificate.round.0).take(turn.me.world.group_size() - 1);
            let others = later.map(|round| turn.me.proposer(self.leader, Round(round)));
            others.for_each(|seat| self.accounts.charge_failure(seat));
            if !is_excused {
                self.failed.insert(self.leader);
                self.accounts.charge_fall(self.leader);
            }
        }
        if is_excused {
            self.accounts.excuse();
        }
        let span = turn.timetable.due(header.last_tick) - turn.timetable.due(header.first_tick);
        self.accounts.charge(self.leader, span);
        if header.leader == self.leader {
            return Lead::Stays;
        }
        self.is_heir = certificate.round == Round(0);
        if self.is_heir {
            self.failed.remove(&self.leader);
        }
        self.begin_term(turn, height, header.leader);
        if self.is_heir && self.crowds.ends_term(height) {
            return Lead::GoesRound;
        }
        turn.outbox.took(Path::LeaderChanged);
        if self.is_heir {
            turn.outbox.took(Path::HandedOver);
        }
        Lead::IsLost
    }

    fn begin_term(&mut self, turn: &Turn, height: Height, leader: Seat) {
        self.accounts.begin_term(self.is_heir.then_some(self.leader));
        self.predecessors.on_change(self.leader, leader);
        (self.leader, self.began) = (leader, turn.now);
        self.led_from.insert(leader, height);
        self.complaints.begin_term(leader, height);
    }
}
