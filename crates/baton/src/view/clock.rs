//! What the world's clock is doing, and what it will do.

use std::{
    fmt, iter,
    time::{Duration, UNIX_EPOCH},
};

use baton_client::{Client, Time};
use baton_protocol::*;
use serde::Serialize;

use super::{CouncilRow, agency_name};

#[derive(Serialize)]
pub struct ClockView {
    /// [`Phase::name`].
    state: &'static str,
    #[serde(skip)]
    phase: Phase,
    /// The newest tick that is due.
    tick: Tick,
    exercise_s: f64,
    speed: f64,
    /// When a clock that stands still will move, if that has been agreed.
    runs_from: Option<String>,
    /// The last tick before the next pause, or else the tick after which nothing is due; and when it is
    /// or was due.
    last_tick: Option<Tick>,
    stops_at: Option<String>,
    /// What is planned for after that pause.
    later_runs: Vec<Run>,
    planned_speeds: Vec<PlannedSpeed>,
    /// The schedule's number. Number 0 is the world file's own, and has no signers.
    schedule: u64,
    pub signers: Vec<String>,
    /// The ticks that fell due at once, because the council decided the last change after its time.
    caught_up_ticks: u32,
    /// Whether the agencies have ordered that it resume by itself after an outage.
    auto_resume: bool,
    /// Whether that will end the present one.
    #[serde(skip)]
    will_resume: bool,
    /// No command can change the clock, so none is advised.
    #[serde(skip)]
    lacks_council: bool,
}

/// From a resume or step to the pause after it, if there is one.
#[derive(Serialize)]
struct Run {
    runs_from: String,
    speed: f64,
    last_tick: Option<Tick>,
    stops_at: Option<String>,
}

impl Run {
    fn after(schedule: &Schedule, pause: Option<Tick>) -> Option<Self> {
        let pause = pause?;
        let span = schedule.spans().iter().find(|span| span.last > pause)?;
        let last_tick = schedule.next_pause(pause);
        Some(Self {
            runs_from: utc(span.from_us),
            speed: schedule.speed_at(pause.next()).as_f64(),
            last_tick,
            stops_at: last_tick.and_then(|last| schedule.due(last)).map(utc),
        })
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "it runs again from {}, at {}x", self.runs_from, self.speed)?;
        let Some((last, at)) = self.last_tick.zip(self.stops_at.as_ref()) else { return Ok(()) };
        write!(f, "\nit pauses again at tick {last}, at {at}")
    }
}

#[derive(Serialize)]
pub struct PlannedSpeed {
    speed: f64,
    at: String,
}

impl From<SpeedChange> for PlannedSpeed {
    fn from(change: SpeedChange) -> Self {
        Self { speed: change.speed.as_f64(), at: utc(change.from_us) }
    }
}

impl fmt::Display for PlannedSpeed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}x at {}", self.speed, self.at)
    }
}

impl ClockView {
    pub fn of(client: &Client, time: Time) -> Self {
        let (world, clock) = (client.world(), client.clock());
        Self::new(world, clock.entry(world), clock.interrupted_at, time.unix_us)
    }

    /// `stop` is where the clock is interrupted.
    pub fn new(world: &World, entry: &ClockEntry, stop: Option<Tick>, unix_us: i64) -> Self {
        let schedule = entry.schedule.stopped_at(stop.unwrap_or(Tick::NEVER));
        let phase = stop.map_or(schedule.phase_at(unix_us), |_| Phase::Interrupted);
        let tick = schedule.tick_at(unix_us);
        let last_tick = schedule.next_pause(tick).or(schedule.last_tick());
        let run_after = |pause| Run::after(&schedule, pause);
        let signers = entry.signers.iter().copied();
        Self {
            state: phase.name(),
            phase,
            tick,
            exercise_s: f64::from(tick.0) / f64::from(world.tick_hz()),
            speed: schedule.next_speed(unix_us).as_f64(),
            runs_from: entry.runs_from_us(phase, unix_us).map(utc),
            last_tick,
            stops_at: last_tick.and_then(|last| schedule.due(last)).map(utc),
            later_runs: iter::successors(run_after(last_tick), |it| run_after(it.last_tick))
                .collect(),
            planned_speeds: schedule.planned_speeds(unix_us).map(Into::into).collect(),
            schedule: schedule.number(),
            signers: signers.map(|agency| agency_name(world, agency)).collect(),
            caught_up_ticks: 0,
            auto_resume: entry.annex.standing_order.is_some(),
            will_resume: entry.will_resume(),
            lacks_council: false,
        }
    }

    pub fn with_council(self, council: &CouncilRow) -> Self {
        Self { lacks_council: !council.quorum, caught_up_ticks: council.caught_up_ticks(), ..self }
    }
}

/// Such as `2027-03-01T09:00:00Z`.
pub fn utc(unix_us: i64) -> String {
    // RFC 3339 ends with the year 9999, and a schedule need not.
    const LAST_US: i64 = 253_402_300_799_000_000;
    let time = UNIX_EPOCH + Duration::from_micros(unix_us.clamp(0, LAST_US) as u64);
    humantime::format_rfc3339_seconds(time).to_string()
}

impl fmt::Display for ClockView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { phase, tick, last_tick, stops_at, .. } = self;
        let seconds = self.exercise_s as u64;
        let (hours, minutes) = (seconds / 3_600, seconds / 60 % 60);
        write!(
            f,
            "the world is {phase}, at tick {tick} ({hours}:{minutes:02}:{:02})",
            seconds % 60
        )?;
        if self.caught_up_ticks > 0 {
            let ticks = self.caught_up_ticks;
            write!(f, "\nthe last change was decided late: {ticks} ticks were caught up")?;
        }
        if let Some(from) = &self.runs_from {
            match phase {
                Phase::Interrupted => write!(f, "\nit runs from {from}, and catches up")?,
                _ => write!(f, "\nit runs from {from}, at {}x", self.speed)?,
            }
        }
        match (self.auto_resume, self.will_resume) {
            (true, true) => write!(f, "\nit will soon resume by itself")?,
            (true, false) => {
                write!(f, "\nafter an outage it resumes by itself, unless a pause is planned")?
            }
            (false, _) => {}
        }
        self.planned_speeds.iter().try_for_each(|it| write!(f, "\nits speed changes to {it}"))?;
        match (phase, last_tick.zip(stops_at.as_ref())) {
            (Phase::NotStarted { starts_us: None } | Phase::Interrupted, _)
                if self.lacks_council =>
            {
                write!(f, "\nit stands still at least until the control plane is back")
            }
            (_, Some((last, at))) if last > *tick => {
                write!(f, "\nit pauses at tick {last}, at {at}")?;
                self.later_runs.iter().try_for_each(|run| write!(f, "\n{run}"))
            }
            (Phase::NotStarted { starts_us: None }, _) => {
                write!(f, "\n`baton clock start` starts it")
            }
            (Phase::Interrupted, _) => write!(
                f,
                "\n`baton clock resume` goes on from there; `baton clock catch-up` plays the missed time"
            ),
            _ => Ok(()),
        }
    }
}
