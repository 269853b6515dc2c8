//! H5: the window of the formats before 11.

use baton_protocol::*;

use crate::crowd::*;

#[test]
fn a_stampede_that_the_link_cannot_carry_waits_at_the_border_and_keeps_the_link_full() {
    let mut crossing = Crossing::in_format(Format(10), &stampede(100, 30));
    crossing.run(50, 25, 0);
    let before = crossing.arrived();
    for _ in 0..50 {
        crossing.run(1, 25, 0);
        let BorderStatus { open, held, .. } = crossing.status();
        // It probes for more from time to time. With no window, over a thousand would be open.
        assert!(held > 0 && open <= 600, "{open} open, {held} held");
    }
    assert!(crossing.arrived() - before >= 25 * 48, "{}", crossing.arrived() - before);
    crossing.run(40, 25, 0);
    assert_eq!((crossing.arrived(), crossing.allowance_in_people()), (3_000, FIRST_PEOPLE));
}

#[test]
fn the_window_follows_a_link_that_shrinks_and_grows() {
    let mut crossing = Crossing::in_format(Format(10), &stampede(4_000, 2));
    crossing.run(10, 100, 0);
    crossing.run(120, 15, 0);
    assert!(crossing.status().open <= 15 * u64::from(TARGET_TICKS + 1), "{:?}", crossing.status());
    crossing.run(45, 1_000, 0);
    assert!(crossing.allowance_in_people() > FIRST_PEOPLE, "{}", crossing.allowance_in_people());
    crossing.run(15, 1_000, 0);
    assert_eq!(crossing.arrived(), 8_000);
}

#[test]
fn a_delay_that_is_not_a_queue_shrinks_the_window_only_until_it_has_become_usual() {
    let mut crossing = Crossing::in_format(Format(10), &stampede(5_000, 2));
    crossing.run(10, 1_000, 0);
    let mut least = FIRST_PEOPLE;
    for _ in 0..200 {
        crossing.run(1, 1_000, 10);
        least = least.min(crossing.allowance_in_people());
    }
    assert_eq!(least, FIRST_PEOPLE / FORMAT10_PACE_LEAST_DIVISOR);
    assert!(crossing.allowance_in_people() > 2 * least, "{}", crossing.allowance_in_people());
}

#[test]
fn a_world_of_format_8_keeps_its_rule() {
    let mut crossing = Crossing::in_format(Format(8), &stampede(150, 100));
    crossing.run(6, 1_000, 0);
    let grown_once = FIRST_PEOPLE + FIRST_PEOPLE / (2 * TARGET_TICKS);
    assert_eq!(crossing.allowance_in_people(), grown_once);
    crossing.run(90, 1_000, QUEUE_TICKS / 2 + 1);
    assert_eq!(crossing.allowance_in_people(), grown_once);
}
