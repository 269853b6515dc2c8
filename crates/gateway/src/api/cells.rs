//! A column in JSON: an array, or one value that stands for all rows. `null` is an empty cell.

use serde::{
    Deserialize, Deserializer,
    de::{DeserializeOwned, Error},
};
use serde_json::value::RawValue;

pub fn plain<'a, D: Deserializer<'a>, T: DeserializeOwned>(from: D) -> Result<Vec<T>, D::Error> {
    let json = <&RawValue>::deserialize(from)?.get();
    let cells = match json.starts_with('[') {
        true => serde_json::from_str(json),
        false => serde_json::from_str(json).map(|cell| vec![cell]),
    };
    cells.map_err(Error::custom)
}

/// A lone `null` is no column.
pub fn optional<'a, D: Deserializer<'a>, T: DeserializeOwned>(from: D) -> Result<Vec<T>, D::Error> {
    Option::<&RawValue>::deserialize(from)?.map_or(Ok(Vec::new()), plain).map_err(Error::custom)
}

pub fn texts<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<String>, D::Error> {
    Ok(optional(from)?.into_iter().map(Option::unwrap_or_default).collect())
}

/// JSON has no NaN, and `null` stands for it.
pub fn numbers<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<f64>, D::Error> {
    Ok(optional::<D, Option<f64>>(from)?.into_iter().map(|it| it.unwrap_or(f64::NAN)).collect())
}

pub fn kinds<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<i32>, D::Error> {
    words(from, super::Kind::Vehicle)
}

pub fn priorities<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<i32>, D::Error> {
    words(from, super::Priority::Normal)
}

fn words<'a, D: Deserializer<'a>, E: DeserializeOwned + Into<i32> + Copy>(
    from: D,
    default: E,
) -> Result<Vec<i32>, D::Error> {
    Ok(optional::<D, Option<E>>(from)?.into_iter().map(|it| it.unwrap_or(default).into()).collect())
}

pub fn bytes<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<Vec<u8>>, D::Error> {
    texts(from)?.iter().map(|it| hex::decode(it).map_err(Error::custom)).collect()
}
