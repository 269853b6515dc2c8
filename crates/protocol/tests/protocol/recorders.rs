//! Naming and dropping recorders, their receipts, and the lease that they bound.

use std::sync::Arc;

use baton_protocol::{testing::Fixture, *};

mod seeded;

const WEST: RegionId = RegionId(0);
const EAST: RegionId = RegionId(1);
const HOUR: u32 = 72_000;

/// A council of a running world, which takes in whatever it is given.
struct Log {
    fixture: Fixture,
    entry: ClockEntry,
}

impl Log {
    fn new() -> Self {
        let fixture = Fixture::grid(2, 1, 1);
        Self { entry: ClockEntry::clone(fixture.world.first_entry()), fixture }
    }

    /// Makes an entry at the time at which this tick is due, and has been played if it was leased.
    fn enter(&mut self, tick: u32, filings: Vec<Arc<SignedFiling>>) {
        self.enter_agenda(tick, Agenda { filings, ..Agenda::default() });
    }

    fn header(&self, region: RegionId, tick: Tick) -> Frontier {
        let header = Header { region, last_tick: tick.min(self.entry.leased), ..Header::default() };
        Frontier::Committed(self.fixture.certify(header).into())
    }

    fn enter_agenda(&mut self, tick: u32, agenda: Agenda) {
        let frontier = Some(self.header(WEST, Tick(tick)));
        let (time_us, next_edition) =
            (self.entry.schedule.due_us(Tick(tick)), self.entry.next_edition);
        let agenda = Agenda { time_us, next_edition, frontier, ..agenda };
        self.entry = self.entry.next(&self.fixture.world, &agenda);
    }

    fn file(&mut self, filing: Filing, signers: &[u16]) {
        self.enter(self.entry.reached.0, vec![self.fixture.filed(filing, signers)]);
    }

    fn terms(&self, agency: u16, regions: &[RegionId]) -> RecorderTerms {
        RecorderTerms { asked_at: self.entry.height, ..Fixture::recorder(agency, regions, 3_600) }
    }

    fn name(&mut self, agency: u16, regions: &[RegionId]) -> RecorderTerms {
        let terms = self.terms(agency, regions);
        self.file(Filing::Name(terms.clone()), &[0, 1, 2, 3]);
        terms
    }

    /// The world plays on to this tick if it may, and these recorders keep up.
    fn play(&mut self, until: u32, keeping_up: &[&RecorderTerms]) {
        for tick in (self.entry.reached.0..=until).step_by(1_000) {
            let receipts = keeping_up.iter().map(|it| self.fixture.receipt(it, Tick(tick)));
            self.enter(tick, receipts.collect());
        }
    }

    /// An entry for this tick, in which a recorder calls the east halted at `has`. The proposer may bring a
    /// header of the east.
    fn excuse(&mut self, tick: u32, terms: &RecorderTerms, has: u32, played: Option<u32>) {
        let progress = RecorderProgress { tick: Tick(tick), halted: [(EAST, Tick(has))].into() };
        let receipt = self.fixture.filed(Filing::Receipt(terms.id(), progress), &[terms.agency.0]);
        let unrecorded = played.map(|it| self.header(EAST, Tick(it)));
        self.enter_agenda(tick, Agenda { filings: vec![receipt], unrecorded, ..Agenda::default() });
    }

    fn named(&self) -> usize {
        self.entry.annex.recorders.named().count()
    }

    fn kept_after(&self, region: RegionId) -> Option<u32> {
        let Self { fixture, entry } = self;
        Some(
            entry.annex.recorders.kept_after(entry.holds(&fixture.world), region, entry.reached)?.0,
        )
    }

    fn held_at(&self) -> Option<u32> {
        self.entry.held_at(&self.fixture.world).map(|it| it.0)
    }
}

#[test]
fn a_recorder_is_named_by_over_two_thirds_and_only_at_its_own_agencys_request() {
    let mut log = Log::new();
    let name = Filing::Name(log.terms(0, &[WEST]));
    log.file(name.clone(), &[1, 2, 3]);
    assert!(log.entry.annex.recorders.listed().is_empty());
    for (signer, named) in [(0, 0), (1, 0), (1, 0), (2, 1)] {
        log.file(name.clone(), &[signer]);
        assert_eq!(log.named(), named);
    }
    assert_eq!([WEST, EAST].map(|it| log.kept_after(it)), [Some(0), None]);
    assert_eq!(decode::<ClockEntry>(&encode(&log.entry)).unwrap(), log.entry);
}

#[test]
fn one_that_waits_for_consent_keeps_nothing_holds_nothing_and_cannot_fill_the_entry() {
    let mut log = Log::new();
    for n in 0..2 * UNNAMED_RECORDERS_MAX {
        log.file(
            Filing::Name(RecorderTerms { name: n.to_string(), ..log.terms(0, &[WEST]) }),
            &[0],
        );
    }
    assert_eq!(log.entry.annex.recorders.listed().len(), UNNAMED_RECORDERS_MAX);
    log.play(2 * HOUR, &[]);
    assert_eq!((log.entry.reached.0, log.kept_after(WEST)), (2 * HOUR, None));
}

#[test]
fn the_lease_ends_an_hour_beyond_a_stopped_recorder_and_operators_are_warned_long_before() {
    let mut log = Log::new();
    let terms = log.name(0, &[WEST, EAST]);
    log.play(5_000, &[&terms]);
    log.play(5_000 + HOUR / 4, &[]);
    assert_eq!(log.held_at(), None);
    log.play(6_000 + HOUR / 4, &[]);
    assert_eq!(log.held_at(), Some(5_000 + HOUR));
    log.play(3 * HOUR, &[]);
    assert_eq!((log.entry.leased.0, log.kept_after(WEST)), (5_000 + HOUR, Some(5_000)));
}

#[test]
fn each_region_needs_one_recorder_that_keeps_up_and_a_slower_one_is_kept_for_within_its_hold() {
    let mut log = Log::new();
    let [_dead, west, east] =
        [(0, &[WEST, EAST][..]), (1, &[WEST]), (2, &[EAST])].map(|it| log.name(it.0, it.1));
    log.play(HOUR, &[&west, &east]);
    assert_eq!(log.kept_after(WEST), Some(0));
    log.play(3 * HOUR, &[&west, &east]);
    assert_eq!(
        (log.entry.reached.0, log.kept_after(WEST), log.held_at()),
        (3 * HOUR, Some(2 * HOUR), None)
    );
    log.play(5 * HOUR, &[&west]);
    assert_eq!((log.entry.leased.0, log.kept_after(EAST)), (4 * HOUR, Some(3 * HOUR)));
}

#[test]
fn a_halted_region_holds_nothing_and_its_next_ticks_are_kept_however_late_they_come() {
    let mut log = Log::new();
    let id = log.name(0, &[WEST, EAST]).id();
    for tick in (0..=3 * HOUR).step_by(1_000) {
        let progress = RecorderProgress { tick: Tick(tick), halted: [(EAST, Tick(70))].into() };
        log.enter(tick, vec![log.fixture.filed(Filing::Receipt(id, progress), &[0])]);
    }
    assert_eq!([WEST, EAST].map(|it| log.kept_after(it)), [Some(3 * HOUR), Some(70)]);
    log.file(Filing::Receipt(id, RecorderProgress { tick: Tick(900), halted: [].into() }), &[0]);
    assert_eq!([WEST, EAST].map(|it| log.kept_after(it)), [Some(3 * HOUR), Some(900)]);
}

#[test]
fn a_recorder_that_keeps_up_leaves_a_lease_that_is_longer_than_its_hold_whole() {
    let (mut log, mut without) = (Log::new(), Log::new());
    let terms = RecorderTerms { hold_s: 10, ..log.terms(0, &[WEST]) };
    log.file(Filing::Name(terms.clone()), &[0, 1, 2]);
    log.play(20_000, &[&terms]);
    without.play(20_000, &[]);
    assert_eq!(log.entry.leased, without.entry.leased);
}

#[test]
fn only_its_own_agency_moves_a_recorder_on_and_nobody_moves_it_back() {
    let mut log = Log::new();
    let terms = log.name(0, &[WEST]);
    log.play(5_000, &[&terms]);
    let receipt = |tick| Filing::Receipt(terms.id(), RecorderProgress { tick, halted: [].into() });
    log.file(receipt(Tick(9_000)), &[1, 2, 3]);
    log.file(receipt(Tick(10)), &[0]);
    assert_eq!(log.kept_after(WEST), Some(5_000));

    let signatures = log.fixture.receipt(&terms, Tick(10)).signatures.clone();
    let forged = SignedFiling { filing: receipt(Tick(9_000)), signatures };
    assert!(Verifier::new(log.fixture.world.clone()).filing(&forged).is_err());
}

#[test]
fn no_filing_from_before_a_drop_counts_after_it() {
    for droppers in [&[0][..], &[1, 2, 3]] {
        let mut log = Log::new();
        let first = log.name(0, &[WEST]);
        log.file(Filing::Drop(first.id()), &[1, 2]);
        assert_eq!(log.named(), 1);
        log.file(Filing::Drop(first.id()), droppers);
        log.file(Filing::Name(first.clone()), &[0, 1, 2, 3]);
        assert_eq!(log.named(), 0);

        log.name(0, &[WEST]);
        log.file(Filing::Drop(first.id()), droppers);
        log.enter(0, vec![log.fixture.receipt(&first, Tick(9_000))]);
        assert_eq!((log.named(), log.kept_after(WEST)), (1, Some(0)));
    }
}

#[test]
fn a_new_recorder_lifts_the_hold_and_gives_up_no_tick_that_the_dead_one_lacks() {
    let mut log = Log::new();
    let dead = log.name(0, &[WEST]);
    log.play(1_000, &[&dead]);
    log.play(HOUR, &[]);
    log.name(1, &[WEST]);
    log.play(2 * HOUR, &[]);
    assert_eq!((log.entry.reached.0, log.kept_after(WEST)), (2 * HOUR, Some(1_000)));
}

#[test]
fn a_drop_gives_up_no_tick_that_the_next_recorder_has_yet_to_fetch() {
    for has_signed in [true, false] {
        let mut log = Log::new();
        let dead = log.name(0, &[WEST, EAST]);
        log.play(1_000, &Vec::from_iter(has_signed.then_some(&dead)));
        log.play(9_000, &[]);
        let heir = log.name(1, &[WEST]);
        log.file(Filing::Drop(dead.id()), &[0]);
        let recorded = if has_signed { 1_000 } else { 0 };
        assert_eq!([WEST, EAST].map(|it| log.kept_after(it)), [Some(recorded), None]);
        assert_eq!(decode::<ClockEntry>(&encode(&log.entry)).unwrap(), log.entry);
        log.play(10_000, &[&heir]);
        assert_eq!(log.kept_after(WEST), Some(10_000));
        assert_eq!(encode(&log.entry.annex.recorders)[..4], 1u32.to_le_bytes(), "nothing is left");
    }
}

/// Only its name keeps these ticks, since it has signed for none.
#[test]
fn a_recorder_that_was_named_in_format_11_has_its_ticks_kept_through_the_upgrade_and_its_drop() {
    let fixture = Fixture::with(2, 1, 1, |_, _| Vec::new(), |it| it.format = Format(11));
    let mut log = Log { entry: ClockEntry::clone(fixture.world.first_entry()), fixture };
    log.play(1_000, &[]);
    let old = log.name(0, &[WEST]);
    log.play(9_000, &[]);
    let listed = (&old, [0, 1, 2, 3].map(AgencyId).to_vec(), 0u32, Some(Tick(1_000)), false);
    let stored = encode(&(vec![listed], 0u32, (WEST, Tick(0)), (0i64, Tick(0))));
    assert_eq!(encode(&log.entry.annex.recorders), stored);
    log.entry.annex.recorders = decode(&stored).unwrap();

    let world = log.fixture.world.clone();
    let upgrade = Amendment::upgrading(&world, world.edition()).unwrap();
    Verifier::new(world).learn(log.fixture.enact(log.fixture.bill(upgrade, &[]))).unwrap();
    log.entry.next_edition = EditionId(1);
    log.name(1, &[WEST]);
    log.file(Filing::Drop(old.id()), &[0]);
    assert_eq!((log.named(), log.kept_after(WEST)), (1, Some(1_000)));
}

#[test]
fn a_hold_that_is_shorter_than_the_lease_keeps_a_lease_of_ticks_even_in_a_pause() {
    let mut log = Log::new();
    let brief = RecorderTerms { hold_s: 10, ..log.terms(0, &[WEST]) };
    log.file(Filing::Name(brief), &[0, 1, 2]);
    let other = log.name(1, &[WEST]);
    log.play(2_000, &[&other]);
    assert_eq!(log.kept_after(WEST), Some(0));
    log.entry.schedule = log.entry.schedule.stopped_at(Tick(2_000));
    assert_eq!(log.kept_after(WEST), Some(0));
}

#[test]
fn a_filing_that_names_no_region_or_an_unknown_one_or_a_bad_name_is_refused() {
    let log = Log::new();
    let named = |name: &str| RecorderTerms { name: name.into(), ..log.terms(0, &[WEST]) };
    let check = |terms| {
        Verifier::new(log.fixture.world.clone())
            .filing(&log.fixture.filed(Filing::Name(terms), &[0]))
    };
    assert_eq!(check(named("kept-2")), Ok(()));
    for terms in [log.terms(0, &[]), log.terms(0, &[RegionId(2)]), named(""), named("a\nb")] {
        assert_eq!(check(terms), Err(ProofError::WrongContent));
    }
}

#[test]
fn an_expelled_agencys_recorder_can_file_no_more_and_is_dropped_once_it_has_an_heir() {
    let (press, key) = (AgencyId(4), SecretKey::from_seed([77; 32]));
    let mut fixture = Fixture::with(
        2,
        1,
        1,
        |_, _| Vec::new(),
        |charter| {
            let agency =
                Agency { name: "press".into(), key: key.public(), ..charter.agencies[0].clone() };
            charter.agencies.push(agency);
        },
    );
    fixture.agency_keys.push(key);
    let mut log = Log { entry: ClockEntry::clone(fixture.world.first_entry()), fixture };
    let terms = log.terms(press.0, &[WEST]);
    for (signers, named) in [(&[4, 0, 1][..], 0), (&[2], 1)] {
        log.file(Filing::Name(terms.clone()), signers);
        assert_eq!(log.named(), named, "an agency with no seat has no vote");
    }

    let (receipt, world) = (log.fixture.receipt(&terms, Tick(1)), log.fixture.world.clone());
    let expulsion =
        Amendment::to(world.edition(), vec![Clause::Expel { agency: press, heir: AgencyId(0) }]);
    let mut verifier = Verifier::new(world);
    verifier.learn(log.fixture.enact(log.fixture.bill(expulsion, &[0, 1, 2]))).unwrap();
    log.entry.next_edition = EditionId(1);
    log.enter(0, Vec::new());
    assert_eq!((log.named(), verifier.filing(&receipt)), (1, Err(ProofError::BadSignature)));
    log.play(9_000, &[]);
    let heir = log.name(0, &[WEST]);
    log.enter(9_000, Vec::new());
    let listed = Vec::from_iter(log.entry.annex.recorders.listed().iter().map(|it| &it.terms));
    assert_eq!((listed, log.kept_after(WEST)), (vec![&heir], Some(0)));
}

#[test]
fn a_catch_up_does_not_pass_a_hold_and_what_it_lets_be_played_is_leased() {
    for (stop, refusal) in [(2 * HOUR, Some(ScheduleError::Held)), (HOUR / 2, None)] {
        let mut log = Log::new();
        log.name(0, &[WEST]);
        log.play(stop, &[]);
        let (world, at_us) = (&log.fixture.world, log.entry.schedule.due_us(Tick(8 * HOUR)));
        let change = ClockChange::CatchUp;
        let motion = ClockMotion { number: 1, change, at_us, follows_outage: true };
        let motion = Some(log.fixture.agree(motion));
        let agenda = Agenda { time_us: at_us - 1_000_000, motion, ..Agenda::default() };
        let decided = log.entry.next(world, &agenda);
        assert_eq!(decided.decision.unwrap().refusal, refusal);
        log.entry = decided.next(world, &Agenda { time_us: at_us, ..Agenda::default() });
        let end = if refusal.is_some() { HOUR } else { 8 * HOUR };
        assert_eq!((log.entry.reached.0, log.entry.leased.0, log.held_at()), (end, end, Some(end)));
    }
}

#[test]
fn a_region_that_plays_on_while_all_its_recorders_call_it_halted_is_known_of() {
    let mut log = Log::new();
    let terms = log.name(0, &[WEST, EAST]);
    for tick in (0..=HOUR / 2).step_by(1_000) {
        log.excuse(tick, &terms, 70, Some(70));
    }
    assert_eq!(log.held_at(), None);
    log.excuse(HOUR / 2, &terms, 70, Some(HOUR / 2));
    assert_eq!(log.held_at(), Some(70 + HOUR));
    let (recorders, holds) = (&log.entry.annex.recorders, log.entry.holds(&log.fixture.world));
    assert!(recorders.is_at_risk(holds, &recorders.listed()[0], log.entry.reached));
    assert_eq!(recorders.missed_by(holds, &recorders.listed()[0]), Some(EAST));
    let other = log.name(1, &[EAST]);
    log.play(HOUR / 2, &[&other]);
    assert_eq!(log.held_at(), None);
}

#[test]
fn a_recorder_that_calls_a_region_halted_is_warned_of_if_another_gets_its_ticks() {
    let mut log = Log::new();
    let (terms, other) = (log.name(0, &[WEST, EAST]), log.name(1, &[WEST, EAST]));
    let warned = |log: &Log| {
        let (holds, recorders) = (log.entry.holds(&log.fixture.world), &log.entry.annex.recorders);
        let it = &recorders.listed()[0];
        (recorders.is_at_risk(holds, it, log.entry.reached), recorders.missed_by(holds, it))
    };
    for tick in (0..=HOUR).step_by(1_000) {
        log.excuse(tick, &terms, 70, None);
        log.excuse(tick, &other, 90, None);
    }
    assert_eq!(warned(&log), (false, None), "the region has halted");
    log.excuse(HOUR, &other, HOUR / 2, None);
    assert_eq!((warned(&log), log.held_at()), ((true, Some(EAST)), None));
    log.excuse(HOUR, &terms, HOUR / 2, None);
    assert_eq!(warned(&log), (false, None));
}

#[test]
fn a_receipt_for_one_region_does_not_lift_the_hold_of_another() {
    let mut log = Log::new();
    let id = log.name(0, &[WEST, EAST]).id();
    let mut enter = |tick, halted: &[RegionId]| {
        let halted = halted.iter().map(|it| (*it, Tick(0))).collect();
        let progress = RecorderProgress { tick: Tick(tick), halted };
        let is_news = log.entry.parts_unrecorded(&log.fixture.world, (EAST, Tick(tick))) > 0;
        // The west's header is the first to hold the world.
        let is_brought = is_news && log.entry.reached >= Tick(HOUR);
        let unrecorded = is_brought.then(|| log.header(EAST, Tick(tick)));
        let filings = vec![log.fixture.filed(Filing::Receipt(id, progress), &[0])];
        log.enter_agenda(tick, Agenda { filings, unrecorded, ..Agenda::default() });
        log.entry.leased.0
    };
    let held = (0..=HOUR).step_by(1_000).map(|tick| enter(tick, &[WEST, EAST])).last();
    assert_eq!((held, enter(HOUR, &[WEST, EAST])), (Some(HOUR), HOUR));
    let released = [enter(HOUR, &[EAST]), enter(HOUR, &[EAST])];
    assert_eq!(released, [HOUR; 2], "the east's servers keep a lease more");
}

#[test]
fn a_region_that_has_really_halted_holds_the_world_only_until_its_header_has_had_time_to_come() {
    let mut log = Log::new();
    let id = log.name(0, &[WEST, EAST]).id();
    let mut enter = |tick, halted: &[RegionId]| {
        let halted = halted.iter().map(|it| (*it, Tick(0))).collect();
        let progress = RecorderProgress { tick: Tick(tick), halted };
        let filings = vec![log.fixture.filed(Filing::Receipt(id, progress), &[0])];
        log.enter_agenda(tick, Agenda { filings, ..Agenda::default() });
        log.entry.leased.0
    };
    let held = (0..=HOUR).step_by(1_000).map(|tick| enter(tick, &[WEST, EAST])).last();
    assert_eq!((held, enter(HOUR, &[EAST])), (Some(HOUR), HOUR));
    assert!(enter(HOUR + 40, &[EAST]) > HOUR + 1_000);
}

impl Log {
    /// An entry for this tick, in which a recorder calls both regions halted at these. Returns its lease.
    fn excuse_both(&mut self, tick: u32, id: RecorderId, has: [u32; 2], east: bool) -> u32 {
        let halted = [WEST, EAST].into_iter().zip(has.map(Tick)).collect();
        let receipt = Filing::Receipt(id, RecorderProgress { tick: Tick(tick), halted });
        let (filings, header) =
            (vec![self.fixture.filed(receipt, &[0])], self.header(EAST, Tick(tick)));
        self.enter_agenda(
            tick,
            Agenda { filings, unrecorded: east.then_some(header), ..Agenda::default() },
        );
        self.entry.leased.0
    }
}

#[test]
fn receipts_that_keep_easing_a_region_cost_no_lease_while_the_hold_is_far_off() {
    let mut log = Log::new();
    let (id, behind) = (log.name(0, &[WEST, EAST]).id(), 17_000);
    let leases = (0..=behind).step_by(1_000).map(|it| log.excuse_both(it, id, [0; 2], false));
    let lease = leases.last().unwrap() - behind;
    for step in 1..=6 {
        let tick = behind + 40 * step;
        let leased = log.excuse_both(tick, id, [2_500 * step; 2], false);
        assert_eq!((leased - tick, log.held_at()), (lease, None));
    }
}

#[test]
fn a_receipt_just_before_the_wait_for_a_header_ends_lifts_no_hold() {
    let mut log = Log::new();
    let id = log.name(0, &[WEST, EAST]).id();
    (0..=HOUR).step_by(1_000).for_each(|tick| _ = log.excuse_both(tick, id, [0; 2], false));
    // The west is eased, the east's header comes, and the east is eased 1.9 s after the west.
    let eased = [(0, [0, 0], false), (1, [2_400, 0], false), (10, [2_400, 0], true)];
    for (after, has, east) in eased.into_iter().chain([(39, [2_400, HOUR], false)]) {
        assert_eq!(log.excuse_both(HOUR + after, id, has, east), HOUR);
    }
    assert_eq!(log.excuse_both(HOUR + 45, id, [2_400, HOUR], false), HOUR);
}

#[test]
fn no_proposer_lifts_a_hold_by_an_old_header_or_none_and_the_recorders_receipt_does() {
    let mut log = Log::new();
    let terms = log.name(0, &[WEST, EAST]);
    for tick in (0..=HOUR).step_by(1_000) {
        log.excuse(tick, &terms, 0, Some(tick));
    }
    for played in [None, Some(0), Some(HOUR / 2)] {
        log.excuse(HOUR + 1_000, &terms, 0, played);
        assert_eq!((log.entry.leased.0, log.held_at()), (HOUR, Some(HOUR)));
    }
    log.excuse(HOUR + 1_000, &terms, HOUR, None);
    assert!(log.entry.leased.0 > HOUR + 1_000 && log.held_at().is_none());
}

#[test]
fn no_header_of_a_halted_region_holds_the_world_though_its_recorder_lacks_half_a_hold_of_it() {
    let mut log = Log::new();
    let terms = log.name(0, &[WEST, EAST]);
    for tick in (0..=3 * HOUR).step_by(1_000) {
        log.excuse(tick, &terms, 0, Some(tick.min(HOUR / 2)));
    }
    assert_eq!(log.entry.reached.0, 3 * HOUR);
}

#[test]
fn a_receipt_takes_no_room_for_regions_that_are_not_its_recorders() {
    let mut log = Log::new();
    let id = log.name(0, &[WEST]).id();
    let progress = RecorderProgress { tick: Tick(9), halted: [(EAST, Tick(0))].into() };
    let signed = log.fixture.filed(Filing::Receipt(id, progress), &[0]);
    assert!(!log.entry.is_changed_by(&log.fixture.world, &signed));
}

#[test]
fn an_agency_that_fills_the_list_to_its_last_byte_can_still_be_voted_out() {
    let fixture = Fixture::grid(32, 32, 1);
    let mut log = Log { entry: ClockEntry::clone(fixture.world.first_entry()), fixture };
    let all = Vec::from_iter(log.fixture.world.region_ids());
    let shares = (0..24).map(|n| RecorderTerms { name: n.to_string(), ..log.terms(0, &all) });
    let shares = Vec::from_iter(shares);
    shares.iter().for_each(|it| log.file(Filing::Name(it.clone()), &[0, 1, 2]));
    for terms in &shares {
        let receipt = |count: &usize| {
            let halted = all[..*count].iter().map(|it| (*it, Tick(0))).collect();
            Filing::Receipt(terms.id(), RecorderProgress { tick: Tick(1), halted })
        };
        let fits = |count: &usize| {
            log.entry.is_changed_by(&log.fixture.world, &log.fixture.filed(receipt(count), &[0]))
        };
        let most = Vec::from_iter(1..=all.len()).partition_point(fits);
        log.file(receipt(&most), &[0]);
    }
    shares.iter().for_each(|it| log.file(Filing::Name(it.clone()), &[3]));
    assert!(encoded_len(&log.entry.annex.recorders) > RECORDERS_BYTES_MAX * 3 / 4);
    (1..=3).for_each(|agency| log.file(Filing::Drop(shares[0].id()), &[agency]));
    assert_eq!(log.named(), shares.len() - 1);
}

#[test]
fn a_region_that_is_proven_to_run_holds_the_world_though_its_recorder_calls_it_halted() {
    let mut log = Log::new();
    let id = log.name(0, &[WEST, EAST]).id();
    // Each entry's frontier is a header of the west.
    for tick in (0..=2 * HOUR).step_by(1_000) {
        let progress = RecorderProgress { tick: Tick(tick), halted: [(WEST, Tick(0))].into() };
        log.enter(tick, vec![log.fixture.filed(Filing::Receipt(id, progress), &[0])]);
    }
    assert_eq!(log.entry.leased.0, HOUR);
}
