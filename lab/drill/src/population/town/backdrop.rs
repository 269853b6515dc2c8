//! What the map draws under the town's entities, as GeoJSON. No server knows of it.

use baton_setup::Projection;
use serde_json::{Value, json};

use super::{
    Blob, GROUNDS, LAKE, Metres, REFUGES, Town,
    streets::{Class, HIGHWAY_COLUMN, HIGHWAY_ROW, LAST, TOWN, place},
};

const FORESTS: [Blob; 3] = [
    Blob { centre: [2_520.0, 1_620.0], radii: [1_150.0, 620.0], rough: 0.2 },
    Blob { centre: [2_900.0, 250.0], radii: [420.0, 380.0], rough: 0.3 },
    Blob { centre: [60.0, 180.0], radii: [480.0, 330.0], rough: 0.3 },
];
const NAMES: [(&str, Metres); 3] = [
    ("Showground", [1_500.0, 1_160.0]),
    ("Ember Lake", LAKE.centre),
    ("Ironbark Forest", [1_800.0, 1_700.0]),
];

pub(super) fn feature(properties: Value, shape: &str, coordinates: Value) -> Value {
    let geometry = json!({"type": shape, "coordinates": coordinates});
    json!({"type": "Feature", "properties": properties, "geometry": geometry})
}

impl Town {
    pub fn backdrop(&self, projection: &Projection) -> Value {
        let degrees = |at: Metres| projection.lon_lat(self.point(at));
        let areas = (FORESTS.map(|blob| ("forest", blob)).into_iter())
            .chain([("town", TOWN), ("water", LAKE)])
            .chain(GROUNDS.map(|blob| ("park", blob)))
            .chain(REFUGES.map(|(_, blob)| ("park", blob)))
            .map(|(class, blob)| {
                let ring = Vec::from_iter(blob.outline().map(degrees));
                feature(json!({"class": class}), "Polygon", json!([ring]))
            });
        let links = self.streets.links.iter().flat_map(|(a, onward)| {
            let once = onward.iter().filter(move |(b, class)| a < b && *class == Class::Road);
            once.map(|(b, _)| [*a, *b].map(place).map(degrees))
        });
        let roads =
            feature(json!({"class": "road"}), "MultiLineString", json!(Vec::from_iter(links)));
        let highways = [
            ("Ember Highway", Vec::from_iter((0..=LAST[0]).map(|column| [column, HIGHWAY_ROW]))),
            ("Lake Road", Vec::from_iter((0..=LAST[1]).map(|row| [HIGHWAY_COLUMN, row]))),
        ];
        let highways = highways.map(|(name, corners)| {
            let way = self.degrees(projection, corners.into_iter().map(place));
            feature(json!({"class": "highway", "name": name}), "LineString", json!(way))
        });
        let names =
            NAMES.map(|(name, at)| feature(json!({"name": name}), "Point", json!(degrees(at))));
        let features = Vec::from_iter(areas.chain([roads]).chain(highways).chain(names));
        json!({"type": "FeatureCollection", "features": features})
    }
}
