//! The XML of each event.

use std::{fmt::Display, ops::Range};

use baton_client::Time;
use baton_protocol::{AgencyId, Phase, Point, Rect, Schedule, Tick, World};
use baton_setup::{ExerciseTime, Projection, wall_time};
use quick_xml::escape::escape;

use super::symbols::cot_type;
use crate::{api, beat::played_us};

pub const STALE_US: i64 = 10_000_000;
/// What every event's `uid` begins with, by which a bridge knows one that comes back.
pub const UID_PREFIX: &str = "baton.";
/// Some servers drop `opex` from what they pass on, so the remarks say it too.
pub const EXERCISE: &str = "EXERCISE.";
const UNKNOWN: f64 = 9_999_999.0;

pub fn entity(
    world: &World,
    schedule: &Schedule,
    (entity, is_stale): (&api::Entity, bool),
    commander: AgencyId,
    now: Time,
) -> String {
    let api::Entity { id, region, lat, lon, vx_mps, vy_mps, .. } = entity;
    let kind = || entity.kind().as_str_name().trim_start_matches("KIND_").to_lowercase();
    let tick = Tick(entity.tick);
    // TAK goes by the wall clock. While the world stands still its newest tick is still the truth,
    // so markers must not expire. In a pause the servers may be off.
    let is_at_the_pause = matches!(now.phase, Phase::Paused { .. }) && tick >= now.tick;
    let stands = is_at_the_pause || !now.phase.is_running() && !is_stale;
    let began_us = played_us(schedule, world.tick_hz(), tick).start;
    let start_us = if stands { now.unix_us } else { began_us.min(now.unix_us) };
    let callsign = escape(entity.name.clone().unwrap_or_else(|| format!("{} {id}", kind())));
    let facing = entity.heading_deg.filter(|_| [*vx_mps, *vy_mps] == [0.0; 2]);
    // Rounded first, since a course must be under 360.
    let course = (facing.unwrap_or(vx_mps.atan2(*vy_mps).to_degrees()) * 10.0).round() as i32;
    let course = f64::from(course.rem_euclid(3_600)) / 10.0;
    let pace = schedule.speed_at(tick.next()).as_f64();
    let speed = if stands { 0.0 } else { vx_mps.hypot(*vy_mps) * pace };

    let mut remarks = format!(
        "{EXERCISE} Commanded by {}. Owned by region {region}.",
        escape(api::outgoing::agency_name(world, commander))
    );
    remarks += &escape(label_in_words(entity));
    if let Some(to) = entity.to {
        let state = entity.state().as_str_name().trim_start_matches("STATE_").to_lowercase();
        remarks += &format!(" At the border with region {to}: {state}.");
    }
    let mut uid = uid(world, id);
    if entity.state() == api::State::SetAside {
        uid += &format!(".set-aside.{region}");
        remarks += " Set aside: another entity has its id.";
    }
    remarks += &format!(" Exercise time {}, {}.", ExerciseTime::of(world, tick), now.phase);
    if is_stale {
        remarks += " STALE: its region is not being heard from.";
    }
    let detail = format!(
        "<contact callsign=\"{callsign}\"/><track course=\"{course:.1}\" speed=\"{speed:.2}\"/>\
         <remarks>{remarks}</remarks>"
    );
    event(&uid, cot_type(entity), briefly(start_us), ([*lon, *lat], entity.altitude_m), &detail)
}

fn label_in_words(entity: &api::Entity) -> String {
    let mut words = String::from_iter(entity.r#type.iter().map(|it| format!(" Type: {it}.")));
    if entity.priority() != api::Priority::Normal {
        let priority = entity.priority().as_str_name().trim_start_matches("PRIORITY_");
        words += &format!(" Priority: {}.", priority.to_lowercase());
    }
    if !entity.tags.is_empty() {
        words += &format!(" Tags: {}.", entity.tags.join(", "));
    }
    words
}

/// A marker in the middle of the area, which says that the round is only a sample.
pub fn sample_notice(
    world: &World,
    area: Rect,
    (shown, passed): (usize, usize),
    now_us: i64,
) -> String {
    let middle = |min: i32, max: i32| min.midpoint(max);
    let at = Point { x: middle(area.min.x, area.max.x), y: middle(area.min.y, area.max.y) };
    let detail = format!(
        "<contact callsign=\"ONLY {shown} OF {passed} SHOWN\"/><remarks>{EXERCISE} This feed is a \
         sample. Higher priorities come first. Give it a narrower filter or a higher limit.\
         </remarks>"
    );
    let at = Projection::new(world.origin()).lon_lat(at);
    event(&uid(world, "sample"), "b-m-p-s-m", briefly(now_us), (at, None), &detail)
}

/// The answer to a ping. TAK draws nothing for it.
pub fn pong(world: &World, now_us: i64) -> String {
    event(&uid(world, "pong"), "t-x-c-t-r", briefly(now_us), ([0.0, 0.0], None), "")
}

pub fn ping(world: &World, now_us: i64) -> String {
    event(&uid(world, "ping"), "t-x-c-t", briefly(now_us), ([0.0, 0.0], None), "")
}

pub fn uid(world: &World, name: impl Display) -> String {
    format!("{UID_PREFIX}{:.8}.{name}", world.id())
}

fn briefly(start_us: i64) -> Range<i64> {
    start_us..start_us + STALE_US
}

pub fn event(
    uid: &str,
    cot_type: &str,
    valid_us: Range<i64>,
    ([lon, lat], altitude_m): ([f64; 2], Option<f64>),
    detail: &str,
) -> String {
    let hae = altitude_m.unwrap_or(UNKNOWN);
    let (start, stale) = (wall_time(valid_us.start), wall_time(valid_us.end));
    // how="m-s" is "simulated", and opex="e" is "exercise".
    format!(
        "<event version=\"2.0\" uid=\"{uid}\" type=\"{cot_type}\" how=\"m-s\" opex=\"e\" \
         time=\"{start}\" start=\"{start}\" stale=\"{stale}\">\
         <point lat=\"{lat:.7}\" lon=\"{lon:.7}\" hae=\"{hae:.1}\" ce=\"1.0\" le=\"{UNKNOWN:.1}\"/>\
         <detail>{detail}</detail></event>"
    )
}
