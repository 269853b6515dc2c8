//! The identity of one connection to a server.

/// Tells one connection to a server from the next: what was asked on an old one is forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Connection(pub u64);
