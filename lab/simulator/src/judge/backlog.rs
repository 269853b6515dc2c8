//! How long each agency has, after the healing, to get its commands answered.
//!
//! The most time is fixed at the healing, from what is unanswered then. So budget that a client wastes
//! afterwards cannot raise it, and one agency's small budget excuses no other agency. An amendment that
//! cuts an agency's quotas afterwards earns time only for what is still open of that backlog.

use std::time::Duration;

use baton_protocol::*;

/// From the healing until the world must be healthy.
pub const RECOVERY_MAX: Duration = Duration::from_secs(15);

/// If one list fills the mempool, the next is sent when it is answered, and may miss the next tick.
const TICKS_FOR_ONE_LIST: u32 = 2;

/// The time that one agency has for its backlog.
pub struct Allowance {
    pub agency: AgencyId,
    backlog: Vec<Command>,
    edition: EditionId,
    /// If its quota of commands never holds it back, and if that does all the time.
    least: Duration,
    most: Duration,
}

impl Allowance {
    pub fn new(world: &World, agency: AgencyId, backlog: &[Command]) -> Self {
        let least = RECOVERY_MAX + time_to_send(world, agency, backlog);
        let (most, edition) = (time_allowed(world, agency, backlog), world.edition().id());
        Self { agency, backlog: backlog.to_vec(), edition, least, most }
    }

    /// Under a new edition, times again those of the backlog's commands that are still `open`.
    pub fn follow_amendments<'a>(
        &mut self,
        world: &World,
        open: impl Iterator<Item = &'a Command>,
    ) {
        if self.edition != world.edition().id() {
            let open = Vec::from_iter(open);
            self.backlog.retain(|command| open.contains(&command));
            let new = Self::new(world, self.agency, &self.backlog);
            *self = Self { least: self.least.max(new.least), most: self.most.max(new.most), ..new };
        }
    }

    /// The quota is each region's own, and entities move. So it earns time only for the `full_ticks`
    /// in which some region was seen to take as many of the agency's commands as it may.
    pub fn given(&self, world: &World, full_ticks: usize) -> Duration {
        self.most.min(self.least + Duration::from_secs(full_ticks as u64) / world.tick_hz())
    }
}

/// The most time that a backlog can earn: [`RECOVERY_MAX`], and what the tightest of its limits needs.
fn time_allowed(world: &World, agency: AgencyId, backlog: &[Command]) -> Duration {
    let for_quota = time_for_quota(world, agency, backlog.len());
    RECOVERY_MAX + time_to_send(world, agency, backlog).max(for_quota)
}

/// Twice the time that the agency's budget needs for its `backlog`. If the mempools hold only one
/// list, and taking the lists one at a time is slower still, that is the time.
fn time_to_send(world: &World, agency: AgencyId, backlog: &[Command]) -> Duration {
    let quotas = world.edition().agency(agency).quotas;
    let lists = backlog.chunks(quotas.commands_max as usize).map(|list| {
        let (region, client, tick) = (RegionId(0), ClientId(0), Tick(0));
        Hashed::new(Commands { region, agency, client, tick, list: list.to_vec() })
    });
    let fills_mempool = |commands: &Hashed<Commands>| {
        let seal = Seal { sequence: 0, signature: Signature([0; 64]), path: Vec::new() };
        let signed = SignedCommands { commands: commands.clone(), seal };
        signed.footprint() >= world.limits().mempool_bytes as usize
    };
    let in_turn = lists.clone().filter(fills_mempool).count();
    let for_mempool = TICKS_FOR_ONE_LIST * Duration::from_secs(in_turn as u64) / world.tick_hz();
    let cost: i64 = lists.map(|list| commands_cost(&list)).sum();
    let rate = quotas.command_bytes_per_s + quotas.patch_bytes_per_s / claims_max(world);
    let for_budget = Duration::from_secs(cost as u64) / rate;
    for_mempool.max(2 * for_budget)
}

/// A region takes only `commands_max` of an agency's commands in a tick.
fn time_for_quota(world: &World, agency: AgencyId, backlog: usize) -> Duration {
    let ticks = backlog as u64 / u64::from(world.edition().agency(agency).quotas.commands_max);
    Duration::from_secs(ticks) / world.tick_hz()
}

/// A budget that is used up is lent at least an equal part of the allowance. It shares that with two
/// budgets for each region that has the same servers.
fn claims_max(world: &World) -> u32 {
    let groups = || world.edition().groups();
    let patch =
        |crew: &[ServerId]| groups().filter(|it| it.iter().all(|id| crew.contains(id))).count();
    2 * groups().map(patch).max().expect("a world has regions") as u32
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    fn backlog(commands: usize) -> Vec<Command> {
        let order = Order::Entity(EntityId(0), Action::Retire);
        let (valid_from, valid_until) = (Tick(1), Tick(2));
        vec![Command { number: 1, after: None, valid_from, valid_until, order }; commands]
    }

    /// The seconds beyond `RECOVERY_MAX` that two agencies have for 100 commands each. The first has
    /// a budget of 1,000 bytes a second, half of it lent, and both may send two commands in a tick.
    fn extra_seconds(mempool_bytes: u32) -> [f64; 2] {
        let adjust = |charter: &mut Charter| {
            charter.limits.mempool_bytes = mempool_bytes;
            charter.agencies.iter_mut().for_each(|agency| agency.quotas.commands_max = 2);
            let quotas = &mut charter.agencies[0].quotas;
            (quotas.command_bytes_per_s, quotas.patch_bytes_per_s) = (500, 1_000);
        };
        let world = Fixture::with(1, 1, 1, |_, _| Vec::new(), adjust).world;
        let backlog = backlog(100);
        let allowed = |agency| Allowance::new(&world, AgencyId(agency), &backlog).given(&world, 0);
        [0, 1].map(|agency| (allowed(agency) - RECOVERY_MAX).as_secs_f64())
    }

    #[test]
    fn a_small_budget_excuses_only_its_own_agency() {
        let [rationed, other] = extra_seconds(1 << 20);
        assert!((50.0..60.0).contains(&rationed) && other < 0.001, "{rationed} s, {other} s");
    }

    /// The backlog of seed 2000077001234, which no world can answer in `RECOVERY_MAX`.
    #[test]
    fn a_backlog_is_given_the_time_that_its_quota_needs() {
        let adjust = |charter: &mut Charter| {
            (charter.tick_hz, charter.agencies[0].quotas.commands_max) = (10, 2);
        };
        let world = Fixture::with(1, 1, 1, |_, _| Vec::new(), adjust).world;
        let allowed = time_allowed(&world, AgencyId(0), &backlog(455));
        let needed = time_for_quota(&world, AgencyId(0), 455);
        assert!(allowed >= needed, "it has {allowed:?}, and needs {needed:?}");
    }

    #[test]
    fn a_quota_earns_only_the_ticks_that_it_was_seen_to_fill_and_no_more_than_the_backlog_needs() {
        let adjust = |charter: &mut Charter| charter.agencies[0].quotas.commands_max = 2;
        let world = Fixture::with(1, 1, 1, |_, _| Vec::new(), adjust).world;
        let allowance = Allowance::new(&world, AgencyId(0), &backlog(400));
        let extra = |full_ticks| (allowance.given(&world, full_ticks) - RECOVERY_MAX).as_secs();
        assert_eq!([0, 60, 200, 1_000].map(extra), [0, 3, 10, 10]);
    }

    #[test]
    fn only_a_mempool_of_one_list_earns_time_and_not_on_top_of_the_budgets() {
        let [rationed, other] = extra_seconds(4_400);
        assert!(other < 0.001);
        assert_eq!(extra_seconds(4_200), [rationed, 5.0]);
    }
}
