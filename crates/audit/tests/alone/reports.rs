//! Position reports, and the keys of entities.

use baton_audit::{Breach, Coverage};
use baton_protocol::{
    Action, AgencyId, CommandId, Entity, EntityId, Event, FORMAT, Fix, Format, Kind, Motion, Order,
    Outcome, Point, RegionId, Reported, RowReply, Status, Tick, Velocity,
};

use crate::story::{
    Change, EAST, FIRST, OWNER, SECOND, Story, WEST, changed, command_id, rider, standing,
};

fn bulletin(agency: AgencyId) -> Event {
    let command = CommandId { agency, ..command_id(1) };
    Event::Answered { command, outcome: Outcome::Applied(None) }
}

fn replied(reply: RowReply) -> Event {
    Event::Replied { row: 0, reply }
}

/// What a report from tick 8 does at tick 10.
fn report(change: Change<Reported>) -> Event {
    let still = Motion::still(Point { x: 60_000, y: 9_000 }, Tick(10));
    let motion = Motion { velocity: Velocity { x: 100, y: 0 }, until: Tick(308), ..still };
    let reported = Reported { id: FIRST, motion, fix: Fix::at(Tick(8)), waits: false };
    Event::Reported(changed(&reported, change))
}

fn reporting(events: impl IntoIterator<Item = Event>) -> Story {
    Story::new([standing(Kind::Vehicle, 500, 500), rider()]).at(WEST, 10, events)
}

#[test]
fn only_its_own_agencys_newer_report_moves_an_entity() {
    let (first, second) = (report(|_| {}), report(|it| it.fix.tick = Tick(9)));
    assert_eq!(reporting([bulletin(OWNER), first.clone(), second.clone()]).passes().reports, 2);
    reporting([first.clone()]).breaks(&[(Breach::Seizure, "reported by no agency")]);
    reporting([bulletin(AgencyId(2)), first.clone()]).breaks(&[(Breach::WrongAgency, "agency 1")]);
    for earlier in [second, first.clone()] {
        reporting([bulletin(OWNER), earlier, first.clone()])
            .breaks(&[(Breach::StaleReport, "a report from tick 8 undid")]);
    }
}

#[test]
fn a_report_has_only_the_effects_that_the_rules_give_it() {
    let wrongs: [Change<Reported>; 7] = [
        |it| it.motion.until = Tick(309),
        |it| it.motion.since = Tick(11),
        |it| it.motion.velocity.y = -700,
        |it| it.fix.tick = Tick(51),
        |it| it.fix.heading = Some(36_000),
        |it| it.waits = true,
        |it| it.id = SECOND,
    ];
    for wrong in wrongs {
        reporting([bulletin(OWNER), report(wrong)]).breaks(&[(Breach::WrongEffect, "no report")]);
    }
    reporting([bulletin(OWNER), report(|it| it.motion.from.x = 250_000)])
        .breaks(&[(Breach::Astray, "neither released nor held")]);
}

#[test]
fn from_format_10_a_reported_entity_waits_for_just_as_long_as_it_is_beyond_its_border() {
    let (from, velocity) = (Point { x: 100_900, y: 500 }, Velocity { x: -2_000, y: 0 });
    let motion = Motion { from, velocity, since: Tick(0), until: Tick(300), leg: 0 };
    let status = Status::Refused { to: EAST, retry: Tick(99) };
    let mut car = Entity { motion, status, ..standing(Kind::Vehicle, 0, 0) };
    car.extras.edit(|parts| parts.fix = Some(Fix::at(Tick(0))));
    let freed = |story: &Story, tick| story.at(WEST, tick, [Event::Moved { id: FIRST, motion }]);

    let story = Story::new([car.clone()]);
    freed(&story, 10).passes();
    freed(&story, 11).breaks(&[(Breach::MissedWake, "its report has left")]);
    story.breaks(&[(Breach::MissedWake, "its report has left")]);
    let undue = [(Breach::Seizure, "no cause"), (Breach::Teleport, "jumps"), (Breach::Astray, "")];
    freed(&story, 9).breaks(&undue);

    let older = Story::with([car], |charter| charter.format = Format(9));
    older.passes();
    freed(&older, 10).breaks(&undue[..2]);
}

/// The region's first entity gets the key "car".
fn birth(story: &Story, region: RegionId, tick: u32, agency: AgencyId) -> Story {
    let (id, x) = (EntityId::new(region, 0), 100_000 * i32::from(region.0));
    let mut car = Entity { id, agency, born: Tick(tick), ..standing(Kind::Vehicle, x, 500) };
    car.extras.edit(|parts| parts.key = "car".parse().ok());
    let reserved = story.at(region, 2, [bulletin(agency), replied(RowReply::Reserved(id))]);
    reserved.at(
        region,
        tick,
        [bulletin(agency), replied(RowReply::Created), Event::Spawned(car.into())],
    )
}

#[test]
fn a_key_has_one_entity_at_each_tick_in_the_whole_world() {
    let removal = [bulletin(OWNER), replied(RowReply::Removed(FIRST)), Event::Retired(FIRST)];
    let first_life = birth(&Story::new([]), WEST, 5, OWNER).at(WEST, 20, removal);
    birth(&first_life, EAST, 21, OWNER).passes();
    birth(&first_life, EAST, 10, AgencyId(2)).passes();
    let doubled = birth(&first_life, EAST, 19, OWNER);
    doubled.breaks(&[(Breach::KeyDoubled, "\"car\"")]);
    let watched = Story { coverage: Coverage::Passive, ..doubled }.passes();
    assert_eq!(watched.doubled_keys, [(OWNER, 1)].into());
}

#[test]
fn an_entity_is_created_only_with_an_id_that_its_agency_reserved() {
    let mut story = birth(&Story::new([]), WEST, 5, OWNER);
    story.events.get_mut(&(WEST, 2)).unwrap()[0] = bulletin(AgencyId(2));
    story.breaks(&[(Breach::WrongId, "not reserved for its agency")]);
}

#[test]
fn from_format_11_no_report_is_applied_that_is_too_old() {
    let applied_at = |format, tick| {
        let motion = Motion::still(Point { x: 60_000, y: 9_000 }, Tick(tick));
        let reported = Reported { id: FIRST, motion, fix: Fix::at(Tick(8)), waits: false };
        let story = Story::with([standing(Kind::Vehicle, 500, 500)], |it| it.format = format);
        story.until(6_010).at(WEST, tick, [bulletin(OWNER), Event::Reported(reported)])
    };
    applied_at(FORMAT, 6_008).passes();
    applied_at(FORMAT, 6_009).breaks(&[(Breach::StaleReport, "too old")]);
    applied_at(Format(10), 6_009).passes();
}

#[test]
fn from_format_11_a_rider_alights_at_its_vehicles_altitude() {
    let at = |altitude, mut entity: Entity| {
        let fix = Fix { altitude: Some(altitude), ..Fix::at(Tick(0)) };
        entity.extras.edit(|parts| parts.fix = Some(fix));
        entity
    };
    let both = [at(12, standing(Kind::Vehicle, 500, 500)), at(9, rider())];
    let ways_out =
        [(SECOND, Action::Alight, None), (FIRST, Action::Retire, Some(Event::Retired(FIRST)))];
    for (id, action, last) in ways_out {
        let alights = |format, altitude| {
            let motion = Motion::still(rider().motion.from, Tick(10));
            let free = at(altitude, Entity { status: Status::Free, motion, ..rider() });
            let events = [Event::Changed(free.into())].into_iter().chain(last.clone());
            let story = Story::with(both.clone(), |charter| charter.format = format);
            story.obeying(command_id(1), Order::Entity(id, action.clone()), (WEST, 10), events)
        };
        for (format, due, undue) in [(FORMAT, 12, 9), (Format(10), 9, 12)] {
            alights(format, due).passes();
            let wrong = [(Breach::Seizure, ""), (Breach::WrongEffect, "")];
            alights(format, undue).breaks(&wrong[..if last.is_some() { 1 } else { 2 }]);
        }
    }
}
