//! `baton gateway`.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use baton_gateway::{Cot, Server, Settings, Tls};

use crate::{connection::Connection, output::say, stop};

/// Serve one agency's tools: gRPC, JSON, GeoJSON, Cursor-on-Target and the live map
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton gateway --world town
  baton gateway --world town --cot 127.0.0.1:8087 --cot-filter kind=vehicle,aircraft,fire
  baton gateway --world ours --listen 0.0.0.0:8400 --token-file token --tls-cert c.pem --tls-key k.pem

Whoever can reach it can command the agency's entities. docs/gateway.md has its API.")]
pub struct Gateway {
    /// For HTTP and gRPC both. Beyond loopback it needs a token and TLS
    #[arg(long, default_value = "127.0.0.1:8400", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Holds the token that requests must bear, such as the output of `openssl rand -hex 32`
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The gateway's certificate chain
    #[arg(long, value_name = "PEM", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "PEM", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// The map's files [default: the web/dist beside the build]
    #[arg(long, value_name = "FOLDER")]
    web: Option<PathBuf>,
    /// GeoJSON of roads, water and names for the map to draw under the entities: see docs/map.md
    #[arg(long, value_name = "FILE")]
    backdrop: Option<PathBuf>,
    /// Also stream Cursor-on-Target here, over TCP. Beyond loopback it needs --cot-client-ca
    #[arg(long, value_name = "IP:PORT")]
    cot: Option<SocketAddr>,
    /// What to stream, such as `kind=vehicle,fire&bbox=150.1,-33.5,150.2,-33.4&limit=500`
    #[arg(long, value_name = "QUERY", requires = "cot")]
    cot_filter: Option<String>,
    /// Stream over TLS, only to clients with a certificate from this authority
    #[arg(long, value_name = "PEM", requires = "cot", requires = "tls_cert")]
    cot_client_ca: Option<PathBuf>,
    /// Also stop when standard input ends
    #[arg(long, hide = true)]
    until_end_of_input: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Gateway {
    pub fn run(self) -> Result<ExitCode> {
        let read = |path: PathBuf| fs::read_to_string(&path).context(path.display().to_string());
        let settings = Settings {
            token: self.token_file.map(read).transpose()?.map(|token| token.trim().to_owned()),
            tls: self.tls_cert.zip(self.tls_key).map(|(certificate, key)| Tls { certificate, key }),
            web: self.web,
            backdrop: self.backdrop.as_deref().map(read_backdrop).transpose()?,
            cot: self.cot.map(|listen| Cot {
                listen,
                filter: self.cot_filter.unwrap_or_default(),
                client_ca: self.cot_client_ca,
            }),
            ..Settings::new(self.listen)
        };
        let gateway = baton_gateway::Gateway::new(self.connection.open()?, self.connection.timeout);
        let server = Server::start(gateway.clone(), settings)?;
        let stop = move || gateway.stop();
        if self.until_end_of_input {
            stop::on_end_of_input(stop.clone())?;
        }
        stop::on_signal(stop)?;

        say(format!("listening on {}", server.url()))?;
        if let Some(address) = server.cot_address() {
            say(format!("Cursor-on-Target on {address}"))?;
        }
        server.wait()?;
        Ok(ExitCode::SUCCESS)
    }
}

fn read_backdrop(path: &Path) -> Result<serde_json::Value> {
    let name = || path.display().to_string();
    let json: serde_json::Value =
        serde_json::from_slice(&fs::read(path).with_context(name)?).with_context(name)?;
    ensure!(json["features"].is_array(), "{}: expected a GeoJSON FeatureCollection", name());
    Ok(json)
}
