//! The procedures of `docs/amending.md` that change the agencies, each in its own folder.

use std::fs;

use serde_json::{Value, json};

use crate::{
    agencies::{AGENCIES, assemble, enrolled, post},
    exercise::await_recorded,
    shell::{Background, Shell, eventually, list},
    world::with_world,
};

fn running_world() -> (Shell, Vec<Background>) {
    let shell = enrolled();
    assemble(&shell, "--grid 2x2 --outage 3600 --entities-max 2");
    let serve = |agency| {
        shell.ok(&format!("init-disks {agency}"));
        serve(&shell, agency)
    };
    let servers = AGENCIES.map(serve).into();
    (shell, servers)
}

fn serve(shell: &Shell, agency: &str) -> Background {
    shell.start(&format!("serve -w {agency} --key {agency}/keys/{agency}.server-0.key"))
}

/// The first proposes, and the others approve. It waits for nothing but the enactment.
fn agree(shell: &Shell, what: &str, agencies: &[&str]) -> Value {
    let proposal = shell.json(&format!("amend propose {what} -w {}", agencies[0]));
    for agency in &agencies[1..] {
        shell.ok(&format!(
            "amend approve {} --no-wait -w {agency}",
            proposal["id"].as_str().unwrap()
        ));
    }
    proposal
}

fn await_whole(shell: &Shell, agency: &str, edition: u16) {
    let line = format!("amend status -w {agency} --json");
    let status = eventually(|| Some(shell.run(&line)).filter(|it| it.code == Some(0)));
    assert_eq!(status.json()["edition"], edition);
}

fn spawn(shell: &Shell, agency: &str) -> Value {
    shell.json(&format!("send -w {agency} spawn vehicle --at 50,50"))["entity"].take()
}

fn rejection(shell: &Shell, line: &str) -> Value {
    shell.ends_with(1, &format!("send {line} --json")).json()["rejection"].take()
}

/// A copy of a key beside the first world file, which knows of no amendment.
fn steal_key(shell: &Shell, agency: &str) {
    post(shell, "clerk", "thief", "world.toml");
    fs::copy(shell.path(&format!("{agency}/keys/{agency}.key")), shell.path("stolen.key")).unwrap();
}

fn assert_thief_is_shut_out(shell: &Shell) {
    let status = shell.ends_with(1, "status -w thief --key stolen.key");
    assert_eq!(status.out.matches("no replica answers").count(), 4, "{}", status.out);
}

/// Starts a recorder once the other agencies have named it.
fn record(shell: &Shell, agency: &str) -> Background {
    let line = format!("record kept -w {agency}");
    shell.fails(&line, &format!("must run `baton recorders approve {agency}/kept`"));
    approve(shell, agency);
    shell.start(&line)
}

fn approve(shell: &Shell, agency: &str) {
    for other in ["health", "police"] {
        shell.ok(&format!("recorders approve {agency}/kept -w {other}"));
    }
}

fn audit(shell: &Shell, recorder: Background, last: &Value) -> Value {
    await_recorded(shell, "kept", last["certificate"]["tick"].as_u64().unwrap());
    assert!(recorder.end("TERM").success());
    shell.json("audit kept -w clerk")
}

#[test]
fn a_server_that_never_starts_holds_up_no_later_change_and_its_claim_voids_one_that_names_its_seats()
 {
    let (shell, mut servers) = running_world();
    shell.ok(&format!("enrol parks --name parks --server localhost:{}", shell.port() + 4));
    post(&shell, "parks", "fire", "parks.card.toml");
    post(&shell, "fire", "parks", "world.toml");
    let admission = agree(&shell, "admit fire/parks.card.toml", &["fire", "health", "roads"]);
    shell.ends_with(1, "amend status -w parks");
    let quota = agree(&shell, "quota fire --entities-max 9", &["fire", "health"]);
    let approval = format!("amend approve {} -w roads", quota["id"].as_str().unwrap());
    assert!(shell.start(&approval).wait().success());
    await_whole(&shell, "parks", 2);

    let does = admission["does"].to_string();
    let (server, giver) = (0..4)
        .flat_map(|server| AGENCIES.map(|agency| (server, agency)))
        .find(|(server, agency)| does.contains(&format!("place of server {server} ({agency})")))
        .unwrap();
    let what = format!("replace {server} --address localhost:{}", shell.port() + 5);
    let replacement = agree(&shell, &what, &[giver]);
    servers.push(serve(&shell, "parks"));
    eventually(|| (shell.run("amend status -w parks --json").json()["edition"] == 3).then_some(()));
    let other = AGENCIES.into_iter().find(|it| *it != giver).unwrap();
    assert!(shell.run(&format!("amend list -w {other}")).errors.contains("it is void"));
    let approval = format!("amend approve {} -w {other}", replacement["id"].as_str().unwrap());
    shell.fails(&approval, "server 4, which its signers were not shown");
}

#[test]
fn an_agency_joins_with_a_server_and_inherits_from_one_that_is_expelled() {
    let (shell, mut servers) = running_world();
    let recorder = record(&shell, "fire");
    let patrol = spawn(&shell, "police");
    steal_key(&shell, "police");
    shell.fails("amend propose expel police --heir fire -w fire", "admit one first");

    shell.ok(&format!("enrol parks --name parks --server localhost:{}", shell.port() + 4));
    post(&shell, "parks", "fire", "parks.card.toml");
    post(&shell, "fire", "parks", "world.toml");
    shell.fails("status -w parks", "no key of any of its agencies");
    let admission = agree(&shell, "admit fire/parks.card.toml", &["fire", "health"]);
    assert!(admission["does"][0].as_str().unwrap().starts_with("admits parks, with the key"));
    let waiting = shell.json("amend list -w police");
    assert_eq!(
        (&waiting["id"], &waiting["signed_by"]),
        (&admission["id"], &json!(["fire", "health"]))
    );
    shell.fails("amend approve -w roads", "nothing was signed");
    let mut approval = shell.start_with_input("amend approve --no-wait -w roads");
    approval.tell("Yes");
    assert!(approval.wait().success());
    shell.ends_with(1, "amend status -w parks");
    servers.push(serve(&shell, "parks"));
    await_whole(&shell, "parks", 2);
    assert!(shell.json("check parks")["agencies"][4]["seats"].as_u64() > Some(0));
    assert_eq!(rejection(&shell, &format!("-w parks retire {patrol}")), "wrong_agency");

    let expulsion =
        agree(&shell, "expel police --heir parks", &["fire", "health", "roads", "parks"]);
    assert_eq!(
        list(&expulsion["does"])[..2],
        ["expels police, for good", "lets parks command police's entities"]
    );
    await_whole(&shell, "fire", 3);
    assert_thief_is_shut_out(&shell);
    shell.ok(&format!("send -w parks drive {patrol} --speed 500 --to 1500,50"));
    assert_eq!(rejection(&shell, &format!("-w fire retire {patrol}")), "wrong_agency");

    // A server that comes back with nothing but the first world file learns of it again.
    drop(servers.remove(1));
    for lost in ["health/data", "health/amendments"] {
        fs::remove_dir_all(shell.path(lost)).unwrap();
    }
    servers.push(serve(&shell, "health"));
    eventually(|| (shell.run("status -w fire").code == Some(0)).then_some(()));
    assert_thief_is_shut_out(&shell);

    let last = shell.json("send -w parks spawn person --at 5,5");
    assert_eq!(audit(&shell, recorder, &last)["commands"]["applied"], 3);
    let custody = shell.ok(&format!("custody {patrol} kept -w fire"));
    assert!(custody.contains("of police, commanded by parks"), "{custody}");
    let branch = shell.json("branch kept again --at 1 -w fire");
    assert_eq!(
        (&branch["agencies"][2]["heir"], &branch["agencies"][2]["seats"]),
        (&json!("parks"), &json!(0))
    );
    assert_eq!(shell.json("check again")["id"], branch["id"]);
    shell.fails("status -w again --key stolen.key", "has been retired");
}

#[test]
fn a_key_and_a_quota_are_changed_and_an_agency_joins_with_no_server() {
    let (shell, _servers) = running_world();
    let recorder = record(&shell, "fire");
    let [truck, _] = [(); 2].map(|()| spawn(&shell, "fire"));
    assert_eq!(rejection(&shell, "-w fire spawn vehicle --at 50,50"), "over_quota");
    steal_key(&shell, "fire");

    let raise = agree(&shell, "quota fire --entities-max 3", &["fire", "police", "roads"]);
    assert_eq!(raise["does"], json!(["changes fire's entities_max from 2 to 3"]));
    await_whole(&shell, "fire", 1);
    spawn(&shell, "fire");
    assert_eq!(rejection(&shell, "-w fire spawn vehicle --at 50,50"), "over_quota");

    shell.fails("amend propose rekey fire -w police", "only fire can draft that");
    agree(&shell, "rekey fire", &["fire", "police"]);
    await_whole(&shell, "fire", 2);
    assert_thief_is_shut_out(&shell);
    shell.ok(&format!("send -w fire retire {truck}"));

    // One that has lost its key cannot sign, and the others need not wait for it.
    shell.ok("enrol anew --name health");
    post(&shell, "clerk", "anew", "world.toml");
    let rescue = agree(&shell, "rekey health --card anew/health.card.toml", &["fire", "police"]);
    let approve = format!("amend approve {}", rescue["id"].as_str().unwrap());
    shell.fails(&format!("{approve} -w health"), "Whoever has that key will act as you");
    shell.ok(&format!("{approve} -w roads"));
    spawn(&shell, "anew");

    shell.ok("enrol press --name press");
    post(&shell, "fire", "press", "world.toml");
    agree(&shell, "admit press/press.card.toml", &["fire", "anew", "roads"]);
    await_whole(&shell, "press", 4);
    let last = shell.json("send -w press spawn aircraft --at 5,5");
    assert_eq!(audit(&shell, recorder, &last)["commands"]["applied"], 6);
    let exported = shell.json("export kept press.parquet --agency press --events=spawned -w clerk");
    assert_eq!(exported["rows"], 1);
    shell.ok("branch kept again --at 1 -w fire");
    shell.ok("check again");
    // All that this folder has given out is its card, so it could be shown just this by a forger.
    let rescue = "--at 1 -w anew --keys-lost";
    shell.ok(&format!("branch kept unknown {rescue}"));
    shell.fails("check unknown", "no branch that we have made");
    let another = shell.json("init another")["id"].take();
    let [parent, another] = [shell.json("check fire")["id"].take(), another]
        .map(|id| format!("{rescue} --parent {}", id.as_str().unwrap()));
    shell.fails(&format!("branch kept forged {another}"), "not that of --parent");
    shell.ok(&format!("branch kept rescued {parent}"));
    shell.ok("check rescued");
    shell.fails("status -w again --key stolen.key", "not the key of any agency");
    shell.ok("branch kept moved --at 1 -w fire --card fire/fire.card.toml");
    shell.ok("check moved");
    shell.fails("status -w moved --key stolen.key --timeout 1", "not the key of any agency");
}

#[test]
fn an_engine_is_lent_driven_over_a_border_and_recalled() {
    let (shell, _servers) = running_world();
    let recorder = record(&shell, "roads");
    let engine = shell.json("send -w fire spawn vehicle --at 990,50 --name E7")["entity"].take();
    shell.ok("send -w fire offer E7 police");
    let lent = shell.json("send -w police accept E7");
    assert_eq!(rejection(&shell, "-w fire set-down E7"), "wrong_agency");
    shell.ok("send -w police drive E7 --speed 500 --to 1100,50");
    eventually(|| shell.ok("snapshot 1 -w health").contains("lent to police").then_some(()));
    let recalled = shell.json("send -w fire recall E7");
    assert_eq!(rejection(&shell, &format!("-w police set-down {engine}")), "wrong_agency");

    audit(&shell, recorder, &recalled);
    let custody = shell.json(&format!("custody {engine} kept -w clerk"));
    let [offer, loan, recall] = list(&custody["loans"]) else { panic!("{custody}") };
    assert_eq!([&offer["offered_to"], &loan["lent_to"]], ["police"; 2]);
    assert_eq!(
        [loan, recall].map(|it| &it["proof"]["tick"]),
        [&lent, &recalled].map(|it| &it["certificate"]["tick"])
    );
}

#[test]
fn a_region_is_moved_to_another_crew_with_one_approval_from_each_agency() {
    let shell = with_world("--grid 2x2 --servers 8");
    let _servers = shell.up(".");
    let group = || {
        let status =
            eventually(|| Some(shell.run("status --json")).filter(|it| it.code == Some(0)));
        Vec::from_iter(
            list(&status.json()["regions"][0]["replicas"]).iter().map(|it| it["server"].clone()),
        )
    };
    let before = group();
    let proposal = shell.json("amend propose relocate 0 --agency agency-0");
    for agency in ["agency-1", "agency-2"] {
        shell.ok(&format!("amend approve {} --agency {agency}", proposal["id"].as_str().unwrap()));
    }
    assert!(group().iter().all(|server| !before.contains(server)));
    await_whole(&shell, ".", 4);
}

#[test]
fn an_agency_proposes_another_as_a_steward() {
    let (shell, _servers) = running_world();
    let proposal = agree(&shell, "steward roads 0 1 2 3", &["fire", "health", "police"]);
    assert_eq!(proposal["signed_by"], json!(["fire"]));
    await_whole(&shell, "roads", 1);
    (0..4).for_each(|region| _ = shell.ok(&format!("send -w roads close {region} aircraft")));
}

fn serve_one_of_eight(shell: &Shell, id: u16) -> Background {
    shell.start(&format!("serve --key keys/agency-{}.server-{}.key", id % 4, id / 4))
}

/// The servers, the command that makes the move, and its line.
fn move_up_to_the_last_step(shell: &Shell) -> (Vec<Background>, Background, String) {
    let mut servers = Vec::from_iter((0..8).map(|id| serve_one_of_eight(shell, id)));
    eventually(|| (shell.run("status").code == Some(0)).then_some(()));
    let proposal = shell.json("amend propose relocate 0 --agency agency-0");
    let approve = format!("amend approve {}", proposal["id"].as_str().unwrap());
    shell.ok(&format!("{approve} --agency agency-1"));
    // The last step waits for its newcomer.
    drop(servers.pop());
    let mover = shell.start(&format!("{approve} --agency agency-2"));
    eventually(|| (shell.run("amend status --json").json()["edition"] == 3).then_some(()));
    await_whole(shell, ".", 3);
    (servers, mover, approve)
}

#[test]
fn a_move_whose_rest_another_amendment_has_overtaken_is_not_called_unknown() {
    let shell = with_world("--grid 2x2 --servers 8");
    let (_servers, mover, _) = move_up_to_the_last_step(&shell);
    let rival = shell.json("amend propose quota agency-0 --entities-max 500 --agency agency-0");
    for agency in 1..3 {
        let id = rival["id"].as_str().unwrap();
        shell.ok(&format!("amend approve {id} --agency agency-{agency} --no-wait"));
    }
    assert_eq!(mover.wait().code(), Some(2));
}

#[test]
fn a_move_that_was_stopped_is_kept_by_the_servers_that_the_council_has_moved_to() {
    let shell = with_world("--grid 2x2 --servers 8");
    let (mut servers, mover, approve) = move_up_to_the_last_step(&shell);
    drop((mover, servers.drain(..4)));
    servers.extend([0, 1, 2, 3, 7].map(|id| serve_one_of_eight(&shell, id)));
    eventually(|| (shell.run("status").code == Some(0)).then_some(()));
    shell.ok(&approve);
    await_whole(&shell, ".", 4);
}

/// Its key is a copy, as systemd makes at each start, and it may not write beside the world file.
#[test]
fn the_recorders_service_keeps_an_amendment_and_stops_if_that_retires_its_key() {
    let (shell, _servers) = running_world();
    steal_key(&shell, "fire");
    fs::create_dir(shell.path("state")).unwrap();
    let unit = include_str!("../../../../deploy/baton-recorder.service")
        .replace("${STATE_DIRECTORY}", "state")
        .replace("${CREDENTIALS_DIRECTORY}/agency.key", "stolen.key")
        .replace("/etc/baton", shell.path("thief").to_str().unwrap())
        .replace(":9500", ":0 --timeout 2");
    let start = || {
        for line in unit.lines().filter_map(|line| line.strip_prefix("ExecStartPre=")) {
            let mut sh = std::process::Command::new("sh");
            sh.args(["-c", line.trim_start_matches('-')]).current_dir(shell.path("."));
            assert!(sh.output().unwrap().status.success() || line.starts_with('-'));
        }
        let line = unit.lines().find_map(|it| it.strip_prefix("ExecStart=/usr/local/bin/baton"));
        shell.start(line.unwrap())
    };
    assert_eq!(start().wait().code(), Some(2), "it has no name yet");
    approve(&shell, "fire");
    let recorder = start();
    await_recorded(&shell, "state/kept", 1);
    agree(&shell, "rekey fire", &["fire", "police"]);
    assert_eq!(recorder.wait().code(), Some(2));
    assert!(shell.path("state/amendments/1.bin").exists());

    await_whole(&shell, "fire", 1);
    let world = baton_setup::WorldFolder::new(shell.path("fire"));
    let amended = world.read_world().unwrap().into();
    world.read_amendments(&amended).unwrap();
    let fire = baton_protocol::Party::Agency(amended.edition().agency_named("fire").unwrap());
    fs::copy(world.key_file(&amended, fire), shell.path("stolen.key")).unwrap();
    let _recorder = start();
    await_recorded(&shell, "state/kept", shell.json("clock -w fire")["tick"].as_u64().unwrap());
}

#[test]
fn an_old_card_gives_no_retired_key_to_a_branch_of_a_branch() {
    let (shell, servers) = running_world();
    agree(&shell, "rekey fire", &["fire", "police"]);
    await_whole(&shell, "fire", 1);
    let last = shell.json("send -w fire spawn vehicle --at 50,50")["certificate"]["tick"].take();
    shell.ok(&format!("record kept -w fire --until {last}"));
    drop(servers);
    let _servers = AGENCIES.map(|it| {
        shell.ok(&format!("branch kept {it}-again --at {last} -w {it}"));
        shell.ok(&format!("init-disks {it}-again"));
        shell.start(&format!("serve -w {it}-again --key {it}/keys/{it}.server-0.key"))
    });
    steal_key(&shell, "police");
    fs::rename(shell.path("stolen.key"), shell.path("roads-again/keys/police.key")).unwrap();
    shell.ok("clock start -w roads-again");
    shell.ok(&format!(
        "record later -w fire-again --unnamed --until {}",
        last.as_u64().unwrap() + 1
    ));
    shell.ok("branch later third -w fire-again --card fire/fire.card.toml");
    let card = fs::read_to_string(shell.path("fire/fire.card.toml")).unwrap();
    let retired = card.lines().find(|line| line.starts_with("key = ")).unwrap();
    let third = fs::read_to_string(shell.path("third/world.toml")).unwrap();
    assert!(!third.contains(retired));
}
