//! Servers' word on where an entity is, and on where it is not.

use super::*;

const HERE: Sighting =
    Sighting { region: WEST, tick: Tick(90), presence: Presence::Live { hops: 2 }, since: None };

fn saw(sightings: &[Sighting]) -> Response {
    let found = sightings.iter().map(|sighting| (TRUCK, *sighting)).collect();
    Response::Located { query: 1, found, current: vec![WEST, MIDDLE] }
}

fn search(answers: &[(u16, Response)]) -> Result<Sighting, Error> {
    let mut bench = puppets();
    let ticket = bench.ask(|session, _| session.locate(TRUCK));
    answers.iter().for_each(|(server, answer)| bench.say(*server, answer));
    match bench.wait_for(ticket) {
        News::Located(_, sighting, _) => Ok(*sighting),
        _ => Err(bench.error(ticket).expect("a failure")),
    }
}

#[test]
fn a_sighting_needs_f_plus_one_replicas_of_its_region_that_say_the_same() {
    let with = |server, second| search(&[(1, saw(&[HERE])), (server, second)]).ok();
    assert_eq!(with(2, saw(&[HERE])), Some(HERE));
    assert_eq!(with(1, saw(&[HERE])), None);
    assert_eq!(with(OUTSIDER.0, saw(&[HERE])), None);
    assert_eq!(with(2, saw(&[Sighting { region: MIDDLE, ..HERE }])), None);
    assert_eq!(with(2, saw(&[Sighting { region: EAST, ..HERE }])), None);
    assert_eq!(with(2, saw(&[Sighting { presence: Presence::Live { hops: 3 }, ..HERE }])), None);
    for (query, id) in [(2, TRUCK), (1, EntityId(1))] {
        let found = vec![(id, HERE)];
        assert_eq!(with(2, Response::Located { query, found, current: Vec::new() }), None);
    }
}

#[test]
fn a_server_counts_once_for_a_sighting_and_answers_once() {
    assert!(search(&[(1, saw(&[HERE, Sighting { tick: Tick(91), ..HERE }]))]).is_err());
    assert!(search(&[(1, saw(&[HERE])), (2, saw(&[])), (2, saw(&[HERE]))]).is_err());
}

#[test]
fn only_so_many_sightings_of_one_entity_are_kept_from_one_server() {
    for (others, is_found) in [(7, true), (8, false)] {
        let other = |hops: u32| Sighting { presence: Presence::Live { hops: 100 + hops }, ..HERE };
        let many = Vec::from_iter((0..others).map(other).chain([HERE]));
        assert_eq!(search(&[(1, saw(&[HERE])), (2, saw(&many))]).is_ok(), is_found);
    }
}

/// A server answers for each of its regions, in their order and not in the traveller's.
#[test]
fn a_long_trail_of_releases_does_not_hide_its_end() {
    let left = |hops| Sighting { presence: Presence::Released { hops, to: MIDDLE }, ..HERE };
    let ends = [Presence::Live { hops: 20 }, left(20).presence, Presence::Retired];
    for (presence, position) in ends.into_iter().flat_map(|it| [0, 9, 20].map(|at| (it, at))) {
        let (end, mut trail) = (Sighting { presence, ..HERE }, Vec::from_iter((0..20).map(left)));
        trail.insert(position, end);
        assert_eq!(search(&[(1, saw(&trail)), (2, saw(&trail))]), Ok(end));
    }
}

#[test]
fn a_liar_cannot_postdate_a_true_sighting() {
    let late = saw(&[Sighting { tick: Tick::NEVER, ..HERE }]);
    assert_eq!(search(&[(1, late.clone()), (2, saw(&[HERE]))]), Ok(HERE));
    assert_eq!(search(&[(1, saw(&[HERE])), (2, late)]), Ok(HERE));
}

/// The entity is live in the west, and a forgery of it has been retired in the middle.
#[test]
fn a_liar_cannot_pass_an_entity_off_as_retired_by_the_ticks_that_it_gives() {
    let retired = Sighting { region: MIDDLE, presence: Presence::Retired, ..HERE };
    let truth = saw(&[HERE, retired]);
    let lies = [
        [Sighting { tick: Tick(0), ..HERE }, retired],
        [HERE, Sighting { tick: Tick::NEVER, ..retired }],
    ];
    for lie in lies {
        let found = search(&[(1, saw(&lie)), (2, truth.clone()), (3, truth.clone())]);
        assert_eq!(found.map(|it| (it.region, it.presence)), Ok((WEST, HERE.presence)));
    }
}

/// Each honest replica is up to three ticks behind, and the liar speaks at any point among them.
#[test]
fn no_ticks_and_no_order_let_a_liar_turn_a_search_that_two_honest_replicas_answer() {
    let retired = Sighting { region: MIDDLE, presence: Presence::Retired, ..HERE };
    let at =
        |live, gone| saw(&[Sighting { tick: live, ..HERE }, Sighting { tick: gone, ..retired }]);
    let ticks = [0, 79, 90, 101, u32::MAX].map(Tick);
    for (live, gone) in ticks.into_iter().flat_map(|live| ticks.map(|gone| (live, gone))) {
        for (seen, truth) in [(90, HERE.presence), (70, Presence::Retired)] {
            for (honest, turn) in [(2, 0), (2, 1), (2, 2), (3, 0), (3, 1), (3, 2), (3, 3)] {
                let say = |by: u16| (by, at(Tick(seen - u32::from(by)), Tick(87 + u32::from(by))));
                let mut answers = Vec::from_iter((1..=honest).map(say));
                answers.insert(turn, (0, at(live, gone)));
                assert_eq!(search(&answers).map(|it| it.presence), Ok(truth), "{answers:?}");
            }
        }
    }
}

/// One replica of the west is far behind, and a liar agrees with it.
#[test]
fn a_liar_cannot_pass_a_retired_entity_off_as_live_by_the_ticks_that_it_gives() {
    let retired =
        Sighting { region: MIDDLE, tick: Tick(200), presence: Presence::Retired, since: None };
    let lie = saw(&[Sighting { tick: Tick::NEVER, ..HERE }, Sighting { tick: Tick(0), ..retired }]);
    let found = search(&[(1, lie), (2, saw(&[HERE, retired])), (3, saw(&[retired]))]);
    assert_eq!(found.map(|it| it.presence), Ok(Presence::Retired));
}

#[test]
fn the_latest_stage_of_a_life_wins_in_whichever_order_they_are_told() {
    let life = [
        Presence::Live { hops: 2 },
        Presence::Released { hops: 2, to: MIDDLE },
        Presence::Live { hops: 3 },
        Presence::Retired,
    ];
    for pair in life.map(|presence| Sighting { presence, ..HERE }).windows(2) {
        for told in [[pair[0], pair[1]], [pair[1], pair[0]]] {
            assert_eq!(search(&[(1, saw(&told)), (2, saw(&told))]), Ok(pair[1]));
        }
    }
}

#[test]
fn a_search_waits_a_little_for_a_newer_sighting_than_the_first() {
    let newer = Sighting { presence: Presence::Live { hops: 4 }, ..HERE };
    let answers = [(0, HERE), (1, HERE), (2, newer), (3, newer)].map(|(by, it)| (by, saw(&[it])));
    assert_eq!(search(&answers), Ok(newer));
}

#[test]
fn an_entity_is_nowhere_only_if_a_quorum_of_each_region_is_current_and_has_not_seen_it() {
    let with = |server, third| search(&[(1, saw(&[])), (2, saw(&[])), (server, third)]);
    let in_doubt = |region| Err(Error::TimedOut(vec![region]));
    assert_eq!(with(3, saw(&[])), Err(Error::NotFound(TRUCK)));
    assert_eq!(with(OUTSIDER.0, saw(&[])), in_doubt(WEST));
    assert_eq!(with(3, saw(&[HERE])), in_doubt(WEST));
    let behind = Response::Located { query: 1, found: Vec::new(), current: vec![WEST] };
    assert_eq!(with(3, behind), in_doubt(MIDDLE));
}
