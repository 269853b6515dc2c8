//! Sends entities' new tags, and finds out what those have replaced.
//!
//! A command gives the whole list, so it erases any that somebody gave after the bridge had read the old
//! one. The region's blocks show that, and the bridge then gives those tags back.

use std::{collections::HashMap, time::Duration};

use baton_client::{Blocks, Client};
use baton_protocol::{
    Action, ClientId, EntityId, EntityKey, Event, LabelChange, Order, RegionId, Tags, Tick,
};
use tokio::time::timeout;

use crate::unconfirmed::Told;

pub struct Retag {
    pub key: EntityKey,
    pub id: EntityId,
    pub read: Tags,
    pub wanted: Tags,
}

/// The entities were read in one region, at one tick.
pub async fn send_tags(
    client: &Client,
    (region, read_at): (RegionId, Tick),
    retags: Vec<Retag>,
    patience: Duration,
    mut on_told: impl FnMut(EntityKey, Told),
) {
    let mut blocks = client.subscribe(region, Some(read_at.next())).ok();
    let mut history = History::new(read_at, retags.iter().map(|it| (it.id, it.read.clone())));
    let send = |Retag { id, wanted, .. }: &Retag| {
        let change = LabelChange { tags: Some(wanted.clone()), ..LabelChange::default() };
        client.send(Order::Entity(*id, Action::Label(change.into()))).ok()
    };
    let sent = Vec::from_iter(retags.iter().map(send));
    for (Retag { key, id, read, wanted }, sent) in retags.into_iter().zip(sent) {
        let answer = match sent {
            Some((_, reply)) => reply.await.ok().filter(|answer| answer.result.is_ok()),
            None => None,
        };
        let Some(answer) = answer else {
            on_told(key, Told::Failed);
            continue;
        };
        // The next search must see this change.
        client.note_answer(answer.tick);
        if let Some(open) = &blocks
            && history.follow(open, answer.tick, answer.id.client, patience).await.is_none()
        {
            tracing::warn!(%region, "its blocks cannot be read: tags given just now may be lost");
            blocks = None;
        }
        let erased = history.replaced.remove(&id).filter(|it| *it != read);
        on_told(key, erased.map_or(Told::Done, |erased| Told::Erased { erased, by: wanted }));
    }
}

/// The tags of some entities, as a region's events change them.
struct History {
    tick: Tick,
    tags: HashMap<EntityId, Tags>,
    /// What each had just before the bridge's command.
    replaced: HashMap<EntityId, Tags>,
}

impl History {
    fn new(tick: Tick, tags: impl Iterator<Item = (EntityId, Tags)>) -> Self {
        Self { tick, tags: tags.collect(), replaced: HashMap::new() }
    }

    async fn follow(
        &mut self,
        blocks: &Blocks,
        until: Tick,
        us: ClientId,
        patience: Duration,
    ) -> Option<()> {
        while self.tick < until {
            let block = timeout(patience, blocks.next_async()).await.ok()?.ok()?;
            block.ticks.iter().for_each(|(tick, events)| self.play(*tick, events, us));
        }
        Some(())
    }

    fn play(&mut self, tick: Tick, events: &[Event], us: ClientId) {
        if tick <= self.tick {
            return;
        }
        self.tick = tick;
        let mut is_ours = false;
        for event in events {
            match event {
                Event::Answered { command, .. } => is_ours = command.client == us,
                Event::Changed(entity) | Event::Arrived { entity, .. } => {
                    let new = &entity.extras.label.tags;
                    if let Some(old) = self.tags.get_mut(&entity.id).filter(|old| *old != new) {
                        let old = std::mem::replace(old, new.clone());
                        if is_ours && matches!(event, Event::Changed(_)) {
                            self.replaced.insert(entity.id, old);
                        }
                    }
                }
                _ => {}
            }
        }
    }
}
