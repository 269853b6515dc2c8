//! A few hundred seeds, and the same run from the same seed.

use std::thread;

use baton_simulator::{Summary, simulate, sweep};

fn pass(seeds: impl IntoIterator<Item = u64>) -> Summary {
    let summary = sweep(seeds, thread::available_parallelism().unwrap(), |seed, failure| {
        eprintln!("{failure}\n  replay it: baton simulate --seed {seed}");
    });
    assert!(summary.failures.is_empty(), "these seeds failed: {:?}", summary.failures.keys());
    summary
}

#[test]
fn the_first_seeds_pass() {
    assert_eq!(pass(0..150).passed, 150);
}

#[test]
fn a_seed_replays_exactly_and_no_other_does() {
    let runs = || Vec::from_iter((0..6).map(|seed| simulate(seed).unwrap()));
    let (first, second) = (runs(), thread::spawn(runs).join().unwrap());
    assert_eq!(first, second);
    assert!(first.windows(2).all(|pair| pair[0].digest != pair[1].digest));
}
