//! The terms on which the council lets regions play.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    pub seconds: u32,
    /// The world was upgraded with its clock running, and is interrupted however short its outage was.
    pub is_withheld: bool,
}

/// It comes before the seconds, of which there are always more. Without it a lease is as in format 9.
const WITHHELD: u32 = 0;

impl BorshSerialize for Lease {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.is_withheld {
            true => (WITHHELD, self.seconds).serialize(writer),
            false => self.seconds.serialize(writer),
        }
    }
}

impl BorshDeserialize for Lease {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u32::deserialize_reader(reader)? {
            WITHHELD => Self { seconds: u32::deserialize_reader(reader)?, is_withheld: true },
            seconds => Self { seconds, is_withheld: false },
        })
    }
}
