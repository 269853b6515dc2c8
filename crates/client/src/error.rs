//! Why a request was refused, or could not be finished.

use baton_protocol::*;

use crate::ranges::in_few_ranges;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("that key is not the key of any agency in this world")]
    NotAnAgency,
    #[error("that key has been retired: its agency has a new one, or has been expelled")]
    KeyRetired,
    #[error("this client does not hold the key of agency {0}")]
    NoKey(AgencyId),
    #[error("the world has no region {0}")]
    NoSuchRegion(RegionId),
    #[error("the world has no server {0}")]
    NoSuchServer(ServerId),
    #[error("too many commands are unanswered: wait for some, then try again")]
    Backlog,
    #[error("the command takes {bytes} bytes, which is more than can be sent")]
    TooLarge { bytes: usize },
    #[error("the spawn was given up, and has made no entity")]
    GivenUp,
    #[error("its last tick was {last}, and it is now tick {now}")]
    TooLate { last: Tick, now: Tick },
    #[error("there is no memory left for region {0}")]
    NoMemory(RegionId),
    #[error(
        "only a command of this client that has been answered, or is of an earlier session, can be sent again"
    )]
    NotAnswered,
    #[error("a retirement that is sent again could take a second entity with its id: recall it")]
    NotRepeatable,
    #[error("only a retirement of an earlier session can be recalled")]
    NotRecallable,
    #[error("the retirement has had no effect in region {0}, and can have none")]
    Recalled(RegionId),
    #[error("only the client itself sends that: give it an `Order::Entity`")]
    NotAnOrder,
    #[error("only a command or a change of shapes can depend on a reading, and no row or key")]
    NotForRows,
    #[error("region {region} keeps nothing from before tick {oldest}")]
    Trimmed { region: RegionId, oldest: Tick },
    /// Lists the regions whose ticks or checkpoints were still missing.
    #[error("timed out{}", waiting_for(.0))]
    TimedOut(Vec<RegionId>),
    /// Lists the regions whose groups were asked the time.
    #[error("timed out{}: too few servers answer to tell what time it is", waiting_for(.0))]
    TimeUnknown(Vec<RegionId>),
    /// A group that was cut off has run past the pause, and these regions have kept it.
    #[error(
        "now is tick {tick}, which {} cannot reach before the resume: ask for tick {paused_at}",
        named(.regions)
    )]
    PauseOverrun { tick: Tick, paused_at: Tick, regions: Vec<RegionId> },
    #[error("no region is known to hold entity {0}")]
    NotFound(EntityId),
    #[error("entity {id} was retired in region {region}")]
    Retired { id: EntityId, region: RegionId },
    /// Colluders have forged all but one. A snapshot of `tick` lists them all.
    #[error("at tick {tick}, {} each have an entity with the id {id}: a snapshot lists them all", named(.regions))]
    Ambiguous { id: EntityId, regions: Vec<RegionId>, tick: Tick },
    /// More than f replicas of the region are faulty.
    #[error("what region {region} certified for tick {tick} does not fit its own past")]
    Inconsistent { region: RegionId, tick: Tick },
    #[error("the world is {0}")]
    NotRunning(Phase),
    /// The command was not sent. The regions that are listed may be running.
    #[error("the clock seems to stand still, but too few servers of {} confirm it", named(.0))]
    MayBeRunning(Vec<RegionId>),
    #[error("region {0} stalled before it took the command, and a later one has gone ahead")]
    Overtaken(RegionId),
    /// See [`Caller`](crate::Caller).
    #[error("another has written it meanwhile, so this has had no effect")]
    WrittenSince,
    #[error("the clock is unchanged: {0}")]
    Schedule(ScheduleError),
    /// A signature cannot be taken back, so the council may yet carry the change.
    #[error("the outcome is unknown: {}, but it may yet take effect", hindrance(*.why))]
    ScheduleUnconfirmed { why: Option<ScheduleError> },
    /// Nothing was signed.
    #[error(
        "the clock is unchanged: a change takes {needed} of the control plane's servers, which are {}, and \
         only {heard} answer", numbers(.council)
    )]
    NoCouncil { council: Vec<ServerId>, heard: usize, needed: usize },
    #[error("it takes {needed} of the control plane's servers, and only {heard} answer")]
    TooFewSeats { heard: usize, needed: usize },
    /// From a recording that is read in place of the servers, and lacks those ticks.
    #[error("{0}")]
    NotRecorded(String),
    /// The same, if it has been damaged or altered.
    #[error("{0}")]
    BadRecording(String),
    #[error("the network failed: {0}")]
    Network(String),
    #[error("the client has stopped")]
    Stopped,
}

/// Why a request that would change the world has no answer, and whether it may have done so all the
/// same. The reason alone does not tell.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// Nothing that was sent for it has acted, or still can.
    #[error("{0}")]
    NoEffect(Error),
    /// It may have taken effect, or may yet.
    #[error("{0}")]
    Unknown(Error),
}

/// The reason, for a caller that does the same either way.
impl From<Failure> for Error {
    fn from((Failure::NoEffect(why) | Failure::Unknown(why)): Failure) -> Self {
        why
    }
}

/// Not `#[from]`, which would make it a cause too, and so have it printed twice.
impl From<ScheduleError> for Error {
    fn from(why: ScheduleError) -> Self {
        Self::Schedule(why)
    }
}

fn hindrance(why: Option<ScheduleError>) -> String {
    match why {
        Some(why) => format!("the change is not known to be in force ({why})"),
        None => "the control plane has not decided the change".into(),
    }
}

/// gRPC puts an error's words in a header, of which clients take only 8 KiB.
const RANGES_NAMED_MAX: usize = 32;

fn numbers(of: &[impl ToString]) -> String {
    Vec::from_iter(of.iter().map(ToString::to_string)).join(", ")
}

fn waiting_for(regions: &[RegionId]) -> String {
    if regions.is_empty() { String::new() } else { format!(" waiting for {}", named(regions)) }
}

fn named(regions: &[RegionId]) -> String {
    format!(
        "region{} {}",
        if regions.len() == 1 { "" } else { "s" },
        in_few_ranges(regions, RANGES_NAMED_MAX)
    )
}

pub(crate) fn check_region(world: &World, region: RegionId) -> Result<(), Error> {
    world.has_region(region).then_some(()).ok_or(Error::NoSuchRegion(region))
}

/// A branch has nothing from before its first tick, so there is no need to ask its servers.
pub(crate) fn check_kept(world: &World, region: RegionId, tick: Tick) -> Result<(), Error> {
    check_region(world, region)?;
    let oldest = world.first_tick();
    (tick >= oldest).then_some(()).ok_or(Error::Trimmed { region, oldest })
}
