//! One order for every change of the clock: what is carried lasts, and what is refused or kept back
//! never takes effect.

use std::{sync::Arc, time::Duration};

use baton_group::CouncilMessage;
use baton_protocol::{ClockChange::*, testing::Fixture};
use baton_server::testing::{self, MemoryDisk, Sent};

use crate::{cluster::*, crews::*};

const LIAR: u16 = 1;

fn refusal(crews: &Crews, signed: &SignedMotion) -> Option<ScheduleError> {
    let decision = crews.entry(0).decision.expect("a motion has been decided");
    assert_eq!(decision.motion, signed.motion.hash());
    decision.refusal
}

/// Every server is asked by a client, and every seat by the liar.
fn bring_out(crews: &mut Crews, signed: &Arc<SignedMotion>) {
    crews.submit(&Request::Motion(signed.clone()));
    [0, 2, 3].into_iter().for_each(|seat| crews.offer(LIAR, seat, signed));
    crews.run_ms(3_000);
}

#[test]
fn a_motion_that_lacks_a_signature_or_skips_a_number_is_not_even_decided() {
    let mut crews = Crews::new();
    let good = crews.agreed(Pause, 60_000_000);
    let mut unsigned = SignedMotion::clone(&good);
    unsigned.signatures.0.pop();
    let skipping = crews.fixture.agree(ClockMotion { number: 2, ..good.motion });
    for signed in [unsigned.into(), skipping] {
        bring_out(&mut crews, &signed);
        assert_eq!((crews.entry(0).motions, crews.last_ticks()), (0, vec![None]));
    }
    bring_out(&mut crews, &good);
    assert_eq!(refusal(&crews, &good), None);
}

#[test]
fn a_motion_that_is_refused_never_takes_effect_though_it_comes_to_fit() {
    let mut crews = Crews::new();
    let resume = crews.agreed(Resume(None), 60_000_000);
    bring_out(&mut crews, &resume);
    assert_eq!(refusal(&crews, &resume), Some(ScheduleError::Running));
    assert_eq!(crews.node(0).schedule(), crews.fixture.world.first_schedule());
    crews.change(Pause);
    crews.run_ms(1_000);
    let paused = crews.ticks();
    bring_out(&mut crews, &resume);
    crews.run_ms(70_000);
    assert_eq!(crews.ticks(), paused);
}

#[test]
fn a_pause_that_comes_late_is_refused_or_stops_every_region_at_a_tick_that_was_still_to_come() {
    for (late_ms, is_taken) in
        [(0, true), (1_000, true), (9_900, true), (10_100, false), (300_000, false)]
    {
        let mut crews = Crews::new();
        let withheld = crews.agreed(Pause, 0);
        crews.run_ms(late_ms);
        let played = crews.ticks()[0];
        bring_out(&mut crews, &withheld);
        crews.assert_level();
        assert_eq!(refusal(&crews, &withheld), (!is_taken).then_some(ScheduleError::RewritesPast));
        let last = crews.last_ticks()[0];
        assert_eq!(last.is_some_and(|it| (played..played + 5).contains(&it)), is_taken, "{last:?}");
    }
}

#[test]
fn rivals_of_one_number_end_with_the_same_one_everywhere() {
    let mut crews = Crews::new();
    let rivals = [1_000_000, 2_000_000].map(|in_us| crews.agreed(Pause, in_us));
    for (seat, rival) in [0, 3].into_iter().zip(&rivals) {
        crews.offer(LIAR, seat, rival);
    }
    crews.run_ms(3_000);
    let (held, decided) = (crews.last_ticks(), crews.entry(0).decision.unwrap().motion);
    let winner = rivals.iter().find(|it| it.motion.hash() == decided).unwrap();
    assert_eq!(held, [Some(crews.fixture.world.first_schedule().tick_at(winner.motion.at_us).0)]);
    rivals.iter().for_each(|rival| bring_out(&mut crews, rival));
    assert_eq!((crews.last_ticks(), crews.entry(0).motions), (held, 1));
}

#[test]
fn an_abandoned_motion_cannot_undo_a_later_change() {
    for change in [CatchUp, Resume(None), Speed(baton_protocol::Speed::FASTEST)] {
        let mut crews = Crews::new();
        let abandoned = crews.agreed(change, 60_000_000);
        crews.change(Pause);
        crews.run_ms(1_000);
        let paused = crews.ticks();
        bring_out(&mut crews, &abandoned);
        crews.run_ms(70_000);
        assert_eq!((crews.ticks(), crews.entry(0).motions), (paused, 1));
    }
}

/// A server or a group that was off cannot tell how much time has gone by in the world.
#[test]
fn servers_that_were_off_are_no_way_to_bring_out_a_pause_that_was_signed_long_ago() {
    for off in [3..4, 4..8, 0..4] {
        let mut crews = Crews::new();
        let withheld = crews.agreed(Pause, 2_000_000);
        crews.switch_off_for(100_000, off.clone());
        crews.submit(&Request::Motion(withheld.clone()));
        crews.run_split(2_000, off);
        bring_out(&mut crews, &withheld);
        crews.run_ms(10_000);
        crews.assert_level();
        assert_eq!(crews.last_ticks(), [None]);
    }
}

/// Two seats have it in time, and vote for it while they are cut off. The liar keeps their votes.
#[test]
fn a_pause_that_two_seats_took_while_they_were_cut_off_cannot_be_brought_out_later() {
    let (mut crews, mut kept) = (Crews::new(), Vec::new());
    let withheld = crews.agreed(Pause, 2_000_000);
    [2, 3].into_iter().for_each(|seat| crews.offer(LIAR, seat, &withheld));
    crews.run_screening(15_000, |from, to, message| {
        let is_council = matches!(message, Message::Council(_));
        kept.extend((is_council && from > LIAR && to == LIAR).then(|| (from, message.clone())));
        !is_council || (from > LIAR && to > LIAR)
    });
    assert!(kept.iter().any(|it| matches!(it.1, Message::Council(CouncilMessage::Vote(..)))));
    crews.run_ms(60_000);
    for (from, message) in kept {
        (0..4).for_each(|to| {
            [from, LIAR].iter().for_each(|from| crews.tell(*from, to, HOME, message.clone()))
        });
    }
    bring_out(&mut crews, &withheld);
    crews.assert_level();
    assert_eq!(crews.last_ticks(), [None]);
}

/// The council locks a pause, and nobody hears its precommits. The regions play on for five minutes.
#[test]
fn a_pause_that_is_committed_long_after_its_time_gives_up_no_tick_and_leaves_the_world_level() {
    let mut crews = Crews::new();
    crews.change(Pause);
    crews.run_screening(300_000, |_, _, message| {
        !matches!(message, Message::Council(CouncilMessage::Vote(it, _)) if it.vote.kind == VoteKind::Precommit)
    });
    let played = crews.ticks()[0];
    crews.run_ms(5_000);
    crews.assert_level();
    let last = crews.last_ticks()[0].expect("it is paused");
    assert!((played..played + 20).contains(&last), "paused at {last}, having played {played}");
    for (change, number) in [(Resume(None), 2), (Pause, 3)] {
        crews.change(change);
        crews.run_ms(1_000);
        crews.assert_level();
        assert_eq!(crews.node(0).schedule().number(), number);
    }
}

/// The power fails as soon as any one server could tell a client, and that server never returns.
#[test]
fn a_resume_that_any_server_has_seen_carried_survives_a_power_cut_and_the_loss_of_that_server() {
    for first in 0..4 {
        let mut crews = Crews::new();
        crews.testnet.one_way = Duration::from_millis(15);
        crews.change(Pause);
        crews.run_ms(1_000);
        crews.submit(&Request::Motion(crews.agreed(Resume(None), 2_000_000)));
        while crews.entry(first).motions < 2 {
            crews.run_screening(1, |_, to, message| match message {
                Message::Council(CouncilMessage::Vote(it, _)) => {
                    to == first || it.vote.kind != VoteKind::Precommit
                }
                _ => true,
            });
        }
        assert_eq!((0..8).filter(|it| crews.entry(*it).motions == 2).count(), 1);
        (0..8).for_each(|server| crews.switch_off(server));
        crews.run_ms(120_000);
        (0..8).filter(|it| *it != first).for_each(|server| crews.switch_on(server));
        crews.run_ms(30_000);
        assert_eq!(crews.last_ticks(), [None]);
    }
}

/// The speed is changed twice while the east is off. It returns alone, and is asked to pause.
#[test]
fn a_group_that_has_missed_changes_confirms_no_pause_that_those_could_erase() {
    let mut crews = Crews::new();
    (4..8).for_each(|server| crews.switch_off(server));
    for times in [2.0, 1.0] {
        crews.change(Speed(baton_protocol::Speed::times(times).unwrap()));
        crews.run_ms(1_000);
    }
    (0..4).for_each(|server| crews.switch_off(server));
    (4..8).for_each(|server| crews.switch_on(server));
    let pause =
        crews.node(4).clock().draft(&crews.fixture.world, Pause, crews.unix_us() + 2_000_000);
    crews.submit(&Request::Motion(crews.fixture.agree(pause)));
    crews.run_ms(5_000);
    assert!((4..8).all(|server| crews.entry(server).motions == 0));
    (0..4).for_each(|server| crews.switch_on(server));
    crews.run_ms(5_000);
    crews.change(Pause);
    crews.run_ms(1_000);
    let paused = crews.ticks();
    crews.switch_off_for(5_000, 0..8);
    crews.run_ms(5_000);
    assert_eq!((crews.last_ticks(), crews.ticks()), (vec![Some(paused[0])], paused));
}

/// Every server that is left is needed, and the director reaches only one of them.
#[test]
fn with_f_servers_dead_in_every_group_distant_ones_take_each_change_at_the_highest_speed() {
    for (f, one_way_ms) in [(1, 30), (1, 200), (2, 100)] {
        let mut crews = Crews::bearing(f, |charter| charter.limits.speed_max = 10);
        let (f, size) = (u16::from(f), 3 * u16::from(f) + 1);
        (1..=f).flat_map(|it| [it, size + it]).for_each(|server| crews.switch_off(server));
        crews.testnet.one_way = Duration::from_millis(one_way_ms);
        let changes =
            [Speed(baton_protocol::Speed::FASTEST), Pause, Step(300), Resume(None), Pause];
        for (change, number) in changes.into_iter().zip(1..) {
            let frame = encode(&Request::Motion(crews.agreed(change, 2_000_000)));
            crews.testnet.deliver(ServerId(0), LinkEvent::Frame(CLIENT, frame.into()));
            crews.run_ms(4_000);
            for node in (0..2 * size).filter(|it| crews.is_on(*it)).map(|it| crews.node(it)) {
                assert_eq!(node.schedule().number(), number, "{change:?}, {f}, {one_way_ms} ms");
            }
        }
    }
}

/// How long this thread has run. Unlike the time on the wall, it leaves out waiting for a core.
#[cfg(target_os = "linux")]
fn time_on_core() -> Duration {
    let counts = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(counts.split(' ').next().unwrap().parse().unwrap())
}

/// The server has one of 4,096 regions, which are spread over 800 servers.
#[cfg(target_os = "linux")]
#[test]
fn motions_without_signatures_cost_no_more_than_their_senders_share() {
    let fixture = Fixture::with(
        64,
        64,
        1,
        |_, _| Vec::new(),
        |charter| {
            for n in 4..800u16 {
                let mut seed = [200; 32];
                seed[..2].copy_from_slice(&n.to_le_bytes());
                let (key, address) =
                    (SecretKey::from_seed(seed).public(), format!("127.0.0.1:{n}"));
                charter.servers.push(Server { agency: AgencyId(n % 4), key, address });
            }
            for (n, region) in (0..).zip(&mut charter.regions).skip(1) {
                let (x, y) = (n % 64 / 4, n / 64 / 4);
                let first = 4 * (1 + (16 * y + x) % 199);
                region.servers = (first..first + 4).map(ServerId).collect();
            }
        },
    );
    let disk = Arc::new(MemoryDisk::default());
    testing::init_disk(&fixture, ME, disk.clone());
    let mut node = testing::start(&fixture, ME, disk, Moment(0)).unwrap();
    let at_us = testing::at(&fixture.world, Moment(0)).unix_us + 3_600_000_000;
    let pause = ClockState::default().draft(&fixture.world, Pause, at_us);
    let frame = encode(&Request::Motion(SignedMotion::unsigned(pause).into()));

    // One second, in which an agency's requests may take 40 ms, and 4 ms that it has saved.
    let (mut sent, began) = (Sent::default(), time_on_core());
    for ms in 0..1_000 {
        let now = testing::at(&fixture.world, Moment(ms * 1_000));
        (0..8).for_each(|_| {
            node.handle(now, LinkEvent::Frame(CLIENT, frame.clone().into()), &mut sent)
        });
        node.step(now, &mut sent).unwrap();
    }
    let took = time_on_core() - began;
    assert!(!began.is_zero(), "this kernel keeps no count");
    assert!(took < Duration::from_millis(200), "they took {took:?}");
}
