//! A schedule without plans is encoded as in formats 8 and 9, so the signatures of those still hold.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Schedule;

/// Set in the rate of ticks, which never comes near it, if plans follow the spans.
const HAS_PLANS: u32 = 1 << 31;

impl BorshSerialize for Schedule {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { number, tick_hz, base, spans, plans } = self;
        match plans.is_empty() {
            true => (number, tick_hz, base, spans).serialize(writer),
            false => (number, tick_hz | HAS_PLANS, base, spans, plans).serialize(writer),
        }
    }
}

impl BorshDeserialize for Schedule {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (number, rate, base, spans) = <(_, u32, _, _)>::deserialize_reader(reader)?;
        let has_plans = rate & HAS_PLANS != 0;
        let plans = if has_plans { Vec::deserialize_reader(reader)? } else { Vec::new() };
        if has_plans && plans.is_empty() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Self { number, tick_hz: rate & !HAS_PLANS, base, spans, plans })
    }
}
