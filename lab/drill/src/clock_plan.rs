//! A scenario's `[[clock]]` as schedules, and the two kinds of time that it sets apart. Faults and
//! the clock keep wall time. Crowds, closures and commands keep the world's, which stops in a pause.

use std::{ops::Range, time::Duration};

use baton_protocol::*;

use crate::{
    measure::Window,
    scenario::{Harm, Scenario, Who},
};

/// Each motion is signed this long before it takes effect.
const LEAD_US: i64 = 2_000_000;

pub struct ClockPlan {
    /// Each motion, in order, with the Unix time at which to submit it.
    pub changes: Vec<(i64, ClockMotion)>,
    /// What they all lead to, which says when every tick of the run is due.
    pub schedule: Schedule,
    /// Of each `[[clock]]`, in the file's order.
    pub windows: Vec<Window>,
    tick_hz: u32,
    end_us: i64,
}

impl ClockPlan {
    /// The scenario must have been checked, and the world must name its start.
    pub fn new(scenario: &Scenario, world: &World) -> Self {
        let mut schedule = Schedule::clone(world.first_schedule());
        let start_us = schedule.due_us(Tick(0));
        let window = |span: Range<Duration>| {
            let [start_us, end_us] =
                [span.start, span.end].map(|it| start_us + it.as_micros() as i64);
            Window { start_us, end_us }
        };
        let windows = Vec::from_iter(
            scenario.clock.iter().map(|it| window(scenario.span(it.at_s, it.for_s))),
        );
        // Where one entry ends as another starts, the start comes last, and so stands.
        let ends = windows.iter().map(|it| (it.end_us, Some(Speed::REAL)));
        let starts = windows
            .iter()
            .zip(&scenario.clock)
            .map(|(it, entry)| (it.start_us, Speed::times(entry.speed)));
        let mut changes = Vec::new();
        for (at_us, speed) in std::collections::BTreeMap::from_iter(ends.chain(starts)) {
            let change = match (speed, schedule.phase_at(at_us)) {
                (None, Phase::Running { .. }) => ClockChange::Pause,
                (None, _) => continue,
                (Some(speed), Phase::Running { .. }) => ClockChange::Speed(speed),
                (Some(speed), Phase::NotStarted { .. }) => ClockChange::Start(speed),
                (speed, _) => ClockChange::Resume(speed),
            };
            schedule = schedule.changed(change, at_us).expect("the change suits the phase");
            changes.push((
                at_us - LEAD_US,
                ClockMotion { number: schedule.number(), change, at_us, follows_outage: false },
            ));
        }
        // The council can decide nothing while all are down, so it goes before that.
        let stops_all = |it: &&crate::scenario::Fault| {
            it.who == Who::All && (it.harm.ends_process() || it.harm == Harm::Pause)
        };
        let outages = scenario
            .faults
            .iter()
            .filter(stops_all)
            .map(|it| window(scenario.span(it.at_s, it.for_s)));
        let mut outages = Vec::from_iter(outages);
        outages.sort_by_key(|outage| std::cmp::Reverse(outage.start_us));
        for (submit_us, _) in &mut changes {
            for outage in &outages {
                if (outage.start_us - LEAD_US / 2..outage.end_us + LEAD_US / 2).contains(submit_us)
                {
                    *submit_us = outage.start_us - LEAD_US / 2;
                }
            }
        }
        let end_us = window(scenario.timed()).end_us;
        Self { changes, schedule, windows, tick_hz: world.tick_hz(), end_us }
    }

    /// The world's time at a Unix time. `None` before the start.
    pub fn world_time(&self, unix_us: i64) -> Option<Duration> {
        let (began, span) = self.spans().take_while(|(_, span)| span.from_us <= unix_us).last()?;
        let run_us = (unix_us - span.from_us) as u64 * u64::from(span.speed.hundredths()) / 100;
        Some((began + Duration::from_micros(run_us)).min(self.time_of(span.last)))
    }

    /// The Unix time at which the world's time first reaches this.
    pub fn unix_us(&self, world_time: Duration) -> i64 {
        let holding = self.spans().find(|(_, span)| world_time <= self.time_of(span.last));
        holding.map_or(NEVER_US, |(began, span)| {
            let run_us = (world_time - began).as_micros() * 100;
            span.from_us + run_us.div_ceil(span.speed.hundredths().into()) as i64
        })
    }

    /// When something that keeps the world's time starts and ends. It ends with the run at the latest.
    pub fn world_span(
        &self,
        scenario: &Scenario,
        at_s: f64,
        for_s: Option<f64>,
    ) -> Range<Duration> {
        let last = self.world_time(self.end_us).unwrap_or_default();
        let end = for_s.map_or(last, |for_s| scenario.elapsed(at_s + for_s).min(last));
        scenario.elapsed(at_s).min(end)..end
    }

    /// Each span, with the world's time at its start.
    fn spans(&self) -> impl Iterator<Item = (Duration, &Span)> {
        let spans = self.schedule.spans();
        let befores = [Tick(0)].into_iter().chain(spans.iter().map(|span| span.last));
        befores.map(|tick| self.time_of(tick)).zip(spans)
    }

    fn time_of(&self, tick: Tick) -> Duration {
        Duration::from_secs(tick.0.into()) / self.tick_hz
    }
}
