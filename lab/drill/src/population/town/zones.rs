//! The town's shapes, as GeoJSON: its evacuation zones, a closed road and the fire's perimeter.

use std::{f64::consts::FRAC_PI_2, time::Duration};

use baton_protocol::AgencyId;
use baton_setup::Projection;
use serde_json::{Value, json};

use super::{
    FIRE, FIRE_GROWTH, FIRE_SERVICE, Metres, POLICE, REFUGES, TOWN_LIFETIME, Town,
    backdrop::feature,
    between,
    streets::{HIGHWAY_ROW, TOWN, place},
};

/// The town's quarters, anticlockwise from the north-east, each with its status.
const QUARTERS: [(&str, &str); 4] = [
    ("Ridgeside", "Leave now"),
    ("Lakeview", "Prepare"),
    ("Old Town", "Prepare"),
    ("Mill Flat", "Leave now"),
];
/// The perimeter is this share wider than the flames, whose glow would hide it.
const MARGIN: f64 = 0.08;
const REFUGE_NAMES: [&str; 2] = ["West refuge", "South refuge"];

impl Town {
    /// With the agency that draws them.
    pub fn zones(&self, projection: &Projection) -> (AgencyId, Value) {
        const SIDES: u32 = 45;
        let quarters = (0..).zip(QUARTERS).map(|(quarter, (name, status))| {
            let angle =
                |side| FRAC_PI_2 * (f64::from(quarter) + f64::from(side) / f64::from(SIDES));
            let edge = (0..=SIDES).map(|side| TOWN.edge(angle(side)));
            let ring = [TOWN.centre].into_iter().chain(edge).chain([TOWN.centre]);
            let properties = json!({"name": name, "class": "zone", "status": status});
            feature(properties, "Polygon", json!([self.degrees(projection, ring)]))
        });
        let refuges = REFUGE_NAMES.into_iter().zip(REFUGES).map(|(name, (_, field))| {
            let ring = self.degrees(projection, field.outline());
            feature(json!({"name": name, "class": "shelter"}), "Polygon", json!([ring]))
        });
        let road = self.degrees(projection, (32..=39).map(|column| place([column, HIGHWAY_ROW])));
        let closure = feature(
            json!({"name": "Highway closed", "class": "closure"}),
            "LineString",
            json!(road),
        );
        let features = Vec::from_iter(quarters.chain(refuges).chain([closure]));
        (POLICE, json!({"type": "FeatureCollection", "features": features}))
    }

    /// The fire's edge at this time, with the agency that draws it.
    pub fn perimeter(&self, projection: &Projection, elapsed: Duration) -> (AgencyId, Value) {
        let size = 1.0 + MARGIN + (FIRE_GROWTH - 1.0) * elapsed.div_duration_f64(TOWN_LIFETIME);
        let edge = FIRE.outline().map(|at| between(FIRE.centre, at, size));
        let properties = json!({"name": "Ironbark fire", "class": "perimeter"});
        (FIRE_SERVICE, feature(properties, "Polygon", json!([self.degrees(projection, edge)])))
    }

    pub(super) fn degrees(
        &self,
        projection: &Projection,
        way: impl Iterator<Item = Metres>,
    ) -> Vec<[f64; 2]> {
        way.map(|at| projection.lon_lat(self.point(at))).collect()
    }
}
