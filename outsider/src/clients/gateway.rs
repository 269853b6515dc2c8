//! An agency's ordinary tools, speaking HTTP to `baton gateway`.

use std::{
    io::{BufRead, BufReader},
    net::TcpStream,
    sync::atomic::Ordering::SeqCst,
};

use anyhow::{Result, ensure};
use rand::{RngExt, seq::IndexedRandom};
use serde_json::{Value, json};
use ureq::Agent;

use super::Board;
use crate::{
    process::{PATIENCE, Process, eventually, sleep_ms},
    record::Fact,
    stage::{GATEWAY, Stage},
};

pub fn start(stage: &Stage) -> Result<Process> {
    let (address, log) = (stage.gateway_address(), stage.log("gateway"));
    let mut command = stage.baton("gateway");
    command.args(["--agency", &stage.world.agencies[GATEWAY.index()].name]);
    // A timeout shorter than an outage, so that some requests have to give up.
    command.args(["--listen", &address.to_string(), "--timeout", "1"]);
    let mut gateway = Process::start(&mut command, &log)?;
    eventually(|| gateway.ended().is_some() || TcpStream::connect(address).is_ok());
    ensure!(gateway.ended().is_none(), "the gateway ended: see {}", log.display());
    Ok(gateway)
}

fn agent() -> Agent {
    let config = Agent::config_builder().http_status_as_error(false).proxy(None);
    config.timeout_recv_response(Some(PATIENCE)).build().into()
}

fn url(stage: &Stage, path: &str) -> String {
    format!("http://{}{path}", stage.gateway_address())
}

fn exchange(stage: &Stage, path: String, body: Option<Value>) {
    let sent = body.map(|body| body.to_string());
    let response = match &sent {
        Some(sent) => agent().post(url(stage, &path)).content_type("application/json").send(sent),
        None => agent().get(url(stage, &path)).call(),
    };
    let read = response.and_then(|mut r| Ok((r.status().as_u16(), r.body_mut().read_to_string()?)));
    let (status, body) = read.unwrap_or_else(|error| (0, error.to_string()));
    stage.note(Fact::Http { path, sent: sent.unwrap_or_default(), status, body });
}

/// Each command carries its own serial number as attributes, by which it is known in history.
pub fn command(stage: &Stage, board: &Board) {
    let (hot, mut dice) = (stage.hot(GATEWAY), stage.dice("gateway commands"));
    let mut serials = (0_u64..).map(|serial| hex::encode(serial.to_be_bytes()));
    while board.is_loading() {
        let mut draw = |attributes| {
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
        let commands: Vec<_> = serials.by_ref().take(12).map(&mut draw).collect();
        exchange(stage, "/v1/commands".to_owned(), Some(json!({"commands": commands})));
        sleep_ms(30);
    }
}

pub fn read(stage: &Stage, board: &Board) {
    let (hot, mut dice) = (stage.hot(GATEWAY), stage.dice("gateway reads"));
    while board.is_loading() {
        let anyone = stage.entities.choose(&mut dice).expect("a crowd").id;
        let path = match dice.random_range(0..8) {
            0 => "/v1/snapshot".to_owned(),
            1 | 2 => format!("/v1/snapshot?region={}", dice.random_range(0..6)),
            3 | 4 => format!("/v1/entities/{}?handoffs=2", hot.choose(&mut dice).expect("hot")),
            _ => format!("/v1/entities/{anyone}?handoffs=0"),
        };
        exchange(stage, path, None);
        sleep_ms(100);
    }
}

/// Watches the whole world, hanging up now and then to resume from the last cursor.
pub fn watch(stage: &Stage, board: &Board) {
    let mut cursor = 0;
    while board.following.load(SeqCst) {
        let response = agent().get(url(stage, &format!("/v1/watch?resume={cursor}"))).call();
        if let Some(response) = response.ok().filter(|response| response.status() == 200) {
            let lines = BufReader::new(response.into_body().into_reader()).lines();
            for line in lines.map_while(Result::ok).take(150) {
                // Only the last line can be cut short, when the gateway is stopped.
                let Ok(update) = serde_json::from_str::<Value>(&line) else { break };
                cursor = update["cursor"].as_u64().unwrap_or(0);
                stage.note(Fact::Watched(line));
            }
        }
        sleep_ms(200);
    }
}
