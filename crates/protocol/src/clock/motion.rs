//! A change of the clock, as agencies ask for it. Any f+1 that hold seats may. So one of them is
//! honest, and no f can keep the rest from doing it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ClockChange, Domain, Hash, Hashable, ScheduleError, SecretKey, Signatures, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockMotion {
    /// One more than the count of motions that the council had decided when it was drafted. The
    /// council decides one motion of each number, so a signature is good only until the next decision.
    pub number: u64,
    pub change: ClockChange,
    /// When it is to take effect, in microseconds of Unix time.
    pub at_us: i64,
    /// Its signers have seen that the world is interrupted, and give up the ticks that it has missed.
    pub follows_outage: bool,
}

impl Hashable for ClockMotion {
    const DOMAIN: Domain = Domain::Motion;
}

/// A motion and the signatures that it has gathered, which may still be too few.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedMotion {
    pub motion: ClockMotion,
    pub signatures: Signatures,
}

impl SignedMotion {
    pub fn unsigned(motion: ClockMotion) -> Self {
        Self { motion, signatures: Signatures::default() }
    }

    /// Adds an agency's signature, in place of any that it had.
    pub fn sign(&mut self, world: &World, key: &SecretKey) -> Result<(), ScheduleError> {
        self.signatures.add(world.edition(), key, self.statement(world))
    }

    /// Checks that it has f+1 signatures, and no false one.
    pub fn check(&self, world: &World) -> Result<(), ScheduleError> {
        self.signatures.check(world.edition(), self.statement(world), world.f() + 1)
    }

    fn statement(&self, world: &World) -> Hash {
        Hash::of(Domain::ScheduleSigned, &(world.id(), self.motion.hash()))
    }
}
