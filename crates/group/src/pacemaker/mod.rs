//! Who leads, and for how long a proposer is waited for. `docs/design/protocol.md` has the argument.
//!
//! The pacemaker is told of events, and reads the voting only through a [`RoundState`]. It answers with a
//! seat to name, or with a [`Refusal`]. To prevote for no block is always safe, so nothing here bears on safety.
//!
//! `wait` has the deadlines of one height, and `watch` the measures of patience that they are made of.
//! `tenure` moves the lead, by its `accounts` and `complaints`, and after every block while [`Crowds`] cross.

mod accounts;
mod complaints;
mod own_build;
mod pauses;
mod prompts;
mod refusal;
mod round;
mod tenure;
mod wait;
mod watch;

use std::time::Duration;

use baton_protocol::{Commit, Height, Moment, RegionId, Round, Seat, ServerId, Tick};
pub(crate) use refusal::Refusal;
pub(crate) use round::RoundState;
pub(crate) use tenure::{Attendance, Lead};
use wait::ProposalWait;
use watch::LeaderWatch;

use crate::{
    crew_block::CrewHeader,
    crowds::Crowds,
    effect::Path,
    member::Member,
    mempool::Fairness,
    message::Complaint,
    probes::Probes,
    tuning::{RECOVERING, USUAL_TICK},
    turn::{Timetable, Turn, longest_wait},
};

pub(crate) struct Pacemaker {
    watch: LeaderWatch,
    wait: ProposalWait,
}

/// When the leader's block counts as having come.
pub(crate) struct Arrival {
    at: Moment,
    /// By how much it was late, unless the leader has an excuse.
    lateness: Option<Duration>,
    is_premature: bool,
}

/// How a height went for this replica.
pub(crate) struct EndedHeight {
    pub height: Height,
    pub has_checked_a_block: bool,
    /// Whether the group had agreed to make a block without ticks. Its rounds may then have failed in a pause.
    pub was_idle: bool,
    pub attendance: Vec<Attendance>,
}

impl Pacemaker {
    /// `leader` leads the height after `tip`.
    pub fn new(me: &Member, now: Moment, (tip, leader): (Height, Seat)) -> Self {
        Self { watch: LeaderWatch::new(me, now, (tip, leader)), wait: ProposalWait::new(now) }
    }

    /// Forgets what we held against those who have left the group. It would be held against the
    /// newcomers in their seats.
    pub fn on_new_mates(&mut self, me: &Member, now: Moment, (tip, leader): (Height, Seat)) {
        let crowds = self.watch.tenure.crowds;
        self.watch = LeaderWatch::new(me, now, (tip, leader));
        self.on_crowds(crowds);
    }

    /// Call it whenever the tip has moved, and before [`Pacemaker::on_commit`].
    pub fn on_crowds(&mut self, crowds: Crowds) {
        self.watch.tenure.crowds = crowds;
    }

    pub fn on_restart(&mut self, restarted: Moment) {
        self.wait.begin_recovery(restarted);
    }

    /// We begin to vote at this height.
    pub fn on_voting(&mut self) {
        self.wait.begin_voting();
    }

    /// Call it at the start of each turn in which we vote.
    pub fn on_turn(&mut self, now: Moment) {
        self.wait.own_build().note_turn(now);
    }

    /// We begin to build a block.
    pub fn on_build(&mut self, now: Moment) {
        self.wait.own_build().begin(now);
    }

    /// We lack inputs of this round's block, all of which take so many bytes by its proposer's word.
    pub fn on_inputs_lacking(&mut self, round: Round, bytes: usize) {
        self.wait.await_inputs(round, bytes);
    }

    /// A neighbour has not certified a batch that the leader was right to propose.
    pub fn on_lost_bet(&mut self) {
        self.watch.tenure.has_lost_a_bet = true;
    }

    pub fn on_echo(&mut self, turn: &Turn, lane: (Seat, RegionId), number: u64) {
        self.watch.probes.on_echo(turn, lane, number);
    }

    pub fn on_round_trip(&mut self, now: Moment, mate: ServerId, micros: u32) {
        self.watch.distances.on_told(now, mate, micros);
    }

    pub fn on_complaint(&mut self, now: Moment, seat: Seat, complaint: Complaint) {
        self.watch.tenure.complaints.lodge(now, seat, complaint);
    }

    /// The leader is proven to have lied at `height`. Returns whether that is news.
    pub fn on_lie(&mut self, height: Height) -> bool {
        self.watch.convict(height)
    }

    /// Takes the height's block by any part's `commit`, and returns what becomes of the lead.
    pub fn on_commit(&mut self, turn: &mut Turn, ended: EndedHeight, commit: &Commit) -> Lead {
        // A leader can bring this about too, but it is charged all the same.
        let lag = turn.now - turn.timetable.due(commit.header.last_tick);
        if !ended.has_checked_a_block && lag > 2 * RECOVERING {
            self.wait.begin_recovery(turn.now);
        }
        self.wait.begin_height(turn.now);
        self.watch.tenure.attendance = ended.attendance;
        self.watch.tenure.was_idle = ended.was_idle;
        self.watch.on_commit(turn, ended.height, commit)
    }

    /// Keeps up its measurements of the group, whose next block begins with this tick.
    pub fn measure(&mut self, turn: &mut Turn, next_tick: Tick) {
        self.watch.probes.advance(turn);
        if turn.timetable.is_scheduled(next_tick) {
            self.watch.distances.advance(turn);
        }
    }

    /// Charges the leader for how late this height is by now, and complains if it is time to. We have yet
    /// to precommit at the height `open`.
    pub fn hold_to_account(&mut self, turn: &mut Turn, state: &impl RoundState, open: Height) {
        if !is_cut_off(turn, state) {
            self.watch.tenure.await_tick(turn, state.next_tick());
            self.watch.tenure.complain_if_due(turn, open);
        }
    }

    /// Refuses this round at once, if a seat of better standing could lead.
    pub fn pass_over(&mut self, turn: &mut Turn, state: &impl RoundState) -> Option<Refusal> {
        let proposer = turn.me.proposer(state.leader(), state.round());
        let is_rejoining = |seat| state.is_rejoining(seat);
        (state.is_undecided()
            && self.watch.passes_over(turn, proposer, state.round(), is_rejoining))
        .then(|| self.refuse(turn, state, Refusal::PassedOver))
    }

    /// Refuses this round if there is no more use in waiting. Otherwise it sets the turn's timer to the
    /// next deadline.
    pub fn expired(&mut self, turn: &mut Turn, state: &impl RoundState) -> Option<Refusal> {
        // Nobody is judged in a pause. A leader may be switched off, and still be back in time.
        if !turn.timer.wait_until(turn.timetable.pooling_time(state.next_tick())) {
            return None;
        }
        self.wait.note_pause(state.round(), turn.resumed());
        let why = if state.is_undecided() && self.clings(turn, state) {
            Refusal::UnfitHeir
        } else if state.is_undecided() && self.wait.is_hopeless(turn, &self.watch, state) {
            Refusal::Hopeless
        } else {
            self.wait.expired(turn, &mut self.watch, state)?
        };
        Some(self.refuse(turn, state, why))
    }

    /// Whether the outline of the leader's block shows that its inputs are not worth waiting for.
    fn clings(&self, turn: &Turn, state: &impl RoundState) -> bool {
        state.round() == Round(0)
            && state.leaders_outline().is_some_and(|(header, came)| {
                let arrived = self.wait.last_began().max(came);
                self.is_heir_unfit(turn, state.leader(), header, arrived, |seat| {
                    state.is_rejoining(seat)
                })
            })
    }

    /// Times the leader's valid block, which `came` then.
    pub fn arrival(
        &self,
        turn: &Turn,
        state: &impl RoundState,
        (header, came): (&CrewHeader, Moment),
    ) -> Arrival {
        // An honest leader builds a block no sooner than this. One that is announced earlier counts
        // as having come then, so it gains no excuse for what it leaves out, or for ticks that wait.
        // But by the schedule before or after ours, its time may have been another than it is by ours.
        let may_follow_other = turn.me.rescheduling.has_new_schedule(came, turn.timeouts.step());
        let plan = self.watch.distances.earliest_plan(turn, state.leader());
        let planned = plan.proposal_time(header.last_tick, state.last_weight());
        let at = if may_follow_other { came } else { came.max(planned) };
        let at = at.max(self.wait.last_began());
        let expected = self.wait.expected(turn, &self.watch, state);
        // A distant leader builds further ahead of the clock.
        let distance = turn.peers.round_trip(turn.me.server_at(state.leader())).unwrap_or_default();
        let latest = self.watch.deadline(turn, 0, expected).max(turn.now);
        let is_excused = may_follow_other || is_cut_off(turn, state);
        // While terms are one block the chain is punctual, so an heir has its parent in time to keep the timetable.
        let par = match self.watch.tenure.crowds.ends_term(header.height) {
            true => turn.timetable.prevote_time(header.first_tick),
            false => expected,
        };
        Arrival {
            at,
            lateness: (!is_excused).then(|| at - (par + turn.timeouts.jitter())),
            is_premature: !may_follow_other
                && planned > latest + distance.min(longest_wait(turn.me)),
        }
    }

    /// What the mempools need in order to find a block's [`Fairness`]: the probes that follow what they
    /// forward, and the moment after which an input may be left out. The queues that call for a head start
    /// may hold an input up on its way to the leader, and the leader may have taken a longer one than we would.
    pub fn for_review(&mut self, turn: &Turn, arrival: &Arrival) -> (&mut Probes, Moment) {
        let cutoff = arrival.at - (self.watch.allowance(turn) + turn.timeouts.head_start());
        (&mut self.watch.probes, cutoff)
    }

    /// Charges the leader if its valid block came late or leaves inputs out. We vote for it all the same,
    /// unless no honest leader would have built it.
    pub fn on_leaders_block(
        &mut self,
        turn: &mut Turn,
        state: &impl RoundState,
        header: &CrewHeader,
        (arrival, fairness): (Arrival, Fairness),
    ) -> Option<Refusal> {
        let is_last = self.watch.tenure.is_last_block(turn, state.leader(), header.height);
        let accounts = &mut self.watch.tenure.accounts;
        arrival.lateness.into_iter().for_each(|late| accounts.note_lateness(late));
        match fairness {
            // There will be no second block to prove it by, and the charge only ranks the seats.
            Fairness::Lagging | Fairness::Delaying if is_last => {
                accounts.charge_omission(state.leader())
            }
            Fairness::Fair | Fairness::Lagging => {}
            Fairness::Delaying => accounts.note_lateness(USUAL_TICK),
            Fairness::Censoring | Fairness::Unfair => {
                accounts.forfeit();
                turn.outbox.took(Path::LeaderCensored);
            }
        }
        let why = if !state.is_undecided() {
            return None;
        } else if fairness == Fairness::Unfair {
            Refusal::Unfair
        } else if arrival.is_premature {
            Refusal::Premature
        } else if self.is_heir_unfit(turn, state.leader(), header, arrival.at, |seat| {
            state.is_rejoining(seat)
        }) {
            Refusal::UnfitHeir
        } else {
            return None;
        };
        Some(self.refuse(turn, state, why))
    }

    /// Takes a later round's new and valid block, which names the leader and not its own proposer. Only over
    /// a pause does the leader keep the lead.
    pub fn on_leader_named_again(
        &mut self,
        turn: &mut Turn,
        state: &impl RoundState,
        header: &CrewHeader,
    ) -> Option<Refusal> {
        (!turn.timetable.pauses_after(header.last_tick))
            .then(|| self.refuse(turn, state, Refusal::UnfitHeir))
    }

    /// Holds a refusal against the round's proposer.
    fn refuse(&mut self, turn: &mut Turn, state: &impl RoundState, why: Refusal) -> Refusal {
        turn.outbox.took(why.into());
        if why == Refusal::PassedOver {
            self.wait.note_passed_over();
            return why;
        }
        let (region, height, round) = (turn.me.region, state.height(), state.round());
        if round == Round(0) && !is_cut_off(turn, state) {
            self.watch.tenure.accounts.forfeit();
        }
        let (has_block, lacks_inputs) = (state.is_checked(), self.wait.has_awaited(round));
        let (refusals, allowance) = (state.refusals(), self.watch.allowance(turn));
        tracing::debug!(%region, %height, %round, ?why, has_block, lacks_inputs, refusals, ?allowance, "giving up on a proposer");
        self.watch.note_failure(turn, turn.me.proposer(state.leader(), round));
        why
    }

    /// The timetable by which we propose and prevote.
    pub fn plan<'a>(&self, turn: &Turn<'a>) -> Timetable<'a> {
        self.watch.distances.plan(turn)
    }

    /// The seat that our block of round 0 at this `height` names to lead the next of these regions' chain.
    pub fn heir(&self, turn: &Turn, regions: &[RegionId], height: Height) -> Seat {
        self.watch.tenure.next_leader(turn, regions, height)
    }

    /// The same for our block of a later round, which ends with the tick `last`.
    pub fn heir_after_failure(&self, turn: &Turn, state: &impl RoundState, last: Tick) -> Seat {
        let keeps_lead = state.round() == Round(1)
            && is_cut_off(turn, state)
            && turn.timetable.pauses_after(last)
            && !turn.peers.is_convicted(turn.me.server_at(state.leader()));
        if keeps_lead { state.leader() } else { turn.me.seat }
    }

    /// Whether the block of round 0 that came from `builder` at `arrived` names a seat that may not lead next.
    pub fn is_heir_unfit(
        &self,
        turn: &Turn,
        builder: Seat,
        header: &CrewHeader,
        arrived: Moment,
        is_rejoining: impl Fn(Seat) -> bool,
    ) -> bool {
        header.leader.index() < turn.me.world.group_size()
            && (self.watch.tenure.forbids(turn, builder, header, arrived)
                || self.watch.passes_over(turn, header.leader, Round(0), is_rejoining))
    }

    /// Whether an heir may build on the leader's block before that has a polka.
    pub fn may_propose_ahead(&self) -> bool {
        self.watch.tenure.is_leader_reliable()
    }

    /// Whether this seat's block for the next height may be prevoted before that begins.
    pub fn may_prevote_ahead(
        &self,
        turn: &Turn,
        heir: Seat,
        is_rejoining: impl Fn(Seat) -> bool,
    ) -> bool {
        !self.watch.is_convicted() && !self.watch.passes_over(turn, heir, Round(0), is_rejoining)
    }
}

/// Whether the leader's block reaches past a pause. An honest leader's does if it hears of the pause
/// just too late. Another block must then be decided in a later round, which may name that leader again.
fn is_cut_off(turn: &Turn, state: &impl RoundState) -> bool {
    state.leaders_block().is_some_and(|(header, _)| !turn.timetable.is_scheduled(header.last_tick))
}
