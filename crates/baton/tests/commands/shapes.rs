//! Where it shows that shapes are kept in entities.

use std::fs;

use crate::{
    servers::Servers,
    shell::{Shell, eventually},
    world::{all_voting, with_world},
};

const ROAD: &str =
    r#"{"type": "LineString", "coordinates": [[150.101, -33.499], [150.102, -33.498]]}"#;
const DRAW: &str = "send draw road.geojson --name Road --agency agency-0";

fn with_road_file(options: &str) -> Shell {
    let shell = with_world(&format!("--grid 1x1 --origin 150.1,-33.5 {options}"));
    fs::write(shell.path("road.geojson"), ROAD).unwrap();
    shell
}

#[test]
#[should_panic(expected = "known issue C620")]
fn an_agency_that_has_filled_its_quota_can_erase_a_shape() {
    let shell = with_road_file("--entities-max 2");
    let _servers = Servers::start(&shell, 4);
    all_voting(&shell);
    shell.ok(DRAW);
    shell.ends_with(1, "send spawn person --at 5,5 --agency agency-0");
    let code = shell.run("send erase Road --agency agency-0").code;
    assert_ne!(code, Some(1), "known issue C620");
    assert_eq!(code, Some(0));
}

#[test]
#[should_panic(expected = "known issue C622")]
fn status_counts_no_shape_among_the_entities() {
    let shell = with_road_file("");
    let _servers = Servers::start(&shell, 4);
    all_voting(&shell);
    let drawn = shell.json(DRAW)["tick"].as_u64().unwrap();
    let region = eventually(|| {
        Some(all_voting(&shell)["regions"][0].take()).filter(|it| it["tick"].as_u64() > Some(drawn))
    });
    assert_eq!(region["entities"].as_u64().unwrap(), 0, "known issue C622");
}
