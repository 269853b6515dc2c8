//! The kinds of number that are packed, and how long each kind has lately been.

/// Numbers of one field tend to be of one size, so each is written for the size of those before it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Field {
    /// Tags, flags and short lists. They have nothing in common, so this one field does not adapt.
    Small,
    Region,
    Neighbour,
    Height,
    Tick,
    Events,
    Birthplace,
    Serial,
    IdStep,
    Agency,
    Born,
    Hops,
    Speed,
    TurnTicks,
    Edge,
    Velocity,
    Residue,
    Since,
    Until,
    Attributes,
    Lifetime,
    FirstNumber,
    CommandStep,
    Count,
    Heading,
    Sequence,
    Leaf,
    ReportedVelocity,
    Altitude,
    Length,
}

impl Field {
    const COUNT: usize = Self::Length as usize + 1;

    /// How many bits the first number of this field is expected to have.
    fn usual_bits(self) -> u16 {
        use Field::*;
        match self {
            Small | Hops => 1,
            Height | Residue | Leaf => 2,
            Region | Tick | Agency => 3,
            Neighbour | Events => 4,
            Birthplace | Attributes => 5,
            IdStep | TurnTicks | Since | Until | CommandStep | Count | Sequence | Born => 9,
            Edge | Length => 10,
            Serial | Velocity | Speed | Lifetime => 13,
            ReportedVelocity => 14,
            FirstNumber | Heading | Altitude => 16,
        }
    }
}

/// For each field, a running mean of its numbers' lengths, in sixteenths of a bit. It is zero until
/// the field is first used.
#[derive(Default)]
pub(super) struct Sizes([u16; Field::COUNT]);

impl Sizes {
    #[inline]
    fn mean(&self, field: Field) -> u16 {
        match self.0[field as usize] {
            0 => 16 * field.usual_bits(),
            mean => mean,
        }
    }

    /// How many bits of the field's next number are written whatever its size.
    #[inline]
    pub fn low_bits(&self, field: Field) -> u32 {
        u32::from(self.mean(field).saturating_sub(8) / 16).min(31)
    }

    #[inline]
    pub fn note(&mut self, field: Field, number: u64) {
        if field != Field::Small {
            let bits = (u64::BITS - number.leading_zeros()) as u16;
            self.0[field as usize] = ((3 * self.mean(field) + 16 * bits) / 4).max(1);
        }
    }
}
