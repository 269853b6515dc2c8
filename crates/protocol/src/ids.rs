//! One type for each kind of number.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

macro_rules! index {
    ($($name:ident),*) => {$(
        impl $name {
            pub fn index(self) -> usize {
                usize::from(self.0)
            }
        }
    )*};
}

// Saturating, because peers choose these numbers and an overflow must not stop a server.
macro_rules! counter {
    ($($name:ident),*) => {$(
        impl $name {
            pub fn next(self) -> Self {
                self.plus(1)
            }
            pub fn plus(self, steps: u32) -> Self {
                Self(self.0.saturating_add(steps))
            }
            pub fn minus(self, steps: u32) -> Self {
                Self(self.0.saturating_sub(steps))
            }
            /// Steps from `earlier` to `self`, or zero if it is not earlier.
            pub fn since(self, earlier: Self) -> u32 {
                self.0.saturating_sub(earlier.0)
            }
        }
    )*};
}

number!(
    /// A position in the world's list of regions.
    RegionId(u16)
);
number!(
    /// A position in the world's list of servers.
    ServerId(u16)
);
number!(
    /// A position in the world's list of agencies.
    AgencyId(u16)
);
number!(
    /// A position in one region's list of servers.
    Seat(u8)
);
number!(
    /// World time. Genesis is the state at the world's first tick, and blocks hold the later ones.
    Tick(u32)
);
number!(
    /// A block's position in its region's chain. Genesis is height 0.
    Height(u32)
);
number!(
    /// One attempt to agree on the block at a height.
    Round(u32)
);
number!(
    /// One sender of commands within an agency. Drawn at random, and never used again.
    ClientId(u64)
);
number!(
    /// An entity's birth region (bits 32 to 47) and its serial number there, so ids never collide.
    EntityId(u64)
);
number!(
    /// Which [`Edition`](crate::Edition) of a world's members is meant.
    EditionId(u16)
);
number!(
    /// A layout of messages, disks and recordings. See [`FORMAT`](crate::FORMAT).
    Format(u16)
);

index!(EditionId, RegionId, ServerId, AgencyId, Seat);
counter!(Tick, Height, Round);

impl EditionId {
    /// The members that the charter lists.
    pub const FIRST: Self = Self(0);

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Tick {
    pub const NEVER: Self = Self(u32::MAX);
}

impl EntityId {
    pub fn new(birth: RegionId, serial: u32) -> Self {
        Self(u64::from(birth.0) << 32 | u64::from(serial))
    }

    /// `None` for a number that no region could have issued.
    pub fn birth(self) -> Option<RegionId> {
        u16::try_from(self.0 >> 32).ok().map(RegionId)
    }

    pub fn serial(self) -> u32 {
        self.0 as u32
    }
}
