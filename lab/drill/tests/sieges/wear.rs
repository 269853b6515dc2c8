//! Wearing servers out: the lies `grind` and `hoard`, at full strength.

use baton_drill::scenario::Lie;
use baton_protocol::{Charter, Seat, testing::Fixture};

use crate::field::{Field, REGION};

/// Runs a lie for so many tenths of a second against two regions, of which the liar leads one.
/// The other keeps its honest leader, and both keep up with the clock, the liar's to within `late_ticks`.
fn suffer(f: u8, how: Lie, tenths: u64, late_ticks: u32) -> Field {
    let mut field = Field::new(f, 2);
    field.run_ms(1_045);
    field.take_worst_spent();
    field.order(Some(how));
    for _ in 0..tenths {
        field.run_ms(100);
        field.assert_on_time_where(|region| region != REGION, 0);
        field.assert_on_time_where(|region| region == REGION, late_ticks);
    }
    assert!(field.take_acts() > 0);
    let mut led_honestly = field.replicas().into_iter().filter(|it| it.region != REGION);
    assert!(led_honestly.all(|replica| replica.leader_changes == 0), "f = {f}");
    field
}

/// In each second. A server that read all that the liar sends would make several times as many.
const ALLOCATIONS_MAX: u64 = 800_000;
/// Decoding the longest frame whole would take several times this.
const PEAK_BYTES_MAX: u64 = 32 << 20;

#[test]
fn grind_takes_a_bounded_share_of_each_server_and_deposes_no_honest_leader() {
    for f in 1..=3 {
        let mut field = suffer(f, Lie::Grind, 50, 0);
        let spent = field.take_worst_spent();
        assert!(spent.allocations > 5 * ALLOCATIONS_MAX / 8, "the attack was feeble: {spent:?}");
        assert!(spent.allocations <= 5 * ALLOCATIONS_MAX, "f = {f}: {spent:?}");
        assert!(spent.peak_bytes <= PEAK_BYTES_MAX, "f = {f}: {spent:?}");
        field.order(None);
        field.run_ms(1_000);
        field.assert_on_time();
    }
}

#[test]
fn hoard_fills_what_it_is_allowed_and_no_more() {
    for f in 1..=3 {
        // A replica that has caught its leader lying ignores it, and follows the others' commits.
        let mut field = suffer(f, Lie::Hoard, 41, 2);
        let mempool_bytes = field.fixture.world.limits().mempool_bytes as usize;
        // Eight mempools' worth may be postdated.
        assert!(field.least_held_bytes() > 8 * mempool_bytes, "the attack was feeble");
        let spent = field.take_worst_spent();
        assert!(spent.peak_bytes <= PEAK_BYTES_MAX, "f = {f}: {spent:?}");
        let memory_bytes = field.into_worst_memory_bytes();
        assert!(memory_bytes <= 12 * mempool_bytes as u64, "f = {f}: {memory_bytes} bytes");
    }
}

#[test]
fn neither_lie_gains_more_on_a_shared_chain_nor_deposes_its_leader() {
    for (how, tenths) in [(Lie::Grind, 50), (Lie::Hoard, 41)] {
        let led_honestly = |charter: &mut Charter| charter.regions[0].first_leader = Seat(1);
        let mut field = Field::on(Fixture::with(2, 1, 1, |_, _| Vec::new(), led_honestly));
        field.run_ms(1_045);
        field.take_worst_spent();
        field.order(Some(how));
        for _ in 0..tenths {
            field.run_ms(100);
            field.assert_on_time_where(|_| true, 0);
        }
        assert!(field.take_acts() > 0);
        assert!(field.replicas().iter().all(|replica| replica.leader_changes == 0), "{how:?}");
        let (spent, limits) = (field.take_worst_spent(), *field.fixture.world.limits());
        assert!(spent.allocations <= 5 * ALLOCATIONS_MAX, "{how:?}: {spent:?}");
        assert!(spent.peak_bytes <= PEAK_BYTES_MAX, "{how:?}: {spent:?}");
        if how == Lie::Hoard {
            let (held, room) = (field.least_held_bytes() as u64, u64::from(limits.mempool_bytes));
            assert!(held > 8 * room && field.into_worst_memory_bytes() <= 12 * room, "{held}");
        }
    }
}
