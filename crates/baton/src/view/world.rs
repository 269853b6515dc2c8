//! What an agency should know of a world before it joins.

use std::fmt;

use baton_protocol::{Hash, Parent, PublicKey, Quotas, World};
use baton_setup::metres;
use serde::Serialize;

#[derive(Serialize)]
pub struct WorldView {
    id: Hash,
    name: String,
    parent: Option<Parent>,
    /// Null if the world waits to be started.
    start: Option<String>,
    tick_hz: u32,
    f: usize,
    regions: usize,
    size_m: [f64; 2],
    agencies: Vec<AgencyView>,
}

#[derive(Serialize)]
struct AgencyView {
    name: String,
    key: PublicKey,
    /// Null unless it has been expelled.
    heir: Option<String>,
    servers: usize,
    seats: usize,
    steward_of: usize,
    #[serde(flatten)]
    quotas: Quotas,
}

impl WorldView {
    pub fn new(world: &World) -> Self {
        let mut agencies =
            Vec::from_iter(world.edition().agency_ids().zip(world.edition().agencies()).map(
                |(id, agency)| AgencyView {
                    name: agency.name.clone(),
                    key: agency.key,
                    heir: world.edition().heir_of(id).map(|heir| super::agency_name(world, heir)),
                    servers: 0,
                    seats: 0,
                    steward_of: 0,
                    quotas: agency.quotas,
                },
            ));
        world
            .edition()
            .servers()
            .iter()
            .for_each(|server| agencies[server.agency.index()].servers += 1);
        for region in world.region_ids() {
            agencies[world.edition().steward(region).index()].steward_of += 1;
            for server in world.edition().group(region) {
                agencies[world.edition().agency_of(*server).index()].seats += 1;
            }
        }
        Self {
            id: world.id(),
            name: world.name().to_owned(),
            parent: world.parent(),
            start: world.start_unix_ms().map(|ms| super::utc(ms as i64 * 1_000)),
            tick_hz: world.tick_hz(),
            f: world.f(),
            regions: world.regions().len(),
            size_m: [world.bounds().max.x, world.bounds().max.y].map(metres),
            agencies,
        }
    }
}

impl fmt::Display for WorldView {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, name, start, tick_hz, f, regions, size_m: [width, height], .. } = self;
        writeln!(out, "world\t{name:?}\nid\t{id}")?;
        if let Some(Parent { world, tick, .. }) = &self.parent {
            writeln!(out, "branch\tof {world} at tick {tick}")?;
        }
        writeln!(out, "map\t{regions} regions on {width} m by {height} m, with f = {f}")?;
        let start = start.as_deref().unwrap_or("`baton clock start`");
        writeln!(out, "clock\t{tick_hz} ticks a second from {start}\n")?;
        write!(out, "agency\tkey\tservers\treplicas\tadministers\tentities max\tcommands max")?;
        writeln!(out, "\theld MiB\tcommand KiB/s\tmotion KiB/s\tmotion KiB/tick\tshard KiB/s")?;
        self.agencies.iter().try_for_each(|agency| {
            let AgencyView { name, key, heir, servers, seats, steward_of, quotas } = agency;
            let key =
                heir.as_ref().map_or(format!("{key:.16}"), |it| format!("expelled, heir {it}"));
            write!(out, "{name}\t{key}\t{servers}\t{seats}\t{steward_of}")?;
            write!(out, "\t{}\t{}", quotas.entities_max, quotas.commands_max)?;
            let rates = [
                quotas.command_bytes_per_s,
                quotas.motion_bytes_per_s,
                quotas.motion_bytes_per_tick,
                quotas.patch_bytes_per_s,
            ];
            let [commands, motion, peak, patch] = rates.map(|bytes| f64::from(bytes) / 1_024.0);
            let held = f64::from(quotas.held_bytes_max) / 1_048_576.0;
            writeln!(out, "\t{held:.1}\t{commands:.0}\t{motion:.0}\t{peak:.0}\t{patch:.0}")
        })
    }
}
