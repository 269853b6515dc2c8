//! `baton-lab run` on real processes, in worlds small enough for a laptop. Faults last for seconds,
//! so that what is asserted is that something happens, and never how fast.

mod amendments;
mod bad_days;
mod borders;
mod clock;
mod crashes;
mod drill;
mod feeds;
mod lies;
mod links;
mod machines;
#[path = "../programs/mod.rs"]
mod programs;
mod runner;
mod worlds;
