//! What other users of the machine can read.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use crate::{shell::Shell, world::with_world};

/// The files under a path that another user could read.
fn readable(path: &Path) -> Vec<String> {
    let is_open = fs::symlink_metadata(path).unwrap().permissions().mode() & 0o077 != 0;
    match fs::read_dir(path) {
        _ if !is_open => Vec::new(),
        Ok(entries) => entries.flat_map(|entry| readable(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.file_name().unwrap().to_string_lossy().into()],
    }
}

fn with_no_umask(shell: &Shell, line: &str) {
    let wrapper = ["/bin/sh", "-c", "umask 0 && exec \"$@\"", "sh"];
    assert!(shell.start_under(&wrapper, line).wait().success(), "{line}");
}

#[test]
fn no_other_user_can_read_a_recording_an_export_a_branch_a_journal_or_a_new_worlds_folder() {
    let shell = with_world("--grid 1x1 --population 10");
    let _up = shell.up(".");
    fs::write(shell.path("list.csv"), "number,time,cue,command\n1,,yes,\"spawn fire --at 5,5\"")
        .unwrap();
    for open in ["made-for-it", "again"] {
        fs::create_dir(shell.path(open)).unwrap();
        fs::set_permissions(shell.path(open), fs::Permissions::from_mode(0o755)).unwrap();
    }
    for line in [
        "inject list.csv --cue 1",
        "inject list.csv",
        "record kept --until 5",
        "record made-for-it --until 5",
        "export kept tracks.parquet",
        "branch kept again",
        "init town --population 10",
        "enrol ours --name fire",
    ] {
        with_no_umask(&shell, line);
    }
    for path in ["injects", "kept", "tracks.parquet", "again", "town", "ours"] {
        assert_eq!(readable(&shell.path(path)), [""; 0], "in {path}");
    }
    assert_eq!(readable(&shell.path("made-for-it")), ["world.toml"]);
}

#[test]
fn a_recording_that_others_can_read_is_refused_until_it_is_shared_continued_or_upgraded() {
    let shell = with_world("--grid 1x1");
    let _up = shell.up(".");
    shell.ok("record kept --until 5");
    for closing in ["record kept --until 5", "upgrade ."] {
        let files = fs::read_dir(shell.path("kept")).unwrap().map(|it| it.unwrap().path());
        for path in files.chain([shell.path("kept")]) {
            fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
        }
        shell.fails("audit kept", "other users can read");
        shell.fails("gateway --replay kept", "--shared");
        shell.ok("audit kept --shared");
        shell.ok(closing);
        assert!(readable(&shell.path("kept")).iter().all(|name| !name.ends_with(".part")));
        shell.ok("audit kept");
    }
}
