//! The checker that watches from outside. From what clients sent and received, and the world file
//! alone, it establishes every entity's owner at every tick, and checks P1-P6 and H1-H6.
//!
//! It is written to `lab/spec/region.md`, and shares no logic with the servers.
//!
//! P1 is shown by induction, so a tick costs what changed in it. A census finds each entity in one
//! region at the first tick. After that a region's entities change only by its certified events
//! (`chain`, `replay`), a new id is always its region's next, and every arrival and every
//! settlement is matched with its release and its verdict (`crossings`).
//!
//! ```no_run
//! # fn demo(world: std::sync::Arc<baton_protocol::World>, entries: Vec<baton_audit::Entry>) {
//! let mut auditor = baton_audit::Auditor::new(world);
//! for entry in entries {
//!     auditor.feed(entry);
//! }
//! assert!(auditor.finish().ok);
//! # }
//! ```

mod archive;
mod attestation;
mod audit_recording;
mod auditor;
mod batches;
mod branch;
mod breach;
mod chain;
mod commands;
mod crews;
mod crossings;
mod custody;
mod digest;
mod effect;
mod entry;
mod evidence;
mod findings;
mod happenings;
mod keys;
mod log;
pub mod orders;
mod owned;
mod proofs;
mod recording;
mod region;
mod regions;
mod repeats;
mod replay;
mod rivals;
mod schedules;
mod served;
mod span;
mod timeline;
mod vouched;
mod watchers;

pub use archive::{Archive, RecordedBlocks, RecordedState};
pub use attestation::Attestation;
pub use audit_recording::audit_recording;
pub use auditor::Auditor;
pub use branch::Branch;
pub use breach::Breach;
pub use crews::Crews;
pub use custody::*;
pub use entry::*;
pub use findings::*;
pub use happenings::Happening;
pub use owned::Owned;
pub use recording::*;
pub use rivals::{RivalError, require_unrivalled};
pub use schedules::{Schedules, recorded_schedule};
pub use span::{Span, Spans};
pub use timeline::*;
pub use vouched::{Unvouched, vouched_blocks};

/// Doubling would leave nearly half unused, of thousands of ticks for each of thousands of regions.
fn push_sparingly<T>(queue: &mut std::collections::VecDeque<T>, item: T) {
    if queue.len() == queue.capacity() {
        queue.reserve_exact(4 + queue.len() / 8);
    }
    queue.push_back(item);
}

fn each<T: Send>(items: &mut [T], parallel: bool, work: impl Fn(&mut T) + Send + Sync) {
    use rayon::prelude::*;
    if parallel {
        items.par_iter_mut().for_each(work);
    } else {
        items.iter_mut().for_each(work);
    }
}
