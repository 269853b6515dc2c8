//! `baton snapshot`.

use std::{fmt, process::ExitCode};

use anyhow::Result;
use baton_protocol::{Kind, RegionId, Tick};
use serde::Serialize;

use crate::{connection::Connection, labels::LabelChoice, output::Output, parse, view::EntityView};

/// List the entities of some regions at one tick, each under its one owner
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton snapshot --world town
  baton snapshot 0 1 --world town --tick 1200 --kind vehicle --json

If an owner hangs on a neighbour that cannot be reached, it fails and names the neighbour.
With --json, actual_speed_mps is how fast an entity is going, and speed_mps is the speed of its last order.")]
pub struct Snapshot {
    /// The regions' numbers [default: all]
    regions: Vec<RegionId>,
    /// The tick [default: the newest]
    #[arg(long)]
    tick: Option<Tick>,
    /// List only this kind: person, vehicle, aircraft or fire
    #[arg(long, value_parser = parse::kind)]
    kind: Option<Kind>,
    #[command(flatten)]
    label: LabelChoice,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Listing {
    tick: Tick,
    regions: Vec<RegionId>,
    entities: Vec<EntityView>,
}

impl Snapshot {
    pub fn run(mut self) -> Result<ExitCode> {
        let client = self.connection.open()?;
        if self.regions.is_empty() {
            self.regions.extend(client.world().region_ids());
        }
        let reply = client.snapshot(&self.regions, self.tick, self.connection.timeout);
        self.tick
            .into_iter()
            .try_for_each(|tick| self.connection.check_will_come(&client, &self.regions, tick))?;
        let snapshot = reply.wait()?;
        let (mut entities, label) = (Vec::new(), self.label.filter());
        for (region, owned) in &snapshot.regions {
            let wanted =
                owned.iter().filter(|it| self.kind.is_none_or(|kind| kind == it.entity.kind));
            let wanted = wanted.filter(|it| label.admits(&it.entity));
            let views = wanted.map(|listed| EntityView::new(client.world(), *region, listed));
            entities.extend(views.map(EntityView::in_snapshot));
        }
        let regions = snapshot.regions.into_keys().collect();
        self.output.show(&Listing { tick: snapshot.tick, regions, entities })?;
        Ok(ExitCode::SUCCESS)
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { tick, regions, entities } = self;
        writeln!(f, "{}", EntityView::HEADING)?;
        entities.iter().try_for_each(|entity| writeln!(f, "{entity}"))?;
        writeln!(f, "\n{} entities in {} regions at tick {tick}", entities.len(), regions.len())
    }
}
