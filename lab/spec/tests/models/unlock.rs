use baton_spec::unlock::{AGREEMENT, FREED, Faults, Flaw::*, TRUTHFUL, Unlocking};
use stateright::{Checker, Model};

use crate::search::{assert_sound, counter_example};

#[test]
fn an_unlock_ends_no_lock_that_a_certificate_rests_on() {
    let faults = Faults::Liar;
    let checker = Unlocking { faults, flaw: None }.checker().spawn_dfs().join();
    assert_sound(&checker, &[AGREEMENT, TRUTHFUL], &[FREED]);
    for flaw in [LockedSeatSaysUnlocked, EarlierUnlockEndsLock, TwoSeatsUnlock] {
        counter_example(Unlocking { faults, flaw: Some(flaw) }, AGREEMENT);
    }
}

#[test]
#[ignore = "it has 35 million states"]
fn trusted_disks_end_no_such_lock() {
    let faults = Faults::TrustedDisks;
    counter_example(Unlocking { faults, flaw: Some(TrustedSeatSaysUnlocked) }, AGREEMENT);
    let checker = Unlocking { faults, flaw: None }.checker().spawn_dfs().join();
    assert_sound(&checker, &[AGREEMENT, TRUTHFUL], &[FREED]);
}
