//! How long each agency has, after the healing, to get its commands answered.
//!
//! The time is fixed at the healing, from what is unanswered then. So budget that a client wastes
//! afterwards earns it nothing, and one agency's small budget excuses no other agency.

use std::time::Duration;

use baton_protocol::*;

/// From the healing until the world must be healthy.
pub const RECOVERY_MAX: Duration = Duration::from_secs(15);

/// A mempool no larger than this is full with any one list in it.
const ONE_LIST_BYTES: u32 = 4 << 10;
/// With such a mempool, a list is sent when the one before is answered, and may miss the next tick.
const TICKS_FOR_ONE_LIST: u32 = 2;

/// [`RECOVERY_MAX`], and twice the time that the agency's budget needs for its `backlog`. If the
/// mempools hold only one list, and taking the lists one at a time is slower still, that is the time.
pub fn time_allowed(world: &World, agency: AgencyId, backlog: &[Command]) -> Duration {
    let quotas = world.edition().agency(agency).quotas;
    let lists = backlog.chunks(quotas.commands_max as usize).map(|list| {
        let (region, client, tick) = (RegionId(0), ClientId(0), Tick(0));
        Hashed::new(Commands { region, agency, client, tick, list: list.to_vec() })
    });
    let in_turn = if world.limits().mempool_bytes <= ONE_LIST_BYTES { lists.len() } else { 0 };
    let for_mempool = TICKS_FOR_ONE_LIST * Duration::from_secs(in_turn as u64) / world.tick_hz();
    let cost: i64 = lists.map(|list| commands_cost(&list)).sum();
    let for_budget = Duration::from_secs(cost as u64) / quotas.command_bytes_per_s;
    RECOVERY_MAX + for_mempool.max(2 * for_budget)
}
