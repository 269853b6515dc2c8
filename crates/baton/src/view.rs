//! The protocol's values as people and their scripts want them: in metres, and with names.

mod certificate;
mod clock;
mod council;
mod edition;
mod entity;
mod event;
mod recorders;
mod world;

use std::fmt;

use baton_protocol::{AgencyId, FullLink, ServerId, World};
pub use certificate::CertificateView;
pub use clock::{ClockView, PlannedSpeed, utc};
pub use council::CouncilRow;
pub use edition::EditionView;
pub use entity::EntityView;
pub use event::EventView;
pub use recorders::{RecorderView, RecordersView};
use serde::Serialize;
pub use world::WorldView;

/// A server is always named with its agency, since that is who answers for it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct ServerView {
    server: ServerId,
    agency: String,
}

impl ServerView {
    pub fn new(world: &World, server: ServerId) -> Self {
        Self { server, agency: agency_name(world, world.edition().agency_of(server)) }
    }
}

impl fmt::Display for ServerView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "server {} ({})", self.server, self.agency)
    }
}

/// An agency's name, or its number if the world has no such agency. More than f colluders can
/// certify one that does not exist.
pub fn agency_name(world: &World, agency: AgencyId) -> String {
    world
        .edition()
        .agencies()
        .get(agency.index())
        .map_or_else(|| format!("#{agency}"), |a| a.name.clone())
}

/// Whose link is full, and which way, if this server says that `link` is.
pub fn blame_for(world: &World, server: ServerId, link: FullLink) -> (AgencyId, &'static str) {
    match link {
        FullLink::Sending => (world.edition().agency_of(server), "sending"),
        FullLink::Receiving => (world.edition().agency_of(server), "receiving"),
        FullLink::To(other) => (world.edition().agency_of(other), "receiving"),
    }
}
