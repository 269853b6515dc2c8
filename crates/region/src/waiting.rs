//! The commands that wait in a region for their entities to come in.

use std::{collections::BTreeMap, mem, ops::RangeInclusive, sync::Arc};

use baton_protocol::{
    AgencyId, ClientId, Command, CommandId, Edition, EntityId, Order, RegionId, Tick,
    WAITING_COMMANDS_MAX, WaitingCommands,
};

pub(crate) type Waiter = (CommandId, Arc<Command>);

type Key = (EntityId, ClientId, u64);
type OfAgency = BTreeMap<Key, Arc<Command>>;

/// A copy of it is cheap, and shares each agency's commands until they change.
#[derive(Clone, Default)]
pub(crate) struct Waiting {
    by_agency: BTreeMap<AgencyId, Arc<OfAgency>>,
    /// Those whose entities have come in during this tick's batches. It is empty between ticks.
    due: Vec<Waiter>,
}

fn keys_of_client(entity: EntityId, client: ClientId) -> RangeInclusive<Key> {
    (entity, client, 0)..=(entity, client, u64::MAX)
}

fn keys_of(entity: EntityId) -> RangeInclusive<Key> {
    (entity, ClientId(0), 0)..=(entity, ClientId(u64::MAX), u64::MAX)
}

impl Waiting {
    pub fn restore(edition: &Edition, listed: WaitingCommands) -> Option<Self> {
        let mut waiting = Self::default();
        for (id, command) in listed.0 {
            let Order::Awaiting { id: entity, .. } = *command.order.unguarded() else {
                return None;
            };
            edition.agencies().get(id.agency.index())?;
            waiting.add(entity, id, command).then_some(())?;
        }
        Some(waiting)
    }

    pub fn listed(&self) -> WaitingCommands {
        let all = self.by_agency.iter().flat_map(|(&agency, commands)| {
            commands.iter().map(move |(&(_, client, number), command)| {
                (CommandId { agency, client, number }, Command::clone(command))
            })
        });
        WaitingCommands(all.collect())
    }

    /// Whether any command of this one's client waits for the entity.
    pub fn has_of_client(&self, entity: EntityId, id: CommandId) -> bool {
        let keys = keys_of_client(entity, id.client);
        self.by_agency.get(&id.agency).is_some_and(|it| it.range(keys).next().is_some())
    }

    pub fn take_of_client(&mut self, entity: EntityId, id: CommandId) -> Vec<CommandId> {
        let has_any = self.has_of_client(entity, id);
        let Some(commands) = self.by_agency.get_mut(&id.agency).filter(|_| has_any) else {
            return Vec::new();
        };
        let taken =
            Arc::make_mut(commands).extract_if(keys_of_client(entity, id.client), |_, _| true);
        taken.map(|((.., number), _)| CommandId { number, ..id }).collect()
    }

    pub fn take_of_agency(&mut self, agency: AgencyId) -> Vec<CommandId> {
        let taken = self.by_agency.remove(&agency).unwrap_or_default();
        taken.keys().map(|&(_, client, number)| CommandId { agency, client, number }).collect()
    }

    /// Says whether there was room, and the command did not wait already.
    pub fn add(&mut self, entity: EntityId, id: CommandId, command: Command) -> bool {
        let (commands, key) =
            (self.by_agency.entry(id.agency).or_default(), (entity, id.client, id.number));
        let is_taken = commands.len() < WAITING_COMMANDS_MAX && !commands.contains_key(&key);
        if is_taken {
            Arc::make_mut(commands).insert(key, Arc::new(command));
        }
        is_taken
    }

    /// Notes that an entity has come in. With a `way_in`, only the copies that name it fall due. Other agencies'
    /// commands fall due too, or they would never learn that it is not theirs.
    pub fn on_entry(&mut self, entity: EntityId, way_in: Option<RegionId>) {
        let awaits_it = |it: &Command| {
            way_in.is_none_or(
                |way| matches!(*it.order.unguarded(), Order::Awaiting { from, .. } if from == way),
            )
        };
        for (&agency, commands) in &mut self.by_agency {
            if commands.range(keys_of(entity)).next().is_some() {
                let due =
                    Arc::make_mut(commands).extract_if(keys_of(entity), |_, it| awaits_it(it));
                self.due.extend(
                    due.map(|((_, client, number), it)| (CommandId { agency, client, number }, it)),
                );
            }
        }
    }

    /// Each client's commands for an entity are in order of number.
    pub fn take_due(&mut self) -> Vec<Waiter> {
        mem::take(&mut self.due)
    }

    /// Removes those whose wait ends with this tick.
    pub fn take_ended(&mut self, now: Tick) -> Vec<CommandId> {
        let has_ended = |it: &Command| matches!(*it.order.unguarded(), Order::Awaiting { until, .. } if until <= now);
        let mut ended = Vec::new();
        self.by_agency.retain(|&agency, commands| {
            if commands.values().any(|it| has_ended(it)) {
                let taken = Arc::make_mut(commands).extract_if(.., |_, it| has_ended(it));
                ended.extend(taken.map(|((_, client, number), _)| CommandId {
                    agency,
                    client,
                    number,
                }));
            }
            !commands.is_empty()
        });
        ended
    }
}
