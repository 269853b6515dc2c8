//! Shapes, as a user's GeoJSON and as the bytes that another agency has put in a region.

use baton_protocol::{AgencyId, Drawings, Point, ShapeChange, ShapeKey, Shapes, Tick};
use baton_shapes::{Atlas, Choice, Naming, ShapeSet, drawings, feature, read_geojson};

use crate::{Seeds, town::TOWN};

const ZONE: &str = r#"{"features":[{"properties":{"name":"zone","class":"a","status":[1]},"geometry":
    {"type":"Polygon","coordinates":[[[0,0],[1e-3,0],[0,1e-3]],[[1e-4,1e-4],[2e-4,1e-4],[1e-4,2e-4]]]}}]}"#;

fn parsed(data: &[u8]) -> Option<Drawings> {
    let shapes = read_geojson(&String::from_utf8_lossy(data), &Naming::default()).ok()?;
    drawings(&TOWN.world, &shapes).ok()
}

/// Whatever is taken can be listed, sketched and counted in.
pub fn run(data: &[u8]) {
    let raw = || Drawings::from([(ShapeKey::of("zone"), data.to_vec().into())]);
    let (world, owner, mut kept) = (&*TOWN.world, AgencyId(0), Shapes::default());
    kept.apply(owner, &ShapeChange::Drawn(parsed(data).unwrap_or_else(raw)), Tick(0));
    let all = Atlas::new(world, &[(world.home_of_shapes(owner), kept)]).choose(&Choice::default());
    for drawn in &all {
        feature(drawn, "fire", true);
        drawn.sketch();
    }
    let [inside, near] = [0.0, 9.0].map(|within_m| ShapeSet::new(world, all.clone(), within_m));
    for point in [0, 12_000, 99_999].map(|at| Point { x: at, y: at }) {
        assert!(inside.holders(point).all(|place| near.holds(place, point)));
    }
}

pub fn seeds() -> Seeds {
    let kept = parsed(ZONE.as_bytes()).expect("the zone is in the town");
    kept.into_values().map(Vec::from).chain([ZONE.into()]).collect()
}
