//! A column in JSON: an array, or one value that stands for all rows.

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

/// JSON has no NaN, and `null` stands for it.
pub fn numbers<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<f64>, D::Error> {
    Ok(plain::<D, Option<f64>>(from)?.into_iter().map(|it| it.unwrap_or(f64::NAN)).collect())
}

pub fn words<'a, D: Deserializer<'a>, E: DeserializeOwned + Into<i32>>(
    from: D,
) -> Result<Vec<i32>, D::Error> {
    Ok(plain::<D, E>(from)?.into_iter().map(E::into).collect())
}

pub fn bytes<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<Vec<u8>>, D::Error> {
    plain::<D, String>(from)?.iter().map(|it| hex::decode(it).map_err(Error::custom)).collect()
}
