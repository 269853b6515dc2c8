//! Changes the clock while the faults strike, and sets it going again after the healing.
//!
//! In a storm it is careless. It drafts from any server's entry, gives little notice or sends a
//! motion long after signing it, reaches only some servers, and has rivals signed. In a calm it
//! may still reach a single server or have rivals signed, but gives a pause enough notice.

use std::{sync::Arc, time::Duration};

use baton_protocol::*;

use crate::{
    Plot, Tally,
    clients::Client,
    clock::unix_us,
    dice::{Dice, ms},
    judge::Failure,
    network::Network,
    server::Server,
    stage::Stage,
    tally::Seen,
};

/// The seeds from this one up to the towns' have a director.
pub const FIRST_CLOCK_SEED: u64 = 10_000_000_000;
/// Time for the council to carry a motion and for all to hear of it, while nothing is wrong.
const NOTICE: Duration = ms(600);
/// The clock leaps to a region that is further ahead than this.
const AHEAD_MAX: Duration = ms(2_000);
/// Liars that know no script get pauses of up to this long, or until the healing, since groups act in those only after a while.
const LONG_PAUSE: Duration = ms(40_000);
/// A long storm holds no more ticks than this, so that the commander's commands outlast it.
const LONG_STORM_TICKS_MAX: f64 = 3_000.0;

pub struct Director {
    stage: Arc<Stage>,
    plot: Plot,
    dice: Dice,
    next: Moment,
    heals: Moment,
    is_long: bool,
    /// Motions that were signed, and are being held back.
    withheld: Vec<Arc<SignedMotion>>,
    /// Those that enough agencies have signed, until the judge is told of them.
    pub signed: Vec<ClockMotion>,
    pub tally: Tally,
}

/// What each honest server that is running holds.
pub fn clocks(servers: &[Server]) -> impl Iterator<Item = (ServerId, &ClockState)> {
    let honest = servers.iter().filter(|server| !server.repute.has_lied);
    honest.filter_map(|server| Some((server.id, server.honest_node()?.clock())))
}

/// The newest entry that an honest server holds.
pub fn newest<'a>(world: &World, servers: &'a [Server]) -> Option<&'a ClockState> {
    clocks(servers).map(|(_, clock)| clock).max_by_key(|clock| clock.entry(world).rank())
}

/// Whether the clock runs at real time, and no other speed is on its way.
fn keeps_real_time(schedule: &Schedule, unix_us: i64) -> bool {
    schedule.phase_at(unix_us) == Phase::Running { speed: Speed::REAL }
        && ends_at_speed(schedule, Speed::REAL)
}

fn ends_at_speed(schedule: &Schedule, speed: Speed) -> bool {
    schedule.spans().last().is_some_and(|it| (it.speed, it.last) == (speed, Tick::NEVER))
}

impl Director {
    pub fn new(
        stage: Arc<Stage>,
        plot: Plot,
        mut dice: Dice,
        heals: Moment,
        is_long: bool,
    ) -> Self {
        let next = Moment(0) + ms(400) + dice.up_to(ms(1_000));
        let (withheld, signed, tally) = Default::default();
        Self { stage, plot, dice, next, heals, is_long, withheld, signed, tally }
    }

    pub fn meddle(&mut self, now: Moment, servers: &[Server], network: &mut Network) {
        if now < self.next || now >= self.heals {
            return;
        }
        let (world, is_careless) = (self.stage.world.clone(), self.plot.is_stormy());
        self.next = now
            + if is_careless {
                self.dice.millis(20..=2_500)
            } else {
                NOTICE + self.dice.up_to(ms(1_500))
            };
        let any = self.dice.pick(clocks(servers)).filter(|_| is_careless && self.dice.percent(30));
        let Some(clock) = any.map(|(_, clock)| clock).or(newest(&world, servers)) else { return };
        self.tally.saw(Seen::Interruptions, clock.interrupted_at.is_some());
        let mut signed = Vec::new();
        for rival in 0..self.dice.among([1, 1, 1, 2]) {
            let Some(motion) = self.draft(now, clock) else { continue };
            self.tally.saw(Seen::RivalMotions, rival > 0 && !signed.is_empty());
            let signers = if self.dice.percent(10) { world.f() } else { world.f() + 1 };
            self.tally.saw(Seen::MotionsUnsigned, signers == world.f());
            signed.push(self.sign(motion, signers, &world));
        }
        if is_careless && self.dice.percent(20) {
            std::mem::swap(&mut signed, &mut self.withheld);
            self.tally.saw(Seen::MotionsSentLate, signed.len() as u64);
        }
        signed.into_iter().for_each(|signed| self.deliver(now, signed, servers, network));
    }

    fn draft(&mut self, now: Moment, clock: &ClockState) -> Option<ClockMotion> {
        use ClockChange::{CatchUp, Pause, Resume, Start, Step};
        let (world, dice) = (&self.stage.world, &mut self.dice);
        let storm_ticks = (self.heals - Moment(0)).as_secs_f64() * f64::from(world.tick_hz());
        let fastest = if self.is_long { LONG_STORM_TICKS_MAX / storm_ticks } else { f64::MAX };
        // Faster ticks cost much, and give such liars nothing new to work on.
        let fastest = if self.stage.is_unscripted { 2.0 } else { fastest };
        let speed = Speed::times(fastest.min(dice.among([0.1, 0.5, 1.0, 1.0, 2.0, 5.0, 10.0])))?;
        let step = Step(dice.scale(1..=30) as u32);
        let (least, phase) = (2 * self.stage.latency + ms(10), clock.phase_at(world, unix_us(now)));
        // A resume with little notice reaches some servers only after its first tick is due.
        let is_hasty = self.plot.is_stormy() || (phase.ends_us().is_none() && !phase.is_running());
        let at_us = unix_us(now + if is_hasty { least } else { NOTICE } + dice.millis(1..=800));
        let change = match clock.phase_at(world, at_us) {
            Phase::NotStarted { .. } => dice.among([Start(speed), Start(speed), step]),
            Phase::Running { .. } => dice.among([Pause, ClockChange::Speed(speed)]),
            Phase::Paused { .. } => dice.among([Resume(None), Resume(Some(speed)), step]),
            Phase::Interrupted => dice.among([Resume(Some(speed)), Pause, CatchUp]),
        };
        if self.stage.is_unscripted && change == Pause {
            self.next = (self.next + dice.up_to(LONG_PAUSE)).min(self.heals).max(self.next);
        }
        self.tally.saw(Seen::Pauses, change == Pause);
        self.tally.saw(Seen::ChangesOfSpeed, matches!(change, ClockChange::Speed(_)));
        Some(clock.draft(world, change, at_us))
    }

    /// The signers hold seats, and the same keys, both in the newest edition and in the one that is `known` to the sender.
    fn sign(&mut self, motion: ClockMotion, signers: usize, known: &World) -> Arc<SignedMotion> {
        let (world, mut signed) = (&self.stage.world, SignedMotion::unsigned(motion));
        let (mut seated, edition) = (world.edition().seated_agencies(), known.edition());
        seated.retain(|it| !world.edition().has_changed_key(*it, edition.id()));
        let known = edition.seated_agencies();
        let agencies = self.dice.shuffled(seated.iter().filter(|it| known.contains(it)));
        for agency in agencies.into_iter().take(signers) {
            signed.sign(world, self.stage.key_in(world.edition(), *agency)).expect("it has a seat");
        }
        self.signed.extend((signed.signatures.count() > world.f()).then_some(motion));
        Arc::new(signed)
    }

    fn deliver(
        &mut self,
        now: Moment,
        signed: Arc<SignedMotion>,
        servers: &[Server],
        network: &mut Network,
    ) {
        let is_seated = |id: &ServerId| self.stage.world.edition().council().seat_of(*id).is_some();
        let one = self.dice.pick(clocks(servers).map(|(id, _)| id).filter(is_seated));
        let share = self.dice.among([0, 0, 40, 100]);
        // The judge demands a decision of these worlds, whose newest council may not sit yet.
        let share = if self.stage.is_unscripted && self.stage.has_spares() { 100 } else { share };
        self.tally.saw(Seen::MotionsSentToSome, share < 100);
        let frame = bytes::Bytes::from(encode(&Request::Motion(signed)));
        for server in servers.iter().filter(|it| Some(it.id) == one || self.dice.percent(share)) {
            let host = server.id.index();
            network.send_as_client(now, (host, AgencyId(0)), host, frame.clone());
        }
    }

    /// After the healing, has a real client set the clock to real time, once all agree on it and no
    /// region is ahead of it. Returns why that is not yet done. An error fails the run at once.
    pub fn restore(
        &mut self,
        now: Moment,
        servers: &[Server],
        client: &mut Client,
    ) -> Result<Option<String>, Failure> {
        let (world, clock) = (self.stage.world.clone(), client.clock().clone());
        let is_seated = |id: &ServerId| world.edition().hosted_by(*id).next().is_some();
        for (id, theirs) in clocks(servers).filter(|(id, _)| is_seated(id)) {
            let [ours, its] = [&clock, theirs]
                .map(|it| (it.entry(&world).motions, it.agreed(&world), it.interrupted_at));
            if ours != its {
                return Ok(Some(format!(
                    "server {id} has the clock {its:?}, and a client {ours:?}"
                )));
            }
        }
        // A clock that was set going would catch up with a region, and hide that it was left ahead.
        let level = clock.agreed(&world).tick_at(unix_us(now + AHEAD_MAX));
        let honest = servers.iter().filter(|it| it.is_in_service()).filter_map(Server::honest_node);
        if let Some(it) = honest.flat_map(|node| node.status().replicas).find(|it| it.tick > level)
        {
            return Ok(Some(format!(
                "region {} is ahead of the clock, at tick {}",
                it.region, it.tick
            )));
        }
        let (schedule, phase) = (clock.in_force(&world), clock.phase_at(&world, unix_us(now)));
        let awaits_catch_up = unix_us(now - NOTICE) < clock.entry(&world).catch_up_us;
        // A lying proposer can delay a motion beyond its notice. A second would be its rival, and
        // after a calm no motion may be refused.
        let is_due = now >= self.next && (self.plot.is_stormy() || !client.awaits_decision());
        if !ends_at_speed(&schedule, Speed::REAL) && is_due && !awaits_catch_up {
            self.tally.saw(Seen::Interruptions, phase == Phase::Interrupted);
            let at_us = unix_us(now + NOTICE);
            let catches_up = phase == Phase::Interrupted && self.dice.percent(50);
            let changes = [
                ClockChange::Start(Speed::REAL),
                ClockChange::Resume(Some(Speed::REAL)),
                ClockChange::Speed(Speed::REAL),
            ];
            let changes = catches_up.then_some(ClockChange::CatchUp).into_iter().chain(changes);
            let mut drafts = changes.map(|change| clock.draft(&world, change, at_us));
            let draft = drafts.find(|draft| clock.preview(&world, draft, unix_us(now)).is_ok());
            let draft =
                draft.ok_or(Failure::new(format!("no change suits a world that is {phase}")))?;
            let signed = self.sign(draft, world.f() + 1, client.world());
            client.submit(now, signed)?;
            self.next = now + NOTICE;
        }
        Ok((!keeps_real_time(&schedule, unix_us(now))).then(|| format!("the world is {phase}")))
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_clock_that_is_about_to_hurry_is_not_restored() {
        let adjust = |it: &mut Charter| it.start_unix_ms = Some(unix_us(Moment(0)) as u64 / 1_000);
        let world = Fixture::with(1, 1, 1, |_, _| Vec::new(), adjust).world;
        let (first, now_us) = (world.first_schedule(), unix_us(Moment(0) + ms(5_000)));
        let hurry = ClockChange::Speed(Speed::FASTEST);
        let hurried = first.changed(hurry, now_us + 600_000).unwrap();
        assert!(keeps_real_time(first, now_us) && !keeps_real_time(&hurried, now_us));
    }
}
