//! How long each agency has, after the healing, to get its commands answered.
//!
//! The time is fixed at the healing, from what is unanswered then. So budget that a client wastes
//! afterwards earns it nothing, and one agency's small budget excuses no other agency.

use std::time::Duration;

use baton_protocol::*;

/// From the healing until the world must be healthy.
pub const RECOVERY_MAX: Duration = Duration::from_secs(15);

/// [`RECOVERY_MAX`], and twice the time that the agency's budget needs for its `backlog`.
pub fn time_allowed(world: &World, agency: AgencyId, backlog: &[Command]) -> Duration {
    let quotas = world.edition().agency(agency).quotas;
    let lists = backlog.chunks(quotas.commands_max as usize).map(|list| {
        let (region, client, tick) = (RegionId(0), ClientId(0), Tick(0));
        Hashed::new(Commands { region, agency, client, tick, list: list.to_vec() })
    });
    let cost: i64 = lists.map(|list| commands_cost(&list)).sum();
    RECOVERY_MAX + 2 * Duration::from_secs(cost as u64) / quotas.command_bytes_per_s
}
