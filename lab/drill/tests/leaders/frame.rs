//! Commands that are meant to make one honest mate blame an honest leader.
//!
//! The mate forwards short lists and then a long one. A leader that paid for them in another order
//! would use up its limit on proposing, for the agency and for that mate, before the short lists.

use baton_protocol::*;

const LONG: usize = COMMANDS_BYTES_MAX - 100;

/// To whom a list goes, for which region and tick, and about how long it is.
pub type List = (ServerId, RegionId, Tick, usize);

/// For servers that are close together. It takes all of `led`, which is in rising order, but the first.
/// The lists go a tick before `tick` is due.
pub fn near((leader, mate): (ServerId, ServerId), led: &[RegionId], tick: Tick) -> Vec<List> {
    let [first, others @ ..] = led else { return Vec::new() };
    let mut lists = vec![
        // This makes the mate ask, so that it reviews the first region's block after the others.
        (leader, *first, tick, 0),
        // These use up the agency's own limit.
        (leader, *first, tick.next(), 20_000),
        (leader, *first, tick.next(), LONG),
        // This and the next use up the mate's.
        (mate, *first, tick, LONG),
    ];
    lists.extend(others.first().map(|second| (mate, *second, tick, 10_000)));
    lists.extend(others.iter().map(|region| (mate, *region, tick, 0)));
    lists
}

/// For servers that are further apart. It takes the last of `led`. The first lists go two ticks
/// before `tick` is due, and the others just after the leader has proposed it.
pub fn far((leader, mate): (ServerId, ServerId), led: &[RegionId], tick: Tick) -> [Vec<List>; 2] {
    let &[first, .., last] = led else { return Default::default() };
    // These fill the agency's share of the next block, so that the short list becomes overdue.
    let fillers =
        (1..=3).flat_map(|to| (1..=64).map(move |bytes| (ServerId(to), last, tick.next(), bytes)));
    let later = [
        // The leader has these two before the short list, and the mate has the long one after it.
        (leader, last, tick, 40_000),
        (leader, last, tick, LONG),
        // These use up the agency's own limit.
        (leader, first, tick.plus(2), 200_000),
        (leader, first, tick.plus(2), LONG),
    ];
    [
        [40_000, 0, LONG].map(|bytes| (mate, last, tick, bytes)).into(),
        fillers.chain(later).collect(),
    ]
}

pub fn signed(
    (world, key, agency): (&World, &SecretKey, AgencyId),
    lists: &[List],
) -> Vec<(ServerId, Request)> {
    let list = |&(_, region, tick, bytes): &List| {
        let order = Order::Entity(EntityId(u64::MAX), Action::Set(vec![0; bytes][..].into()));
        let list =
            vec![Command { number: 1, after: None, valid_from: tick, valid_until: tick, order }];
        Hashed::new(Commands { region, agency, client: ClientId(tick.0.into()), tick, list })
    };
    let all = Vec::from_iter(lists.iter().map(list));
    let seals = Seal::all(key, world.id(), 1, &Vec::from_iter(all.iter().map(Hashed::hash)));
    let signed =
        all.into_iter().zip(seals).map(|(commands, seal)| SignedCommands { commands, seal });
    lists
        .iter()
        .zip(signed)
        .map(|((to, ..), signed)| (*to, Request::Commands(vec![signed])))
        .collect()
}
