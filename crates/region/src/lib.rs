//! The deterministic execution of one region, as `lab/spec/region.md` specifies it.
//!
//! A [`Region`] stages a block, which gives its header and its events, and then commits it or
//! stages another. It can also pin the staged block, and stage the next on top of it. There is no
//! IO, clock or ambient randomness here, and a tick costs only what changed in it. To follow one
//! crossing from release to settlement, read `tick/handoff.rs`.

mod accounts;
mod border;
mod capture;
mod crossings;
mod departures;
mod dice;
mod included;
mod index;
mod inputs;
mod keys;
mod ledger;
mod lending;
mod motion;
mod play;
mod population;
mod ranges;
mod region;
mod restore;
mod rules;
mod scratch;
mod set_aside;
mod state;
mod tick;
mod tip;
mod waiting;

pub use capture::Capture;
pub use index::{Index, Indexes};
pub use inputs::InvalidBlock;
pub use ranges::{action as can_act, spawn as can_spawn};
pub use region::{Committed, Region, Staged};
pub use restore::RestoreError;
pub use rules::{Gate, Rules, StandardRules};
pub use tip::Tip;
