//! Closing a data folder to other users, if an operator or an earlier release has left it open.

use std::{
    fs::{self, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::Path,
};

/// How the names of a server's files begin.
const OURS: [&str; 10] = [
    "amendment-",
    "anchor",
    "checkpoint-",
    "closings",
    "events-",
    "identity",
    "last-flush",
    "log-",
    "second-store",
    "unfinished",
];

/// Closes our files, and the folder too unless it holds anything else. Others may need such a folder.
pub(super) fn shut_out_others(folder: &Path) -> io::Result<()> {
    let (mut closed, mut is_shared) = (Ok(()), false);
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name();
        let name = name.to_string_lossy();
        if entry.file_type()?.is_file() && OURS.iter().any(|ours| name.starts_with(ours)) {
            closed = closed.and(close(&entry.path()));
        } else {
            is_shared |= name != "lost+found";
        }
    }
    if is_shared { closed } else { close(folder).and(closed) }
}

fn close(path: &Path) -> io::Result<()> {
    match path.metadata()?.permissions().mode() {
        mode if mode & 0o077 == 0 => Ok(()),
        mode => fs::set_permissions(path, Permissions::from_mode(mode & !0o077)),
    }
}
