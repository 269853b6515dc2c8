//! One entity at one tick, in the same columns for every format.

use anyhow::Result;
use baton_audit::{Owned, Schedules};
use baton_protocol::*;
use baton_setup::{ExerciseTime, Projection, metres, wall_time};
use serde::{Serialize, Serializer};

use crate::{output::word, view::agency_name};

pub trait Sink {
    fn add(&mut self, row: Row) -> Result<()>;
    fn finish(self: Box<Self>) -> Result<()>;
}

#[derive(Serialize)]
pub struct Row {
    pub tick: Tick,
    /// When the tick was due. A group that was cut off may have played ticks that never were.
    #[serde(rename = "time", serialize_with = "as_date")]
    pub unix_us: Option<i64>,
    pub exercise_s: f64,
    /// This is not called `id`, because GDAL takes a property of that name for the feature's own
    /// id, which must not repeat.
    pub entity: EntityId,
    pub kind: String,
    pub agency: String,
    pub region: RegionId,
    #[serde(skip)]
    pub lon_lat: [f64; 2],
    pub x_m: f64,
    pub y_m: f64,
    pub hops: u32,
    pub status: &'static str,
    /// The vehicle that it rides in.
    pub aboard: Option<EntityId>,
    #[serde(serialize_with = "as_hex")]
    pub attributes: Attributes,
}

pub struct Rows<'a> {
    world: &'a World,
    schedules: Schedules,
    projection: Projection,
    kinds: [String; Kind::ALL.len()],
}

impl<'a> Rows<'a> {
    pub fn new(world: &'a World, schedules: Schedules) -> Self {
        Self {
            world,
            schedules,
            projection: Projection::new(world.origin()),
            kinds: Kind::ALL.map(word),
        }
    }

    pub fn row(&self, tick: Tick, &Owned { owner, entity, position, is_set_aside }: &Owned) -> Row {
        let (status, aboard) = match entity.status {
            _ if is_set_aside => ("set_aside", None),
            Status::Free => ("free", None),
            Status::Held { .. } => ("held", None),
            Status::Refused { .. } => ("refused", None),
            Status::Aboard(vehicle) => ("aboard", Some(vehicle)),
        };
        Row {
            tick,
            unix_us: self.schedules.due(tick),
            exercise_s: ExerciseTime::of(self.world, tick).seconds(),
            entity: entity.id,
            kind: self.kinds[entity.kind as usize].clone(),
            agency: agency_name(self.world, entity.agency),
            region: owner,
            lon_lat: self.projection.lon_lat(position),
            x_m: metres(position.x),
            y_m: metres(position.y),
            hops: entity.hops,
            status,
            aboard,
            attributes: entity.attributes.clone(),
        }
    }
}

fn as_date<S: Serializer>(unix_us: &Option<i64>, to: S) -> Result<S::Ok, S::Error> {
    unix_us.map(wall_time).serialize(to)
}

fn as_hex<S: Serializer>(bytes: &Attributes, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_str(&hex::encode(&**bytes))
}
