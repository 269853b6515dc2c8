//! Where in its region's chain a block stands.

use baton_protocol::{Hash, Hashed, Header, Height, RegionId};

/// A parent alone names no place, since the blocks without ticks that follow one block all have it as theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub region: RegionId,
    pub height: Height,
    pub parent: Hash,
}

impl Place {
    pub fn of(&Header { region, height, parent, .. }: &Header) -> Self {
        Self { region, height, parent }
    }

    pub fn after(header: &Hashed<Header>) -> Self {
        Self { region: header.region, height: header.height.next(), parent: header.next_parent() }
    }
}
