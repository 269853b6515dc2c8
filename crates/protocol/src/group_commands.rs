//! One client's commands for all the regions of one group, under one hash. No frame or block holds
//! them yet: `journal/group-lists.md` says what is left.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupCommands {
    pub agency: AgencyId,
    pub client: ClientId,
    /// The first tick that may hold them; the last is [`COMMANDS_LIFETIME_TICKS`] later.
    pub tick: Tick,
    /// In rising order of region. Each region applies its own in the order given.
    pub list: Vec<(RegionId, Command)>,
}

impl Hashable for GroupCommands {
    const DOMAIN: Domain = Domain::GroupCommands;
}

impl GroupCommands {
    /// Joins one client's lists for one tick. It gives `None` unless they are such, one for each region.
    pub fn of(mut lists: Vec<Commands>) -> Option<Self> {
        lists.sort_by_key(|it| it.region);
        let &Commands { agency, client, tick, .. } = lists.first()?;
        let fits = |it: &Commands| (it.agency, it.client, it.tick) == (agency, client, tick);
        if !lists.iter().all(fits) || !lists.is_sorted_by(|a, b| a.region < b.region) {
            return None;
        }
        let labelled = |it: Commands| it.list.into_iter().map(move |command| (it.region, command));
        Some(Self { agency, client, tick, list: lists.into_iter().flat_map(labelled).collect() })
    }

    /// One region's commands. Only a list that has been verified is sure to be in order.
    pub fn part(&self, region: RegionId) -> impl Iterator<Item = &Command> {
        let from = self.list.partition_point(|(its, _)| *its < region);
        self.list[from..].iter().take_while(move |(its, _)| *its == region).map(|(_, it)| it)
    }

    /// Whether it is in order, not empty, and for regions that commit their blocks together.
    pub(crate) fn is_for_siblings(&self, world: &World, edition: &Edition) -> bool {
        let first = self.list.first().map(|(region, _)| *region);
        first.filter(|it| world.has_region(*it)).is_some_and(|first| {
            let siblings = edition.siblings(first);
            self.list.is_sorted_by_key(|(region, _)| *region)
                && self.list.iter().all(|(region, _)| siblings.contains(region))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedGroupCommands {
    pub commands: Hashed<GroupCommands>,
    pub seal: Seal,
}

impl SignedGroupCommands {
    pub fn new(key: &SecretKey, world: &World, commands: GroupCommands) -> Self {
        let commands = Hashed::new(commands);
        let seal = Seal::all(key, world.id(), commands.tick.0.into(), &[commands.hash()]).remove(0);
        Self { commands, seal }
    }
}
