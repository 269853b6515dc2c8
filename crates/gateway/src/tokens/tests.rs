use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    thread,
};

use super::*;

fn all(folder: &Path) -> [String; 3] {
    Tokens::load_or_create(folder).unwrap().0
}

fn refusal(folder: &Path) -> String {
    Tokens::load_or_create(folder).err().expect("the tokens are refused").to_string()
}

#[test]
fn generated_tokens_are_private_and_last_until_their_file_is_deleted() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().join("tokens");
    let first = all(&folder);
    let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(mode(&folder), 0o700);
    assert_eq!(Role::ALL.map(|role| mode(&role.file_in(&folder))), [0o600; 3]);
    assert_eq!(all(&folder), first);

    fs::remove_file(Role::Command.file_in(&folder)).unwrap();
    let second = all(&folder);
    assert_eq!([0, 1, 2].map(|n| first[n] == second[n]), [true, false, true]);
}

#[test]
fn gateways_that_start_together_get_the_same_tokens() {
    let folder = tempfile::tempdir().unwrap();
    let loaded = thread::scope(|scope| {
        [(); 8].map(|()| scope.spawn(|| all(folder.path()))).map(|it| it.join().unwrap())
    });
    assert!(loaded.iter().all(|tokens| *tokens == loaded[0]));
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 3);
}

#[test]
fn a_token_may_be_saved_with_a_byte_order_mark() {
    let folder = tempfile::tempdir().unwrap();
    let tokens = all(folder.path());
    let text = format!("\u{feff}{}\r\n", tokens[0]);
    for bytes in [text.encode_utf16().flat_map(u16::to_le_bytes).collect(), text.into_bytes()] {
        fs::write(Role::View.file_in(folder.path()), bytes).unwrap();
        assert_eq!(all(folder.path()), tokens);
    }
}

#[test]
fn a_token_that_is_short_odd_shared_or_exposed_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, [view, ..]) = (folder.path(), all(folder.path()));
    let control = Role::Control.file_in(folder);
    for (token, words) in [
        ("", "the control token must have at least 16"),
        ("fifteen-letters", "the control token must have at least 16"),
        ("sixteen letters!", "the control token may contain only"),
        (&view, "the control token must differ"),
    ] {
        fs::write(&control, token).unwrap();
        assert!(refusal(folder).starts_with(words), "{token}");
    }
    fs::write(&control, "sixteen-letters.\n").unwrap();
    assert_eq!(all(folder)[2], "sixteen-letters.");
    for mode in [0o604, 0o602] {
        fs::set_permissions(&control, Permissions::from_mode(mode)).unwrap();
        assert!(refusal(folder).contains("chmod 600"));
    }
}
