//! A world on one machine, from `init` to its last server's end.

use std::{collections::BTreeSet, fs, io, net::TcpListener};

use baton_protocol::Event;
use serde_json::{Value, json};

use crate::{
    shell::{Shell, eventually, list, signal},
    world::{all_voting, proven_by, with_world},
};

#[test]
fn a_truck_crosses_a_border_and_every_command_tells_the_same_story() {
    let shell = with_world("--grid 2x1 --servers 8 --population 500 --origin 150,-33.5");
    let _up = shell.up(".");
    let status = all_voting(&shell);
    assert_eq!((&status["unreachable"], &status["evidence"]), (&json!([]), &json!([])));

    let spawned =
        shell.json("send spawn vehicle --at 990,500 --speed 20 --to 1010,500 --attributes hi");
    let (truck, born) = (&spawned["entity"], spawned["certificate"]["tick"].as_u64().unwrap());
    let found = eventually(|| {
        let found = shell.json(&format!("where {truck}"));
        (found["entity"]["at_m"] == json!([1010.0, 500.0])).then_some(found)
    });
    assert_eq!((&found["entity"]["region"], &found["entity"]["hops"]), (&json!(1), &json!(1)));
    assert_eq!(found["entity"]["attributes"], hex::encode("hi"));
    let [handoff] = list(&found["handoffs"]) else { panic!("{found}") };
    let released = |event: &Event| matches!(event, Event::Released { id, .. } if *truck == id.0);
    let arrived = |e: &Event| matches!(e, Event::Arrived { entity, .. } if *truck == entity.id.0);
    assert!(proven_by(&shell, &handoff["release"]).iter().any(released));
    assert!(proven_by(&shell, &handoff["accept"]).iter().any(arrived));
    assert!(shell.ok(&format!("where {truck}")).contains("accepted: region 1"));

    let watched = shell.ok(&format!("watch 0 --from {born} --ticks 30 --json"));
    let ticks = Vec::from_iter(watched.lines().map(|line| line.parse::<Value>().unwrap()));
    assert!(ticks.iter().map(|tick| tick["tick"].as_u64().unwrap()).eq(born..born + 30));
    let events = ticks.iter().flat_map(|tick| list(&tick["events"]));
    let story = Vec::from_iter(events.filter(|e| e["id"] == *truck).map(|e| &e["event"]));
    assert_eq!(story[..2], ["spawned", "released"]);

    let [release, accept] =
        ["release", "accept"].map(|side| handoff[side]["tick"].as_u64().unwrap());
    for (tick, owner) in [(release, 0), (accept - 1, 0), (accept, 1)] {
        let snapshot = shell.json(&format!("snapshot --tick {tick}"));
        let entities = list(&snapshot["entities"]);
        let ids = BTreeSet::from_iter(entities.iter().map(|entity| entity["id"].as_u64()));
        assert_eq!((entities.len(), ids.len()), (501, 501));
        assert_eq!(entities.iter().find(|e| e["id"] == *truck).unwrap()["region"], owner);
    }

    shell.ok(&format!("send retire {truck}"));
    let again = shell.ends_with(1, &format!("send steer {truck} 90 --json")).json();
    assert_eq!(again["rejection"], "retired");
    assert_eq!(shell.json("snapshot --kind vehicle")["entities"], json!([]));
}

#[test]
fn status_shows_a_lost_leader_and_an_empty_disk_rejoins() {
    let shell = with_world("--cut 3 --population 300");
    let (_up, servers) = shell.up(".");
    let leader = all_voting(&shell)["regions"][0]["leader"].clone();
    let number = leader["server"].as_u64().unwrap() as usize;
    assert!(signal(servers[number], "KILL"));
    eventually(|| {
        let status = shell.run("status --json").json();
        let successor = &status["regions"][0]["leader"];
        let replaced = successor.is_object() && *successor != leader;
        (replaced && status["ok"] == true && status["unreachable"] == json!([leader])).then_some(())
    });

    shell.ends_with(3, "status");

    fs::remove_dir_all(shell.path(&format!("data/server-{number}"))).unwrap();
    shell.fails(&format!("init-disks --server {number}"), "may have voted");
    let mut serve = shell.start(&format!("serve --key keys/agency-{number}.server-0.key"));
    assert!(serve.line().contains("is listening"));
    all_voting(&shell);
    assert!(serve.end("TERM").success());
}

#[test]
fn up_and_the_gateway_tell_of_a_stall_and_a_second_up_starts_the_servers_that_died() {
    let shell = with_world("--grid 1x1");
    let mut up = shell.start_logged("up .", "up.log");
    let pid = |line: String| line.split_once("as process ").unwrap().1.parse::<u32>().unwrap();
    let servers = [(); 4].map(|()| pid(up.line()));
    let _gateway = shell.start_logged("gateway --listen 127.0.0.1:0", "gateway.log");
    all_voting(&shell);
    shell.fails("up .", "every server is running already");
    let await_last_word = |words: &str| {
        for log in ["up.log", "gateway.log"] {
            eventually(|| {
                let log = fs::read_to_string(shell.path(log)).unwrap();
                log.lines()
                    .rfind(|line| line.contains("region 0 is"))?
                    .contains(words)
                    .then_some(())
            });
        }
    };
    assert!(signal(servers[1], "KILL") && signal(servers[2], "KILL"));
    await_last_word("is stalled");

    let mut second = shell.start("up .");
    let said = [(); 4].map(|()| second.line());
    assert_eq!(said.map(|line| line.ends_with("is running already")), [true, true, false, false]);
    await_last_word("is running again");
    all_voting(&shell);
}

#[test]
fn up_leaves_no_server_behind_however_it_ends_and_the_world_goes_on() {
    let shell = with_world("--grid 1x1");
    for (round, ending) in ["INT", "KILL", "TERM"].into_iter().enumerate() {
        let (up, servers) = shell.up(".");
        let tick = shell.json("send spawn person --at 5,5")["certificate"]["tick"].clone();
        let snapshot = shell.json(&format!("snapshot --tick {tick}"));
        assert_eq!(list(&snapshot["entities"]).len(), round + 1);
        if up.end(ending).success() {
            assert!(servers.iter().all(|server| !signal(*server, "0")));
        } else {
            assert_eq!(ending, "KILL");
        }
        for port in shell.port()..shell.port() + 4 {
            eventually(|| TcpListener::bind(("127.0.0.1", port)).ok());
        }
    }
}

#[test]
fn the_exit_code_is_the_answer_even_if_nobody_reads_the_output() {
    let shell = with_world("--grid 1x1 --population 1000");
    let ends_with = |code, line: &str| {
        for line in [line.to_owned(), format!("{line} --json")] {
            let (_, unread) = io::pipe().unwrap();
            assert_eq!(shell.code_with_output(&line, unread), Some(code), "{line}");
        }
    };
    ends_with(0, "check");
    ends_with(1, "status");
    let _up = shell.up(".");
    ends_with(1, "send retire 77777");
    ends_with(0, "watch 0");
}

#[test]
fn output_that_cannot_be_written_is_a_failure() {
    let shell = with_world("--grid 1x1");
    for line in ["check", "check --json"] {
        let full = fs::File::options().write(true).open("/dev/full").unwrap();
        assert_eq!(shell.code_with_output(line, full), Some(2), "{line}");
    }
}

#[test]
fn a_command_whose_news_nobody_reads_does_its_work_all_the_same() {
    let shell = Shell::new();
    let (_, unread) = io::pipe().unwrap();
    assert_eq!(shell.code_with_output("enrol ours --name fire", unread), Some(0));
    assert!(shell.path("ours/fire.card.toml").exists());
}

#[test]
fn up_keeps_its_other_servers_though_it_cannot_tell_of_one_that_has_ended() {
    let shell = with_world("--grid 1x1");
    let mut up = shell.start_logged("up .", "/dev/full");
    let pid = |line: String| line.split_once("as process ").unwrap().1.parse::<u32>().unwrap();
    let servers = [(); 4].map(|()| pid(up.line()));
    assert!(signal(servers[1], "KILL"));
    // It is there as a zombie until `up` has seen it end.
    eventually(|| (!signal(servers[1], "0")).then_some(()));
    assert!(up.end("TERM").success());
}
