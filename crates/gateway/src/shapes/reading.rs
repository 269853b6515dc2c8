//! The shapes of a tick.

use std::{iter, sync::Arc, time::Duration};

use baton_protocol::{Entity, Tick, World};
use baton_shapes::{Atlas, Drawn, feature, home};
use futures_util::{Stream, StreamExt, stream};
use tokio::{sync::Mutex, time::timeout_at};

use super::choice;
use crate::{
    Gateway,
    api::{self, outgoing::agency_name},
    error::Result,
    filter::Filter,
    mirror::{At, Picture, View},
    vantage::Vantage,
    work::{blocking, heavy},
};

/// How long a feed's first round waits for the shapes.
const FIRST_LOAD: Duration = Duration::from_secs(2);
/// More than a point takes as JSON.
const POINT_BYTES: usize = 48;

/// The last atlas that was made, with its pieces. Most ticks have the same.
#[derive(Default)]
pub struct AtlasCache(Mutex<(Vec<Arc<Entity>>, Arc<Atlas>)>);

impl AtlasCache {
    async fn of(&self, world: &Arc<World>, pieces: Vec<Arc<Entity>>) -> Arc<Atlas> {
        let mut last = self.0.lock().await;
        if last.0 != pieces {
            let (world, known) = (world.clone(), last.1.clone());
            *last = blocking(move || {
                let atlas = known.updated(&world, &pieces);
                (pieces, atlas.into())
            })
            .await;
        }
        last.1.clone()
    }
}

/// The shapes as they are last known.
pub struct Sighting {
    pub atlas: Arc<Atlas>,
    pub tick: Tick,
    pub is_stale: bool,
}

/// In order of id.
pub(super) fn pieces_in(world: &World, home: &View) -> Vec<Arc<Entity>> {
    let rows = home.rows(&Filter::of_pieces(world));
    let mut pieces = Vec::from_iter(rows.into_iter().map(|row| row.entity));
    pieces.sort_unstable_by_key(|piece| piece.id);
    pieces
}

pub(super) fn home_in<'a>(world: &World, picture: &'a Picture) -> Result<&'a View> {
    Ok(picture.view(home(world)).ok_or(baton_client::Error::TimedOut(vec![home(world)]))?)
}

impl Gateway {
    pub(crate) async fn atlas_in(&self, picture: &Picture) -> Result<Arc<Atlas>> {
        let world = self.world();
        Ok(self.atlases.of(world, pieces_in(world, home_in(world, picture)?)).await)
    }

    pub(crate) async fn atlas_at(&self, at: At) -> Result<Arc<Atlas>> {
        self.atlas_in(&self.picture_at(&Filter::of_pieces(self.world()), at).await?).await
    }

    pub(crate) async fn sight_shapes(&self, vantage: &Vantage) -> Result<Sighting> {
        let regions = [home(self.world())];
        let (picture, unheard) = self.glance(vantage, &regions).await?;
        Ok(Sighting {
            atlas: self.atlas_in(&picture).await?,
            tick: home_in(self.world(), &picture)?.tick(),
            is_stale: !picture.stale(&regions, &unheard).is_empty(),
        })
    }

    /// For a feed of entities, which must not wait for the shapes' home if that is in trouble.
    pub(crate) async fn atlas_at_hand(&self, vantage: &Vantage, now: Tick) -> Option<Arc<Atlas>> {
        let home = home(self.world());
        let picture = match vantage {
            Vantage::Now(_) => {
                let feed = self.mirror.follow(home, now);
                _ = timeout_at(feed.began() + FIRST_LOAD, feed.reach(feed.first())).await;
                Picture::new(now, now, feed.view(now).or_else(|| feed.view(Tick::NEVER)))
            }
            Vantage::Replayed(playhead) => self.replayed(playhead, &[home]).await.ok()?,
        };
        self.atlas_in(&picture).await.ok()
    }

    /// A list in parts, each made as the one before is read. There is at least one.
    pub(crate) async fn shapes(
        &self,
        request: api::GetShapesRequest,
    ) -> Result<impl Stream<Item = api::Shapes> + use<>> {
        let (world, known) = (self.world().clone(), request.known);
        let choice = choice(&world, &request.shapes.unwrap_or_default())?;
        let Sighting { atlas, tick, is_stale } = match request.tick.map(Tick) {
            Some(tick) => {
                let at = self.moment(&[home(&world)], Some(tick)).await?;
                Sighting { atlas: self.atlas_at(at).await?, tick, is_stale: false }
            }
            None => self.sight_shapes(&self.vantage(None, None)?).await?,
        };
        let shapes = atlas.choose(&choice);
        let version = shapes.iter().map(|it| it.version).max().unwrap_or_default();
        let (mut shapes, bytes) = (shapes.into_iter(), |it: &Arc<Drawn>| {
            it.shape.properties_json().len() + POINT_BYTES * it.shape.geometry.points()
        });
        let first = api::take_part(&mut shapes, bytes);
        let rest = iter::repeat_with(move || api::take_part(&mut shapes, bytes));
        let parts = iter::once(first).chain(rest.take_while(|part| !part.is_empty()));
        Ok(stream::iter(parts).then(move |part| {
            let world = world.clone();
            heavy(move || {
                let features = part
                    .iter()
                    .map(|it| feature(it, &agency_name(&world, it.agency), it.version > known));
                api::Shapes { tick: tick.0, stale: is_stale, version, features: features.collect() }
            })
        }))
    }
}
