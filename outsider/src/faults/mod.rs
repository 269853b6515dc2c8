//! What is done to the servers. No group ever has more than f that lie or have lost their disks.

pub mod by_hand;
mod disks;
pub mod drilled;
