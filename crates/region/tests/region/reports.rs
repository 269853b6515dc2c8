//! Position reports, and the steps by which keys get and lose their entities.

use baton_protocol::{
    Action, AgencyId, Attributes, BINDING_AGE_TICKS_MAX, Bulletin, COMMAND_LIFETIME_TICKS_MAX,
    Clause, Course, Creation, EntityId, EntityKey, Event, FORMAT, Fix, Format, KeyDigest, KeyStep,
    Kind, Order, Outcome, Plan, Point, PositionReport, RegionId, Rejection, Renewal, RowReply,
    Spawn, Status, Tick, Velocity,
};

use crate::land::{A, B, C, D, FIRST, Land, SECOND, THIRD, entity, metres};

/// It goes east by a metre a second.
fn seen(at: Point, tick: Tick) -> PositionReport {
    PositionReport { at, velocity: Velocity { x: 1_000, y: 0 }, fix: Fix::at(tick) }
}

fn parked() -> Land {
    Land::new(&[entity(Kind::Vehicle, metres(10, 10), Plan::Stop)])
}

fn key(n: u32) -> EntityKey {
    format!("car {n}").parse().unwrap()
}

fn keys_of(home: RegionId) -> impl Iterator<Item = KeyDigest> {
    (0..).map(|n| key(n).digest()).filter(move |it| it.home(4) == home)
}

fn bound(id: EntityId, revives_from: u32) -> RowReply {
    RowReply::Bound { id, revives_from: Tick(revives_from) }
}

fn create(id: EntityId) -> KeyStep {
    let (kind, at, attributes) = (Kind::Vehicle, metres(5, 5), Attributes::default());
    let spawn = Spawn::unlabelled(kind, at, 0, Plan::Stop, attributes);
    KeyStep::Create(Box::new(Creation { id, key: key(0), spawn, report: Some(seen(at, Tick(1))) }))
}

impl Land {
    fn bulletin(&mut self, to: RegionId, agency: u16, bulletin: Bulletin) -> Vec<(u32, RowReply)> {
        let command = self.command(Order::Bulletin(to, bulletin.into()));
        assert_eq!(self.send_as(to, agency, 1, &command), Outcome::Applied(None));
        let events = self.history[to.index()].last().unwrap().events.iter();
        let reply = |event: &Event| match *event {
            Event::Replied { row, reply } => Some((row, reply)),
            _ => None,
        };
        events.filter_map(reply).collect()
    }

    fn step_as(&mut self, to: RegionId, agency: u16, step: KeyStep) -> RowReply {
        self.bulletin(to, agency, Bulletin { steps: vec![step], reports: Vec::new() })[0].1
    }

    fn step(&mut self, to: RegionId, step: KeyStep) -> RowReply {
        self.step_as(to, 0, step)
    }

    fn report(&mut self, to: RegionId, id: EntityId, report: PositionReport) -> Option<RowReply> {
        let bulletin = Bulletin { steps: Vec::new(), reports: vec![(id, report)] };
        self.bulletin(to, 0, bulletin).pop().map(|(_, reply)| reply)
    }
}

#[test]
fn an_entity_goes_on_from_the_tick_of_its_report_for_fifteen_seconds() {
    let mut land = parked();
    land.run(29);
    let fix = Fix { tick: Tick(10), altitude: Some(-3), heading: Some(9_000) };
    assert_eq!(
        land.report(A, FIRST, PositionReport { fix, ..seen(metres(40, 50), fix.tick) }),
        None
    );
    assert_eq!((land.position(FIRST), land.entity(FIRST).extras.fix), (metres(41, 50), Some(fix)));
    land.run(400);
    assert_eq!(land.position(FIRST), metres(55, 50));

    let [soon, too_soon] = [41, 43].map(|ticks| seen(metres(20, 20), land.now.plus(ticks)));
    assert_eq!(land.report(A, FIRST, soon), None);
    assert_eq!(land.position(FIRST), metres(18, 20));
    assert_eq!(land.report(A, FIRST, too_soon), Some(RowReply::Rejected(Rejection::Malformed)));
}

#[test]
fn a_reported_heading_lasts_until_its_entity_is_driven_steered_or_carried() {
    let mut land =
        Land::new(&[Kind::Vehicle, Kind::Person].map(|it| entity(it, metres(9, 9), Plan::Stop)));
    let fix = Fix { tick: Tick(1), altitude: Some(5), heading: Some(27_000) };
    for id in [FIRST, SECOND] {
        land.report(A, id, PositionReport { fix, ..seen(metres(9, 9), fix.tick) });
    }
    let drive = |plan| Action::Drive { speed: 1_000, plan };
    land.act(FIRST, drive(Plan::Stop));
    assert_eq!(land.entity(FIRST).extras.fix, Some(fix));
    land.act(SECOND, Action::Board { vehicle: FIRST });
    land.act(FIRST, drive(Plan::Coast(Velocity { x: 1, y: 0 })));
    land.act(FIRST, drive(Plan::Stop));
    land.act(SECOND, Action::Alight);
    for id in [FIRST, SECOND] {
        assert_eq!(land.entity(id).extras.fix, Some(Fix { heading: None, ..fix }));
    }

    let fix = Fix { tick: land.now, ..fix };
    land.report(A, FIRST, PositionReport { fix, ..seen(metres(9, 9), fix.tick) });
    land.act(FIRST, Action::Steer(Velocity { x: 0, y: 1 }));
    assert_eq!(land.entity(FIRST).extras.fix, Some(Fix { heading: None, ..fix }));
    assert_eq!(land.entity(FIRST).motion.velocity, Velocity { x: 0, y: 1_000 });
}

#[test]
fn only_the_rows_that_fail_are_answered() {
    let mut land =
        Land::new(&[Kind::Vehicle, Kind::Person].map(|it| entity(it, metres(9, 9), Plan::Stop)));
    land.act(SECOND, Action::Board { vehicle: FIRST });
    let at = |x, tick| seen(metres(x, 50), Tick(tick));
    let reports = vec![
        (FIRST, at(30, 2)),
        (FIRST, at(31, 2)),
        (FIRST, at(32, 1)),
        (FIRST, at(200, 3)),
        (SECOND, at(33, 2)),
        (THIRD, at(34, 2)),
    ];
    let rejected = RowReply::Rejected;
    assert_eq!(
        land.bulletin(A, 0, Bulletin { steps: vec![KeyStep::Find(FIRST)], reports }),
        [
            (0, RowReply::Live),
            (2, RowReply::Superseded),
            (3, RowReply::Superseded),
            (4, rejected(Rejection::Malformed)),
            (5, rejected(Rejection::Impossible)),
            (6, RowReply::NotHere),
        ]
    );
    let steps = vec![KeyStep::Remove { id: FIRST, tick: Tick(3) }];
    let theft = land.bulletin(A, 1, Bulletin { steps, reports: vec![(FIRST, at(70, 3))] });
    assert_eq!(theft, [0, 1].map(|row| (row, rejected(Rejection::WrongAgency))));
    assert_eq!(land.position(FIRST), Point { x: 30_050, y: 50_000 });
}

#[test]
fn a_report_beyond_a_border_moves_its_entity_by_one_handoff_for_each_border() {
    let mut land = parked();
    land.report(A, FIRST, seen(metres(150, 150), Tick(1)));
    assert_eq!(land.report(A, FIRST, seen(metres(1, 1), Tick(2))), Some(RowReply::Crossing(D)));
    land.run(19);
    assert_eq!((land.home(FIRST), land.entity(FIRST).hops), (Some(D), 1));
    assert_eq!(land.position(FIRST), metres(151, 150));
    assert_eq!(land.report(D, FIRST, seen(metres(1, 1), Tick(1))), Some(RowReply::Superseded));
}

#[test]
fn reports_neither_pass_a_closure_nor_ask_it_more_often() {
    let mut land = parked();
    land.close(B, &[Kind::Vehicle]);
    for _ in 0..20 {
        land.report(A, FIRST, seen(metres(150, 70), land.now));
    }
    assert_eq!(land.seen(B, |it| matches!(it, Event::Refused { .. }).then_some(())).len(), 1);
    assert!(matches!(land.entity(FIRST).status, Status::Refused { to: B, .. }));
    land.report(A, FIRST, seen(metres(50, 170), land.now));
    land.run(1);
    assert_eq!((land.home(FIRST), land.entity(FIRST).status), (Some(C), Status::Free));
}

#[test]
fn an_entity_that_is_let_in_late_is_where_its_report_has_it_by_then() {
    for is_closed in [true, false] {
        let mut land = parked();
        land.close(B, if is_closed { &[Kind::Vehicle] } else { &[] });
        land.cut.extend((!is_closed).then_some((A, B)));
        land.report(A, FIRST, seen(metres(99, 50), land.now));
        land.run(400);
        land.cut.clear();
        land.close(B, &[]);
        land.run(40);
        assert_eq!(land.position(FIRST), metres(114, 50), "it moves on late");
    }
}

#[test]
fn a_reported_entity_waits_at_a_border_only_while_its_report_has_it_beyond() {
    let ways = [(-1_000, 0, metres(90, 95)), (0, 1_000, metres(105, 110))];
    for (is_severed, (x, y, end)) in [true, false].into_iter().flat_map(|it| ways.map(|w| (it, w)))
    {
        let mut land = parked();
        land.next[A.index()].forks.extend(is_severed.then_some(B));
        land.close(B, &[Kind::Vehicle]);
        let velocity = Velocity { x, y };
        land.report(A, FIRST, PositionReport { velocity, ..seen(metres(105, 95), land.now) });
        land.run(400);
        let is_free = land.home(FIRST).is_some() && land.entity(FIRST).status == Status::Free;
        assert!(is_free, "it waits for good");
        assert_eq!(land.position(FIRST), end);
    }
}

#[test]
fn a_reported_entity_stops_before_the_edge_of_the_world() {
    let mut land = parked();
    let velocity = Velocity { x: -20_000, y: 0 };
    land.report(A, FIRST, PositionReport { velocity, ..seen(Point { x: 3_500, y: 9 }, Tick(1)) });
    land.run(20);
    assert_eq!(land.position(FIRST), Point { x: 500, y: 9 });
}

#[test]
fn a_home_binds_a_key_to_one_id_at_a_time_for_each_agency() {
    let (mut land, key) = (parked(), keys_of(C).next().unwrap());
    let bind = |id, tick| KeyStep::Bind { key, id, tick: Tick(tick) };
    let unbind = |id| KeyStep::Unbind { key, id: Some(id), revives_from: Tick(8) };
    assert_eq!(land.step(A, bind(SECOND, 1)), RowReply::Rejected(Rejection::Malformed));
    assert_eq!(land.step(C, bind(SECOND, 1)), bound(SECOND, 0));
    assert_eq!(land.step(C, bind(THIRD, 2)), bound(SECOND, 0));
    assert_eq!(land.step_as(C, 1, bind(THIRD, 2)), bound(THIRD, 0));
    assert_eq!(land.step(C, unbind(THIRD)), bound(SECOND, 0));
    assert_eq!(land.step(C, unbind(SECOND)), RowReply::Free { revives_from: Tick(8) });
    assert_eq!(land.step(C, bind(THIRD, 7)), RowReply::Free { revives_from: Tick(8) });
    for (given, kept) in [(9, 9), (3, 9)] {
        let put_off = KeyStep::Unbind { key, id: None, revives_from: Tick(given) };
        assert_eq!(land.step(C, put_off), RowReply::Free { revives_from: Tick(kept) });
    }
    land.run_unchecked(BINDING_AGE_TICKS_MAX + 1);
    assert_eq!(land.step(C, bind(THIRD, 10)), RowReply::Rejected(Rejection::Expired));
    assert_eq!(land.step(C, bind(THIRD, 12)), bound(THIRD, 9));
    assert_eq!(land.step(C, unbind(THIRD)), RowReply::Free { revives_from: Tick(9) });
}

#[test]
fn a_reserved_id_makes_one_entity_for_its_own_agency_or_none() {
    let mut land = parked();
    assert_eq!(land.step(A, create(SECOND)), RowReply::NotHere);
    assert_eq!(land.step(A, KeyStep::Reserve), RowReply::Reserved(SECOND));
    assert_eq!(land.step(A, KeyStep::Find(SECOND)), RowReply::Unborn);
    assert_eq!(land.step_as(A, 1, create(SECOND)), RowReply::NotHere);
    assert_eq!(land.step(A, create(SECOND)), RowReply::Created);
    assert_eq!(
        (land.entity(SECOND).agency, &land.entity(SECOND).extras.key),
        (AgencyId(0), &Some(key(0)))
    );
    assert_eq!(land.step(A, create(SECOND)), RowReply::Live);

    let remove = |id, tick| KeyStep::Remove { id, tick: Tick(tick) };
    assert_eq!(land.step(A, remove(SECOND, 0)), RowReply::Superseded);
    assert_eq!(land.step(A, remove(SECOND, 1)), RowReply::Removed(SECOND));
    assert_eq!(land.step(A, create(SECOND)), RowReply::Gone { revives_from: Tick(2) });
    land.act(FIRST, Action::Retire);
    assert_eq!(land.step(A, KeyStep::Find(FIRST)), RowReply::Gone { revives_from: land.now });

    assert_eq!(land.step(A, KeyStep::Reserve), RowReply::Reserved(THIRD));
    land.run_unchecked(COMMAND_LIFETIME_TICKS_MAX);
    assert_eq!([SECOND, THIRD].map(|id| land.step(A, create(id))), [RowReply::NotHere; 2]);
}

#[test]
fn keys_and_their_entities_keep_to_the_quotas() {
    let mut land = Land::with(&[], |charter| {
        let quotas = &mut charter.agencies[0].quotas;
        (quotas.entities_max, quotas.records_max) = (1, 2);
    });
    let over = RowReply::Rejected(Rejection::OverQuota);
    let reserved = [(); 3].map(|()| land.step(A, KeyStep::Reserve));
    assert_eq!(reserved, [RowReply::Reserved(FIRST), RowReply::Reserved(SECOND), RowReply::Busy]);
    assert_eq!([FIRST, SECOND].map(|id| land.step(A, create(id))), [RowReply::Created, over]);
    assert_eq!(land.step(A, KeyStep::Find(SECOND)), RowReply::Gone { revives_from: Tick(0) });
    assert_eq!(land.step(A, KeyStep::Reserve), over);
    let bind = |key| land.step(B, KeyStep::Bind { key, id: FIRST, tick: Tick(1) });
    assert_eq!(Vec::from_iter(keys_of(B).take(2).map(bind)), [bound(FIRST, 0), over]);
}

#[test]
fn a_renewal_supersedes_older_rows_while_its_entity_is_on_that_course() {
    let mut land = parked();
    let report = seen(metres(20, 10), Tick(1));
    land.report(A, FIRST, report);
    let course = Course::of(&report.motion_from(land.now, &land.fixture.world), report.fix);
    let renew = |tick| KeyStep::Renew(Renewal { id: FIRST, tick: Tick(tick), course });
    let steps = vec![renew(5), renew(9), renew(9), KeyStep::Remove { id: FIRST, tick: Tick(8) }];
    let reports = vec![(FIRST, seen(metres(30, 10), Tick(9)))];
    let replies = land.bulletin(A, 0, Bulletin { steps, reports });
    assert_eq!(replies, [2, 3, 4].map(|row| (row, RowReply::Superseded)));
    assert_eq!(land.step(A, renew(999)), RowReply::Rejected(Rejection::Malformed));
    assert_eq!(land.step_as(A, 1, renew(10)), RowReply::Rejected(Rejection::WrongAgency));
    assert_eq!(land.report(A, FIRST, seen(metres(30, 10), Tick(10))), None);
    assert_eq!(land.step(A, renew(11)), RowReply::Live);
}

/// A vehicle and a person who stand together, in a world that was made in this format.
fn pair_in(format: Format) -> Land {
    let pair = [Kind::Vehicle, Kind::Person].map(|it| entity(it, metres(9, 9), Plan::Stop));
    Land::with(&pair, |charter| charter.format = format)
}

#[test]
fn from_format_11_a_late_report_stops_its_entity_where_a_timely_one_does() {
    let stop = |format, (x, y), late| {
        let mut land = pair_in(format);
        land.run(late);
        let (at, velocity) = (Point { x: 80_000, y: 10_003 }, Velocity { x, y });
        assert_eq!(land.report(A, FIRST, PositionReport { velocity, ..seen(at, Tick(1)) }), None);
        land.run(400);
        land.position(FIRST)
    };
    for velocity in [(-5_000, -5_000), (-7_001, -1_333), (-33_333, 4_999), (30_000, -9_000)] {
        for late in [160, 299, 1_000] {
            assert_eq!(stop(FORMAT, velocity, late), stop(FORMAT, velocity, 0), "{velocity:?}");
        }
    }
    assert_eq!(stop(FORMAT, (-5_000, -5_000), 160), Point { x: 70_000, y: 3 });
    assert_eq!(stop(Format(10), (-5_000, -5_000), 160), metres(40, 0));
}

#[test]
fn from_format_11_a_rider_alights_at_its_vehicles_altitude() {
    let ways_out = [(SECOND, Action::Alight), (FIRST, Action::Retire)];
    let cases =
        [(FORMAT, Some(12), Some(12)), (FORMAT, None, None), (Format(10), Some(12), Some(9))];
    for (format, of_vehicle, of_rider) in cases {
        for (id, way_out) in ways_out.clone() {
            let mut land = pair_in(format);
            for (id, altitude) in [(FIRST, of_vehicle), (SECOND, Some(9))] {
                let fix = Fix { altitude, ..Fix::at(Tick(1)) };
                land.report(A, id, PositionReport { fix, ..seen(metres(9, 9), fix.tick) });
            }
            land.act(SECOND, Action::Board { vehicle: FIRST });
            land.act(id, way_out);
            let fix = Fix { altitude: of_rider, ..Fix::at(Tick(1)) };
            assert_eq!(land.entity(SECOND).extras.fix, Some(fix));
        }
    }
}

#[test]
fn a_row_that_is_too_old_has_no_effect_once_its_world_has_taken_up_format_11() {
    let mut land = pair_in(Format(10));
    land.run_unchecked(BINDING_AGE_TICKS_MAX + 100);
    let old = seen(metres(20, 10), Tick(1));
    assert_eq!(land.report(A, FIRST, old), None);
    let course = Course::of(&land.entity(FIRST).motion, old.fix);
    land.adopt(land.enact(&[Clause::Format11]), &[A, B, C, D]);

    let (expired, tick) = (RowReply::Rejected(Rejection::Expired), Tick(2));
    assert_eq!(land.step(A, KeyStep::Reserve), RowReply::Reserved(THIRD));
    let renewal = KeyStep::Renew(Renewal { id: FIRST, tick, course });
    for step in [renewal, KeyStep::Remove { id: SECOND, tick }, create(THIRD)] {
        assert_eq!(land.step(A, step), expired);
    }
    for (age, reply) in [(BINDING_AGE_TICKS_MAX + 1, Some(expired)), (BINDING_AGE_TICKS_MAX, None)]
    {
        assert_eq!(land.position(SECOND), metres(9, 9));
        let report = seen(metres(50, 50), land.now.next().minus(age));
        assert_eq!(land.report(A, SECOND, report), reply);
    }
}
