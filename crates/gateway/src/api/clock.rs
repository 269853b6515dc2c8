//! The exercise's clock, as callers are told of it.

use baton_client::Client;
use baton_protocol::{Phase, Schedule, Tick};

use crate::api;

/// The clock at a moment when this tick is the newest that is due.
pub fn describe(client: &Client, tick: Tick, phase: Phase) -> api::Clock {
    let (edition, schedule) = (client.world().edition(), client.schedule());
    let clock = client.clock();
    let signers = clock.entry(client.world()).signers.iter().copied();
    let runs_from_us = clock.entry(client.world()).runs_from_us(phase, client.time().unix_us);
    let word = match phase {
        Phase::NotStarted { .. } => api::Phase::NotStarted,
        Phase::Running { .. } => api::Phase::Running,
        Phase::Paused { .. } => api::Phase::Paused,
        Phase::Interrupted => api::Phase::Interrupted,
    };
    api::Clock {
        phase: word.into(),
        speed: schedule.next_speed(client.time().unix_us).as_f64(),
        runs_from_unix_ms: runs_from_us.map(in_ms),
        pauses_at_unix_ms: schedule.next_pause(tick).and_then(|last| schedule.due(last)).map(in_ms),
        signers: signers.map(|agency| edition.agency(agency).name.clone()).collect(),
        speed_changes_at_unix_ms: next_speed_us(&schedule, tick).map(in_ms),
    }
}

fn next_speed_us(schedule: &Schedule, tick: Tick) -> Option<i64> {
    let speed = schedule.speed_at(tick.next());
    let mut later = schedule.spans().iter().filter(|span| span.last > tick && !span.is_leap());
    later.find(|span| span.speed != speed).map(|span| span.from_us)
}

pub fn in_ms(unix_us: i64) -> u64 {
    (unix_us / 1_000) as u64
}
