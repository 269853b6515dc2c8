//! Finds the `baton` program, which a drill runs as every server that needs no orders.

use std::{
    env,
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result, ensure};

/// The path of a `baton` program that exists.
#[derive(Clone, Debug)]
pub struct Baton(PathBuf);

impl Baton {
    /// The given program, or else the one in the same folder as this one. The search path is not
    /// tried, because a `baton` found there could well be another version.
    pub fn find(given: Option<&Path>) -> Result<Self> {
        let path = match given {
            Some(path) => path::absolute(path)?,
            None => env::current_exe().context("cannot find this program")?.with_file_name("baton"),
        };
        ensure!(
            path.is_file(),
            "there is no baton program at {}: build it with `make build`, or name it with --baton",
            path.display()
        );
        Ok(Self(path))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}
