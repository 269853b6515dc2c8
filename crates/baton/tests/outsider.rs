//! The independent check, at its shortest: every kind of fault once. See `outsider/README.md`.

use std::{path::Path, time::Duration};

use baton_outsider::{BY_HAND, Record, check, doctor, play};

#[test]
fn every_promise_holds_and_a_doctored_record_is_caught() {
    let baton = Path::new(env!("CARGO_BIN_EXE_baton"));
    // Kept if the test fails, for `outsider check`.
    let folder = tempfile::tempdir().unwrap().keep();
    play(baton, &folder, 1, Duration::ZERO).unwrap();

    for (forgery, caught) in doctor(&Record::read(&folder.join(BY_HAND)).unwrap()) {
        assert!(caught.is_some(), "the judge missed {forgery} in {}", folder.display());
    }
    let verdict = check(&folder).unwrap();
    assert!(verdict.passed(), "{verdict}\nThe records are in {}", folder.display());
    std::fs::remove_dir_all(folder).unwrap();
}
