//! Small models of the rules that Baton's safety rests on, for the `stateright` checker.
//!
//! Each model can be given one *flaw*, a rule dropped or bent. The tests search the sound models to
//! the end, and demand a counter-example for every flaw, so that no invariant holds vacuously.

pub mod agendas;
pub mod ahead;
pub mod chains;
pub mod clock;
pub mod copies;
pub mod council;
pub mod counter;
pub mod final_pause;
pub mod handoff;
pub mod height;
pub mod idle;
pub mod late_init;
pub mod notices;
pub mod old_disk;
pub mod order;
pub mod overrun;
pub mod recorders;
pub mod rejoin;
pub mod reseat;
pub mod rot;
pub mod second_store;
pub mod successor;
pub mod takeover;
pub mod trust;
pub mod trust_rounds;
pub mod unlock;
mod vote;
pub mod waiting;
