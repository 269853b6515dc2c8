use std::time::{Duration, Instant};

use baton_client::{KeyRow, Statement};
use baton_gateway::Beat;
use baton_protocol::{
    Charter, EntityKey, Kind, Label, LabelParts, Parent, Point, Tags, Tick, decode, encode,
    testing::Fixture,
};
use baton_setup::Projection;

use super::{TRACKS_MAX, Tracks, tick_of};
use crate::{
    Act, Dropped, EventStamp, Sighting, Stamp,
    memory::{Memory, Record},
    unconfirmed::Told,
};

const SECOND: Duration = Duration::from_secs(1);

fn tracks() -> Tracks {
    remembering(Vec::new())
}

/// Its clock has never stood still.
fn remembering(saved: Vec<Record>) -> Tracks {
    let run = |from_us: i64, to_us| Duration::from_micros(from_us.abs_diff(to_us));
    Tracks::new(Fixture::grid(1, 1, 1).world, saved, Box::new(run))
}

fn key() -> EntityKey {
    "tanker".parse().unwrap()
}

/// It goes east at 10 m/s.
fn sighting(tracks: &Tracks, x_m: i32) -> Sighting {
    let projection = Projection::new(tracks.world.origin());
    let place = |x_m: i32| projection.lon_lat(Point { x: x_m * 1_000, y: 50_000 });
    Sighting {
        at: place(x_m),
        a_second_on: place(x_m + 10),
        altitude_m: None,
        heading_deg: None,
        kind: Kind::Aircraft,
        label: Label::BLANK,
        lifetime: 12 * SECOND,
        age: Duration::ZERO,
    }
}

fn stamp(seconds: i64) -> Stamp {
    Stamp::PastTheHour(seconds * 1_000_000)
}

fn lose(tracks: &mut Tracks, stamp_s: i64) -> Result<(), Dropped> {
    tracks.hear(key(), stamp(stamp_s), None, Duration::ZERO)
}

fn see(tracks: &mut Tracks, x_m: i32, stamp_s: i64) -> Result<(), Dropped> {
    tracks.hear(key(), stamp(stamp_s), Some(sighting(tracks, x_m)), Duration::ZERO)
}

/// At one tick a second.
fn rows(tracks: &mut Tracks, tick: u32) -> Vec<KeyRow> {
    tracks.rows(tick * SECOND, Beat { tick: Tick(tick), age: Duration::ZERO, speed: 1.0 })
}

fn confirm(tracks: &mut Tracks, row: &KeyRow) {
    tracks.on_confirmed(row, Duration::ZERO, SECOND);
}

fn removal(tick: u32) -> KeyRow {
    KeyRow { key: key(), statement: Statement::Removal(Tick(tick)) }
}

#[test]
fn a_sighting_is_carried_to_its_tick_and_its_velocity_put_in_exercise_time() {
    let mut tracks = tracks();
    see(&mut tracks, 20, 0).unwrap();
    let made = tracks.rows(SECOND / 2, Beat { tick: Tick(7), age: SECOND / 5, speed: 4.0 });
    let Statement::Position { report, .. } = made[0].statement else { panic!("{made:?}") };
    assert_eq!((report.at.x, report.velocity.x, report.fix.tick), (23_000, 2_500, Tick(7)));
    let far_on = rows(&mut tracks, 9).remove(0).statement;
    assert!(matches!(far_on, Statement::Position { report, .. } if report.at.x == 99_999));
}

#[test]
fn a_moving_thing_is_reported_again_for_a_new_speed_and_before_it_would_stand() {
    let mut tracks = tracks();
    see(&mut tracks, 20, 0).unwrap();
    let hz = tracks.world.tick_hz();
    let said =
        [(0, 0, 1.0), (1, 1, 5.0), (2, 6, 5.0), (3, 11, 5.0)].map(|(wall_s, exercise_s, speed)| {
            let beat = Beat { tick: Tick(exercise_s * hz), age: Duration::ZERO, speed };
            match tracks.rows(wall_s * SECOND, beat).pop()?.statement {
                Statement::Position { report, .. } => Some((report.at.x, report.velocity.x)),
                other => panic!("{other:?}"),
            }
        });
    assert_eq!(said, [Some((20_000, 10_000)), Some((30_000, 2_000)), None, Some((50_000, 2_000))]);
}

#[test]
fn an_overtaken_packet_is_dropped_and_a_sender_that_has_restarted_is_heard() {
    let mut tracks = tracks();
    let outcomes = [100, 99, 100, 0].map(|stamp_s| see(&mut tracks, 20, stamp_s));
    assert_eq!(outcomes, [Ok(()), Err(Dropped::Late), Ok(()), Ok(())]);
}

#[test]
fn a_silent_thing_is_removed_until_the_world_confirms_it() {
    let mut tracks = tracks();
    tracks.adopt(key(), 12 * SECOND, None);
    assert_eq!(rows(&mut tracks, 11), []);
    assert_eq!(rows(&mut tracks, 12), [removal(12)]);
    assert_eq!(rows(&mut tracks, 13), []);
    tracks.on_failed(&removal(12), 14 * SECOND);
    assert_eq!(rows(&mut tracks, 14), [removal(14)]);
    confirm(&mut tracks, &removal(14));
    assert!(tracks.all.is_empty());
}

#[test]
fn a_thing_that_leaves_the_world_and_comes_back_outlives_its_removal() {
    let mut tracks = tracks();
    see(&mut tracks, 20, 0).unwrap();
    assert_eq!(see(&mut tracks, -20, 1), Err(Dropped::OutsideTheWorld));
    assert_eq!(rows(&mut tracks, 1), [removal(1)]);
    see(&mut tracks, 20, 2).unwrap();
    confirm(&mut tracks, &removal(1));
    assert_eq!(rows(&mut tracks, 2).len(), 1);
    tracks.on_failed(&removal(1), SECOND);
    confirm(&mut tracks, &removal(1));
    tracks.adopt(key(), SECOND, None);
    assert_eq!(rows(&mut tracks, 11), []);
    assert_eq!(rows(&mut tracks, 12), [removal(12)]);
}

#[test]
fn an_absurd_packet_leaves_the_last_good_one_in_place() {
    let mut tracks = tracks();
    see(&mut tracks, 20, 0).unwrap();
    let good = sighting(&tracks, 70);
    for bad in [
        Sighting { at: [f64::NAN; 2], ..good.clone() },
        Sighting { a_second_on: [good.at[0] + 1.0, good.at[1]], ..good.clone() },
        Sighting { altitude_m: Some(1e9), ..good.clone() },
        Sighting { heading_deg: Some(f64::INFINITY), ..good.clone() },
    ] {
        assert_eq!(
            tracks.hear(key(), stamp(1), Some(bad), Duration::ZERO),
            Err(Dropped::Malformed)
        );
    }
    let said = rows(&mut tracks, 0).remove(0).statement;
    assert!(matches!(said, Statement::Position { report, .. } if report.at.x == 20_000));
}

#[test]
fn a_flood_of_new_ids_does_not_shut_out_one_that_is_followed() {
    let mut tracks = tracks();
    see(&mut tracks, 20, 0).unwrap();
    let seen = sighting(&tracks, 20);
    let mut flood = |n: &usize| {
        tracks.hear(n.to_string().parse().unwrap(), stamp(0), Some(seen.clone()), SECOND)
    };
    assert_eq!((1..=TRACKS_MAX).find(|n| flood(n) == Err(Dropped::TooMany)), Some(TRACKS_MAX));
    assert_eq!(see(&mut tracks, 30, 1), Ok(()));
}

#[test]
fn a_sighting_that_has_failed_is_dated_anew_and_goes_no_further_than_its_entity_would() {
    let mut tracks = tracks();
    let a_second_on = sighting(&tracks, 22).at;
    let walker = Sighting { a_second_on, lifetime: 9_000 * SECOND, ..sighting(&tracks, 20) };
    tracks.hear(key(), stamp(0), Some(walker), Duration::ZERO).unwrap();
    let first = rows(&mut tracks, 1).remove(0);
    tracks.on_failed(&first, 3 * SECOND);
    assert_eq!(rows(&mut tracks, 2), []);
    let made = rows(&mut tracks, 7_000);
    let Statement::Position { report, .. } = made[0].statement else { panic!("{made:?}") };
    assert_eq!((report.at.x, report.velocity.x, report.fix.tick), (50_000, 0, Tick(7_000)));
}

#[test]
fn when_the_clock_goes_back_a_thing_is_said_at_once_and_until_no_older_row_can_win() {
    for is_gone in [false, true] {
        let mut tracks = tracks();
        see(&mut tracks, 20, 0).unwrap();
        assert_eq!(rows(&mut tracks, 5).len(), 1);
        if is_gone {
            lose(&mut tracks, 1).unwrap();
        }
        let said = (3..9).filter_map(|tick| {
            let row = rows(&mut tracks, tick).pop()?;
            assert_eq!(row == removal(tick), is_gone);
            confirm(&mut tracks, &row);
            tick_of(&row.statement)
        });
        assert_eq!(Vec::from_iter(said), [3, 4, 5, 6].map(Tick));
    }
}

#[test]
fn an_id_that_is_used_again_waits_until_its_old_entity_has_gone() {
    let mut tracks = tracks();
    see(&mut tracks, 20, 0).unwrap();
    lose(&mut tracks, 1).unwrap();
    see(&mut tracks, 30, 2).unwrap();
    assert_eq!(rows(&mut tracks, 1), [removal(1)]);
    see(&mut tracks, 40, 3).unwrap();
    assert_eq!(rows(&mut tracks, 2), []);
    tracks.on_failed(&removal(1), SECOND);
    assert_eq!(rows(&mut tracks, 3), [removal(3)]);
    confirm(&mut tracks, &removal(3));
    let said = rows(&mut tracks, 4).remove(0).statement;
    assert!(matches!(said, Statement::Position { report, .. } if report.at.x == 80_000));
}

#[test]
fn an_unknown_thing_is_removed_only_while_an_earlier_bridge_may_have_left_it() {
    let mut tracks = tracks();
    lose(&mut tracks, 0).unwrap();
    tracks.adopt(key(), 300 * SECOND, None);
    assert_eq!(rows(&mut tracks, 1), [removal(1)]);
    confirm(&mut tracks, &removal(1));
    tracks.finish_adopting();
    lose(&mut tracks, 1).unwrap();
    assert_eq!(rows(&mut tracks, 2), []);
}

#[test]
fn removals_overtake_and_are_overtaken_also_across_the_hour() {
    let mut tracks = tracks();
    see(&mut tracks, 20, 3_598).unwrap();
    assert_eq!(lose(&mut tracks, 3_597), Err(Dropped::Late));
    lose(&mut tracks, 0).unwrap();
    assert_eq!(rows(&mut tracks, 1), [removal(1)]);
    confirm(&mut tracks, &removal(1));
    assert_eq!(see(&mut tracks, 20, 3_599), Err(Dropped::Late));
}

/// The seconds at which a TAK event was sent and came, and for which it is good, unless it is a deletion.
type Event = (u32, u32, Option<u32>);

fn is_taken(tracks: &mut Tracks, live: Act, (sent_s, came_s, good_s): Event) -> bool {
    let [sent_us, came_us] = [sent_s, came_s].map(|it| i64::from(it) * 1_000_000);
    let act = good_s.map_or(Act::Removal, |it| if it == 0 { Act::Lapsed } else { live });
    let stamp = EventStamp { sent_us, came_us, linked_us: 0, digest: sent_s.into(), act };
    let seen = good_s.map(|it| Sighting { lifetime: it * SECOND, ..sighting(tracks, 20) });
    tracks.hear(key(), Stamp::Utc(stamp), seen, came_s * SECOND).is_ok()
}

fn taken_as<const N: usize>(live: Act, events: [Event; N]) -> [bool; N] {
    let mut tracks = tracks();
    events.map(|event| is_taken(&mut tracks, live, event))
}

/// The verdicts must be the same for a marker and for a machine's reports.
fn taken<const N: usize>(events: [Event; N]) -> [bool; N] {
    let of_a_marker = taken_as(Act::Mark, events);
    assert_eq!(of_a_marker, taken_as(Act::Report, events));
    of_a_marker
}

const LIVE: Option<u32> = Some(3_600);

#[test]
fn an_older_event_is_late_if_it_is_overtaken_repeated_or_stale() {
    let older = [(100, 100, LIVE), (70, 101, LIVE), (70, 899, LIVE), (99, 900, Some(0))];
    assert_eq!(taken_as(Act::Report, older), [true, false, false, false]);
    assert!(!taken_as(Act::Mark, older)[2]);
    assert_eq!(taken([older[0], older[3]]), [true, false]);
    assert_eq!(taken([(36_000, 901, LIVE), (902, 902, LIVE)]), [true; 2]);
}

#[test]
fn a_phone_whose_clock_is_slow_moves_and_deletes_anothers_marker() {
    let events = [(100, 100, LIVE), (80, 110, LIVE), (111, 111, LIVE), (82, 112, None)];
    assert_eq!(taken(events), [true; 4]);
}

#[test]
fn a_phone_whose_clock_is_slow_moves_a_marker_that_another_has_just_placed() {
    assert_eq!(taken_as(Act::Mark, [(100, 100, LIVE), (73, 103, LIVE)]), [true; 2]);
}

/// The tags of the thing's next row.
fn tags(tracks: &mut Tracks, tick: u32) -> String {
    match rows(tracks, tick).remove(0).statement {
        Statement::Position { label, .. } => label.tags.to_list(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn every_move_of_a_marker_counts_and_one_whose_stamp_disagrees_is_unconfirmed() {
    for last in [(100, 100, LIVE), (100, 100, None)] {
        for (sent_s, came_s) in [(99, 129), (70, 101), (99, 900), (73, 103)] {
            let mut tracks = tracks();
            tracks.finish_adopting();
            assert!(is_taken(&mut tracks, Act::Mark, last));
            // The second is in order with the first, but may still be older than the last.
            for more_s in [0, 1] {
                let moved = (sent_s - 1 + more_s, came_s + more_s, LIVE);
                assert!(is_taken(&mut tracks, Act::Mark, moved));
                assert_eq!(tags(&mut tracks, came_s + more_s), "unconfirmed");
            }
            assert!(is_taken(&mut tracks, Act::Mark, (950, 950, LIVE)));
            assert_eq!(tags(&mut tracks, 950), "");
        }
    }
}

#[test]
fn a_machines_report_that_is_overtaken_leaves_its_thing_unconfirmed_until_the_next() {
    let mut tracks = tracks();
    assert!(is_taken(&mut tracks, Act::Report, (100, 100, LIVE)));
    assert!(!is_taken(&mut tracks, Act::Report, (73, 103, LIVE)));
    assert_eq!(tags(&mut tracks, 103), "unconfirmed");
    assert!(is_taken(&mut tracks, Act::Report, (104, 104, LIVE)));
    assert_eq!(tags(&mut tracks, 104), "");
    // Its clock is set back.
    for (event, tag) in [((10, 110, LIVE), "unconfirmed"), ((70, 170, LIVE), "")] {
        assert!(is_taken(&mut tracks, Act::Report, event));
        assert_eq!(tags(&mut tracks, event.1), tag);
    }
}

#[test]
fn a_deletion_counts_whatever_its_time() {
    for (sent_s, came_s) in (60..100).flat_map(|sent_s| (100..120).map(move |it| (sent_s, it))) {
        assert_eq!(taken([(100, 100, LIVE), (sent_s, came_s, None)]), [true; 2]);
    }
}

#[test]
fn an_event_that_is_repeated_changes_nothing() {
    let first = [(100, 100, LIVE), (110, 110, None), (120, 120, LIVE)];
    for (sent_s, _, good_s) in first {
        let events = [first[0], first[1], first[2], (sent_s, 200, good_s)];
        assert_eq!(taken(events), [true, true, true, false]);
    }
}

#[test]
fn a_deleted_marker_from_a_clock_that_is_ahead_is_late_when_it_is_repeated() {
    assert_eq!(taken([(130, 100, LIVE), (137, 107, None), (130, 110, LIVE)]), [true, true, false]);
}

#[test]
fn an_unknown_thing_outside_the_world_makes_no_row() {
    let mut tracks = tracks();
    assert_eq!(see(&mut tracks, -20, 0), Err(Dropped::OutsideTheWorld));
    assert_eq!(rows(&mut tracks, 1), []);
}

#[test]
fn a_thing_that_is_heard_of_late_stands_fifteen_seconds_after_its_event() {
    let mut tracks = tracks();
    let a_second_on = sighting(&tracks, 22).at;
    let walker = Sighting { a_second_on, age: 11 * SECOND, ..sighting(&tracks, 20) };
    tracks.hear(key(), stamp(0), Some(walker), Duration::ZERO).unwrap();
    let said = [0, 5].map(|tick| match rows(&mut tracks, tick).remove(0).statement {
        Statement::Position { report, .. } => (report.at.x, report.velocity.x),
        other => panic!("{other:?}"),
    });
    assert_eq!(said, [(42_000, 2_000), (50_000, 0)]);
}

#[test]
fn under_a_slow_clock_a_silent_thing_is_stopped_after_fifteen_seconds_of_wall_time() {
    let mut tracks = tracks();
    let a_second_on = sighting(&tracks, 22).at;
    let walker = Sighting { a_second_on, lifetime: 90 * SECOND, ..sighting(&tracks, 20) };
    tracks.hear(key(), stamp(0), Some(walker), Duration::ZERO).unwrap();
    let said = [(0, 0.1), (14, 0.1), (16, 0.1), (17, 1.0)].map(|(wall_s, speed)| {
        let beat = Beat { tick: Tick(wall_s), age: Duration::ZERO, speed };
        match tracks.rows(wall_s * SECOND, beat).pop()?.statement {
            Statement::Position { report, .. } => Some((report.at.x, report.velocity.x)),
            other => panic!("{other:?}"),
        }
    });
    assert_eq!(said, [Some((20_000, 20_000)), None, Some((50_000, 0)), None]);
}

#[test]
fn a_report_that_is_a_little_older_is_late_however_long_it_was_held_up() {
    assert_eq!(taken_as(Act::Report, [(100, 100, LIVE), (99, 900, LIVE)]), [true, false]);
    assert_eq!(taken_as(Act::Report, [(100, 100, None), (99, 106, LIVE)]), [true, false]);
}

#[test]
fn a_marker_that_was_deleted_many_times_is_late_when_it_is_repeated() {
    let gone = |second| (second, second, None);
    let [.., is_back] =
        taken([(100, 100, LIVE), gone(110), gone(111), gone(112), gone(113), (100, 200, LIVE)]);
    assert!(!is_back);
}

#[test]
fn a_thing_that_left_the_world_while_the_bridge_was_down_is_removed() {
    let mut tracks = tracks();
    assert_eq!(see(&mut tracks, -20, 0), Err(Dropped::OutsideTheWorld));
    tracks.adopt(key(), 300 * SECOND, None);
    assert_eq!(rows(&mut tracks, 1), [removal(1)]);
}

#[test]
fn a_thing_is_not_silent_while_the_bridge_is_deaf_or_the_clock_stands() {
    for (lifetime_s, stood_s, gone_s) in [(8, 0, 67), (40, 0, 72), (40, 50, 90), (300, 0, 300)] {
        let mut tracks = tracks();
        let seen = Sighting { lifetime: lifetime_s * SECOND, ..sighting(&tracks, 20) };
        tracks.hear(key(), stamp(0), Some(seen), Duration::ZERO).unwrap();
        tracks.prolong(stood_s * SECOND, 59 * SECOND, 60 * SECOND);
        assert_eq!((60..400).find(|it| rows(&mut tracks, *it) == [removal(*it)]), Some(gone_s));
    }
}

#[test]
fn events_that_went_stale_in_a_stall_leave_time_for_those_behind_them() {
    for (is_heard_first, good_s) in [(true, 0), (false, 0), (true, 1), (false, 1)] {
        let mut tracks = tracks();
        assert!(is_taken(&mut tracks, Act::Report, (0, 0, Some(8))));
        for hears in [is_heard_first, !is_heard_first] {
            if hears {
                assert!(is_taken(&mut tracks, Act::Report, (1, 14, Some(good_s))));
            } else {
                tracks.prolong(Duration::ZERO, 13 * SECOND, 14 * SECOND);
            }
        }
        assert_eq!((14..99).find(|it| rows(&mut tracks, *it) == [removal(*it)]), Some(26));
    }
}

#[test]
fn a_newer_event_that_is_stale_removes_its_thing_unless_a_live_one_has_followed() {
    for is_followed in [false, true] {
        let mut tracks = tracks();
        let events = [(0, 0, LIVE), (1, 14, Some(0)), (13, 14, LIVE)];
        for event in &events[..2 + usize::from(is_followed)] {
            assert!(is_taken(&mut tracks, Act::Report, *event));
        }
        assert_eq!(rows(&mut tracks, 14) != [removal(14)], is_followed);
    }
}

#[test]
fn a_thing_does_not_go_on_in_a_pause_that_the_bridge_has_missed() {
    let mut tracks = tracks();
    see(&mut tracks, 20, 0).unwrap();
    tracks.prolong(20 * SECOND, 21 * SECOND, 22 * SECOND);
    let made = rows(&mut tracks, 22);
    let Statement::Position { report, .. } = made[0].statement else { panic!("{made:?}") };
    assert_eq!((report.at.x, report.velocity.x), (40_000, 10_000));
}

#[test]
fn a_thing_goes_on_from_a_resume_that_the_bridge_has_missed_or_from_its_later_packet() {
    let paused = Instant::now();
    let (resumed, woke) = (paused + 20 * SECOND, paused + 26 * SECOND);
    for (came_s, x_m) in [(None, 80), (Some(0), 80), (Some(9), 80), (Some(25), 30)] {
        let mut tracks = tracks();
        see(&mut tracks, 20, 0).unwrap();
        came_s.into_iter().for_each(|it| tracks.note_pause(&key(), paused + it * SECOND));
        tracks.catch_up(paused, |since| woke - since.max(resumed));
        let said = rows(&mut tracks, 0).remove(0).statement;
        assert!(matches!(said, Statement::Position { report, .. } if report.at.x == x_m * 1_000));
    }
}

#[test]
fn a_packet_that_was_left_unread_is_dated_alike_whenever_the_bridge_learns_of_the_clock() {
    let came = Instant::now();
    let run_since = |since| came + 6 * SECOND - since;
    let news: [&dyn Fn(&mut Tracks); 2] =
        [&|it| it.catch_up(came, run_since), &|it| it.prolong(SECOND, SECOND, SECOND)];
    for (is_read_first, is_followed, x_m) in
        [(true, false, 80), (false, false, 80), (false, true, 40)]
    {
        for learn in news {
            let mut tracks = tracks();
            for reads in [is_read_first, !is_read_first] {
                if reads {
                    see(&mut tracks, 20, 0).unwrap();
                    tracks.note_wait(&key(), came);
                } else {
                    learn(&mut tracks);
                }
            }
            if is_followed {
                see(&mut tracks, 30, 1).unwrap();
            }
            tracks.date_those_that_waited(SECOND, run_since);
            let said = rows(&mut tracks, 1).remove(0).statement;
            assert!(
                matches!(said, Statement::Position { report, .. } if report.at.x == x_m * 1_000)
            );
        }
    }
}

#[test]
fn an_event_is_expected_at_its_own_time_and_the_error_that_its_clock_has_shown() {
    for clock_s in [130, 100, 96] {
        let mut tracks = tracks();
        for (sent_s, read_s) in [(0, 100), (3, 103), (6, 120)] {
            assert!(is_taken(&mut tracks, Act::Report, (clock_s + sent_s, read_s, LIVE)));
        }
        assert_eq!(tracks.expected_us(&key()), Some(106_000_000));
    }
}

/// The next bridge, which has only what this one has saved.
fn restarted(tracks: &mut Tracks) -> Tracks {
    remembering(decode(&encode(&tracks.order.take_unsaved())).unwrap())
}

fn place_and_speed(row: &KeyRow) -> (i32, i32) {
    let Statement::Position { report, .. } = row.statement else { panic!("{row:?}") };
    (report.at.x, report.velocity.x)
}

#[test]
fn whichever_event_a_server_repeats_of_a_thing_that_is_gone_the_next_bridge_leaves_it_gone() {
    let (placed, late, deleted) = ((100, 100, LIVE), (99, 101, LIVE), (101, 101, None));
    let (from_a_fast_phone, lapsed) = ((700, 100, LIVE), (101, 101, Some(0)));
    for (act, events) in [
        (Act::Mark, &[placed, late, deleted][..]),
        (Act::Report, &[placed, late, deleted]),
        (Act::Report, &[placed, deleted, late]),
        (Act::Mark, &[placed, lapsed]),
        (Act::Mark, &[from_a_fast_phone, deleted]),
    ] {
        let mut earlier = tracks();
        events.iter().for_each(|it| _ = is_taken(&mut earlier, act, *it));
        let (mut next, (sent_s, ..)) =
            (restarted(&mut earlier), *events.iter().rfind(|it| it.2 == LIVE).unwrap());
        assert!(!is_taken(&mut next, act, (sent_s, 200, LIVE)));
        assert_eq!(rows(&mut next, 200), [], "{events:?}");
        // The earlier one was killed before the world heard of it.
        next.adopt(key(), 300 * SECOND, None);
        assert_eq!(rows(&mut next, 201), [removal(201)]);
    }
}

#[test]
fn whichever_event_a_server_repeats_the_next_bridge_has_the_one_in_force_until_that_is_stale() {
    for (act, x_m) in [(Act::Report, 20), (Act::Mark, 30)] {
        let hear = |tracks: &mut Tracks, (sent_s, x_m): (i64, i32), came_s: i64| {
            let [sent_us, came_us] = [sent_s, came_s].map(|it| it * 1_000_000);
            let stamp = EventStamp { sent_us, came_us, linked_us: 0, digest: sent_s as u64, act };
            let seen = Sighting { lifetime: 900 * SECOND, ..sighting(tracks, x_m) };
            tracks.hear(key(), Stamp::Utc(stamp), Some(seen), Duration::ZERO)
        };
        let (mut earlier, events) = (tracks(), [(100, 20), (99, 30)]);
        events.into_iter().for_each(|it| _ = hear(&mut earlier, it, 100));
        for (repeated, is_adopted) in events.into_iter().zip([false, true]) {
            let mut next = remembering(earlier.order.take_all());
            is_adopted.then(|| next.adopt(key(), 300 * SECOND, None));
            assert_eq!(hear(&mut next, repeated, 200), Err(Dropped::Late));
            assert_eq!(place_and_speed(&rows(&mut next, 1)[0]), (x_m * 1_000, 0));
            assert_eq!((2..999).find(|it| rows(&mut next, *it) == [removal(*it)]), Some(800));
        }
    }
}

#[test]
fn a_remembered_marker_stays_unconfirmed_until_it_is_stale_though_no_server_repeats_it() {
    let mut earlier = tracks();
    let stamp = EventStamp { sent_us: 0, came_us: 0, linked_us: 0, digest: 1, act: Act::Mark };
    let seen = Sighting { lifetime: 900 * SECOND, ..sighting(&earlier, 20) };
    earlier.hear(key(), Stamp::Utc(stamp), Some(seen), Duration::ZERO).unwrap();
    for has_entity in [true, false] {
        let mut next = remembering(earlier.order.take_all());
        has_entity.then(|| next.adopt(key(), 300 * SECOND, Some(Tick(1))));
        next.finish_adopting();
        next.recall(100_000_000, Duration::ZERO, |_| Some(Tick(0)));
        if has_entity {
            assert_eq!(
                next.retag(&key(), &Tags::NONE),
                Some(("unconfirmed".parse().unwrap(), None))
            );
        } else {
            assert_eq!(tags(&mut next, 0), "unconfirmed");
        }
        assert_eq!((1..999).find(|it| !rows(&mut next, *it).is_empty()), Some(800));
    }
}

#[test]
fn a_remembered_marker_has_not_aged_in_a_pause_of_the_world_in_which_it_was_heard() {
    let (mut earlier, folder) = (tracks(), tempfile::tempdir().unwrap());
    let stamp = EventStamp { sent_us: 0, came_us: 0, linked_us: 0, digest: 1, act: Act::Mark };
    let seen = Sighting { lifetime: 900 * SECOND, ..sighting(&earlier, 20) };
    earlier.hear(key(), Stamp::Utc(stamp), Some(seen), Duration::ZERO).unwrap();
    let (path, ours) = (folder.path().join("tak.memory"), earlier.world.id());
    Memory::open(&path, ours).unwrap().0.append(&earlier.order.take_all()).unwrap();
    // Of 600 s, the clock has run for 100.
    let (other, now_us) = (baton_protocol::Hash::ZERO, 600_000_000);
    for (world, is_repeated, left_s) in [(ours, false, 800), (ours, true, 800), (other, false, 300)]
    {
        let saved = Memory::open(&path, world).unwrap().1;
        let mut next = Tracks::new(earlier.world.clone(), saved, Box::new(|_, _| 100 * SECOND));
        let again = Stamp::Utc(EventStamp { came_us: now_us, ..stamp });
        is_repeated.then(|| next.hear(key(), again, None, Duration::ZERO));
        next.finish_adopting();
        next.recall(now_us, Duration::ZERO, |_| None);
        assert_eq!((1..999).find(|it| rows(&mut next, *it) == [removal(*it)]), Some(left_s));
    }
}

#[test]
fn a_remembered_thing_that_is_stale_and_not_heard_of_again_goes_after_its_grace() {
    let mut earlier = tracks();
    assert!(is_taken(&mut earlier, Act::Mark, (100, 100, LIVE)));
    let mut next = restarted(&mut earlier);
    next.adopt(key(), 300 * SECOND, Some(Tick(1)));
    next.recall(9_000_000_000, Duration::ZERO, |_| Some(Tick(0)));
    assert_eq!((0..999).find(|it| !rows(&mut next, *it).is_empty()), Some(300));
}

#[test]
fn no_flood_of_positions_brings_a_deleted_marker_back() {
    let mut tracks = tracks();
    assert!(is_taken(&mut tracks, Act::Mark, (100, 100, LIVE)));
    assert!(is_taken(&mut tracks, Act::Mark, (101, 101, None)));
    let elsewhere = sighting(&tracks, -20);
    let stamp = EventStamp { sent_us: 0, came_us: 0, linked_us: 0, digest: 1, act: Act::Report };
    for n in 0..3 * TRACKS_MAX {
        let key = n.to_string().parse().unwrap();
        _ = tracks.hear(key, Stamp::Utc(stamp), Some(elsewhere.clone()), Duration::ZERO);
    }
    assert!(tracks.order.tak_things() <= 2 * TRACKS_MAX + 2);
    assert!(!is_taken(&mut restarted(&mut tracks), Act::Mark, (100, 200, LIVE)));
}

#[test]
fn a_greeting_stands_and_is_unconfirmed() {
    let mut tracks = tracks();
    let stamp = EventStamp { sent_us: 0, came_us: 9, linked_us: 9, digest: 1, act: Act::Report };
    tracks.hear(key(), Stamp::Utc(stamp), Some(sighting(&tracks, 20)), Duration::ZERO).unwrap();
    let row = rows(&mut tracks, 2).remove(0);
    assert_eq!(place_and_speed(&row), (20_000, 0));
    tracks.on_failed(&row, Duration::ZERO);
    assert_eq!(tags(&mut tracks, 3), "unconfirmed");
}

#[test]
fn an_entitys_tag_follows_the_doubt_by_one_command_at_a_time_and_other_tags_stay() {
    let [plain, tagged] = ["north", "north,unconfirmed"].map(|it| it.parse::<Tags>().unwrap());
    let mut tracks = tracks();
    tracks.finish_adopting();
    assert!(is_taken(&mut tracks, Act::Mark, (100, 100, LIVE)));
    let row = rows(&mut tracks, 100).remove(0);
    confirm(&mut tracks, &row);
    assert!(tracks.labels_due(true).is_empty());

    tracks.doubt_all();
    assert!(!is_taken(&mut tracks, Act::Mark, (100, 110, LIVE)));
    for has_succeeded in [false, true] {
        assert_eq!(tracks.retag(&key(), &plain), Some((tagged.clone(), None)));
        if has_succeeded {
            assert!(is_taken(&mut tracks, Act::Mark, (120, 120, LIVE)));
        }
        assert!(tracks.labels_due(true).is_empty());
        tracks.on_retagged(&key(), if has_succeeded { Told::Done } else { Told::Failed });
    }
    assert_eq!(tracks.retag(&key(), &tagged), Some((plain.clone(), None)));
    tracks.on_retagged(&key(), Told::Done);
    assert!(tracks.labels_due(true).is_empty());
    // An earlier bridge's command has come late.
    tracks.check_tags_again();
    assert_eq!(tracks.retag(&key(), &tagged), Some((plain, None)));
}

#[test]
fn a_remembered_move_is_reported_unless_its_entity_has_a_report_from_after_it() {
    let mut earlier = tracks();
    let stamp = EventStamp { sent_us: 0, came_us: 0, linked_us: 0, digest: 1, act: Act::Mark };
    earlier.hear(key(), Stamp::Utc(stamp), Some(sighting(&earlier, 80)), Duration::ZERO).unwrap();
    for (came, is_owed) in [(Some(4), false), (Some(5), true), (Some(6), true), (None, true)] {
        let mut next = remembering(earlier.order.take_all());
        next.adopt(key(), 300 * SECOND, Some(Tick(5)));
        next.recall(0, Duration::ZERO, |_| came.map(Tick));
        let said = rows(&mut next, 9).first().map(place_and_speed);
        assert_eq!(said, is_owed.then_some((80_000, 0)), "{came:?}");
    }
}

#[test]
fn a_place_is_reported_again_only_to_a_world_that_lacks_it() {
    let mut earlier = tracks();
    let stamp = EventStamp { sent_us: 0, came_us: 0, linked_us: 0, digest: 1, act: Act::Mark };
    earlier.hear(key(), Stamp::Utc(stamp), Some(sighting(&earlier, 80)), Duration::ZERO).unwrap();
    assert_eq!(rows(&mut earlier, 5).len(), 1);
    let saved = earlier.order.take_all();
    let as_in_format11: Vec<Record> = decode(&encode(&saved)).unwrap();
    for (reported, is_owed) in [(None, true), (Some(4), true), (Some(5), false), (Some(6), false)] {
        for (saved, is_repeated) in [(&saved, false), (&saved, true), (&as_in_format11, true)] {
            let mut next = remembering(saved.clone());
            is_repeated.then(|| next.hear(key(), Stamp::Utc(stamp), None, Duration::ZERO));
            assert_eq!(rows(&mut next, 8), []);
            reported.inspect(|it| next.adopt(key(), 300 * SECOND, Some(Tick(*it))));
            next.order.date_unknown_rows(|_| Tick(5));
            next.finish_adopting();
            next.recall(0, Duration::ZERO, |_| None);
            let said = rows(&mut next, 9).first().map(place_and_speed);
            assert_eq!(said, is_owed.then_some((80_000, 0)), "{reported:?} {is_repeated}");
        }
    }
}

fn mark(tracks: &mut Tracks, digest: u64, seen: Option<Sighting>) {
    let act = if seen.is_some() { Act::Mark } else { Act::Removal };
    let stamp = EventStamp { sent_us: 0, came_us: 0, linked_us: 0, digest, act };
    _ = tracks.hear(key(), Stamp::Utc(stamp), seen, Duration::ZERO);
}

/// The next bridge, once it has found an entity with a report of that tick, or none.
fn successor(earlier: &mut Tracks, reported: Option<u32>) -> Tracks {
    let mut next = remembering(earlier.order.take_all());
    reported.inspect(|it| next.adopt(key(), 300 * SECOND, Some(Tick(*it))));
    next.finish_adopting();
    next.recall(0, Duration::ZERO, |_| None);
    next
}

#[test]
fn a_marker_that_was_retired_comes_back_only_with_a_new_event() {
    for is_confirmed in [true, false] {
        let mut earlier = tracks();
        let seen = sighting(&earlier, 80);
        mark(&mut earlier, 1, Some(seen.clone()));
        let row = rows(&mut earlier, 5).remove(0);
        match is_confirmed {
            true => confirm(&mut earlier, &row),
            false => earlier = successor(&mut earlier, Some(5)),
        }
        let mut next = successor(&mut successor(&mut earlier, None), None);
        mark(&mut next, 1, Some(seen.clone()));
        assert_eq!(rows(&mut next, 8), []);
        mark(&mut next, 2, Some(seen));
        assert_eq!(rows(&mut successor(&mut next, None), 9).len(), 1);
        assert_eq!(rows(&mut next, 9).len(), 1);
    }
}

#[test]
fn a_marker_whose_entity_the_bridge_was_replacing_gets_its_next_after_a_kill() {
    let mut earlier = tracks();
    let seen = sighting(&earlier, 80);
    mark(&mut earlier, 1, Some(seen));
    let row = rows(&mut earlier, 5).remove(0);
    confirm(&mut earlier, &row);
    earlier.relabel(&key(), (Kind::Vehicle, &Label::BLANK), Duration::ZERO);
    assert_eq!(rows(&mut earlier, 6), [removal(6)]);
    assert_eq!(rows(&mut successor(&mut earlier, None), 9).len(), 1);
}

#[test]
fn a_marker_that_was_placed_again_before_its_entity_had_gone_gets_its_kind_after_a_kill() {
    let mut earlier = successor(&mut tracks(), None);
    let seen = sighting(&earlier, 80);
    mark(&mut earlier, 1, Some(Sighting { kind: Kind::Vehicle, ..seen.clone() }));
    let row = rows(&mut earlier, 5).remove(0);
    confirm(&mut earlier, &row);
    mark(&mut earlier, 2, None);
    mark(&mut earlier, 3, Some(seen));
    let mut next = successor(&mut earlier, Some(5));
    next.relabel(&key(), (Kind::Vehicle, &Label::BLANK), Duration::ZERO);
    assert_eq!(rows(&mut next, 9), [removal(9)]);
}

/// The same in a branch that has parted at this tick.
fn in_a_branch(saved: &[Record], tick: u32, reported: Option<u32>) -> Tracks {
    let part = |charter: &mut Charter| {
        charter.parent = Some(Parent::new(tracks().world.id(), Tick(tick)));
        charter.regions[0].genesis.tick = Tick(tick);
    };
    let branch = Fixture::with(1, 1, 1, |_, _| Vec::new(), part).world;
    let mut next = Tracks::new(branch, saved.into(), Box::new(|_, _| Duration::ZERO));
    reported.inspect(|it| next.adopt(key(), 300 * SECOND, Some(Tick(*it))));
    next.finish_adopting();
    next.recall(0, Duration::ZERO, |_| None);
    next
}

#[test]
fn a_branch_is_given_a_marker_and_its_name_only_if_it_parted_before_they_came() {
    let name = "Engine 9".parse().ok();
    let named = Label::from(LabelParts { name, ..Default::default() });
    for is_placed_again in [false, true] {
        let mut earlier = successor(&mut tracks(), None);
        let seen = sighting(&earlier, 80);
        let report = |tracks: &mut Tracks, tick| {
            rows(tracks, tick).iter().for_each(|row| confirm(tracks, row));
        };
        mark(&mut earlier, 1, Some(seen.clone()));
        report(&mut earlier, 3);
        let placed = earlier.order.take_all();
        let has_row = |tick| !rows(&mut in_a_branch(&placed, tick, None), 9).is_empty();
        assert_eq!([2, 3].map(has_row), [true, false]);

        if is_placed_again {
            mark(&mut earlier, 2, None);
        }
        report(&mut earlier, 6);
        mark(&mut earlier, 3, Some(Sighting { label: named.clone(), ..seen }));
        report(&mut earlier, 7);
        earlier.relabel(&key(), (Kind::Aircraft, &Label::BLANK), Duration::ZERO);
        earlier.on_relabelled(&key(), true);
        let saved = earlier.order.take_all();
        let is_renamed = |mut next: Tracks| {
            next.relabel(&key(), (Kind::Aircraft, &Label::BLANK), Duration::ZERO).is_some()
        };
        assert!(is_renamed(in_a_branch(&saved, 5, Some(3))));
        assert!(!is_renamed(in_a_branch(&saved, 8, Some(7))), "somebody has erased its name");
        assert!(!is_renamed(successor(&mut earlier, Some(7))));
    }
}

#[test]
fn tags_that_are_overtaken_are_made_anew_from_the_next_reading_and_keep_their_place() {
    let list = |text: &str| text.parse::<Tags>().unwrap();
    let mut tracks = tracks();
    tracks.adopt(key(), 300 * SECOND, None);
    assert_eq!(tracks.retag(&key(), &Tags::NONE), Some((list("unconfirmed"), None)));
    for (read_at, given) in [(7, "checked"), (9, "out")] {
        tracks.on_retagged(&key(), Told::Overtaken(Tick(read_at)));
        let due = list(&format!("{given},unconfirmed"));
        assert_eq!(tracks.retag(&key(), &list(given)), Some((due, Some(Tick(7)))));
    }
    tracks.on_retagged(&key(), Told::Done);
    tracks.check_tags_again();
    assert_eq!(tracks.retag(&key(), &Tags::NONE), Some((list("unconfirmed"), None)));
}

#[test]
fn a_name_that_somebody_gave_stays_until_the_source_changes_its_own() {
    let named =
        |name: &str| Label::from(LabelParts { name: name.parse().ok(), ..Default::default() });
    let mut tracks = tracks();
    tracks.finish_adopting();
    for (tick, name, is_renamed) in
        [(0, "A", false), (1, "A", false), (2, "B", true), (3, "B", false)]
    {
        let seen = Sighting { label: named(name), ..sighting(&tracks, 20) };
        tracks.hear(key(), stamp(tick.into()), Some(seen), tick * SECOND).unwrap();
        let row = rows(&mut tracks, tick).remove(0);
        confirm(&mut tracks, &row);
        let change = tracks.relabel(&key(), (Kind::Aircraft, &named("Ours")), tick * SECOND);
        assert_eq!(change.and_then(|it| it.name), is_renamed.then(|| name.parse().ok()), "{tick}");
        tracks.on_relabelled(&key(), true);
    }
}
