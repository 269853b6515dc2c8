//! The order of writes: one whose caller may have died undoes none that was made since.

use baton_protocol::{
    Obstacle::Overtaken,
    Outcome::{Applied, TryAgain},
    *,
};

use crate::land::{A, B, FIRST, Land, SECOND, THIRD, entity, metres};

const EAST: Velocity = Velocity { x: 1, y: 0 };
const OLD: u64 = 7;
const NEW: u64 = 8;

fn parked() -> Land {
    parked_in(FORMAT)
}

fn parked_in(format: Format) -> Land {
    let both = [Kind::Vehicle, Kind::Person].map(|it| entity(it, metres(10, 10), Plan::Stop));
    let mut land = Land::with(&both, |charter| charter.format = format);
    land.run(3);
    land
}

fn set() -> Action {
    Action::Set([1][..].into())
}

fn key() -> EntityKey {
    (0..)
        .map(|n| format!("car {n}").parse::<EntityKey>().unwrap())
        .find(|it| it.digest().home(4) == A)
        .unwrap()
}

impl Land {
    /// That of a caller that is heard from now.
    fn guard(&self, writer: u64) -> Guard {
        Guard { writer: Some(writer.into()), here: self.now, ..Guard::default() }
    }

    fn write_as(
        &mut self,
        agency: u16,
        id: EntityId,
        action: Action,
        guard: Option<Guard>,
    ) -> Outcome {
        let command = self.command(Order::Pinned(id, action).with_guard(guard));
        self.send_as(self.home(id).unwrap(), agency, 1, &command)
    }

    fn write(&mut self, id: EntityId, action: Action, guard: Option<Guard>) -> Outcome {
        self.write_as(0, id, action, guard)
    }

    /// Its reply, if it has one.
    fn row(&mut self, bulletin: Bulletin, guard: Option<Guard>) -> Option<RowReply> {
        self.order(A, Order::Bulletin(A, bulletin.into()).with_guard(guard));
        self.history[0].last().unwrap().events.iter().find_map(|event| match event {
            Event::Replied { reply, .. } => Some(*reply),
            _ => None,
        })
    }

    fn take(&mut self, step: KeyStep, guard: Option<Guard>) -> Option<RowReply> {
        self.row(Bulletin { steps: vec![step], reports: Vec::new() }, guard)
    }

    fn feed(&mut self, guard: Option<Guard>) -> Option<RowReply> {
        let report =
            PositionReport { at: metres(9, 9), fix: Fix::at(self.now), ..Default::default() };
        self.row(Bulletin { steps: Vec::new(), reports: vec![(FIRST, report)] }, guard)
    }

    /// Says whether it was taken, and not overtaken.
    fn perform(&mut self, deed: &str, guard: Option<Guard>) -> bool {
        let outcome = match deed {
            "report" => return self.feed(guard).is_none(),
            "find" => return self.take(KeyStep::Find(FIRST), guard) == Some(RowReply::Live),
            "remove" => {
                let removal = KeyStep::Remove { id: FIRST, tick: self.now };
                return self.take(removal, guard) == Some(RowReply::Removed(FIRST));
            }
            "board" => self.write(SECOND, Action::Board { vehicle: FIRST }, guard),
            "steer" => self.write(FIRST, Action::Steer(EAST), guard),
            "set" => self.write(FIRST, set(), guard),
            _ => self.write(FIRST, Action::Retire, guard),
        };
        assert!(matches!(outcome, Applied(_) | TryAgain(Overtaken)), "{deed}: {outcome:?}");
        outcome != TryAgain(Overtaken)
    }
}

#[test]
fn an_old_write_is_refused_exactly_if_it_could_undo_a_newer_one_and_applies_when_it_is_asked_for_again()
 {
    let motion = ["report", "steer"];
    for old in ["report", "steer", "set", "remove", "retire"] {
        for new in ["report", "steer", "set", "board", "find"] {
            for is_bare in [false, true] {
                let mut land = parked();
                assert!(land.perform("set", Some(land.guard(1))));
                let guard = land.guard(OLD);
                assert!(land.perform(new, (!is_bare).then(|| land.guard(NEW))));
                let could_undo = old.starts_with("re") && old != "report"
                    || motion.contains(&old) == motion.contains(&new);
                assert_eq!(land.perform(old, Some(guard)), !could_undo, "{old} after {new}");
                let again = Guard { since: land.now, ..guard };
                assert!(!could_undo || land.perform(old, Some(again)), "{old} after {new}");
            }
        }
    }
}

#[test]
fn a_writer_passes_its_own_marks_and_a_bare_write_passes_all() {
    let mut land = parked();
    let guard = Some(land.guard(OLD));
    assert!(["set", "set", "report", "steer"].iter().all(|it| land.perform(it, guard)));
    assert!(land.perform("set", None));
    assert!(!land.perform("set", guard));
}

#[test]
fn what_has_no_marks_counts_as_written_with_all_else_that_has_none_in_any_format() {
    for format in [Format(11), FORMAT] {
        let mut land = parked_in(format);
        let old = land.guard(OLD);
        assert!(land.perform("set", None));
        assert!(!land.perform("set", Some(old)));
        let again = Guard { since: land.now, ..old };
        assert!(land.perform("set", None));
        assert!(!land.perform("set", Some(again)), "a refusal begins its marks");
        assert!(land.perform("set", Some(Guard { since: land.now, ..old })));
    }
}

#[test]
fn a_bare_write_before_the_upgrade_is_not_undone_after_it() {
    let mut land = parked_in(Format(11));
    let old = land.guard(OLD);
    assert!(land.perform("set", None));
    let amendment = land.enact(&[Clause::Format12]);
    land.adopt(amendment, &[A]);
    land.run(2);
    assert!(!land.perform("set", Some(old)));
}

#[test]
fn marks_cross_a_border_with_a_rider_while_they_are_fresh_and_bare_writes_add_nothing_to_a_release()
{
    for (is_bare, wait) in [(true, 0), (false, 0), (false, MARKS_TRAVEL_TICKS)] {
        let mut land = parked();
        assert!(land.perform("board", None));
        // It has a tick of the next region that is later than the newer write, as if that were ahead.
        let old = Guard { here: land.now.plus(2), ..land.guard(OLD) };
        let new = (!is_bare).then(|| land.guard(NEW));
        assert_eq!(land.write(SECOND, set(), new), Applied(Some(SECOND)));
        let seen = land.now;
        land.run_unchecked(wait);
        land.write(
            FIRST,
            Action::Drive { speed: 100_000, plan: Plan::Goto(metres(150, 10)) },
            None,
        );
        land.run(60);
        assert_eq!(land.home(SECOND), Some(B));
        let batches = land.history[1].iter().flat_map(|it| &it.inputs.batches);
        let release = batches.flat_map(|(_, it)| &it.releases).next().unwrap().clone();
        let has_marks = !is_bare && wait == 0;
        assert_eq!((release.traveller.marks, release.riders[0].marks.is_some()), (None, has_marks));
        assert_eq!(land.write(SECOND, set(), Some(old)), TryAgain(Overtaken));
        let outcome = land.write(SECOND, set(), Some(Guard { since: seen, ..old }));
        assert_eq!(outcome != TryAgain(Overtaken), has_marks);
    }
}

#[test]
fn a_key_that_has_been_freed_since_is_not_bound_even_once_that_is_forgotten() {
    let (mut land, key) = (parked(), key().digest());
    let old = Some(land.guard(OLD));
    land.take(KeyStep::Unbind { key, id: None, revives_from: land.now }, None);
    for wait in [0, COMMAND_LIFETIME_TICKS_MAX + 1] {
        land.run_unchecked(wait);
        let bind = KeyStep::Bind { key, id: FIRST, tick: land.now };
        assert_eq!(land.take(bind, old), Some(RowReply::Overtaken));
    }
    let bound = land.take(KeyStep::Bind { key, id: FIRST, tick: land.now }, Some(land.guard(OLD)));
    assert!(matches!(bound, Some(RowReply::Bound { .. })));
}

#[test]
fn an_old_closure_or_erasure_undoes_no_newer_one() {
    let name: ShapeKey = decode(&[0; 16]).unwrap();
    let drawings = Drawings::from([(name, [1][..].into())]);
    let draw = ShapeOrder::Draw { uploads: Vec::new(), rest: encode(&drawings).into() };
    let shapes = |order: ShapeOrder| Order::Shapes(AgencyId(0), order.into());
    let close = |kind| Order::Close { region: A, kinds: Kinds::from_iter([kind]) };
    let erase = ShapeOrder::Erase([name].into());
    for (old, new) in [(close(Kind::Fire), close(Kind::Person)), (shapes(erase), shapes(draw))] {
        for is_bare in [false, true] {
            let mut land = parked();
            let guard = land.guard(OLD);
            let newer = new.clone().with_guard((!is_bare).then(|| land.guard(NEW)));
            assert_eq!(land.order(A, newer), Applied(None));
            let mut command = land.command(old.clone().with_guard(Some(guard)));
            assert_eq!(land.send(A, &command), TryAgain(Overtaken));
            command.order = old.clone().with_guard(Some(land.guard(OLD)));
            assert_eq!(land.send(A, &command), Applied(None));
        }
    }
}

/// Has it refused twice, so many ticks apart, while `busy` writes in between. Returns its next guard.
fn earn_turn(
    land: &mut Land,
    agency: u16,
    action: &Action,
    ticks: u32,
    busy: fn(&mut Land),
) -> Guard {
    let mut guard = land.guard(OLD);
    for _ in 0..2 {
        (1..ticks).for_each(|_| busy(land));
        assert_eq!(land.write_as(agency, FIRST, action.clone(), Some(guard)), TryAgain(Overtaken));
        guard = Guard {
            since: land.now,
            first_refused: guard.first_refused.or(Some(land.now)),
            ..guard
        };
    }
    guard
}

#[test]
fn a_feed_waits_for_a_write_that_it_has_overtaken_twice_and_not_for_long_if_that_never_comes() {
    for comes in [true, false] {
        let mut land = parked();
        let feed = |land: &mut Land| assert_eq!(land.feed(None), None);
        let guard = earn_turn(&mut land, 0, &Action::Steer(EAST), 10, feed);
        for _ in 1..20 {
            let later = Guard { first_refused: Some(land.now), ..land.guard(NEW) };
            assert_eq!(
                land.feed(land.now.0.is_multiple_of(2).then_some(later)),
                Some(RowReply::Overtaken)
            );
        }
        if comes {
            assert!(land.perform("steer", Some(guard)));
        } else {
            assert!(!land.perform("report", None));
        }
        assert!(land.perform("report", None));
    }
}

#[test]
fn a_borrower_holds_up_no_recall_whatever_it_claims_to_have_waited() {
    let mut land = parked();
    land.act(FIRST, Action::Offer(AgencyId(1)));
    assert_eq!(land.write_as(1, FIRST, Action::Accept, None), Applied(Some(FIRST)));
    let claim = Some(Guard { first_refused: Some(Tick(0)), ..Guard::default() });
    assert_eq!(land.write_as(1, FIRST, set(), claim), TryAgain(Overtaken));
    let busy = |land: &mut Land| {
        let guard = Guard { since: Tick::NEVER, first_refused: Some(Tick(0)), ..Guard::default() };
        assert_eq!(land.write_as(1, FIRST, set(), Some(guard)), Applied(Some(FIRST)));
    };
    let guard = earn_turn(&mut land, 0, &Action::Recall, 3, busy);
    assert_eq!(land.write_as(1, FIRST, set(), claim), TryAgain(Overtaken));
    assert_eq!(land.write(FIRST, Action::Recall, Some(guard)), Applied(Some(FIRST)));
}

#[test]
fn a_stranger_takes_no_turn() {
    let mut land = parked();
    assert!(land.perform("set", Some(land.guard(NEW))));
    let claim = Some(Guard { first_refused: Some(Tick(0)), ..Guard::default() });
    assert_eq!(land.write_as(1, FIRST, set(), claim), Outcome::Rejected(Rejection::WrongAgency));
    assert!(land.perform("set", None));
}

#[test]
fn a_guarded_boarding_overtakes_no_write_to_a_third_entity() {
    let all = [Kind::Vehicle, Kind::Person, Kind::Person];
    let mut land = Land::new(&all.map(|it| entity(it, metres(10, 10), Plan::Stop)));
    land.run(3);
    let guard = Some(land.guard(OLD));
    assert!(land.perform("board", guard));
    assert_eq!(land.write(THIRD, set(), guard), Applied(Some(THIRD)));
}
