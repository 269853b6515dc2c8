//! What a caller says of its keys, and what it is told.

use std::{sync::Arc, time::Duration};

use baton_protocol::{
    ATTRIBUTE_BYTES_MAX, Attributes, BINDING_AGE_TICKS_MAX, CommandId, EntityId, EntityKey, Kind,
    Label, Plan, Point, PositionReport, REPORT_AHEAD_SECONDS, Rejection, Schedule, Spawn, Tick,
    World, encoded_len,
};

use super::tuning::BULLETIN_BYTES_FULL;
use crate::{Caller, Error, Failure, Receipt, tuning::UNCERTAINTY_MAX};

/// One row of a batch: what its agency now says of one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRow {
    pub key: EntityKey,
    pub statement: Statement,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Statement {
    /// If the key has no entity it gets one, of this kind and with these attributes and this label.
    Position { report: PositionReport, kind: Kind, attributes: Attributes, label: Label },
    /// The key has no entity from this tick on. It beats a report from the same tick.
    Removal(Tick),
    /// Gives the key this entity, unless it has one.
    Spawn(Box<Spawn>),
}

/// What goes for all the rows of a batch. See [`Session::report`](crate::Session::report).
#[derive(Clone, Debug)]
pub struct Terms {
    pub tolerance_mm: u32,
    pub timeout: Duration,
    /// The tick that was due when the rows were handed in. A removal from then on is no repeat of an
    /// old one, and takes whatever entity its key has.
    pub called: Tick,
    /// They came with no ticks, and were given that one. Such a report beats a retirement in it.
    pub are_undated: bool,
    /// The one that `called` goes by. After an outage the same ticks come round again.
    pub schedule: Arc<Schedule>,
    /// No row takes effect before the one tick, or after the other.
    pub first_tick: Tick,
    pub last_tick: Tick,
    pub caller: Caller,
}

impl Terms {
    /// For rows that have ticks of their own, with no tolerance, no first or last tick and no guard.
    pub fn new(called: Tick, schedule: Arc<Schedule>, timeout: Duration) -> Self {
        let (first_tick, last_tick) = (Tick(0), Tick::NEVER);
        Self {
            tolerance_mm: 0,
            timeout,
            called,
            are_undated: false,
            schedule,
            first_tick,
            last_tick,
            caller: Caller::Bare,
        }
    }
}

/// Orders the positions and removals of one key, from the oldest to the newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub tick: Tick,
    pub is_removal: bool,
}

impl Statement {
    /// A spawn has none, since nothing supersedes it.
    pub(super) fn rank(&self) -> Option<Rank> {
        match *self {
            Self::Position { report, .. } => {
                Some(Rank { tick: report.fix.tick, is_removal: false })
            }
            Self::Removal(tick) => Some(Rank { tick, is_removal: true }),
            Self::Spawn(_) => None,
        }
    }

    pub(super) fn report(&self) -> Option<PositionReport> {
        if let Self::Position { report, .. } = *self { Some(report) } else { None }
    }

    /// Says the same as of this tick, if that is later. An entity goes on at its velocity meanwhile.
    pub(super) fn postpone(&mut self, to: Tick, world: &World) {
        match self {
            Self::Position { report, .. } if report.fix.tick < to => {
                (report.at, report.fix.tick) = (report.motion_from(to, world).from, to);
            }
            Self::Removal(tick) => *tick = to.max(*tick),
            Self::Position { .. } | Self::Spawn(_) => {}
        }
    }

    /// Where a key with no entity would get one.
    pub(super) fn birthplace(&self) -> Option<Point> {
        match self {
            Self::Position { report, .. } => Some(report.at),
            Self::Removal(_) => None,
            Self::Spawn(spawn) => Some(spawn.at),
        }
    }

    /// The entity that a key with none would get, and its first report.
    pub(super) fn birth(&self) -> Option<(Spawn, Option<PositionReport>)> {
        match self.clone() {
            Self::Position { report, kind, attributes, label } => Some((
                Spawn { kind, at: report.at, speed: 0, plan: Plan::Stop, attributes, label },
                Some(report),
            )),
            Self::Removal(_) => None,
            Self::Spawn(spawn) => Some((*spawn, None)),
        }
    }

    /// A bad statement must not get so far as to supersede a good one. Nor may one that is so old that
    /// the key could have been removed since, and that forgotten.
    pub(super) fn check(
        &self,
        world: &World,
        now: Tick,
        is_undated: bool,
    ) -> Result<(), RowFailure> {
        let is_sound = match self {
            Self::Position { report, attributes, .. } => {
                report.is_in_range(world.bounds()) && attributes.len() <= ATTRIBUTE_BYTES_MAX
            }
            Self::Removal(_) => true,
            Self::Spawn(spawn) => {
                world.bounds().contains(spawn.at) && encoded_len(spawn) <= BULLETIN_BYTES_FULL
            }
        };
        is_sound.then_some(()).ok_or(RowFailure::Rejected(Rejection::Malformed))?;
        match self.rank().map(|it| it.tick) {
            Some(tick) if now.since(tick) > BINDING_AGE_TICKS_MAX => {
                Err(RowFailure::Rejected(Rejection::Expired))
            }
            Some(tick) if tick > horizon(world, now, is_undated) => Err(RowFailure::Early { now }),
            _ => Ok(()),
        }
    }
}

/// The latest tick that a statement may be from. One that came with no tick has been given the latest that
/// could be due, which is as far ahead as the time is uncertain.
pub(super) fn horizon(world: &World, now: Tick, is_undated: bool) -> Tick {
    let uncertainty = UNCERTAINTY_MAX.mul_f64(world.limits().fastest().as_f64()).as_secs() as u32;
    let seconds = REPORT_AHEAD_SECONDS.max(if is_undated { uncertainty } else { 0 });
    now.plus(seconds * world.tick_hz())
}

/// What became of a batch. Each row is counted once, or is among the failures.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub applied: usize,
    /// The entity's last report puts it within the tolerance.
    pub left_out: usize,
    /// The world has a statement about that key which is as new, or newer.
    pub superseded: usize,
    /// In order of row. Any row may safely be sent again.
    pub failures: Vec<(usize, RowFailure)>,
    /// For each spawn that has not failed, its key's entity.
    pub spawned: Vec<(usize, KeyHolder)>,
    /// For each spawn that is unknown, the id of the [`News::Straggler`](crate::News::Straggler) to come.
    pub stragglers: Vec<(usize, CommandId)>,
}

/// The entity that a key has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyHolder {
    pub id: EntityId,
    /// Whether this row made it.
    pub is_new: bool,
    /// This block shows that it was live at this tick.
    pub tick: Tick,
    pub block: Receipt,
}

/// All but `Unknown` mean that the row has had no effect, and never will.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RowFailure {
    #[error("{}", reason(*.0))]
    Rejected(Rejection),
    #[error(
        "it is more than {REPORT_AHEAD_SECONDS} s ahead of the exercise, which is at tick {now}"
    )]
    Early { now: Tick },
    #[error("{0}")]
    Unsent(Box<Error>),
    #[error("no region confirmed it in time, and it may yet take effect: sending it again is safe")]
    Unknown,
}

impl From<Failure> for RowFailure {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::NoEffect(why) => Self::Unsent(why.into()),
            Failure::Unknown(_) => Self::Unknown,
        }
    }
}

fn reason(rejection: Rejection) -> String {
    match rejection {
        Rejection::Expired => format!(
            "a later removal may have been forgotten: give a row from the last {BINDING_AGE_TICKS_MAX} ticks of this world or branch"
        ),
        Rejection::Impossible => {
            "it is aboard a vehicle, and takes no reports until it alights".into()
        }
        other => other.to_string(),
    }
}
