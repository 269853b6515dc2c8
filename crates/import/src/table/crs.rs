//! The coordinate reference system that a file declares.

use serde_json::Value;

/// WGS 84, and the national systems in degrees that are within 4 m of it: ETRS89, NAD83,
/// NAD83(CSRS), GDA94, GDA2020, NZGD2000, SIRGAS 2000, JGD2011 and RGF93. The last eight have a height too.
const AS_WGS_84: [&str; 21] = [
    "CRS84", "CRS84H", "4326", "4979", "4258", "4269", "4617", "4283", "7844", "4167", "4674",
    "6668", "4171", "4937", "4955", "4939", "7843", "4959", "4989", "6667", "4965",
];
const NAMES_OF_WGS_84: [&str; 3] = ["WGS 84", "WGS 84 (CRS84)", "GCS_WGS_1984"];

/// Takes GeoJSON's `crs`, or GeoParquet's, which is PROJJSON. Null declares nothing.
pub fn check(crs: &Value) -> Result<(), String> {
    if let Some(text) = crs.as_str().or(crs["properties"]["name"].as_str()) {
        return check_text(text);
    }
    if let Some(code) = crs["properties"]["code"].as_u64() {
        return check_text(&format!("EPSG:{code}"));
    }
    // A system with a height names the horizontal one first.
    if crs["type"] == "CompoundCRS" && crs["components"][0].is_object() {
        return check(&crs["components"][0]);
    }
    let (name, id) = (crs["name"].as_str().unwrap_or_default(), &crs["id"]);
    let plain = |part: &Value| part.as_str().map_or_else(|| part.to_string(), String::from);
    match (crs, id) {
        (Value::Null, _) => Ok(()),
        (_, Value::Object(_)) => {
            let id = format!("{}:{}", plain(&id["authority"]), plain(&id["code"]));
            check_text(&id).map_err(|_| foreign(format!("{name} ({id})").trim_start()))
        }
        _ if NAMES_OF_WGS_84.contains(&name) => Ok(()),
        _ if name.is_empty() => Err(foreign(&crs.to_string())),
        _ => Err(foreign(name)),
    }
}

/// Takes such as `EPSG:4326`, a URN, a URL or well-known text. Each of them ends with its code.
pub fn check_text(crs: &str) -> Result<(), String> {
    let code =
        horizontal(crs).rsplit(|c: char| !c.is_ascii_alphanumeric()).find(|word| !word.is_empty());
    let is_known = |code: &str| AS_WGS_84.iter().any(|known| code.eq_ignore_ascii_case(known));
    if code.is_none_or(is_known) { Ok(()) } else { Err(foreign(crs)) }
}

/// The first of two systems, in `EPSG:4326+5773` or `urn:ogc:def:crs,crs:EPSG::4326,crs:EPSG::5773`.
fn horizontal(crs: &str) -> &str {
    let in_urn = crs.strip_prefix("urn:ogc:def:crs,").and_then(|it| it.split_once(','));
    let parts = in_urn.or(crs.split_once('+'));
    parts.map(|it| it.0).filter(|it| it.ends_with(|c: char| c.is_ascii_digit())).unwrap_or(crs)
}

fn foreign(name: &str) -> String {
    format!(
        "its coordinate system is {name:.100}, and Baton takes longitude and latitude on WGS 84. \
         Convert it, as with `ogr2ogr -t_srs EPSG:4326 NEW OLD`"
    )
}
