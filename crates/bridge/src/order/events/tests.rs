//! Generated histories of one thing, judged by what its phones really did, and when.

use std::hash::{DefaultHasher, Hash, Hasher};

use baton_protocol::{decode, encode};

use super::{Arrival, Events, Lateness};
use crate::{Act, EventStamp};

const SECOND: i64 = 1_000_000;

struct Dice(DefaultHasher);

impl Dice {
    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        among.len().hash(&mut self.0);
        among[self.0.finish() as usize % among.len()]
    }
}

/// What each deed is drawn from. Times are in seconds.
struct Phones<'a> {
    acts: &'a [Act],
    apart: &'a [i64],
    slow: &'a [i64],
    held: &'a [i64],
}

/// In the order of their coming to the server. A digest is the true time of its deed.
fn history(phones: &Phones, dice: &mut Dice) -> Vec<EventStamp> {
    let (mut done_us, all_slow) = (1_000 * SECOND, dice.pick(&[-3_600, -30, 0, 2, 10, 30]));
    let mut events = Vec::from_iter((0..30).map(|_| {
        done_us += dice.pick(phones.apart) * SECOND + 1;
        EventStamp {
            sent_us: done_us - (all_slow + dice.pick(phones.slow)) * SECOND,
            came_us: done_us + dice.pick(phones.held) * SECOND,
            linked_us: 0,
            digest: done_us as u64,
            act: dice.pick(phones.acts),
        }
    }));
    events.sort_by_key(|event| event.came_us);
    events
}

/// The server greets each link with the last live event, as taky does. After each event the last
/// deed that has come must be in force. If `may_doubt`, the bridge may instead have said that the
/// stamps disagree.
fn judge(phones: &Phones, may_doubt: bool) {
    for seed in 0..2_000 {
        let mut dice = Dice(DefaultHasher::new());
        seed.hash(&mut dice.0);
        let (mut bridge, mut linked_us, mut kept, mut newest) = (Events::default(), 0, None, 0);
        let mut is_in_doubt = false;
        for event in history(phones, &mut dice) {
            newest = event.digest.max(newest);
            let mut hear = |bridge: &mut Events, event: EventStamp| {
                match bridge.lateness(event) {
                    Some(lateness) => {
                        bridge.remember(event);
                        is_in_doubt |= lateness == Lateness::Overtaken;
                    }
                    None => is_in_doubt = bridge.take(event, None) != Arrival::Live,
                }
                let is_right = bridge.in_force.unwrap().digest == newest;
                assert!(is_right || (may_doubt && is_in_doubt), "seed {seed}: {event:?}");
            };
            hear(&mut bridge, EventStamp { linked_us, ..event });
            kept = if event.act == Act::Removal { kept } else { Some(event) };
            if let Some(kept) = kept.filter(|_| dice.pick(&[true, false, false])) {
                // A restart keeps the memory. One without it knows no better than its server.
                let is_lost = kept.digest == newest && dice.pick(&[true, false]);
                bridge =
                    if is_lost { Events::default() } else { decode(&encode(&bridge)).unwrap() };
                linked_us = event.came_us;
                hear(&mut bridge, EventStamp { came_us: linked_us, linked_us, ..kept });
            }
        }
    }
}

fn the_last_deed_is_in_force(phones: &Phones) {
    judge(phones, false);
}

const BY_HAND: &[Act] = &[Act::Mark, Act::Removal];

#[test]
fn phones_with_wrong_clocks_move_and_delete_a_marker_straight_after_each_other() {
    let slow = &[-3_600, -30, 0, 30, 3_600];
    the_last_deed_is_in_force(&Phones {
        acts: BY_HAND,
        apart: &[0, 1, 3, 20, 90],
        slow,
        held: &[0],
    });
}

#[test]
fn phones_whose_clocks_differ_by_less_than_their_deeds_do_are_all_heard() {
    let slow = &[0, 1, 2, 4, 7];
    the_last_deed_is_in_force(&Phones { acts: BY_HAND, apart: &[7, 8, 60], slow, held: &[0] });
}

#[test]
fn reports_that_are_held_up_never_beat_later_ones() {
    let acts = &[Act::Report];
    the_last_deed_is_in_force(&Phones { acts, apart: &[1, 2, 9], slow: &[0], held: &[0, 1, 2, 5] });
}

#[test]
fn deeds_that_are_held_up_never_beat_later_ones_unnoticed() {
    for (acts, apart, held) in [
        (&[Act::Report, Act::Mark][..], &[1, 2, 9][..], &[0, 1, 2, 5][..]),
        (&[Act::Mark], &[4, 9], &[0, 0, 7]),
        (BY_HAND, &[4, 9], &[0, 0, 7]),
        (BY_HAND, &[0, 1, 20], &[0, 0, 3, 60]),
    ] {
        judge(&Phones { acts, apart, slow: &[0], held }, true);
    }
}

/// Which reports are greetings. Each has the true seconds of its making, its coming and its link.
fn greetings<const N: usize>(slow_s: i64, reports: [(i64, i64, i64); N]) -> [bool; N] {
    let mut events = Events::default();
    reports.map(|(done_s, came_s, linked_s)| {
        let [sent_us, came_us, linked_us] =
            [done_s - slow_s, came_s, linked_s].map(|it| it * SECOND);
        let (digest, act) = (done_s as u64, Act::Report);
        let event = EventStamp { sent_us, came_us, linked_us, digest, act };
        events.take(event, None) == Arrival::Greeting
    })
}

#[test]
fn only_an_event_that_has_waited_for_its_link_is_a_greeting_whatever_its_clock() {
    let reports = [(99, 99, 0), (100, 100, 0), (101, 104, 104), (105, 105, 104), (109, 109, 108)];
    for slow_s in [-3_600, -10, 0, 2, 10] {
        assert_eq!(
            greetings(slow_s, reports),
            [false, false, true, false, false],
            "{slow_s} s slow"
        );
        assert_eq!(greetings(slow_s, [(100, 100, 0), (101, 104, 104)]), [false, true]);
        assert_eq!(greetings(slow_s, [(101, 104, 104), (105, 105, 104)]), [true, false]);
    }
}

#[test]
fn events_that_were_held_up_are_not_taken_for_a_slow_clock() {
    assert!(greetings(0, [(91, 100, 0), (101, 108, 108)])[1]);
    assert!(greetings(0, [(30, 30, 0), (91, 100, 0), (101, 108, 108)])[2]);
    assert!(greetings(0, [(90, 100, 0), (91, 100, 0), (101, 108, 108)])[2]);
}

#[test]
fn a_greeting_that_takes_long_to_come_is_still_one() {
    assert_eq!(greetings(0, [(50, 90, 60)]), [true]);
    assert_eq!(greetings(10, [(71, 71, 60)]), [false]);
}
