//! The file that `--backdrop` names.

use std::path::Path;

use anyhow::{Context, Result, bail};
use serde_json::Value;

pub fn read(path: &Path) -> Result<Value> {
    let name = || path.display().to_string();
    let json: Value = serde_json::from_str(&baton_setup::read_text(path)?).with_context(name)?;
    let features = json["features"].as_array();
    let features = features.context("expected a GeoJSON FeatureCollection").with_context(name)?;
    for object in features.iter().flat_map(|it| [it, &it["geometry"]]).chain([&json]) {
        baton_import::check_crs(&object["crs"]).map_err(anyhow::Error::msg).with_context(name)?;
    }
    for (number, feature) in (1..).zip(features) {
        let (geometry, label) = (&feature["geometry"], &feature["properties"]["name"]);
        let coordinates = &geometry["coordinates"];
        // The map writes a point's name at its place, so it cannot do without one.
        let wrong = match geometry["type"] == "Point" && !label.is_null() {
            true => Some(coordinates).filter(|it| !is_on_earth(it)),
            false => first_off_earth(coordinates),
        };
        if let Some(place) = wrong {
            let label = if label.is_null() { String::new() } else { format!(", {label}") };
            bail!(
                "{}: feature {number}{label}: {place} is not a longitude and then a latitude, in degrees",
                name()
            );
        }
    }
    Ok(json)
}

fn first_off_earth(coordinates: &Value) -> Option<&Value> {
    let parts = coordinates.as_array()?;
    match parts.first()? {
        Value::Array(_) => parts.iter().find_map(first_off_earth),
        _ => Some(coordinates).filter(|it| !is_on_earth(it)),
    }
}

/// A line that crosses the date line may go on beyond 180°.
fn is_on_earth(place: &Value) -> bool {
    let is_within = |axis: usize, most| place[axis].as_f64().is_some_and(|it| it.abs() <= most);
    is_within(0, 360.0) && is_within(1, 90.0)
}
