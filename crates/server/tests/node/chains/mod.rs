//! Whole servers whose regions share a chain: how they stay level, and how chains split and merge.

mod colluders;
mod far_apart;
pub mod foreseen;
mod level;
mod long_batches;
mod merging;
mod pauses;
mod previews;
mod splitting;
mod storms;
mod town;
mod witness;
