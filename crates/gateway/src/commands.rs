//! Sending commands, and saying exactly what is known of each: applied, rejected, or not yet.

use std::sync::Arc;

use baton_client::{Answer, Reply};
use tokio::time::{Instant, timeout_at};

use crate::{
    Gateway, Role,
    api::{self, incoming, outgoing},
    error::{Code, Error, Result},
    work::blocking,
};

const COMMANDS_MAX: usize = 10_000;
/// The most that a request may take, over HTTP or gRPC.
pub const REQUEST_BYTES_MAX: usize = 32 << 20;

/// Commands that are on their way, in order.
pub struct Sent {
    gateway: Arc<Gateway>,
    at: Instant,
    replies: Vec<Result<Reply<Answer>>>,
}

impl Gateway {
    /// Sends one command and waits for its answer. Anything but `Applied` is returned as an error.
    pub(crate) async fn send(&self, role: Role, command: api::Command) -> Result<api::Answer> {
        let answer = self.await_answer(self.issue(role, command), Instant::now()).await?;
        answer.result?;
        let certificate = outgoing::certificate(self.world(), &answer.block, answer.tick, false);
        Ok(api::Answer { certificate: Some(certificate), ..told(Ok(answer)) })
    }

    /// Queues the commands in order, and returns without waiting for their answers.
    pub(crate) async fn send_many(
        self: Arc<Self>,
        role: Role,
        commands: api::Commands,
    ) -> Result<Sent> {
        let count = commands.commands.len() as f64;
        incoming::within("commands", count, 0.0, COMMANDS_MAX as f64, "at a time")?;
        Ok(blocking(move || {
            let replies = commands.commands.into_iter().map(|command| self.issue(role, command));
            Sent { replies: replies.collect(), at: Instant::now(), gateway: self }
        })
        .await)
    }

    fn issue(&self, role: Role, command: api::Command) -> Result<Reply<Answer>> {
        role.require(Role::needed_for(&command))?;
        if self.stopping.is_cancelled() {
            return Err(Error::stopping());
        }
        Ok(self.client.send(incoming::order(self.world(), command)?)?.1)
    }

    async fn await_answer(&self, reply: Result<Reply<Answer>>, sent: Instant) -> Result<Answer> {
        let unknown = |why: &str| {
            let advice = "The command may still take effect, once: look before sending it again";
            Code::Unknown.because(format!("{why}. {advice}"))
        };
        let answer = match reply {
            Err(error) => Err(error),
            Ok(reply) => match timeout_at(sent + self.timeout, reply).await {
                Ok(answer) => answer.map_err(|error| unknown(&error.to_string())),
                Err(_) => Err(unknown("its region has not answered, or its border is held")),
            },
        };
        let rejection = answer.as_ref().map(|answer| answer.result.err());
        let code = rejection.map_or_else(|e| Some(e.code), |r| r.map(|r| Error::from(r).code));
        self.metrics.count_command(code.map_or("applied", Code::word), sent.elapsed());
        answer
    }
}

impl Sent {
    pub async fn answers(self) -> api::Answers {
        let mut answers = Vec::with_capacity(self.replies.len());
        for reply in self.replies {
            answers.push(told(self.gateway.await_answer(reply, self.at).await));
        }
        api::Answers { answers }
    }
}

fn told(answer: Result<Answer>) -> api::Answer {
    let certified = api::Answer {
        region: answer.as_ref().ok().map(|answer| answer.block.region().0.into()),
        tick: answer.as_ref().ok().map(|answer| answer.tick.0),
        ..api::Answer::default()
    };
    match answer.and_then(|answer| Ok(answer.result?)) {
        Ok(id) => api::Answer {
            outcome: api::Outcome::Applied.into(),
            id: id.map(|id| id.0),
            ..certified
        },
        Err(Error { code, message }) => {
            let is_open = code == Code::Unknown;
            let outcome = if is_open { api::Outcome::Unknown } else { api::Outcome::Rejected };
            api::Answer { outcome: outcome.into(), code: code.word().into(), message, ..certified }
        }
    }
}

#[cfg(test)]
mod tests;
