use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use baton_protocol::{
    Agency, AgencyId, Amendment, Clause, Entity, Order, Point, SecretKey, ServerId, Verifier,
    testing::Fixture,
};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::{Home, US, shape, world_at};
use crate::{
    Atlas, Choice, Litter, Revision, Shape, ShapeSet, is_late_commit, is_piece, piece::Header,
};

const THEM: AgencyId = AgencyId(1);
const NAMES: [&str; 3] = ["a", "b", "c"];

fn road(name: &str, points: usize) -> Shape {
    let points = Vec::from_iter((0..points).map(|n| [n as f64 * 1e-7, 1e-4]));
    shape(name, json!({"type": "LineString", "coordinates": points}))
}

/// Each shape's number of points.
type Sizes = BTreeMap<(AgencyId, String), usize>;

fn sizes(atlas: &Atlas) -> Sizes {
    let all = atlas.choose(&Choice::default()).into_iter();
    all.map(|it| ((it.agency, it.shape.name.to_string()), it.shape.geometry.points())).collect()
}

enum Job {
    /// Its orders, and the size that it gives each shape, or `None` to erase it.
    Write(AgencyId, VecDeque<Order>, Vec<(&'static str, Option<usize>)>),
    Sweep(Litter),
}

fn any_job(home: &mut Home, dice: &mut ChaCha8Rng) -> Job {
    let (agency, world) = (AgencyId(dice.random_range(0..2)), home.world.clone());
    if dice.random_bool(0.4) {
        let mut litter = Litter::of(&world, agency, &home.pieces, home.tick);
        [&mut litter.dead, &mut litter.erasures].into_iter().for_each(|ids| ids.shuffle(dice));
        return Job::Sweep(litter);
    }
    let names = &NAMES[dice.random_range(0..2)..dice.random_range(2..4)];
    let size = dice.random_bool(0.7).then(|| dice.random_range(2..600));
    let revision = match size {
        Some(size) => {
            Revision::drawing(&world, &Vec::from_iter(names.iter().map(|it| road(it, size))))
        }
        None => Revision::erasing(
            &world,
            (agency, agency),
            names.iter().flat_map(|it| it.parse()).collect(),
        ),
    };
    let attempt = home.attempt(30);
    let orders =
        revision.unwrap().parts(attempt).chain([Header::Commit(attempt).spawn(&[])]).collect();
    Job::Write(agency, orders, names.iter().map(|name| (*name, size)).collect())
}

#[test]
fn shapes_change_only_at_commits_however_writers_and_sweepers_overlap_or_die() {
    let dice = &mut ChaCha8Rng::seed_from_u64(0);
    let (mut home, mut jobs) = (Home::new(world_at([0.0; 2])), Vec::new());
    let (mut due, mut atlas, mut commits) = (Sizes::new(), Atlas::default(), [0; 2]);
    for _ in 0..30_000 {
        home.tick = home.tick.next();
        jobs.resize_with(4, || any_job(&mut home, dice));
        let turn = dice.random_range(0..jobs.len());
        let is_done = match &mut jobs[turn] {
            Job::Sweep(litter) => {
                let id = litter.dead.pop().or_else(|| litter.erasures.pop());
                home.pieces.retain(|piece| Some(piece.id) != id);
                id.is_none()
            }
            Job::Write(agency, orders, changes) => {
                let order = orders.pop_front().unwrap();
                let is_late = is_late_commit(&order, home.tick);
                home.spawn(*agency, order);
                commits[usize::from(is_late)] += usize::from(orders.is_empty());
                for (name, size) in changes.iter().filter(|_| orders.is_empty() && !is_late) {
                    due.remove(&(*agency, name.to_string()));
                    due.extend(size.map(|size| ((*agency, name.to_string()), size)));
                }
                orders.is_empty()
            }
        };
        if is_done || dice.random_bool(0.02) {
            jobs.swap_remove(turn);
        }
        atlas = atlas.updated(&home.world, &home.pieces);
        assert_eq!(sizes(&atlas), due, "at tick {}", home.tick);
    }
    assert!(commits[0] > 1_000 && commits[1] > 100, "in time, and late: {commits:?}");

    for agency in [US, THEM] {
        let names = NAMES.iter().flat_map(|name| name.parse()).collect();
        home.revise(agency, &Revision::erasing(&home.world, (agency, agency), names).unwrap());
        let Litter { dead, erasures } =
            Litter::of(&home.world, agency, &home.pieces, home.tick.plus(31));
        home.pieces.retain(|piece| !dead.contains(&piece.id) && !erasures.contains(&piece.id));
    }
    assert_eq!(home.pieces, []);
}

#[test]
fn another_agency_can_neither_commit_nor_spoil_our_parts() {
    let mut home = Home::new(world_at([0.0; 2]));
    let (revision, attempt) =
        (Revision::drawing(&home.world, &[road("a", 500)]).unwrap(), home.attempt(9));
    for agency in [THEM, US] {
        revision.parts(attempt).skip(agency.index()).for_each(|part| home.spawn(agency, part));
    }
    home.spawn(THEM, Header::Commit(attempt).spawn(&[]));
    assert_eq!(sizes(&home.atlas()), Sizes::new());
    home.spawn(US, Header::Commit(attempt).spawn(&[]));
    assert_eq!(sizes(&home.atlas()), Sizes::from([((US, "a".into()), 500)]));
}

#[test]
fn only_an_heir_can_erase_another_agencys_shape() {
    let mut fixture = Fixture::with(
        1,
        1,
        1,
        |_, _| Vec::new(),
        |charter| {
            charter.origin = [0.0; 2];
            let key = SecretKey::from_seed([77; 32]).public();
            charter.agencies.push(Agency {
                name: "parks".into(),
                key,
                ..charter.agencies[0].clone()
            });
        },
    );
    let (before, parks) = (fixture.world.detached(), AgencyId(4));
    let clauses = vec![Clause::Expel { agency: parks, heir: US }];
    let expulsion = Amendment { clauses, ..fixture.replacement(ServerId(0), 9) };
    Verifier::new(fixture.world.clone())
        .learn(fixture.enact(fixture.bill(expulsion, &[0, 1, 2, 3])))
        .unwrap();

    let mut home = Home::new(fixture.world);
    [US, parks].into_iter().for_each(|agency| home.draw(agency, &[road("a", 2)]));
    let erasing =
        |world, writer| Revision::erasing(world, (writer, parks), vec!["A".parse().unwrap()]);
    assert!(erasing(&before, US).is_err() && erasing(&home.world, THEM).is_err());
    home.revise(US, &erasing(&home.world, US).unwrap());
    assert_eq!(sizes(&home.atlas()), Sizes::from([((US, "a".into()), 2)]));
    assert_eq!(sizes(&Atlas::new(&before, &home.pieces)).len(), 2);
}

#[test]
fn what_has_crossed_a_border_or_is_anywhere_else_is_no_piece() {
    let mut home = Home::new(world_at([0.0; 2]));
    home.draw(US, &[road("a", 2)]);
    let changes: [fn(&mut Entity); 4] = [
        |it| it.hops = 1,
        |it| it.speed = 1,
        |it| it.motion.velocity.x = 1,
        |it| it.motion.from = Point { x: 0, y: 1 },
    ];
    for change in changes {
        let mut piece = Entity::clone(&home.pieces[0]);
        change(&mut piece);
        assert!(!is_piece(&piece), "{piece:?}");
    }
}

#[test]
fn whatever_bytes_an_agency_writes_harm_only_its_own_shape() {
    let dice = &mut ChaCha8Rng::seed_from_u64(0);
    let ring = [[0.0, 0.0], [1e-4, 0.0], [0.0, 1e-4], [0.0, 0.0]];
    let mut home = Home::new(world_at([0.0; 2]));
    home.draw(THEM, &[shape("a", json!({"type": "Polygon", "coordinates": [ring]}))]);
    home.draw(US, &[road("a", 2)]);
    let mut outcomes = [0; 2];
    for _ in 0..20_000 {
        let (mut pieces, mut bytes) = (home.pieces.clone(), home.pieces[0].attributes.to_vec());
        let place = dice.random_range(0..bytes.len());
        bytes[place] = if dice.random() { dice.random() } else { dice.random_range(0..3) };
        Arc::make_mut(&mut pieces[0]).attributes = bytes[..].into();
        let atlas = Atlas::new(&home.world, &pieces);
        assert_eq!(atlas.get(US, "a").unwrap().shape, road("a", 2));
        let set = ShapeSet::new(&home.world, atlas.choose(&Choice::default()), 50.0);
        assert!(set.holders(Point { x: 9, y: 9 }).any(|place| place == 0));
        assert!(set.shapes().iter().all(|it| it.sketch().len() == 1));
        outcomes[set.shapes().len() - 1] += 1;
    }
    assert!(outcomes.iter().all(|count| *count > 1_000), "{outcomes:?}");
}
