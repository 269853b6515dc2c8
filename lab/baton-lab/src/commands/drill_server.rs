//! `baton-lab drill-server`: the process that a drill starts for each server. It is not for people.

use std::{net::SocketAddr, path::PathBuf, process::ExitCode};

use anyhow::Result;
use baton_drill::faulty_server::{self, Role};
use baton_protocol::ServerId;

#[derive(clap::Args)]
pub struct DrillServer {
    root: PathBuf,
    #[arg(long)]
    server: ServerId,
    #[arg(long)]
    listen: SocketAddr,
    #[arg(long)]
    namespace: Option<PathBuf>,
    #[arg(long)]
    runner: u32,
    #[arg(long)]
    plain: Option<PathBuf>,
}

impl DrillServer {
    pub fn run(self) -> Result<ExitCode> {
        let Self { root, server, listen, namespace, runner, plain } = self;
        faulty_server::serve(&Role { root, server, listen, namespace, runner, plain })
            .map(|()| ExitCode::SUCCESS)
    }
}
