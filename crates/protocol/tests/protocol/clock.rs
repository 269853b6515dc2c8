//! The clock's log: who signs a motion, who sits on the council, and the rules that make an entry.

use std::sync::Arc;

use baton_protocol::{
    ClockChange::{CatchUp, Pause, Resume, Start, Step},
    ScheduleError::*,
    testing::Fixture,
    *,
};
use proptest::prelude::*;

use crate::schedules::{DAWN, S, waiting};

/// A log whose council commits whatever it is given. Times are in seconds after dawn.
struct Log {
    fixture: Fixture,
    entry: ClockEntry,
}

impl Log {
    /// The world has run since dawn.
    fn running() -> Self {
        let fixture = waiting();
        let mut log = Self { entry: ClockEntry::clone(fixture.world.first_entry()), fixture };
        assert_eq!(log.decide(-1, Start(Speed::REAL), 0), None);
        log
    }

    fn add(&mut self, time_us: i64, frontier: Option<u32>, motion: Option<ClockMotion>) {
        let header = |tick| Header { last_tick: Tick(tick), ..Header::default() };
        let agenda = Agenda {
            time_us,
            next_edition: EditionId::FIRST,
            frontier: frontier
                .map(|it| Frontier::Committed(self.fixture.certify(header(it)).into())),
            overruns: self.fixture.overruns(RegionId(0), Tick::NEVER),
            motion: motion.map(|it| self.fixture.agree(it)),
            ..Agenda::default()
        };
        self.entry = self.entry.next(&self.fixture.world, &agenda);
    }

    fn renew(&mut self, s: i64, frontier: Option<u32>) {
        self.add(DAWN + s * S, frontier, None);
    }

    fn motion(&self, change: ClockChange, at_s: i64) -> ClockMotion {
        let (number, at_us) = (self.entry.motions + 1, DAWN + at_s * S);
        ClockMotion { number, change, at_us, follows_outage: self.stop().is_some() }
    }

    /// Returns the refusal.
    fn decide(&mut self, s: i64, change: ClockChange, at_s: i64) -> Option<ScheduleError> {
        self.add(DAWN + s * S, None, Some(self.motion(change, at_s)));
        self.entry.decision.unwrap().refusal
    }

    fn stop(&self) -> Option<u32> {
        self.entry.interrupted_at(&self.fixture.world).map(|tick| tick.0)
    }

    fn tick_at(&self, s: i64) -> u32 {
        self.entry.schedule.tick_at(DAWN + s * S).0
    }
}

#[test]
fn a_motion_needs_true_signatures_of_two_agencies_with_seats() {
    let Log { fixture, .. } = &Log::running();
    let world = &fixture.world;
    let good = SignedMotion::clone(&fixture.agree(ClockState::default().draft(world, Pause, DAWN)));
    let refusal = |spoil: &dyn Fn(&mut SignedMotion)| {
        let mut signed = good.clone();
        spoil(&mut signed);
        signed.check(world).unwrap_err()
    };
    assert_eq!(good.check(world), Ok(()));
    assert_eq!(refusal(&|it| it.signatures.0.truncate(1)), Unsigned { got: 1, needed: 2 });
    assert_eq!(refusal(&|it| it.signatures.0[1] = it.signatures.0[0]), BadSignature(AgencyId(0)));
    assert_eq!(refusal(&|it| it.signatures.0[1].1.0[0] ^= 1), BadSignature(AgencyId(1)));
    assert_eq!(refusal(&|it| it.motion.at_us += 1), BadSignature(AgencyId(0)));
    assert_eq!(refusal(&|it| it.motion.follows_outage = true), BadSignature(AgencyId(0)));
    assert_eq!(good.check(&Fixture::grid(1, 1, 1).world), Err(BadSignature(AgencyId(0))));

    let seatless = SecretKey::from_seed([7; 32]);
    let bytes = Hash::of(Domain::ScheduleSigned, &(world.id(), good.motion.hash()));
    assert_eq!(refusal(&|it| it.signatures.0[1] = (AgencyId(4), seatless.sign(&bytes.0))), NoSeat);
    assert_eq!(good.clone().sign(world, &fixture.server_keys[0]), Err(NoSeat));
}

#[test]
fn a_signer_is_told_why_a_motion_would_be_refused() {
    let log = Log::running();
    let certified = Some(log.fixture.certify_entry(log.entry.clone()));
    let (clock, pause) = (ClockState { certified, interrupted_at: None }, log.motion(Pause, 20));
    let refusal = |motion| clock.preview(&log.fixture.world, &motion, DAWN + 20 * S).err();
    let (asked, allowed) = (Speed::FASTEST, Speed::times(5.0).unwrap());
    assert_eq!(refusal(pause), None);
    assert_eq!(refusal(ClockMotion { number: 1, ..pause }), Some(Stale));
    assert_eq!(refusal(ClockMotion { number: 3, ..pause }), Some(Premature));
    assert_eq!(refusal(log.motion(Pause, 19)), Some(RewritesPast));
    assert_eq!(refusal(ClockMotion { follows_outage: true, ..pause }), Some(NotInterrupted));
    assert_eq!(
        refusal(log.motion(ClockChange::Speed(asked), 20)),
        Some(TooFast { asked, allowed })
    );
}

#[test]
fn a_refusal_uses_up_its_number_and_changes_nothing_else() {
    let mut log = Log::running();
    let (before, kept) = (log.entry.clone(), log.motion(Pause, 60));
    assert_eq!(log.decide(20, Pause, 9), Some(RewritesPast));
    log.add(DAWN + 21 * S, None, Some(kept));
    let ClockEntry { schedule, signers, level_max, motions, .. } = log.entry;
    assert_eq!((schedule, signers, level_max), (before.schedule, before.signers, before.level_max));
    assert_eq!(motions, 2);
}

/// A full schedule would forget a span that is still to be played, and the world would leap over it.
#[test]
fn plans_cannot_fill_the_schedule() {
    let mut log = Log::running();
    log.decide(1, Pause, 100);
    let refusal = (0..SPANS_MAX as i64).find_map(|n| log.decide(1, Step(1), 200 + n));
    assert_eq!((refusal, log.entry.schedule.base()), (Some(TooManyPlans), Tick(0)));
}

#[test]
fn a_lease_is_renewed_unless_the_world_has_been_out_and_is_never_taken_back() {
    let mut log = Log::running();
    log.renew(60, Some(1_200));
    assert_eq!((log.entry.reached, log.entry.leased), (Tick(1_200), Tick(20 * 680)));
    log.renew(59, None);
    assert_eq!(log.entry.leased, Tick(20 * 680));
    log.renew(200, Some(1_300));
    assert_eq!((log.stop(), log.entry.leased), (Some(1_300), Tick(20 * 680)));
    // A region has played on under its lease.
    log.renew(201, Some(4_000));
    assert_eq!((log.stop(), log.entry.leased), (None, Tick(20 * 821)));
}

#[test]
fn a_frontier_counts_only_its_own_tick_as_reached() {
    let mut log = Log::running();
    log.renew(10, Some(5));
    log.renew(20, Some(6));
    for (s, frontier) in [(30, None), (40, Some(5)), (50, Some(6)), (60, Some(6))] {
        log.renew(s, frontier);
        assert_eq!((log.entry.reached, log.entry.leased.0), (Tick(6), 20 * (620 + s as u32)));
    }
    log.renew(61, Some(7));
    assert_eq!(log.stop(), Some(7));
}

#[test]
fn an_outages_time_is_given_up_only_if_the_signers_and_the_council_both_see_it() {
    for (signers_see, council_sees) in [(true, true), (true, false), (false, true)] {
        let mut log = Log::running();
        let pause = ClockMotion { follows_outage: signers_see, ..log.motion(Pause, 500) };
        log.add(DAWN + 100 * S, (!council_sees).then_some(2_000), Some(pause));
        let last = if signers_see && council_sees { 0 } else { 10_000 };
        assert_eq!(log.entry.schedule.last_tick(), Some(Tick(last)));
    }
}

#[test]
fn a_catch_up_ends_an_interruption_at_its_time() {
    let mut log = Log::running();
    log.renew(100, None);
    assert_eq!(log.decide(101, CatchUp, 200), None);
    log.renew(199, None);
    assert_eq!(log.stop(), Some(0));
    log.renew(200, None);
    assert_eq!((log.stop(), log.entry.reached), (None, Tick(4_000)));
}

#[test]
fn a_change_in_the_first_entry_after_a_catch_up_does_not_call_it_off() {
    let mut log = Log::running();
    log.renew(100, None);
    log.decide(101, CatchUp, 200);
    assert_eq!(log.decide(201, Pause, 300), None);
    assert_eq!((log.stop(), log.entry.reached, log.tick_at(400)), (None, Tick(4_000), 6_000));
}

#[test]
fn the_clock_leaps_as_far_as_a_lease_allowed_and_keeps_its_plans() {
    let mut log = Log::running();
    let leased = log.entry.leased.0;
    log.decide(1, Pause, 10);
    log.decide(2, Resume(Speed::times(2.0)), 1_000);
    log.renew(50, Some(leased + 1));
    assert_eq!(log.tick_at(60), 200);
    log.renew(60, Some(leased));
    assert_eq!([59, 60, 1_000, 1_001].map(|s| log.tick_at(s)), [200, leased, leased, leased + 40]);
    let resumes_us = Some(DAWN + 1_000 * S);
    assert_eq!(
        [59, 61].map(|s| log.entry.schedule.phase_at(DAWN + s * S)),
        [Phase::Paused { resumes_us }; 2]
    );
}

#[test]
fn a_running_clock_goes_on_from_its_leap_and_a_planned_pause_stays_at_its_tick() {
    let mut log = Log::running();
    log.decide(1, Pause, 100);
    log.renew(10, Some(240));
    assert_eq!(log.tick_at(10), 200, "a block is agreed on a little early");
    log.renew(10, Some(1_000));
    assert_eq!([10, 11, 60, 200].map(|s| log.tick_at(s)), [1_000, 1_020, 2_000, 2_000]);
    assert_eq!(log.entry.schedule.phase_at(DAWN + 10 * S), Phase::Running { speed: Speed::REAL });
}

#[test]
fn a_leap_is_not_made_again_when_the_time_is_set_back_to_before_it() {
    let mut log = Log::running();
    log.decide(1, Pause, 100);
    log.renew(10, Some(1_000));
    log.renew(5, Some(1_000));
    assert_eq!([5, 10, 11].map(|s| log.tick_at(s)), [100, 1_000, 1_020]);
}

proptest! {
    #[test]
    fn no_entry_retimes_a_tick_that_was_due_and_a_frontier_that_counts_is_soon_due(
        steps in prop::collection::vec((0..8usize, 0.1..5.0f64, 1..3 * S, 0..20i64, 0..2_000u32), 1..25)
    ) {
        let (mut log, mut now_us) = (Log::running(), DAWN);
        for (kind, speed, gap_us, lead_s, ahead) in steps {
            now_us += gap_us;
            let speed = Speed::times(speed);
            let changes = [Pause, Resume(None), Resume(speed), Step(30), ClockChange::Speed(speed.unwrap())];
            let motion = changes.get(kind).map(|it| log.motion(*it, (now_us - DAWN) / S + lead_s));
            let (held, played) = (log.entry.clone(), log.entry.schedule.tick_at(now_us));
            let frontier = motion.is_none().then_some(played.plus(ahead));
            log.add(now_us, frontier.map(|it| it.0), motion);
            let next = &log.entry.schedule;
            prop_assert_eq!(next.check(&log.fixture.world), Ok(()));
            prop_assert!((1..=played.0).all(|tick| next.due(Tick(tick)) == held.schedule.due(Tick(tick))));
            let counted = frontier.filter(|it| held.allows(*it, Tick::NEVER, now_us));
            prop_assert!(counted <= Some(next.tick_at(now_us + 2 * S)));
            prop_assert!(log.entry.leased.max(log.entry.level_max) >= held.leased.max(held.level_max));
        }
    }
}

/// So many agencies, with a row of regions that each have servers of their own, and take the agencies in turn.
fn council_of(agencies: u16, f: u8, regions: u16) -> Council {
    let (size, key) = (3 * u16::from(f) + 1, |n: u16| {
        SecretKey::from_seed(Hash::of(Domain::World, &n).0).public()
    });
    let fixture = Fixture::with(
        regions,
        1,
        f,
        |_, _| Vec::new(),
        |charter| {
            let agency = |n| Agency { name: format!("a{n}"), key: key(n), quotas: Quotas::LIFTED };
            let server = |n| Server {
                agency: AgencyId(n % agencies),
                key: key(1_000 + n),
                address: String::new(),
            };
            charter.agencies = (0..agencies).map(agency).collect();
            charter.servers = (0..size * regions).map(server).collect();
            for (region, n) in charter.regions.iter_mut().zip(0..) {
                region.servers = (size * n..size * (n + 1)).map(ServerId).collect();
            }
        },
    );
    fixture.world.edition().council().clone()
}

#[test]
fn the_council_bears_f_faults_in_each_of_its_groups_and_two_quorums_share_an_honest_seat() {
    for (f, agencies) in
        [1, 2].into_iter().flat_map(|f| (3 * u16::from(f) + 1..45).map(move |it| (f, it)))
    {
        let council = council_of(agencies, f, 45);
        let (seats, faults, quorum) = (council.servers().len(), council.faults(), council.quorum());
        let groups = council.servers().iter().map(|it| it.0 / (3 * u16::from(f) + 1));
        let groups = std::collections::BTreeSet::from_iter(groups).len();
        assert!(faults >= usize::from(f) * groups && seats <= COUNCIL_SEATS_MAX, "{agencies}");
        assert!(2 * quorum > seats + faults && quorum + faults <= seats, "{agencies}");
        // An unlock is just enough to rule out a certificate, and it and each quorum have one of the witnesses.
        let unlock = council.count_unlocked([]).needed();
        assert_eq!(seats - unlock + faults, quorum - 1, "{agencies}");
        assert!(unlock <= quorum && unlock + council.witnesses() > seats, "{agencies}");
    }
    let seats =
        [4, 5, 6, 7, 8, 9, 10, 12].map(|agencies| council_of(agencies, 1, 30).servers().len());
    assert_eq!(seats, [4, 4, 4, 7, 8, 8, 10, 12]);
}

#[test]
fn the_councils_groups_are_far_apart() {
    let regions = council_of(12, 1, 30).servers().iter().map(|it| it.0 / 4).collect::<Vec<_>>();
    assert_eq!(regions, [[0; 4], [13; 4], [29; 4]].concat());
}

#[test]
fn the_lease_is_part_of_a_new_worlds_id_and_no_setting_of_an_older_one() {
    let with = |format, lease_s| {
        let mut charter = Charter { format, ..Fixture::grid(1, 1, 1).world.to_charter() };
        charter.limits.lease_s = lease_s;
        World::new(charter).map(Arc::new)
    };
    assert_ne!(with(FORMAT, 600).unwrap().id(), with(FORMAT, 601).unwrap().id());
    assert_eq!(with(FORMAT, 4).unwrap_err().key, "limits.lease_s");
    assert_eq!(with(format8::FORMAT, 601).unwrap_err().key, "limits.lease_s");
    let older = with(format8::FORMAT, 600).unwrap();
    assert_eq!(older.first_entry().leased, Tick(0), "it plays nothing until it is founded");
}

#[test]
fn a_speed_that_fell_in_an_outage_outlasts_a_pause() {
    let (mut log, speed) = (Log::running(), Speed::times(2.0).unwrap());
    log.renew(10, Some(200));
    log.decide(11, ClockChange::Speed(speed), 50);
    log.renew(100, None);
    assert_eq!([log.decide(101, Pause, 103), log.decide(110, Resume(None), 112)], [None; 2]);
    assert_eq!(log.tick_at(113), 240);
}

#[test]
fn plans_that_have_been_carried_out_leave_room_for_more() {
    let mut log = Log::running();
    for s in 1..SPANS_MAX as i64 + 9 {
        log.renew(s, Some(log.tick_at(s)));
        assert_eq!(log.decide(s, ClockChange::Speed(Speed::REAL), s), None);
    }
}

#[test]
fn a_speed_that_fell_in_a_pause_is_shown_and_outlasts_a_leap() {
    let (mut log, speed) = (Log::running(), Speed::times(2.0).unwrap());
    log.decide(1, ClockChange::Speed(speed), 20);
    log.decide(2, Pause, 10);
    log.renew(30, Some(600));
    assert_eq!(log.entry.schedule.next_speed(DAWN + 31 * S), speed);
    log.decide(38, Resume(None), 40);
    assert_eq!(log.tick_at(41), 640);
}

#[test]
fn a_resume_that_is_called_off_does_not_leave_its_speed_to_a_pause_that_has_leapt() {
    let [slow, fast] = [2.0, 5.0].map(|it| Speed::times(it).unwrap());
    for change in [Step(20), Resume(None), Pause] {
        let mut log = Log::running();
        log.decide(1, ClockChange::Speed(slow), 2);
        log.decide(8, Pause, 10);
        log.renew(15, Some(log.tick_at(10) + 100));
        assert_eq!(log.decide(16, Resume(Some(fast)), 3_600), None);
        assert_eq!(log.decide(18, change, 20), None);
        assert_eq!(log.entry.schedule.next_speed(DAWN + 20 * S), slow, "{change:?}");
        log.decide(28, Resume(None), 30);
        assert_eq!(log.tick_at(32) - log.tick_at(31), 40, "{change:?}");
    }
}

#[test]
fn a_planned_speed_keeps_its_time_when_a_running_clock_leaps() {
    let mut log = Log::running();
    log.decide(1, ClockChange::Speed(Speed::times(2.0).unwrap()), 50);
    log.renew(10, Some(500));
    assert_eq!(log.entry.schedule.next_speed(DAWN + 45 * S), Speed::REAL);
    assert_eq!(log.entry.schedule.planned_speeds(DAWN + 10 * S).count(), 1);
}

proptest! {
    #[test]
    fn a_leap_keeps_the_past_each_pause_at_its_tick_and_each_speed_at_its_time(
        plans in prop::collection::vec((0..7u32, 3..60i64), 0..8),
        lead in 41..900u32,
    ) {
        let mut log = Log::running();
        for (kind, at_s) in plans {
            let speed = Speed::times(f64::from(kind + 1)).unwrap();
            let others = [Pause, Resume(None), Resume(Some(speed)), Step(30)];
            log.decide(1, *others.get(kind as usize).unwrap_or(&ClockChange::Speed(speed)), at_s);
        }
        let (old, present) = (log.entry.schedule.clone(), Tick(log.tick_at(10)));
        let tick = Tick(log.tick_at(12) + lead);
        log.entry.level_max = tick;
        log.renew(10, Some(tick.0));
        let new = &log.entry.schedule;
        prop_assert_eq!(new.check(&log.fixture.world), Ok(()));
        prop_assert_eq!((new.due(present), log.tick_at(10)), (old.due(present), tick.0));
        prop_assert_eq!(new.last_tick(), old.last_tick().map(|last| last.max(tick)));
        prop_assert!(old.next_pause(tick).is_none_or(|it| new.next_pause(it.minus(1)) == Some(it)));
        for unix_us in (10..70).map(|s| DAWN + s * S + S / 2) {
            let phase = new.phase_at(unix_us);
            prop_assert!(!phase.is_running() || phase == old.phase_at(unix_us), "{old:?} {new:?}");
        }
    }
}

#[test]
fn a_change_calls_off_a_plan_for_the_very_same_time() {
    let [slow, fast] = [2.0, 5.0].map(|it| Speed::times(it).unwrap());
    let mut log = Log::running();
    log.decide(1, ClockChange::Speed(fast), 10);
    log.decide(2, ClockChange::Speed(slow), 10);
    assert_eq!(Vec::from_iter(log.entry.schedule.planned_speeds(DAWN).map(|it| it.speed)), [slow]);
    for (change, at_s) in [(Pause, 20), (Resume(Some(fast)), 30), (Pause, 30), (Resume(None), 40)] {
        assert_eq!(log.decide(3, change, at_s), None);
    }
    assert_eq!(log.entry.schedule.speed_at(Tick::NEVER), slow);
}

#[test]
fn a_resumes_speed_is_said_to_be_called_off_if_it_is_dropped_and_not_if_it_stays() {
    let [slow, fast] = [0.1, 5.0].map(|it| Speed::times(it).unwrap());
    let at_us = DAWN + 100 * S;
    // At 0.1x the first tick takes half a second, so the last pause cuts the whole span off.
    for (named, change, change_us, is_played) in [
        (Speed::REAL, Resume(Some(fast)), DAWN + 20 * S, false),
        (slow, Pause, at_us - S / 4, false),
        (slow, Pause, at_us + S / 4, true),
    ] {
        let mut log = Log::running();
        log.decide(1, Pause, 10);
        log.decide(11, Resume(Some(named)), 100);
        let before = &log.entry.schedule;
        let after = before.changed(change, change_us).unwrap();
        assert_eq!(after.next_speed(at_us + S) == named, is_played, "{change:?}");
        let unplayed = (!is_played).then_some(SpeedChange { from_us: at_us, speed: named });
        let said = before.speeds_called_off_by(&after, DAWN + 12 * S);
        assert_eq!(said, Vec::from_iter(unplayed), "{change:?}");
    }
}

/// A later change could otherwise leave the world at another speed, with no word of the plan.
#[test]
fn a_planned_speed_is_said_to_be_called_off_though_the_world_takes_it_at_once() {
    let (mut log, speed) = (Log::running(), Speed::times(5.0).unwrap());
    log.decide(1, ClockChange::Speed(speed), 100);
    let before = &log.entry.schedule;
    let after = before.changed(ClockChange::Speed(speed), DAWN + 20 * S).unwrap();
    let planned = SpeedChange { from_us: DAWN + 100 * S, speed };
    assert_eq!(before.speeds_called_off_by(&after, DAWN + 12 * S), [planned]);
}

#[test]
fn an_entry_with_an_empty_annex_has_the_bytes_of_format_10_and_no_others() {
    let it = ClockEntry { rejoins: vec![(ServerId(3), Hash([7; 32]))], ..Log::running().entry };
    let head = encode(&(
        (it.edition, it.next_edition, it.height, it.time_us, &it.schedule, &it.signers),
        (it.catch_up_us, it.furthest, it.reached, it.leased, it.level_max, it.lease),
        (it.motions, it.decision, it.enacted, &it.act),
    ));
    let stored = [head.clone(), encode(&it.rejoins)].concat();
    assert_eq!(encode(&it), stored);
    assert_eq!(decode::<ClockEntry>(&stored).unwrap(), it);

    let marked = [head, encode(&(u32::MAX, Annex::default(), &it.rejoins))].concat();
    assert!(decode::<ClockEntry>(&marked).is_err());
}
