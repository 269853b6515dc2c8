//! Shapes from GeoJSON, and as GeoJSON. What is written can be read again.

use baton_client::folded;
use baton_protocol::{Name, Term};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json, value::RawValue};

use crate::{BadShape, Drawn, Geometry, Shape, revision::check_count};

pub const GEOJSON_BYTES_MAX: usize = 32 << 20;

/// The properties that Baton adds. They have a prefix, so that they hide none of the user's.
const OURS: [&str; 5] = [NAME, CLASS, "baton_agency", "baton_tick", OVERRIDES];
const NAME: &str = "baton_name";
const CLASS: &str = "baton_class";
/// What `name` and `class` said when a shape was listed, if they were not its name and class. So an edit of
/// either shows.
const OVERRIDES: &str = "baton_overrides";

/// Where names and classes come from, if not from the properties `name` and `class`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Naming {
    /// That of the only feature.
    pub name: Option<Name>,
    /// The property that has each feature's name.
    pub name_from: Option<String>,
    /// That of every feature.
    pub class: Option<Term>,
}

/// Any object of GeoJSON. Features are parsed one by one, so that an error can name its feature.
#[derive(Deserialize)]
#[serde(expecting = "an object of GeoJSON")]
struct Object<'a> {
    #[serde(default)]
    r#type: String,
    #[serde(default)]
    crs: Value,
    #[serde(borrow)]
    features: Option<Vec<&'a RawValue>>,
    geometry: Option<geojson::Geometry>,
    properties: Option<Map<String, Value>>,
}

/// Reads a collection, a feature or a bare geometry.
pub fn read_geojson(text: &str, naming: &Naming) -> Result<Vec<Shape>, BadShape> {
    if text.len() > GEOJSON_BYTES_MAX {
        return Err(BadShape::new(format!("give at most {GEOJSON_BYTES_MAX} bytes at a time")));
    }
    let text = text.trim_start_matches('\u{feff}');
    let not_geojson = |error| BadShape::new(format!("it is not GeoJSON: {error}"));
    let mut whole: Object = serde_json::from_str(text).map_err(not_geojson)?;
    let Some(features) = whole.features.take() else {
        if whole.geometry.is_none() && whole.r#type != "Feature" {
            whole.geometry = Some(serde_json::from_str(text).map_err(not_geojson)?);
        }
        return Ok(vec![shape(whole, naming)?]);
    };
    baton_import::check_crs(&whole.crs).map_err(BadShape::new)?;
    check_count(features.len())?;
    if naming.name.is_some() && features.len() > 1 {
        return Err(BadShape::new(format!(
            "one name cannot be given to {} features: say which property has their names",
            features.len()
        )));
    }
    let read = |(raw, number): (&RawValue, usize)| {
        let feature = serde_json::from_str(raw.get()).map_err(|it| without_place(&it));
        feature.and_then(|it| shape(it, naming)).map_err(|error| {
            let before = &text[..raw.get().as_ptr().addr() - text.as_ptr().addr()];
            error.under(format!("feature {number}, at line {}", before.split('\n').count()))
        })
    };
    features.into_iter().zip(1..).map(read).collect()
}

fn without_place(error: &serde_json::Error) -> BadShape {
    BadShape::new(baton_import::without_place(error))
}

fn shape(feature: Object, naming: &Naming) -> Result<Shape, BadShape> {
    baton_import::check_crs(&feature.crs).map_err(BadShape::new)?;
    let geometry = feature.geometry.ok_or_else(|| BadShape::new("it has no geometry"))?;
    // PostGIS declares it in the geometry.
    let crs = geometry.foreign_members.as_ref().and_then(|members| members.get("crs"));
    crs.map_or(Ok(()), baton_import::check_crs).map_err(BadShape::new)?;
    let geometry = Geometry::from_geojson(geometry.value)?;
    let mut properties = feature.properties.unwrap_or_default();
    let (name, class) = (naming.name_of(&properties)?, naming.class_of(&properties)?);
    properties.retain(|key, _| !OURS.contains(&key.as_str()));
    Ok(Shape { name, class, properties, geometry })
}

impl Naming {
    fn name_of(&self, properties: &Map<String, Value>) -> Result<Name, BadShape> {
        let keys = match (&self.name, &self.name_from) {
            (Some(_), Some(_)) => {
                return Err(BadShape::new("give a name or a property to take it from, not both"));
            }
            (Some(name), None) => return Ok(name.clone()),
            (None, Some(key)) => &[key.as_str()][..],
            (None, None) if is_as_listed(properties) => &[NAME],
            (None, None) => &[NAME, "name"],
        };
        let advice = "say which property has its name, or make them agree";
        let Some(text) = agreed(properties, keys, advice)? else {
            let all = Vec::from_iter(properties.keys().map(String::as_str)).join(", ");
            let (key, all) = (keys[keys.len() - 1], if all.is_empty() { "none" } else { &all });
            return Err(BadShape::new(format!(
                "it has no {key}: give it a name, or say which property has that. It has {all:.400}"
            )));
        };
        text.parse().map_err(|why| BadShape::new(why).under("its name"))
    }

    fn class_of(&self, properties: &Map<String, Value>) -> Result<Option<Term>, BadShape> {
        if self.class.is_some() {
            return Ok(self.class.clone());
        }
        // Whoever takes the names of a list of shapes takes its classes with them.
        let is_listed = self.name_from.as_deref() == Some(NAME) || is_as_listed(properties);
        let keys = if is_listed { &[CLASS][..] } else { &[CLASS, "class"] };
        let advice = "give it a class, or make them agree";
        let class = agreed(properties, keys, advice)?.map(|text| text.parse());
        class.transpose().map_err(|why| BadShape::new(why).under("its class"))
    }
}

fn is_as_listed(properties: &Map<String, Value>) -> bool {
    properties.get(OVERRIDES).is_some_and(|it| *it == own_name_and_class(properties))
}

fn own_name_and_class(properties: &Map<String, Value>) -> String {
    let text = |key| text_in(properties, key).ok().flatten().unwrap_or_default();
    format!("name={}; class={}", text("name"), text("class"))
}

/// What these properties say, if any is not blank. Only one of them may have been edited in a list of
/// shapes, and to go by the other would replace a shape that was not meant.
fn agreed(
    properties: &Map<String, Value>,
    keys: &[&str],
    advice: &str,
) -> Result<Option<String>, BadShape> {
    let mut first = None::<(&str, String)>;
    let plain = |text: &str| folded(&Vec::from_iter(text.split_whitespace()).join(" "));
    for key in keys {
        let Some(text) = text_in(properties, key)? else { continue };
        let (first_key, first_text) = first.get_or_insert_with(|| (key, text.clone()));
        if plain(first_text) != plain(&text) {
            return Err(BadShape::new(format!(
                "its {first_key} is \"{first_text:.100}\", but its {key} is \"{text:.100}\": {advice}"
            )));
        }
    }
    Ok(first.map(|(_, text)| text))
}

/// A key that is not there as it is spelt may be in another letter case.
fn text_in(properties: &Map<String, Value>, key: &str) -> Result<Option<String>, BadShape> {
    let alike = properties.iter().filter(|(it, _)| it.trim().eq_ignore_ascii_case(key.trim()));
    let value = match (properties.get(key), &Vec::from_iter(alike)[..]) {
        (Some(value), _) | (None, &[(_, value)]) => value,
        (None, []) => return Ok(None),
        (None, [(one, _), (other, _), ..]) => {
            return Err(BadShape::new(format!("it has both {one} and {other}: rename one")));
        }
    };
    match value {
        Value::String(text) if !text.trim().is_empty() => Ok(Some(text.clone())),
        Value::Null | Value::String(_) => Ok(None),
        // A GIS writes a whole number as 7.0 if its column is of reals.
        Value::Number(it) => Ok(Some(it.to_string().trim_end_matches(".0").into())),
        _ => Err(BadShape::new(format!("its {key} must be text or a number"))),
    }
}

/// A shape as a feature, with its agency's name. A reader who has its geometry already needs only the rest.
pub fn feature(drawn: &Drawn, agency: &str, with_geometry: bool) -> String {
    #[derive(Serialize)]
    #[serde(tag = "type")]
    struct Feature<'a> {
        properties: Map<String, Value>,
        geometry: Option<&'a Geometry>,
    }
    let Shape { name, class, properties, geometry } = &drawn.shape;
    let ours = [json!(**name), json!(class.as_deref()), json!(agency), json!(drawn.tick)];
    let mut properties = properties.clone();
    properties.extend(OURS.into_iter().map(String::from).zip(ours));
    if [[NAME, "name"], [CLASS, "class"]].iter().any(|keys| agreed(&properties, keys, "").is_err())
    {
        properties.insert(OVERRIDES.into(), own_name_and_class(&properties).into());
    }
    let feature = Feature { properties, geometry: with_geometry.then_some(geometry) };
    serde_json::to_string(&feature).expect("its numbers are finite")
}
