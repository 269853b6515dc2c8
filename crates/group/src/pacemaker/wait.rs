//! The wait for each round's block, at one height.

use std::{mem, time::Duration};

use baton_protocol::{BLOCK_TICKS_MAX, Height, Moment, Round, ServerId};

use super::{
    own_build::OwnBuild, pauses::Pauses, prompts::Prompts, refusal::Refusal, round::RoundState,
    watch::LeaderWatch,
};
use crate::{
    tuning::{
        DELAYS_OF_CREDIT, FIRST_PATIENT_ROUND, RECOVERING, WANT_AFTER, awaited_bytes_max, carrying,
    },
    turn::Turn,
};

pub(super) struct ProposalWait {
    /// When this height began here, and when the one before did.
    began: Moment,
    last_began: Moment,
    /// We call no block late before then, having restarted or been far behind. Our links may be yet to
    /// come up, or full of what we have missed.
    recovered: Moment,
    patience: Patience,
}

/// What we have done at this height that bears on how long we wait.
#[derive(Default)]
struct Patience {
    awaited: Option<Awaited>,
    /// The last round that was overdue, so that we probed.
    probed: Option<Round>,
    /// How many rounds we ended at once, because their proposers are proven liars.
    passed_over: u32,
    own_build: OwnBuild,
    pauses: Pauses,
    prompts: Option<Prompts>,
}

/// What we have lacked of a proposed block.
struct Awaited {
    round: Round,
    /// The size of all its inputs, as its proposer claims.
    bytes: usize,
}

impl ProposalWait {
    pub fn new(now: Moment) -> Self {
        let (last_began, recovered, patience) = Default::default();
        Self { began: now, last_began, recovered, patience }
    }

    pub fn begin_recovery(&mut self, now: Moment) {
        self.recovered = now + RECOVERING;
    }

    pub fn begin_height(&mut self, now: Moment) {
        self.last_began = mem::replace(&mut self.began, now);
    }

    pub fn begin_voting(&mut self) {
        self.patience = Patience::default();
    }

    pub fn last_began(&self) -> Moment {
        self.last_began
    }

    pub fn own_build(&mut self) -> &mut OwnBuild {
        &mut self.patience.own_build
    }

    /// Takes the end of our own server's latest pause.
    pub fn note_pause(&mut self, round: Round, ended: Moment) {
        self.patience.pauses.note(round, ended);
    }

    pub fn note_passed_over(&mut self) {
        self.patience.passed_over += 1;
    }

    pub fn await_inputs(&mut self, round: Round, bytes: usize) {
        if !self.has_awaited(round) {
            self.patience.awaited = Some(Awaited { round, bytes });
        }
    }

    pub fn has_awaited(&self, round: Round) -> bool {
        self.awaited_in(round).is_some()
    }

    fn awaited_in(&self, round: Round) -> Option<&Awaited> {
        self.patience.awaited.as_ref().filter(|awaited| awaited.round == round)
    }

    /// The deadline that has ended the wait, if any has. Once the round is overdue, it probes whether the
    /// delay is everybody's.
    pub fn expired(
        &mut self,
        turn: &mut Turn,
        watch: &mut LeaderWatch,
        state: &impl RoundState,
    ) -> Option<Refusal> {
        let (round, waits) = (state.round(), self.waits(state));
        let for_heir =
            if round == Round(0) { watch.tenure.time_for_heir(turn) } else { Duration::ZERO };
        let expected =
            self.expected(turn, watch, state) + self.time_for_inputs(turn, state).max(for_heir);
        // A leader's block that we have checked only waits for its time. But it was judged by the
        // schedule of that moment, and its last tick may lie beyond a pause or a step.
        let is_checked = round == Round(0) && state.is_checked();
        let awaits_block = state.is_undecided() && !(is_checked && is_block_due_soon(turn, state));
        // Slow votes are worth a probe too, since they make the next block old when it comes.
        let for_votes = if awaits_block { Duration::ZERO } else { turn.timeouts.echo() };
        // What queues usually add is no news. But the credit must still leave time for the echoes.
        let spare = (DELAYS_OF_CREDIT * turn.timeouts.delay()).saturating_sub(turn.timeouts.echo());
        let usual = turn.timeouts.head_start().min(spare);
        let overdue = expected + for_votes + usual + turn.timeouts.jitter();
        if self.patience.probed != Some(round) && turn.timer.wait_until(overdue) {
            self.patience.probed = Some(round);
            watch.probes.send_unless_awaited(turn);
        }
        if !awaits_block {
            return None;
        }
        if turn.timer.wait_until(watch.deadline(turn, waits, expected) + self.time_for_build(state))
        {
            return Some(Refusal::ProposalDeadline);
        }
        let proposer = turn.me.proposer(state.leader(), round);
        // What has cut off the neighbour may have cut off the next proposer, which would have voted by now.
        if watch.tenure.has_lost_a_bet
            && (1..=turn.me.world.f()).contains(&(round.0 as usize))
            && proposer != turn.me.seat
            && !state.has_voted(proposer)
            && turn.timer.wait_until(state.began() + watch.allowance(turn))
        {
            return Some(Refusal::Hopeless);
        }
        self.is_silent(turn, watch, state, expected).then_some(Refusal::PromptsDeadline)
    }

    /// For how many proposers we have waited in vain. Timeouts grow in case the last was too short, and a
    /// round that was passed over had none.
    fn waits(&self, state: &impl RoundState) -> u32 {
        state.timed_as().minus(self.patience.passed_over).max(state.round().min(Round(1))).0
    }

    fn time_for_build(&self, state: &impl RoundState) -> Duration {
        self.patience.own_build.time_for_proposer(self.waits(state))
    }

    /// No block is late for the time before this.
    fn judged_from(&self, turn: &Turn, state: &impl RoundState) -> Moment {
        // A leader that has restarted too lets its round pass, and says so.
        let is_moot = turn.now < self.recovered && state.has_leader_declined();
        turn.resumed().max(if is_moot { Moment(0) } else { self.recovered })
    }

    /// When the proposer was free to propose. The leader can usually propose ahead, once the last height
    /// has begun and it has dealt with that block.
    fn proposer_free(&self, turn: &Turn, state: &impl RoundState) -> Moment {
        let began = state.began();
        if state.round() > Round(0) || !state.was_free_ahead() {
            return began;
        }
        let ahead = self.last_began + carrying(state.last_weight().bytes);
        ahead.clamp(began - turn.timeouts.round_trip(), began)
    }

    /// When this round's block should have arrived.
    pub fn expected(&self, turn: &Turn, watch: &LeaderWatch, state: &impl RoundState) -> Moment {
        let excused_until = self.patience.pauses.excused_until(state.round());
        let free = self.proposer_free(turn, state);
        let free = free.max(self.judged_from(turn, state).min(excused_until));
        let proposer = turn.me.proposer(state.leader(), state.round());
        let (plan, further) = watch.distances.latest_plan(turn, proposer);
        // If we are further off than it plans for, it also gets our votes later, and so may be free later.
        let tick = state.next_tick();
        let expected =
            turn.timetable.expected(free, tick).max(plan.expected(free + further, tick) + further);
        // The leader needs as long for its sketch as we do. It gains no more than that by sending one late.
        let sketched =
            state.sketched(turn.now).map(|it| it.end.min(expected + (it.end - it.start)));
        expected.max(sketched.unwrap_or_default())
    }

    /// How long to wait for the inputs that we lack. Batches come from the neighbours too, but only
    /// the leader may have the commands, and an agency that gives it those can fill its link from
    /// other regions. So however short they are, they get as long as any input.
    fn time_for_inputs(&self, turn: &Turn, state: &impl RoundState) -> Duration {
        let Some(awaited) = self.awaited_in(state.round()) else { return Duration::ZERO };
        let may_queue = state.round() == Round(0) && state.lacks_commands();
        asking_for(turn, if may_queue { usize::MAX } else { awaited.bytes })
    }

    /// Whether an overdue proposer has ignored our `Prompts`. Only f can be faulty, so every later wait is full.
    fn is_silent(
        &mut self,
        turn: &mut Turn,
        watch: &mut LeaderWatch,
        state: &impl RoundState,
        expected: Moment,
    ) -> bool {
        let round = state.round();
        let proposer = turn.me.proposer(state.leader(), round);
        if self.patience.probed != Some(round)
            || proposer == turn.me.seat
            || !turn.timeouts.has_queues()
            || state.has_proposal()
            || round.0 as usize >= turn.me.world.f()
        {
            return false;
        }
        let least_deadline = watch.least_deadline(turn, self.waits(state), expected);
        let (prompts, probes) = (&mut self.patience.prompts, &mut watch.probes);
        // A seat that has yet to echo those of an earlier round has had its time already.
        prompts.take_if(|it| it.round != round && it.are_echoed_by(probes, proposer));
        let prompts =
            prompts.get_or_insert_with(|| Prompts::begin(turn, probes, round, least_deadline));
        prompts.are_ignored(turn, probes, proposer)
    }

    /// Whether there is no use in waiting for this round's block.
    pub fn is_hopeless(&self, turn: &Turn, watch: &LeaderWatch, state: &impl RoundState) -> bool {
        let round = state.round();
        // Once f+1 have prevoted no block, the round is lost. Give up too, since the next round may
        // need our vote to start.
        if (state.refusals() > turn.me.world.f() && round < FIRST_PATIENT_ROUND)
            || (round == Round(0) && (watch.is_convicted() || state.replays_inputs()))
        {
            return true;
        }
        // The leader has lost a bet on the inputs that we lack.
        if round == Round(0)
            && self.has_awaited(round)
            && !state.is_checked()
            && state.has_leader_declined()
        {
            return true;
        }
        let proposer = turn.me.proposer(state.leader(), round);
        let server = turn.me.server_at(proposer);
        // A silence is the proposer's own only if we can hear a quorum.
        let is_reachable = |mate: &&ServerId| turn.timeouts.is_reachable(**mate);
        let is_alone = || turn.me.mates.iter().filter(is_reachable).count() < 2 * turn.me.world.f();
        // At the first block, a missing server may only be slow to boot. Just after our own restart,
        // its link may be yet to come up.
        let is_gone = proposer != turn.me.seat
            && state.height() > Height(1)
            && turn.now >= self.judged_from(turn, state)
            && (turn.peers.heard(server).is_none()
                || !(turn.timeouts.may_be_busy(server, self.time_for_build(state)) || is_alone()));
        // The request may be an old one that came late, so it counts for one lap of the seats only.
        let is_first_lap = (1..turn.me.world.group_size()).contains(&(round.0 as usize));
        let is_rejoining = is_first_lap && state.is_rejoining(proposer);
        (is_gone && !state.is_checked()) || (is_rejoining && !state.has_proposal())
    }
}

/// The time that it takes to get inputs of this size from the proposer, up to the most that we wait for.
fn asking_for(turn: &Turn, bytes: usize) -> Duration {
    // Every mate may lack them, and all the copies share the proposer's link.
    let copies = turn.me.mates.len() * bytes.min(awaited_bytes_max(turn.me.world.f()));
    WANT_AFTER + turn.timeouts.round_trip() + carrying(copies)
}

/// Whether the time to prevote the leader's block is near. An honest leader may have built it by
/// a faster rival schedule, so its ticks may all be still to come. They get as long as the longest
/// block lasts in real time, so that a liar gains nothing from a slow clock. A block that has
/// waited that long for its first tick gets no more, or it would hold up the end of a pause.
fn is_block_due_soon(turn: &Turn, state: &impl RoundState) -> bool {
    state.leaders_block().is_some_and(|(header, arrived)| {
        let longest = Duration::from_secs(BLOCK_TICKS_MAX.into()) / turn.me.world.tick_hz();
        let near = turn.timeouts.retry() + longest;
        turn.timetable.prevote_time(header.first_tick) <= arrived + near
            && turn.timetable.prevote_time(header.last_tick) <= turn.now + near
    })
}
