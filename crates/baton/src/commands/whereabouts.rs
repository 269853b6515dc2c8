//! `baton where`.

use std::{fmt, process::ExitCode};

use anyhow::{Result, bail};
use baton_client::{Client, Found, Handoff};
use baton_protocol::{EntityId, Name, RegionId, Tick};
use serde::Serialize;

use crate::{
    connection::Connection,
    lookup::{Lookup, Tie},
    order::Subject,
    output::Output,
    parse::RegionList,
    view::{CertificateView, EntityView},
};

/// Find an entity, and show both certificates of each of its last handoffs
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton where 4294967303 --world town
  baton where 'Engine 7' --world town

A name matches in any letter case. Every region, or each of --regions, must answer to find it.
If several entities have it, their ids are listed.

Handoffs go back as far as the servers keep ticks, which is minutes. If one cannot be had, because
the region that it came from is down, the entity and the later ones are shown all the same.")]
pub struct Where {
    /// The entity's id, or its name
    #[arg(required_unless_present = "name")]
    entity: Option<Subject>,
    /// Its name, if that is a number
    #[arg(long, conflicts_with = "entity")]
    name: Option<Name>,
    /// Look for the name only among this agency's entities
    #[arg(long, value_name = "AGENCY")]
    of: Option<String>,
    /// Look for the name only in these regions, such as 0-7,12
    #[arg(long, value_name = "LIST")]
    regions: Option<RegionList>,
    /// How many handoffs to show, newest first. Each needs the region that it came from to be up
    #[arg(long, default_value_t = 5, value_name = "N")]
    handoffs: usize,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Whereabouts {
    tick: Tick,
    entity: EntityView,
    handoffs: Vec<HandoffView>,
    /// Null unless an earlier handoff could not be had.
    missing: Option<Missing>,
}

#[derive(Serialize)]
struct Missing {
    /// The region that the handoff brought the entity into.
    into: RegionId,
    reason: String,
}

#[derive(Serialize)]
struct HandoffView {
    /// The entity itself, or the vehicle that it rode.
    traveller: EntityId,
    number: u64,
    release: CertificateView,
    accept: CertificateView,
}

impl Where {
    pub fn run(self) -> Result<ExitCode> {
        let client = self.connection.open()?;
        let (world, timeout) = (client.world(), self.connection.timeout);
        let found = self.find(&client)?;
        let view = |handoff: &Handoff| HandoffView {
            traveller: handoff.traveller,
            number: handoff.number,
            release: CertificateView::new(world, &handoff.release.certified, handoff.released_at),
            accept: CertificateView::new(world, &handoff.accept.certified, handoff.accepted_at),
        };
        let (handoffs, failure) = client.reachable_handoffs(&found, self.handoffs, timeout);
        let into = handoffs.last().map_or(found.region, |handoff| handoff.release.region());
        self.output.show(&Whereabouts {
            tick: found.tick,
            entity: EntityView::new(world, found.region, &found.listed),
            handoffs: handoffs.iter().map(view).collect(),
            missing: failure.map(|error| Missing { into, reason: error.to_string() }),
        })?;
        Ok(ExitCode::SUCCESS)
    }

    fn find(&self, client: &Client) -> Result<Found> {
        let timeout = self.connection.timeout;
        let name = match (&self.entity, &self.name) {
            (Some(Subject::Id(id) | Subject::Number(id, _)), _) => {
                return Ok(client.find(*id, timeout)?);
            }
            (Some(Subject::Name(name)), _) | (_, Some(name)) => name,
            _ => bail!("give a name that begins with @ after --name"),
        };
        let world = client.world();
        let regions = match &self.regions {
            Some(list) => Vec::from_iter(list.of(world)?),
            None => world.region_ids().collect(),
        };
        let agency = self.of.as_deref().map(|it| self.connection.ask_for_agency(client, it));
        Lookup { client, regions, agency: agency.transpose()?, timeout }.bearer_of(name, Tie::Owner)
    }
}

impl fmt::Display for Whereabouts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "tick\t{}\n{}\t{}", EntityView::HEADING, self.tick, self.entity)?;
        self.handoffs.iter().try_for_each(
            |HandoffView { traveller, number, release, accept }| {
                writeln!(f, "\nhandoff #{number}, of entity {traveller}")?;
                writeln!(f, "  released: {release}\n  accepted: {accept}")
            },
        )?;
        self.missing.iter().try_for_each(|Missing { into, reason }| {
            writeln!(f, "\nMISSING: the handoff into region {into}, and any before it: {reason}")
        })
    }
}
