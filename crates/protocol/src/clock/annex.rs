//! What entries have held since format 11, and an encoding that leaves older entries their bytes and hashes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::ClockEntry;
use crate::{Convictions, Recorders, StandingOrder};

/// The part of an entry that formats 9 and 10 lacked. An empty one takes no bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Annex {
    pub recorders: Recorders,
    pub convictions: Convictions,
    pub standing_order: Option<StandingOrder>,
}

/// It stands in place of the count of rejoins, which never comes near it. The annex and that count follow.
const HAS_ANNEX: u32 = u32::MAX;

impl BorshSerialize for ClockEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { edition, next_edition, height, time_us, schedule, signers, .. } = self;
        (edition, next_edition, height, time_us, schedule, signers).serialize(writer)?;
        let Self { catch_up_us, furthest, reached, leased, level_max, lease, .. } = self;
        (catch_up_us, furthest, reached, leased, level_max, lease).serialize(writer)?;
        let Self { motions, decision, enacted, act, annex, rejoins, .. } = self;
        (motions, decision, enacted, act).serialize(writer)?;
        if *annex != Annex::default() {
            (HAS_ANNEX, annex).serialize(writer)?;
        }
        rejoins.serialize(writer)
    }
}

impl BorshDeserialize for ClockEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (edition, next_edition, height, time_us, schedule, signers) = read(reader)?;
        let (catch_up_us, furthest, reached, leased, level_max, lease) = read(reader)?;
        let (motions, decision, enacted, act) = read(reader)?;
        let (annex, count) = match read(reader)? {
            HAS_ANNEX => match read(reader)? {
                (annex, count) if annex != Annex::default() => (annex, count),
                // An entry has one encoding, and so one hash.
                _ => return Err(io::ErrorKind::InvalidData.into()),
            },
            count => (Annex::default(), count),
        };
        Ok(Self {
            edition,
            next_edition,
            height,
            time_us,
            schedule,
            signers,
            catch_up_us,
            furthest,
            reached,
            leased,
            level_max,
            lease,
            motions,
            decision,
            enacted,
            act,
            rejoins: (0..count).map(|_| read(reader)).collect::<io::Result<_>>()?,
            annex,
        })
    }
}

fn read<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}
