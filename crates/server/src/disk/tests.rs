//! The real folder. The kernel refuses to sync `/dev/null`, so an operation that is given it in
//! place of a file fails if, and only if, it really asks the kernel for the sync.

use std::{
    fs::Permissions,
    os::unix::fs::{PermissionsExt, symlink},
};

use tempfile::{TempDir, tempdir};

use super::*;

fn folder() -> (TempDir, Folder) {
    let temporary = tempdir().unwrap();
    let folder = Folder::open(temporary.path().join("data")).unwrap();
    (temporary, folder)
}

#[test]
fn a_sync_asks_the_kernel_to_sync_the_file() {
    let (_temporary, folder) = folder();
    symlink("/dev/null", folder.path.join("log")).unwrap();
    folder.write_at("log", 0, b"a vote").unwrap();
    assert!(folder.sync("log").is_err());
}

#[test]
fn a_new_name_a_rename_and_a_removal_each_sync_the_directory() {
    let (_temporary, mut folder) = folder();
    folder.write_at("old", 0, b"a vote").unwrap();
    folder.sync("old").unwrap();
    folder.directory = File::open("/dev/null").unwrap();
    // A name that is durable already needs no second sync, even once its file has been closed.
    folder.files().open.clear();
    folder.write_at("old", 0, b"a vote").unwrap();
    folder.sync("old").unwrap();

    folder.write_at("new", 0, b"a vote").unwrap();
    assert!(folder.sync("new").is_err());
    assert!(folder.rename("new", "renamed").is_err());
    assert!(folder.remove("old").is_err());
    assert_eq!(folder.list().unwrap(), ["renamed"]);
}

/// Linux refuses to sync a directory in `/proc` too.
#[cfg(target_os = "linux")]
#[test]
fn opening_a_folder_syncs_it() {
    let refusal = Folder::open("/proc/self/fdinfo").err().unwrap();
    assert_eq!(refusal.kind(), io::ErrorKind::InvalidInput);
}

/// Nor does it sync a file there.
#[cfg(target_os = "linux")]
#[test]
fn opening_a_folder_syncs_the_files_that_were_copied_into_it() {
    let temporary = tempdir().unwrap();
    symlink("/proc/version", temporary.path().join("identity")).unwrap();
    let refusal = Folder::open(&temporary).err().expect("no sync was asked for");
    assert_eq!(refusal.kind(), io::ErrorKind::InvalidInput);
}

#[test]
fn a_name_never_leads_to_the_file_that_had_it_before() {
    let (_temporary, folder) = folder();
    let read = |name| folder.read_at(name, 0, usize::MAX).map_err(|error| error.kind());
    folder.write_at("a", 0, b"first").unwrap();
    folder.write_at("b", 0, b"second").unwrap();
    folder.rename("a", "b").unwrap();
    assert_eq!((read("a"), read("b")), (Err(io::ErrorKind::NotFound), Ok(b"first".into())));
    folder.remove("b").unwrap();
    assert_eq!(read("b"), Err(io::ErrorKind::NotFound));
}

#[test]
fn a_read_ends_where_the_file_does_and_few_files_stay_open() {
    let (_temporary, folder) = folder();
    for name in (0..3 * Folder::OPEN_MAX).map(|n| n.to_string()) {
        folder.write_at(&name, 2, b"abc").unwrap();
        let reads =
            [(3, 1), (3, 9), (9, 9)].map(|(at, len)| folder.read_at(&name, at, len).unwrap());
        assert_eq!(reads, [&b"b"[..], b"bc", b""]);
        assert!(folder.files().open.len() <= Folder::OPEN_MAX);
    }
}

#[test]
fn a_second_server_cannot_use_the_folder() {
    let (_temporary, folder) = folder();
    assert!(Folder::open(&folder.path).err().unwrap().to_string().contains("another server"));
}

fn mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o777
}

#[test]
fn a_new_folder_and_its_files_are_private() {
    let (_temporary, folder) = folder();
    folder.write_at("log", 0, b"a vote").unwrap();
    assert_eq!([mode(&folder.path), mode(&folder.path.join("log"))], [0o700, 0o600]);
}

#[test]
fn an_open_folder_is_closed_at_the_next_start_but_what_is_not_ours_is_left_alone() {
    for (other, folder_mode) in [("lost+found", 0o700), ("notes.txt", 0o755)] {
        let temporary = tempdir().unwrap();
        let files = ["log-00000001", "checkpoint-0-0", other].map(|it| temporary.path().join(it));
        for file in &files {
            fs::write(file, "").unwrap();
            fs::set_permissions(file, Permissions::from_mode(0o644)).unwrap();
        }
        fs::set_permissions(&temporary, Permissions::from_mode(0o755)).unwrap();
        Folder::open(&temporary).unwrap();
        assert_eq!(files.map(|file| mode(&file)), [0o600, 0o600, 0o644]);
        assert_eq!(mode(temporary.path()), folder_mode);
    }
}
