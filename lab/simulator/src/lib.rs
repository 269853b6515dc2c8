//! A whole world in one thread: the servers' own [`Node`](baton_server::Node) and the real client
//! [`Session`](baton_client::Session), on a network, disks and clocks that one seed decides.
//!
//! `simulation` is the loop. The seed draws a `stage` and a `plot`; `faults` strike for some
//! seconds while `clients` work; then all is healed, and `judge` demands progress and hands what
//! the clients saw to the audit. [`sweep`] runs many seeds, and counts what they reached.

mod chains;
mod clients;
mod clock;
mod defaults;
mod dice;
mod director;
mod disk;
mod faults;
mod inbox;
mod judge;
mod links;
mod mix;
mod network;
mod operators;
mod server;
mod simulation;
mod stage;
mod sweep;
mod tally;
mod town;
mod unscripted;

pub use chains::{CREW_SEEDS, MERGING_SEEDS, SOLO_SEEDS};
pub use clients::reporter::FIRST_REPORTING_SEED;
pub use defaults::DEFAULT_SEEDS;
pub use director::FIRST_CLOCK_SEED;
pub use faults::{
    FIRST_BETTING_SEED, FIRST_CROWDED_SEED, FIRST_DIVIDED_SEED, FIRST_LONG_SEED,
    FIRST_SKETCHING_SEED, FIRST_STALLED_LINKS_SEED, FIRST_STALLED_SEED, Plot,
};
pub use judge::Failure;
pub use links::LinkSizes;
pub use mix::{MIXED_NUMBERS, mixed_seed};
pub use operators::{
    CONSORTIUM_SEEDS, FIRST_AMENDED_SEED, FIRST_STANDBY_SEED, FIRST_SUCCESSOR_SEED,
};
pub use simulation::{Passed, plot_of, retake, simulate};
pub use sweep::{Summary, sweep};
pub use tally::Tally;
pub use town::FIRST_TOWN_SEED;
pub use unscripted::FIRST_UNSCRIPTED_SEED;
