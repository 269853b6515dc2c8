//! `baton shapes`.

use std::{fmt, process::ExitCode, time::Duration};

use anyhow::Result;
use baton_client::{Client, Mirror};
use baton_protocol::{Name, RegionId, Term, Tick};
use baton_shapes::{Atlas, Choice, Drawn, feature};
use serde::Serialize;
use serde_json::value::RawValue;

use crate::{
    connection::{Connection, learn_amendments},
    output::Output,
    view::agency_name,
};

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
    /// List only these agencies' shapes
    #[arg(long, value_name = "AGENCY", value_delimiter = ',')]
    of: Vec<String>,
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
        let agencies = self.of.iter().map(|name| self.connection.ask_for_agency(&client, name));
        let agencies = agencies.collect::<Result<_>>()?;
        let (world, choice) =
            (client.world(), Choice { names: self.names, classes: self.classes, agencies });
        // Our folder may lack an agency that has been admitted since.
        _ = learn_amendments(&client, timeout);
        let homes = choice.homes(world);
        let tick = match self.tick {
            Some(tick) => self.connection.check_will_come(&client, &homes, tick).map(|()| tick)?,
            None => client.confirm_tick(&homes, timeout).wait()?,
        };
        let kept = homes.iter().map(|home| Ok((*home, kept_by(&client, *home, tick, timeout)?)));
        let kept = kept.collect::<Result<Vec<_>>>()?;
        let mut all = FeatureCollection { tick, features: Vec::new(), lines: Vec::new() };
        for drawn in Atlas::new(world, &kept).choose(&choice) {
            let (Drawn { shape, tick, .. }, agency) = (&*drawn, agency_name(world, drawn.agency));
            let (class, points) = (shape.class.as_deref().unwrap_or("-"), shape.geometry.points());
            all.lines.push(format!("{}\t{class}\t{agency}\t{points}\t{tick}", &*shape.name));
            all.features.push(RawValue::from_string(feature(&drawn, &agency, true))?);
        }
        self.output.show(&all)?;
        Ok(ExitCode::SUCCESS)
    }
}

/// Unlike a snapshot, this needs no neighbour of the region.
fn kept_by(
    client: &Client,
    home: RegionId,
    tick: Tick,
    timeout: Duration,
) -> Result<baton_protocol::Shapes> {
    let mut mirror = Mirror::new(client.world(), client.checkpoint(home, tick, timeout).wait()?);
    let blocks = client.subscribe(home, Some(mirror.tick().next()))?;
    while mirror.tick() < tick {
        mirror.apply_until(&*blocks.next(timeout)?, tick)?;
    }
    Ok(mirror.shapes().clone())
}

impl fmt::Display for FeatureCollection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "name\tclass\tagency\tpoints\tsince tick")?;
        self.lines.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        writeln!(f, "\n{} shapes at tick {}", self.lines.len(), self.tick)
    }
}
