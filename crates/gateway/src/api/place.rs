//! A place in JSON is an object. Serde would also take an array for its fields in order, and so read
//! GeoJSON's `[lon, lat]` as metres. `build.rs` has serde derive the functions that these two call.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{MapAccess, Visitor, value::MapAccessDeserializer},
};

use super::Place;

impl Serialize for Place {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Place::serialize(self, to)
    }
}

impl<'a> Deserialize<'a> for Place {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Object)
    }
}

struct Object;

impl<'a> Visitor<'a> for Object {
    type Value = Place;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object with x_m and y_m, or with lon and lat")
    }

    fn visit_map<A: MapAccess<'a>>(self, fields: A) -> Result<Place, A::Error> {
        Place::deserialize(MapAccessDeserializer::new(fields))
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;
    use crate::api::incoming::position;

    #[test]
    fn a_place_is_never_read_from_an_array() {
        let read = |json| serde_json::from_str::<Place>(json).ok();
        assert_eq!(read("[8.51, 47.31]"), None);
        assert_eq!(read(r#"{"lon": 8.51, "lat": 47.31}"#).unwrap().lon, Some(8.51));
    }

    #[test]
    fn a_place_whose_degrees_and_metres_disagree_is_refused() {
        let world = Fixture::with(1, 1, 1, |_, _| Vec::new(), |_| {}).world;
        let [lon, lat] = world.origin().map(Some);
        let at =
            |x| position(&world, "at", Some(&Place { x_m: Some(x), y_m: Some(0.0), lon, lat }));
        assert_eq!([0.0, 0.05, 1.0].map(|x| at(x).is_ok()), [true, true, false]);
    }
}
