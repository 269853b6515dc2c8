//! Generates the gateway's messages, and the table of the map's files.

mod map;
mod proto;

use std::{env, error::Error, path::PathBuf};

fn main() -> Result<(), Box<dyn Error>> {
    let out = PathBuf::from(env::var("OUT_DIR")?);
    proto::compile(&out)?;
    Ok(map::embed(&out)?)
}
