//! A file as people really save it gives the same result as a clean one, or an error that names the cause.

mod entities;
mod populations;

use std::{fs, path::PathBuf};

use tempfile::TempDir;

const ORIGIN: [f64; 2] = [150.1, -33.5];

fn sample(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests/samples", name].iter().collect()
}

/// The file lasts as long as its folder.
fn saved(name: &str, bytes: impl AsRef<[u8]>) -> (TempDir, PathBuf) {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join(name);
    fs::write(&path, bytes).unwrap();
    (folder, path)
}

#[track_caller]
fn assert_says(error: impl ToString, words: &str) {
    let error = error.to_string();
    assert!(error.contains(words), "expected {words:?} in: {error}");
}
