//! Counting an endpoint's bytes.

use baton_protocol::{Class, Link};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    Sent,
    Received,
}

/// It is told the length of each write to a link's socket, and of each read. That includes TLS, but
/// not TCP's and IP's headers, nor anything that passed before the other end had proven its key.
pub type Meter = Box<dyn FnMut(Link, Class, Direction, usize) + Send>;
