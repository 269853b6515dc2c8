//! What is done to the servers. No group ever has more than f that lie or vote from a lost disk.

pub mod attacked;
pub mod besieged;
pub mod by_hand;
mod disks;
mod drill;
pub mod drilled;
mod fleet;
