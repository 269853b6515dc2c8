//! How soon position reports were certified, and how far the world was from the outside simulators.

use baton_protocol::{EntityId, Event, Motion, Point, RegionId, Tick, World};
use rustc_hash::FxHashMap;

use super::PackedRows;
use crate::{
    Stage,
    report::{FeedReport, Latency, ReportCounts},
    traffic::{Member, Outside},
};

/// About this many of all fed entities are followed through every tick.
const SAMPLE: u32 = 2_000;

/// From tick `from` on, the entity is in this region on this motion, and goes no further after `stops`.
struct Leg {
    from: Tick,
    region: RegionId,
    motion: Motion,
    stops: Tick,
}

#[derive(Default)]
struct Life {
    member: Option<Member>,
    /// Whether it is known to be outside the sample, or not to be fed at all.
    is_unsampled: bool,
    /// The tick of each report that was applied, and when a client held its block.
    reports: PackedRows<2>,
    legs: Vec<Leg>,
}

#[derive(Default)]
pub struct FeedLedger {
    /// One member in this many is in the sample. It is zero if there is no feed.
    sample_step: u32,
    /// By region, how many ids the genesis took. No fed entity has one of those.
    founders: Vec<u32>,
    lives: FxHashMap<EntityId, Life>,
}

impl FeedLedger {
    pub fn new(stage: &Stage) -> Self {
        let crowds = stage.scenario.crowds.iter().filter(|it| stage.scenario.is_fed(&it.name));
        let sample_step = crowds.map(|crowd| crowd.count).sum::<u32>().div_ceil(SAMPLE);
        let regions = stage.world.region_ids().filter(|_| sample_step > 0);
        let founders = regions.map(|it| stage.census.head_count(it)).collect();
        Self { sample_step, founders, ..Self::default() }
    }

    pub fn enter(&mut self, region: RegionId, ticks: &[(Tick, Vec<Event>)], held_us: i64) {
        for (tick, events) in if self.sample_step > 0 { ticks } else { &[] } {
            // No life is in the cache. In a loop of their own, many are fetched at once.
            for event in events {
                if let Event::Reported(it) = event {
                    self.lives.get(&it.id).inspect(|life| life.reports.warm());
                }
            }
            events.iter().for_each(|event| self.note(region, *tick, event, held_us));
        }
    }

    fn note(&mut self, region: RegionId, from: Tick, event: &Event, held_us: i64) {
        let (id, motion, stops) = match *event {
            Event::Reported(it) => (it.id, it.motion, if it.waits { from } else { Tick::NEVER }),
            Event::Moved { id, motion } => (id, motion, Tick::NEVER),
            Event::Waiting { id, motion, .. } => (id, motion, motion.since),
            Event::Released { id, motion, reached, .. } => (id, motion, reached),
            Event::Spawned(ref it) | Event::Arrived { entity: ref it, .. } => {
                (it.id, it.motion, Tick::NEVER)
            }
            _ => return,
        };
        if id.birth().and_then(|it| self.founders.get(it.index())) > Some(&id.serial()) {
            return;
        }
        // Another region's block may come before the one that has its birth.
        let life = self.lives.entry(id).or_default();
        match event {
            Event::Spawned(it) => {
                life.member = it.extras.key.as_ref().and_then(Member::with_key);
                life.is_unsampled =
                    life.member.is_none_or(|it| !it.number.is_multiple_of(self.sample_step));
            }
            Event::Reported(it) => life.reports.push([it.fix.tick.0.into(), held_us]),
            _ => {}
        }
        if !life.is_unsampled {
            life.legs.push(Leg { from, region, motion, stops });
        }
    }

    pub fn report(self, stage: &Stage, counts: ReportCounts, closed_us: i64) -> FeedReport {
        let lives = self.lives.into_values().filter_map(|it| Some((it.member?, it.in_order())));
        let (lives, unborn) = (FxHashMap::from_iter(lives), Life::default());
        let life = |member| lives.get(&member).unwrap_or(&unborn);
        let (schedule, timed) = (&stage.clock.schedule, stage.timed());
        let ticks = schedule.tick_at(timed.start_us).0 + 1..=schedule.tick_at(timed.end_us).0;
        let outside = |member: Member| Outside::new(stage, member.feed);
        let feeds =
            Vec::from_iter((0..stage.scenario.feeds.len()).map(|it| Outside::new(stage, it)));
        let waits_us = |member: Member| {
            let (outside, alone) = (outside(member), [member]);
            let due = outside.timetable(&alone).map(|(tick, _)| tick);
            let due = due.filter(|tick| timed.holds(schedule.due_us(*tick)));
            let has_tolerance = stage.scenario.feeds[member.feed].tolerance_m != 0.0;
            let wait_us = |(tick, (certified, held_us))| {
                // With a tolerance, blocks cannot tell a report that was left out from one that was superseded.
                (certified == tick || !has_tolerance)
                    .then(|| schedule.wait_us(schedule.due_us(tick), held_us))
            };
            Vec::from_iter(life(member).answers(due, closed_us).filter_map(wait_us))
        };
        let errors_mm = |member| {
            let (mut mover, life) = (outside(member).mover(member), life(member));
            let ticks = ticks.clone().map(Tick);
            ticks.map(move |tick| life.error_mm(mover.at(tick).at, tick, &stage.world))
        };
        let sample =
            feeds.iter().flat_map(|it| it.members().step_by(self.sample_step.max(1) as usize));
        let per_s = counts.applied as f64 * 1e6 / (timed.end_us - timed.start_us) as f64;
        FeedReport {
            reports: ReportCounts { per_s, ..counts },
            report_ms: Latency::from_iter(
                feeds.iter().flat_map(Outside::members).flat_map(waits_us),
            ),
            position_error_m: Latency::from_iter(sample.flat_map(errors_mm)),
        }
    }
}

impl Life {
    fn in_order(mut self) -> Self {
        self.legs.sort_by_key(|leg| leg.from);
        self
    }

    /// Each of these ticks, with the first applied report that is from it or later, and when that was held.
    fn answers(
        &self,
        due: impl Iterator<Item = Tick>,
        closed_us: i64,
    ) -> impl Iterator<Item = (Tick, (Tick, i64))> {
        let reports = self.reports.iter().map(|[tick, held_us]| (Tick(tick as u32), held_us));
        let mut reports = Vec::from_iter(reports);
        reports.sort_unstable();
        due.map(move |tick| {
            let first = reports.get(reports.partition_point(|(of, _)| *of < tick));
            (tick, first.copied().unwrap_or((Tick::NEVER, closed_us)))
        })
    }

    /// An entity that the world lacks is as far off as can be.
    fn error_mm(&self, truth: Point, tick: Tick, world: &World) -> i64 {
        let begun = &self.legs[..self.legs.partition_point(|leg| leg.from <= tick)];
        begun.last().map_or(i64::MAX, |Leg { region, motion, stops, .. }| {
            let at = world
                .region(*region)
                .bounds
                .clamp(motion.position(tick.min(*stops), world.tick_hz()));
            f64::from(at.x - truth.x).hypot(f64::from(at.y - truth.y)).round() as i64
        })
    }
}
