//! `baton init`.

use std::{path::PathBuf, process::ExitCode, sync::Arc};

use anyhow::{Result, ensure};
use baton_protocol::AgencyId;
use baton_setup::Card;
use clap::value_parser;

use super::init_disks::init_disk;
use crate::{
    blueprint::Blueprint, output::Output, own_server::OwnServer, view::WorldView,
    world_path::new_folder,
};

/// Make a whole world for this machine: its file, everyone's keys and every server's disk
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton init town
  baton init town --grid 4x3 --servers 8 --population 50000
  baton init town --cut 24 --population-file people.csv --origin 150.1,-33.5 -f 2")]
pub struct Init {
    /// A folder that is new or empty
    folder: PathBuf,
    /// How many agencies [default: 3f+1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    agencies: Option<u16>,
    /// How many servers; the agencies have them in turn [default: one each]
    #[arg(long, value_name = "N")]
    servers: Option<u16>,
    /// The port of server 0; the others follow it
    #[arg(long, default_value_t = 7_400, value_parser = value_parser!(u16).range(1..))]
    port: u16,
    /// Start with this many people, most of them in towns; a population file gives its own
    #[arg(long, default_value_t = 0, value_name = "N", conflicts_with = "population_file")]
    population: u32,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    blueprint: Blueprint,
}

impl Init {
    pub fn run(self) -> Result<ExitCode> {
        let agencies = self.agencies.unwrap_or(self.blueprint.group_size());
        let servers = self.servers.unwrap_or(agencies);
        let room = self.port.checked_add(servers.saturating_sub(1)).is_some();
        ensure!(room, "there are not {servers} ports from {} on", self.port);
        let folder = new_folder(&self.folder)?;

        let owners = Vec::from_iter((0..servers).map(|server| AgencyId(server % agencies)));
        let draft = self.blueprint.draft(&owners, self.population)?;
        let enrol = |agency: u16| {
            let name = format!("agency-{agency}").parse().expect("a plain name");
            let own = (agency..servers).step_by(agencies.into());
            let addresses = own.map(|server| format!("127.0.0.1:{}", self.port + server));
            Card::enrol(&folder, name, addresses.map(|text| text.parse().expect("host:port")))
        };
        let cards = (0..agencies).map(enrol).collect::<Result<Vec<_>, _>>()?;
        let world = Arc::new(draft.write(&folder, &cards)?);
        for server in world.edition().server_ids() {
            init_disk(&OwnServer::in_folder(&world, &folder, server)?, &folder)?;
        }
        self.output.show(&WorldView::new(&world))?;
        Ok(ExitCode::SUCCESS)
    }
}
