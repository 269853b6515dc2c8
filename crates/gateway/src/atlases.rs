//! The shapes that some regions keep, decoded once for all readers.

use std::sync::Arc;

use baton_client::Error;
use baton_protocol::{RegionId, Shapes, Tick, World};
use baton_shapes::Atlas;
use tokio::sync::Mutex;

use crate::{api, mirror::Picture, work::blocking};

/// Each agency's shapes as they were last decoded. Most ticks have the same.
#[derive(Default)]
pub struct AtlasCache(Mutex<Atlas>);

/// What some homes of shapes keep, as far as they are heard from.
#[derive(Clone, Default)]
pub struct Kept {
    pub shapes: Vec<(RegionId, Shapes)>,
    /// Those that are behind, whose shapes are as last certified, and those that have not loaded.
    pub stale: Vec<api::Stale>,
}

impl Kept {
    pub fn of(picture: &Picture, homes: &[RegionId]) -> Self {
        let shapes = homes.iter().filter_map(|it| Some((*it, picture.view(*it)?.shapes().clone())));
        Self { shapes: shapes.collect(), stale: picture.behind(homes) }
    }

    pub fn is_stale(&self, home: RegionId) -> bool {
        self.stale.iter().any(|it| it.region == u32::from(home.0))
    }

    /// For an answer that has no way to say that its shapes may have changed.
    pub fn require_current(&self) -> Result<(), Error> {
        let late = Vec::from_iter(self.stale.iter().map(|it| RegionId(it.region as u16)));
        if late.is_empty() { Ok(()) } else { Err(Error::TimedOut(late)) }
    }

    /// The homes of which nothing is known.
    pub fn missing(&self) -> Vec<RegionId> {
        let missing = self.stale.iter().filter(|it| it.tick.is_none());
        missing.map(|it| RegionId(it.region as u16)).collect()
    }

    /// Only the homes that are stale, and are not known to have reached the tick, if one is given.
    pub fn into_late(mut self, tick: Option<Tick>) -> Self {
        self.stale.retain(|it| tick.is_none_or(|tick| it.tick < Some(tick.0)));
        let shapes = std::mem::take(&mut self.shapes).into_iter();
        self.shapes = shapes.filter(|(home, _)| self.is_stale(*home)).collect();
        self
    }
}

impl AtlasCache {
    pub async fn of(&self, world: &Arc<World>, kept: &Kept) -> Atlas {
        let mut cache = self.0.lock().await;
        let (world, known, shapes) = (world.clone(), cache.clone(), kept.shapes.clone());
        let atlas = blocking(move || known.updated(&world, &shapes)).await;
        cache.absorb(&atlas);
        atlas
    }
}
