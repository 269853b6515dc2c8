//! What mates' heartbeats can do to a replica's time and patience.

use baton_protocol::testing::Fixture;

use crate::harness::*;

/// When the leader proposes tick 2, in milliseconds, with the mates' clocks so far ahead.
fn proposes_at(ahead_ms: [i64; 3]) -> u64 {
    let mut story = Story::solo(A);
    story.measure(A, |mate| (0, ahead_ms[mate.index() - 1]));

    let block = story.first_block(A);
    story.cast(&[B, C, D], precommit(0, &block));
    story.run_until(|story| story[A].signed.iter().any(|vote| vote.height == Height(2)));
    story.now.0 / 1_000
}

/// When `D` gives up on a silent leader, in milliseconds, with these round trips to its mates.
fn gives_up_at(round_trips_ms: [u64; 3]) -> u64 {
    let mut story = Story::new(&F1);
    story.run_ms(10_000);
    story.restart(D);
    story.measure(D, |mate| (round_trips_ms[mate.index()], 0));
    story.run_until(|story| !story[D].signed.is_empty());
    story.now.0 / 1_000 - 10_050
}

#[test]
fn one_wrong_clock_moves_nothing_and_three_that_agree_overrule_ours() {
    let on_time = proposes_at([0; 3]);
    for wrong in [-3_600_000, 3_600_000] {
        assert_eq!(proposes_at([wrong, 0, 0]), on_time);
        assert_eq!(proposes_at([0, 0, wrong]), on_time);
    }
    // Two milliseconds of the difference are within the error of the measurement.
    assert_eq!(proposes_at([22; 3]), on_time - 20);
    assert_eq!(proposes_at([-22; 3]), on_time + 20);
}

/// How far a replica that has just started moves its clock, in milliseconds. It hears only so many
/// mates as are listed, and their clocks are so far ahead of its own.
fn moved_ms(fixture: &'static Fixture, ahead_ms: &[i64]) -> i64 {
    let mut story = Story::of(fixture, &[]);
    story.run_ms(1);
    story.boot(A);
    story.measure_some(A, |mate| Some((0, *ahead_ms.get(mate.index() - 1)?)));
    (story[A].replica.unix_us(story.now) - story.clocks().unix_us) / 1_000
}

#[test]
fn a_wrong_clock_is_overruled_though_f_mates_have_been_down_since_the_start() {
    for off_ms in [-3_600_000, 3_600_000] {
        let but_the_slack = off_ms - 2 * i64::signum(off_ms);
        assert_eq!(moved_ms(&F1, &[off_ms; 2]), but_the_slack);
        assert_eq!(moved_ms(&F2, &[off_ms; 4]), but_the_slack);
        assert_eq!(moved_ms(&F2, &[off_ms, off_ms, off_ms, 0]), but_the_slack);
    }
}

#[test]
fn f_wrong_clocks_move_nothing_however_few_mates_have_been_heard() {
    for off_ms in [-3_600_000, 3_600_000] {
        for heard in 0..=3 {
            assert_eq!(moved_ms(&F1, &[off_ms, 0, 0][..heard]), 0);
        }
        for heard in 0..=6 {
            assert_eq!(moved_ms(&F2, &[off_ms, off_ms, 0, 0, 0, 0][..heard]), 0);
        }
    }
}

/// How far `D` has moved its clock, in milliseconds, after each of these spells of three seconds.
/// In each it hears the mates that have a number, and their clocks are so far ahead of its own.
fn moved_ms_after<const N: usize>(spells: [[Option<i64>; 3]; N]) -> [i64; N] {
    let mut story = Story::solo(D);
    spells.map(|ahead_ms| {
        for _ in 0..16 {
            story.run_ms(193);
            story.measure_some(D, |mate| Some((0, ahead_ms[mate.index()]?)));
        }
        (story[D].replica.unix_us(story.now) - story.clocks().unix_us) / 1_000
    })
}

#[test]
fn a_mate_that_has_died_does_not_back_a_clock_that_goes_wrong_later() {
    for (off_ms, but_the_slack) in [(20_000, 19_998), (-20_000, -19_998)] {
        let moved_ms = moved_ms_after([[Some(0); 3], [None, Some(off_ms), Some(off_ms)]]);
        assert_eq!(moved_ms, [0, but_the_slack]);
    }
}

/// Its clock has gained 100 s, which only the second group, if it is heard, is there to tell it.
#[test]
fn a_server_goes_by_a_group_that_it_still_hears() {
    let moved_s = |silent_ms| {
        let mut groups = [Story::solo(D), Story::solo(D)];
        groups[0].measure(D, |_| (0, 0));
        groups.iter_mut().for_each(|story| story.run_ms(silent_ms));
        groups[1].measure(D, |_| (0, -100_002));
        let replicas = groups.iter().map(|story| &*story[D].replica);
        let unix_us = baton_group::Crew::unix_us_by_any(replicas, groups[1].now).unwrap();
        (unix_us - groups[1].clocks().unix_us) / 1_000_000
    };
    // It does not change groups for every heartbeat, since their times differ a little.
    assert_eq!([200, 3_000].map(moved_s), [0, -100]);
}

#[test]
fn a_server_that_is_cut_off_keeps_the_time_that_its_mates_gave_it() {
    let only_one = [None, None, Some(20_000)];
    assert_eq!(moved_ms_after([[Some(20_000); 3], [None; 3], only_one]), [19_998; 3]);
}

#[test]
fn a_right_clock_is_left_alone_as_soon_as_its_mates_say_that_theirs_are_right_again() {
    let mut story = Story::solo(D);
    for ahead_ms in [2_000, 2_000, 0, 0] {
        story.run_ms(193);
        story.measure(D, |_| (0, ahead_ms));
    }
    let early_ms = (story[D].replica.unix_us(story.now) - story.clocks().unix_us) / 1_000;
    assert_eq!(early_ms, 0, "it still goes by their earlier heartbeats");
}

#[test]
fn a_block_that_was_prevoted_by_fast_clocks_waits_for_its_ticks_once_they_are_right() {
    let mut story = Story::solo(D);
    // By their clocks its last tick is due in 5 ms, so it is time to prevote and not yet to precommit.
    let due_us = F1.world.first_schedule().due_us(Tick(40));
    let ahead_ms = (due_us - story.clocks().unix_us) / 1_000 - 5;
    story.measure(D, |_| (0, ahead_ms));
    let block = story.branch(HOME).draft(A, idle_for(40));
    story.propose(A, proposal(0, &block), &block);
    story.cast(&[A, B, C], prevote(0, &block));
    assert!(story[D].has_sent(prevote(0, &block)) && !story[D].has_sent(precommit(0, &block)));
    story.measure(D, |_| (0, 0));
    story.run_until(|story| story[D].has_sent(precommit(0, &block)));
    let early_us = due_us - story.clocks().unix_us;
    assert!(early_us <= 0, "its precommit has left {early_us} us early");
}

#[test]
fn heartbeats_that_have_waited_in_a_queue_do_not_pass_for_clocks_that_were_set_back() {
    let mut story = Story::solo(D);
    story.run_ms(193);
    story.measure(D, |_| (0, 0));
    story.run_ms(1_000);
    story.measure(D, |_| (800, 0));
    assert_eq!(story[D].replica.unix_us(story.now), story.clocks().unix_us);
}

/// On a busy machine one way is often slower than the other, and right clocks then seem to be ahead.
#[test]
fn lopsided_round_trips_and_one_fast_clock_commit_no_tick_early() {
    let mut story = Story::group();
    for server in [A, B, C, D] {
        // The right clocks' heartbeats arrive at once, and the whole round trip is spent going to them.
        story.measure(server, |mate| if mate == D { (8, 2_000) } else { (24, 12) });
    }
    for tick in (2..20).map(Tick) {
        story.run_until(|story| story[A].replica.status().tick >= tick);
        let early_us = F1.world.first_schedule().due_us(tick) - story.clocks().unix_us;
        assert!(early_us <= 0, "tick {tick} came {early_us} us early");
    }
}

#[test]
fn a_clock_that_is_certainly_slow_is_put_forward_by_the_way_here_too() {
    let put_forward_ms = |ahead_ms| {
        let mut story = Story::solo(D);
        story.measure(D, |_| (40, ahead_ms));
        (story[D].replica.unix_us(story.now) - story.clocks().unix_us) / 1_000
    };
    assert_eq!([22, 23, 1_002].map(put_forward_ms), [0, 21, 1_000]);
}

#[test]
fn f_wrong_clocks_and_f_slow_mates_move_nothing_in_a_larger_group() {
    let gives_up_at = |of: fn(ServerId) -> (u64, i64)| {
        let mut story = Story::of(&F2, &[D]);
        story.run_ms(1);
        story.measure(D, of);
        let block = story.first_block(A);
        story.cast(&[0, 1, 2, 4, 5].map(ServerId), precommit(0, &block));
        story.say(A, wire::wanted_block(&block)).unwrap();
        story.run_until(|story| !story[D].signed.is_empty());
        story.now
    };
    let usual = gives_up_at(|_| (10, 0));
    assert_eq!(gives_up_at(|mate| if mate.0 < 2 { (50, 900) } else { (10, 0) }), usual);
    assert_eq!(gives_up_at(|mate| if mate.0 < 2 { (0, -900) } else { (10, 0) }), usual);
    assert_eq!(gives_up_at(|mate| if mate.0 < 2 { (10, 0) } else { (10, 20) }), usual);
    assert!(gives_up_at(|mate| if mate.0 == 0 { (10, 0) } else { (10, 20) }) < usual);
}

#[test]
fn one_mate_cannot_make_a_replica_more_patient_or_less() {
    for said in [0, 1_000] {
        for round_trips in [[said, 20, 20], [20, said, 20], [20, 20, said]] {
            assert_eq!(gives_up_at(round_trips), gives_up_at([20; 3]));
        }
    }
    assert_eq!(gives_up_at([20; 3]), gives_up_at([0; 3]) + 15);
    assert_eq!(gives_up_at([9_000; 3]), gives_up_at([2_000; 3]));
}

#[test]
fn only_the_leader_and_a_mate_together_can_say_that_we_are_the_distant_one() {
    let gives_up_at = |tellers: &[ServerId], micros| {
        let mut story = Story::new(&F1);
        story.run_ms(10_000);
        story.restart(D);
        story.measure(D, |_| (20, 0));
        tellers.iter().for_each(|it| story.say(*it, Message::RoundTrip { micros }).unwrap());
        story.run_until(|story| !story[D].signed.is_empty());
        story.now
    };
    let usual = gives_up_at(&[], 0);
    for tellers in [&[A][..], &[B], &[B, C]] {
        assert_eq!([0, u32::MAX].map(|micros| gives_up_at(tellers, micros)), [usual; 2]);
    }
    assert_eq!(gives_up_at(&[A, B], u32::MAX), usual);
    assert!(gives_up_at(&[A, B], 0) > usual);
}

#[test]
fn absurd_numbers_in_a_heartbeat_do_no_harm() {
    let mut story = Story::group();
    for (steady_us, unix_us) in [(u64::MAX, i64::MAX), (0, i64::MIN)] {
        for echo_us in [Some(0), Some(u64::MAX), None] {
            let now = story.clocks();
            let Server { peers, replica, .. } = &mut story[B];
            peers.on_heartbeat(
                D,
                now.steady,
                &Heartbeat { steady_us, unix_us, echo_us, held_up_ms: u16::MAX, highest: None },
            );
            peers.heartbeat(D, now, None);
            replica.observe(peers, now);
            story.run_ticks(4);
        }
    }
    assert_eq!((story[B].height(), story[B].took(Path::LeaderLate)), (25, 0));
}

/// The same, at a height that begins after this server's heartbeats and hiccups.
fn patience_after(past: impl FnOnce(&mut Story)) -> u64 {
    patience_between(past, |_| {})
}

/// The same, for a block whose proposal has come.
fn patience_for_block(past: impl FnOnce(&mut Story)) -> u64 {
    patience_between(past, |story| story.cast(&[A], proposal(0, &story.first_block(A))))
}

fn patience_between(past: impl FnOnce(&mut Story), opening: impl FnOnce(&mut Story)) -> u64 {
    let mut story = Story::new(&F1);
    story.run_ms(10_000);
    story.boot(D);
    past(&mut story);
    let began = story.now;
    story.admit(D);
    opening(&mut story);
    story.run_until(|story| !story[D].signed.is_empty());
    (story.now - began).as_millis() as u64
}

/// Heartbeats come as often as they should, with these round trips to every mate.
fn heartbeats(story: &mut Story, round_trips_ms: &[u64]) {
    for round_trip in round_trips_ms {
        story.run_ms(193);
        story.measure(D, |_| (*round_trip, 0));
    }
}

#[test]
fn the_distance_is_the_fastest_of_the_last_eight_round_trips() {
    let after = |round_trips: &[u64]| patience_after(|story| heartbeats(story, round_trips));
    assert_eq!(after(&[0, 20, 20, 20, 20, 20, 20, 20]), after(&[0]));
    assert_eq!(after(&[0, 20, 20, 20, 20, 20, 20, 20, 20]), after(&[20]));
}

#[test]
fn a_leader_gets_more_time_while_all_mates_are_strained_but_not_for_one_hiccup() {
    let after = |round_trips: &[u64]| patience_for_block(|story| heartbeats(story, round_trips));
    let calm = after(&[2, 2]);
    assert_eq!(after(&[2, 500, 2]), calm);
    // Ten milliseconds of queueing more than is usual: twice in the allowance, and eight times
    // in place of the usual credit of 30.
    assert_eq!(after(&[2, 37, 37]), calm + 70);
    assert_eq!(after(&[2, 9_000, 9_000]), calm + 5_970);
    // The delay fades slowly while some is left, and ends with it.
    let fading = after(&[2, 127, 127, 2, 2, 2, 2, 2, 37, 37]);
    assert!((calm + 800..calm + 970).contains(&fading), "{fading}");
    assert_eq!(after(&[2, 127, 127, 2, 2, 2, 2, 2, 2, 2]), calm);
}

#[test]
fn a_leader_that_proposes_nothing_while_a_quorum_echoes_is_excused_for_one_queue() {
    let calm = patience_after(|story| heartbeats(story, &[2, 2]));
    assert_eq!(patience_after(|story| heartbeats(story, &[2, 37, 37])), calm + 70);
    for withholds_its_echo in [false, true] {
        let waited = patience_after(|story| {
            heartbeats(story, &[2, 9_000, 9_000]);
            story.hold(move |letter| withholds_its_echo && letter.from == A);
        });
        assert_eq!(waited, calm + 600);
    }
}

/// `A` and `B` send nothing but their heartbeats. The others give up on `A` as soon as `D` does.
#[test]
fn a_second_silent_seat_is_not_waited_for_again_in_a_busy_group() {
    for (is_silent, is_given_up) in [(true, true), (false, false)] {
        let mut story = Story::new(&F2);
        story.run_ms(10_000);
        story.boot(D);
        heartbeats(&mut story, &[2, 9_000, 9_000]);
        story.hold(move |letter| letter.from == A || (is_silent && letter.from == B));
        story.admit(D);
        story.run_until(|story| !story[D].signed.is_empty());
        let block = story.first_block(A);
        story.cast(&[2, 4, 5, 6].map(ServerId), nil(prevote(0, &block)));
        story.run_ms(100);
        assert_eq!(story[D].has_signed(nil(prevote(1, &block))), is_given_up);
    }
}

#[test]
fn a_leader_that_says_that_it_waits_for_its_disk_keeps_its_time_among_strained_mates() {
    let calm = patience_after(|story| heartbeats(story, &[2, 2]));
    for (held_up_ms, more_ms) in [(900, 1_500), (1_200, 5_970)] {
        let waited = patience_between(
            |story| heartbeats(story, &[2, 9_000, 9_000]),
            |story| {
                let now = story.clocks();
                let heartbeat =
                    Heartbeat { held_up_ms, ..Peers::default().heartbeat(D, now, None) };
                story[D].peers.on_heartbeat(A, now.steady, &heartbeat);
            },
        );
        assert_eq!(waited, calm + more_ms);
    }
}

#[test]
#[should_panic(expected = "known issue O83")]
fn a_leader_that_proposes_and_withholds_its_block_holds_a_busy_group_for_under_three_seconds() {
    let waited = patience_for_block(|story| heartbeats(story, &[2, 9_000, 9_000]));
    assert!(waited < 3_000, "known issue O83");
}

#[test]
fn a_leader_gets_more_time_for_a_while_after_our_own_server_was_held_up() {
    let after = |lag_ms, since_ms| {
        patience_after(|story| {
            for (lag_ms, wait_ms) in [(lag_ms, since_ms), (0, 0)] {
                let now = story.now;
                story[D].peers.note_lag(now, std::time::Duration::from_millis(lag_ms));
                story.run_ms(wait_ms);
            }
        })
    };
    // A quarter of the lag counts as queueing delay, unless it was a pause.
    let lags = [(0, 0), (100, 0), (100, 200), (100, 2_000), (100, 20_000), (60_000, 0)];
    assert_eq!(lags.map(|(lag, since)| after(lag, since)), [40, 260, 248, 135, 40, 40]);
}

#[test]
fn a_heartbeat_echoes_the_mates_last_one_and_says_how_long_that_was_held() {
    let at = |us| Now { steady: Moment(us), unix_us: 0 };
    let (mut ours, theirs) = (Peers::new([A, B]), Peers::new([D]));
    assert!(ours.mates().eq([A, B]) && ours.is_mate(B) && !ours.is_mate(C));
    let heartbeat = theirs.heartbeat(D, at(7_000), None);
    // Only a mate's first is news.
    assert_eq!(
        [A, A, C].map(|from| ours.on_heartbeat(from, Moment(100), &heartbeat)),
        [true, false, false]
    );
    assert_eq!(ours.heartbeat(A, at(130), None).echo_us, Some(7_030));
}

#[test]
fn a_replica_tells_its_groups_time_and_not_its_own() {
    let mut story = Story::solo(D);
    story.measure(D, |_| (0, 1_002));
    assert_eq!(story[D].replica.unix_us(story.now), story.clocks().unix_us + 1_000_000);
}

/// After how many of its own pauses, of at most 50, `D` gives up on a silent leader. It runs for too
/// short a time between them to have waited long enough. It notes each pause this many times, as it
/// does a long sync.
fn gives_up_after_pauses(notes: u64) -> Option<u32> {
    let mut story = Story::solo(D);
    (1..=50).find(|_| {
        for note in 0..notes {
            let held_ms = if note == 0 { 400 } else { 200 };
            story.now = story.now + std::time::Duration::from_millis(held_ms);
            let now = story.now;
            story[D].peers.note_lag(now, std::time::Duration::from_millis(400 + 200 * note));
            story.measure(D, |_| (0, 0));
            story.run_ms(10);
        }
        !story[D].signed.is_empty()
    })
}

#[test]
fn a_silent_leader_is_given_up_on_though_our_server_pauses_again_and_again() {
    assert_eq!([1, 20].map(gives_up_after_pauses), [Some(6); 2]);
}

/// Whether `D` refuses a leader that takes 450 ms over each single tick, within four blocks.
fn refuses_a_slow_leader(pauses_at_each_height: bool) -> bool {
    let mut story = Story::seconded();
    let (mut chain, pause) = (story.branch(HOME), std::time::Duration::from_millis(450));
    (0..4).any(|_| {
        story.now = story.now + pause;
        let (now, block) = (story.now, chain.push(A, idle()));
        if pauses_at_each_height {
            story[D].peers.note_lag(now, pause);
        }
        story.measure(D, |_| (0, 0));
        story.propose(A, proposal(0, &block), &block);
        story.cast(&[A, B, C], precommit(0, &block));
        story[D].has_signed(nil(prevote(0, &block)))
    })
}

#[test]
fn a_slow_leader_is_refused_though_our_server_pauses_at_every_height() {
    assert!(refuses_a_slow_leader(false));
    assert!(refuses_a_slow_leader(true), "each pause excuses it");
}

#[test]
fn a_leader_is_not_blamed_for_our_own_pause() {
    let mut story = Story::solo(D);
    let pause = std::time::Duration::from_secs(5);
    story.now = story.now + pause;
    let (now, block) = (story.now, story.first_block(A));
    story[D].peers.note_lag(now, pause);
    story.run_ms(5);
    story.propose(A, proposal(0, &block), &block);
    assert_eq!(story[D].signed, [prevote(0, &block)]);
}
