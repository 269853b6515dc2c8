//! What a person's order passes before it is issued: the limit to their units, and then the log.

use std::collections::BTreeMap;

use baton_protocol::{CommandId, EntityId};
use futures_util::{StreamExt, stream};
use serde::Serialize;

use crate::{
    Gateway, api,
    batch::Instruction,
    error::{Code, Error, Result},
    find::find,
    order_log::{Entry, Logged, OrderLog},
    people::{Person, UNITS_MAX, Units},
    roster::Bearer,
    work::blocking,
};

const FINDS_AT_ONCE: usize = 8;

impl Gateway {
    /// Refuses each order that is not for one of the bearer's units. A name is looked at as it is now.
    pub(crate) async fn keep_to_units(&self, bearer: &Bearer, orders: &mut [Result<Instruction>]) {
        let Some((person, units)) = bearer.person().zip(bearer.units()) else { return };
        let subject = |it: &Instruction| Some(it.order()?.on_entity()?.0);
        let mut ids = Vec::from_iter(orders.iter().flatten().filter_map(subject));
        ids.sort_unstable();
        ids.dedup();
        ids.truncate(UNITS_MAX);
        let check = |id| async move { (id, self.check_unit(person, units, id).await) };
        let verdicts: BTreeMap<_, _> =
            stream::iter(ids).map(check).buffer_unordered(FINDS_AT_ONCE).collect().await;
        let too_many = || Code::Exhausted.because(format!("a batch may be for {UNITS_MAX} units"));
        for order in orders {
            let refusal = match order.as_ref().map(subject) {
                Ok(Some(id)) => verdicts.get(&id).map_or(Some(too_many()), |it| it.clone().err()),
                Ok(None) => Some(not_theirs(person, units)),
                Err(_) => None,
            };
            refusal.into_iter().for_each(|why| *order = Err(why));
        }
    }

    async fn check_unit(&self, person: &Person, units: &Units, id: EntityId) -> Result<()> {
        let mut name = None;
        if !units.names.is_empty() && !units.include(id, None) {
            let which =
                api::FindRequest { id: Some(id.0), handoffs: Some(0), ..Default::default() };
            name = Box::pin(find(self, which)).await?.name;
        }
        units.include(id, name.as_deref()).then_some(()).ok_or_else(|| not_theirs(person, units))
    }

    /// Runs `issue` on another thread. A person's orders have been logged by then.
    pub(crate) async fn once_logged<T: Send + 'static>(
        &self,
        bearer: &Bearer,
        orders: Vec<Result<Instruction>>,
        issue: impl FnOnce(Vec<Result<Instruction>>) -> T + Send + 'static,
    ) -> Result<T> {
        let Some(member) = &bearer.member else { return Ok(blocking(|| issue(orders)).await) };
        let mut entries = Vec::new();
        let orders = Vec::from_iter(orders.into_iter().map(|order| {
            let Instruction::Unlogged(inner, order) = order? else {
                unreachable!("a person's orders are read with their words")
            };
            entries.push(Entry { order, is_command: inner.order().is_some() });
            Ok(*inner)
        }));
        let then = |logged: Logged| {
            let mut ids = logged.map(Vec::into_iter);
            let numbered = |order: Result<Instruction>| {
                let order = order?;
                Ok(match (order, ids.as_mut().map_err(|it| it.clone())?.next().flatten()) {
                    (Instruction::Order(order), Some(id)) => Instruction::Logged(id, order),
                    (keyed, _) => keyed,
                })
            };
            issue(orders.into_iter().map(numbered).collect())
        };
        self.order_log()?.record(member.clone(), entries, then).await
    }

    /// For a write that is for no one entity, and has no one command.
    pub(crate) async fn log_deed(&self, bearer: &Bearer, deed: impl Serialize) -> Result<()> {
        self.log_then(bearer, (deed, false), |_| Ok(())).await
    }

    /// For a write that is for no one entity. `issue` is given the id that its command must have.
    pub(crate) async fn log_then<T: Send + 'static>(
        &self,
        bearer: &Bearer,
        (deed, is_command): (impl Serialize, bool),
        issue: impl FnOnce(Option<CommandId>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        bearer.require_no_limit()?;
        let Some(member) = bearer.member.clone() else {
            return issue(None);
        };
        let entry = Entry { order: Entry::words(&deed), is_command };
        self.order_log()?.record(member, vec![entry], |logged| issue(logged?[0])).await?
    }

    fn order_log(&self) -> Result<&OrderLog> {
        self.order_log.get().ok_or_else(|| Code::Forbidden.because("the gateway logs no orders"))
    }
}

impl Bearer {
    pub fn require_no_limit(&self) -> Result<()> {
        self.person().zip(self.units()).map_or(Ok(()), |(it, units)| Err(not_theirs(it, units)))
    }
}

fn not_theirs(person: &Person, units: &Units) -> Error {
    Code::Forbidden.because(format!("{} may command only {units:.200}", person.name))
}

#[cfg(test)]
mod tests;
