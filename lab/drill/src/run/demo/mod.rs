//! `baton-lab demo`: an ordinary run of `scenarios/demo.toml`, with a town in it and a gateway
//! beside it.
//!
//! It goes on past the scenario's end while a visitor has the map open. What the visitor does is
//! audited with all the rest.

mod actions;
mod routes;
mod surveyor;

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use actions::DemoActions;
use anyhow::{Result, ensure};
use baton_client::Client;
use baton_gateway::{Gateway, Role, Routes, Server, Settings, Tls, TokenLink, Tokens};
use baton_setup::Projection;
use routes::{Board, Conclusion};
use surveyor::Surveyor;

use super::{Baton, Director, Phase, Progress, Venue, now_us, play, recorder};
use crate::{
    Draft, Stage,
    clients::Clients,
    population::{TOWN_LIFETIME, Town},
    report::Report,
    scenario::Scenario,
};

const SCENARIO: &str = include_str!("../../../../../scenarios/demo.toml");
const USUAL_PORT: u16 = 8400;
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(10);
/// A page that has been silent for this long has been closed.
const GONE_US: i64 = 10_000_000;
const AHEAD_US: i64 = 500_000;
/// Time for an open page to fetch the verdict.
const LAST_LOOK: Duration = Duration::from_secs(3);

pub struct Demo {
    pub baton: Baton,
    /// Without a map there is no gateway, and so no visitor.
    pub has_map: bool,
    /// Files to serve in place of the map that is built in.
    pub web: Option<PathBuf>,
    /// On loopback. The default is the gateway's usual port, or any other if that is taken.
    pub port: Option<u16>,
    /// Whether to go on with nobody watching.
    pub stay: bool,
    /// Where to keep what the clients sent and received.
    pub record: Option<PathBuf>,
}

/// During the scenario, `stop` abandons the run. After it, `stop` ends the run with its audit.
pub fn run_demo(demo: &Demo, stop: &AtomicBool) -> Result<Report> {
    let scenario = Scenario::parse(Path::new("demo.toml"), SCENARIO, &[])?;
    let progress = Progress::new();
    progress.say(&format!("{}: making the world", scenario.name));
    let (town, root) =
        (Town::new(&scenario), tempfile::Builder::new().prefix("baton-demo-").tempdir()?);
    let venue = Venue::for_scenario(&scenario)?;
    let (stage, genesis) =
        venue.set_up(root.path(), || Draft::with_extras(scenario, &town.entities, |_| true))?;
    let stage = &stage;
    let recorder = recorder(stage, demo.record.as_deref())?;
    let fleet = venue.fleet(stage, &demo.baton, root.path())?;
    let director = Director::new(stage, Some(fleet), i64::MIN)?;
    let clients = Clients::start(stage, genesis, recorder, Vec::new())?;

    let board = Board::default();
    let tokens = root.path().join("tokens");
    let open = || open_gateway(stage, &town, demo.web.clone(), demo.port, &tokens, board.routes());
    let gateway = demo.has_map.then(open).transpose()?;
    let _link =
        gateway.as_ref().and_then(|(_, server)| TokenLink::publish(server.address(), &tokens));
    if let Some((_, server)) = &gateway {
        progress.say(&format!(
            "\n    The live map: {}\n    The demo goes on for as long as it is open.\n",
            server.map_link(Role::Control)
        ));
    }
    let mut host = Host {
        stage,
        board: &board,
        actions: DemoActions::new(stage, town),
        surveyor: Surveyor::default(),
        stay: demo.stay,
        stop,
        end_us: stage.timed().end_us,
    };
    let attend = |director: &mut Director, clients: &Clients| host.attend(director, clients);
    let report = play(stage, director, clients, progress, &AtomicBool::new(false), attend)?;

    board.lock().verdict = Some(verdict(&report));
    if is_watched(board.lock().read_us) {
        thread::sleep(LAST_LOOK);
    }
    if let Some((gateway, server)) = gateway {
        gateway.stop();
        server.wait()?;
    }
    Ok(report)
}

/// It sends no commands: the audit would rightly object to one that the drill never offered.
fn open_gateway(
    stage: &Stage,
    town: &Town,
    web: Option<PathBuf>,
    port: Option<u16>,
    tokens: &Path,
    routes: Routes,
) -> Result<(Arc<Gateway>, Server)> {
    let on = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let port = port.unwrap_or_else(|| TcpListener::bind(on(USUAL_PORT)).map_or(0, |_| USUAL_PORT));
    let client = Client::connect_to_read(stage.world.clone(), &stage.agency_keys[0])?;
    let gateway = Gateway::new(client, GATEWAY_TIMEOUT);
    let backdrop = Some(town.backdrop(&Projection::new(stage.world.origin())));
    let tls = Tls::self_signed(tokens, on(port).ip())?;
    let usual = Settings::new(on(port), Tokens::load_or_create(tokens)?, tls);
    let settings = Settings { routes, backdrop, web, ..usual };
    Ok((gateway.clone(), Server::start(gateway, settings)?))
}

struct Host<'a> {
    stage: &'a Stage,
    board: &'a Board,
    actions: DemoActions<'a>,
    surveyor: Surveyor,
    stay: bool,
    stop: &'a AtomicBool,
    end_us: i64,
}

impl Host<'_> {
    /// Does what the visitor asks, and returns when the run is to end.
    fn attend(&mut self, director: &mut Director, clients: &Clients) -> Result<i64> {
        let (is_stopped, is_encore) = (self.stop.load(Relaxed), director.phase == Phase::Drain);
        ensure!(is_encore || !is_stopped, "interrupted");
        let mut notices = self.board.lock();
        if let Some(action) = notices.asked.take() {
            self.actions.start(action, &mut director.schedule, clients);
        }
        notices.busy = self.actions.busy(&director.schedule);
        notices.doing = self.actions.doing(&director.schedule);
        let is_wanted = (self.stay || is_watched(notices.read_us))
            && now_us() < self.stage.unix_us(TOWN_LIFETIME);
        notices.finishing |= is_stopped || (is_encore && !is_wanted);
        if !notices.finishing || director.schedule.next_due_us().is_some() {
            // A little ahead, so that the run is never found to be over before the next call.
            self.end_us = self.end_us.max(now_us() + AHEAD_US);
        }
        notices.over = now_us() >= self.end_us;
        if !notices.over {
            self.surveyor.draw_if_due(self.stage, self.actions.town(), clients)?;
        }
        Ok(self.end_us)
    }
}

fn is_watched(read_us: Option<i64>) -> bool {
    read_us.is_some_and(|read_us| now_us() - read_us < GONE_US)
}

fn verdict(report: &Report) -> Conclusion {
    let Report { ok, entities, ticks_checked, .. } = *report;
    let handoffs = report.audit.as_ref().map_or(0, |audit| audit.handoffs.done);
    let summary = if ok {
        format!(
            "Every promise held: each of {entities} entities had exactly one owner at each of \
             {ticks_checked} ticks, through {handoffs} handoffs."
        )
    } else {
        "The audit did not pass. The terminal says why.".to_owned()
    };
    Conclusion { ok, summary }
}
