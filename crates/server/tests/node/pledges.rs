//! The second round of a change of the clock: what becomes of a schedule that has its receipts.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use baton_group::ClockNews;
use baton_protocol::{ClockChange::*, testing::Fixture};
use baton_server::testing::{CachedDisk, Sent, at};

use crate::{cluster::*, council::*};

const LIAR: u16 = 1;

/// Only these servers hear anything of the clock from others. All else gets through.
fn run_informing(council: &mut Council, ms: u64, informed: &[u16]) {
    council.testnet.run_altering(Duration::from_millis(ms), |_, to, frame| {
        if matches!(to, Link::Server(to) if !informed.contains(&to.0)) {
            let mut sent = decode::<PeerFrame>(frame).unwrap();
            sent.envelopes.retain(|it| !matches!(it.message, Message::Clock(_)));
            *frame = encode(&sent).into();
        }
    });
}

/// What these servers say of the clock is lost. All else gets through.
fn run_muting(council: &mut Council, ms: u64, muted: &[u16]) {
    council.testnet.run_altering(Duration::from_millis(ms), |from, _, frame| {
        if let (true, Ok(mut sent)) = (muted.contains(&from.0), decode::<PeerFrame>(frame)) {
            sent.envelopes.retain(|it| !matches!(it.message, Message::Clock(_)));
            *frame = encode(&sent).into();
        }
    });
}

/// A pause in two seconds, with receipts that the liar has kept to itself.
fn kept_pause(council: &Council) -> ClockNews {
    council.with_receipts(council.agreed(Pause, 2_000_000), [LIAR, 2, 3])
}

fn show(council: &mut Council, to: u16, news: &ClockNews) {
    council.tell(if to < 4 { LIAR } else { 5 }, to, HOME, Message::Clock(news.clone()));
}

fn with_pledge(council: &Council, news: &ClockNews, (by, region): (u16, RegionId)) -> ClockNews {
    let (key, world) = (&council.fixture.server_keys[usize::from(by)], &council.fixture.world);
    let pledges = Pledges::by(ServerId(by), key, world, (news.holds, region));
    ClockNews { pledges, ..news.clone() }
}

/// The same, with the pledges of others that this server has `kept`.
fn completed(
    council: &Council,
    news: &ClockNews,
    by: (u16, RegionId),
    kept: &[Pledges],
) -> ClockNews {
    let mut news = with_pledge(council, news, by);
    for pledges in kept {
        news.pledges.gather(&council.fixture.world, (news.holds, pledges), |_| true).unwrap();
    }
    news
}

fn last_tick(news: &ClockNews) -> u32 {
    news.schedule.as_ref().and_then(|it| it.schedule.last_tick()).unwrap().0
}

/// The liar can complete their pledges whenever it likes, so their region must not run on.
#[test]
fn two_pledges_hold_their_region_back_through_a_power_cut_until_a_third_server_hears() {
    let mut council = Council::new();
    let news = kept_pause(&council);
    show(&mut council, 2, &news);
    run_informing(&mut council, 1_000, &[3]);
    [2, 3].into_iter().for_each(|server| council.switch_off(server));
    [2, 3].into_iter().for_each(|server| council.switch_on(server));
    run_informing(&mut council, 50_000, &[]);
    assert_eq!(council.last_ticks(), [None]);
    let overrun = [HOME, BORDERING].map(|it| council.replica(0, it).tick.0 - last_tick(&news));
    assert!(overrun.iter().all(|ticks| *ticks <= 241), "{overrun:?}");

    council.switch_off(LIAR);
    council.run_ms(2_000);
    assert_eq!(council.last_ticks(), [Some(last_tick(&news))]);
}

/// Its disk is slow, and it loses power just as its pledge leaves.
#[test]
fn no_power_cut_takes_back_a_pledge_that_a_mate_has_heard_of() {
    let (mut council, disk) = (Council::new(), Arc::new(CachedDisk::default()));
    disk.is_slow.store(true, Ordering::Relaxed);
    council.switch_off(2);
    for copy in [&disk.cache, &disk.durable] {
        copy.files().clone_from(&council.disk(2).files());
    }
    council.switch_on_with(2, disk.clone());
    council.run_ms(1_000);
    let news = kept_pause(&council);
    show(&mut council, 2, &news);
    // It is stepped by hand, since the test's network finishes every sync before a frame leaves.
    let (now, mut sent) = (at(&council.fixture.world, council.testnet.now), Sent::default());
    let is_pledge =
        |it: &Envelope| matches!(&it.message, Message::Clock(news) if news.pledges.count() > 0);
    let has_left = (0..5).any(|_| {
        council.testnet.machines[2].step(now, &mut sent).unwrap();
        let mut frames = sent.0.iter().filter_map(|(_, frame)| decode::<PeerFrame>(frame).ok());
        frames.any(|it| it.envelopes.iter().any(is_pledge))
    });
    assert!(has_left);
    council.switch_off(2);
    council.switch_on_with(2, disk.after_power_loss());
    assert!(council.node(2).has_open_pledge());
}

#[test]
fn a_server_that_has_pledged_alone_is_freed_when_its_region_goes_on() {
    let mut council = Council::new();
    let news = kept_pause(&council);
    show(&mut council, 3, &news);
    run_informing(&mut council, 30_000, &[]);
    let news = with_pledge(&council, &news, (LIAR, HOME));
    [0, 2, 3].into_iter().for_each(|server| show(&mut council, server, &news));
    council.switch_off(LIAR);
    council.run_ms(2_000);
    let before = council.replica(0, HOME).tick;
    council.run_ms(10_000);
    let progress = council.replica(0, HOME).tick.since(before);
    assert_eq!((council.last_ticks(), progress), (vec![None], 200));
}

#[test]
fn rivals_that_wait_for_a_quorum_cost_no_more_messages_than_one() {
    let mut council = Council::new();
    [LIAR, 2, 4, 5, 6, 7].into_iter().for_each(|server| council.switch_off(server));
    for _ in 0..10 {
        let news = kept_pause(&council);
        show(&mut council, 0, &news);
        council.run_ms(100);
    }
    let mut told = 0;
    council.testnet.run_for(Duration::from_secs(10), |from, to, frame| {
        if (from, to) == (ServerId(0), Link::Server(ServerId(3))) {
            let sent = decode::<PeerFrame>(frame).unwrap().envelopes.into_iter();
            told += sent
                .filter(
                    |it| matches!(&it.message, Message::Clock(news) if news.pledges.count() > 0),
                )
                .count();
        }
    });
    assert_eq!(told, 20);
}

/// Its own pledge buys it one step of the horizon.
#[test]
fn however_a_liar_times_its_pledge_the_honest_servers_agree_and_none_is_left_bound() {
    for (late_ticks, is_taken) in [(0, true), (240, true), (241, true), (242, false), (900, false)]
    {
        let mut council = Council::new();
        let news = with_pledge(&council, &kept_pause(&council), (LIAR, HOME));
        council.switch_off(LIAR);
        while council.replica(3, HOME).tick.0 < last_tick(&news) + late_ticks {
            council.run_ms(5);
        }
        for to in [3, 0, 2] {
            show(&mut council, to, &news);
            council.run_ms(15_000);
            assert_eq!(
                council.last_ticks(),
                [is_taken.then_some(last_tick(&news))],
                "{late_ticks}"
            );
        }
        assert_eq!(council.replica(0, HOME).stall, None);
    }
}

#[test]
fn a_world_whose_every_region_has_run_far_past_a_pause_can_be_resumed() {
    let mut council = Council::new();
    let news = with_pledge(&council, &kept_pause(&council), (LIAR, HOME));
    council.run_ms(13_000);
    show(&mut council, 3, &news);
    council.run_ms(1_000);
    assert_eq!(council.last_ticks(), [Some(last_tick(&news))]);
    council.change(Resume(None));
    council.run_ms(1_000);
    assert_eq!(council.last_ticks(), [None]);
}

/// Its newest tick is not yet due, just like one that colluders have certified early.
fn with_a_neighbour_far_past_a_pause() -> Council {
    let mut council = Council::new();
    let pause = Request::Schedule(council.agreed(Pause, 200_000));
    (4..8).for_each(|server| council.switch_off(server));
    council.submit(&pause);
    run_informing(&mut council, 1_000, &[0, 1, 2, 3]);
    (4..8).for_each(|server| council.switch_on(server));
    run_informing(&mut council, 200_000, &[]);
    council.run_ms(1_000);
    council.change(Resume(None));
    council.run_ms(1_000);
    council
}

fn assert_catches_up(council: &mut Council) {
    council.run_ms(10_000);
    let (home, abroad) = (council.replica(0, HOME).tick, council.replica(4, ABROAD).tick);
    let due = council.node(4).schedule().tick_at(council.unix_us());
    assert!(due.since(home) <= 1 && due < abroad, "{home} and {abroad}, with {due} due");
}

#[test]
fn a_group_that_was_out_alone_catches_up_beside_one_that_has_run_far_past_a_pause() {
    let mut council = with_a_neighbour_far_past_a_pause();
    (0..4).for_each(|server| council.switch_off(server));
    council.run_ms(70_000);
    (0..4).for_each(|server| council.switch_on(server));
    assert_catches_up(&mut council);
}

/// It is not restarted, so it has seen its neighbour's newest tick before.
#[test]
fn a_group_that_was_cut_off_catches_up_beside_one_that_has_run_far_past_a_pause() {
    let mut council = with_a_neighbour_far_past_a_pause();
    council.testnet.run_altering(Duration::from_secs(70), |_, to, frame| {
        if matches!(to, Link::Server(to) if to.0 < 4) {
            *frame = encode(&PeerFrame::default()).into();
        }
    });
    assert_catches_up(&mut council);
}

/// Server 6 alone holds it, by the pledges of the liar and of server 4, which is then replaced.
#[test]
fn a_pause_that_one_server_holds_spreads_though_a_server_that_pledged_has_left() {
    let mut council = Council::new();
    let news = council.with_receipts(council.agreed(Pause, 60_000_000), [5, 4, 6]);
    show(&mut council, 4, &news);
    run_informing(&mut council, 100, &[6]);
    let pledge = with_pledge(&council, &news, (5, ABROAD));
    show(&mut council, 6, &pledge);
    run_informing(&mut council, 100, &[]);
    assert_eq!([4, 6].map(|server| council.node(server).schedule().number()), [0, 1]);
    council.switch_off(6);
    council.reseat(0);
    run_informing(&mut council, 1_000, &[7]);
    council.switch_on(SPARE);
    run_informing(&mut council, 20_000, &[]);
    [4, 5, LIAR].into_iter().for_each(|server| council.switch_off(server));
    council.switch_on(6);
    council.run_ms(20_000);
    assert_eq!(council.last_ticks(), [Some(last_tick(&news))]);
}

/// Server 4 lies. It completes the pledges of servers 5 and 7 for server 6 alone, and is then replaced.
#[test]
fn a_lone_holder_pledges_in_place_of_a_liar_that_has_left() {
    let mut council = Council::new();
    let mut news = council.with_receipts(council.agreed(Pause, 60_000_000), [4, 5, 7]);
    for server in [5, 7] {
        council.tell(4, server, ABROAD, Message::Clock(news.clone()));
    }
    news.pledges = Pledges::none(ABROAD);
    for server in [4, 5, 7] {
        let one = with_pledge(&council, &news, (server, ABROAD)).pledges;
        news.pledges.gather(&council.fixture.world, (news.holds, &one), |_| true).unwrap();
    }
    council.tell(4, 6, ABROAD, Message::Clock(news.clone()));
    council.reseat(0);
    run_informing(&mut council, 1_000, &[]);
    council.switch_on(SPARE);
    run_informing(&mut council, 20_000, &[]);
    [4, SPARE].into_iter().for_each(|server| council.switch_off(server));
    council.run_ms(2_000);
    assert_eq!(council.last_ticks(), [Some(last_tick(&news))]);
}

/// Otherwise it would wait at its horizon for good, and its group with it while the liar is silent.
#[test]
fn a_server_that_has_pledged_alone_is_followed_though_a_receipts_signer_has_left() {
    let mut council = Council::new();
    let news = council.with_receipts(council.agreed(Pause, 60_000_000), [5, 4, 6]);
    show(&mut council, 6, &news);
    council.reseat(0);
    run_informing(&mut council, 1_000, &[]);
    council.switch_on(SPARE);
    // By then it is too late for new receipts.
    run_informing(&mut council, 66_000, &[]);
    [4, 5, LIAR].into_iter().for_each(|server| council.switch_off(server));
    council.run_ms(2_000);
    assert_eq!(council.last_ticks(), [Some(last_tick(&news))]);
}

/// Whether region `ABROAD` keeps up with the clock, though these servers are silent.
fn goes_on_without(council: &mut Council, silent: &[u16]) -> bool {
    silent.iter().for_each(|server| council.switch_off(*server));
    council.run_ms(30_000);
    let due = council.node(7).schedule().tick_at(council.unix_us());
    due.since(council.replica(6, ABROAD).tick) <= 1
}

/// Server 4 lies, and so does the spare that its agency puts in its place.
#[test]
fn a_step_that_a_leavers_pledge_has_bought_does_not_halt_the_region() {
    for is_restarted in [false, true] {
        let mut council = Council::new();
        let news = council.with_receipts(council.agreed(Pause, 2_000_000), [4, 5, 7]);
        council.run_ms(9_000);
        let news = with_pledge(&council, &news, (4, ABROAD));
        council.tell(4, 6, ABROAD, Message::Clock(news));
        council.reseat(0);
        run_informing(&mut council, 10, &[]);
        assert!(council.node(6).has_open_pledge());
        run_informing(&mut council, 1_000, &[]);
        council.switch_on(SPARE);
        run_informing(&mut council, 6_000, &[]);
        if is_restarted {
            council.switch_off(6);
            council.switch_on(6);
        }
        assert!(goes_on_without(&mut council, &[4, SPARE]), "restarted: {is_restarted}");
    }
}

/// Agency 0 gives its seat abroad to the spare, and then agency 1 gives its own to its other server.
fn change_two_seats_abroad(council: &mut Council) {
    council.reseat(0);
    run_informing(council, 1_000, &[]);
    assert!(council.node(6).has_open_pledge());
    council.switch_on(SPARE);
    run_informing(council, 10_000, &[]);
    change_a_second_seat_abroad(council);
}

fn change_a_second_seat_abroad(council: &mut Council) {
    let (clause, world) = (
        Clause::Reseat { region: ABROAD, seat: Seat(1), server: ServerId(LIAR) },
        &council.fixture.world,
    );
    let mut bill =
        council.fixture.bill(Amendment::to(world.edition(), vec![clause]), &[0, 1, 2, 3]);
    bill.closings.fill(council.fixture.certify(Fixture::header(EditionId(1), ABROAD, 200)).into());
    council.submit(&Request::Bill(Arc::new(bill)));
}

#[test]
fn a_pledge_whose_receipts_convince_nobody_any_more_does_not_halt_the_region() {
    let mut council = Council::new();
    let news = council.with_receipts(council.agreed(Pause, 30_000_000), [5, 4, 6]);
    show(&mut council, 6, &news);
    change_two_seats_abroad(&mut council);
    // By then it is too late for new receipts.
    run_informing(&mut council, 26_000, &[]);
    assert!([4, 5].iter().all(|it| council.node(*it).status().replicas.is_empty()));
    assert!(goes_on_without(&mut council, &[LIAR, 4, 5]));
}

/// They are of two agencies, so a client has been told. Each group can spare its one.
#[test]
fn a_pause_outlasts_the_loss_of_the_only_two_servers_that_held_it() {
    let mut council = Council::new();
    let news = kept_pause(&council);
    (0..8).for_each(|server| show(&mut council, server, &news));
    run_informing(&mut council, 100, &[2, 7]);
    let numbers = Vec::from_iter((0..8).map(|server| council.node(server).schedule().number()));
    assert_eq!(numbers, [0, 0, 1, 0, 0, 0, 0, 1]);
    [2, 7].into_iter().for_each(|server| council.switch_off(server));
    run_informing(&mut council, 30_000, &[]);
    council.run_ms(1_000);
    assert_eq!(council.last_ticks(), [Some(last_tick(&news))]);
}

/// It would be held at its horizon, with nothing to convince its mates.
#[test]
fn another_groups_pledges_bind_no_server_that_lacks_the_receipts() {
    let mut council = Council::new();
    let (bare, world) = (
        ClockNews { receipts: Receipts::default(), ..kept_pause(&council) },
        council.fixture.world.clone(),
    );
    let mut news = with_pledge(&council, &bare, (LIAR, HOME));
    let honest = with_pledge(&council, &bare, (2, HOME)).pledges;
    news.pledges.gather(&world, (bare.holds, &honest), |_| true).unwrap();
    council.run_ms(7_000);
    show(&mut council, 6, &news);
    council.switch_off(5);
    council.run_ms(30_000);
    assert_eq!(council.replica(6, ABROAD).tick, council.replica(0, HOME).tick);
    assert_eq!(council.last_ticks(), [None]);
}

#[test]
fn pledges_count_only_for_their_own_region_and_only_from_its_servers() {
    let mut council = Council::new();
    let (signed, world) = (council.agreed(Pause, 0), council.fixture.world.clone());
    council.run_ms(60_000);
    let (holds, mut pledges) = (signed.schedule.id(), Pledges::none(HOME));
    for server in [LIAR, 4, 6].map(ServerId) {
        let key = &council.fixture.server_keys[server.index()];
        let one = Pledges::by(server, key, &world, (holds, HOME));
        pledges.gather(&world, (holds, &one), |_| true).unwrap();
    }
    assert!(Pledges::none(ABROAD).gather(&world, (holds, &pledges), |_| true).is_err());
    let schedule = Some(Arc::clone(&signed));
    show(&mut council, 0, &ClockNews { holds, schedule, pledges, ..Default::default() });
    council.run_ms(2_000);
    assert_eq!(council.last_ticks(), [None]);
}

/// The group abroad is off for a while, and the liar shows it `news` at every moment of its return.
fn show_abroad_after_an_outage(council: &mut Council, news: &ClockNews) {
    (4..8).for_each(|server| council.switch_off(server));
    council.run_ms(50_000);
    (4..8).for_each(|server| council.switch_on(server));
    for _ in 0..2_000 {
        show(council, 4, news);
        council.run_ms(1);
    }
}

#[test]
fn a_group_that_was_off_is_no_way_to_bring_out_a_pause_whose_receipts_were_kept() {
    let mut council = Council::new();
    let news = kept_pause(&council);
    show_abroad_after_an_outage(&mut council, &news);
    let (held, reached) = (council.last_ticks(), council.replica(0, HOME).tick);
    assert!(held == [None], "at tick {reached} it is paused at {held:?}");
}

/// The pledges that this server sends meanwhile. Only the liar gets them.
fn overhear(council: &mut Council, ms: u64, pledger: u16) -> Pledges {
    let mut heard = Pledges::none(HOME);
    let is_open = |news: &ClockNews| news.pledges.count() > 0 && news.receipts.count() > 0;
    council.testnet.run_altering(Duration::from_millis(ms), |from, _, frame| {
        let Ok(mut sent) = decode::<PeerFrame>(frame) else { return };
        for it in sent.envelopes.extract_if(.., |it| matches!(it.message, Message::Clock(_))) {
            match it.message {
                Message::Clock(news) if from.0 == pledger && is_open(&news) => {
                    heard = news.pledges;
                }
                _ => {}
            }
        }
        *frame = encode(&sent).into();
    });
    assert!(heard.count() > 0, "server {pledger} has not pledged");
    heard
}

/// The region passes server 2's horizon with server 3's votes, and then server 3's with server 2's.
#[test]
fn pledges_that_were_given_up_one_after_another_make_no_quorum() {
    let mut council = Council::new();
    let mut news = kept_pause(&council);
    show(&mut council, 2, &news);
    let first = overhear(&mut council, 11_000, 2);
    news = with_pledge(&council, &news, (LIAR, HOME));
    show(&mut council, 3, &news);
    let second = overhear(&mut council, 60_000, 3);
    council.run_ms(5_000);
    for kept in [first, second] {
        news.pledges.gather(&council.fixture.world, (news.holds, &kept), |_| true).unwrap();
    }
    [0, 2, 3, 4].into_iter().for_each(|server| show(&mut council, server, &news));
    council.run_ms(2_000);
    let (held, reached) = (council.last_ticks(), council.replica(0, HOME).tick);
    assert!(held == [None], "at tick {reached} it is paused at {held:?}");
}

/// Each pledges in another step, as the one before is freed. The liar then falls silent.
#[test]
fn servers_that_have_pledged_for_different_steps_come_to_name_one() {
    let mut council = Council::new();
    let mut news = kept_pause(&council);
    for (server, ms) in [(2, 11_000), (3, 6_000), (0, 6_000), (2, 6_000), (3, 5_000)] {
        show(&mut council, server, &news);
        news.pledges = overhear(&mut council, ms, server);
    }
    assert_eq!(council.last_ticks(), [None]);
    council.switch_off(LIAR);
    council.run_ms(2_000);
    assert_eq!(council.last_ticks(), [Some(last_tick(&news))]);
}

/// Server 2 passes the liar's pledge on with its own, to mates whose region has moved on a step.
#[test]
fn a_liars_pledge_for_an_early_step_keeps_no_mate_from_following() {
    let mut council = Council::new();
    let mut news = kept_pause(&council);
    show(&mut council, 2, &news);
    run_informing(&mut council, 100, &[]);
    let Fixture { world, server_keys, .. } = &council.fixture;
    let key = &server_keys[usize::from(LIAR)];
    news.pledges = Pledges::for_step(ServerId(LIAR), key, world, (news.holds, HOME), 0);
    show(&mut council, 2, &news);
    run_informing(&mut council, 10_000, &[]);
    council.switch_off(LIAR);
    council.run_ms(30_000);
    let reached = council.replica(0, HOME).tick;
    assert_eq!(council.last_ticks(), [Some(last_tick(&news))], "it has stopped at tick {reached}");
}

/// The liars show the last server at home the receipts and a pledge each, while the region is in step `shown_in`.
/// Its mates hear nothing of that until the region is in the next step, and the liars have fallen silent.
fn assert_lone_pledge_is_settled(liars_steps: &[u32], shown_in: u64) {
    let f = liars_steps.len() as u16;
    let mut council = Council::bearing(f as u8, |_| {});
    let mut news = kept_pause(&council);
    let Fixture { world, server_keys, .. } = &council.fixture;
    for server in (0..=2 * f).map(ServerId) {
        let receipt = Receipts::by(server, &server_keys[server.index()], world, news.holds);
        news.receipts.gather(world, (news.holds, &receipt), |_| true).unwrap();
    }
    let mut with_pledges = ClockNews { pledges: Pledges::none(HOME), ..news.clone() };
    for (liar, step) in (LIAR..).map(ServerId).zip(liars_steps) {
        let key = &server_keys[liar.index()];
        let one = Pledges::for_step(liar, key, world, (news.holds, HOME), *step);
        with_pledges.pledges.gather(world, (news.holds, &one), |_| true).unwrap();
    }
    run_informing(&mut council, 6_000 * shown_in - 1_000, &[]);
    // Without their pledges first, so that it keeps those even if they allow it nothing.
    for news in [&news, &with_pledges] {
        council.tell(LIAR, 3 * f, HOME, Message::Clock(news.clone()));
    }
    run_informing(&mut council, 6_000, &[]);
    let has_pledged = council.node(3 * f).has_open_pledge();
    (1..=f).for_each(|liar| council.switch_off(liar));
    council.run_ms(5_000);
    let story = format!("{liars_steps:?} in step {shown_in}");
    assert!(has_pledged || shown_in > 1, "{story}");
    assert_eq!(council.last_ticks(), [has_pledged.then_some(last_tick(&news))], "{story}");
    assert!(!council.node(3 * f).has_open_pledge(), "{story}");
}

#[test]
fn whichever_steps_the_liars_name_a_lone_pledge_is_followed() {
    let far = u32::MAX - 1;
    for steps in [&[0][..], &[1], &[far], &[0, 0], &[0, far], &[2, 3]] {
        (1..=3).for_each(|shown_in| assert_lone_pledge_is_settled(steps, shown_in));
    }
}

/// The liar adds its own pledge and these to `news`, and shows it to server 0.
fn bring_out_at_home(council: &mut Council, news: &ClockNews, kept: &[Pledges]) {
    let news = completed(council, news, (LIAR, HOME), kept);
    show(council, 0, &news);
    council.run_ms(2_000);
}

/// Servers 2 and 3 have missed a change of speed, and pledge for a rival that a second director drafts.
#[test]
fn taking_a_lower_rival_frees_no_server_from_its_pledge() {
    let mut council = Council::new();
    let slower = council.agreed(Speed(baton_protocol::Speed::times(0.9).unwrap()), 200_000);
    council.submit(&Request::Schedule(slower));
    run_informing(&mut council, 30_000, &[4, 5, 6, 7]);
    let news = kept_pause(&council);
    let pledges = [2, 3].map(|server| {
        show(&mut council, server, &news);
        overhear(&mut council, 100, server)
    });
    run_informing(&mut council, 1_000, &[]);
    run_muting(&mut council, 2_000, &[0, 1, 2, 3]);
    council.run_ms(60_000);
    let settled = council.last_ticks();
    bring_out_at_home(&mut council, &news, &pledges);
    assert_eq!(council.last_ticks(), settled, "it was brought out a minute later");
}

/// Every server that is left is needed, and the director reaches only one of them.
#[test]
fn with_f_servers_dead_in_every_group_distant_ones_take_each_change_at_the_highest_speed() {
    let fastest = baton_protocol::Speed::times(10.0).unwrap();
    for (f, one_way_ms) in [(1, 30), (1, 200), (2, 100)] {
        let mut council = Council::bearing(f, |charter| charter.limits.speed_max = 10);
        let (f, size) = (u16::from(f), 3 * u16::from(f) + 1);
        (1..=f).flat_map(|it| [it, size + it]).for_each(|server| council.switch_off(server));
        council.testnet.one_way = Duration::from_millis(one_way_ms);
        for change in [Speed(fastest), Pause, Step(300), Resume(None), Pause] {
            let signed = council.agreed(change, 2_000_000);
            let frame = encode(&Request::Schedule(signed.clone()));
            council.testnet.deliver(ServerId(0), LinkEvent::Frame(CLIENT, frame.into()));
            council.run_ms(4_000);
            for node in (0..2 * size).filter(|it| council.is_on(*it)).map(|it| council.node(it)) {
                let holds = node.clock().schedule.as_ref() == Some(&signed);
                assert!(holds && !node.has_open_pledge(), "{change:?}, {f}, {one_way_ms} ms");
            }
        }
    }
}

/// In a pause no block frees a server. If its mates did not follow it, the liar could add to its pledge at any time.
#[test]
fn a_lone_pledge_for_a_resume_is_settled_as_soon_as_it_is_heard() {
    let mut council = Council::new();
    council.change(Pause);
    council.run_ms(1_000);
    let news = council.with_receipts(council.agreed(Resume(None), 2_000_000), [LIAR, 2, 3]);
    show(&mut council, 2, &news);
    let pledges = overhear(&mut council, 15_000, 2);
    council.switch_off(LIAR);
    council.run_ms(30_000);
    let settled = council.last_ticks();
    bring_out_at_home(&mut council, &news, &[pledges]);
    assert_eq!(council.last_ticks(), settled, "it was brought out half a minute after the split");
}

/// Server 2 pledges before it hears of a change of speed, which the others have long held when they hear it.
#[test]
fn a_lone_pledge_for_a_planned_rival_does_not_halt_the_region() {
    let mut council = Council::new();
    let slower = council.agreed(Speed(baton_protocol::Speed::times(0.9).unwrap()), 200_000);
    council.submit(&Request::Schedule(slower));
    run_informing(&mut council, 1_000, &[4, 5, 6, 7]);
    let news = council.with_receipts(council.agreed(Pause, 60_000_000), [LIAR, 2, 3]);
    show(&mut council, 2, &news);
    overhear(&mut council, 30_000, 2);
    run_informing(&mut council, 1_000, &[2]);
    run_muting(&mut council, 2_000, &[2]);
    council.switch_off(LIAR);
    council.run_ms(80_000);
    let due = council.node(0).schedule().tick_at(council.unix_us());
    let reached = council.replica(0, HOME).tick;
    assert!(due.since(reached) <= 1 && !council.node(2).has_open_pledge(), "{reached} of {due}");
}

#[test]
fn a_world_whose_every_region_is_waiting_for_the_clock_can_be_paused() {
    let mut council = Council::new();
    let news = with_pledge(&council, &kept_pause(&council), (LIAR, HOME));
    council.run_ms(13_000);
    show(&mut council, 3, &news);
    council.run_ms(1_000);
    for (change, number) in [(Resume(None), 2), (Pause, 3)] {
        council.change(change);
        council.run_ms(1_000);
        assert_eq!(council.node(0).schedule().number(), number);
    }
}

/// Servers 6 and 7 signed receipts just before their group lost power.
#[test]
#[should_panic(expected = "known issue M60")]
fn a_group_that_had_a_pause_in_time_and_was_then_off_is_no_way_to_bring_it_out() {
    let mut council = Council::new();
    let news = council.with_receipts(council.agreed(Pause, 2_000_000), [5, 6, 7]);
    show_abroad_after_an_outage(&mut council, &news);
    let (held, reached) = (council.last_ticks(), council.replica(0, HOME).tick);
    assert!(held == [None], "known issue M60: at tick {reached} it is paused at {held:?}");
}

#[test]
#[should_panic(expected = "known issue M60")]
fn a_resume_whose_receipts_were_kept_cannot_be_brought_out_later_in_the_pause() {
    let mut council = Council::new();
    council.change(Pause);
    council.run_ms(1_000);
    let paused = council.last_ticks();
    let news = council.with_receipts(council.agreed(Resume(None), 2_000_000), [LIAR, 2, 3]);
    council.run_ms(50_000);
    show(&mut council, 0, &news);
    council.run_ms(2_000);
    assert!(council.last_ticks() == paused, "known issue M60: it is resumed as of 50 s ago");
}

/// Servers 2 and 3 had missed a change of speed, and signed receipts for a second director's planned pause.
#[test]
#[should_panic(expected = "known issue M60")]
fn a_planned_pause_whose_receipts_were_kept_cannot_undo_a_rival_later() {
    let mut council = Council::new();
    let slower = council.agreed(Speed(baton_protocol::Speed::SLOWEST), 200_000);
    council.submit(&Request::Schedule(slower));
    run_informing(&mut council, 1_000, &[4, 5, 6, 7]);
    let news = council.with_receipts(council.agreed(Pause, 600_000_000), [LIAR, 2, 3]);
    council.run_ms(100_000);
    let news = with_pledge(&council, &news, (LIAR, HOME));
    show(&mut council, 0, &news);
    council.run_ms(2_000);
    assert!(council.last_ticks() == [None], "known issue M60: the change of speed is undone");
}

/// The clock passes their horizon, and frees them, though the region commits nothing.
#[test]
#[should_panic(expected = "known issue M60")]
fn pledges_of_a_group_that_is_waiting_for_the_clock_cannot_be_kept() {
    let mut council = with_a_neighbour_far_past_a_pause();
    let news = council.with_receipts(council.agreed(Pause, 2_000_000), [5, 6, 7]);
    let mut news = with_pledge(&council, &news, (5, ABROAD));
    let pledges = [6, 7].map(|server| {
        show(&mut council, server, &news);
        overhear(&mut council, 100, server)
    });
    run_informing(&mut council, 30_000, &[]);
    council.run_ms(230_000);
    for kept in pledges {
        news.pledges.gather(&council.fixture.world, (news.holds, &kept), |_| true).unwrap();
    }
    show(&mut council, 4, &news);
    council.run_ms(2_000);
    assert!(council.last_ticks() == [None], "known issue M60: it is paused as of four minutes ago");
}

/// The liar adds its own pledge and these to `news`, and shows it to server 6.
fn bring_out_abroad(council: &mut Council, news: &ClockNews, liar: u16, kept: [Pledges; 2]) {
    let news = completed(council, news, (liar, ABROAD), &kept);
    council.tell(liar, 6, ABROAD, Message::Clock(news));
    council.run_ms(2_000);
}

/// Server 4 lies, and so does the spare that takes its seat. Each buys one honest server's pledge for step 3.
/// If the amendment brought server 6's horizon back to step 2, it would be freed in time to vote past server 7's.
#[test]
fn a_pledge_whose_horizon_an_amendment_has_brought_back_makes_no_quorum() {
    let mut council = Council::new();
    let news = council.with_receipts(council.agreed(Pause, 2_000_000), [4, 5, 7]);
    council.run_ms(8_500);
    council.tell(4, 6, ABROAD, Message::Clock(with_pledge(&council, &news, (4, ABROAD))));
    let first = overhear(&mut council, 100, 6);
    council.reseat(0);
    run_informing(&mut council, 1_000, &[]);
    council.switch_on(SPARE);
    run_informing(&mut council, 3_500, &[]);
    council.tell(SPARE, 7, ABROAD, Message::Clock(with_pledge(&council, &news, (SPARE, ABROAD))));
    let second = overhear(&mut council, 10_000, 7);
    council.run_ms(60_000);
    bring_out_abroad(&mut council, &news, SPARE, [first, second]);
    let (held, reached) = (council.last_ticks(), council.replica(6, ABROAD).tick);
    let is_held_at_step_3 = held == [Some(last_tick(&news))] && reached.0 <= last_tick(&news) + 361;
    assert!(held == [None] || is_held_at_step_3, "at tick {reached} it is paused at {held:?}");
}

/// Agency 1 lies. Server 6 gives up its pledge when two signers of its receipts have lost their seats, and votes
/// past the horizon of server 7.
#[test]
#[should_panic(expected = "known issue M94")]
fn a_pledge_that_was_given_up_after_two_amendments_makes_no_quorum() {
    let mut council = Council::new();
    let news = council.with_receipts(council.agreed(Pause, 30_000_000), [5, 4, 6]);
    let kept = [6, 7].map(|server| {
        show(&mut council, server, &news);
        overhear(&mut council, 100, server)
    });
    change_two_seats_abroad(&mut council);
    run_informing(&mut council, 36_000, &[]);
    council.run_ms(60_000);
    assert_eq!(council.last_ticks(), [None]);
    bring_out_abroad(&mut council, &news, LIAR, kept);
    let (held, reached) = (council.last_ticks(), council.replica(6, ABROAD).tick);
    assert!(held == [None], "known issue M94: at tick {reached} it is paused at {held:?}");
}

/// Server 4 lies. Its pledge buys those of servers 5 and 7 for step 3, and completes them for server 6 alone. So two
/// agencies can tell a client that they hold the pause. Server 4 is replaced before anyone else has heard of it.
#[test]
fn a_lone_holder_is_not_left_apart_by_an_amendment_that_frees_those_who_pledged() {
    let mut council = Council::new();
    let news = council.with_receipts(council.agreed(Pause, 2_000_000), [4, 5, 7]);
    council.run_ms(8_500);
    let mut news = with_pledge(&council, &news, (4, ABROAD));
    let kept = [5, 7].map(|server| {
        council.tell(4, server, ABROAD, Message::Clock(news.clone()));
        overhear(&mut council, 100, server)
    });
    for pledges in kept {
        news.pledges.gather(&council.fixture.world, (news.holds, &pledges), |_| true).unwrap();
    }
    council.tell(4, 6, ABROAD, Message::Clock(news.clone()));
    run_informing(&mut council, 100, &[]);
    assert_eq!([5, 6, 7].map(|server| council.node(server).schedule().number()), [0, 1, 0]);
    council.reseat(0);
    run_informing(&mut council, 1_000, &[]);
    council.switch_on(SPARE);
    run_informing(&mut council, 20_000, &[]);
    [4, SPARE].into_iter().for_each(|server| council.switch_off(server));
    council.run_ms(30_000);
    let (reached, due) =
        (council.replica(7, ABROAD).tick, council.node(7).schedule().tick_at(council.unix_us()));
    assert_eq!(council.last_ticks(), [Some(last_tick(&news))], "at tick {reached} of {due}");
}

/// Server 4 lies, and so does the spare that takes its seat. Its pledge lets servers 6 and 7 climb in turn, until
/// their stairs no longer reach down to the first step.
#[test]
fn stairs_through_a_leaver_are_followed_however_high_they_are() {
    for is_restarted in [false, true] {
        let mut council = Council::new();
        let news = council.with_receipts(council.agreed(Pause, 2_000_000), [4, 5, 7]);
        let mut news = with_pledge(&council, &news, (4, ABROAD));
        council.run_ms(8_500);
        for (server, ms) in [(6, 6_000), (7, 6_000), (6, 6_000), (7, 100)] {
            council.tell(4, server, ABROAD, Message::Clock(news.clone()));
            news.pledges = overhear(&mut council, ms, server);
        }
        council.reseat(0);
        run_informing(&mut council, 1_000, &[]);
        council.switch_on(SPARE);
        run_informing(&mut council, 7_000, &[]);
        if is_restarted {
            council.switch_off(7);
            council.switch_on(7);
        }
        [4, SPARE].into_iter().for_each(|server| council.switch_off(server));
        council.run_ms(30_000);
        assert_eq!(council.last_ticks(), [Some(last_tick(&news))], "restarted: {is_restarted}");
    }
}

/// Agency 1 lies, and has come by the key of server 4, which has left.
#[test]
fn a_leavers_key_is_no_way_to_bring_out_a_pause_whose_receipts_were_kept() {
    let mut council = Council::new();
    let news = council.with_receipts(council.agreed(Pause, 2_000_000), [4, 5, 7]);
    council.reseat(0);
    council.run_ms(1_000);
    council.switch_on(SPARE);
    council.run_ms(30_000);
    let stolen = with_pledge(&council, &news, (4, ABROAD)).pledges;
    bring_out_abroad(&mut council, &news, 5, [stolen, Pledges::none(ABROAD)]);
    assert!(council.last_ticks() == [None] && !council.node(6).has_open_pledge());
}

/// Agency 0 lies. After the second amendment its leaver's pledge is no stair, though the receipts still convince.
#[test]
fn a_step_that_was_bought_two_amendments_ago_does_not_halt_the_region() {
    let mut council = Council::new();
    let news = council.with_receipts(council.agreed(Pause, 2_000_000), [5, 6, 7]);
    council.run_ms(8_200);
    council.tell(4, 6, ABROAD, Message::Clock(with_pledge(&council, &news, (4, ABROAD))));
    change_two_seats_abroad(&mut council);
    council.switch_off(SPARE);
    run_informing(&mut council, 200, &[]);
    assert!(goes_on_without(&mut council, &[4]));
}

/// Seven members and two leavers pledge for steps that often tie.
#[test]
fn whatever_two_leavers_have_pledged_a_mate_can_add_a_stair_and_then_all_can_follow() {
    let Fixture { world, server_keys, .. } = &Council::bearing(2, |_| {}).fixture;
    let (roster, schedule) =
        (Vec::from_iter((0..7).map(ServerId)), Hash::of(Domain::SchedulePledge, &0));
    let former = Vec::from_iter((1..8).map(ServerId));
    let with = |pledges: &Pledges, server: ServerId, step| {
        let key = &server_keys[usize::from(server.0)];
        let one = Pledges::for_step(server, key, world, (schedule, ABROAD), step);
        let mut pledges = pledges.clone();
        pledges.gather(world, (schedule, &one), |_| true).unwrap();
        pledges
    };
    for dice in baton_protocol::testing::noise(9 * 2_000).chunks(9) {
        let mut pledges = Pledges::none(ABROAD);
        for (server, die) in (0..).map(ServerId).zip(dice) {
            let steps = [0, 2, 3, 4, 5, 7, 8, 9, u32::MAX];
            // Two liars among the members may hold every step. More would make the stairs endless.
            let steps = &steps[..steps.len() - usize::from((2..7).contains(&server.0))];
            if let Some(step) = steps.get(usize::from(*die) % 13) {
                pledges = with(&pledges, server, *step);
            }
        }
        let next = pledges.followed_step(world, &roster) + 1;
        assert!(pledges.allowed_step(world, &former) < next, "one seat frees nobody: {dice:?}");
        let can_pledge = |pledges: &Pledges, server| {
            Some(with(pledges, server, next)).filter(|it| it.allowed_step(world, &roster) >= next)
        };
        let led = Vec::from_iter(roster.iter().filter_map(|it| can_pledge(&pledges, *it)));
        assert!(led.len() > world.f(), "only liars might add a stair: {dice:?}");
        for pledges in led {
            assert!(roster.iter().all(|it| can_pledge(&pledges, *it).is_some()), "{dice:?}");
        }
    }
}

/// Agency 1 lies, and has come by the key of server 4, which has left.
#[test]
fn a_leavers_pledge_neither_stands_in_for_receipts_nor_completes_a_quorum() {
    let mut council = Council::new();
    council.reseat(0);
    council.run_ms(1_000);
    council.switch_on(SPARE);
    council.run_ms(10_000);
    let news = council.with_receipts(council.agreed(Pause, 2_000_000), [4, 5, 7]);
    let stolen = with_pledge(&council, &news, (4, ABROAD)).pledges;
    let mut news = with_pledge(&council, &news, (5, ABROAD));
    news.pledges.gather(&council.fixture.world, (news.holds, &stolen), |_| true).unwrap();
    run_informing(&mut council, 8_500, &[]);
    let bare = ClockNews { receipts: Receipts::default(), ..news.clone() };
    for (news, binds) in [(bare, false), (news, true)] {
        council.tell(5, 6, ABROAD, Message::Clock(news));
        run_informing(&mut council, 100, &[]);
        assert_eq!(council.node(6).has_open_pledge(), binds);
        assert_eq!(council.last_ticks(), [None]);
    }
}

/// Agency 0 lies. Servers 6 and 7 climb on its leaver's pledge, which the second amendment takes away.
#[test]
fn stairs_that_lose_a_leaver_to_a_second_amendment_do_not_halt_the_region() {
    for (climbs, unheard_ms) in (1..=4).flat_map(|it| [(it, 200), (it, 8_000)]) {
        let mut council = Council::new();
        let news = council.with_receipts(council.agreed(Pause, 2_000_000), [5, 6, 7]);
        let mut news = with_pledge(&council, &news, (4, ABROAD));
        council.run_ms(8_200);
        for (climb, server) in (1..=climbs).zip([6, 7, 6, 7]) {
            council.tell(4, server, ABROAD, Message::Clock(news.clone()));
            news.pledges = overhear(&mut council, if climb < climbs { 6_000 } else { 100 }, server);
        }
        change_two_seats_abroad(&mut council);
        council.switch_off(SPARE);
        run_informing(&mut council, unheard_ms, &[]);
        let goes_on = goes_on_without(&mut council, &[4]);
        let held = council.last_ticks();
        let is_settled = if goes_on { held.len() == 1 } else { held == [Some(last_tick(&news))] };
        assert!(is_settled, "{climbs} climbs, unheard for {unheard_ms} ms: {held:?}");
    }
}

/// Agency 1 lies. It draws server 6's pledge, and its server falls silent just before that seat is to pass. So the
/// change needs server 6's vote, and the others are ready to give theirs by the time they hear of the pledge.
#[test]
fn a_lone_pledge_does_not_keep_seats_from_changing_a_second_time() {
    let mut council = Council::new();
    let news = council.with_receipts(council.agreed(Pause, 6_000_000), [5, 4, 6]);
    council.reseat(0);
    council.switch_on(SPARE);
    council.run_ms(10_000);
    council.tell(5, 6, ABROAD, Message::Clock(news));
    council.switch_off(5);
    change_a_second_seat_abroad(&mut council);
    run_informing(&mut council, 10, &[]);
    assert!(council.node(6).has_open_pledge());
    run_informing(&mut council, 2_000, &[]);
    let goes_on = goes_on_without(&mut council, &[4]);
    let ReplicaStatus { edition, tick, .. } = council.replica(7, ABROAD);
    assert!(goes_on && edition == EditionId(2), "it stands at tick {tick}, in edition {edition}");
}
