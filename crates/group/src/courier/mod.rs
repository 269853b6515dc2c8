//! Carries each block's batches to the neighbouring chains. The bytes go ahead, and the certificate follows.
//!
//! Each seat sends a *notice* as it prevotes a block, and with it the block's batches. Its precommit goes to
//! all the neighbour's seats, which can count as well as we can. So they have the certificate when we do.
//!
//! ```text
//!   our crew        prevote ──┬──► precommit ──┬──► commit ──┐
//!                          notice             seal      certificate, in case a seal was lost
//!   their crew                └──► hold ───────┴──► inbox ◄──┘
//! ```
//!
//! That is for blocks with releases, and for a chain that is on time (`haste`). Otherwise the batches go with the
//! certificate, to f+1 partners.
//!
//! `dispatcher` sends each `parcel`. `collector` holds what has no certificate yet, and `receiving` takes
//! it from there to the inboxes. `arrivals` has a proposer wait for a neighbour that is a little late.
//! With notices from all of a neighbour's seats, and by its `record`, a proposer may bet on its batches.
//! All that is lost here is left to each region's `relayer`.

mod arrivals;
mod collector;
mod dispatcher;
mod haste;
mod parcel;
mod receiving;
mod record;

pub(crate) use arrivals::Arrivals;
use collector::Collector;
pub(crate) use dispatcher::Dispatcher;
pub(crate) use parcel::Parcel;
pub(crate) use receiving::Receiver;

#[derive(Default)]
pub(crate) struct Courier {
    pub dispatcher: Dispatcher,
    pub receiver: Receiver,
}
