//! How much callers may write at once, and how long they wait for room.

use std::time::Duration;

/// The most commands in a batch.
pub const COMMANDS_MAX: usize = 10_000;
/// The most that one command may take. The longest route takes far less, however it is written.
pub const COMMAND_BYTES_MAX: usize = 256 << 10;
/// The most commands of batches that are unanswered at once. A batch that would go beyond it waits,
/// and so does its caller. The least budget answers this many in about a minute, so none expires
/// while it waits its turn.
pub const UNANSWERED_MAX: usize = 1 << 16;
const _: () = assert!(COMMANDS_MAX <= UNANSWERED_MAX);
/// How long a batch waits for its turn. Those ahead of it may take minutes under the least budget.
pub const TURN_TIME: Duration = Duration::from_secs(600);
/// How long a caller may keep the gateway waiting, for a batch or to take its answers, before it must
/// give up what others are waiting for.
pub const CALLER_GRACE: Duration = Duration::from_secs(5);
