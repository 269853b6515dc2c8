//! The independent check, at its shortest: every kind of fault once. See `lab/outsider/README.md`.

mod programs;

use std::{thread, time::Duration};

use baton_outsider::{Finding, Programs, check, doctor, play};

/// Its siege has a slow liar.
const SEED: u64 = 1;

#[test]
fn every_promise_holds_and_a_doctored_record_is_caught() {
    let programs = Programs { baton: programs::baton().into(), lab: programs::lab().into() };
    // Kept if the test fails, for `outsider check`.
    let folder = tempfile::tempdir().unwrap().keep();
    play(&programs, &folder, SEED, Duration::ZERO).unwrap();

    let (verdict, trials) = thread::scope(|scope| {
        let trials = scope.spawn(|| doctor(&folder).unwrap());
        (check(&folder).unwrap(), trials.join().unwrap())
    });
    for (forgery, caught) in trials {
        assert!(caught.is_some(), "the judge missed {forgery} in {}", folder.display());
    }
    assert_eq!(
        verdict.worst(),
        Finding::Held,
        "{verdict}\nThe records are in {}",
        folder.display()
    );
    std::fs::remove_dir_all(folder).unwrap();
}
