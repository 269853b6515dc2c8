//! Which `baton` the lab runs as its servers.

use std::{fs, process::Command};

use crate::{programs, shell::Shell};

const SMALL: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small.toml");

#[test]
fn with_no_baton_beside_it_the_lab_says_where_it_looked() {
    // On the same file system, so that it can be linked: a fresh copy may be too busy to run.
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let alone = folder.path().canonicalize().unwrap().join("baton-lab");
    fs::hard_link(programs::lab(), &alone).unwrap();
    let output = Command::new(&alone).args(["run", SMALL]).output().unwrap();
    let errors = String::from_utf8(output.stderr).unwrap();
    let expected =
        format!("there is no baton program at {}:", alone.with_file_name("baton").display());
    assert!(output.status.code() == Some(2) && errors.contains(&expected), "{errors}");
}

#[test]
fn a_baton_that_is_named_is_not_replaced_by_the_one_beside_the_lab() {
    let shell = Shell::new();
    fs::copy(SMALL, shell.path("small.toml")).unwrap();
    shell.fails("run small.toml --baton elsewhere/baton", "elsewhere/baton: build it");
}
