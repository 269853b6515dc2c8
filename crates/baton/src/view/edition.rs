//! Which edition of the world an answer goes by.

use std::fmt;

use baton_protocol::{Edition, EditionId, Hash};
use serde::Serialize;

#[derive(Serialize)]
pub struct EditionView {
    number: EditionId,
    /// It hashes the world file and every amendment so far.
    id: Hash,
}

impl EditionView {
    pub fn of(edition: &Edition) -> Self {
        Self { number: edition.id(), id: edition.hash() }
    }
}

impl fmt::Display for EditionView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "epoch {}, whose id is {}", self.number, self.id)
    }
}
