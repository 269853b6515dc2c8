//! One entry of the council's log, and the four rules that make the next.
//!
//! - **K1, level.** The clock leaps to a region that missed a change and ran ahead, as far as a lease allowed.
//! - **K2, order.** One motion of each number is carried or refused, for good, and one amendment enacted.
//! - **K3, lapse.** The world is interrupted if its next tick has been due for over `outage_s`.
//! - **K4, lease.** Unless it is, each entry lets the regions play on for `lease_s`. One that
//!   shows when a region moved counts the tick that was due then as reached. The lease ends sooner if
//!   the [recorders](Recorders) are far behind.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Act, AgencyId, Amendment, Annex, COUNCIL, Charter, ClockChange, ClockMotion, Council, Domain,
    EditionId, Evidence, Frontier, Hash, Hashable, Height, Holds, Lease, Overruns, Phase,
    Recorders, RegionId, Round, SPANS_MAX, Schedule, ScheduleError, ServerId, Sightings,
    SignedFiling, SignedMotion, Tick, Vote, VoteKind, World,
};

/// A region whose tick is due within this time is not ahead: blocks are agreed on a little early.
const AHEAD_US: i64 = 2_000_000;
/// No change takes effect sooner than this after its entry's time, so none touches a tick that was due.
const NOTICE_US: i64 = 100_000;
/// A motion that is later than this is refused. One that is less late takes effect at once.
const LATE_US_MAX: i64 = 10_000_000;
const RENEWALS_PER_OUTAGE: u32 = 6;

/// Its encoding is beside its [`Annex`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClockEntry {
    /// The edition whose council has voted on it, and the one whose council votes on the next.
    pub edition: EditionId,
    pub next_edition: EditionId,
    pub height: Height,
    /// Its proposer's time. A later entry's may be earlier, if the council's clocks have been set back.
    pub time_us: i64,
    pub schedule: Schedule,
    /// The agencies that made the last change.
    pub signers: Vec<AgencyId>,
    /// When the ticks that an outage has missed are to be played, or 0.
    pub catch_up_us: i64,
    /// The furthest frontier that the council has counted.
    pub furthest: Tick,
    /// The ticks up to this one may be played however late.
    pub reached: Tick,
    /// No tick after this one may be played.
    pub leased: Tick,
    /// The last tick that a lease has allowed under an earlier schedule, and so the furthest that an
    /// honest region can be ahead. Renewals never raise it, or colluders could race the clock.
    pub level_max: Tick,
    pub lease: Lease,
    /// How many motions have been decided, and what became of the last.
    pub motions: u64,
    pub decision: Option<Decision>,
    /// The newest edition that has been enacted, and its amendment if this entry enacts it.
    pub enacted: EditionId,
    pub act: Option<Arc<Act>>,
    /// The nonces of servers that may have forgotten their votes in the council.
    pub rejoins: Vec<(ServerId, Hash)>,
    pub annex: Annex,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    pub motion: Hash,
    pub refusal: Option<ScheduleError>,
}

/// What a proposer puts before the council. The next entry follows from it. It is never stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Agenda {
    pub time_us: i64,
    pub next_edition: EditionId,
    pub frontier: Option<Frontier>,
    pub overruns: Overruns,
    pub sightings: Sightings,
    pub motion: Option<Arc<SignedMotion>>,
    pub act: Option<Arc<Act>>,
    pub rejoins: Vec<(ServerId, Hash)>,
    pub filings: Vec<Arc<SignedFiling>>,
    /// The header of a region that has played on, though its recorders call it halted.
    pub unrecorded: Option<Frontier>,
    /// Proofs against servers that the council has yet to convict.
    pub charges: Vec<Evidence>,
}

impl Hashable for ClockEntry {
    const DOMAIN: Domain = Domain::ClockEntry;
}

impl ClockEntry {
    /// The entry that a checked charter gives. It leases the first ticks of an agreed start, unless the
    /// world is older than its council, and so waits to be [founded](crate::Founding).
    pub(crate) fn first(charter: &Charter) -> Self {
        let (schedule, tick) = (Schedule::of(charter), charter.first_tick());
        let start_us = schedule.due(tick).filter(|_| charter.format > crate::format8::FORMAT);
        let lease_s = charter.limits.lease_s;
        let leased = start_us.map_or(tick, |start_us| schedule.tick_at(start_us + micros(lease_s)));
        Self {
            edition: EditionId::FIRST,
            next_edition: EditionId::FIRST,
            height: Height(0),
            time_us: 0,
            schedule,
            signers: Vec::new(),
            catch_up_us: 0,
            furthest: tick,
            reached: tick,
            leased,
            level_max: tick,
            lease: Lease { seconds: lease_s, is_withheld: false },
            motions: 0,
            decision: None,
            enacted: EditionId::FIRST,
            act: None,
            rejoins: Vec::new(),
            annex: Annex::default(),
        }
    }

    /// Of two entries, the one of greater rank is the newer. The edition comes first, so that the
    /// keys of a council that has been replaced cannot outbid its successor.
    pub fn rank(&self) -> (EditionId, Height) {
        (self.edition, self.height)
    }

    /// The council that votes on the next entry. This one must have been checked.
    pub fn council<'a>(&self, world: &'a World) -> &'a Council {
        world
            .edition_named(self.next_edition)
            .expect("a checked entry names a known edition")
            .council()
    }

    /// The entry after this one. The agenda's proofs must have been checked.
    pub fn next(&self, world: &World, agenda: &Agenda) -> Self {
        let Agenda { time_us, next_edition, .. } = *agenda;
        let act = agenda.act.clone().filter(|act| self.may_enact(&act.amendment));
        let mut next = Self {
            enacted: act.as_ref().map_or(self.enacted, |act| act.amendment.number()),
            act,
            edition: self.next_edition,
            next_edition,
            height: self.height.next(),
            time_us,
            reached: self.reached_by(agenda.sightings.proof(world).0.min(time_us)),
            lease: Lease { is_withheld: self.withholds_lease(world, time_us), ..self.lease },
            rejoins: agenda.rejoins.clone(),
            ..self.clone()
        };
        next.annex.recorders = self.recorders_after(world, agenda.filings.iter().map(Arc::as_ref));
        let sitting = world.edition_named(self.next_edition).expect("this entry has been checked");
        next.annex.convictions = self.annex.convictions.next(world, sitting, &agenda.charges);
        let frontier = agenda.frontier.as_ref().map(Frontier::tick);
        let (overrun, _) = agenda.overruns.proof_for(world, agenda.frontier.as_ref());
        if let Some(tick) = frontier.filter(|tick| self.allows(*tick, overrun, time_us)) {
            if self.is_behind(tick, time_us) {
                next.schedule = self.schedule.levelled(tick, time_us);
            }
            (next.furthest, next.reached) = (self.furthest.max(tick), next.reached.max(tick));
        }
        // Before the motion, which would otherwise call off a catch-up that has begun.
        if next.catch_up_us <= time_us && next.interrupted_at(world).is_none() {
            next.reached = next.reached.max(next.schedule.tick_at(next.catch_up_us));
        }
        let played = agenda.frontier.iter().chain(&agenda.unrecorded).map(Frontier::played);
        let holds = next.holds(world);
        next.annex.recorders.note_played(holds, played);
        let (last, reached) = (&self.annex.recorders, next.reached);
        next.annex.recorders.note_easing(world, holds, last, (reached, time_us));
        if let Some(signed) = agenda.motion.as_ref().filter(|it| self.awaits(&it.motion)) {
            next.decide(world, signed);
        }
        next.obey_standing_order(world, self);
        if next.lapse(world, next.reached, time_us).is_none() {
            next.renew(world);
        }
        next
    }

    /// The recorders that the next entry lists, if it takes in these checked filings.
    fn recorders_after<'a>(
        &self,
        world: &World,
        filings: impl IntoIterator<Item = &'a SignedFiling>,
    ) -> Recorders {
        let edition = world.edition_named(self.next_edition);
        let edition = edition.expect("a checked entry names a known edition");
        self.annex.recorders.next(edition, (self.height.next(), self.reached), filings)
    }

    /// Whether a checked filing would make a difference to the next entry.
    pub fn is_changed_by(&self, world: &World, signed: &SignedFiling) -> bool {
        self.recorders_after(world, [signed]) != self.recorders_after(world, [])
    }

    /// Whether an honest region could have reached this tick by now. One that is not due must have been
    /// played by an earlier schedule. The time cannot show that, since it may have been set back.
    pub fn allows(&self, tick: Tick, overrun: Tick, unix_us: i64) -> bool {
        let has_missed_change = tick <= overrun || self.schedule.due(tick).is_none();
        match self.is_behind(tick, unix_us) {
            true => has_missed_change && tick <= self.level_max,
            false => tick <= self.leased.max(self.level_max),
        }
    }

    /// K1: whether a tick that was played while a server `held` another entry may be early by this one.
    pub fn is_overrun(&self, held: &Self, played: Tick) -> bool {
        let due_us = self.schedule.due_us(played);
        held.schedule.due(played).is_none_or(|played_us| played_us < due_us)
    }

    /// K4: the tick that counts as reached, if a region was seen to commit at this time. A frontier
    /// counts only its own tick, since it may be old.
    pub fn reached_by(&self, sighted_us: i64) -> Tick {
        self.reached.max(self.schedule.tick_at(sighted_us.max(0)).min(self.leased))
    }

    /// K1: whether the clock must leap to count this tick. A leap has happened, whatever the time.
    pub fn is_behind(&self, tick: Tick, unix_us: i64) -> bool {
        tick > self.schedule.tick_at(unix_us.saturating_add(AHEAD_US))
            && !self.schedule.spans().iter().any(|span| span.is_leap() && span.last >= tick)
    }

    /// The tick at which the clock stands still, or is about to.
    pub fn stop(&self, unix_us: i64) -> Option<Tick> {
        let soon_us = unix_us.saturating_add(AHEAD_US);
        (!self.schedule.phase_at(soon_us).is_running()).then(|| self.schedule.tick_at(soon_us))
    }

    /// No later change can move the time of a tick up to this one. None touches a tick that was due,
    /// unless an outage kept it from being reached.
    pub fn settled(&self) -> Tick {
        self.reached.min(self.schedule.tick_at(self.time_us))
    }

    /// K2: whether this motion has the next number.
    pub fn awaits(&self, motion: &ClockMotion) -> bool {
        motion.number.checked_sub(self.motions) == Some(1)
    }

    /// K2: only the council of the edition that it amends may, and only one.
    pub fn may_enact(&self, amendment: &Amendment) -> bool {
        amendment.amends == self.next_edition && self.enacted <= self.next_edition
    }

    /// K2: when a motion takes effect if an entry of this time carries it, unless it is too late.
    pub fn takes_effect_us(motion: &ClockMotion, time_us: i64) -> Option<i64> {
        (motion.at_us >= time_us - LATE_US_MAX).then(|| motion.at_us.max(time_us + NOTICE_US))
    }

    fn decide(&mut self, world: &World, signed: &SignedMotion) {
        let (motion, stop) = (signed.motion, self.lapse(world, self.reached, self.time_us));
        let carried = match Self::takes_effect_us(&motion, self.time_us) {
            None => Err(ScheduleError::RewritesPast),
            Some(at_us) => self.carrying(world, ClockMotion { at_us, ..motion }, stop),
        };
        let refusal = carried.as_ref().err().copied();
        if let Ok(carried) = carried {
            *self = Self { signers: signed.signatures.signers().collect(), ..carried };
        }
        self.motions = motion.number;
        self.decision = Some(Decision { motion: motion.hash(), refusal });
    }

    /// This entry with a motion's change made. `stop` is where an outage has stopped the clock.
    pub(crate) fn carrying(
        &self,
        world: &World,
        ClockMotion { change, at_us, follows_outage, .. }: ClockMotion,
        stop: Option<Tick>,
    ) -> Result<Self, ScheduleError> {
        if let ClockChange::ResumeAfterOutages(stands) = change {
            let annex =
                Annex { standing_order: stands.then(Default::default), ..self.annex.clone() };
            return Ok(Self {
                schedule: self.schedule.changed(change, at_us)?,
                annex,
                ..self.clone()
            });
        }
        if change == ClockChange::CatchUp {
            // The missed ticks would all count as reached, however far beyond the hold.
            if self.held_at(world).is_some_and(|tick| tick <= self.reached) {
                return Err(ScheduleError::Held);
            }
            // The order takes no number, so it may have given up the missed ticks since this was signed.
            if self.annex.standing_order.is_some() && stop.is_none() {
                return Err(ScheduleError::NotInterrupted);
            }
            let schedule = self.schedule.changed(change, at_us)?;
            return Ok(Self { schedule, catch_up_us: at_us, ..self.clone() });
        }
        // A proposer may lack the frontier which shows that there was no outage, or keep it back.
        let held = self.schedule.clone().settled_to(self.reached);
        let schedule = match stop.filter(|_| follows_outage) {
            Some(stop) => held.changed_from(stop, change, at_us)?,
            None => held.changed(change, at_us)?,
        };
        schedule.check(world)?;
        // A full schedule forgets its oldest span, and that must be one which has been played.
        if schedule.spans().iter().filter(|span| span.last > self.reached).count() > SPANS_MAX / 2 {
            return Err(ScheduleError::TooManyPlans);
        }
        // The old lease was for the old schedule's times.
        let (level_max, leased) = (self.level_max.max(self.leased), self.reached);
        let lease = Lease { is_withheld: false, ..self.lease };
        Ok(Self { schedule, catch_up_us: 0, level_max, leased, lease, ..self.clone() })
    }

    /// K3: the tick at which the world is interrupted, if no region is known to be beyond `furthest`.
    pub fn lapse(&self, world: &World, furthest: Tick, unix_us: i64) -> Option<Tick> {
        let reached = self.reached.max(furthest);
        // A catch-up that is planned for later excuses nothing yet.
        let excused_us = if self.catch_up_us <= unix_us { self.catch_up_us } else { 0 };
        let since_us = self.schedule.due(reached.next())?.max(excused_us);
        let is_long = unix_us.saturating_sub(since_us) > micros(world.limits().outage_s);
        (is_long || self.withholds_lease(world, unix_us)).then_some(reached)
    }

    /// K3: whether the world was upgraded with ticks left to play, and the agencies have yet to let it go on.
    /// A founding's own entry cannot be marked, since stored ones must keep their hash.
    fn withholds_lease(&self, world: &World, unix_us: i64) -> bool {
        let is_founding = self.height == Height(1) && world.is_older_than_its_council();
        let was_killed = || {
            self.schedule.phase_at(self.time_us).is_running()
                || self.reached < self.schedule.tick_at(self.time_us)
        };
        let catches_up = self.time_us < self.catch_up_us && self.catch_up_us <= unix_us;
        (self.lease.is_withheld || (is_founding && was_killed())) && !catches_up
    }

    /// The same, as the council saw it when it made this entry.
    pub fn interrupted_at(&self, world: &World) -> Option<Tick> {
        self.lapse(world, self.reached, self.time_us)
    }

    /// When a clock that stands still in this phase will move, if that has been agreed.
    pub fn runs_from_us(&self, phase: Phase, unix_us: i64) -> Option<i64> {
        match phase {
            Phase::Interrupted => Some(self.catch_up_us).filter(|at_us| *at_us > unix_us),
            phase => phase.ends_us(),
        }
    }

    /// K4.
    fn renew(&mut self, world: &World) {
        let leased = self.full_lease(world).min(self.recorders_limit(world).unwrap_or(Tick::NEVER));
        // A region may hold an earlier entry that has a later time.
        self.leased = self.leased.max(leased);
    }

    /// A split may begin just before a renewal, so the lease is longer by that, with time to spare.
    fn full_lease(&self, world: &World) -> Tick {
        self.schedule.tick_at(self.time_us + self.lease_us(world))
    }

    fn lease_us(&self, world: &World) -> i64 {
        micros(self.lease.seconds) + 2 * self.renewal_period(world).as_micros() as i64
    }

    /// A pause leases no tick, and must shorten no hold. So the lease also counts at the clock's last speed.
    pub fn holds(&self, world: &World) -> Holds {
        let ahead = self.full_lease(world).since(self.schedule.tick_at(self.time_us));
        let at_last_speed = match world.edition_named(self.next_edition) {
            Some(edition) if edition.plays_format12() => {
                self.schedule.ticks_in(self.lease_us(world), self.schedule.speed_at(self.reached))
            }
            _ => 0,
        };
        Holds { tick_hz: world.tick_hz(), lease_ticks: ahead.max(at_last_speed) }
    }

    /// The tick at which the world is held, unless its recorders get further. One that keeps up costs
    /// no part of the lease, however fast the clock runs, and none takes back a tick that may be played.
    fn recorders_limit(&self, world: &World) -> Option<Tick> {
        let limit = self.annex.recorders.limit(world, self.holds(world), self.reached)?;
        Some(limit.max(self.leased).max(self.level_max).max(self.reached))
    }

    /// That tick, once operators should be warned of it.
    pub fn held_at(&self, world: &World) -> Option<Tick> {
        let will_hold = || self.annex.recorders.will_hold(world, self.holds(world), self.reached);
        self.recorders_limit(world).filter(|_| will_hold())
    }

    /// How far a region that has played this tick is beyond the recorders that call it halted, in parts
    /// of their hold. It is 0 unless this entry knows of nothing as bad.
    pub fn parts_unrecorded(&self, world: &World, played: (RegionId, Tick)) -> u64 {
        let (recorders, holds) = (&self.annex.recorders, self.holds(world));
        let parts = |played| recorders.parts_unrecorded(holds, played);
        Some(parts(played)).filter(|it| *it > parts(recorders.unrecorded())).unwrap_or(0)
    }

    /// How often the council makes an entry when it has no other business.
    pub fn renewal_period(&self, world: &World) -> Duration {
        Duration::from_secs(world.limits().outage_s.min(self.lease.seconds).into())
            / RENEWALS_PER_OUTAGE
    }

    /// A vote on the entry after this one.
    pub fn vote_on_next(&self, round: Round, kind: VoteKind, value: Option<Hash>) -> Vote {
        let (edition, height) = (self.next_edition, self.height.next());
        Vote { edition, region: COUNCIL, height, round, kind, value }
    }

    /// Checks that nothing in it is out of range, whoever has certified it.
    pub(crate) fn is_sound(&self, world: &World) -> bool {
        let agencies = world.edition().agencies().len();
        self.schedule.check(world).is_ok()
            && [self.time_us, self.catch_up_us].into_iter().all(Schedule::is_time)
            && self.lease.seconds >= crate::LEASE_S_LEAST
            && self.edition <= self.next_edition
            && self.signers.iter().all(|agency| agency.index() < agencies)
    }
}

fn micros(seconds: u32) -> i64 {
    i64::from(seconds) * 1_000_000
}
