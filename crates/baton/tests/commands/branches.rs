//! New worlds from a recording.

use std::{collections::BTreeMap, fs, sync::Arc, thread, time::Duration};

use baton_audit::{Entry, Recording};
use baton_protocol::*;
use baton_setup::WorldFolder;
use serde_json::{Value, json};

use crate::{
    exercise::{await_recorded, branch_after_a_retirement},
    gateways::{Gateway, answer},
    relay::Relay,
    shell::{Background, Shell, eventually, list},
    world::{all_voting, with_world},
};

const BUSES: usize = 12;
const PEOPLE: usize = 3_000;

/// Two regions on separate servers, which reach each other only through the relays.
fn start_apart(shell: &Shell, world: &World) -> (Vec<Background>, Vec<Relay>) {
    let ports = |server: &ServerId| [shell.port() + 8 + server.0, shell.port() + server.0];
    let relay = |server| Relay::new(ports(&server)[0], ports(&server)[1]);
    let relays = world.edition().server_ids().map(relay).collect();
    let mut servers = Vec::new();
    for (side, other) in [(0, 1), (1, 0)] {
        let file = format!("side-{side}.toml");
        fs::copy(shell.path("world.toml"), shell.path(&file)).unwrap();
        for server in world.edition().group(RegionId(other)) {
            let [relayed, own] = ports(server);
            shell.edit(&file, &format!(":{own}\""), &format!(":{relayed}\""));
        }
        for server in world.edition().group(RegionId(side)) {
            let key = WorldFolder::new(".").key_file(world, Party::Server(*server));
            let line = format!("serve --world {file} --key {}", key.display());
            servers.push(shell.start_logged(&line, "servers.log"));
        }
    }
    (servers, relays)
}

/// A bus that drives to and fro over the border with one rider. Gives their ids, rider first.
fn send_bus(shell: &Shell, lane: usize) -> (u64, u64) {
    let [bus, rider] = ["vehicle", "person"].map(|kind| {
        shell.json(&format!("send spawn {kind} --at 19,{}", 1 + lane))["entity"].as_u64().unwrap()
    });
    shell.ok(&format!("send board {rider} {bus}"));
    let there_and_back = format!(" --to 21,{0} --to 19,{0}", 1 + lane).repeat(500);
    shell.ok(&format!("send drive {bus} --speed {}{there_and_back}", 3 + lane));
    (rider, bus)
}

fn genesis_of(shell: &Shell, folder: &str) -> Vec<(RegionId, Entity)> {
    let folder = WorldFolder::new(shell.path(folder));
    let world = folder.read_world().unwrap();
    let residents = |region| {
        let state: Checkpoint = decode(&folder.read_genesis(&world, region).unwrap()).unwrap();
        state.residents.into_iter().map(move |resident| (region, resident.entity))
    };
    world.region_ids().flat_map(residents).collect()
}

/// By tick: the releases that the destination has not accepted, and those that it has accepted and
/// the source has not settled.
fn open_handoffs(shell: &Shell, world: &World, until: u32) -> Vec<[i64; 2]> {
    let mut open = vec![[0; 2]; until as usize + 1];
    for entry in Recording::open(&world.detached(), &shell.path("kept")).unwrap().entries().unwrap()
    {
        let Entry::Block(block) = entry else { continue };
        for (tick, events) in block.ticks().unwrap() {
            for event in events {
                let change = match event {
                    Event::Released { .. } => [1, 0],
                    Event::Arrived { .. } => [-1, 1],
                    Event::Settled { .. } => [0, -1],
                    _ => continue,
                };
                for counts in open.iter_mut().skip(tick.0 as usize) {
                    *counts = [counts[0] + change[0], counts[1] + change[1]];
                }
            }
        }
    }
    open
}

/// Every entity by id, without what a branch changes in one that was crossing.
fn snapshot(shell: &Shell, options: &str) -> BTreeMap<u64, Value> {
    let snapshot = shell.json(&format!("snapshot {options}"));
    let essence = |entity: &Value| {
        let kept = ["kind", "agency", "region", "at_m", "hops"].map(|key| entity[key].clone());
        assert!(!kept.contains(&Value::Null), "{entity}");
        (entity["id"].as_u64().unwrap(), json!(kept))
    };
    let entities = BTreeMap::from_iter(list(&snapshot["entities"]).iter().map(essence));
    assert_eq!(entities.len(), list(&snapshot["entities"]).len());
    entities
}

#[test]
fn a_branch_during_a_split_has_every_entity_once_and_plays_on() {
    let shell = with_world(&format!("--grid 2x1 --size 40x20 --servers 8 --population {PEOPLE}"));
    let world = Arc::new(WorldFolder::new(shell.path(".")).read_world().unwrap());
    let (servers, relays) = start_apart(&shell, &world);
    let recorders = ["kept", "theirs"].map(|name| shell.start(&format!("record {name}")));
    all_voting(&shell);
    let riders = BTreeMap::from_iter((0..BUSES).map(|lane| send_bus(&shell, lane)));
    let now = || shell.json("send spawn fire --at 1,1")["certificate"]["tick"].as_u64().unwrap();
    let whole = now() as u32;
    relays.iter().for_each(Relay::cut);
    let split = now() as u32 + 30;
    ["kept", "theirs"].iter().for_each(|name| await_recorded(&shell, name, split.into()));
    let parent = snapshot(&shell, &format!("--tick {whole}"));
    recorders.into_iter().for_each(|recorder| assert!(recorder.end("TERM").success()));
    drop(servers);

    // Either half of a handoff may be open: the second for good if the verdict was lost in the cut.
    let open = open_handoffs(&shell, &world, split);
    assert!(open[split as usize][0] > 0, "the split has left releases without a verdict");
    let unsettled = (0..=split).rev().find(|tick| open[*tick as usize][1] > 0).unwrap();
    let everyone = PEOPLE + 2 * BUSES;
    for tick in [unsettled, split] {
        let name = format!("at-{tick}");
        _ = fs::remove_dir_all(shell.path(&name));
        let ours = shell.json(&format!("branch kept {name} --world . --at {tick}"));
        let theirs = shell.json(&format!("branch theirs again --at {tick}"));
        fs::remove_dir_all(shell.path("again")).unwrap();
        assert_eq!(ours["id"], theirs["id"]);
        assert_eq!(ours["parent"], json!({ "world": world.id(), "tick": tick }));

        let mut entities = genesis_of(&shell, &name);
        entities.retain(|(_, entity)| entity.kind != Kind::Fire);
        let by_id = BTreeMap::from_iter(entities.iter().map(|(at, it)| (it.id.0, (at, it))));
        assert_eq!((entities.len(), by_id.len()), (everyone, everyone), "at tick {tick}");
        assert!(by_id.keys().all(|id| parent.contains_key(id)));
        for (rider, bus) in riders.iter().filter(|_| tick >= whole) {
            let [(with, rider), (at, bus)] = [by_id[rider], by_id[bus]];
            assert_eq!((with, rider.status), (at, Status::Aboard(bus.id)));
            assert!(matches!(&bus.plan, Plan::Route(points) if points.len() == 1_000));
        }
    }

    // A branch's first tick is its parent's snapshot.
    shell.ok(&format!("branch kept whole --world . --at {whole}"));
    shell.ok("init-disks whole");
    let (up, _) = shell.up("whole");
    assert_eq!(snapshot(&shell, &format!("-w whole --tick {whole}")), parent);
    shell.fails(&format!("snapshot -w whole --tick {}", whole - 1), "keeps nothing from before");
    assert!(up.end("TERM").success());

    // Those who were crossing go on, riders and all, and new entities get new ids.
    let branch = format!("at-{split}");
    let before =
        BTreeMap::from_iter(genesis_of(&shell, &branch).into_iter().map(|(_, it)| (it.id.0, it)));
    shell.ok(&format!("init-disks {branch}"));
    let recorder = shell.start(&format!("record later -w {branch}"));
    let (up, _) = shell.up(&branch);
    shell.ok(&format!("clock start -w {branch}"));
    // `where` must find them all from the moment that the servers start to make up missed ticks.
    assert!(up.end("TERM").success());
    thread::sleep(Duration::from_secs(5));
    let _up = shell.up(&branch);
    let has_crossed = |id: &u64| {
        let found = shell.json(&format!("where -w {branch} {id}"));
        assert_eq!(found["entity"]["id"], *id);
        found["entity"]["hops"].as_u64() > Some(before[id].hops.into())
    };
    thread::scope(|scope| {
        for (rider, bus) in &riders {
            scope.spawn(move || {
                eventually(|| (has_crossed(bus) && has_crossed(rider)).then_some(()))
            });
        }
    });
    eventually(|| {
        let now = snapshot(&shell, &format!("-w {branch}"));
        assert!(now.keys().eq(before.keys()));
        let has_crossed = |id| now[id][4].as_u64() > Some(before[id].hops.into());
        riders.iter().all(|(rider, bus)| has_crossed(rider) && has_crossed(bus)).then_some(())
    });
    let born = shell.json(&format!("send -w {branch} spawn fire --at 1,1"));
    assert!(!before.contains_key(&born["entity"].as_u64().unwrap()));
    let ticks = born["certificate"]["tick"].as_u64().unwrap() - u64::from(split);
    await_recorded(&shell, "later", ticks);
    assert!(recorder.end("TERM").success());
    let findings = shell.json("audit later --its-own-world");
    assert_eq!(
        (&findings["start_tick"], &findings["entities"]),
        (&json!(split), &json!(before.len() + 1))
    );
    let (rider, _) = riders.first_key_value().unwrap();
    assert!(list(&shell.json(&format!("custody {rider} later -w {branch}"))["owners"]).len() > 1);
}

#[test]
fn a_branch_is_the_way_out_when_a_group_has_lost_its_disks_and_keys() {
    let shell = with_world("--grid 2x1 --population 50");
    let recorder = shell.start("record kept");
    let (up, _) = shell.up(".");
    let closed = shell.json("send close 0 aircraft")["certificate"]["tick"].as_u64().unwrap();
    await_recorded(&shell, "kept", closed);
    assert!(up.end("TERM").success() && recorder.end("TERM").success());
    fs::remove_dir_all(shell.path("data")).unwrap();

    shell.fails("branch kept new --at 999999", "does not reach tick 999999");
    shell.fails("branch kept new --at soon", "since the start");
    shell.fails("branch kept keys", "needs a new folder");
    shell.ok("enrol wrong --name agency-3");
    shell.fails("branch kept new --card wrong/agency-3.card.toml", "another number of servers");
    assert!(!shell.path("new").exists());

    for key in ["keys/agency-3.key", "keys/agency-3.server-0.key"] {
        fs::remove_file(shell.path(key)).unwrap();
    }
    shell.ok(&format!("enrol . --name agency-3 --server 127.0.0.1:{}", shell.port() + 9));
    let options = "--world . --card agency-3.card.toml --keys-lost";
    let branch = shell.json(&format!("branch kept new {options}"));
    assert!(branch["parent"]["tick"].as_u64() > Some(closed) && branch["entities"] == 50);
    shell.ok("check new");
    shell.ok("init-disks new");
    let _up = shell.up("new");
    shell.ok("clock start -w new");
    shell.ok("send -w new --agency agency-3 spawn person --at 5,5");
    assert_eq!(snapshot(&shell, "-w new").len(), 51);
    let folder = WorldFolder::new(shell.path("new"));
    let west = folder.read_genesis(&folder.read_world().unwrap(), RegionId(0)).unwrap();
    assert!(decode::<Checkpoint>(&west).unwrap().closed.contains(Kind::Aircraft));

    // Fresh disks for the same world would let its servers sign its heights a second time.
    shell.ok(&format!("branch kept twice {options}"));
    shell.fails("init-disks twice", "has had a disk in this world already");
    shell.ok(&format!("branch kept renamed {options} --name second-try"));
    shell.ok("init-disks renamed");
}

#[test]
fn a_watch_from_before_a_branch_is_refused() {
    let shell = with_world("--grid 1x1");
    let (_, first) = branch_after_a_retirement(&shell);
    let _up = shell.up("again");
    shell.ok("clock start -w again");
    shell.fails("watch 0 -w again --from 0 --ticks 1", "before this branch");
    shell.ok(&format!("watch 0 -w again --from {first} --ticks 1"));
}

#[test]
fn a_report_from_before_a_branch_makes_no_entity_in_it() {
    let shell = with_world("--grid 1x1");
    let first = branch_after_a_retirement(&shell).1.as_u64().unwrap();
    let _up = shell.up("again");
    shell.ok("clock start -w again");
    let gateway = Gateway::start(&shell, "agency-0", "-w again");
    for (tick, due) in [(first - 1, "expired"), (first, r#""applied":1"#)] {
        let row = json!({"key": "car 1", "x_m": 5, "y_m": 5, "tick": tick});
        let answer = answer(gateway.ask("/v1/reports", &row.to_string()));
        assert!(answer.contains(due), "{answer}");
    }
}

#[test]
fn a_row_from_before_a_branch_spares_an_entity_that_its_parent_spawned_later() {
    let shell = with_world("--grid 1x1");
    let recorder = shell.start("record kept");
    let (up, _) = shell.up(".");
    let spawn = json!({"spawn": {"kind": "vehicle", "key": "car", "at": {"x_m": 5, "y_m": 5}}});
    let gateway = Gateway::start(&shell, "agency-0", "");
    let spawned = answer(gateway.ask("/v1/command", &spawn.to_string()));
    let spawned: Value = spawned.split_once("\r\n\r\n").unwrap().1.parse().unwrap();
    let born = spawned["tick"].as_u64().unwrap();
    drop(gateway);
    let at = shell.json("send spawn fire --at 5,5")["certificate"]["tick"].as_u64().unwrap();
    await_recorded(&shell, "kept", at);
    assert!(recorder.end("TERM").success() && up.end("TERM").success());
    shell.ok(&format!("branch kept again --world . --at {at}"));
    shell.ok("init-disks again");
    let _up = shell.up("again");
    shell.ok("clock start -w again");
    let gateway = Gateway::start(&shell, "agency-0", "-w again");
    for (path, row) in [
        ("/v1/reports", json!({"key": "car", "x_m": 9, "y_m": 9, "tick": 0})),
        ("/v1/removals", json!({"key": "car", "tick": born})),
    ] {
        let answer = answer(gateway.ask(path, &row.to_string()));
        assert!(answer.contains("expired"), "{answer}");
    }
}

#[test]
fn a_branch_keeps_a_removal_that_was_dated_after_its_tick() {
    let shell = with_world("--grid 1x1");
    let recorder = shell.start("record kept");
    let (up, _) = shell.up(".");
    let gateway = Gateway::start(&shell, "agency-0", "");
    let tick = || shell.json("send spawn fire --at 5,5")["certificate"]["tick"].as_u64().unwrap();
    // A busy machine may take the whole two seconds.
    let mut tries = (0..30).map(|_| {
        let dated = tick() + 38;
        answer(gateway.ask("/v1/removals", &json!({"key": "car", "tick": dated}).to_string()));
        (dated, tick())
    });
    let (dated, at) = tries.find(|(dated, at)| at < dated).unwrap();
    drop(gateway);
    await_recorded(&shell, "kept", at);
    assert!(recorder.end("TERM").success() && up.end("TERM").success());
    shell.ok(&format!("branch kept again --world . --at {at}"));
    shell.ok("init-disks again");
    let _up = shell.up("again");
    shell.ok("clock start -w again");
    let gateway = Gateway::start(&shell, "agency-0", "-w again");
    let row = json!({"key": "car", "x_m": 9, "y_m": 9, "tick": dated});
    let answer = answer(gateway.ask("/v1/reports", &row.to_string()));
    assert!(answer.contains(r#""superseded":1"#), "{answer}");
}

#[test]
fn the_ticket_of_a_command_for_an_entity_that_no_region_remembers_ends() {
    let shell = with_world("--grid 1x1");
    let (fire, _) = branch_after_a_retirement(&shell);
    let gateway = Gateway::start(&shell, "agency-0", "-w again --timeout 2");
    let (up, _) = shell.up("again");
    shell.ok("clock start -w again");
    assert!(up.end("TERM").success());
    let set = json!({"set": {"id": fire, "attributes": "00"}});
    let unknown = answer(gateway.ask("/v1/command", &set.to_string()));
    let ticket = unknown.split('"').skip_while(|it| *it != "ticket").nth(2).expect(&unknown);
    let _up = shell.up("again");
    let path = format!("/v1/commands/{ticket}");
    eventually(|| answer(gateway.ask(&path, "")).contains("not_found").then_some(()));
}
