//! When the world is interrupted, and when it is not.

use std::time::Duration;

use baton_group::ClockNews;
use baton_protocol::ClockChange::*;

use crate::{cluster::*, crews::*};

const LIAR: u16 = 1;

/// Server 0 gets the last second's votes 50 s into an outage, and locks their blocks. No other saw that.
/// It returns after 70 s, with server 0 alone switched on.
fn outage_with_a_lone_witness() -> Crews {
    let mut crews = lone_witness_after(50_000);
    crews.run_ms(20_000);
    crews
}

fn lone_witness_after(outage_ms: u64) -> Crews {
    let (mut crews, mut delayed) = (Crews::new(), Vec::new());
    crews.testnet.run_altering(Duration::from_secs(1), |from, to, frame| {
        if to == Link::Server(ServerId(0)) {
            delayed.push((from, std::mem::replace(frame, encode(&PeerFrame::default()).into())));
        }
    });
    (1..8).for_each(|server| crews.switch_off(server));
    crews.run_ms(outage_ms);
    for (from, frame) in delayed {
        crews.testnet.deliver(ServerId(0), LinkEvent::Frame(Link::Server(from), frame));
        crews.run_ms(1);
    }
    crews
}

/// With server 1 down, neither a block nor a resume can do without it.
#[test]
fn a_server_that_alone_saw_the_world_move_joins_an_interruption_and_its_resume() {
    let mut crews = outage_with_a_lone_witness();
    (2..8).for_each(|server| crews.switch_on(server));
    crews.run_ms(5_000);
    let stops = [0, 2, 3].map(|server| crews.node(server).clock().interrupted_at);
    assert!(stops[0].is_some() && stops == [stops[0]; 3], "{stops:?}");

    crews.change(Resume(None));
    crews.run_ms(1_200);
    assert_eq!(crews.replica(0, HOME).tick.since(stops[0].unwrap()), 19);
}

/// Server 5 lies, and server 6 is as one that hears nobody. Neither is in the group of server 0, whose
/// blocks come seconds apart.
#[test]
fn a_liar_and_a_deaf_server_cannot_interrupt_a_world_that_is_behind_and_slow() {
    let mut crews = far_behind();
    [5, 6].into_iter().for_each(|server| crews.switch_off(server));
    crews.testnet.one_way = Duration::from_millis(1_500);
    let before = crews.replica(0, HOME).tick;
    for n in 0..900 {
        for server in [5, 6] {
            let news = ClockNews { ask: true, ..Default::default() };
            crews.tell(server, 0, HOME, Message::Clock(news));
        }
        crews.run_ms(100);
        assert_eq!(crews.node(0).clock().interrupted_at, None, "after {n}00 ms");
    }
    assert!(crews.replica(0, HOME).tick > before);
}

/// Every server is off for longer than `outage_s`, and has then been on for three seconds.
fn outage(crews: &mut Crews) {
    crews.switch_off_for(70_000, 0..8);
    crews.run_ms(3_000);
}

fn interrupted(crews: &Crews) -> usize {
    (0..8).filter(|server| crews.node(*server).clock().interrupted_at.is_some()).count()
}

/// The groups beside it are never on, so only the council passes word from the rest.
#[test]
fn a_group_that_returns_while_all_its_neighbours_are_down_catches_up_with_a_world_that_runs() {
    let mut crews = Crews::of_twelve(|_| {});
    assert!(
        (0..4).all(|it| crews.fixture.world.edition().council().seat_of(ServerId(it)).is_some())
    );
    (4..8).for_each(|server| crews.switch_off(server));
    crews.switch_off_for(70_000, 0..4);
    crews.run_ms(20_000);
    crews.assert_level();
}

/// Neither group is the other's neighbour, and one of them is the whole council.
#[test]
fn a_group_that_returns_beyond_a_dead_one_catches_up_with_a_world_that_runs() {
    for off in [0..4, 4..8] {
        let mut crews = Crews::with_a_dead_group_between();
        crews.switch_off_for(70_000, off);
        crews.run_ms(20_000);
        crews.assert_level();
    }
}

/// The council is off too, and so is the first to hear nothing. But the east has played on.
#[test]
fn an_outage_of_the_councils_own_group_is_caught_up_unasked() {
    let mut crews = Crews::new();
    crews.switch_off_for(300_000, 0..4);
    crews.run_ms(10_000);
    crews.assert_level();
    assert_eq!(crews.node(0).schedule(), crews.fixture.world.first_schedule());
}

/// The lease is far longer than the outage, and must not be played.
#[test]
fn an_outage_of_everything_is_played_only_if_it_is_shorter_than_outage_s() {
    for (off_ms, is_interrupted) in [(58_000, false), (61_000, true), (500_000, true)] {
        let mut crews = Crews::new();
        crews.run_ms(7_000);
        let before = crews.ticks();
        crews.switch_off_for(off_ms, 0..8);
        crews.run_ms(10_000);
        if is_interrupted {
            assert_eq!(interrupted(&crews), 8, "after {off_ms} ms");
            assert!(
                matches!(crews.ticks()[..], [it] if it <= before[0] + 2),
                "{:?}",
                crews.ticks()
            );
        } else {
            crews.assert_level();
        }
    }
}

/// The power returns for one block, and each outage lasts for three quarters of `outage_s`.
#[test]
fn two_short_outages_with_a_moment_between_them_do_not_interrupt_the_world() {
    for one_way_ms in [1, 2, 10, 40] {
        let mut crews = Crews::new();
        crews.testnet.one_way = Duration::from_millis(one_way_ms);
        crews.switch_off_for(45_000, 0..8);
        let before = crews.replica(0, HOME).tick;
        while crews.replica(0, HOME).tick <= before.next() {
            crews.run_ms(1);
        }
        crews.switch_off_for(45_000, 0..8);
        crews.run_ms(15_000);
        assert_eq!(interrupted(&crews), 0, "{one_way_ms} ms apart");
        crews.assert_level();
    }
}

/// The east misses the evening's pause while it is off, and is switched on first in the morning.
#[test]
fn a_group_that_was_off_for_a_pause_does_not_play_the_night() {
    let mut crews = Crews::new();
    (4..8).for_each(|server| crews.switch_off(server));
    crews.change(Pause);
    crews.run_ms(1_000);
    let paused = crews.ticks();
    (0..4).for_each(|server| crews.switch_off(server));
    crews.run_ms(100_000);
    (4..8).for_each(|server| crews.switch_on(server));
    crews.run_ms(5_000);
    let motion = crews.node(4).clock().draft(&crews.fixture.world, CatchUp, crews.unix_us());
    crews.submit(&Request::Motion(crews.fixture.agree(motion)));
    crews.run_ms(5_000);
    (0..4).for_each(|server| crews.switch_on(server));
    crews.run_ms(5_000);
    crews.assert_level();
    assert_eq!(crews.ticks(), paused);
}

#[test]
fn a_group_that_has_run_past_a_pause_hides_no_later_outage() {
    let mut crews = Crews::new();
    crews.change(Pause);
    crews.run_split(200_000, 4..8);
    crews.run_ms(5_000);
    crews.change(Resume(None));
    crews.run_ms(1_000);
    outage(&mut crews);
    assert_eq!(interrupted(&crews), 8);
}

/// It takes a quorum's keys of one group. They keep showing it, through the outage and after it.
#[test]
fn colluders_who_keep_showing_a_tick_that_they_have_certified_early_hide_no_outage() {
    let mut crews = Crews::new();
    let before = crews.ticks()[0];
    (0..8).filter(|it| *it != 4).for_each(|server| crews.switch_off(server));
    for _ in 0..7 {
        crews.show_forged(LIAR, 4, Tick(1_000_000));
        crews.run_ms(10_000);
    }
    assert!(crews.node(4).clock().interrupted_at.is_some());
    (0..8).filter(|it| *it != 4).for_each(|server| crews.switch_on(server));
    (0..4).for_each(|seat| crews.show_forged(5, seat, Tick(1_000_000)));
    crews.run_ms(20_000);
    assert!(interrupted(&crews) == 8 && crews.ticks()[0] <= before + 2, "{:?}", crews.ticks());
}

/// They certify each tick that is due by the time that they show it.
#[test]
fn colluders_can_have_at_most_a_lease_of_an_outage_played() {
    let mut crews = Crews::with(|charter| charter.limits.lease_s = 30);
    let leased = crews.entry(0).leased;
    crews.switch_off_for(600_000, 0..8);
    for tick in (100..12_000).step_by(100).map(Tick) {
        (0..4).for_each(|seat| crews.show_forged(5, seat, tick));
        crews.run_ms(200);
    }
    assert_eq!((interrupted(&crews), crews.ticks()), (8, vec![leased.0 / 100 * 100]));
}

#[test]
fn one_agency_cannot_end_an_interruption_by_saying_that_the_world_moves() {
    let mut crews = Crews::new();
    outage(&mut crews);
    let furthest = crews.fixture.world.first_schedule().tick_at(crews.unix_us());
    for witness in [LIAR, 5] {
        let news = ClockNews { furthest, ask: true, ..Default::default() };
        (0..8).for_each(|to| crews.tell(witness, to, HOME, Message::Clock(news.clone())));
    }
    crews.run_ms(20_000);
    assert_eq!(interrupted(&crews), 8);
}

#[test]
fn a_catch_up_that_is_planned_for_later_plays_nothing_before_its_time() {
    let mut crews = Crews::new();
    outage(&mut crews);
    let stood = crews.replica(0, HOME).tick;
    crews.submit(&Request::Motion(crews.agreed(CatchUp, 30_000_000)));
    crews.run_ms(29_900);
    assert_eq!(crews.node(0).schedule().number(), 1);
    assert_eq!((interrupted(&crews), crews.replica(0, HOME).tick), (8, stood));
    crews.run_ms(3_000);
    assert_eq!(interrupted(&crews), 0);
    assert!(crews.replica(0, HOME).tick.since(stood) > 20 * 100);
}

#[test]
fn a_catch_up_that_is_planned_for_later_excuses_no_outage_meanwhile() {
    let mut crews = Crews::new();
    crews.submit(&Request::Motion(crews.agreed(CatchUp, 600_000_000)));
    crews.run_ms(1_000);
    outage(&mut crews);
    assert_eq!((crews.node(0).schedule().number(), interrupted(&crews)), (1, 8));
}

#[test]
fn a_catch_up_that_was_abandoned_is_refused_once_its_time_has_passed() {
    let mut crews = Crews::new();
    outage(&mut crews);
    let abandoned = crews.agreed(CatchUp, 3_000_000);
    crews.run_ms(14_000);
    crews.submit(&Request::Motion(abandoned.clone()));
    (1..8).for_each(|server| crews.offer(0, server, &abandoned));
    crews.run_ms(3_000);
    assert_eq!((crews.node(1).schedule().number(), interrupted(&crews)), (0, 8));
}

#[test]
fn a_catch_up_that_a_resume_or_a_pause_has_overtaken_does_not_play_the_next_outage() {
    for is_interrupted in [true, false] {
        let mut crews = Crews::new();
        if is_interrupted {
            outage(&mut crews);
        }
        crews.submit(&Request::Motion(crews.agreed(CatchUp, 100_000_000)));
        let changes = if is_interrupted { &[Resume(None)][..] } else { &[Pause, Resume(None)] };
        for change in changes {
            crews.run_ms(1_000);
            crews.change(*change);
        }
        crews.run_ms(1_000);
        outage(&mut crews);
        crews.run_ms(40_000);
        assert_eq!(interrupted(&crews), 8);
    }
}

/// A world that is more than `outage_s` behind the clock, and still committing.
fn far_behind() -> Crews {
    let mut crews = Crews::new();
    fall_behind(&mut crews);
    crews
}

fn fall_behind(crews: &mut Crews) {
    crews.change(Speed(baton_protocol::Speed::FASTEST));
    crews.run_ms(1_000);
    crews.testnet.one_way = Duration::from_millis(300);
    crews.run_ms(200_000);
    assert_eq!(crews.node(0).clock().interrupted_at, None);
}

#[test]
fn restarts_one_at_a_time_are_no_outage_in_a_world_that_is_behind() {
    let mut crews = far_behind();
    for server in 0..8 {
        crews.switch_off(server);
        crews.switch_on(server);
        crews.run_ms(10_000);
    }
    let before = crews.replica(0, HOME).tick;
    crews.run_ms(10_000);
    let progress = crews.replica(0, HOME).tick.since(before);
    assert_eq!(crews.node(0).clock().interrupted_at, None, "{progress} ticks passed in 10 s");
}

/// Their disks say that the world last moved over a minute ago, so they must hear the council.
#[test]
fn long_absences_one_at_a_time_are_no_outage_in_a_world_that_is_behind() {
    let mut crews = far_behind();
    for server in 0..2 {
        crews.switch_off(server);
        crews.run_ms(61_000);
        crews.switch_on(server);
        crews.run_ms(10_000);
        assert_eq!(crews.node(server).clock().interrupted_at, None, "server {server}");
    }
}

#[test]
fn only_a_long_power_cut_interrupts_a_world_that_is_behind() {
    let mut crews = far_behind();
    for (off_ms, is_interrupted) in [(5_000, false), (50_000, false), (61_000, true)] {
        (0..8).for_each(|server| crews.switch_off(server));
        crews.run_ms(off_ms);
        (0..8).for_each(|server| crews.switch_on(server));
        crews.run_ms(20_000);
        let stop = crews.node(0).clock().interrupted_at;
        assert_eq!(stop.is_some(), is_interrupted, "after {off_ms} ms");
    }
}

/// Sightings would say the same, so the servers abroad are told nothing but the council's entries.
#[test]
fn the_councils_word_alone_keeps_a_world_that_is_behind_from_being_interrupted() {
    let mut crews = far_behind();
    crews.run_screening(90_000, |_, to, message| {
        to < 4 || !matches!(message, Message::Clock(news) if !news.sightings.0.is_empty())
    });
    assert_eq!(crews.entry(0).interrupted_at(&crews.fixture.world), None);
    assert_eq!(interrupted(&crews), 0);
}

/// The sightings on the disks abroad are older than an outage, and nobody tells them more after their restart.
#[test]
fn a_stored_entry_alone_keeps_a_restart_from_interrupting_a_world_that_is_behind() {
    let mut crews = far_behind();
    crews.run_screening(70_000, |_, to, message| {
        to < 4 || !matches!(message, Message::Clock(news) if !news.sightings.0.is_empty())
    });
    let is_not_told = |_, to, message: &Message| to < 4 || !matches!(message, Message::Clock(_));
    crews.run_screening(1_000, is_not_told);
    (4..8).for_each(|server| crews.switch_off(server));
    crews.run_screening(1_000, is_not_told);
    (4..8).for_each(|server| crews.switch_on(server));
    crews.run_screening(5_000, is_not_told);
    assert_eq!(interrupted(&crews), 0);
}

/// No message of the council's gets through. Returns the ticks that the region abroad has played meanwhile.
fn run_without_council(crews: &mut Crews, ms: u64) -> u32 {
    let before = crews.replica(4, ABROAD).tick;
    crews.run_screening(ms, |_, _, message| !matches!(message, Message::Council(_)));
    crews.replica(4, ABROAD).tick.since(before)
}

#[test]
fn a_world_that_is_far_behind_plays_on_under_its_lease() {
    let mut crews = far_behind();
    run_without_council(&mut crews, 580_000);
    assert!(run_without_council(&mut crews, 10_000) > 0, "it has stopped");
    // The council comes back, and must not take its own silence for an outage.
    crews.run_ms(90_000);
    assert_eq!(
        (interrupted(&crews), crews.entry(0).interrupted_at(&crews.fixture.world)),
        (0, None)
    );
}

/// Each seat hears only one server of the group that has played on.
#[test]
fn a_council_that_was_off_believes_a_distant_group_that_is_far_behind() {
    let mut crews = Crews::with_a_dead_group_between();
    fall_behind(&mut crews);
    crews.switch_off_for(150_000, 0..4);
    crews.run_ms(20_000);
    assert_eq!(
        (interrupted(&crews), crews.entry(0).interrupted_at(&crews.fixture.world)),
        (0, None)
    );
}

#[test]
fn only_a_long_power_cut_interrupts_a_world_that_is_behind_and_has_no_council() {
    let mut crews = far_behind();
    run_without_council(&mut crews, 100_000);
    for (off_ms, stopped) in [(5_000, 0), (45_000, 0), (61_000, 8)] {
        crews.switch_off_for(off_ms, 0..8);
        run_without_council(&mut crews, 30_000);
        assert_eq!(interrupted(&crews), stopped, "after {off_ms} ms");
    }
    crews.run_ms(30_000);
    assert_eq!(interrupted(&crews), 8);
}

/// Server 1 and server 6 are of different groups.
#[test]
fn it_takes_the_true_word_of_two_mates_to_end_an_interruption() {
    let cases =
        [([5, 6], 6, 0, 0), ([1, 6], 6, 0, 8), ([5, 6], 5, 0, 8), ([5, 6], 6, 9_000_000, 8)];
    for (servers, second_key, ahead_us, stopped) in cases {
        let mut crews = Crews::new();
        outage(&mut crews);
        let sign = |(server, key): (u16, u16)| {
            let key = &crews.fixture.server_keys[usize::from(key)];
            Sightings::signed(
                &crews.fixture.world,
                ServerId(server),
                key,
                crews.unix_us() + ahead_us,
            )
            .0
        };
        let signed = servers.into_iter().zip([servers[0], second_key]).flat_map(sign);
        let news = ClockNews { sightings: Testimony(signed.collect()), ..Default::default() };
        crews.tell(5, 0, HOME, Message::Clock(news));
        crews.run_ms(20_000);
        assert_eq!(interrupted(&crews), stopped, "{servers:?}, {second_key}, {ahead_us}");
    }
}

#[test]
fn a_liar_cannot_end_an_interruption_by_seconding_a_mate_that_has_got_old_votes() {
    let mut crews = lone_witness_after(70_000);
    crews.run_ms(100);
    let (world, key) = (&crews.fixture.world, &crews.fixture.server_keys[usize::from(LIAR)]);
    let period_us = crews.entry(0).renewal_period(world).as_micros() as i64;
    let unix_us = crews.unix_us() - crews.unix_us() % period_us;
    let sightings = Sightings::signed(world, ServerId(LIAR), key, unix_us);
    crews.tell(LIAR, 0, HOME, Message::Clock(ClockNews { sightings, ..Default::default() }));
    crews.run_ms(2_000);
    assert!(crews.node(0).clock().interrupted_at.is_some());
}

/// Server 3 has missed a second. Only the liar is on with it, and has kept those blocks back.
#[test]
fn a_liar_that_brings_out_old_blocks_in_an_outage_gets_no_honest_word_for_them() {
    let mut crews = Crews::new();
    crews.switch_off(3);
    crews.run_ms(1_000);
    (0..8).filter(|it| *it != LIAR).for_each(|server| crews.switch_off(server));
    crews.run_ms(40_000);
    crews.switch_on(3);
    let before = crews.replica(3, HOME).tick;
    crews.run_screening(20_000, |from, _, message| {
        assert!(from != 3 || !matches!(message, Message::Clock(it) if !it.sightings.0.is_empty()));
        !matches!(message, Message::Clock(_))
    });
    assert!(crews.replica(3, HOME).tick.since(before) > 10);
}

#[test]
fn slowing_down_a_world_that_is_behind_does_not_interrupt_it() {
    let mut crews = far_behind();
    crews.submit(&Request::Motion(crews.agreed(Speed(baton_protocol::Speed::REAL), 2_000_000)));
    crews.run_ms(10_000);
    let clock = crews.node(0).clock();
    assert_eq!((clock.agreed(&crews.fixture.world).number(), clock.interrupted_at), (2, None));
}

#[test]
fn hearing_of_an_old_commit_during_an_outage_is_no_sign_that_the_world_moves() {
    let mut crews = Crews::new();
    crews.switch_off(3);
    crews.run_ms(1_000);
    (0..8).for_each(|server| crews.switch_off(server));
    // Two servers are no quorum, but server 3 can fetch what it has missed.
    crews.run_ms(50_000);
    [0, 3].into_iter().for_each(|server| crews.switch_on(server));
    crews.run_ms(20_000);
    let stops = [0, 3].map(|server| crews.node(server).clock().interrupted_at);
    assert!(stops[0].is_some() && stops[0] == stops[1], "{stops:?}");
}

/// A new disk rejoins the council in a pause, but lost messages keep it from rejoining its regions. So with
/// one more server down the council has a quorum, and no region has.
#[test]
fn an_outage_of_every_region_is_not_played_though_the_council_has_sat_through_it() {
    let mut crews = Crews::new();
    crews.change(Pause);
    crews.run_ms(1_000);
    let paused = crews.ticks();
    crews.switch_off(3);
    crews.disk(3).files().clear();
    crews.switch_on(3);
    crews.run_screening(5_000, |_, _, message| !matches!(message, Message::Idle(_)));
    [2, 4, 5].into_iter().for_each(|server| crews.switch_off(server));
    crews.change(Resume(None));
    crews.run_ms(100_000);
    assert_eq!((crews.entry(0).schedule.number(), crews.ticks()), (2, paused.clone()));

    [2, 4, 5].into_iter().for_each(|server| crews.switch_on(server));
    crews.run_ms(10_000);
    assert_eq!(interrupted(&crews), 8, "it has played on to {:?}", crews.ticks());
    assert_eq!(crews.ticks(), paused);
    crews.change(Resume(None));
    crews.run_ms(3_000);
    crews.assert_level();
}

/// The council's own regions are halted, so only the east can show it that the world moves.
#[test]
fn a_region_that_is_far_behind_and_commits_alone_keeps_the_world_from_being_interrupted() {
    let mut crews = far_behind();
    let before = [crews.replica(0, HOME).tick, crews.replica(4, ABROAD).tick];
    for _ in 0..15 {
        crews.run_screening(10_000, |from, _, message| {
            from >= 4 || matches!(message, Message::Council(_) | Message::Clock(_))
        });
        assert_eq!(interrupted(&crews), 0);
    }
    let east = crews.replica(4, ABROAD).tick;
    assert!(crews.replica(0, HOME).tick.since(before[0]) < 200 && east.since(before[1]) > 2_000);
    assert!(crews.entry(0).furthest > before[1].plus(1_000), "the council has had no proof");
    assert!(crews.entry(0).reached.since(east) > 60 * 200, "it is not far behind");
}

#[test]
fn a_speed_at_which_no_tick_was_played_before_an_outage_holds_after_it() {
    let slow = baton_protocol::Speed::SLOWEST;
    for change in [Resume(None), Step(100)] {
        let mut crews = Crews::new();
        crews.change(Speed(slow));
        crews.run_ms(400);
        outage(&mut crews);
        crews.change(change);
        crews.run_ms(1_000);
        assert_eq!(
            crews.node(0).schedule().phase_at(crews.unix_us()),
            Phase::Running { speed: slow }
        );
    }
}

#[test]
fn a_stall_outlasts_an_interruption_and_ends_with_a_pause() {
    let mut crews = Crews::with(|charter| charter.limits.outage_s = 8);
    let stalled =
        |crews: &Crews| (0..4).filter(|it| crews.replica(*it, HOME).stall.is_some()).count();
    // No block is under way then, whose commit would end the stall.
    crews.run_ms(10);
    crews.run_linking(13_000, |_, _| false);
    crews.run_ms(4_000);
    assert_eq!((interrupted(&crews), stalled(&crews)), (8, 4));
    crews.change(Pause);
    crews.run_ms(2_000);
    assert_eq!((interrupted(&crews), stalled(&crews)), (0, 0));
}

/// The commit that the seats are shown is the last of a region that has halted.
#[test]
fn a_region_that_commits_far_behind_a_halted_one_keeps_the_world_from_being_interrupted() {
    let mut crews = far_behind();
    let furthest = crews.node(0).schedule().tick_at(crews.unix_us());
    (0..4).for_each(|seat| crews.show_forged(5, seat, furthest));
    for _ in 0..9 {
        crews.run_screening(10_000, |from, _, message| {
            from >= 4 || matches!(message, Message::Council(_) | Message::Clock(_))
        });
        assert_eq!(interrupted(&crews), 0);
    }
    assert_eq!(crews.entry(0).furthest, furthest);
    assert!(crews.replica(4, ABROAD).tick < furthest);
}

#[test]
fn the_servers_agree_on_the_clock_if_one_alone_has_prevoted_the_last_tick_of_a_step() {
    let mut crews = Crews::new();
    crews.change(Pause);
    crews.run_ms(3_000);
    crews.submit(&Request::Motion(crews.agreed(Step(1), 2_000_000)));
    crews.run_screening(90_000, |from, to, message| {
        !matches!(message, Message::Vote(_)) || (from, to) == (0, 1)
    });
    let stops = Vec::from_iter((0..8).map(|server| crews.node(server).clock().interrupted_at));
    let councils = crews.entry(0).interrupted_at(&crews.fixture.world);
    assert_eq!(stops, [councils; 8]);
}
