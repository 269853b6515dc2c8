//! A motion on its way from one agency to the next: a line of hex, which survives any mail.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use baton_protocol::{SignedMotion, decode, encode};
use baton_setup::{NewFile, Readers};

fn written(path: &Path, signed: &SignedMotion) -> Result<NewFile> {
    let text = format!("{}\n", hex::encode(encode(signed)));
    Ok(NewFile::holding(path, Readers::Anyone, text.as_bytes())?)
}

pub fn create(path: &Path, signed: &SignedMotion) -> Result<()> {
    Ok(written(path, signed)?.create()?)
}

pub fn replace(path: &Path, signed: &SignedMotion) -> Result<()> {
    Ok(written(path, signed)?.replace()?)
}

pub fn read(path: &Path) -> Result<SignedMotion> {
    let text = fs::read_to_string(path).with_context(|| path.display().to_string())?;
    let signed = hex::decode(text.trim()).ok().and_then(|bytes| decode(&bytes).ok());
    signed.with_context(|| format!("{} is not a change of the clock", path.display()))
}
