//! The clock as a whole: what the agencies have agreed, and whether an outage has overtaken it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// What a server says of the world's clock, or a client has made of what several say.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockState {
    /// `None` while the charter's own schedule is in force.
    pub schedule: Option<Arc<SignedSchedule>>,
    /// The tick at which the server has stopped the clock, because of an outage.
    pub interrupted_at: Option<Tick>,
}

impl ClockState {
    /// `None` for the default.
    pub fn digest(&self) -> Option<Hash> {
        (*self != Self::default()).then(|| Hash::of(Domain::ClockState, self))
    }

    pub fn agreed<'a>(&'a self, world: &'a World) -> &'a Schedule {
        self.schedule.as_ref().map_or(world.first_schedule(), |signed| &signed.schedule)
    }

    /// The schedule to go by, which ends where an outage has stopped the clock.
    pub fn in_force(&self, world: &World) -> Schedule {
        self.agreed(world).stopped_at(self.interrupted_at.unwrap_or(Tick::NEVER))
    }

    pub fn phase_at(&self, world: &World, unix_us: i64) -> Phase {
        self.interrupted_at
            .map_or_else(|| self.agreed(world).phase_at(unix_us), |_| Phase::Interrupted)
    }

    /// Checks, apart from signatures, that a schedule may be put in force now.
    pub fn check_new(
        &self,
        world: &World,
        new: &Schedule,
        now_us: i64,
    ) -> Result<(), ScheduleError> {
        new.check(world)?;
        new.check_follows(self.agreed(world), now_us, self.in_force(world).tick_at(now_us))
    }

    /// The same for a signer, who must also see that it takes the next number. Otherwise one agency
    /// could have the highest number signed, and nobody could ever change the clock again.
    pub fn check_next(
        &self,
        world: &World,
        new: &Schedule,
        now_us: i64,
    ) -> Result<(), ScheduleError> {
        let held = self.agreed(world).number();
        match new.number().checked_sub(held) {
            Some(1) => self.check_new(world, new, now_us),
            Some(0) | None => Err(ScheduleError::Stale { held }),
            Some(_) => Err(ScheduleError::SkipsNumbers { held }),
        }
    }

    /// The next schedule. After an outage, any change but catching up gives up the missed time.
    pub fn draft(
        &self,
        world: &World,
        change: ClockChange,
        at_us: i64,
    ) -> Result<Schedule, ScheduleError> {
        let agreed = self.agreed(world);
        match (self.interrupted_at, change) {
            (None, _) | (_, ClockChange::CatchUp) => agreed.changed(change, at_us),
            (Some(tick), ClockChange::Pause) => Ok(agreed.stopped_at(tick).renumbered()),
            (Some(tick), ClockChange::Resume(speed)) if tick == agreed.base() => agreed
                .stopped_at(tick)
                .changed(ClockChange::Start(speed.unwrap_or(Speed::REAL)), at_us),
            (Some(tick), _) => agreed.stopped_at(tick).changed(change, at_us),
        }
    }
}
