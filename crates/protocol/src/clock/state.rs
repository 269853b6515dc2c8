//! The clock as a whole: what the council has decided, and whether it has since had to stop.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    CertifiedEntry, ClockChange, ClockEntry, ClockMotion, Domain, Hash, Hashed, Phase, Schedule,
    ScheduleError, Tick, World,
};

/// What a server says of the world's clock, or a client has made of what several say.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockState {
    /// `None` while the charter's own entry is the newest.
    pub certified: Option<Arc<CertifiedEntry>>,
    /// The tick at which the server has stopped the clock, after an outage or at the end of its lease.
    pub interrupted_at: Option<Tick>,
}

impl ClockState {
    /// It stays the same through entries of one [gist](ClockEntry::gist). `None` for the default.
    pub fn digest(&self) -> Option<Hash> {
        let said = (self.certified.as_ref().map(|it| it.entry.gist()), self.interrupted_at);
        (said != (None, None)).then(|| Hash::of(Domain::ClockState, &said))
    }

    pub fn entry<'a>(&'a self, world: &'a World) -> &'a Hashed<ClockEntry> {
        self.certified.as_ref().map_or(world.first_entry(), |certified| &certified.entry)
    }

    pub fn agreed<'a>(&'a self, world: &'a World) -> &'a Schedule {
        &self.entry(world).schedule
    }

    /// The schedule to go by, which ends where the clock is interrupted.
    pub fn in_force(&self, world: &World) -> Schedule {
        self.agreed(world).stopped_at(self.interrupted_at.unwrap_or(Tick::NEVER))
    }

    pub fn phase_at(&self, world: &World, unix_us: i64) -> Phase {
        self.interrupted_at
            .map_or_else(|| self.agreed(world).phase_at(unix_us), |_| Phase::Interrupted)
    }

    /// The next motion. After an outage, any change but catching up gives up the missed time.
    pub fn draft(&self, world: &World, change: ClockChange, at_us: i64) -> ClockMotion {
        let follows_outage = self.interrupted_at.is_some()
            && !matches!(change, ClockChange::CatchUp | ClockChange::ResumeAfterOutages(_));
        ClockMotion {
            number: self.entry(world).motions.saturating_add(1),
            change,
            at_us,
            follows_outage,
        }
    }

    /// The entry as it would be if the council carried this motion now. Whoever signs one checks that
    /// first, apart from whether the change is wanted.
    pub fn preview(
        &self,
        world: &World,
        motion: &ClockMotion,
        now_us: i64,
    ) -> Result<ClockEntry, ScheduleError> {
        let entry = self.entry(world);
        // A standing order may end the outage while a pause goes from agency to agency.
        let outlasts_outage =
            motion.change == ClockChange::Pause && entry.annex.standing_order.is_some();
        if motion.number <= entry.motions {
            Err(ScheduleError::Stale)
        } else if !entry.awaits(motion) {
            Err(ScheduleError::Premature)
        } else if motion.at_us < now_us {
            Err(ScheduleError::RewritesPast)
        } else if motion.follows_outage && self.interrupted_at.is_none() && !outlasts_outage {
            Err(ScheduleError::NotInterrupted)
        } else {
            entry.carrying(world, *motion, self.interrupted_at)
        }
    }
}
