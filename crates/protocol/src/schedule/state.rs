//! The clock as a whole: what the agencies have agreed, and whether an outage has overtaken it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// How far apart a drafter's and a signer's notions of the servers' time may be.
const DRAFTED_AHEAD_US_MAX: i64 = 1_000_000;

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

    /// When a clock that stands still will move, if that has been agreed.
    pub fn runs_from_us(&self, world: &World, unix_us: i64) -> Option<i64> {
        match self.phase_at(world, unix_us) {
            Phase::Interrupted => Some(self.agreed(world).catch_up_us()).filter(|at| *at > unix_us),
            phase => phase.ends_us(),
        }
    }

    /// Checks, apart from signatures, that a schedule may be put in force now.
    pub fn check_new(
        &self,
        world: &World,
        new: &Schedule,
        now_us: i64,
    ) -> Result<(), ScheduleError> {
        new.check(world)?;
        // A server that has been off or cut off takes the world to be interrupted too. It must not
        // take that as leave to accept an ordinary schedule whose time has passed.
        let agreed = self.agreed(world);
        let stop = match new.follows_outage() {
            true => self.interrupted_at.ok_or(ScheduleError::NotInterrupted)?,
            false => Tick::NEVER,
        };
        new.check_follows(agreed, now_us, agreed.tick_at(now_us).min(stop))
    }

    /// The same for whoever signs it or a receipt for it, who must also see that it takes the next
    /// number. Otherwise one agency could have the highest number signed, and nobody could ever
    /// change the clock again.
    pub fn check_next(
        &self,
        world: &World,
        new: &Schedule,
        now_us: i64,
    ) -> Result<(), ScheduleError> {
        let (agreed, held) = (self.agreed(world), self.agreed(world).number());
        match new.number().checked_sub(held) {
            Some(1) => self.check_new(world, new, now_us)?,
            Some(0) | None => return Err(ScheduleError::Stale { held }),
            Some(_) => return Err(ScheduleError::SkipsNumbers { held }),
        }
        // It was made from a rival of ours, or its drafter wants longer to keep it for.
        let is_understated = new.first_change() > new.first_change_in(agreed);
        if is_understated { Err(ScheduleError::Stale { held }) } else { Ok(()) }
    }

    /// The same for an agency, which must also see that the draft's date has come. Otherwise one
    /// that is abandoned would outrank those that are drafted after it.
    pub fn check_draft(
        &self,
        world: &World,
        new: &Schedule,
        now_us: i64,
    ) -> Result<(), ScheduleError> {
        if new.drafted_us() > now_us.saturating_add(DRAFTED_AHEAD_US_MAX) {
            return Err(ScheduleError::Postdated);
        }
        self.check_next(world, new, now_us)
    }

    /// The next schedule. After an outage, any change but catching up gives up the missed time.
    pub fn draft(
        &self,
        world: &World,
        change: ClockChange,
        at_us: i64,
    ) -> Result<Schedule, ScheduleError> {
        let agreed = self.agreed(world);
        let Some(tick) = self.interrupted_at.filter(|_| change != ClockChange::CatchUp) else {
            return agreed.changed(change, at_us);
        };
        let stopped = agreed.stopped_at(tick);
        let next = match change {
            ClockChange::Pause => stopped,
            ClockChange::Resume(speed) if tick == agreed.base() => {
                stopped.changed(ClockChange::Start(speed.unwrap_or(Speed::REAL)), at_us)?
            }
            _ => stopped.changed(change, at_us)?,
        };
        // With the missed time given up, there is nothing to catch up on.
        Ok(Schedule { follows_outage: true, catch_up_us: 0, ..next.following(agreed) })
    }
}
