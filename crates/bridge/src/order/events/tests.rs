//! Generated histories of one thing, judged by what its phones really did, and when.

use std::hash::{DefaultHasher, Hash, Hasher};

use super::Events;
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
/// deed that has come must be in force.
fn the_last_deed_is_in_force(phones: &Phones) {
    for seed in 0..2_000 {
        let mut dice = Dice(DefaultHasher::new());
        seed.hash(&mut dice.0);
        let (mut bridge, mut linked_us, mut kept, mut newest) = (Events::default(), 0, None, 0);
        for event in history(phones, &mut dice) {
            newest = event.digest.max(newest);
            let hear = |bridge: &mut Events, event: EventStamp| {
                if !bridge.is_late(event) {
                    bridge.take(event);
                }
                let known = if event.act == Act::Removal { "known issue B744, " } else { "" };
                assert_eq!(
                    bridge.in_force.unwrap().digest,
                    newest,
                    "{known}seed {seed}: {event:?}"
                );
            };
            hear(&mut bridge, EventStamp { linked_us, ..event });
            kept = if event.act == Act::Removal { kept } else { Some(event) };
            if let Some(kept) = kept.filter(|_| dice.pick(&[true, false, false])) {
                // A new bridge knows no better than its server: that is B732.
                if kept.digest == newest && dice.pick(&[true, false]) {
                    bridge = Events::default();
                }
                linked_us = event.came_us;
                hear(&mut bridge, EventStamp { came_us: linked_us, linked_us, ..kept });
            }
        }
    }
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
fn reports_and_moves_that_are_held_up_never_beat_later_ones() {
    let acts = &[Act::Report, Act::Mark];
    the_last_deed_is_in_force(&Phones { acts, apart: &[1, 2, 9], slow: &[0], held: &[0, 1, 2, 5] });
}

#[test]
fn moves_on_a_link_that_stalls_never_beat_later_ones() {
    let (acts, held) = (&[Act::Mark], &[0, 0, 7]);
    the_last_deed_is_in_force(&Phones { acts, apart: &[4, 9], slow: &[0], held });
}

#[test]
#[should_panic(expected = "known issue B744")]
fn deeds_on_a_link_that_stalls_never_beat_later_ones() {
    let held = &[0, 0, 7];
    the_last_deed_is_in_force(&Phones { acts: BY_HAND, apart: &[4, 9], slow: &[0], held });
}

/// For how long each report has waited. It has the true seconds of its making, its coming and its link.
fn waited<const N: usize>(slow_s: i64, reports: [(i64, i64, i64); N]) -> [u64; N] {
    let mut events = Events::default();
    reports.map(|(done_s, came_s, linked_s)| {
        let [sent_us, came_us, linked_us] =
            [done_s - slow_s, came_s, linked_s].map(|it| it * SECOND);
        let (digest, act) = (done_s as u64, Act::Report);
        events.take(EventStamp { sent_us, came_us, linked_us, digest, act }).as_secs()
    })
}

#[test]
fn only_a_greeting_has_waited_and_for_as_long_whatever_its_clock() {
    let reports = [(99, 99, 0), (100, 100, 0), (101, 104, 104), (105, 105, 104), (109, 109, 108)];
    for slow_s in [-3_600, -10, 0, 2, 10] {
        assert_eq!(waited(slow_s, reports), [0, 0, 3, 0, 0], "{slow_s} s slow");
    }
}

#[test]
fn events_that_were_held_up_are_not_taken_for_a_slow_clock() {
    assert_eq!(waited(0, [(91, 100, 0), (101, 108, 108)]), [0, 7]);
    assert_eq!(waited(0, [(30, 30, 0), (91, 100, 0), (101, 108, 108)]), [0, 0, 7]);
    assert_eq!(waited(0, [(90, 100, 0), (91, 100, 0), (101, 108, 108)]), [0, 0, 7]);
}

#[test]
#[should_panic(expected = "known issue B800")]
fn a_single_event_shows_its_clock() {
    let reports = [(100, 100, 0), (101, 104, 104)];
    assert_eq!([-3_600, -10, 0].map(|slow_s| waited(slow_s, reports)), [[0, 3]; 3]);
    assert_eq!(waited(10, reports), [0, 3], "known issue B800: it is taken to have been held up");
}

#[test]
fn a_slow_phones_live_event_long_after_the_greeting_is_not_aged() {
    let at = |came_s: i64| EventStamp {
        sent_us: (came_s - 10) * SECOND,
        came_us: came_s * SECOND,
        linked_us: 60 * SECOND,
        digest: came_s as u64,
        act: Act::Report,
    };
    assert!(Events::default().take(at(68)).is_zero());
    let mut restarted = Events::default();
    assert_eq!([60, 61].map(|came_s| restarted.take(at(came_s)).as_secs()), [10, 0]);
}
