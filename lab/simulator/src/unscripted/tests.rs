use std::{collections::BTreeMap, ops::Range, thread};

use super::FIRST_UNSCRIPTED_SEED;
use crate::{LinkSizes::AsDrawn, simulate, sweep};

/// Returns what the seeds with these numbers have reached.
fn pass(numbers: Range<u64>) -> BTreeMap<String, u64> {
    let (seeds, jobs) =
        (numbers.map(|it| FIRST_UNSCRIPTED_SEED + it), thread::available_parallelism());
    let summary = sweep(seeds, AsDrawn, jobs.unwrap(), |seed, failure| {
        eprintln!("{failure}\n  replay it: baton-lab simulate --seed {seed}");
    });
    assert!(summary.has_passed(), "these seeds failed: {:?}", summary.failures.keys());
    summary.tally.counts().collect()
}

#[test]
fn liars_that_know_no_script_do_all_their_deeds_and_no_harm() {
    let counts = pass(0..32);
    let seen = ["GroupsOfSevenOrMore", "LyingNewcomers", "Convictions", "Pauses"];
    for (name, count) in &counts {
        let is_due =
            name.starts_with("unscripted.") || seen.iter().any(|it| *name == format!("seen.{it}"));
        assert!(*count > 0 || !is_due, "{name} never happened");
    }
}

#[test]
fn a_seed_tells_the_same_lies_each_time() {
    for seed in (FIRST_UNSCRIPTED_SEED..).take(4) {
        assert_eq!(simulate(seed, AsDrawn), simulate(seed, AsDrawn), "seed {seed}");
    }
}
