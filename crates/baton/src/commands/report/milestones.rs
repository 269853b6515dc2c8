//! The report's timeline: what the clock did, what was closed or drawn, and what came of it.

use std::time::Duration;

use baton_audit::{Gap, Schedules, Span};
use baton_protocol::{Speed, Tick, World};
use serde::Serialize;

use super::{census::Area, order_book::Orders};

/// Two stretches at different speeds may miss each other by a tick.
const PAUSE_US_MIN: i64 = 1_000_000;

#[derive(Serialize)]
pub struct Milestone {
    pub tick: Tick,
    pub words: String,
}

pub fn milestones(
    world: &World,
    ticks: Span,
    schedules: &Schedules,
    gaps: &[Gap],
    orders: &Orders,
    areas: &[Area],
) -> Vec<Milestone> {
    let mut all = vec![(ticks.start, "The recording begins".to_owned())];
    all.extend(of_the_clock(world, schedules));
    for gap in gaps {
        all.push((gap.after, "A gap in the recording begins".into()));
        all.push((gap.until, "The gap ends".into()));
    }
    all.extend(orders.milestones.iter().cloned());
    for area in areas.iter().filter(|it| it.is_zone() || it.is_shelter()) {
        all.extend(
            area.redrawn_by.iter().map(|it| (*it, format!("{} has a new outline", area.name))),
        );
        all.extend(of_an_area(area));
    }
    all.push((ticks.end, "The recording ends".into()));
    all.retain(|(tick, _)| ticks.has(*tick));
    all.sort_by_key(|(tick, _)| *tick);
    all.into_iter().map(|(tick, words)| Milestone { tick, words }).collect()
}

fn of_the_clock(world: &World, schedules: &Schedules) -> Vec<(Tick, String)> {
    let (mut told, mut speed, stretches) = (Vec::new(), Speed::REAL, schedules.stretches());
    for &(tick, span) in stretches.iter().filter(|(_, span)| !span.is_leap()) {
        let paused_us = schedules.due(tick).map_or(0, |due_us| span.from_us - due_us);
        if tick == world.first_tick() {
            told.push((tick, "The clock starts".into()));
        } else if paused_us >= PAUSE_US_MIN {
            let pause =
                humantime::format_duration(Duration::from_secs(paused_us as u64 / 1_000_000));
            told.push((tick, format!("The clock stands still for {pause}")));
        }
        if span.speed != speed {
            speed = span.speed;
            told.push((tick, format!("The clock runs at {speed} real time")));
        }
    }
    told.extend(stretches.last().map(|(_, span)| (span.last, "The clock stops".into())));
    told
}

fn of_an_area(area: &Area) -> Option<(Tick, String)> {
    if area.is_zone() {
        return Some((area.empty_by()?, format!("{} has no people left", area.name)));
    }
    let mut counts = area.all_counts();
    counts.next().filter(|first| area.is_shelter() && first.people_arrived() == 0)?;
    let reached = counts.find(|it| it.people_arrived() > 0)?;
    Some((reached.tick, format!("The first people are at {}", area.name)))
}
