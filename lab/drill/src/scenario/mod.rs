//! A scenario: a world, its traffic and what goes wrong. `scenarios/README.md` describes each key.
//!
//! Times are seconds from the end of the warm-up, and lengths are metres.

mod amend;
mod check;
mod fault;
mod feed;
mod load;
mod map;
#[cfg(test)]
pub(crate) mod tests;

use std::{collections::BTreeMap, ops::Range, time::Duration};

pub use amend::{Amend, Change, Newcomer, Subject};
use baton_protocol::{Kind, Limits, Name, Tick};
use baton_setup::AgencyName;
pub use fault::{Fault, Harm, Lie, Who};
pub use feed::Feed;
pub use load::Override;
pub use map::{Cell, Map};
use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    #[serde(default)]
    pub warmup_s: f64,
    pub duration_s: f64,
    pub world: Setting,
    // A network shows what distance and small links do: the evacuation once looked healthy on one
    // machine, and had a p99 handoff of 23 s on real links of 100 Mbit/s. It is off because a run
    // with one needs the lab's wrapper round every server, or imitated links. Turn it on for any
    // figure that is to hold between sites. See journal/imitated-links.md.
    pub network: Option<Network>,
    // Slow syncs keep a fast local disk from flattering the figures, by how much was not measured.
    // They are off because they preload a library into each server. Turn them on if the real disks
    // will be slower than this machine's. See journal/imitated-links.md.
    pub disk: Option<Disk>,
    #[serde(default, rename = "crowd")]
    pub crowds: Vec<Crowd>,
    #[serde(default, rename = "stampede")]
    pub stampedes: Vec<Stampede>,
    #[serde(default)]
    pub commands: Vec<CommandFlow>,
    #[serde(default, rename = "feed")]
    pub feeds: Vec<Feed>,
    #[serde(default, rename = "closure")]
    pub closures: Vec<Closure>,
    pub watchers: Option<Watchers>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    #[serde(default, rename = "amend")]
    pub amendments: Vec<Amend>,
    #[serde(default)]
    pub clock: Vec<ClockEntry>,
    /// Bounds on the report, by dotted key.
    #[serde(default)]
    pub expect: BTreeMap<String, Bound>,
}

/// The `[world]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Setting {
    /// Columns and rows.
    pub regions: [u16; 2],
    pub region_size_m: Option<f64>,
    pub column_widths_m: Option<Vec<f64>>,
    pub row_heights_m: Option<Vec<f64>>,
    /// Each row's own column widths: a two-level k-d cut, whose regions do not line up.
    pub widths_by_row_m: Option<Vec<Vec<f64>>>,
    pub tick_hz: u32,
    pub f: u8,
    pub agencies: u16,
    #[serde(default)]
    pub agency_names: Vec<AgencyName>,
    pub servers: u16,
    #[serde(default)]
    pub origin: [f64; 2],
    // More patches may spread an unexpected hot spot, but that gain was not measured. They are off
    // because four a server cost 11% more CPU and 26% more traffic than one. Set it to try such a
    // hot spot. See journal/placement.md.
    pub patches_per_server: Option<u16>,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub quotas: baton_setup::ChosenQuotas,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub rtt_ms: f64,
    pub jitter_ms: f64,
    // This puts the clients' distance into the figures. Its effect alone was not measured. It is
    // off because it takes imitated links, which need network namespaces and cores of their own.
    // Turn it on if the real clients will be far from the servers. See journal/imitated-links.md.
    pub clients_remote: bool,
    // A cap shows a load that the links cannot carry: the old code's evacuation had a p99 handoff
    // of 245 ms on 1,000 Mbit/s, and 50 s on 100. It is off because imitated links need network
    // namespaces, and took up to about six cores. Set it to the link that agencies will have. See
    // journal/imitated-links.md.
    pub agency_mbit_s: Option<f64>,
    pub buffer_ms: f64,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            rtt_ms: 0.0,
            jitter_ms: 0.0,
            clients_remote: false,
            agency_mbit_s: None,
            buffer_ms: 100.0,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Disk {
    pub sync_ms: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Crowd {
    pub name: String,
    pub kind: Kind,
    pub count: u32,
    /// The first and the last region's column and row.
    pub area: Option<[u16; 4]>,
    #[serde(default)]
    pub zipf: f64,
    pub agency: Option<u16>,
    pub speed_mps: Option<[f64; 2]>,
    #[serde(default)]
    pub attribute_bytes: usize,
    // Names give a search by name something to find. They are off because each takes about 100 bytes
    // in every replica. Turn them on for a small crowd. See journal/rehearsal.md.
    #[serde(default)]
    pub named: bool,
    pub motion: Gait,
    pub turn_s: Option<f64>,
    pub point_m: Option<[f64; 2]>,
    pub leg_m: Option<f64>,
    pub start_s: Option<f64>,
}

impl Crowd {
    /// `None` if the crowd's own name is not fit for a label.
    pub fn name_of(&self, member: u32) -> Option<Name> {
        format!("{} {member}", self.name).parse().ok()
    }
}

/// How a crowd moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Gait {
    Still,
    Wander,
    Flee,
    Converge,
    Patrol,
    Orbit,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stampede {
    pub from: Cell,
    pub to: Cell,
    pub per_s: f64,
    pub at_s: f64,
    pub for_s: f64,
    // This makes every crossing of the stampede use the links between agencies, which is the hard
    // case. Its effect alone was not measured. It is off because it overrides the placement that a
    // real world would have. Turn it on to test capped links. No journal entry discusses it, though
    // the stampede of journal/imitated-links.md has it on.
    #[serde(default)]
    pub apart: bool,
    #[serde(default = "Stampede::usual_attribute_bytes")]
    pub attribute_bytes: usize,
}

impl Stampede {
    /// As much as a resident of the standard scenarios carries.
    fn usual_attribute_bytes() -> usize {
        16
    }

    pub fn count(&self) -> u32 {
        (self.per_s * self.for_s).round() as u32
    }
}

/// One `[[commands]]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommandFlow {
    pub crowd: String,
    pub per_s: f64,
    #[serde(default)]
    pub zipf: f64,
    pub mix: Option<Mix>,
    #[serde(default)]
    pub bad_share: f64,
    pub at_s: Option<f64>,
    pub for_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    pub steer: f64,
    pub set: f64,
    pub spawn: f64,
    pub retire: f64,
}

impl Mix {
    pub fn total(&self) -> f64 {
        self.steer + self.set + self.spawn + self.retire
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Closure {
    pub region: Cell,
    pub kinds: Vec<Kind>,
    #[serde(default)]
    pub at_s: f64,
    pub for_s: Option<f64>,
}

/// One `[[clock]]` table.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClockEntry {
    pub at_s: f64,
    pub for_s: Option<f64>,
    /// Times real time, or 0 for a pause.
    pub speed: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Watchers {
    pub count: u32,
    pub regions_each: u16,
    #[serde(default)]
    pub slow_share: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bound {
    pub min: Option<f64>,
    pub max: Option<f64>,
}

impl Scenario {
    /// One of the scenario's times, as time since the world's start.
    pub fn elapsed(&self, at_s: f64) -> Duration {
        Duration::from_micros(((self.warmup_s + at_s) * 1e6).round() as u64)
    }

    /// The timed part, from the world's start.
    pub fn timed(&self) -> Range<Duration> {
        self.elapsed(0.0)..self.elapsed(self.duration_s)
    }

    /// When something starts and ends. All that is still going on ends with the run.
    pub fn span(&self, at_s: f64, for_s: Option<f64>) -> Range<Duration> {
        let end_s = for_s.map_or(self.duration_s, |for_s| self.duration_s.min(at_s + for_s));
        self.elapsed(at_s)..self.elapsed(end_s)
    }

    /// The newest tick that is due at one of the scenario's times.
    pub fn tick_at(&self, at_s: f64) -> Tick {
        let ticks = self.elapsed(at_s).as_micros() * u128::from(self.world.tick_hz) / 1_000_000;
        Tick(ticks as u32)
    }

    /// Whether its network takes more than a delay between servers, and so must carry real packets.
    pub fn has_links(&self) -> bool {
        self.network.is_some_and(|it| it.clients_remote || it.agency_mbit_s.is_some())
            || self.faults.iter().any(|fault| fault.harm.needs_links())
    }

    pub fn crowd_named(&self, name: &str) -> Option<usize> {
        self.crowds.iter().position(|crowd| crowd.name == name)
    }
}

pub(crate) fn millimetres(metres: f64) -> i32 {
    (metres * 1e3).round() as i32
}
