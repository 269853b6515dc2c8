//! A private key in a file that only its owner can read.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use baton_protocol::SecretKey;
use hex::FromHex;

use crate::{
    FileError,
    file::{self, Readers},
};

const LABEL: &str = "baton-private-key-1:";

pub fn new_key() -> SecretKey {
    SecretKey::from_seed(rand::random())
}

pub fn write_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    file::create(path, Readers::Owner, &format!("{LABEL}{}\n", hex::encode(key.seed())))
}

/// Reads a private key. Errors never quote the file, so they cannot leak the key.
pub fn read_key(path: &Path) -> Result<SecretKey, FileError> {
    let text = file::read_text(path)?;
    let seed = text.trim().strip_prefix(LABEL).and_then(|digits| FromHex::from_hex(digits).ok());
    let seed = seed.ok_or_else(|| FileError::new(path, "is not a private key file"))?;
    // The file's group may read it, since that is how service managers hand over credentials.
    if fs::metadata(path).is_ok_and(|about| about.permissions().mode() & 0o004 != 0) {
        return Err(FileError::new(path, "every user can read this private key: `chmod 600` it"));
    }
    Ok(SecretKey::from_seed(seed))
}
