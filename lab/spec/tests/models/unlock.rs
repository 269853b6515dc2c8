use baton_spec::unlock::{AGREEMENT, FREED, Faults, Flaw::*, TRUTHFUL, Unlocking};
use stateright::{Checker, Model};

use crate::search::{assert_sound, counter_example};

const LIED_TO: Unlocking = Unlocking { seats: 4, rounds: 3, faults: Faults::Liar, flaw: None };
const TRUSTED: Unlocking = Unlocking { rounds: 2, faults: Faults::TrustedDisks, ..LIED_TO };

#[test]
fn an_unlock_ends_no_lock_that_a_certificate_rests_on() {
    assert_sound(&LIED_TO.checker().spawn_dfs().join(), &[AGREEMENT, TRUTHFUL], &[FREED]);
    for flaw in [LockedSeatSaysUnlocked, EarlierUnlockEndsLock, TwoSeatsUnlock] {
        counter_example(Unlocking { flaw: Some(flaw), ..LIED_TO }, AGREEMENT);
    }
}

#[test]
fn an_unlock_may_be_smaller_than_a_quorum_if_a_trusted_disk_has_a_guide_more() {
    let five = Unlocking { seats: 5, rounds: 2, ..LIED_TO };
    assert_sound(&five.checker().spawn_dfs().join(), &[AGREEMENT, TRUTHFUL], &[FREED]);
    counter_example(Unlocking { flaw: Some(TwoSeatsUnlock), ..five }, AGREEMENT);
    let five = Unlocking { seats: 5, rounds: 1, ..TRUSTED };
    assert_sound(&five.checker().spawn_dfs().join(), &[AGREEMENT, TRUTHFUL], &[]);
    counter_example(Unlocking { flaw: Some(TwoGuides), ..five }, TRUTHFUL);
}

#[test]
#[ignore = "it has 35 million states"]
fn trusted_disks_end_no_such_lock() {
    counter_example(Unlocking { flaw: Some(TrustedSeatSaysUnlocked), ..TRUSTED }, AGREEMENT);
    assert_sound(&TRUSTED.checker().spawn_dfs().join(), &[AGREEMENT, TRUTHFUL], &[FREED]);
}
