//! What belongs to no region and no height. Only the newest of each kind is kept.

pub(super) mod amendments;
pub(super) mod clock;
pub(super) mod proofs;
pub(super) mod stamps;
