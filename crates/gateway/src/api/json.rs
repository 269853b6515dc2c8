//! Reading JSON, with errors that name the field.

use serde::Deserialize;

use crate::error::{Error, Result};

pub fn from_json<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    let mut json = serde_json::Deserializer::from_slice(bytes);
    let value = serde_path_to_error::deserialize(&mut json).map_err(Error::invalid)?;
    json.end().map_err(Error::invalid)?;
    Ok(value)
}
