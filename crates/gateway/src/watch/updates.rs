//! What a watch sends, in messages that are small enough.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    vec,
};

use baton_protocol::{EntityId, Tick, World};
use tokio::sync::mpsc::Sender;

use super::Cursors;
use crate::{
    api::{self, outgoing},
    error::Error,
    seen::Seen,
};

pub struct News {
    pub tick: Tick,
    pub put: Vec<Seen>,
    pub gone: Vec<EntityId>,
    pub set_aside: Vec<Seen>,
    pub uncertain: Vec<EntityId>,
}

pub struct ReaderLeft;

pub struct Updates {
    reader: Sender<Result<api::Update, Error>>,
    world: Arc<World>,
    world_id: String,
    told: AtomicU64,
}

impl Updates {
    pub fn new(world: Arc<World>, reader: Sender<Result<api::Update, Error>>) -> Self {
        Self { reader, world_id: world.id().to_string(), world, told: 0.into() }
    }

    /// How many messages it has sent.
    pub fn told(&self) -> u64 {
        self.told.load(Relaxed)
    }

    /// Waits for as long as the reader takes.
    pub async fn tell(
        &self,
        News { tick, put, gone, set_aside, uncertain }: News,
        stale: &[api::Stale],
        mut reset: bool,
    ) -> Result<(), ReaderLeft> {
        let (mut put, mut aside) = (put.into_iter(), set_aside.into_iter());
        let (mut gone, mut uncertain) = (gone.into_iter(), uncertain.into_iter());
        let take_part = |rest: &mut vec::IntoIter<Seen>| {
            outgoing::entities(&self.world, tick, &api::take_part(rest, Seen::extra_bytes)).entities
        };
        loop {
            let (entities, set_aside) = (take_part(&mut put), take_part(&mut aside));
            let [ids, doubts] = [&mut gone, &mut uncertain]
                .map(|rest| Vec::from_iter(api::take_part(rest, |_| 0).into_iter().map(|id| id.0)));
            let more = put.len() + gone.len() + aside.len() + uncertain.len() > 0;
            let can_resume = !more && stale.is_empty();
            let update = api::Update {
                tick: tick.0,
                reset,
                more,
                entities,
                gone: ids,
                stale: stale.to_vec(),
                cursor: if can_resume { Cursors::of(&self.world).at(tick) } else { 0 },
                world: self.world_id.clone(),
                set_aside,
                uncertain: doubts,
            };
            self.reader.send(Ok(update)).await.map_err(|_| ReaderLeft)?;
            self.told.fetch_add(1, Relaxed);
            reset = false;
            if !more {
                return Ok(());
            }
        }
    }
}
