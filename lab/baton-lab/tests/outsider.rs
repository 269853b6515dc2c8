//! The independent check, at its shortest: every kind of fault once. See `lab/outsider/README.md`.

mod programs;

use std::time::Duration;

use baton_outsider::{BY_HAND, Programs, RunRecord, check, doctor, play};

#[test]
fn every_promise_holds_and_a_doctored_record_is_caught() {
    let programs = Programs { baton: programs::baton().into(), lab: programs::lab().into() };
    // Kept if the test fails, for `outsider check`.
    let folder = tempfile::tempdir().unwrap().keep();
    play(&programs, &folder, 1, Duration::ZERO).unwrap();

    for (forgery, caught) in doctor(&RunRecord::read(&folder.join(BY_HAND)).unwrap()) {
        assert!(caught.is_some(), "the judge missed {forgery} in {}", folder.display());
    }
    let verdict = check(&folder).unwrap();
    assert!(verdict.passed(), "{verdict}\nThe records are in {}", folder.display());
    std::fs::remove_dir_all(folder).unwrap();
}
