//! Each check of a proof or a charter, given something that is valid except for that one thing.
//!
//! A forgery that is wrong in two ways proves little: either check could be missing.

mod amendments;
mod certificates;
mod charters;
mod clock;
mod crews;
mod evidence;
mod group_commands;
mod hashes;
mod labels;
mod packed;
mod packing;
mod quotas;
mod recorders;
mod samples;
mod schedules;
mod slices;
mod stamps;
mod tenures;
mod values;
