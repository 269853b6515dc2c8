//! An agency's ordinary tools, speaking HTTP to `baton gateway`.
//!
//! The first gateway takes the commands. The second is stopped and started all the time, and the
//! watches go back and forth between the two.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpStream,
    sync::atomic::Ordering::SeqCst,
};

use anyhow::{Result, ensure};
use rand::{RngExt, seq::IndexedRandom};
use rustix::process::Signal;
use serde_json::{Value, json};
use ureq::{Agent, Body, http::Response};

use super::Board;
use crate::{
    process::{PATIENCE, Process, eventually, sleep_ms},
    record::Fact,
    stage::{GATEWAY, Stage},
};

/// Everything; and a box round the busy corner, which cuts through four regions.
pub const WATCHES: [&str; 2] =
    ["every_ticks=1", "bbox_m=120,120,330,300&kind=vehicle,person&every_ticks=3"];

/// Shorter than an outage, so that some requests have to give up.
pub const GATEWAY_TIMEOUT_S: i64 = 1;

pub fn start(stage: &Stage, n: usize) -> Result<Process> {
    let (address, log) = (stage.gateway_address(n), stage.log(&format!("gateway-{n}")));
    let mut command = stage.baton("gateway");
    command.args(["--agency", &stage.world.edition().agency(GATEWAY).name]);
    command.args(["--listen", &address.to_string(), "--timeout", &GATEWAY_TIMEOUT_S.to_string()]);
    command.arg("--allow-plain-tokens");
    // Or each gateway that is killed would leave a link to its tokens in the user's home.
    command.env("XDG_STATE_HOME", &stage.folder);
    let mut gateway = Process::start(&mut command, &log)?;
    eventually(|| gateway.ended().is_some() || TcpStream::connect(address).is_ok());
    ensure!(gateway.ended().is_none(), "the gateway ended: see {}", log.display());
    Ok(gateway)
}

pub fn restart_second(stage: &Stage, board: &Board) {
    let mut dice = stage.dice("second gateway");
    while board.is_loading() {
        let stopped = start(stage, 1).and_then(|mut gateway| {
            sleep_ms(dice.random_range(2_000..8_000));
            ensure!(gateway.ended().is_none(), "a gateway ended by itself");
            gateway.signal(if dice.random() { Signal::TERM } else { Signal::KILL });
            ensure!(eventually(|| gateway.ended().is_some()), "a gateway would not stop");
            Ok(())
        });
        if let Err(error) = stopped {
            return stage.note(Fact::Recovered(Err(error.to_string())));
        }
    }
}

fn agent() -> Agent {
    let config = Agent::config_builder().http_status_as_error(false).proxy(None);
    config.timeout_recv_response(Some(PATIENCE)).build().into()
}

fn url(stage: &Stage, n: usize, path: &str) -> String {
    format!("http://{}{path}", stage.gateway_address(n))
}

/// Reads go with the view token and commands with the command token, which the gateway generated.
fn bearer(stage: &Stage, role: &str) -> String {
    let folder = stage.files.tokens_folder(&stage.world.edition().agency(GATEWAY).name);
    let token = fs::read_to_string(folder.join(role).with_extension("token"));
    format!("Bearer {}", token.expect("a gateway has its tokens before it listens").trim())
}

/// Whether the answer was a 200.
fn exchange(stage: &Stage, path: &str, body: Option<Value>) -> bool {
    let (sent, url) = (body.map(|body| body.to_string()), url(stage, 0, path));
    let response = match &sent {
        Some(sent) => agent()
            .post(url)
            .header("authorization", bearer(stage, "command"))
            .content_type("application/json")
            .send(sent),
        None => agent().get(url).header("authorization", bearer(stage, "view")).call(),
    };
    // With no limit on the body, since under `bloat` a whole world is over the usual 10 MiB.
    let read = response
        .and_then(|mut r| Ok((r.status().as_u16(), r.body_mut().with_config().read_to_string()?)));
    let (status, body) = read.unwrap_or_else(|error| (0, error.to_string()));
    stage.note(Fact::Http { path: path.to_owned(), sent: sent.unwrap_or_default(), status, body });
    status == 200
}

/// Each command carries its own sequence number as attributes, by which it is known in history.
fn sequence(board: &Board) -> String {
    hex::encode(board.sequence_numbers.fetch_add(1, SeqCst).to_be_bytes())
}

pub fn command(stage: &Stage, board: &Board) {
    let (hot, mut dice) = (stage.hot(GATEWAY), stage.dice("gateway commands"));
    while board.is_loading() {
        let mut draw = || {
            let attributes = sequence(board);
            let at = json!({"x_m": dice.random_range(0..600), "y_m": dice.random_range(0..400)});
            let plan = json!({"wander": {"turn_s": 5}});
            let id = match dice.random_range(0..20) {
                0 => {
                    return json!({"spawn": {"kind": "vehicle", "at": at, "speed_mps": 20,
                                            "plan": plan, "attributes": attributes}});
                }
                1..5 => stage.entities.choose(&mut dice).expect("a crowd").id,
                _ => *hot.choose(&mut dice).expect("hot entities"),
            };
            json!({"set": {"id": id.0, "attributes": attributes}})
        };
        let commands: Vec<_> = (0..12).map(|_| draw()).collect();
        exchange(stage, "/v1/commands", Some(json!({"commands": commands})));
        exchange(stage, "/v1/command", Some(draw()));
        sleep_ms(30);
    }
}

pub fn read(stage: &Stage, board: &Board) {
    let (hot, mut dice) = (stage.hot(GATEWAY), stage.dice("gateway reads"));
    while board.is_loading() {
        let anyone = stage.entities.choose(&mut dice).expect("a crowd").id;
        let (x, y) = (dice.random_range(0..500), dice.random_range(0..300));
        let past = stage.tick_due().minus(dice.random_range(1..300));
        let path = match dice.random_range(0..13) {
            12 => "/v1/entities.geojson".to_owned(),
            0 => "/v1/snapshot".to_owned(),
            1 | 2 => format!("/v1/snapshot?region={}", dice.random_range(0..6)),
            3 => format!("/v1/snapshot?bbox_m={x},{y},{},{}&tick={past}", x + 150, y + 150),
            4 => format!("/v1/snapshot?kind=person,fire&agency=agency-{}", dice.random_range(0..4)),
            5 | 6 => format!("/v1/entities/{}?handoffs=2", hot.choose(&mut dice).expect("hot")),
            7 | 8 => "/v1/status".to_owned(),
            _ => format!("/v1/entities/{anyone}?handoffs=0"),
        };
        exchange(stage, &path, None);
        sleep_ms(100);
    }
}

/// Asks for what its token does not allow. If such a command took effect, history would show one
/// that nobody sent.
pub fn trespass(stage: &Stage, board: &Board) {
    let (hot, view) = (stage.hot(GATEWAY)[0], bearer(stage, "view"));
    let cut_short = &view[..view.len() - 1];
    let note = |what: &str, deserved, status| {
        stage.note(Fact::Trespassed { what: what.to_owned(), deserved, status });
    };
    let status_of = |sent: Result<Response<Body>, _>| sent.map_or(0, |it| it.status().as_u16());
    while board.is_loading() {
        let read = || agent().get(url(stage, 0, "/v1/snapshot"));
        note("a read with no token", 401, status_of(read().call()));
        let guess = read().header("authorization", cut_short).call();
        note("a read with most of a token", 401, status_of(guess));
        for (what, token, deserved) in
            [("a command with most of a token", cut_short, 401), ("a viewer's command", &view, 403)]
        {
            let set = json!({"set": {"id": hot.0, "attributes": sequence(board)}}).to_string();
            let request = agent().post(url(stage, 0, "/v1/command")).header("authorization", token);
            note(what, deserved, status_of(request.content_type("application/json").send(set)));
        }
        sleep_ms(1_000);
    }
}

/// Hangs up now and then, to resume from the last cursor on the other gateway.
pub fn watch(stage: &Stage, board: &Board, watch: usize) {
    let mut cursor = 0;
    for gateway in (0..2).cycle().take_while(|_| board.subscribing.load(SeqCst)) {
        let path = format!("/v1/watch?{}&resume={cursor}", WATCHES[watch]);
        let request = agent().get(url(stage, gateway, &path));
        let response = request.header("authorization", bearer(stage, "view")).call();
        if let Some(response) = response.ok().filter(|response| response.status() == 200) {
            let lines = BufReader::new(response.into_body().into_reader()).lines();
            for line in lines.map_while(Result::ok).take(150) {
                // The last line can be cut short by a kill. Only the second gateway is asked to stop.
                let update = serde_json::from_str::<Value>(&line).unwrap_or_default();
                if update.is_null() || (gateway == 1 && update["error"]["code"] == "unavailable") {
                    break;
                }
                cursor = update["cursor"].as_u64().unwrap_or(0);
                let whole_at = update["tick"].as_u64().filter(|_| cursor != 0).unwrap_or(0);
                stage.note(Fact::Watched { query: WATCHES[watch].to_owned(), line });
                board.watched[watch].store(whole_at as u32, SeqCst);
            }
        }
        sleep_ms(200);
    }
}

/// With the faults over, nothing may go on failing or staying stale.
pub fn look_afresh(stage: &Stage, board: &Board) {
    let (due, hot) = (stage.tick_due(), stage.hot(GATEWAY));
    let set = || json!({"set": {"id": hot[0].0, "attributes": sequence(board)}});
    eventually(|| exchange(stage, "/v1/command", Some(set())));
    eventually(|| exchange(stage, "/v1/snapshot", None));
    eventually(|| exchange(stage, &format!("/v1/entities/{}?handoffs=2", hot[0]), None));
    eventually(|| board.watched.iter().all(|tick| tick.load(SeqCst) > due.0));
}
