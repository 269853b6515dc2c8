//! What a watch sends, in messages that are small enough.

use std::{
    mem,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    vec,
};

use baton_protocol::{EntityId, Tick, World};
use prost::Message;
use tokio::sync::mpsc::Sender;

use super::{Cursors, run::End};
use crate::{
    answers::READER_TIME,
    api::{self, outgoing},
    budget::{Budget, Share},
    error::Error,
    seen::Seen,
};

/// As JSON, a message takes about so many times what it does as protobuf.
const ENCODED_GROWTH: usize = 4;

pub struct News {
    pub tick: Tick,
    pub put: Vec<Seen>,
    pub gone: Vec<EntityId>,
    pub set_aside: Vec<Seen>,
    pub uncertain: Vec<EntityId>,
}

impl News {
    /// Has the share cover a table of so many bytes, and this while it waits for a slow reader.
    pub fn charge(&self, share: &mut Share, table_bytes: usize) -> Result<(), Error> {
        let Self { put, gone, set_aside, uncertain, .. } = self;
        let (seen, ids) = (put.len() + set_aside.len(), gone.capacity() + uncertain.capacity());
        let bytes = table_bytes + seen * size_of::<Seen>() + ids * size_of::<EntityId>();
        share.cover(bytes, seen * Seen::COPY_BYTES)
    }
}

pub struct Updates {
    reader: Sender<Result<api::Update, Error>>,
    budget: Budget,
    /// It covers the last update, which takes so many bytes, and the one before. Those may still be on their way out.
    sent: Mutex<(Share, usize)>,
    world: Arc<World>,
    world_id: String,
    told: AtomicU64,
}

impl Updates {
    pub fn new(
        world: Arc<World>,
        share: Share,
        reader: Sender<Result<api::Update, Error>>,
    ) -> Self {
        let (budget, world_id) = (share.budget().clone(), world.id().to_string());
        Self { reader, budget, sent: (share, 0).into(), world, world_id, told: 0.into() }
    }

    /// How many messages it has sent.
    pub fn told(&self) -> u64 {
        self.told.load(Relaxed)
    }

    /// By an update's first message, since only two of them are on their way at once.
    fn hold(&self, update: &api::Update) -> Result<(), End> {
        let entities = update.entities.len() + update.set_aside.len();
        let bytes = entities * size_of::<api::Entity>() + ENCODED_GROWTH * update.encoded_len();
        let bytes = if update.more { 2 * bytes } else { bytes };
        let (share, last) = &mut *self.sent.lock().expect("counting does not panic");
        if self.told() > 0 {
            share.arrive();
        }
        share.claim(mem::replace(last, bytes) + bytes).map_err(End::Refused)
    }

    /// Waits for as long as the reader takes, unless others need the memory.
    pub async fn tell(
        &self,
        News { tick, put, gone, set_aside, uncertain }: News,
        stale: &[api::Stale],
        mut reset: bool,
    ) -> Result<(), End> {
        let (mut put, mut aside) = (put.into_iter(), set_aside.into_iter());
        let (mut gone, mut uncertain) = (gone.into_iter(), uncertain.into_iter());
        let take_part = |rest: &mut vec::IntoIter<Seen>| {
            outgoing::entities(&self.world, tick, &api::take_part(rest, Seen::extra_bytes)).entities
        };
        let mut is_first = true;
        loop {
            let place = tokio::select! {
                biased;
                place = self.reader.reserve() => place.map_err(|_| End::ReaderLeft)?,
                why = self.budget.needed_after(READER_TIME) => return Err(End::Refused(why)),
            };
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
            if mem::take(&mut is_first) {
                self.hold(&update)?;
            }
            place.send(Ok(update));
            self.told.fetch_add(1, Relaxed);
            reset = false;
            if !more {
                return Ok(());
            }
        }
    }
}
