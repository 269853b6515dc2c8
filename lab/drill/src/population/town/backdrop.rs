//! What the map draws under the town's entities, as GeoJSON. No server knows of it.

use baton_setup::Projection;
use serde_json::{Value, json};

use super::{
    Blob, GROUNDS, LAKE, Metres, REFUGES, Town,
    streets::{Class, TOWN, place},
};

const FORESTS: [Blob; 3] = [
    Blob { centre: [2_520.0, 1_620.0], radii: [1_150.0, 620.0], rough: 0.2 },
    Blob { centre: [2_900.0, 250.0], radii: [420.0, 380.0], rough: 0.3 },
    Blob { centre: [60.0, 180.0], radii: [480.0, 330.0], rough: 0.3 },
];
const NAMES: [(&str, Metres); 5] = [
    ("Showground", [1_500.0, 1_160.0]),
    ("Ember Lake", LAKE.centre),
    ("Ironbark Forest", [1_800.0, 1_700.0]),
    ("West refuge", [170.0, 1_090.0]),
    ("South refuge", [1_420.0, 130.0]),
];

impl Town {
    pub fn backdrop(&self, projection: &Projection) -> Value {
        let degrees = |at: Metres| projection.lon_lat(self.point(at));
        let feature = |properties: Value, shape: &str, coordinates: Value| {
            let geometry = json!({"type": shape, "coordinates": coordinates});
            json!({"type": "Feature", "properties": properties, "geometry": geometry})
        };
        let areas = (FORESTS.map(|blob| ("forest", blob)).into_iter())
            .chain([("town", TOWN), ("water", LAKE)])
            .chain(GROUNDS.map(|blob| ("park", blob)))
            .chain(REFUGES.map(|(_, blob)| ("park", blob)))
            .map(|(class, blob)| {
                let ring = Vec::from_iter(blob.outline().map(degrees));
                feature(json!({"class": class}), "Polygon", json!([ring]))
            });
        let roads = [("road", Class::Road), ("highway", Class::Highway)].map(|(name, class)| {
            let links = self.streets.links.iter().flat_map(|(a, onward)| {
                let once = onward.iter().filter(move |(b, of)| a < b && *of == class);
                once.map(|(b, _)| [*a, *b].map(place).map(degrees))
            });
            feature(json!({"class": name}), "MultiLineString", json!(Vec::from_iter(links)))
        });
        let names =
            NAMES.map(|(name, at)| feature(json!({"name": name}), "Point", json!(degrees(at))));
        let features = Vec::from_iter(areas.chain(roads).chain(names));
        json!({"type": "FeatureCollection", "features": features})
    }
}
