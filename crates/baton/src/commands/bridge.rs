//! `baton bridge`.

mod dis;
mod tak;

use std::{net::SocketAddr, process::ExitCode};

use anyhow::Result;
use baton_bridge::Bridge;

use crate::{
    connection::{Connection, glance_at_amendments},
    monitor::http::{self, Page},
    output::say,
    stop,
    view::agency_name,
};

/// Join a DIS network or a TAK server to a world
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton bridge dis --world town --listen 10.0.0.5:3000 --send 10.0.0.6:3000
  baton bridge tak --world town tak.example:8089 --tls-cert c.pem --tls-key k.pem --tls-ca ca.pem

What comes in becomes the agency's own entities, which every agency can see. A bridge runs until
SIGTERM or Ctrl-C, and needs no gateway. See docs/bridges.md, and for SUMO docs/sumo.md.")]
pub struct BridgeCommand {
    #[command(subcommand)]
    protocol: Protocol,
    /// What its keys begin with. It removes any other entity of the agency with such a key [default: dis or tak]
    #[arg(long, global = true, value_parser = name)]
    name: Option<String>,
    /// What to send, such as `kind=vehicle,fire&bbox=150.1,-33.5,150.2,-33.4&limit=500`
    #[arg(long, global = true, value_name = "QUERY")]
    filter: Option<String>,
    // With this an operator sees how many packets are dropped, and why. It is off because the page
    // needs no token. Turn it on for an exercise, on a private address. See journal/bridges.md.
    /// Serve Prometheus metrics at /metrics, to anyone who can reach this
    #[arg(long, global = true, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    // Off by default, as the gateway's is, and for the reasons that `commands/gateway.rs` gives.
    /// Also stop when standard input ends
    #[arg(long, global = true, hide = true)]
    until_end_of_input: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Protocol {
    Dis(dis::Dis),
    Tak(tak::Tak),
}

impl BridgeCommand {
    pub fn run(self) -> Result<ExitCode> {
        baton_gateway::fit_address_space()?;
        let usual_name = if matches!(self.protocol, Protocol::Dis(_)) { "dis" } else { "tak" };
        let name = self.name.as_deref().unwrap_or(usual_name);
        let client = self.connection.open()?;
        if self.filter.is_some() {
            glance_at_amendments(&client);
        }
        let agency = agency_name(client.world(), client.agency());
        let bridge = Bridge::new(client, self.connection.timeout, name)?;
        let (registry, gateway) = (bridge.registry(), bridge.gateway().clone());
        let page = move |path: &str| match path {
            "/metrics" => Page::of_metrics(&registry),
            _ => Page::plain("404 Not Found", "there is only /metrics"),
        };
        let metrics = self.metrics.map(|address| http::listen(address, page)).transpose()?;
        let stop = move || gateway.stop();
        if self.until_end_of_input {
            stop::on_end_of_input(stop.clone())?;
        }
        stop::on_signal(stop)?;
        let memory = self.connection.folder()?.bridge_memory(&agency, name);
        match self.protocol {
            Protocol::Dis(dis) => dis.start(&bridge, self.filter, memory)?,
            Protocol::Tak(tak) => tak.start(&bridge, self.filter, memory)?,
        }
        if let Some(address) = metrics {
            say(format!("its metrics are at http://{address}/metrics"))?;
        }
        bridge.wait();
        Ok(ExitCode::SUCCESS)
    }
}

/// With no slash in it, one bridge's keys are never among another's.
fn name(text: &str) -> Result<String, &'static str> {
    let is_plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    let is_good = is_plain && (1..=32).contains(&text.len());
    is_good.then(|| text.to_owned()).ok_or("give 1 to 32 letters, digits, `-` or `_`")
}
