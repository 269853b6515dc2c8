//! Authenticated, framed links between a world's members: TCP and mutual TLS 1.3, on one thread.
//!
//! An [`Endpoint`] is driven by a plain loop:
//!
//! ```no_run
//! # use baton_protocol::{LinkEvent, Moment, Outlet};
//! # fn echo(mut endpoint: baton_transport::Endpoint) {
//! let mut events = Vec::new();
//! loop {
//!     endpoint.poll(Moment::NEVER, &mut events);
//!     for event in events.drain(..) {
//!         if let LinkEvent::Frame(link, frame) = event {
//!             endpoint.send(link, &frame);
//!         }
//!     }
//!     endpoint.flush();
//! }
//! # }
//! ```
//!
//! Between an `Up` and its `Down`, frames of one [`Class`](baton_protocol::Class) arrive whole, in order
//! and once. Two servers have a connection for each class. Bulk is paced (`pace.rs`) by the delay that
//! the votes meet (`delay.rs`), so that it fills a link and not the link's queue.
//!
//! A server reads each agency's traffic only as fast as that agency's share of a core allows, and TCP
//! makes the sender wait. `bounds.rs` has the shares and the prices, and `rate_limit.rs` applies them.

mod alarm;
mod bounds;
mod clock;
mod connection;
mod delay;
mod dial;
mod endpoint;
mod format;
mod frames;
mod kept_alive;
mod knock;
mod knock_filter;
mod lateness;
mod listener;
mod liveness;
mod meter;
mod overhead;
mod pace;
mod passive_links;
mod rate_limit;
mod records;
mod retries;
mod socket;
mod tls;

pub use clock::now;
pub use endpoint::{Endpoint, EndpointError, Waker};
pub use kept_alive::KeptAlive;
pub use listener::listen;
pub use meter::{Direction, Meter};
