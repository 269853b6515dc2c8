//! A motion on its way from one agency to the next: a line of hex, which survives any mail.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use baton_protocol::{SignedMotion, decode, encode, format8};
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
    let bytes = hex::decode(text.trim()).unwrap_or_default();
    ensure!(
        decode::<format8::SignedSchedule>(&bytes).is_err(),
        "{} was drafted in format 8, and cannot be signed since the upgrade: draft the change again",
        path.display()
    );
    decode(&bytes).ok().with_context(|| format!("{} is not a change of the clock", path.display()))
}
