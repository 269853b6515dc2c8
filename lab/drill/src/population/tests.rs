use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::*;

use super::genesis;
use crate::{
    Stage,
    scenario::tests::{WALKERS, stage},
};

fn entities(stage: &Stage) -> Vec<Entity> {
    let region =
        |region| genesis(&stage.scenario, &stage.map, &stage.census, region, &[]).residents;
    stage.map.regions().flat_map(region).map(|resident| resident.entity).collect()
}

#[test]
fn the_seed_alone_decides_the_world() {
    let id = |sets: &[&str]| stage(WALKERS, sets).world.id();
    assert_eq!(id(&[]), id(&[]));
    assert_ne!(entities(&stage(WALKERS, &[])), entities(&stage(WALKERS, &["seed=2"])));
}

#[test]
fn the_census_names_every_member_and_its_agency() {
    let two = WALKERS.to_owned() + &WALKERS.replace("walkers", "others");
    let stage = stage(&two, &["crowd.1.agency=3", "crowd.1.zipf=1", "crowd.1.area=[1, 0, 2, 1]"]);
    let census = &stage.census;
    let members = (0..2).flat_map(|crowd| (0..600).map(move |member| (crowd, member)));
    let named: BTreeMap<_, _> =
        members.map(|(c, m)| (census.id(c, m), census.agency(c, m))).collect();
    assert_eq!(named, entities(&stage).iter().map(|entity| (entity.id, entity.agency)).collect());

    let mut counts: Vec<_> = stage.map.regions().map(|r| census.members(1, r).len()).collect();
    counts.sort();
    assert_eq!(counts, [0, 0, 72, 96, 144, 288]);
}

#[test]
fn each_motion_starts_inside_its_region_and_goes_the_right_way() {
    for motion in ["still", "wander", "flee", "converge", "patrol", "orbit"] {
        let motion_set = format!("crowd.0.motion={motion}");
        let sets =
            [&*motion_set, "crowd.0.point_m=[150, 100]", "crowd.0.leg_m=5", "crowd.0.start_s=2"];
        let stage = stage(WALKERS, &sets);
        for entity in entities(&stage) {
            let at = |tick| entity.motion.position(Tick(tick), 20);
            let home = stage.map.rect(entity.id.birth().unwrap());
            assert!(home.contains(at(0)), "{motion}");
            assert_eq!(at(60), at(0), "{motion} must wait for start_s");
            assert_eq!(at(61) == at(0), motion == "still", "{motion}");
            let far = |tick| f64::from(at(tick).x - 150_000).hypot(f64::from(at(tick).y - 100_000));
            match (motion, &entity.plan) {
                ("flee", _) => assert!(far(61) > far(0)),
                ("converge", _) => assert!(far(61) < far(0)),
                ("orbit", _) => assert!((far(61) - far(0)).abs() < 20.0),
                (_, Plan::Patrol(a, b)) => {
                    assert_eq!((a.x - b.x).abs() + (a.y - b.y).abs(), 5_000);
                    assert_ne!(home.contains(*a), home.contains(*b));
                }
                _ => {}
            }
        }
    }
}

#[test]
fn a_stampede_crosses_once_at_its_rate_in_any_direction() {
    for to in [[0, 0], [2, 0], [1, 1], [2, 1], [0, 1]] {
        let table =
            format!("[[stampede]]\nfrom = [1, 0]\nto = {to:?}\nper_s = 100\nat_s = 2\nfor_s = 3");
        let stage = stage(&table, &[]);
        let mut by_tick = BTreeMap::<u32, u32>::new();
        for entity in entities(&stage) {
            assert!(stage.census.in_stampede(entity.id));
            let region = |tick| stage.world.region_at(entity.motion.position(Tick(tick), 20));
            let crosses =
                (0..200).find(|tick| region(*tick) != Some(stage.map.region([1, 0]))).unwrap();
            assert!((crosses..200).all(|tick| region(tick) == Some(stage.map.region(to))));
            *by_tick.entry(crosses).or_default() += 1;
        }
        assert_eq!(by_tick, (61..=120).map(|tick| (tick, 5)).collect());
    }
}

#[test]
fn a_stampedes_people_differ_and_their_ids_say_nothing_of_their_turn() {
    let table = "[[stampede]]\nfrom = [1, 0]\nto = [2, 0]\nper_s = 500\nat_s = 2\nfor_s = 2";
    let people = entities(&stage(table, &["stampede.0.attribute_bytes=40"]));
    assert!(
        people.iter().all(|it| (1_000..=2_000).contains(&it.speed) && it.attributes.len() == 40)
    );
    assert!(BTreeSet::from_iter(people.iter().map(|it| it.speed)).len() > 500);
    assert_eq!(BTreeSet::from_iter(people.iter().map(|it| &it.attributes[..])).len(), 1_000);
    let overtaking = people.windows(2).filter(|two| two[1].motion.since < two[0].motion.since);
    assert!(overtaking.count() > 400);
}

#[test]
fn the_sides_of_a_stampede_that_is_apart_have_no_agency_in_common() {
    let stampede = |from, to| {
        format!(
            "[[stampede]]\nfrom = {from}\nto = {to}\napart = true\nper_s = 1\nat_s = 2\nfor_s = 2\n"
        )
    };
    let chain = stampede("[0, 0]", "[1, 0]") + &stampede("[2, 0]", "[1, 0]");
    for (agencies, servers) in [(12, 12), (12, 13), (12, 40), (8, 8), (9, 9), (9, 20)] {
        let sets = [format!("world.agencies={agencies}"), format!("world.servers={servers}")];
        let tables = if agencies == 12 { chain.clone() } else { stampede("[0, 0]", "[1, 0]") };
        let stage = stage(&tables, &[&sets[0], &sets[1]]);
        for stampede in &stage.scenario.stampedes {
            let groups = [stampede.from, stampede.to]
                .map(|cell| stage.world.edition().group(stage.map.region(cell)));
            let seated = groups.into_iter().flatten().map(|server| server.0 % agencies);
            assert_eq!(BTreeSet::from_iter(seated).len(), 8, "{sets:?}");
        }
    }
}
