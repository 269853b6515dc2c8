//! `baton init`.

use std::{collections::BTreeMap, path::PathBuf, process::ExitCode, sync::Arc};

use anyhow::{Context, Result, ensure};
use baton_protocol::{AgencyId, Party, World};
use baton_setup::{Card, WorldFolder};
use clap::value_parser;

use super::init_disks::init_disk;
use crate::{
    blueprint::Blueprint,
    loads::{Loads, import},
    output::Output,
    own_server::OwnServer,
    parse,
    shape_files::ShapeOptions,
    staging::Staging,
    view::WorldView,
};

/// Make a whole world for this machine: its file, everyone's keys and every server's disk
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton init town
  baton init town --grid 4x3 --servers 8 --population 50000
  baton init town --cut 24 --population-file people.csv --origin 150.1,-33.5 -f 2
  baton init town --origin 150.1,-33.5 --load agency-0=engines.geojson")]
pub struct Init {
    /// A folder that is new or empty
    folder: PathBuf,
    /// How many agencies [default: 3f+1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    agencies: Option<u16>,
    /// How many servers; the agencies have them in turn [default: one each]
    #[arg(long, value_name = "N")]
    servers: Option<u16>,
    /// How many standbys besides; the agencies have them in turn
    #[arg(long, default_value_t = 0, value_name = "N")]
    standbys: u16,
    /// The port of server 0; the others follow it
    #[arg(long, default_value_t = 7_400, value_parser = value_parser!(u16).range(1..))]
    port: u16,
    /// Start with this many people, most of them in towns; a population file gives its own
    #[arg(long, default_value_t = 0, value_name = "N", conflicts_with = "population_file")]
    population: u32,
    /// Start with nothing but an agency's entities from GeoJSON, Parquet, CSV or a workbook; it may be repeated
    #[arg(long, value_name = "AGENCY=FILE", value_parser = parse::agency_file)]
    #[arg(conflicts_with = "population")]
    load: Vec<(String, PathBuf)>,
    /// The same for a GeoJSON file of its polygons and lines, such as zones
    #[arg(long, value_name = "AGENCY=FILE", value_parser = parse::agency_file)]
    #[arg(conflicts_with = "population")]
    shapes: Vec<(String, PathBuf)>,
    #[command(flatten)]
    shape_options: ShapeOptions,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    blueprint: Blueprint,
}

impl Init {
    pub fn run(self) -> Result<ExitCode> {
        let agencies = self.agencies.unwrap_or(self.blueprint.group_size());
        let servers = self.servers.unwrap_or(agencies);
        let all = servers.saturating_add(self.standbys);
        let room = self.port.checked_add(all.saturating_sub(1)).is_some();
        ensure!(room, "there are not {all} ports from {} on", self.port);
        let owners = Vec::from_iter((0..servers).map(|server| AgencyId(server % agencies)));
        let draft = self.blueprint.draft(&owners, self.population)?;

        let staging = Staging::begin(&self.folder)?;
        let staged = staging.folder();
        let enrol = |agency: u16| {
            let name = format!("agency-{agency}").parse().expect("a plain name");
            let standbys = (servers.saturating_add(agency)..all).step_by(agencies.into());
            let own = (agency..servers).step_by(agencies.into()).chain(standbys.clone());
            let addresses = own.map(|server| format!("127.0.0.1:{}", self.port + server));
            let card =
                Card::enrol(&staged, name, addresses.map(|text| text.parse().expect("host:port")));
            card.map(|card| Card { standbys: standbys.len(), ..card })
        };
        let cards = (0..agencies).map(enrol).collect::<Result<Vec<_>, _>>()?;
        let mut world = Arc::new(draft.write(&staged, &cards)?);
        if !self.load.is_empty() || !self.shapes.is_empty() {
            world = self.load_into(&world, &staged)?;
        }
        for server in world.edition().server_ids() {
            init_disk(&OwnServer::in_folder(&world, &staged, server)?)?;
        }
        staging.finish()?;
        self.output.show(&WorldView::new(&world))?;
        Ok(ExitCode::SUCCESS)
    }

    fn load_into(&self, world: &World, folder: &WorldFolder) -> Result<Arc<World>> {
        let mut files = BTreeMap::<_, [Vec<_>; 2]>::new();
        for (sort, given) in [&self.load, &self.shapes].into_iter().enumerate() {
            for (name, path) in given {
                let agency = world.edition().agency_named(name);
                let problem = || format!("there is no agency {name}: they are agency-0 and so on");
                files.entry(agency.with_context(problem)?).or_default()[sort].push(path.clone());
            }
        }
        let (mut loads, naming) = (Loads::default(), self.shape_options.naming());
        for (agency, [entities, shapes]) in files {
            let key = folder.read_key(world, Party::Agency(agency))?;
            loads.put(import(world, agency, &key, &entities, (&shapes, &naming))?);
        }
        loads.install(loads.make_genesis(world)?, folder)
    }
}
