//! Telling the exercise's time, and changing its clock.

mod countersign;

use std::{sync::Arc, thread};

use baton_client::KeyFinder;
use baton_protocol::*;
use baton_setup::ExerciseTime;
use serde_json::json;

use self::countersign::Countersigner;
use crate::{
    Gateway,
    api::{
        self,
        clock::{describe, in_ms},
        incoming::within,
    },
    error::{Code, Error, Result},
    gateway::Origin,
    roster::Bearer,
    work::blocking,
};

impl Gateway {
    /// From now on, signs whatever change of the clock this agency asks for, within the limits that
    /// `docs/gateway.md` gives. Fails if our own agency may not sign.
    pub fn countersign(&self, director: AgencyId) -> Result<()> {
        let countersigner = Countersigner::new(self.client()?.clone(), director)?;
        let stopping = self.stopping.clone();
        thread::spawn(move || countersigner.run(&stopping));
        Ok(())
    }

    /// From now on, signs our own changes of the clock with these other agencies' keys too, as far as
    /// they are needed. `successor` is asked for one that an amendment has replaced. Only the first call counts.
    pub fn cosign_with(&self, keys: Vec<SecretKey>, successor: KeyFinder) {
        self.cosigners.get_or_init(|| (keys, successor));
    }

    fn cosign(&self, signed: &mut SignedMotion) {
        let world = self.world();
        let Some((keys, successor)) = self.cosigners.get() else { return };
        for key in keys {
            if signed.signatures.count() <= world.f() {
                let rekeyed = world.edition().former_holder(&key.public());
                let newer = rekeyed.and_then(|agency| successor(world, agency));
                // Its agency may have lost its seats since.
                signed.sign(world, newer.as_ref().unwrap_or(key)).ok();
            }
        }
    }

    pub(crate) async fn time(&self, request: api::GetTimeRequest) -> Result<api::Time> {
        if let Origin::Replay(replay) = &self.origin {
            return Ok(replay.time(self.vantage(request.tick, None)?.time().tick));
        }
        let now = self.confirmed_time(&Vec::from_iter(self.world().region_ids())).await?;
        let (tick, unix_us, phase) = match request.tick.map(Tick) {
            None => (now.tick, now.unix_us, now.phase),
            Some(tick) => {
                let schedule = self.client()?.schedule();
                let due = schedule.remembered_due(tick, self.world().first_tick());
                let problem = || format!("tick: the clock has no time for {tick}");
                let due_us = due.ok_or_else(|| Code::OutOfRange.because(problem()))?;
                (tick, due_us, schedule.phase_at(due_us))
            }
        };
        Ok(api::Time {
            unreached: Vec::new(),
            called_off: Vec::new(),
            tick_due: tick.0,
            unix_ms: in_ms(unix_us),
            exercise_s: ExerciseTime::of(self.world(), tick).seconds(),
            clock: Some(describe(self.client()?, tick, phase)),
        })
    }

    pub(crate) async fn change_clock(
        self: Arc<Self>,
        bearer: &Bearer,
        request: api::ClockChange,
    ) -> Result<api::Time> {
        let change = change_in(self.world(), &request)?;
        let at_us =
            request.at_unix_ms.map(|ms| ms.saturating_mul(1_000).min(NEVER_US as u64) as i64);
        self.log_deed(bearer, json!({"clock": request})).await?;
        // One at a time, or two callers would draft the same number and one would lose.
        let turn = self.clock_turn.clone().lock_owned().await;
        let (gateway, client) = (self.clone(), self.client()?.clone());
        let agency = client.agency();
        let enact = move || {
            let (_turn, timeout) = (turn, gateway.timeout);
            let mut signed = SignedMotion::unsigned(client.draft(change, at_us, timeout)?);
            client.sign(&mut signed)?;
            gateway.cosign(&mut signed);
            let called_off = client.called_off_by(&signed.motion)?;
            client.enact(signed, timeout).map(|()| called_off)
        };
        let called_off = blocking(enact).await.map_err(|error| match error {
            baton_client::Error::ScheduleUnconfirmed {
                why: Some(ScheduleError::Unsigned { .. }),
            } => {
                let ours = &self.world().edition().agency(agency).name;
                let advice = format!(
                    "too few agencies have countersigned. Each needs a gateway that runs with \
                     --countersign {ours}, and a server of its own that is up: see `baton status`"
                );
                Code::Unknown.because(format!("{error}: {advice}"))
            }
            error => error.into(),
        })?;
        let unreached = Vec::from_iter(self.client()?.unreached().iter().map(|it| u32::from(it.0)));
        tracing::info!(?change, ?unreached, "the clock was changed");
        // Any other code would tell the caller that it is safe to ask again.
        let time = self.time(api::GetTimeRequest::default()).await.map_err(|error| {
            Code::Unknown.because(format!("the clock was changed, but cannot be read: {error}"))
        })?;
        let plan = |it: SpeedChange| api::PlannedSpeed {
            speed: it.speed.as_f64(),
            at_unix_ms: in_ms(it.from_us),
        };
        Ok(api::Time { unreached, called_off: called_off.into_iter().map(plan).collect(), ..time })
    }
}

fn change_in(world: &World, request: &api::ClockChange) -> Result<ClockChange> {
    let (slowest, fastest) = (Speed::SLOWEST.as_f64(), world.limits().fastest().as_f64());
    request
        .speed
        .iter()
        .try_for_each(|it| within("speed", *it, slowest, fastest, "times").map(drop))?;
    Ok(match (request.change(), request.speed.and_then(Speed::times), request.ticks) {
        (api::Change::Start, speed, None) => ClockChange::Start(speed.unwrap_or(Speed::REAL)),
        (api::Change::Pause, None, None) => ClockChange::Pause,
        (api::Change::Resume, speed, None) => ClockChange::Resume(speed),
        (api::Change::Step, None, ticks @ (None | Some(1..))) => {
            ClockChange::Step(ticks.unwrap_or(1))
        }
        (api::Change::Speed, Some(speed), None) => ClockChange::Speed(speed),
        (api::Change::CatchUp, None, None) => ClockChange::CatchUp,
        _ => {
            return Err(Error::invalid(
                "change: give start or resume, which may have a speed; speed, which needs one; \
                 step, which may have 1 or more ticks; or pause or catch_up",
            ));
        }
    })
}
