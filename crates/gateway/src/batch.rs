//! Reading a batch of commands in a bounded amount of memory.
//!
//! An empty command or place takes two bytes to send and up to a hundred times that to keep. So a
//! batch's commands are counted before any is decoded, and each is then turned into the protocol's
//! compact order before the next is decoded.

use std::sync::Arc;

use baton_client::{KeyRow, Statement};
use baton_protocol::{CommandId, Order};
use prost::Message;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::value::RawValue;
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    Gateway, Role,
    api::{self, command, incoming, json::from_json, reports},
    error::{Code, Error, Result},
    limits::{COMMAND_BYTES_MAX, COMMANDS_MAX, TURN_TIME},
    order_log::Entry,
    roster::Bearer,
    work::blocking,
};

/// About what a command and then its answer take in memory, apart from its attributes and its route.
const ANSWER_BYTES: usize = 512;

#[derive(Clone)]
pub enum Instruction {
    Order(Order),
    /// A spawn with a key, which the client makes by way of the key's home.
    Keyed(Box<KeyRow>),
    /// A person's, with its words for the log.
    Unlogged(Box<Self>, Box<RawValue>),
    /// A person's, with the id that the log has for it.
    Logged(CommandId, Order),
}

impl Instruction {
    pub fn order(&self) -> Option<&Order> {
        match self {
            Self::Order(order) | Self::Logged(_, order) => Some(order),
            Self::Unlogged(inner, _) => inner.order(),
            Self::Keyed(_) => None,
        }
    }
}

/// Each command as an order, or else the reason why it is rejected.
pub struct Batch {
    pub orders: Vec<Result<Instruction>>,
    /// Its share of the memory for batches, which it holds until its answers have been taken.
    pub memory: OwnedSemaphorePermit,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonBatch<T> {
    #[serde(default = "Vec::new")]
    commands: Vec<T>,
}

impl Gateway {
    /// Waits until there is memory for a batch of this size.
    pub(crate) async fn memory_for_batch(
        &self,
        bytes: usize,
        count: Option<usize>,
    ) -> Result<OwnedSemaphorePermit> {
        let count = count.unwrap_or(COMMANDS_MAX.min(bytes / 2));
        let memory = self.batch_bytes.take(bytes + count * ANSWER_BYTES, TURN_TIME);
        self.stopping.run_until_cancelled(memory).await.ok_or_else(Error::stopping)?
    }

    pub(crate) async fn read_grpc_batch(
        self: Arc<Self>,
        bearer: Bearer,
        api::Commands { commands }: api::Commands,
    ) -> Result<Batch> {
        check_count(commands.len())?;
        let bytes = commands.iter().map(|command| command.len()).sum();
        let memory = self.memory_for_batch(bytes, Some(commands.len())).await?;
        let decode = |bytes: &[u8]| api::Command::decode(bytes).map_err(Error::invalid);
        let order = move |bytes: &[u8]| {
            check_size(bytes.len())?;
            self.order(&bearer, decode(bytes)?)
        };
        let orders = move || commands.iter().map(|command| order(command)).collect();
        Ok(Batch { orders: blocking(orders).await, memory })
    }

    /// JSON that is not a list of commands fails the whole batch.
    pub(crate) fn read_json_batch(
        &self,
        bearer: &Bearer,
        json: &[u8],
    ) -> Result<Vec<Result<Instruction>>> {
        check_count(from_json::<JsonBatch<IgnoredAny>>(json)?.commands.len())?;
        let commands = from_json::<JsonBatch<&RawValue>>(json)?.commands;
        let order = |command: &RawValue| {
            check_size(command.get().len())?;
            self.order(bearer, from_json(command.get().as_bytes())?)
        };
        Ok(commands.into_iter().map(order).collect())
    }

    pub(crate) fn order(&self, bearer: &Bearer, command: api::Command) -> Result<Instruction> {
        bearer.role.require(Role::needed_for(&command))?;
        if bearer.member.is_none() {
            return self.instruction(command);
        }
        let instruction = self.instruction(command.clone())?;
        Ok(Instruction::Unlogged(instruction.into(), Entry::words(&command)))
    }

    fn instruction(&self, command: api::Command) -> Result<Instruction> {
        let key = match &command.order {
            Some(command::Order::Spawn(spawn)) => spawn.key.as_deref().map(reports::key),
            _ => None,
        };
        Ok(match (incoming::order(self.world(), command)?, key) {
            (Order::Spawn(spawn), Some(key)) => {
                let key = key.map_err(|error| error.under("spawn"))?;
                Instruction::Keyed(KeyRow { key, statement: Statement::Spawn(spawn) }.into())
            }
            (order, _) => Instruction::Order(order),
        })
    }
}

fn check_count(count: usize) -> Result<()> {
    incoming::within("commands", count as f64, 0.0, COMMANDS_MAX as f64, "at a time").map(drop)
}

fn check_size(bytes: usize) -> Result<()> {
    let problem = || format!("a command may take {COMMAND_BYTES_MAX} bytes, and not {bytes}");
    (bytes <= COMMAND_BYTES_MAX).then_some(()).ok_or_else(|| Code::Invalid.because(problem()))
}
