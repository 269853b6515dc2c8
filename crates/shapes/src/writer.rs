//! Getting a revision into the world. Each of these blocks its thread.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use baton_client::{Answer, Client, Error, Failure, Issued, Reply};
use baton_protocol::{Order, Rejection, Tick};

use crate::Revision;

/// A client's commands for one region go in order, so its other drawings, erasures and spawns there wait
/// behind these. A default quota pays for them in half a second.
const UPLOADS_UNDER_WAY_MAX: usize = 4;

#[derive(Clone)]
pub struct Writer {
    pub client: Arc<Client>,
    /// How long a command may come no nearer to an answer. Waiting its turn does not count.
    pub timeout: Duration,
}

impl Writer {
    /// The tick, from `first_tick` on, at which all of it took effect, or why the region took none of it.
    pub fn write(&self, revision: &Revision) -> Result<Result<Tick, Rejection>, Failure> {
        if let Err(why) = self.upload(revision).map_err(Failure::NoEffect)? {
            return Ok(Err(why));
        }
        let sent = self.client.send(revision.order().clone());
        self.outcome(sent.map_err(Failure::NoEffect)?)
    }

    /// Sends what must come before the revision's one command. Whatever happens, no shape changes.
    pub fn upload(&self, revision: &Revision) -> Result<Result<(), Rejection>, Error> {
        let mut sent = revision.uploads().iter().map(|order| self.client.send(order.clone()));
        let mut under_way = VecDeque::from_iter(sent.by_ref().take(UPLOADS_UNDER_WAY_MAX));
        while let Some(first) = under_way.pop_front() {
            let ended = first.and_then(|first| Ok(self.outcome(first)?.map(drop)));
            if !matches!(ended, Ok(Ok(()))) {
                for (issued, reply) in under_way.into_iter().flatten() {
                    self.client.abandon(issued.id, reply);
                }
                return ended;
            }
            under_way.extend(sent.next());
        }
        Ok(Ok(()))
    }

    /// Waits for one of a revision's commands, and gives it up if it is stuck.
    fn outcome(
        &self,
        (issued, reply): (Issued, Reply<Answer, Failure>),
    ) -> Result<Result<Tick, Rejection>, Failure> {
        let mut ended = reply.wait_for(self.timeout);
        while let Err(Failure::Unknown(Error::TimedOut(_))) = ended
            && let Ok(left) = self.client.patience_left(issued.id, self.timeout)
        {
            ended = reply.wait_for(left);
        }
        let answer = match (ended, &issued.command.order) {
            (Err(Failure::Unknown(Error::TimedOut(_))), Order::Shapes(owner, _)) => {
                let late = Error::TimedOut(vec![self.client.world().home_of_shapes(*owner)]);
                self.client.abandon(issued.id, reply).unwrap_or(Err(Failure::Unknown(late)))
            }
            (ended, _) => ended,
        };
        answer.map(|Answer { tick, result, .. }| result.map(|_| tick))
    }
}
