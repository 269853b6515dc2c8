//! Getting a revision into the world, and clearing up after it. Each of these blocks its thread.

use std::{sync::Arc, time::Duration};

use baton_client::{Answer, Client, Error, Mirror};
use baton_protocol::{
    Action, COMMAND_LIFETIME_TICKS_MAX, Entity, EntityId, Name, Order, Rejection, Tick,
};

use crate::{
    Atlas, Litter, Revision, home, is_late_commit, is_piece,
    piece::{Attempt, Header},
};

/// After any but `Unknown`, no shape has changed, and none will.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WriteError {
    #[error(transparent)]
    Unsent(#[from] Error),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error("there is no shape of that agency named {:?}", &**.0)]
    NoSuchShape(Name),
    #[error("{0}. The shapes may have changed, or may yet: look before you send them again")]
    Unknown(Error),
}

#[derive(Clone, Copy, Debug)]
pub struct Committed {
    pub tick: Tick,
    pub version: u32,
}

#[derive(Clone)]
pub struct Writer {
    pub client: Arc<Client>,
    /// How long it waits for each answer after the last.
    pub timeout: Duration,
}

impl Writer {
    /// For one who has no [`Atlas`] at hand: checks that what is to be erased is there.
    pub fn check(&self, revision: &Revision) -> Result<(), WriteError> {
        if !revision.erases() {
            return Ok(());
        }
        let (_, pieces) = read_pieces(&self.client, None, self.timeout)?;
        let missing = revision.missing_from(&Atlas::new(self.client.world(), &pieces));
        missing.map_or(Ok(()), |name| Err(WriteError::NoSuchShape(name.clone())))
    }

    /// Spawns the revision's parts, which changes no shape. Returns the one order that commits them.
    pub fn stage(&self, revision: &Revision) -> Result<Order, WriteError> {
        let time = self.client.confirm_time(&[home(self.client.world())], self.timeout).wait()?;
        let deadline = time.tick.plus(COMMAND_LIFETIME_TICKS_MAX);
        let attempt = Attempt { nonce: rand::random(), deadline };
        let mut results = Vec::new();
        self.send_all(revision.parts(attempt), |answer| results.push(answer.result))?;
        if let Some(rejection) = results.iter().find_map(|result| result.err()) {
            // Those that were taken may be all that the agency's quota has room for.
            _ = self.retire(&Vec::from_iter(results.into_iter().flatten().flatten()));
            return Err(rejection.into());
        }
        Ok(Header::Commit(attempt).spawn(&[]))
    }

    pub fn commit(&self, order: Order) -> Result<Committed, WriteError> {
        let (issued, reply) = self.client.send(order.clone())?;
        let answer = match reply.wait_for(self.timeout) {
            Err(Error::TimedOut(_)) => {
                self.client.abandon(issued.id, reply).unwrap_or(Err(self.timed_out()))
            }
            ended => ended,
        };
        match answer {
            Err(why @ (Error::NotRunning(_) | Error::MayBeRunning(_))) => Err(why.into()),
            Err(why) => Err(WriteError::Unknown(why)),
            Ok(Answer { tick, .. }) if is_late_commit(&order, tick) => {
                Err(Rejection::Expired.into())
            }
            Ok(Answer { tick, result, .. }) => {
                Ok(Committed { tick, version: result?.unwrap_or_default().serial() })
            }
        }
    }

    /// What it cannot retire now is left for the sweep after the agency's next revision.
    pub fn sweep(&self, litter: &Litter) {
        if let Err(error) = self.retire(&litter.dead).and_then(|()| self.retire(&litter.erasures)) {
            tracing::info!(%error, "the pieces of old shapes stay for now");
        }
    }

    /// The same, for one who does not follow the home region.
    pub fn read_and_sweep(&self) {
        if let Ok((tick, pieces)) = read_pieces(&self.client, None, self.timeout) {
            self.sweep(&Litter::of(self.client.world(), self.client.agency(), &pieces, tick));
        }
    }

    /// It succeeds only if all are certified to be gone, whoever has retired them.
    fn retire(&self, ids: &[EntityId]) -> Result<(), WriteError> {
        let (orders, mut rejection) =
            (ids.iter().map(|id| Order::Entity(*id, Action::Retire)), None);
        self.send_all(orders, |answer| {
            rejection = rejection.or(answer.result.err().filter(|it| *it != Rejection::Retired));
        })?;
        rejection.map_or(Ok(()), |it| Err(it.into()))
    }

    /// After the first that has no answer, it waits for no more.
    fn send_all(
        &self,
        orders: impl Iterator<Item = Order>,
        mut take: impl FnMut(Answer),
    ) -> Result<(), Error> {
        let mut ended = Ok(());
        for sent in Vec::from_iter(orders.map(|order| self.client.send(order))) {
            ended = ended.and_then(|()| {
                let (_, reply) = sent.as_ref().map_err(Error::clone)?;
                reply.wait_for(self.timeout).map(&mut take)
            });
            if let (Err(_), Ok((issued, reply))) = (&ended, sent) {
                self.client.abandon(issued.id, reply);
            }
        }
        ended.map_err(|it| if matches!(it, Error::TimedOut(_)) { self.timed_out() } else { it })
    }

    fn timed_out(&self) -> Error {
        Error::TimedOut(vec![home(self.client.world())])
    }
}

/// All the pieces at a tick, or else now. Unlike a snapshot, this needs no neighbour of their region.
pub fn read_pieces(
    client: &Client,
    tick: Option<Tick>,
    timeout: Duration,
) -> Result<(Tick, Vec<Arc<Entity>>), Error> {
    let home = home(client.world());
    let tick = tick.map_or_else(|| client.confirm_tick(&[home], timeout).wait(), Ok)?;
    let mut mirror = Mirror::new(client.world(), client.checkpoint(home, tick, timeout).wait()?);
    let blocks = client.subscribe(home, Some(mirror.tick().next()))?;
    while mirror.tick() < tick {
        mirror.apply_until(&*blocks.next(timeout)?, tick)?;
    }
    Ok((tick, mirror.entities().filter(|it| is_piece(it)).cloned().map(Arc::new).collect()))
}
