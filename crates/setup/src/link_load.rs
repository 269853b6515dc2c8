//! How large a link each agency needs for a load that is expected.
//!
//! The bytes below were measured with groups of four, and `journal/link-sizes.md` says how. They
//! are good to about a quarter, which is well within the headroom.

use baton_protocol::{AgencyId, World};
use serde::Serialize;

/// What one thing costs in all, in bytes of TCP payload.
struct Bytes {
    between_servers: f64,
    to_each_watcher: f64,
    from_clients: f64,
}

/// Of a region in which nothing happens.
const TICK: Bytes = Bytes { between_servers: 1_200.0, to_each_watcher: 250.0, from_clients: 0.0 };
const CROSSING: Bytes = Bytes { between_servers: 460.0, to_each_watcher: 90.0, from_clients: 0.0 };
const COMMAND: Bytes = Bytes { between_servers: 70.0, to_each_watcher: 30.0, from_clients: 140.0 };
const REPORT: Bytes = Bytes { between_servers: 5.0, to_each_watcher: 15.0, from_clients: 55.0 };
/// Each replica works a turn out for itself, so only clients are told.
const TURN: Bytes = Bytes { between_servers: 0.0, to_each_watcher: 15.0, from_clients: 0.0 };
const MEASURED_SEATS: f64 = 4.0;

/// A link must be this many times its mean payload. Packets have headers, a tick's bytes come all at
/// once, the load is uneven, and a server that was away must catch up.
pub const LINK_HEADROOM: f64 = 3.0;

/// In the whole world, at its busiest.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Load {
    pub crossings_per_s: u64,
    pub commands_per_s: u64,
    pub reports_per_s: u64,
    /// Changes of motion that entities make by their own plans.
    pub turns_per_s: u64,
    /// How many clients follow each region, such as gateways and recorders. One that commands
    /// there counts too.
    pub watchers: u32,
}

impl Load {
    /// This many entities that behave as those of `scenarios/evacuation.toml` do.
    pub fn like_an_evacuation(entities: u64, watchers: u32) -> Self {
        let (crossings_per_s, commands_per_s, turns_per_s) =
            (entities / 140, entities / 100, entities / 22);
        Self { crossings_per_s, commands_per_s, reports_per_s: 0, turns_per_s, watchers }
    }

    /// The mean payload on an agency's link, in its busier direction, in Mbit/s. Placement spreads
    /// the load evenly over seats, so an agency's share of the seats is its share of the load.
    pub fn mbit_s(&self, world: &World, agency: AgencyId) -> f64 {
        let (edition, seats) = (world.edition(), world.group_size() as f64);
        let regions = world.regions().len() as f64;
        let its_servers = edition.server_ids().filter(|it| edition.agency_of(*it) == agency);
        let its_seats = its_servers.flat_map(|server| edition.hosted_by(server)).count();

        // Votes go from each seat to each other, and all else to each seat once.
        let pairs = seats * (seats - 1.0) / (MEASURED_SEATS * (MEASURED_SEATS - 1.0));
        let copies = seats / MEASURED_SEATS;
        let parts = [
            (TICK, regions * f64::from(world.tick_hz()), pairs, copies),
            (CROSSING, self.crossings_per_s as f64, copies, 1.0),
            (COMMAND, self.commands_per_s as f64, copies, 1.0),
            (REPORT, self.reports_per_s as f64, copies, 1.0),
            (TURN, self.turns_per_s as f64, copies, 1.0),
        ];
        let (mut out, mut back) = (0.0, 0.0);
        for (bytes, per_s, among_servers, certified) in parts {
            let between = per_s * bytes.between_servers * among_servers;
            out += between + per_s * bytes.to_each_watcher * certified * f64::from(self.watchers);
            back += between + per_s * bytes.from_clients * copies;
        }
        f64::max(out, back) * 8e-6 * its_seats as f64 / (regions * seats)
    }
}
