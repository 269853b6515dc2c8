//! Groups that are cut off from the council: how long they play on, and how the world is levelled.

use baton_group::ClockNews;
use baton_protocol::ClockChange::*;

use crate::{
    cluster::*,
    council::{propose, proposer},
    crews::*,
};

/// The world falls into three parts, each with a third of the council. The next renewal was almost due.
#[test]
fn a_split_of_ten_minutes_stops_no_group_and_heals_within_three_seconds() {
    let mut crews = Crews::of_twelve(|_| {});
    crews.run_ms(8_900);
    let height = crews.entry(0).height;
    let side = |server: u16| (server / 4).clamp(1, 3);
    for _ in 0..10 {
        crews.run_linking(60_000, |from, to| side(from) == side(to));
        crews.assert_level();
    }
    assert!((0..20).all(|server| crews.entry(server).height == height));
    crews.run_ms(3_000);
    assert!((0..20).all(|server| crews.entry(server).height > height));
    crews.run_ms(30_000);
    crews.assert_level();
}

#[test]
fn a_group_that_is_cut_off_for_longer_than_its_lease_stops_and_then_catches_up() {
    let mut crews = Crews::with(|charter| charter.limits.lease_s = 30);
    let leased = crews.entry(4).leased;
    crews.run_split(200_000, 4..8);
    assert_eq!(
        (crews.replica(4, ABROAD).tick, crews.node(4).clock().interrupted_at),
        (leased, Some(leased))
    );
    crews.run_ms(5_000);
    crews.assert_level();
}

/// Their groups all have their quorums.
#[test]
fn a_council_that_is_silent_for_a_lease_and_an_outage_interrupts_the_world() {
    for (silent_ms, is_interrupted) in [(60_000, false), (110_000, true)] {
        let mut crews = Crews::with(|charter| charter.limits.lease_s = 30);
        let leased = crews.entry(0).leased;
        crews.run_screening(silent_ms, |_, _, message| !matches!(message, Message::Council(_)));
        assert_eq!(crews.ticks(), [leased.0]);
        crews.run_ms(5_000);
        if is_interrupted {
            assert_eq!(crews.ticks(), [leased.0]);
            crews.change(Resume(None));
            crews.run_ms(1_000);
        }
        crews.assert_level();
    }
}

/// Each list of changes is made while the east is cut off, and the split lasts for so long after each.
#[test]
fn whatever_a_group_has_missed_the_world_is_level_soon_after_it_is_connected() {
    let slow = Speed(baton_protocol::Speed::SLOWEST);
    let lists: [&[_]; 5] = [
        &[Pause],
        &[slow],
        &[Pause, Resume(None)],
        &[Pause, Step(5)],
        &[slow, Pause, Resume(None)],
    ];
    for (changes, ms) in lists.iter().flat_map(|it| [(it, 1_000), (it, 100_000), (it, 700_000)]) {
        let mut crews = Crews::new();
        for change in *changes {
            crews.change(*change);
            crews.run_split(ms, 4..8);
        }
        let (before, played) = (crews.node(0).schedule().clone(), crews.replica(0, HOME).tick);
        let ahead = crews.replica(4, ABROAD).tick;
        crews.run_ms(25_000);
        crews.assert_level();
        let after = crews.node(0).schedule();
        assert!(crews.ticks()[0] >= ahead.0 && after.number() == changes.len() as u64);
        assert_eq!(after.last_tick().is_some(), before.last_tick().is_some(), "{changes:?}");
        assert!((0..=played.0).map(Tick).all(|tick| after.due(tick) == before.due(tick)));
    }
}

#[test]
fn a_group_that_misses_a_pause_plays_no_more_than_its_lease_of_the_night() {
    let mut crews = Crews::with(|charter| charter.limits.lease_s = 30);
    let leased = crews.entry(4).leased;
    crews.change(Pause);
    for _minute in 0..60 {
        crews.run_split(60_000, 4..8);
        assert!(crews.ticks().iter().all(|it| *it <= leased.0), "{:?}", crews.ticks());
    }
    crews.run_ms(5_000);
    assert_eq!((crews.ticks(), crews.last_ticks()), (vec![leased.0], vec![Some(leased.0)]));
    assert!(leased < Tick(20 * 42));
}

/// The east is back only after the morning's resume has been planned.
#[test]
fn levelling_keeps_a_planned_resume() {
    let mut crews = Crews::new();
    crews.change(Pause);
    crews.run_split(30_000, 4..8);
    let resume = crews.agreed(Resume(None), 60_000_000);
    crews.submit(&Request::Motion(resume.clone()));
    crews.run_split(1_000, 4..8);
    crews.run_ms(50_000);
    crews.assert_level();
    let resumes_us = Some(resume.motion.at_us);
    assert_eq!(crews.node(0).schedule().phase_at(crews.unix_us()), Phase::Paused { resumes_us });
    crews.run_ms(10_000);
    crews.assert_level();
}

#[test]
fn a_group_that_was_out_alone_catches_up_beside_one_that_has_run_far_past_a_pause() {
    let mut crews = Crews::new();
    crews.change(Pause);
    crews.run_split(200_000, 4..8);
    crews.change(Resume(None));
    crews.run_split(1_000, 4..8);
    crews.switch_off_for(70_000, 0..4);
    crews.run_ms(10_000);
    crews.assert_level();
}

/// It is not restarted, so it has seen its neighbour's newest tick before.
#[test]
fn a_group_that_was_cut_off_catches_up_beside_one_that_has_run_far_past_a_pause() {
    let mut crews = Crews::new();
    crews.change(Pause);
    crews.run_split(200_000, 4..8);
    crews.run_screening(1_000, |_, _, message| !matches!(message, Message::Council(_)));
    crews.change(Resume(None));
    crews.run_ms(1_000);
    crews.run_linking(70_000, |_, to| to >= 4);
    crews.run_ms(10_000);
    crews.assert_level();
    assert_eq!(crews.last_ticks(), [None]);
}

/// The council has given up an outage's time, and the east had gone further than it knew.
#[test]
fn a_resume_without_a_group_gives_up_none_of_its_ticks() {
    let mut crews = Crews::new();
    (0..4).for_each(|server| crews.switch_off(server));
    crews.run_ms(20_000);
    let ahead = crews.replica(4, ABROAD).tick;
    (4..8).for_each(|server| crews.switch_off(server));
    crews.run_ms(100_000);
    (0..4).for_each(|server| crews.switch_on(server));
    crews.run_ms(3_000);
    crews.change(Resume(None));
    crews.run_ms(1_000);
    assert!(crews.replica(0, HOME).tick < Tick(60));
    (4..8).for_each(|server| crews.switch_on(server));
    crews.run_ms(3_000);
    crews.assert_level();
    assert!(crews.ticks()[0] > ahead.0);
}

/// The pause reaches the east at each moment of a block's making.
#[test]
fn a_block_that_a_pause_overtakes_is_committed_only_once_the_clock_has_been_levelled_with_it() {
    let mut were_levelled = 0;
    for late_ms in (150..300).step_by(3) {
        let mut crews = Crews::new();
        crews.change(Pause);
        crews.run_split(late_ms, 4..8);
        let planned = crews.node(0).schedule().last_tick().unwrap();
        let pause =
            ClockNews { entry: crews.node(0).clock().certified.clone(), ..Default::default() };
        (4..8).for_each(|to| crews.tell(0, to, ABROAD, Message::Clock(pause.clone())));
        crews.run_split(50, 4..8);
        let committed = crews.replica(4, ABROAD).tick.max(planned);
        crews.run_split(5_000, 4..8);
        assert_eq!(crews.replica(4, ABROAD).tick, committed);
        crews.run_ms(3_000);
        crews.assert_level();
        let [last] = crews.ticks()[..] else { panic!("{:?}", crews.ticks()) };
        were_levelled += u32::from(last > committed.0);
    }
    assert!(were_levelled > 0);
}

#[test]
fn colluders_can_move_a_pause_by_a_lease_and_cannot_race_a_clock_that_nobody_has_changed() {
    let mut crews = Crews::with(|charter| charter.limits.lease_s = 30);
    let show_all = |crews: &mut Crews| {
        for tick in (100..3_000).step_by(100).map(Tick) {
            (0..4).for_each(|seat| crews.show_forged(5, seat, tick));
            crews.run_ms(150);
        }
    };
    show_all(&mut crews);
    assert_eq!(crews.node(0).schedule(), crews.fixture.world.first_schedule());
    let leased = crews.entry(0).leased;
    crews.change(Pause);
    crews.run_ms(1_000);
    (0..3).for_each(|_| show_all(&mut crews));
    assert_eq!(crews.last_ticks(), [Some(leased.0 / 100 * 100)]);
}

/// Its own servers do not find it ahead. After a leap it would be as far ahead again.
#[test]
fn the_clock_does_not_leap_to_a_group_whose_clocks_are_fast() {
    let mut crews = Crews::new();
    crews.change(Speed(baton_protocol::Speed::REAL));
    crews.run_ms(1_000);
    let before = crews.node(0).schedule().clone();
    let header = Header { region: ABROAD, last_tick: Tick(1_000), ..Header::default() };
    let frontier = Some(Frontier::Committed(crews.fixture.certify(header).into()));
    let news = ClockNews { frontier, ..Default::default() };
    (0..4).for_each(|seat| crews.tell(5, seat, HOME, Message::Clock(news.clone())));
    crews.run_ms(12_000);
    assert_eq!(*crews.node(0).schedule(), before);
}

/// The frontier is true, as a fast group's would be. Each pair is a word's server and the key that has signed it.
/// The words come as news, and in the agenda of a liar.
#[test]
fn the_clock_leaps_only_on_the_word_of_two_servers_of_one_group() {
    let words: [&[(u16, usize)]; 5] =
        [&[(4, 4), (5, 5)], &[], &[(5, 5)], &[(1, 1), (5, 5)], &[(4, 5), (5, 5)]];
    for (n, is_agenda) in (0..words.len()).flat_map(|n| [(n, false), (n, true)]) {
        let mut crews = Crews::new();
        crews.change(Speed(baton_protocol::Speed::REAL));
        crews.run_ms(1_000);
        let (last, last_tick, fixture) = (crews.entry(0).clone(), Tick(1_000), &crews.fixture);
        let signed = |&(server, key): &(u16, usize)| {
            Overruns::signed(&fixture.world, ServerId(server), &fixture.server_keys[key], last_tick)
        };
        let overruns = Testimony(words[n].iter().flat_map(|it| signed(it).0).collect());
        let header = Header { region: ABROAD, last_tick, ..Header::default() };
        let frontier = Some(Frontier::Committed(fixture.certify(header).into()));
        if is_agenda {
            let time_us = crews.unix_us();
            crews.switch_off(proposer(&last, Round(0)));
            let agenda = Agenda { time_us, frontier, overruns, ..Agenda::default() };
            propose(&mut crews, (&last, Round(0)), agenda);
        } else {
            let news = ClockNews { frontier, overruns, ..Default::default() };
            (0..4).for_each(|seat| crews.tell(5, seat, HOME, Message::Clock(news.clone())));
        }
        crews.run_ms(12_000);
        assert!(crews.entry(4).height > last.height);
        assert_eq!(crews.entry(4).schedule != last.schedule, n == 0, "{n}, {is_agenda}");
    }
}

/// Only two of its honest servers have played on, and the fourth will not say that it has.
#[test]
fn a_liar_cannot_keep_its_group_from_being_levelled() {
    let mut crews = Crews::new();
    crews.switch_off(6);
    for (change, ms) in [(Pause, 30_000), (Resume(None), 1_000)] {
        crews.change(change);
        crews.run_split(ms, 4..8);
    }
    let ahead = crews.replica(4, ABROAD).tick;
    crews.run_screening(5_000, |from, _, it| from != 7 || !matches!(it, Message::Clock(_)));
    assert!(crews.replica(0, HOME).tick > ahead);
    crews.assert_level();
}

/// Servers 4, 5 and 6 play through a pause and a resume while 4 is being replaced, and then 6 dies.
/// Returns the tick that they have got to.
fn overrun_while_a_witness_is_replaced() -> (Crews, Tick) {
    let mut crews = Crews::new();
    crews.reseat(0);
    crews.run_ms(2_000);
    crews.switch_off(7);
    assert!(crews.node(5).world().edition().is_retired(ServerId(4)));
    for (change, ms) in [(Pause, 90_000), (Resume(None), 1_000)] {
        crews.change(change);
        crews.run_split(ms, 4..8);
    }
    crews.switch_off(6);
    let ahead = crews.replica(5, ABROAD).tick;
    assert!(ahead > crews.replica(0, HOME).tick.plus(400));
    (crews, ahead)
}

#[test]
fn a_group_is_levelled_on_the_word_of_a_server_that_is_being_replaced() {
    let (mut crews, ahead) = overrun_while_a_witness_is_replaced();
    crews.run_ms(3_000);
    [7, SPARE].into_iter().for_each(|it| crews.switch_on(it));
    crews.run_ms(5_000);
    assert!(crews.replica(0, HOME).tick > ahead && crews.replica(5, ABROAD).tick > ahead);
}

/// The east learns of the resume, but the council does not hear it. If the change became whole meanwhile, the
/// leaver's word would be lost.
#[test]
fn a_group_is_levelled_though_the_council_hears_it_long_after_the_successor_has_started() {
    let (mut crews, ahead) = overrun_while_a_witness_is_replaced();
    let passes = |from, to, it: &Message| from < 4 || to >= 4 || !matches!(it, Message::Clock(_));
    crews.run_screening(1_000, passes);
    [7, SPARE].into_iter().for_each(|it| crews.switch_on(it));
    crews.run_screening(40_000, passes);
    crews.run_ms(5_000);
    assert!(crews.replica(0, HOME).tick > ahead);
}

/// Server 4 has been replaced, and the liar has its key. The second word is that, or its successor's.
#[test]
fn the_word_of_a_closed_roster_does_not_make_the_clock_leap() {
    let cases = [(4, HOME), (4, ABROAD), (SPARE, HOME)];
    for ((second, region), is_agenda) in cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut crews = Crews::new();
        crews.switch_on(SPARE);
        crews.reseat(0);
        crews.run_ms(10_000);
        crews.change(Speed(baton_protocol::Speed::REAL));
        crews.run_ms(1_000);
        let (last, last_tick, fixture) = (crews.entry(0).clone(), Tick(1_000), &crews.fixture);
        let signed = |it: u16| {
            let key = &fixture.server_keys[usize::from(it)];
            Overruns::signed(&fixture.world, ServerId(it), key, last_tick).0
        };
        let overruns = Testimony([second, 5].into_iter().flat_map(signed).collect());
        let header = Header { region, last_tick, ..Header::default() };
        let frontier = Some(Frontier::Committed(fixture.certify(header).into()));
        if is_agenda {
            let (time_us, next_edition) = (crews.unix_us(), last.next_edition);
            crews.switch_off(proposer(&last, Round(0)));
            let agenda = Agenda { time_us, next_edition, frontier, overruns, ..Agenda::default() };
            propose(&mut crews, (&last, Round(0)), agenda);
        } else {
            let news = ClockNews { frontier, overruns, ..Default::default() };
            (0..4).for_each(|seat| crews.tell(5, seat, HOME, Message::Clock(news.clone())));
        }
        crews.run_ms(12_000);
        assert!(crews.entry(5).height > last.height);
        let has_leapt = crews.entry(5).schedule != last.schedule;
        assert_eq!(has_leapt, second == SPARE, "{second}, {region:?}, {is_agenda}");
    }
}

/// The clocks are those of a quorum of the council, of all its seats, or of every server. The shorter
/// step goes back into the pause. The east may have missed the changes, and have been levelled.
#[test]
fn clocks_that_are_set_back_after_a_change_leave_the_schedule_as_it_was() {
    for (wrong, back_s, cut_off, restarted) in [
        (0..3, 3, 0..0, 0..0),
        (0..4, 30, 0..0, 0..4),
        (0..8, 3, 4..8, 0..8),
        (0..8, 30, 4..8, 0..0),
    ] {
        let mut crews = Crews::new();
        for (change, ms) in [(Pause, 5_000), (Resume(None), 500)] {
            crews.change(change);
            crews.run_split(ms, cut_off.clone());
        }
        crews.run_ms(2_000);
        let agreed = crews.entry(0).schedule.clone();
        crews.testnet.clock_errors_us[wrong.clone()].fill(-back_s * 1_000_000);
        crews.switch_off_for(0, restarted);
        crews.run_ms(14_000);
        crews.testnet.clock_errors_us.fill(0);
        crews.run_ms(5_000);
        assert_eq!(crews.entry(0).schedule, agreed, "{wrong:?} by {back_s} s");
        crews.assert_level();
    }
}

/// The clock runs again, so only the east's disks show that it was ahead by an older schedule.
#[test]
fn a_group_that_restarts_once_it_has_heard_what_it_missed_is_still_levelled() {
    let mut crews = Crews::new();
    for (change, ms) in [(Pause, 30_000), (Resume(None), 1_000)] {
        crews.change(change);
        crews.run_split(ms, 4..8);
    }
    let news = ClockNews { entry: crews.node(0).clock().certified.clone(), ..Default::default() };
    (4..8).for_each(|to| crews.tell(0, to, ABROAD, Message::Clock(news.clone())));
    crews.run_split(1_000, 4..8);
    assert_eq!(crews.entry(4).schedule.number(), 2);
    let ahead = crews.replica(4, ABROAD).tick;
    crews.switch_off_for(100, 4..8);
    crews.run_ms(5_000);
    crews.assert_level();
    assert!(crews.ticks()[0] > ahead.0);
}

/// One server is down in each of the two groups that are left.
#[test]
fn a_dead_group_keeps_neither_the_lease_nor_a_pause_from_the_group_beyond_it() {
    for (seat, abroad) in [(1, 5), (1, 6), (3, 4)] {
        let mut crews = Crews::with_a_dead_group_between();
        [seat, abroad].into_iter().for_each(|server| crews.switch_off(server));
        crews.run_ms(700_000);
        crews.assert_level();
        crews.change(Pause);
        crews.run_ms(1_000);
        assert_eq!(crews.last_ticks(), [Some(crews.ticks()[0])]);
    }
}

/// Three servers at home host the region abroad too, which has yet to play a step. Each plan for a
/// resume gives another time only to the tick that is awaited at home.
#[test]
fn a_silent_leader_gets_no_more_time_from_changes_that_retime_only_another_region() {
    let ms_until_deposed = |is_replanned: bool| {
        let servers = [0, 1, 2, 7].map(ServerId).into();
        let mut crews = Crews::with(|charter| {
            let abroad = &mut charter.regions[ABROAD.index()];
            (abroad.servers, abroad.first_leader) = (servers, Seat(3));
        });
        crews.change(Pause);
        crews.run_ms(2_000);
        let (paused, in_an_hour) = (crews.replica(0, HOME).tick, crews.unix_us() + 3_600_000_000);
        crews.change(Step(1));
        (0..2_000).find(|ms| {
            if is_replanned && crews.replica(0, HOME).tick > paused {
                let last = crews.entry(0);
                let sooner = last.schedule.changed(Resume(None), in_an_hour - ms).unwrap();
                let entry = Some(crews.fixture.entry_with(last, sooner));
                let news = Message::Clock(ClockNews { entry, ..Default::default() });
                (0..3).for_each(|server| crews.tell(3, server, HOME, news.clone()));
            }
            crews.run_screening(1, |from, _, it| from != 7 || !matches!(it, Message::Vote(_)));
            crews.replica(0, ABROAD).tick > paused
        })
    };
    assert_eq!(ms_until_deposed(true), Some(ms_until_deposed(false).unwrap()));
}
