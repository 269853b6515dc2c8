//! Telling a command that only waits its turn from one that is stuck.

use std::time::Duration;

use baton_protocol::{CommandId, NEVER_US, Phase};

use crate::Client;

/// A caller looks no more often than this.
const GLANCE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Stuck {
    #[error("the world is {0}, and had not answered")]
    ClockStands(Phase),
    #[error("its region has not answered, or its border is held")]
    NoProgress,
}

impl Client {
    /// How much longer to wait for a command before asking again. It is stuck once it has made no
    /// [progress](Self::progress) for the whole `timeout`, so wait for that long first.
    pub fn patience_left(&self, id: CommandId, timeout: Duration) -> Result<Duration, Stuck> {
        // With no progress to tell of, it has just been answered.
        let Some(progress) = self.progress(id) else { return Ok(GLANCE) };
        let (time, moved_us) = (self.time(), self.schedule().due_us(progress));
        if time.is_confirmed() && time.check_running().is_err() {
            return Err(Stuck::ClockStands(time.phase));
        }
        let stuck_for = Duration::from_micros((time.unix_us - moved_us).max(0) as u64);
        if moved_us == NEVER_US || stuck_for >= timeout {
            return Err(Stuck::NoProgress);
        }
        Ok(GLANCE.max(timeout - stuck_for))
    }
}
