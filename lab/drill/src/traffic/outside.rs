//! A feed's outside simulator: where each member truly is, and when it reports. All follows from the
//! seed, so the measuring can work it out again.

use baton_protocol::{
    AgencyId, Entity, EntityId, EntityKey, Fix, Point, PositionReport, Rect, RegionId, Tick,
    Velocity,
};
use baton_region::{Rules, StandardRules};

use crate::{
    Stage,
    population::{founder, newcomer},
    seed::Purpose,
};

/// One member of a fed crowd.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    pub feed: usize,
    pub number: u32,
}

impl Member {
    pub fn key(self) -> EntityKey {
        format!("{}/{}", self.feed, self.number).parse().expect("two numbers are short")
    }

    pub fn with_key(key: &EntityKey) -> Option<Self> {
        let (feed, number) = key.split_once('/')?;
        Some(Self { feed: feed.parse().ok()?, number: number.parse().ok()? })
    }
}

pub struct Outside<'a> {
    stage: &'a Stage,
    feed: usize,
    crowd: usize,
}

impl<'a> Outside<'a> {
    pub fn new(stage: &'a Stage, feed: usize) -> Self {
        let crowd = stage.scenario.crowd_named(&stage.scenario.feeds[feed].crowd);
        Self { stage, feed, crowd: crowd.expect("the scenario has been checked") }
    }

    fn count(&self) -> u32 {
        self.stage.scenario.crowds[self.crowd].count
    }

    pub fn members(&self) -> impl ExactSizeIterator<Item = Member> {
        (0..self.count()).map(|number| Member { feed: self.feed, number })
    }

    /// Those that start in these regions, which must be in rising order. So are the members.
    pub fn members_from(&self, homes: &[RegionId]) -> impl Iterator<Item = Member> {
        let numbers =
            homes.iter().flat_map(|home| self.stage.census.starting_in(self.crowd, *home));
        numbers.map(|number| Member { feed: self.feed, number })
    }

    /// Every report of these members, in order: its tick, and its member's place in the list. They must
    /// be in rising order.
    pub fn timetable(&self, members: &[Member]) -> impl Iterator<Item = (Tick, usize)> {
        let (scenario, count) = (&self.stage.scenario, self.count());
        let (feed, last) = (&scenario.feeds[self.feed], scenario.tick_at(scenario.duration_s));
        let period = feed.every_s * f64::from(scenario.world.tick_hz);
        let rounds = (0..if members.is_empty() { 0 } else { u32::MAX }).flat_map(move |round| {
            members.iter().enumerate().map(move |(place, member)| {
                let phase =
                    if feed.together { 0.0 } else { f64::from(member.number) / f64::from(count) };
                (Tick(((f64::from(round) + phase) * period).round() as u32).next(), place)
            })
        });
        rounds.take_while(move |(tick, _)| *tick <= last)
    }

    pub fn mover(&self, Member { number, .. }: Member) -> Mover {
        let Stage { scenario, map, census, .. } = self.stage;
        let (table, unique) = (&scenario.crowds[self.crowd], self.crowd << 32 | number as usize);
        let mut rng = Purpose::Feed.rng(scenario.seed, unique);
        let spawn = newcomer(table, census.home(self.crowd, number), scenario, map, &mut rng);
        let agency = census.agency(self.crowd, number);
        let entity = founder(spawn, EntityId(unique as u64), agency, table, scenario);
        Mover { entity, world: map.bounds(), tick_hz: scenario.world.tick_hz }
    }

    /// Whose client sends the reports.
    pub fn host(&self) -> AgencyId {
        self.stage.peaceful_agency(self.stage.census.agency(self.crowd, 0).index())
    }
}

/// It follows its plan on an endless plane, which is folded into the world. So the edges turn it back.
pub struct Mover {
    pub entity: Entity,
    world: Rect,
    tick_hz: u32,
}

impl Mover {
    /// Ticks must not go back.
    pub fn at(&mut self, tick: Tick) -> PositionReport {
        while let turn = self.entity.motion.until
            && turn <= tick
        {
            let at = self.entity.motion.position(turn, self.tick_hz);
            self.entity.motion = StandardRules.next_motion(&self.entity, at, turn, self.tick_hz);
            self.entity.motion.until = self.entity.motion.until.max(turn.next());
        }
        let (motion, Rect { min, max }) = (self.entity.motion, self.world);
        let velocity = if tick < motion.since { Velocity::default() } else { motion.velocity };
        let at = motion.position(tick, self.tick_hz);
        let ((x, east), (y, north)) =
            (fold(at.x, velocity.x, min.x, max.x), fold(at.y, velocity.y, min.y, max.y));
        PositionReport {
            at: Point { x, y },
            velocity: Velocity { x: east, y: north },
            fix: Fix::at(tick),
        }
    }
}

fn fold(at: i32, speed: i32, min: i32, max: i32) -> (i32, i32) {
    let width = i64::from(max) - i64::from(min);
    match (i64::from(at) - i64::from(min)).rem_euclid(2 * width) {
        along if along < width => (min + along as i32, speed),
        along => (max - 1 - (along - width) as i32, -speed),
    }
}
