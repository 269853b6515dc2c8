//! Position reports and keys, against real regions.

mod backlogs;
mod borders;
mod dates;
mod edges;
mod given_up;
mod guards;
mod order;
mod outages;
mod refusals;
mod tolerances;
mod visits;

use std::time::Duration;

use baton_client::{Fate, KeyRow, News, RowFailure, Statement, Tally, Terms, Ticket};
use baton_protocol::{
    Action, AgencyId, Attributes, Bulletin, COMMAND_LIFETIME_TICKS_MAX, ClientId, Command,
    Commands, Entity, EntityId, Event, Fix, Hashed, KeyStep, Kind, Order, Plan, PositionReport,
    Presence, RegionId, Rejection, Spawn, Tick, Velocity,
};

use crate::fake::{Bench, EAST, MIDDLE, THEM, TIMEOUT, US, WEST, at, row};

fn bench() -> Bench {
    let mut bench = Bench::new(row(3, Vec::new(), |_| {}));
    bench.run_ticks(20);
    bench
}

fn said(key: &str, statement: Statement) -> KeyRow {
    KeyRow { key: key.parse().unwrap(), statement }
}

fn moving(key: &str, x_m: i32, east_mps: i32, tick: Tick) -> KeyRow {
    let velocity = Velocity { x: 1_000 * east_mps, y: 0 };
    let report = PositionReport { at: at(x_m), velocity, fix: Fix::at(tick) };
    said(
        key,
        Statement::Position {
            report,
            kind: Kind::Vehicle,
            attributes: Attributes::default(),
            label: Default::default(),
        },
    )
}

fn parked(key: &str, x_m: i32, tick: Tick) -> KeyRow {
    moving(key, x_m, 0, tick)
}

fn spawn(key: &str, x_m: i32) -> KeyRow {
    let (kind, attributes) = (Kind::Person, Attributes::default());
    said(key, Statement::Spawn(Spawn::unlabelled(kind, at(x_m), 0, Plan::Stop, attributes).into()))
}

fn removal(key: &str, tick: Tick) -> KeyRow {
    said(key, Statement::Removal(tick))
}

fn key_at_home_in(home: RegionId) -> String {
    (0..99).map(|n| n.to_string()).find(|it| spawn(it, 0).key.digest().home(3) == home).unwrap()
}

/// The first entity that is born in the west.
const FIRST: EntityId = EntityId(0);

fn removal_of_first(tick: Tick) -> Order {
    let steps = vec![KeyStep::Remove { id: FIRST, tick }];
    Order::Bulletin(WEST, Bulletin { steps, reports: Vec::new() }.into())
}

fn counts(tally: Tally) -> [usize; 3] {
    assert_eq!(tally.failures, []);
    [tally.applied, tally.left_out, tally.superseded]
}

impl Bench {
    fn begin_report(&mut self, agency: AgencyId, rows: Vec<KeyRow>, tolerance_mm: u32) -> Ticket {
        if !self.ask(|session, now| session.time(now).is_confirmed()) {
            let asked = self.ask(|session, now| session.confirm_time(now, &[WEST], TIMEOUT));
            self.wait_for(asked.unwrap());
        }
        let timeout = Duration::from_secs(10);
        self.ask(|session, now| session.report(now, agency, rows, tolerance_mm, timeout)).unwrap()
    }

    /// For rows that came with no ticks, and are given this one.
    fn undated(&mut self, called: Tick, timeout: Duration) -> Terms {
        let schedule = self.ask(|session, _| session.schedule().clone());
        Terms { are_undated: true, ..Terms::new(called, schedule, timeout) }
    }

    fn begin_on(&mut self, terms: Terms, row: KeyRow) -> Ticket {
        self.ask(|session, now| session.report_on(now, US, vec![row], terms)).unwrap()
    }

    fn tally(&mut self, ticket: Ticket) -> Tally {
        let News::Reported(_, tally) = self.wait_for(ticket) else { panic!("it is no tally") };
        tally.clone()
    }

    fn report(&mut self, rows: impl IntoIterator<Item = KeyRow>) -> Tally {
        let ticket = self.begin_report(US, rows.into_iter().collect(), 0);
        self.tally(ticket)
    }

    /// Another client of ours has this played in a region.
    fn interfere(&mut self, region: RegionId, order: Order) {
        let tick = self.slip_in(region, order);
        self.run_until(|it| it.groups[region.index()].region.tip().tick >= tick);
    }

    fn slip_in(&mut self, region: RegionId, order: Order) -> Tick {
        let tick = self.tick().next();
        let (number, valid_until) = (tick.0.into(), tick.plus(50));
        let list = vec![Command { number, after: None, valid_from: tick, valid_until, order }];
        let list = Commands { region, agency: US, client: ClientId(99), tick, list };
        self.group(region).offer(Hashed::new(list), 0);
        tick
    }

    /// Each entity as it was born.
    fn births(&self) -> Vec<Entity> {
        let events = self.groups.iter().flat_map(|group| group.events());
        let born =
            |(_, event)| if let Event::Spawned(entity) = event { Some(*entity) } else { None };
        events.filter_map(born).collect()
    }

    /// Each entity that there has been, with the ticks of its birth and its retirement, oldest first.
    fn lives(&self) -> Vec<(Tick, Option<Tick>, EntityId)> {
        let events = Vec::from_iter(self.groups.iter().flat_map(|group| group.events()));
        let end =
            |id| events.iter().find(|(_, it)| *it == Event::Retired(id)).map(|(tick, _)| *tick);
        let mut lives = Vec::from_iter(events.iter().filter_map(|(tick, event)| match event {
            Event::Spawned(entity) => Some((*tick, end(entity.id), entity.id)),
            _ => None,
        }));
        lives.sort();
        lives
    }

    /// The region of each entity that has not been retired, once handoffs have ended.
    fn owners(&mut self) -> Vec<RegionId> {
        self.run_ticks(8);
        let owner = |(_, _, id)| {
            let mut regions = self.groups.iter().map(|group| &group.region);
            regions
                .find(|it| matches!(it.locate(id), Some(Presence::Live { .. })))
                .map(|it| it.id())
        };
        self.lives().into_iter().filter_map(owner).collect()
    }
}

#[test]
fn the_newest_report_of_a_key_wins_wherever_it_puts_the_entity() {
    let mut bench = bench();
    let rows = [parked("a", 10, Tick(3)), parked("a", 250, Tick(5)), parked("a", 150, Tick(4))];
    assert_eq!(counts(bench.report(rows.clone())), [1, 0, 2]);
    assert_eq!(counts(bench.report(rows.clone())), [0, 0, 3]);
    bench.restart();
    assert_eq!(counts(bench.report(rows)), [0, 0, 3]);
    assert_eq!(bench.owners(), [EAST]);
    assert_eq!(counts(bench.report([parked("a", 10, Tick(6))])), [1, 0, 0]);
    assert_eq!(bench.owners(), [WEST]);
    assert_eq!(bench.answers().count(), 0, "the caller is told nothing of bulletins");

    let theirs = bench.begin_report(THEM, vec![parked("a", 150, Tick(1))], 0);
    assert_eq!(counts(bench.tally(theirs)), [1, 0, 0]);
    assert_eq!(bench.owners(), [WEST, MIDDLE]);
}

#[test]
fn a_crash_at_any_moment_leaves_one_entity_for_a_key() {
    for crash_ms in (0..1_000).step_by(25) {
        let mut bench = bench();
        let story = [spawn("a", 10), said("a", Statement::Removal(Tick(20))), spawn("a", 150)];
        bench.begin_report(US, story.into(), 0);
        bench.run_ms(crash_ms);
        bench.restart();
        assert_eq!(counts(bench.report([parked("a", 250, Tick(21))])), [1, 0, 0], "{crash_ms}");
        assert_eq!(bench.owners(), [EAST], "after a crash at {crash_ms} ms");
        let lives = bench.lives();
        assert!(lives.is_sorted_by(|old, new| old.1.is_some_and(|end| end < new.0)), "{lives:?}");
        assert!(crash_ms < 975 || lives.len() == 2, "the story is longer than the test thinks");
    }
}

#[test]
fn a_spawn_that_is_sent_again_gets_the_same_entity() {
    let mut bench = bench();
    let holders = |tally: Tally| {
        Vec::from_iter(tally.spawned.iter().map(|(row, it)| (*row, it.id, it.is_new)))
    };
    let id = EntityId::new(MIDDLE, 0);
    assert_eq!(
        holders(bench.report([spawn("a", 150), spawn("a", 10)])),
        [(0, id, true), (1, id, false)]
    );
    bench.restart();
    assert_eq!(holders(bench.report([spawn("a", 250)])), [(0, id, false)]);
}

#[test]
fn only_a_report_from_after_a_removal_gives_its_key_an_entity() {
    for first_life in [vec![], vec![parked("a", 10, Tick(5))]] {
        let mut bench = bench();
        bench.report(first_life);
        assert_eq!(counts(bench.report([said("a", Statement::Removal(Tick(9)))])), [1, 0, 0]);
        bench.restart();
        assert_eq!(counts(bench.report([parked("a", 150, Tick(9))])), [0, 0, 1]);
        assert_eq!(bench.owners(), []);
        assert_eq!(counts(bench.report([parked("a", 150, Tick(10))])), [1, 0, 0]);
        bench.restart();
        assert_eq!(counts(bench.report([said("a", Statement::Removal(Tick(9)))])), [0, 0, 1]);
        assert_eq!(bench.owners(), [MIDDLE]);
    }
}

#[test]
fn what_a_removal_has_overtaken_does_nothing_to_the_keys_next_entity() {
    let (mut bench, removal) = (bench(), said("a", Statement::Removal(Tick(9))));
    bench.report([removal.clone(), spawn("a", 150)]);
    for late in [parked("a", 10, Tick(9)), removal] {
        bench.restart();
        assert_eq!((counts(bench.report([late])), bench.owners()), ([0, 0, 1], vec![MIDDLE]));
    }
}

/// The entity is born in the west, and the west has long forgotten where it went.
fn long_after(order: Option<Action>) -> Bench {
    let mut bench = bench();
    bench.report([parked("a", 10, Tick(1))]);
    bench.report([parked("a", 150, Tick(2))]);
    if let Some(action) = order {
        bench
            .ask(|session, now| session.send(now, US, Order::Entity(EntityId(0), action)))
            .unwrap();
        bench.run_until(|bench| bench.answers().any(|it| it.result.is_ok()));
    }
    bench.restart();
    bench.run_ticks(u64::from(COMMAND_LIFETIME_TICKS_MAX) + 10);
    bench
}

#[test]
fn a_key_whose_entity_was_retired_long_ago_gets_another() {
    let mut bench = long_after(Some(Action::Retire));
    assert_eq!(counts(bench.report([parked("a", 250, bench.tick())])), [1, 0, 0]);
    assert_eq!((bench.owners(), bench.lives().len()), (vec![EAST], 2));
}

#[test]
fn a_key_gets_no_second_entity_though_every_search_misses_the_first() {
    let mut bench = long_after(None);
    for (lag_ticks, uplink_ms) in (0..48).map(|n| (2 * (n % 8), 180 + 50 * (n / 8))) {
        // It may be in the middle when the east is asked, and in the east when the middle is.
        let drive = Action::Drive { speed: 20_000, plan: Plan::Patrol(at(196), at(204)) };
        bench.report([parked("a", 196, bench.tick())]);
        bench.ask(|session, now| session.send(now, US, Order::Entity(EntityId(0), drive))).unwrap();
        bench.run_ticks(40 + lag_ticks);
        assert!(bench.answers().any(|it| it.result.is_ok()), "it must be on patrol");
        bench.restart();
        bench.servers.iter_mut().for_each(|server| server.sees_nothing = true);
        // With one of these delays, each round of the census takes one lap.
        (bench.group(MIDDLE).holds_lists_ms, bench.uplink_ms) = (400, uplink_ms);
        let ticket = bench.begin_report(US, vec![parked("a", 150, bench.tick())], 0);
        bench.run_ticks(140);
        (bench.group(MIDDLE).holds_lists_ms, bench.uplink_ms) = (0, 1);
        bench.servers.iter_mut().for_each(|server| server.sees_nothing = false);
        assert_eq!(bench.tally(ticket).failures, []);
        assert_eq!(bench.owners(), [MIDDLE]);
    }
}

#[test]
fn a_stalled_region_holds_up_only_its_own_rows_and_costs_no_second_entity() {
    let mut bench = bench();
    bench.report([parked("a", 10, Tick(1)), parked("b", 250, Tick(1))]);
    bench.group(EAST).is_stalled = true;
    let rows = [parked("a", 20, Tick(2)), parked("b", 30, Tick(2)), parked("b", 40, Tick(3))];
    let tally = bench.report(rows.clone());
    assert_eq!(
        (tally.applied, tally.failures),
        (1, [1, 2].map(|row| (row, RowFailure::Unknown)).into())
    );
    bench.group(EAST).is_stalled = false;
    assert_eq!(bench.report(rows).failures, []);
    assert_eq!(bench.owners(), [WEST, WEST]);
}

#[test]
fn a_row_outlasts_the_impatient_caller_of_one_that_supersedes_it() {
    let mut bench = Bench::with(row(3, Vec::new(), |_| {}), |options| options.validity_ticks = 1);
    bench.uplink_ms = 200;
    bench.run_ticks(20);
    let patient = bench.begin_report(US, vec![parked("a", 10, Tick(1))], 0);
    let newer = vec![parked("a", 250, Tick(2))];
    bench.ask(|session, now| session.report(now, US, newer, 0, Duration::ZERO)).unwrap();
    assert_eq!((counts(bench.tally(patient)), bench.owners()), ([1, 0, 0], vec![WEST]));
}

#[test]
fn a_report_finds_an_entity_that_left_a_region_before_that_stalled() {
    let mut bench = bench();
    bench.report([moving("a", 10, 10, bench.tick())]);
    bench.run_ticks(300);
    bench.group(WEST).is_stalled = true;
    assert_eq!(counts(bench.report([parked("a", 250, bench.tick())])), [1, 0, 0]);
    assert_eq!(bench.owners(), [EAST]);
}

#[test]
fn a_report_is_left_out_only_while_the_last_one_foretells_it() {
    let mut bench = bench();
    bench.run_ticks(200);
    let story = [(10, 1, 0), (12, 1, 20), (14, 1, 40), (15, 4, 60), (31, 4, 140), (35, 4, 160)];
    let left_out = story.map(|(x_m, east_mps, tick)| {
        let ticket = bench.begin_report(US, vec![moving("a", x_m, east_mps, Tick(tick))], 1_500);
        counts(bench.tally(ticket))[1]
    });
    assert_eq!(left_out, [0, 1, 0, 0, 1, 0]);
}

#[test]
fn a_bad_row_fails_alone_and_supersedes_nothing() {
    let mut bench =
        Bench::new(row(3, Vec::new(), |charter| charter.agencies[0].quotas.entities_max = 1));
    bench.run_ticks(20);
    let tally = bench.report([
        parked("a", 10, Tick(1)),
        parked("a", 300, Tick(2)),
        parked("a", 20, Tick(99)),
    ]);
    let early = RowFailure::Early { now: Tick(20) };
    assert_eq!(
        (tally.applied, tally.failures),
        (1, vec![(1, RowFailure::Rejected(Rejection::Malformed)), (2, early)])
    );
    assert_eq!(
        bench.report([parked("b", 20, Tick(1))]).failures,
        [(0, RowFailure::Rejected(Rejection::OverQuota))]
    );
    assert_eq!(counts(bench.report([parked("b", 120, Tick(2))])), [1, 0, 0]);
}

#[test]
fn a_report_counts_as_applied_though_its_entity_was_sought_while_it_waited() {
    for stall_ms in (1_000..4_000).step_by(250) {
        let mut bench = bench();
        bench.report([parked("a", 10, Tick(1))]);
        bench.group(WEST).is_stalled = true;
        let ticket = bench.begin_report(US, vec![parked("a", 20, Tick(2))], 0);
        bench.run_ms(stall_ms);
        bench.group(WEST).is_stalled = false;
        assert_eq!(counts(bench.tally(ticket)), [1, 0, 0], "after {stall_ms} ms");
    }
}

/// The witness's seed 97202.
#[test]
fn of_two_reports_from_one_tick_the_one_that_took_effect_counts_as_applied() {
    let mut bench = bench();
    bench.report([parked("a", 10, Tick(1))]);
    bench.group(WEST).is_stalled = true;
    let tickets = [(20, 2), (30, 2), (40, 3)].map(|(x_m, tick)| {
        let ticket = bench.begin_report(US, vec![parked("a", x_m, Tick(tick))], 0);
        bench.run_ms(200);
        ticket
    });
    bench.group(WEST).is_stalled = false;
    assert_eq!(tickets.map(|it| counts(bench.tally(it))), [[1, 0, 0], [0, 0, 1], [1, 0, 0]]);
}

#[test]
fn a_new_client_moves_a_keys_entity_while_its_home_is_halted() {
    let (mut bench, key) = (bench(), key_at_home_in(EAST));
    bench.report([parked(&key, 10, bench.tick())]);
    bench.group(EAST).is_stalled = true;
    bench.restart();
    assert_eq!(counts(bench.report([parked(&key, 20, bench.tick())])), [1, 0, 0]);
    assert_eq!(bench.owners(), [WEST]);
}
