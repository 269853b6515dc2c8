//! An entity, under its owner at one tick.

use std::fmt;

use baton_client::Listed;
use baton_protocol::*;
use baton_setup::{Projection, metres, speed_mps};
use serde::Serialize;

use super::agency_name;
use crate::output::word;

#[derive(Serialize)]
pub struct EntityView {
    id: EntityId,
    kind: Kind,
    agency: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    offered_to: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    lent_to: Option<String>,
    region: RegionId,
    at_m: [f64; 2],
    lon_lat: [f64; 2],
    speed_mps: f64,
    planned_speed_mps: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    actual_speed_mps: Option<f64>,
    /// East and north.
    velocity_mps: [f64; 2],
    #[serde(skip)]
    velocity: Velocity,
    hops: u32,
    #[serde(flatten)]
    status: StatusView,
    /// In hex.
    attributes: String,
    name: Option<String>,
    r#type: Option<String>,
    priority: &'static str,
    tags: Vec<String>,
    key: Option<String>,
    report_tick: Option<Tick>,
    altitude_m: Option<f64>,
    heading_deg: Option<f64>,
}

#[derive(Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum StatusView {
    Free,
    Crossing { to: RegionId },
    Held { to: RegionId },
    Refused { to: RegionId },
    Aboard { vehicle: EntityId },
    SetAside,
}

impl EntityView {
    /// The names of the columns of its text.
    pub const HEADING: &str = "id\tkind\tagency\tregion\teast m\tnorth m\tm/s\thops\tstatus\tname";

    pub fn new(world: &World, region: RegionId, listed: &Listed) -> Self {
        let Listed { entity, position, velocity, crossing_to, is_set_aside } = listed;
        let status = match *crossing_to {
            Some(to) => StatusView::Crossing { to },
            None if *is_set_aside => StatusView::SetAside,
            None => entity.status.into(),
        };
        let (label, fix) = (&entity.extras.label, entity.extras.fix);
        Self {
            id: entity.id,
            kind: entity.kind,
            agency: agency_name(world, entity.agency),
            offered_to: entity.offered_to().map(|it| agency_name(world, it)),
            lent_to: entity.lent_to().map(|it| agency_name(world, it)),
            region,
            at_m: [position.x, position.y].map(metres),
            lon_lat: Projection::new(world.origin()).lon_lat(*position),
            speed_mps: speed_mps(*velocity),
            planned_speed_mps: f64::from(entity.speed) / 1e3,
            actual_speed_mps: None,
            velocity_mps: [velocity.x, velocity.y].map(metres),
            velocity: *velocity,
            hops: entity.hops,
            status,
            attributes: hex::encode(&*entity.attributes),
            name: entity.name().map(|name| name.to_string()),
            r#type: label.r#type.as_deref().map(String::from),
            priority: label.priority.word(),
            tags: label.tags.to_strings(),
            key: entity.extras.key.as_deref().map(String::from),
            report_tick: fix.map(|fix| fix.tick),
            altitude_m: fix.and_then(|fix| fix.altitude).map(metres),
            heading_deg: fix.and_then(Fix::heading_deg),
        }
    }

    /// A snapshot's JSON is stored and compared across formats, so its `speed_mps` is the planned speed.
    pub fn in_snapshot(self) -> Self {
        Self { speed_mps: self.planned_speed_mps, actual_speed_mps: Some(self.speed_mps), ..self }
    }
}

impl From<Status> for StatusView {
    fn from(status: Status) -> Self {
        match status {
            Status::Free => Self::Free,
            Status::Held { to, .. } => Self::Held { to },
            Status::Refused { to, .. } => Self::Refused { to },
            Status::Aboard(vehicle) => Self::Aboard { vehicle },
        }
    }
}

impl fmt::Display for EntityView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, kind, agency, region, at_m: [x, y], velocity, hops, status, .. } = self;
        let (kind, speed_mps) = (word(kind), speed_mps(*velocity));
        write!(
            f,
            "{id}\t{kind}\t{agency}\t{region}\t{x:.1}\t{y:.1}\t{speed_mps}\t{hops}\t{status}"
        )?;
        self.offered_to.iter().try_for_each(|agency| write!(f, ", offered to {agency}"))?;
        self.lent_to.iter().try_for_each(|agency| write!(f, ", lent to {agency}"))?;
        self.name.iter().try_for_each(|name| write!(f, "\t{name}"))
    }
}

impl fmt::Display for StatusView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Free => write!(f, "free"),
            Self::Crossing { to } => write!(f, "crossing to region {to}"),
            Self::Held { to } => write!(f, "held at the border with region {to}"),
            Self::Refused { to } => write!(f, "refused by region {to}"),
            Self::Aboard { vehicle } => write!(f, "aboard {vehicle}"),
            Self::SetAside => write!(f, "set aside until its id is free"),
        }
    }
}
