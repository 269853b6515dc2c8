//! The reporter's constants.

use std::time::Duration;

/// A bulletin takes no more rows once it has this many bytes, so that a small window can still pace them.
pub const BULLETIN_BYTES_FULL: usize = 24 << 10;
/// The most rows that one region is given in one send.
pub const SEND_ROWS_MAX: usize = 8 << 10;
/// One send reserves ids for no more entities than take this much to create.
pub const SEND_BIRTH_BYTES_FULL: usize = 256 << 10;
/// A bulletin whose line has not moved for this long is taken back, and its rows are made anew.
pub const BULLETIN_PATIENCE: Duration = Duration::from_secs(5);
/// Bulletins that wait for the blocks of this many recent ticks do not hold up those of later rows.
pub const CERTIFIED_LAG_TICKS: u32 = 20;

/// A client stays with this many regions for each that it may visit at once. By default that is 1,024, whose
/// summaries take about half of its thread.
pub const STAYS_PER_VISIT: usize = 2;
/// A client that is late makes one visit at a time for so many that it otherwise would. A visit brings blocks
/// until its answer has been read, so more of them would only make each longer.
pub const LATE_VISITS_PARTS: usize = 4;

/// However long its rows wait their turn, a batch gets no more than this on top of its timeout.
pub const TURN_PATIENCE: Duration = Duration::from_secs(300);

/// The most keys that are followed, and the most rows that are unanswered.
pub const ROWS_MAX: usize = 2 << 20;
/// How often every key is looked at.
pub const REVIEW: Duration = Duration::from_secs(1);
/// A key of which nothing has been said for this many reviews is forgotten. Its home still knows it.
pub const IDLE_REVIEWS_MAX: u16 = 300;
/// The entities that were last seen in a stalled region are sought elsewhere once in this many reviews.
pub const STALL_SEARCH_REVIEWS: u32 = 8;
/// How often a region may lack an entity that was released to it, before that is sought elsewhere.
pub const ARRIVAL_TRIES: u8 = 3;
/// How many rows in a row may find a refused entity gone again, before they follow it.
pub const REBOUND_TRIES: u8 = 4;
/// How long a `Board` waits for a vehicle that was reported beyond a border. It does for ten borders or more.
pub const JOURNEY_TICKS: u32 = 20;

/// A guarded report with no tick is dated again at most so often. Two gateways' dates may differ by a tick.
pub const TIES_MAX: u8 = 2;

/// A report is left out only if the last one is younger than this, and so has long to go.
pub const REFRESH_SECONDS: u32 = 5;
/// Nor if the heading has turned by more than this, in hundredths of a degree.
pub const HEADING_TOLERANCE: u16 = 300;
const _: () = assert!(2 * REFRESH_SECONDS < baton_protocol::COAST_SECONDS);

/// Every region is asked about every id of a census, so one must fit in a region's saved budget.
pub const CENSUS_IDS_MAX: usize = 1_024;
/// A census that fails, or finds all of its entities, is followed by no other for this long.
pub const CENSUS_REST: Duration = Duration::from_secs(2);

/// How long a sweep waits for its home's checkpoint, and then for word of one more key.
pub const SWEEP_FETCH_TIME: Duration = Duration::from_secs(60);
pub const SWEEP_PATIENCE: Duration = Duration::from_secs(5);
/// A sweep costs a checkpoint, and a step for each key that the client does not follow.
pub const SWEEP_REST: Duration = Duration::from_secs(300);
