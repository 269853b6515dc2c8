//! `baton bridge tak`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use baton_bridge::{
    Bridge,
    tak::{self, Settings},
};
use baton_gateway::Tls;

use crate::output::say;

/// Dial a TAK server: take in its clients' positions, and send the world's entities as an exercise
#[derive(clap::Args)]
pub struct Tak {
    /// Where it streams Cursor-on-Target over TLS, which is usually port 8089
    #[arg(value_name = "HOST:PORT", value_parser = host_and_port)]
    server: (String, u16),
    /// The certificate that the server knows this client by
    #[arg(long, value_name = "PEM")]
    tls_cert: PathBuf,
    /// That certificate's private key [default: in the same file]
    #[arg(long, value_name = "PEM")]
    tls_key: Option<PathBuf>,
    /// The authority that issued the server's certificate
    #[arg(long, value_name = "PEM")]
    tls_ca: PathBuf,
    /// The name in the server's certificate [default: HOST]
    #[arg(long, value_name = "NAME")]
    tls_name: Option<String>,
    /// Only take in, or only send out [default: both]
    #[arg(long, value_name = "DIRECTION")]
    only: Option<Direction>,
    /// Where it remembers what it has heard, so that no deleted marker comes back after a restart [default: bridges/AGENCY/NAME.memory in the world's folder]
    #[arg(long, value_name = "FILE")]
    memory: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Direction {
    In,
    Out,
}

impl Tak {
    pub fn start(
        self,
        bridge: &Bridge,
        filter: Option<String>,
        usual_memory: PathBuf,
    ) -> Result<()> {
        let ((host, port), sends) = (self.server, self.only != Some(Direction::In));
        ensure!(filter.is_none() || sends, "--filter chooses what is sent, and nothing is");
        let said = format!("dialling port {port} of {host}");
        let settings = Settings {
            host,
            port,
            certified_name: self.tls_name,
            tls: Tls::given(self.tls_cert.clone(), self.tls_key.unwrap_or(self.tls_cert)),
            authority: self.tls_ca,
            memory: (self.only != Some(Direction::Out))
                .then(|| self.memory.unwrap_or(usual_memory)),
            sends,
            filter: filter.unwrap_or_default(),
        };
        tak::start(bridge, settings)?;
        Ok(say(said)?)
    }
}

fn host_and_port(text: &str) -> Result<(String, u16), &'static str> {
    let parts = text.rsplit_once(':').filter(|(host, _)| !host.is_empty() && !host.contains('/'));
    let read = |(host, port): (&str, &str)| {
        Some((host.trim_matches(['[', ']']).to_owned(), port.parse().ok()?))
    };
    parts.and_then(read).ok_or("give a host and a port, such as tak.example:8089")
}
