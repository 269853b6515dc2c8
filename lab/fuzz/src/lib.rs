//! The fuzz targets, and the code that makes their seeds.
//!
//! Most inputs are scripts: encoded values one after another. Where a hash or a signature would stop
//! a mutation at the door, [`mend`] makes it good again with the keys that the attacker would hold.

pub mod bridge;
pub mod disk;
pub mod files;
pub mod framing;
pub mod gateway;
mod mend;
pub mod node;
pub mod packed;
mod played;
pub mod recording;
pub mod region;
pub mod schedule;
pub mod session;
pub mod shapes;
mod town;

use borsh::{BorshDeserialize, BorshSerialize};

pub type Seeds = Vec<Vec<u8>>;

/// As many values as decode.
fn script<T: BorshDeserialize>(mut data: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || T::deserialize(&mut data).ok()).take(256)
}

fn scripted<T: BorshSerialize>(steps: impl IntoIterator<Item = T>) -> Vec<u8> {
    steps.into_iter().flat_map(|step| baton_protocol::encode(&step)).collect()
}
