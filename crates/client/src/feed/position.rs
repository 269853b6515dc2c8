//! Who reads a region, and where in its chain each reader is.

use baton_protocol::*;

use crate::{Ticket, ticket::Part};

/// Who reads a region. Each has at most one place in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Owner {
    Stream(Ticket),
    Commands,
    /// See [`Session::track`](crate::Session::track).
    Tracker,
    Snapshot(Part),
}

/// A place in a region's chain.
#[derive(Clone, Copy, Debug)]
pub(super) struct Position {
    /// The next tick to read. It is `None` for a reader that asked for the newest block and has yet
    /// to get it.
    pub next: Option<Tick>,
    /// The hash of the previous header, once one has been seen.
    pub parent: Option<Hash>,
}

impl Position {
    pub fn after(header: &Hashed<Header>) -> Self {
        Self { next: Some(header.last_tick.next()), parent: Some(header.next_parent()) }
    }

    pub fn is_within(&self, header: &Header) -> bool {
        self.next.is_some_and(|next| (header.first_tick..=header.last_tick).contains(&next))
    }

    /// P4: whether this is the next block, with no gap, no rewind and no change of branch.
    pub fn leads_to(&self, header: &Header) -> bool {
        let joins = |parent| parent == header.parent && self.next == Some(header.first_tick);
        self.is_within(header) && self.parent.is_none_or(joins)
    }
}
