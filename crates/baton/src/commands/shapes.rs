//! `baton shapes`.

use std::{fmt, process::ExitCode};

use anyhow::Result;
use baton_protocol::{Name, Term, Tick};
use baton_shapes::{Atlas, Choice, Drawn, feature, read_pieces};
use serde::Serialize;
use serde_json::value::RawValue;

use crate::{connection::Connection, output::Output, view::agency_name};

/// List all agencies' shapes at one tick
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton shapes --world town
  baton shapes --world town --class zone --json > zones.geojson

`baton send draw` puts shapes into the world, and `baton send erase` takes them out.")]
pub struct Shapes {
    /// List only those of these names
    names: Vec<Name>,
    /// List only these classes
    #[arg(long = "class", value_name = "CLASS", value_delimiter = ',')]
    classes: Vec<Term>,
    /// The tick [default: the newest]
    #[arg(long)]
    tick: Option<Tick>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
#[serde(tag = "type")]
struct FeatureCollection {
    tick: Tick,
    features: Vec<Box<RawValue>>,
    #[serde(skip)]
    lines: Vec<String>,
}

impl Shapes {
    pub fn run(self) -> Result<ExitCode> {
        let (client, timeout) = (self.connection.open()?, self.connection.timeout);
        let (world, home) = (client.world(), [baton_shapes::home(client.world())]);
        self.tick
            .into_iter()
            .try_for_each(|it| self.connection.check_will_come(&client, &home, it))?;
        let (tick, pieces) = read_pieces(&client, self.tick, timeout)?;
        let choice = Choice { names: self.names, classes: self.classes, agencies: Vec::new() };
        let mut all = FeatureCollection { tick, features: Vec::new(), lines: Vec::new() };
        for drawn in Atlas::new(world, &pieces).choose(&choice) {
            let (Drawn { shape, tick, .. }, agency) = (&*drawn, agency_name(world, drawn.agency));
            let (class, points) = (shape.class.as_deref().unwrap_or("-"), shape.geometry.points());
            all.lines.push(format!("{}\t{class}\t{agency}\t{points}\t{tick}", &*shape.name));
            all.features.push(RawValue::from_string(feature(&drawn, &agency, true))?);
        }
        self.output.show(&all)?;
        Ok(ExitCode::SUCCESS)
    }
}

impl fmt::Display for FeatureCollection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "name\tclass\tagency\tpoints\tsince tick")?;
        self.lines.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        writeln!(f, "\n{} shapes at tick {}", self.lines.len(), self.tick)
    }
}
