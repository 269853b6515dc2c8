use serde_json::{Value, json};

use super::{Home, US, shape, world_at};
use crate::{Choice, Naming, Revision, feature, read_geojson};

fn triangle() -> Value {
    json!({"type": "Polygon", "coordinates": [[[0.0, 0.0], [0.1, 0.0], [0.0, 0.30000000000000004], [0.0, 0.0]]]})
}

fn collection(features: &[(Value, Value)]) -> String {
    let feature =
        |(properties, geometry): &_| json!({"properties": properties, "geometry": geometry});
    json!({"type": "FeatureCollection", "features": Vec::from_iter(features.iter().map(feature))})
        .to_string()
}

#[test]
fn a_shape_comes_back_to_the_bit_and_can_be_drawn_again_from_that() {
    let given =
        json!({"SA1": 7.0, "name": "kept", "class": "kept too", "agency": {"a": [1, null]}});
    let naming = Naming { name: None, name_from: Some("sa1".into()), class: "zone".parse().ok() };
    let shapes = read_geojson(&collection(&[(given.clone(), triangle())]), &naming).unwrap();
    let mut home = Home::new(world_at([0.0; 2]));
    home.draw(US, &shapes);
    let text = feature(&home.atlas().choose(&Choice::default())[0], "fire", true);
    let mut due =
        json!({"baton_name": "7", "baton_class": "zone", "baton_agency": "fire", "baton_tick": 0});
    due.as_object_mut().unwrap().extend(given.as_object().unwrap().clone());
    due["baton_overrides"] = json!("name=kept; class=kept too");
    let due = json!({"type": "Feature", "properties": due, "geometry": triangle()});
    assert_eq!(text.parse::<Value>().unwrap(), due);
    assert_eq!(read_geojson(&text, &Naming::default()).unwrap(), shapes);
    for (listed, edited) in [(r#""kept""#, r#""Hall""#), (r#""kept too""#, r#""shelter""#)] {
        assert!(read_geojson(&text.replace(listed, edited), &Naming::default()).is_err());
    }
    let as_listed = Naming { name_from: Some("baton_name".into()), ..Naming::default() };
    assert_eq!(read_geojson(&text, &as_listed).unwrap(), shapes);
}

#[test]
fn a_listed_shape_whose_own_name_and_class_agree_needs_no_option() {
    let given = json!({"Name": " ZONE  7", "class": "Zone"});
    let shapes = read_geojson(&collection(&[(given, triangle())]), &Naming::default()).unwrap();
    let mut home = Home::new(world_at([0.0; 2]));
    home.draw(US, &shapes);
    let text = feature(&home.atlas().choose(&Choice::default())[0], "fire", true);
    assert_eq!(read_geojson(&text, &Naming::default()).unwrap(), shapes);
}

#[test]
fn a_file_as_other_tools_write_it_gives_the_same_shape() {
    let open_with_heights = [[0.0, 0.0, 9.0], [0.1, 0.0, 9.0], [0.0, 0.1 + 0.2, 9.0]];
    for geometry in [
        json!({"type": "Polygon", "coordinates": [open_with_heights]}),
        json!({"type": "MultiPolygon", "coordinates": [triangle()["coordinates"]]}),
        json!({"type": "GeometryCollection", "geometries": [triangle()]}),
    ] {
        let bare =
            (geometry.to_string(), Naming { name: "Zone 7".parse().ok(), ..Naming::default() });
        let marked = format!("\u{feff}{}", collection(&[(json!({"NAME ": " Zone  7"}), geometry)]));
        for (text, naming) in [bare, (marked, Naming::default())] {
            let (read, due) =
                (read_geojson(&text, &naming).unwrap().remove(0), shape("Zone 7", triangle()));
            assert_eq!((read.name, read.geometry), (due.name, due.geometry), "{text}");
        }
    }
}

#[test]
fn a_refusal_names_its_cause() {
    let (world, a) = (world_at([0.0; 2]), || json!({"name": "a"}));
    let of = |kind: &str, points: Value| {
        collection(&[(a(), json!({"type": kind, "coordinates": points}))])
    };
    let with = |properties| collection(&[(a(), triangle()), (properties, triangle())]);
    let projected = json!({"crs": {"properties": {"name": "EPSG:7855"}}, "features": []});
    let mut on_agd66 = triangle();
    on_agd66["crs"] = json!({"type": "name", "properties": {"name": "EPSG:4202"}});
    for (text, cause) in [
        ("name,wkt".into(), "it is not GeoJSON"),
        (collection(&[]), "give 1 to 10000 shapes"),
        (projected.to_string(), "EPSG:7855"),
        (collection(&[(a(), on_agd66)]), "EPSG:4202"),
        (collection(&[(a(), Value::Null)]), "it has no geometry"),
        (of("Point", json!([0, 0])), "it is a point"),
        (of("Polygon", json!([])), "is empty"),
        (of("Polygon", json!([[[0, 0], [1, 1]]])), "three corners"),
        (of("LineString", json!([[0, 0]])), "two points"),
        (of("LineString", json!([[0, 0], [1]])), "two numbers"),
        (of("LineString", json!([[-33, 150], [-34, 150]])), "longitude and then latitude"),
        (of("LineString", json!([[179, 0], [-179, 0]])), "date line"),
        (of("LineString", json!([[1, 0], [2, 0]])), "outside the world"),
        (of("LineString", json!(vec![[0, 0]; 200_001])), "200001 points"),
        (with(json!({"code": 7})), "feature 2, at line 1: it has no name"),
        (with(json!({"Name": "b", "NAME": "c"})), "both NAME and Name"),
        (with(json!({"baton_name": "b", "name": "c"})), "but its name is \"c\""),
        (with(json!({"name": "b", "baton_class": "zone", "class": "shelter"})), "but its class"),
        (with(json!({"name": "A"})), "two shapes are named \"A\""),
        (with(json!({"name": "b", "text": "x".repeat(70_000)})), "b: its properties take"),
    ] {
        let read = read_geojson(&text, &Naming::default());
        let refusal = read.and_then(|shapes| Revision::drawing(&world, US, &shapes)).err();
        assert!(
            refusal.as_ref().is_some_and(|it| it.to_string().contains(cause)),
            "{cause}: {refusal:?}"
        );
    }
}
