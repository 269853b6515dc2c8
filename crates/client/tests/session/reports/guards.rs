//! A write whose caller is no longer heard from undoes no later one, and one whose caller is gets in.

use baton_client::{Caller, Error, Heard, Write};
use baton_protocol::CommandId;

use super::*;

const OURS: u64 = 7;

fn set(text: &str) -> Order {
    Order::Entity(FIRST, Action::Set(text.as_bytes().into()))
}

fn drive() -> Order {
    Order::Entity(FIRST, Action::Drive { speed: 1_000, plan: Plan::Goto(at(90)) })
}

fn with_an_entity() -> Bench {
    let mut bench = bench();
    bench.report([spawn("a", 10)]);
    bench.run_ticks(2);
    bench
}

impl Bench {
    fn heard(&mut self) -> Heard {
        self.ask(|session, _| session.heard())
    }

    fn greet(&mut self, writer: u64) -> Caller {
        Caller::Remote { writer: writer.into(), heard: self.heard() }
    }

    fn send_for(&mut self, caller: Caller, order: Order) -> CommandId {
        let ticks = Tick(0)..=Tick::NEVER;
        self.ask(|it, now| it.send_as(now, (US, None), (order, caller), ticks)).unwrap().id
    }

    fn report_for(&mut self, caller: Caller, called: Tick, row: KeyRow) -> Ticket {
        let terms = Terms { caller, ..self.undated(called, TIMEOUT) };
        self.begin_on(terms, row)
    }

    /// Its caller's ping takes so many ticks there and back. Meanwhile `each_tick` is done.
    fn ping(&mut self, writes: &[Write], ticks: u32, mut each_tick: impl FnMut(&mut Self)) {
        let heard = self.heard();
        for _ in 0..ticks {
            each_tick(self);
            self.run_ticks(1);
        }
        writes.iter().for_each(|it| self.ask(|session, _| session.hear(*it, (OURS.into(), heard))));
    }

    /// The attributes that the first entity has been given, in order.
    fn sets(&self) -> Vec<String> {
        let text = |(_, event)| match event {
            Event::Changed(it) => Some(String::from_utf8(it.attributes.to_vec()).unwrap()),
            _ => None,
        };
        self.groups[WEST.index()].events().filter_map(text).collect()
    }

    fn is_answered(&self, id: CommandId) -> bool {
        self.answers().any(|it| it.id == id)
    }

    fn has_ended_as_overtaken(&self, id: CommandId) -> bool {
        let is_it =
            |news: &News| matches!(news, News::Unsent(it, Error::WrittenSince) if *it == id);
        self.updates.iter().any(|it| is_it(&it.news))
    }
}

#[test]
fn a_batch_that_is_overtaken_applies_in_order_once_its_caller_is_heard_from_and_else_never() {
    for is_alive in [true, false] {
        let mut bench = with_an_entity();
        let caller = bench.greet(OURS);
        bench.interfere(WEST, set("later"));
        let ids = [set("first"), set("second"), drive()].map(|it| bench.send_for(caller, it));
        bench.run_ticks(40);
        assert_eq!(bench.sets(), ["later"]);
        for _ in 0..400 {
            bench.ping(&ids.map(Write::Command)[..if is_alive { 3 } else { 0 }], 1, |_| {});
        }
        let all = ["later", "first", "second", "second"];
        assert_eq!(bench.sets(), all[..if is_alive { 4 } else { 1 }]);
        assert!(ids.iter().all(|id| bench.has_ended_as_overtaken(*id) != is_alive));
    }
}

#[test]
fn a_dead_callers_command_holds_up_anothers_only_for_a_while_and_not_at_all_once_it_is_abandoned() {
    for (is_abandoned, ticks_max) in [(false, 130), (true, 20)] {
        let mut bench = with_an_entity();
        let dead = bench.greet(1);
        bench.interfere(WEST, set("later"));
        let (old, new) = (bench.send_for(dead, set("old")), bench.send(set("last")).id);
        is_abandoned.then(|| bench.ask(|session, _| session.abandon(old)));
        bench.run_ticks(ticks_max);
        assert!(bench.is_answered(new) && bench.has_ended_as_overtaken(old));
        assert_eq!(bench.sets(), ["later", "last"]);
    }
}

#[test]
fn a_programs_own_command_is_asked_for_again_until_it_is_abandoned() {
    for is_abandoned in [false, true] {
        let mut bench = with_an_entity();
        bench.group(WEST).holds_lists_ms = 500;
        let id = bench.send_for(Caller::Local, set("old"));
        bench.run_ticks(2);
        is_abandoned.then(|| bench.ask(|session, _| session.abandon(id)));
        bench.group(WEST).holds_lists_ms = 0;
        bench.interfere(WEST, set("later"));
        bench.run_ticks(200);
        assert_eq!(bench.sets(), ["later", "old"][..if is_abandoned { 1 } else { 2 }]);
    }
}

#[test]
fn a_command_that_was_made_from_a_reading_is_never_asked_for_again() {
    let mut bench = with_an_entity();
    let reader = Caller::Reader { since: bench.tick().minus(1), first_read: None };
    bench.interfere(WEST, set("later"));
    let id = bench.send_for(reader, set("stale"));
    bench.run_ticks(10);
    assert!(bench.has_ended_as_overtaken(id));
    assert_eq!(bench.sets(), ["later"]);
}

#[test]
fn a_late_row_neither_removes_an_entity_nor_revives_a_key_unless_its_caller_is_heard_from() {
    for case in 0..8 {
        let ([removes, is_alive, restarts], mut bench) =
            ([1, 2, 4].map(|it| case & it > 0), with_an_entity());
        // Another session has known nothing by that moment.
        let caller = if restarts {
            Caller::Remote { writer: OURS.into(), heard: Heard(0) }
        } else {
            bench.greet(OURS)
        };
        if removes {
            bench.interfere(WEST, set("later"));
        } else {
            bench.report([removal("a", bench.tick())]);
        }
        if restarts {
            bench.restart();
            bench.report([]);
        }
        bench.run_ticks(5);
        let now = bench.tick();
        let old = bench.report_for(
            caller,
            now,
            if removes { removal("a", now) } else { parked("a", 20, now) },
        );
        bench.run_ticks(30);
        assert_eq!(bench.lives().last().unwrap().1.is_none(), removes, "case {case}");
        (0..30).for_each(|_| bench.ping(&[Write::Rows(old)][..is_alive.into()], 2, |_| {}));
        assert_eq!(bench.tally(old).applied, usize::from(is_alive), "case {case}");
        assert_eq!(bench.lives().last().unwrap().1.is_none(), removes != is_alive, "case {case}");
    }
}

#[test]
fn a_dead_callers_row_holds_up_no_other_and_founds_no_entity_for_it_whenever_it_comes() {
    for (lead_ms, is_newer) in (-400..400_i64).step_by(25).flat_map(|ms| [(ms, false), (ms, true)])
    {
        let mut bench = with_an_entity();
        let dead = bench.greet(1);
        bench.report([removal("a", bench.tick())]);
        bench.run_ticks(5);
        let (now, live) = (bench.tick(), bench.greet(OURS));
        let mut old = parked("a", 20, if is_newer { now } else { now.minus(2) });
        if let Statement::Position { kind, .. } = &mut old.statement {
            *kind = Kind::Fire;
        }
        let mut calls = [(dead, old), (live, parked("a", 30, now.minus(1)))];
        calls.rotate_left(usize::from(lead_ms < 0));
        let [first, second] = calls.map(|(caller, row)| {
            let ticket = bench.report_for(caller, now, row);
            bench.run_ms(lead_ms.unsigned_abs());
            ticket
        });
        let new = if lead_ms < 0 { first } else { second };
        (0..20).for_each(|_| bench.ping(&[Write::Rows(new)], 2, |_| {}));
        assert_eq!(counts(bench.tally(new)), [1, 0, 0], "{lead_ms} ms, {is_newer}");
        let born = Vec::from_iter(bench.births().iter().map(|it| (it.kind, it.motion.from)));
        assert_eq!(born[1..], [(Kind::Vehicle, at(30))], "{lead_ms} ms, {is_newer}");
    }
}

#[test]
fn a_report_is_not_lost_to_a_dead_callers_of_the_same_tick() {
    for gap_ticks in [0, 1, 10] {
        let mut bench = with_an_entity();
        let (now, dead, live) = (bench.tick(), bench.greet(1), bench.greet(OURS));
        bench.report_for(dead, now, parked("a", 20, now));
        bench.run_ticks(gap_ticks);
        let new = bench.report_for(live, now, parked("a", 30, now));
        (0..20).for_each(|_| bench.ping(&[Write::Rows(new)], 2, |_| {}));
        assert_eq!(counts(bench.tally(new)), [1, 0, 0]);
        let place =
            |(_, event)| if let Event::Reported(it) = event { Some(it.motion.from) } else { None };
        assert_eq!(bench.groups[WEST.index()].events().filter_map(place).last(), Some(at(30)));
    }
}

#[test]
fn a_feed_that_writes_in_every_tick_starves_no_distant_commander_and_loses_no_row() {
    for (round_trip, feed) in
        [2, 10, 60].into_iter().flat_map(|it| [(it, Caller::Bare), (it, Caller::Local)])
    {
        let (mut bench, mut tables) = (with_an_entity(), Vec::new());
        let mut report = |bench: &mut Bench| {
            let terms =
                Terms { are_undated: false, caller: feed, ..bench.undated(Tick(0), 9 * TIMEOUT) };
            let now = bench.tick();
            tables.push(bench.begin_on(Terms { called: now, ..terms }, parked("a", 20, now)));
        };
        let caller = bench.greet(OURS);
        bench.ping(&[], round_trip.max(5), &mut report);
        let id = bench.send_for(caller, drive());
        (0..6 + 20 / round_trip)
            .for_each(|_| bench.ping(&[Write::Command(id)], round_trip, &mut report));
        assert!(bench.is_answered(id), "{round_trip} ticks away, against {feed:?}");
        assert!(tables.into_iter().all(|it| bench.tally(it).failures.is_empty()));
    }
}

#[test]
fn a_dead_callers_retirement_that_applies_first_swallows_no_report_or_spawn_that_was_under_way() {
    for case in 0..4 {
        let ([spawns, is_through_us], mut bench) =
            ([1, 2].map(|it| case & it > 0), with_an_entity());
        let dead = bench.greet(1);
        bench.run_ticks(2);
        let (now, live) = (bench.tick(), bench.greet(OURS));
        bench.group(WEST).holds_lists_ms = 600;
        let new =
            bench.report_for(live, now, if spawns { spawn("a", 30) } else { parked("a", 30, now) });
        bench.run_ticks(4);
        bench.group(WEST).holds_lists_ms = 0;
        let retire = Order::Entity(FIRST, Action::Retire);
        if is_through_us {
            bench.send_for(dead, retire);
        } else {
            bench.interfere(WEST, retire);
        }
        (0..40).for_each(|_| bench.ping(&[Write::Rows(new)], 2, |_| {}));
        assert_eq!(counts(bench.tally(new)), [1, 0, 0], "case {case}");
        let have_ended = Vec::from_iter(bench.lives().iter().map(|it| it.1.is_some()));
        assert_eq!(have_ended, [true, false], "case {case}");
    }
}

#[test]
fn one_writers_rows_keep_their_order_while_the_first_waits_for_its_caller() {
    for (gap_ticks, spawns) in [0, 1, 20].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = with_an_entity();
        let early = bench.greet(OURS);
        bench.report([removal("a", bench.tick())]);
        bench.run_ticks(3);
        let now = bench.tick();
        let first = bench.report_for(
            early,
            now,
            if spawns { spawn("a", 20) } else { parked("a", 20, now) },
        );
        bench.run_ticks(gap_ticks);
        let (now, late) = (bench.tick(), bench.greet(OURS));
        let second =
            bench.report_for(late, now, if spawns { spawn("a", 30) } else { removal("a", now) });
        bench.run_ticks(30);
        (0..30).for_each(|_| bench.ping(&[first, second].map(Write::Rows), 2, |_| {}));
        assert_eq!([first, second].map(|it| bench.tally(it).failures), [[], []]);
        let is_live = bench.lives().last().unwrap().1.is_none();
        let born_at = bench.births().last().unwrap().motion.from;
        assert_eq!(is_live.then_some(born_at), spawns.then_some(at(20)), "after {gap_ticks} ticks");
    }
}

#[test]
fn a_report_that_waits_for_its_caller_does_not_undo_that_writers_later_command() {
    for (gap_ticks, retires) in (1..8).flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = with_an_entity();
        let early = bench.greet(OURS);
        bench.interfere(WEST, drive());
        bench.run_ticks(2);
        let now = bench.tick();
        let row = bench.report_for(early, now, parked("a", 20, now));
        bench.run_ticks(gap_ticks);
        let late = bench.greet(OURS);
        let id = bench
            .send_for(late, if retires { Order::Entity(FIRST, Action::Retire) } else { drive() });
        (0..30).for_each(|_| bench.ping(&[Write::Rows(row), Write::Command(id)], 1, |_| {}));
        assert!(bench.is_answered(id) && bench.tally(row).failures.is_empty());
        let is_report = |(_, event)| match event {
            Event::Reported(_) => Some(true),
            Event::Changed(_) | Event::Retired(_) => Some(false),
            _ => None,
        };
        let last = bench.groups[WEST.index()].events().filter_map(is_report).last();
        assert_eq!(last, Some(false), "after {gap_ticks} ticks");
    }
}
