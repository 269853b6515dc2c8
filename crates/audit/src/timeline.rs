//! A recording's world, one tick at a time: each entity once, under its owner, where it is.

use std::{path::Path, sync::Arc};

use baton_protocol::*;

use crate::{
    Auditor, Branch, Coverage, Entry, Owned, Recording, RecordingError, Source, Unvouched,
    vouched::{Lineages, Vouched},
};

#[derive(Debug, thiserror::Error)]
pub enum TimelineError {
    #[error(transparent)]
    Recording(#[from] RecordingError),
    #[error(transparent)]
    Unvouched(#[from] Unvouched),
    #[error("tick {wanted} is too early: the earliest that is left in every region is {earliest}")]
    TooEarly { wanted: Tick, earliest: Tick },
    #[error(
        "the recording does not reach tick {0} in every region, with blocks that can be believed"
    )]
    TooLate(Tick),
    #[error("a block of region {0} is altered or left out: see `baton audit`")]
    Spoilt(RegionId),
}

/// Steps through a recording. It follows only certified blocks that retired keys cannot have forged,
/// but does not report whether they keep the promises, which is the audit's job.
pub struct Timeline {
    recording: Recording,
    auditor: Auditor,
    lineages: Lineages,
    believed_until: Tick,
    /// The first region to have had a block that does not follow its last.
    unchained: Option<RegionId>,
}

impl Timeline {
    pub fn open<'a>(
        world: Arc<World>,
        source: impl Into<Source<'a>>,
    ) -> Result<Self, TimelineError> {
        let source = source.into();
        Self::within(&Vouched::of(&world, source)?, world, source.dir)
    }

    pub(crate) fn within(
        vouched: &Vouched,
        world: Arc<World>,
        dir: &Path,
    ) -> Result<Self, TimelineError> {
        Ok(Self {
            recording: Recording::open(&world, dir)?,
            auditor: Auditor::with_coverage(world, Coverage::Passive),
            lineages: Lineages::default(),
            believed_until: vouched.until_all()?,
            unchained: None,
        })
    }

    /// No later tick is given, even if the recording has it.
    pub fn believed_until(&self) -> Tick {
        self.believed_until
    }

    /// See [`Recording::is_cut_short`].
    pub fn is_cut_short(&self) -> bool {
        self.recording.is_cut_short()
    }

    /// See [`Recording::unread_bytes`].
    pub fn unread_bytes(&self) -> u64 {
        self.recording.unread_bytes()
    }

    /// The first tick that every region has. Call this before `at`.
    pub fn first_tick(&mut self) -> Result<Tick, TimelineError> {
        match self.at(Tick(0)) {
            Err(TimelineError::TooEarly { earliest, .. }) => Ok(earliest),
            other => other.map(|_| Tick(0)),
        }
    }

    /// Every entity at `tick`, by H6, in order of owner. Ticks must be asked for in rising order.
    pub fn at(&mut self, tick: Tick) -> Result<impl Iterator<Item = Owned<'_>>, TimelineError> {
        self.go_to(tick)?;
        Ok(self.auditor.owned())
    }

    /// What a world that goes on from `tick` begins with.
    pub fn branch_at(mut self, tick: Tick) -> Result<Branch, TimelineError> {
        self.go_to(tick)?;
        Ok(self.auditor.to_branch())
    }

    /// Reads what is left. A block that is spoilt makes every later tick [`TimelineError::TooLate`],
    /// and only this tells that from the recording's true end.
    pub fn check_end(&mut self) -> Result<(), TimelineError> {
        self.auditor.pause_at(Tick::NEVER);
        while self.unchained.is_none() && self.read_entry()? {}
        self.auditor.pause_at(Tick::NEVER);
        let spoilt = self.auditor.spoilt_region().or(self.unchained);
        spoilt.map_or(Ok(()), |region| Err(TimelineError::Spoilt(region)))
    }

    /// Returns false at the end of the recording.
    fn read_entry(&mut self) -> Result<bool, RecordingError> {
        match self.recording.next().transpose()? {
            Some(entry @ Entry::Amendment(_)) => self.auditor.feed(entry),
            Some(entry) if self.lineages.take(&entry) => self.auditor.feed(entry),
            Some(Entry::Block(block)) => _ = self.unchained.get_or_insert(block.header().region),
            Some(_) => {}
            None => return Ok(false),
        }
        Ok(true)
    }

    fn go_to(&mut self, tick: Tick) -> Result<(), TimelineError> {
        if tick > self.believed_until {
            return Err(TimelineError::TooLate(tick));
        }
        self.auditor.pause_at(tick);
        while self.auditor.reached() < Some(tick) {
            if !self.read_entry()? {
                self.auditor.pause_at(tick);
                break;
            }
        }
        match self.auditor.reached() {
            Some(reached) if reached == tick => Ok(()),
            Some(earliest) if earliest > tick => {
                Err(TimelineError::TooEarly { wanted: tick, earliest })
            }
            _ => Err(TimelineError::TooLate(tick)),
        }
    }
}
