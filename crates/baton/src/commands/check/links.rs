//! Whether the load that is expected will fit the links that the agencies' cards declare.

use std::{fmt, num::NonZeroU32};

use baton_group::{catching_up_bytes_per_s, leading_bytes_per_s};
use baton_protocol::World;
use baton_setup::{Card, LINK_HEADROOM, Load};
use serde::Serialize;

#[derive(clap::Args)]
#[command(next_help_heading = "The load to expect, in the whole world at its busiest")]
pub struct Expected {
    // For `field.toml` the check gave the busiest link 28.2 Mbit/s, and 28.8 were measured. See
    // journal/link-sizes.md.
    /// So many entities, which move and are commanded as in an evacuation [default: those that the world starts with]
    #[arg(long, value_name = "N")]
    entities: Option<u64>,
    /// Border crossings a second [default: one for each 140 entities]
    #[arg(long, value_name = "N")]
    crossings_per_s: Option<u64>,
    /// Commands a second [default: one for each 100 entities]
    #[arg(long, value_name = "N")]
    commands_per_s: Option<u64>,
    /// Position reports a second, from all simulators and trackers
    #[arg(long, value_name = "N", default_value_t = 0)]
    reports_per_s: u64,
    /// How many clients follow or command each region, such as gateways and recorders
    #[arg(long, value_name = "N", default_value_t = 5)]
    watchers: u32,
}

#[derive(Serialize)]
pub struct Links {
    entities: u64,
    load: Load,
    /// Those that have seats.
    agencies: Vec<Link>,
}

#[derive(Serialize)]
struct Link {
    agency: String,
    needs_mbit_s: u64,
    /// Absent if we have no card that says.
    has_mbit_s: Option<NonZeroU32>,
    too_small: bool,
}

impl Expected {
    /// `loaded` is how many entities the world starts with.
    pub fn against(&self, world: &World, loaded: u64, cards: &[Card]) -> Links {
        let entities = self.entities.unwrap_or(loaded);
        let usual = Load::like_an_evacuation(entities, self.watchers);
        let load = Load {
            crossings_per_s: self.crossings_per_s.unwrap_or(usual.crossings_per_s),
            commands_per_s: self.commands_per_s.unwrap_or(usual.commands_per_s),
            reports_per_s: self.reports_per_s,
            ..usual
        };
        let link = |id| {
            let agency = world.edition().agency(id).name.clone();
            let carried = load.mbit_s(world, id);
            let to_lead =
                if carried > 0.0 { leading_bytes_per_s(world) as f64 * 8e-6 } else { 0.0 };
            // All of its servers may have lost their disks together.
            let servers = world.edition().seated_servers().into_iter();
            let servers = servers.filter(|it| world.edition().agency_of(*it) == id).count();
            let to_catch_up =
                carried + (servers as u64 * catching_up_bytes_per_s(world)) as f64 * 8e-6;
            let needs_mbit_s = to_lead.max(to_catch_up).max(LINK_HEADROOM * carried).ceil() as u64;
            let its_cards = cards.iter().filter(|card| *card.name == agency);
            let has_mbit_s = its_cards.filter_map(|card| card.link_mbit_s).min();
            let too_small = has_mbit_s.is_some_and(|has| u64::from(has.get()) < needs_mbit_s);
            Link { agency, needs_mbit_s, has_mbit_s, too_small }
        };
        let agencies = world.edition().agency_ids().map(link).filter(|it| it.needs_mbit_s > 0);
        Links { entities, load, agencies: agencies.collect() }
    }
}

impl fmt::Display for Links {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Load { crossings_per_s, commands_per_s, reports_per_s, .. } = self.load;
        writeln!(
            f,
            "Links, for {} entities, with {crossings_per_s} crossings, {commands_per_s} commands and \
             {reports_per_s} reports a second (say what you expect with --entities):",
            self.entities
        )?;
        for Link { agency, needs_mbit_s, has_mbit_s, too_small } in &self.agencies {
            let warning = if *too_small { "WARNING: " } else { "" };
            let has =
                has_mbit_s.map_or("no card here gives its link".into(), |n| format!("has {n}"));
            writeln!(f, "  {warning}{agency} needs {needs_mbit_s} Mbit/s each way, and {has}")?;
        }
        if self.agencies.iter().any(|link| link.too_small) {
            writeln!(f, "On a link that is too small, handoffs wait and leaders are replaced.")?;
            writeln!(f, "docs/sizing.md says what to buy, and how to need less.")?;
        }
        Ok(())
    }
}
