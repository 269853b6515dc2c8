//! A schedule on its way from one agency to the next: a line of hex, which survives any mail.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
};

use anyhow::{Context, Result};
use baton_protocol::{SignedSchedule, decode, encode};

fn text(signed: &SignedSchedule) -> String {
    format!("{}\n", hex::encode(encode(signed)))
}

pub fn create(path: &Path, signed: &SignedSchedule) -> Result<()> {
    let written =
        File::create_new(path).and_then(|mut file| file.write_all(text(signed).as_bytes()));
    written.with_context(|| path.display().to_string())
}

pub fn replace(path: &Path, signed: &SignedSchedule) -> Result<()> {
    fs::write(path, text(signed)).with_context(|| path.display().to_string())
}

pub fn read(path: &Path) -> Result<SignedSchedule> {
    let text = fs::read_to_string(path).with_context(|| path.display().to_string())?;
    let signed = hex::decode(text.trim()).ok().and_then(|bytes| decode(&bytes).ok());
    signed.with_context(|| format!("{} is not a schedule", path.display()))
}
