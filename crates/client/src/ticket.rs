//! Names for requests, so that what is fetched can be handed to whoever asked for it.

use baton_protocol::RegionId;

/// Names one request, and so the updates that answer it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);

/// One thing that a snapshot reads from `region`: its state, or its verdicts on a neighbour's
/// releases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Part {
    pub ticket: Ticket,
    pub region: RegionId,
    pub verdicts_for: Option<RegionId>,
}

/// A command, or a batch of rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Write {
    Command(baton_protocol::CommandId),
    Rows(Ticket),
}
