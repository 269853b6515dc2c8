//! Playing a case to a live group costs far more than reading it, and most mutations
//! change nothing that the group would see. So each case is played once in a process.

use std::{collections::BTreeSet, sync::Mutex};

use baton_protocol::{Domain, Hash};
use borsh::BorshSerialize;

static PLAYED: Mutex<BTreeSet<Hash>> = Mutex::new(BTreeSet::new());

/// Says how many cases there have been, now and then, for `run` to report.
pub fn is_new(case: &impl BorshSerialize) -> bool {
    let mut played = PLAYED.lock().unwrap();
    let is_new = played.insert(Hash::of(Domain::Changes, case));
    if is_new && played.len().is_multiple_of(100) {
        eprintln!("played: {}", played.len());
    }
    is_new
}
