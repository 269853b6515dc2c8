//! `baton where`, while a region is down.

use baton_protocol::{Party, RegionId};
use baton_setup::WorldFolder;
use serde_json::json;

use crate::{shell::eventually, world::with_world};

#[test]
fn an_entity_is_shown_though_the_region_that_it_came_from_is_down() {
    let shell = with_world("--grid 2x1 --servers 8");
    let world = WorldFolder::new(shell.path(".")).read_world().unwrap();
    let [west, _east] = [0, 1].map(|region| {
        let serve = |server: &_| {
            let key = WorldFolder::new(".").key_file(&world, Party::Server(*server));
            shell.start_logged(&format!("serve --key {}", key.display()), "servers.log")
        };
        Vec::from_iter(world.edition().group(RegionId(region)).iter().map(serve))
    });
    let truck = &shell.json("send spawn vehicle --at 995,500 --speed 20 --to 1005,500")["entity"];
    let line = format!("where {truck}");
    let whole = eventually(|| Some(shell.json(&line)).filter(|it| it["entity"]["region"] == 1));
    assert_eq!((&whole["handoffs"][0]["number"], &whole["missing"]), (&json!(0), &json!(null)));
    drop(west);
    let ran = eventually(|| {
        Some(shell.run(&format!("{line} --timeout 2 --json"))).filter(|it| it.code == Some(0))
    });
    let found = ran.json();
    assert_eq!((&found["entity"]["id"], &found["handoffs"]), (truck, &json!([])));
    assert_eq!(found["missing"]["into"], 1);
}
