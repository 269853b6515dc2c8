//! Who may close a region, when seats pass from one agency to another.

use baton_protocol::{AgencyId, Amendment, Clause, RegionId, Seat, ServerId};
use baton_setup::{Draft, WorldFolder};

use crate::{
    amendments::signed,
    exercise::await_recorded,
    shell::{Shell, list},
    world::{all_voting, with_world},
};

/// The one region's steward, which has a single seat, and the agency that has none.
fn steward_and_outsider(shell: &Shell) -> [u16; 2] {
    let world = WorldFolder::new(shell.path(".")).read_world().unwrap();
    let seated = world.edition().seated_agencies();
    let outsider = (0..5).find(|it| !seated.contains(&AgencyId(*it))).unwrap();
    [world.edition().steward(RegionId(0)).0, outsider]
}

#[test]
fn an_agency_that_loses_its_last_seat_can_no_longer_close_a_region_and_its_heir_opens_it() {
    let shell = with_world("--agencies 5 --grid 1x1");
    let [old, heir] = steward_and_outsider(&shell);
    let recorder = shell.start("record kept");
    let _up = shell.up(".");
    all_voting(&shell);
    shell.ok(&format!("send --agency agency-{old} close 0 vehicle"));

    let others = Vec::from_iter((0..5).filter(|it| *it != old));
    let file = signed(&shell, &format!("move 0 --from {old} --to {heir}"), &others);
    let wording = shell.ok(&format!("amend show {file}"));
    assert!(
        wording.contains(&format!("makes agency-{heir} the administrator of regions 0")),
        "{wording}"
    );
    shell.ok(&format!("amend submit {file}"));
    shell.ends_with(1, &format!("send --agency agency-{old} close 0 person"));
    shell.ok(&format!("send --agency agency-{heir} open 0"));
    shell.fails(&format!("amend draft x.toml steward agency-{old} 0"), "would have no server");

    let third = others.iter().find(|it| **it != heir).unwrap();
    let steward = format!("steward agency-{third} 0");
    let too_few = signed(&shell, &steward, &[heir, *third]);
    shell.fails(&format!("amend submit {too_few}"), "3 of the 4 voting agencies");
    shell.ok(&format!("amend submit {}", signed(&shell, &steward, &others)));
    let closed = shell.json(&format!("send --agency agency-{third} close 0 fire"));

    // Each closure is judged by the steward of its own tick.
    await_recorded(&shell, "kept", closed["certificate"]["tick"].as_u64().unwrap());
    assert!(recorder.end("TERM").success());
    assert_eq!(shell.json("audit kept")["commands"]["applied"], 3);
}

/// Format 8 had such amendments, and servers still take them.
#[test]
fn nobody_signs_away_a_stewards_last_seat_alone_and_a_branch_mends_a_world_where_they_did() {
    let shell = with_world("--agencies 5 --grid 1x1");
    let [old, heir] = steward_and_outsider(&shell);
    let folder = WorldFolder::new(shell.path("."));
    let world = folder.read_world().unwrap();
    let (region, server) = (RegionId(0), ServerId(heir));
    let seat: Seat = world.edition().seat_of(region, ServerId(old)).unwrap();
    let clauses = vec![Clause::Reseat { region, seat, server }];
    let mut draft = Draft::new(Amendment::to(world.edition(), clauses));
    draft.create(&shell.path("bare.toml")).unwrap();
    shell.fails("amend sign bare.toml", "and yet be the administrator of region 0");

    for agency in world.edition().agency_ids() {
        let key = folder.read_key(&world, baton_protocol::Party::Agency(agency)).unwrap();
        draft.seals.insert(agency, draft.amendment.seal(&world, &key));
    }
    draft.rewrite(&shell.path("bare.toml")).unwrap();
    let _up = shell.up(".");
    all_voting(&shell);
    shell.ok("amend submit bare.toml");
    let closed = shell.json(&format!("send --agency agency-{old} close 0 fire"));
    shell.ok(&format!("record kept --until {}", closed["certificate"]["tick"]));
    let branch = shell.json("branch kept again");
    let stewards = list(&branch["agencies"]).iter().map(|it| it["steward_of"] == 1);
    let seated = list(&branch["agencies"]).iter().map(|it| it["seats"] == 1);
    assert_eq!(stewards.zip(seated).filter(|both| *both == (true, true)).count(), 1);
}

#[test]
fn a_list_that_has_closed_a_region_goes_on_when_that_has_another_steward() {
    let shell = with_world("--grid 1x1");
    let _up = shell.up(".");
    let write = |more: &str| {
        let list = format!("number,time,command\n1,0,close 0 vehicle\n{more}");
        std::fs::write(shell.path("e.csv"), list).unwrap();
    };
    write("");
    shell.ok("inject e.csv --agency agency-0");
    shell.ok(&format!("amend submit {}", signed(&shell, "steward agency-3 0", &[1, 2, 3])));

    write("2,0,open 0");
    shell.fails(
        "inject e.csv --agency agency-0",
        "e.csv:3: command: only its administrator, agency-3",
    );
    write("2,0,\"spawn fire --at 5,5\"");
    shell.ok("inject e.csv --agency agency-0");
    let report = shell.json("inject e.csv --agency agency-0 --report");
    let states = Vec::from_iter(list(&report["rows"]).iter().map(|row| &row["state"]));
    assert_eq!(states, ["applied", "applied"]);
}
