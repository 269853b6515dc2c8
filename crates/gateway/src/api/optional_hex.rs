//! Bytes that may be absent are hex in JSON, as all bytes are. `build.rs` names this for serde.

use serde::{Deserializer, Serialize, Serializer};

pub fn serialize<S: Serializer>(bytes: &Option<Vec<u8>>, to: S) -> Result<S::Ok, S::Error> {
    bytes.as_ref().map(hex::encode).serialize(to)
}

pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Option<Vec<u8>>, D::Error> {
    hex::deserialize(from).map(Some)
}
