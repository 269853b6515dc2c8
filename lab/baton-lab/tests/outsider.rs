//! The independent check, at its shortest: every kind of fault once. See `lab/outsider/README.md`.

mod programs;

use std::{thread, time::Duration};

use baton_outsider::{Finding, Programs, Promise, besiege, check, doctor, play};

/// Its siege has a slow liar.
const SEED: u64 = 1;
/// The delays that liar is given in turn, for as long as the machine is busy enough to hide them.
const LONGER_DELAYS_MS: [u32; 2] = [480, 1_920];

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
    let mut found = verdict.worst();
    let mut said = verdict.to_string();
    for delay_ms in LONGER_DELAYS_MS {
        if found == Finding::Unreadable {
            let again = folder.join(format!("besieged-{delay_ms}-ms"));
            let verdict = besiege(&programs, &again, SEED, delay_ms).unwrap();
            said += &format!("\n\nWith a liar that is {delay_ms} ms late:\n{verdict}");
            // A siege alone leaves many promises untried, but it may break none.
            found = match verdict.worst() {
                Finding::Broken => Finding::Broken,
                _ => verdict.finding(Promise::InSpiteOfLiars),
            };
        }
    }
    assert_eq!(found, Finding::Held, "{said}\nThe records are in {}", folder.display());
    std::fs::remove_dir_all(folder).unwrap();
}
