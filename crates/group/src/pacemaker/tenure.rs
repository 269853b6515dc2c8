//! Whether the leader should hand over, and to whom. `docs/design/protocol.md` has the argument.
//!
//! A server complains when the leader's account is over budget. With f+1 complaints the leader names
//! another seat in its next block, so no round fails. With 2f+1, blocks that do not are refused.

use std::{collections::{BTreeMap, BTreeSet}, ops::Range, time::Duration};

static MODE: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("BATON_TERMS").unwrap_or("crowd".into()));

use baton_protocol::{Commit, Height, Moment, RegionId, Round, Seat, Tick};

use super::{accounts::Accounts, complaints::Complaints};
use crate::{
    crew_block::CrewHeader,
    distances,
    effect::Path,
    member::Member,
    message::{Complaint, Message},
    succession::Predecessors,
    tuning::{CREDITS_OF_BUDGET, FAILED_ROUND_COSTS, FAILURE_COUNTS_FOR, CROWD_HEIGHTS, CROWD_RELEASES, USUAL_TICK},
    turn::{Turn, Weight, longest_wait},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Attendance {
    /// Its sure precommit helped to make our last quorum. That of a seat which is distant, starved or on a
    /// slow disk seldom does.
    Prompt,
    Tardy,
    /// It has missed a height so lately that it may have restarted, and would let its round pass.
    Returning,
    /// It has voted for no block at several heights.
    Absent,
}

pub(super) struct Tenure {
    leader: Seat,
    began: Moment,
    /// Whether the leader was named by the one before.
    is_heir: bool,
    predecessors: Predecessors,
    /// How each seat has voted lately.
    pub attendance: Vec<Attendance>,
    /// The seats whose last term had a failed round.
    failed: BTreeSet<Seat>,
    /// The heights whose blocks must each name another seat.
    one_block_terms: Range<Height>,
    /// The height at which each seat last led.
    led_at: BTreeMap<Seat, Height>,
    /// Who named the leader.
    namer: Option<Seat>,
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
            failed: BTreeSet::new(),
            one_block_terms: Height(0)..Height(0),
            led_at: BTreeMap::new(),
            namer: None,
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
        self.accounts.note_lateness(turn.now - par);
        turn.timer.wake_at(par + self.accounts.left());
    }

    /// Complains, once for each height, if the leader is over budget or f+1 mates say so. We have yet to
    /// precommit at this `height`.
    pub fn complain_if_due(&mut self, turn: &mut Turn, height: Height) {
        let mates = self.complaints.seats(turn.now).filter(|seat| *seat != turn.me.seat).count();
        if (self.accounts.is_over_budget() || mates > turn.me.world.f())
            && self.complaints.last_by(turn.me.seat) < Some(height)
        {
            let complaint = Complaint { leader: self.leader, height };
            self.complaints.lodge(turn.now, turn.me.seat, complaint);
            turn.outbox.tell_group(Message::Complaint(complaint));
            turn.outbox.took(Path::Complained);
        }
    }

    /// The seat that our block for round 0 names to lead the next height, of the chain of these `regions`.
    ///
    /// We hand over unasked, to a sound mate, if we are to give up our seat in only some of them. The lead would
    /// go with the seat, to a newcomer that can follow no votes of this chain, and so is late with its first block.
    pub fn next_leader(&self, turn: &Turn, regions: &[RegionId], height: Height) -> Seat {
        let (me, newest) = (turn.me, turn.me.world.edition());
        if self.is_one_block(height) {
            let predecessors = self.predecessors.of(self.leader, me.seat);
            let others = (1..me.world.group_size() as u32).map(|it| me.proposer(me.seat, Round(it)));
            let rank = |seat: &Seat| {
                let (grave, (attendance, is_distant, cost)) = self.drawbacks(turn, *seat);
                let led_at = if *seat == self.leader { Some(height) } else { self.led_at.get(seat).copied() };
                (grave, attendance > Some(Attendance::Tardy), is_distant, cost.as_millis() / USUAL_TICK.as_millis(), attendance, led_at)
            };
            return others.filter(|it| predecessors.may_name(*it)).min_by_key(rank).unwrap_or(me.seat);
        }
        let splits = |seat| {
            let kept = regions.iter().filter_map(|it| newest.seat_of(*it, me.server_at(seat)));
            (1..regions.len()).contains(&kept.count())
        };
        let is_unasked = self.complaints.seats(turn.now).count() <= me.world.f();
        if self.leader != me.seat || (is_unasked && !splits(me.seat)) {
            return me.seat;
        }
        let others = (1..me.world.group_size() as u32).map(|it| me.proposer(me.seat, Round(it)));
        let is_sound = |seat| self.drawbacks(turn, seat).0 == [false; 3];
        let will_do = |seat| {
            !is_unasked || (is_sound(seat) && !splits(seat) && !self.predecessors.contains(seat))
        };
        let heirs = others.filter(|seat| self.predecessors.may_name(*seat) && will_do(*seat));
        heirs.min_by_key(|seat| self.drawbacks(turn, *seat)).unwrap_or(me.seat)
    }

    /// What speaks against this heir, the gravest first. One that has none of the first three is sound. A liar
    /// can be prompt and near, so that counts for nothing once it has cost far more than we have.
    fn drawbacks(&self, turn: &Turn, seat: Seat) -> ([bool; 3], (Option<Attendance>, bool, Duration)) {
        let server = turn.me.server_at(seat);
        let attendance = self.attendance.get(seat.index()).copied();
        let is_unfit =
            !turn.timeouts.is_reachable(server) || attendance == Some(Attendance::Absent);
        let total = self.accounts.total(seat);
        let is_dear = total > 2 * self.accounts.total(self.leader) + FAILED_ROUND_COSTS / 2;
        let is_distant = distances::is_beyond_nearest(turn, server);
        let grave = [turn.peers.is_convicted(server), is_unfit, is_dear];
        (grave, (attendance, is_distant, total + turn.peers.held_up(server)))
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

    /// Whether a block of round 0, which came at `arrived`, names a seat that may not lead next.
    pub fn forbids(&self, turn: &Turn, builder: Seat, header: &CrewHeader, arrived: Moment) -> bool {
        if *MODE != "today" && header.leader != builder {
            return !self.predecessors.of(self.leader, builder).may_name(header.leader);
        }
        if self.is_one_block(header.height) {
            return true;
        }
        if header.leader != self.leader {
            return !self.predecessors.may_name(header.leader);
        }
        let by = arrived - (turn.timeouts.jitter() + distances::beyond_ours(turn, self.leader));
        self.complaints.count_heeded_at(turn.now, header.height, by) >= turn.me.world.quorum()
    }

    pub fn is_one_block(&self, height: Height) -> bool {
        *MODE == "always" || (*MODE == "crowd" && self.one_block_terms.contains(&height))
    }

    /// The next block may have been built already, so this bears on those after it.
    pub fn note_weight(&mut self, height: Height, weight: Weight) {
        if weight.ticks == 1 && weight.arrivals >= CROWD_RELEASES {
            let (from, terms) = (height.plus(2), &self.one_block_terms);
            let start = if from <= terms.end { terms.start } else { from };
            self.one_block_terms = start..from.plus(CROWD_HEIGHTS);
        }
    }

    /// Charges the height that has ended, and returns whether another seat leads the next.
    pub fn on_commit(&mut self, turn: &mut Turn, height: Height, commit: &Commit) -> bool {
        let Commit { header, certificate } = commit;
        if certificate.round > Round(0) {
            turn.outbox.took(Path::RoundFailed);
        }
        let is_kept_over_pause =
            header.leader == self.leader && turn.timetable.pauses_after(header.last_tick);
        if certificate.round > Round(0) && !is_kept_over_pause {
            self.accounts.forfeit();
            self.failed.insert(self.leader);
            if *MODE != "today" {
                self.namer.into_iter().for_each(|namer| self.accounts.charge_failure(namer));
            }
            for round in (0..certificate.round.0).take(turn.me.world.group_size()) {
                self.accounts.charge_failure(turn.me.proposer(self.leader, Round(round)));
            }
        }
        let span = turn.timetable.due(header.last_tick) - turn.timetable.due(header.first_tick);
        self.accounts.charge(self.leader, span);
        self.led_at.insert(self.leader, height);
        self.namer = None;
        if header.leader == self.leader {
            return false;
        }
        self.is_heir = certificate.round == Round(0);
        self.namer = Some(self.leader).filter(|_| self.is_heir);
        if self.is_heir && self.is_one_block(height) {
            self.failed.remove(&self.leader);
            self.begin_term(turn, height, header.leader);
            return false;
        }
        turn.outbox.took(Path::LeaderChanged);
        if self.is_heir {
            turn.outbox.took(Path::HandedOver);
            self.failed.remove(&self.leader);
        }
        self.begin_term(turn, height, header.leader);
        true
    }

    fn begin_term(&mut self, turn: &Turn, height: Height, leader: Seat) {
        self.predecessors.on_change(self.leader, leader);
        (self.leader, self.began) = (leader, turn.now);
        self.accounts.begin_term();
        self.complaints.begin_term(leader, height);
    }
}
