//! Our types, as Malachite's driver wants them.
//!
//! The driver sees only header hashes, and no signatures: the vote set checks and keeps those.

use std::{convert::Infallible, fmt, sync::LazyLock};

use baton_protocol::{F_MAX, Hash};
use malachite_types::{self as m, LinearTimeouts, NilOrVal, SignedExtension, VoteType};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tendermint;

/// The only height that a driver knows. Each real height gets a new driver, so it needs no number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ThisHeight;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address(pub u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Value(pub Hash);

/// A group of this many seats, with one vote each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seats(pub usize);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub round: m::Round,
    pub value: Value,
    pub polka: m::Round,
    pub address: Address,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DriverVote {
    pub kind: VoteType,
    pub round: m::Round,
    pub value: NilOrVal<Hash>,
    pub address: Address,
}

impl m::Context for Tendermint {
    type Address = Address;
    type Height = ThisHeight;
    type ProposalPart = Proposal;
    type Proposal = Proposal;
    type Validator = Address;
    type ValidatorSet = Seats;
    type Timeouts = LinearTimeouts;
    type Value = Value;
    type Vote = DriverVote;
    type Extension = ();
    type SigningScheme = Tendermint;

    fn select_proposer<'a>(&self, _: &'a Seats, _: ThisHeight, _: m::Round) -> &'a Address {
        unreachable!("the driver is told each round's proposer, and never asks")
    }

    fn new_proposal(
        &self,
        _: ThisHeight,
        round: m::Round,
        value: Value,
        polka: m::Round,
        address: Address,
    ) -> Proposal {
        Proposal { round, value, polka, address }
    }

    fn new_prevote(
        &self,
        _: ThisHeight,
        round: m::Round,
        value: NilOrVal<Hash>,
        address: Address,
    ) -> DriverVote {
        DriverVote { kind: VoteType::Prevote, round, value, address }
    }

    fn new_precommit(
        &self,
        _: ThisHeight,
        round: m::Round,
        value: NilOrVal<Hash>,
        address: Address,
    ) -> DriverVote {
        DriverVote { kind: VoteType::Precommit, round, value, address }
    }
}

impl m::SigningScheme for Tendermint {
    type DecodingError = Infallible;
    type Signature = ();
    type PublicKey = ();
    type PrivateKey = ();

    fn decode_signature(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }
    fn encode_signature((): &()) -> Vec<u8> {
        Vec::new()
    }
    fn decode_public_key(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }
    fn encode_public_key((): &()) -> Vec<u8> {
        Vec::new()
    }
}

impl m::Height for ThisHeight {
    const ZERO: Self = Self;
    const INITIAL: Self = Self;

    fn increment_by(&self, _: u64) -> Self {
        Self
    }
    fn decrement_by(&self, _: u64) -> Option<Self> {
        None
    }
    fn as_u64(&self) -> u64 {
        0
    }
}

impl fmt::Display for ThisHeight {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("this height")
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seat {}", self.0)
    }
}

impl m::Address for Address {}

impl m::Validator<Tendermint> for Address {
    fn address(&self) -> &Address {
        self
    }
    fn public_key(&self) -> &() {
        &()
    }
    fn voting_power(&self) -> u64 {
        1
    }
}

impl m::ValidatorSet<Tendermint> for Seats {
    fn count(&self) -> usize {
        self.0
    }
    fn total_voting_power(&self) -> u64 {
        self.0 as u64
    }
    fn get_by_address(&self, address: &Address) -> Option<&Address> {
        self.get_by_index(address.0.into())
    }
    fn get_by_index(&self, index: usize) -> Option<&Address> {
        static ALL: LazyLock<Vec<Address>> =
            LazyLock::new(|| (0..=3 * F_MAX).map(Address).collect());
        ALL[..self.0].get(index)
    }
}

impl m::Value for Value {
    type Id = Hash;
    fn id(&self) -> Hash {
        self.0
    }
}

impl m::Proposal<Tendermint> for Proposal {
    fn height(&self) -> ThisHeight {
        ThisHeight
    }
    fn round(&self) -> m::Round {
        self.round
    }
    fn value(&self) -> &Value {
        &self.value
    }
    fn take_value(self) -> Value {
        self.value
    }
    fn pol_round(&self) -> m::Round {
        self.polka
    }
    fn validator_address(&self) -> &Address {
        &self.address
    }
}

impl m::ProposalPart<Tendermint> for Proposal {
    fn is_first(&self) -> bool {
        true
    }
    fn is_last(&self) -> bool {
        true
    }
}

impl m::Vote<Tendermint> for DriverVote {
    fn height(&self) -> ThisHeight {
        ThisHeight
    }
    fn round(&self) -> m::Round {
        self.round
    }
    fn value(&self) -> &NilOrVal<Hash> {
        &self.value
    }
    fn take_value(self) -> NilOrVal<Hash> {
        self.value
    }
    fn vote_type(&self) -> VoteType {
        self.kind
    }
    fn validator_address(&self) -> &Address {
        &self.address
    }
    fn extension(&self) -> Option<&SignedExtension<Tendermint>> {
        None
    }
    fn take_extension(&mut self) -> Option<SignedExtension<Tendermint>> {
        None
    }
    fn extend(self, _: SignedExtension<Tendermint>) -> Self {
        self
    }
}

#[cfg(test)]
mod tests {
    use m::ValidatorSet;

    use super::*;

    #[test]
    fn the_driver_finds_every_seat_of_the_largest_group_and_no_other() {
        let (last, seats) = (3 * F_MAX, Seats(3 * usize::from(F_MAX) + 1));
        assert_eq!(seats.get_by_address(&Address(last)), Some(&Address(last)));
        assert_eq!(seats.get_by_index(seats.count()), None);
    }
}
