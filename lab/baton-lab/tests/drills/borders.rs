//! Crossings that are held, refused, or overtake their own settlement.

use std::collections::BTreeMap;

use baton_drill::{Draft, scenario::Scenario};
use baton_protocol::{Event, RegionId, Status, Verdict};

use crate::drill::{Drill, fault};

#[test]
fn a_split_holds_crossings_while_both_sides_tick_on_and_then_heals() {
    let split = fault(1, 6, "split", "{ share_of_regions = 0.5 }");
    let drill = Drill::new(&split, &["world.servers=8", "duration_s=8"]);
    let report = drill.pass(&[]);
    assert_eq!(report.figure("faults.0.regions_hit"), 2.0);
    assert!(report.figure("faults.0.handoff_ms.max") > 5_000.0, "crossings wait for the healing");
    assert!(report.figure("faults.0.longest_stall_ms") < 5_000.0, "ticks do not");
    assert!(report.figure("faults.0.heal_ms") > 0.0);
    assert_eq!(report.figure("handoffs.refused"), 0.0);
    let is_held =
        |event: &Event| matches!(event, Event::Waiting { status: Status::Held { .. }, .. });
    assert!(drill.events(RegionId(0)).iter().any(|(_, event)| is_held(event)));
}

#[test]
fn a_refused_entity_does_not_hold_up_its_batch() {
    let closure = "[[closure]]\nregion = [1, 0]\nkinds = ['vehicle']\nat_s = 0\nfor_s = 3\n";
    let stampede = "[[stampede]]\nfrom = [0, 0]\nto = [1, 0]\nper_s = 100\nat_s = 0\nfor_s = 4\n";
    let drill = Drill::new(&format!("{closure}{stampede}"), &[]);
    let report = drill.pass(&[]);
    assert_eq!(report.figure("stampede_handoff_ms.count"), 400.0);

    // One tick's releases on one border are one batch.
    let (mut batch_of, mut verdicts) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for (tick, event) in drill.events(RegionId(0)) {
        match event {
            Event::Released { to: RegionId(1), number, .. } => _ = batch_of.insert(number, tick),
            Event::Settled { to: RegionId(1), number, verdict, .. } => {
                verdicts.entry(batch_of[&number]).or_default().push(verdict == Verdict::Accept);
            }
            _ => {}
        }
    }
    assert!(
        verdicts.values().any(|accepted| accepted.windows(2).any(|pair| pair == [false, true]))
    );
}

#[test]
fn going_from_a_to_b_to_c_to_a_while_a_cannot_hear_b_ends_with_one_owner() {
    // A and B lie side by side under C, and planes circle the point where the three meet.
    let [a, b, c] = [0, 1, 2].map(RegionId);
    let planes = "[[crowd]]\nname = 'planes'\nkind = 'aircraft'\ncount = 100\narea = [0, 0, 0, 0]\n\
                  speed_mps = [10, 30]\nmotion = 'orbit'\npoint_m = [20, 20]\n";
    let map = ["world.region_size_m=20", "world.widths_by_row_m=[[20, 20], [39, 1]]"];
    let sets = [map[0], map[1], "world.servers=16", "crowd.cars.count=100", "duration_s=10"];
    let overrides = sets.map(|set| set.parse().unwrap());
    let scenario = Scenario::read(&Drill::new(planes, &[]).path("town.toml"), &overrides).unwrap();
    let (draft, _) = Draft::new(scenario, |_| false).unwrap();
    let world = draft.open(0, vec![String::new(); 16]).unwrap().world;
    let unheard = |at_s, regions: &[RegionId]| {
        let servers = regions.iter().flat_map(|region| world.edition().group(*region));
        let who = format!("{{ servers = {:?} }}", Vec::from_iter(servers.map(|server| server.0)));
        fault(at_s, 5, "split", &who) + "one_way = true\n"
    };
    // B is cut off from A throughout. At first C is on B's side, and then on A's.
    let drill = Drill::new(&[planes, &unheard(0, &[b, c]), &unheard(5, &[b])].concat(), &sets);
    drill.pass(&[]);

    let mut unsettled = BTreeMap::new();
    let came_round = drill.events(a).into_iter().any(|(_, event)| {
        match event {
            Event::Released { to, number, id, .. } if to == b => _ = unsettled.insert(number, id),
            Event::Settled { to, number, .. } if to == b => _ = unsettled.remove(&number),
            Event::Arrived { from, entity, .. } if from == c => {
                return unsettled.values().any(|id| *id == entity.id);
            }
            _ => {}
        }
        false
    });
    assert!(came_round, "nothing came back to A before A had settled its release");
}
