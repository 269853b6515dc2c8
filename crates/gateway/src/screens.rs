//! What a map must be told so that it shows a picture, given what it was last told. It has no IO or clock.
//!
//! A page holds the legs that entities are on, and works out their places itself. So it needs only
//! changes, which the mirror's pages have anyway. Each region's part of a screen is a [`tile`], which
//! depends on nothing but that region's blocks, and is made once for all who need it. The few entities
//! that are crossing or set aside depend on the other regions too, and are sent afresh each time.
//!
//! The gateway keeps nothing for any one page. An answer has a [`Known`], which the page gives back.

mod tile;
mod wire;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use baton_protocol::{Hash, Point, Rect, RegionId, Tick, decode, encode};
use moka::sync::Cache;
use prost::Message;
use tile::Cut;
#[cfg(test)]
pub use wire::read;

use crate::{
    api,
    filter::Filter,
    mirror::{Picture, Thinning, View},
    seen::Seen,
};

/// Pages ask for the same tile at the same moment, so it is soon of no use.
const TILE_TIME: Duration = Duration::from_secs(2);
const TILES_BYTES_MAX: u64 = 64 << 20;
/// After so many seconds of the exercise, a crowded screen is counted again, and its sample taken again.
/// A sample costs twenty times as much.
const COUNT_S: u32 = 5;
const SAMPLE_S: u32 = 30;
/// It is taken again sooner if the count has crossed a power of this.
const SAMPLE_GROWTH: f64 = 1.25;
const COUNTS_MAX: u64 = 16_384;
const SAMPLE_TIME: Duration = Duration::from_secs(60);
const SAMPLES_BYTES_MAX: u64 = 32 << 20;
/// What an entry of a cache takes beside its value.
const ENTRY_BYTES: usize = 512;
/// A screen is widened by up to one part in so many on each side, so that screens which are nearly the
/// same have the same tiles, and a small move of the camera changes none.
const MARGIN_IN: i32 = 16;

/// The entities that a page wants to draw.
pub struct Screen {
    pub filter: Filter,
    pub limit: usize,
    /// It will go on showing one tick, so a count from an earlier one would never be put right.
    pub stands_still: bool,
    /// Stands for all of the filter but its area.
    query: Hash,
}

/// Tells a sample from every other, even one that was taken for the same screen and forgotten.
type SampleId = (Hash, u64);

/// What a page holds.
pub struct Known {
    query: Hash,
    area: Rect,
    sample: Option<SampleId>,
    ticks: BTreeMap<RegionId, Tick>,
}

impl Known {
    /// One that cannot be read is as good as none.
    pub fn parse(text: &str) -> Option<Self> {
        let (query, area, sample, ticks): (_, _, _, Vec<_>) =
            decode(&BASE64.decode(text).ok()?).ok()?;
        Some(Self { query, area, sample, ticks: ticks.into_iter().collect() })
    }

    /// Whether changes will do for half of the page's tiles or more. If it waited among whole views for the
    /// sake of one region that has just loaded, it would lose them all.
    pub fn leads_to(&self, picture: &Picture, screen: &Screen) -> bool {
        let is_held = |view: &View| self.tick_of(view.region()).is_some_and(|it| view.recalls(it));
        let views = || picture.views(&screen.filter);
        self.query == screen.query
            && 2 * views().filter(|it| is_held(it)).count() >= views().count()
    }

    pub fn tick_of(&self, region: RegionId) -> Option<Tick> {
        self.ticks.get(&region).copied()
    }

    pub fn text(&self) -> String {
        BASE64.encode(encode(&(self.query, self.area, self.sample, Vec::from_iter(&self.ticks))))
    }
}

pub struct Changes {
    pub known: Known,
    /// If it is a sample, how many passed the filter when they were last counted.
    pub passed: Option<usize>,
    /// As [`wire`] lays them out.
    pub parts: Vec<u8>,
}

/// A tile's region and query, and how it is cut at its tick. Then the same for what the page holds.
type TileId = (RegionId, Hash, CutId, Option<CutId>);
type CutId = (Tick, [i32; 4], Option<SampleId>);
type Sample = Option<(SampleId, Arc<Thinning>)>;

pub struct Screens {
    /// A page that was served by another run begins afresh, since that may have followed a fork.
    run: [u8; 32],
    tiles: Cache<TileId, Arc<[u8]>>,
    counts: Cache<Hash, usize>,
    samples: Cache<Hash, Sample>,
}

impl Screens {
    pub fn new() -> Self {
        let weight = |bytes: usize| (ENTRY_BYTES + bytes).try_into().unwrap_or(u32::MAX);
        let tiles = Cache::builder().max_capacity(TILES_BYTES_MAX).time_to_live(TILE_TIME);
        let samples = Cache::builder().max_capacity(SAMPLES_BYTES_MAX).time_to_idle(SAMPLE_TIME);
        let sample_bytes = |sample: &Sample| sample.as_ref().map_or(0, |(_, it)| it.bytes());
        // A cache that favoured what is often asked for would turn away the newest, which is all that matters.
        let lru = moka::policy::EvictionPolicy::lru;
        let (tiles, samples) = (tiles.eviction_policy(lru()), samples.eviction_policy(lru()));
        Self {
            run: rand::random(),
            tiles: tiles.weigher(move |_, tile: &Arc<[u8]>| weight(tile.len())).build(),
            counts: Cache::builder().max_capacity(COUNTS_MAX).eviction_policy(lru()).build(),
            samples: samples.weigher(move |_, sample| weight(sample_bytes(sample))).build(),
        }
    }

    /// `filter` was made from `given`.
    pub fn screen(&self, given: Option<api::Filter>, filter: Filter, limit: usize) -> Screen {
        let rest = api::Filter { area: None, ..given.unwrap_or_default() };
        Screen { filter, limit, stands_still: false, query: self.hash(&rest.encode_to_vec()) }
    }

    fn hash(&self, bytes: &[u8]) -> Hash {
        Hash(blake3::keyed_hash(&self.run, bytes).into())
    }

    pub fn changes(&self, picture: &Picture, screen: &Screen, known: Option<Known>) -> Changes {
        let Screen { filter, limit, query, .. } = screen;
        let (area, (passed, sample)) = (widened(filter.area), self.sample(picture, screen).unzip());
        let sample = sample.flatten();
        let known = known.filter(|it| it.query == *query).and_then(|known| {
            let recall = |id: SampleId| self.samples.get(&id.0)?.filter(|it| it.0 == id);
            let sample = if let Some(id) = known.sample { Some(recall(id)?) } else { None };
            Some((known, sample))
        });
        let mut parts = Vec::new();
        for view in picture.views(filter) {
            let held = known.as_ref().and_then(|(known, sample)| {
                Some((*known.ticks.get(&view.region())?, known.area, sample))
            });
            parts.extend(&*self.tile(view, screen, (area, &sample), held));
        }

        let is_kept = |it: &Seen| sample.as_ref().is_none_or(|(_, rule)| rule.keeps(&it.entity));
        let set_aside = picture.set_aside(filter).into_iter().take(limit.div_ceil(2));
        wire::write_loose(picture.travellers(filter).filter(is_kept).chain(set_aside), &mut parts);
        let ticks = picture.views(filter).map(|view| (view.region(), view.tick())).collect();
        let known = Known { query: *query, area, sample: sample.map(|(id, _)| id), ticks };
        Changes { known, passed, parts }
    }

    fn tile(
        &self,
        view: &View,
        screen: &Screen,
        (area, sample): (Rect, &Sample),
        held: Option<(Tick, Rect, &Sample)>,
    ) -> Arc<[u8]> {
        let cut = |(tick, area, sample): (Tick, Rect, &Sample)| {
            let (Rect { min, max }, (id, rule)) = (view.reckoning().bounds, sample.clone().unzip());
            let inside =
                |at: Point| Point { x: at.x.clamp(min.x, max.x), y: at.y.clamp(min.y, max.y) };
            let area @ Rect { min, max } = Rect { min: inside(area.min), max: inside(area.max) };
            ((tick, [min.x, min.y, max.x, max.y], id), Cut { tick, area, thinning: rule })
        };
        let ((id, now), (held_id, held)) =
            (cut((view.tick(), area, sample)), held.map(cut).unzip());
        self.tiles.get_with((view.region(), screen.query, id, held_id), || {
            wire::write(tile::changes(view, &screen.filter, &now, held.as_ref())).into()
        })
    }

    /// If too many pass the filter, how many do, and which of them to show.
    fn sample(&self, picture: &Picture, screen: &Screen) -> Option<(usize, Sample)> {
        let Screen { filter, limit, stands_still, query } = screen;
        if picture.views(filter).map(View::population).sum::<usize>() <= *limit {
            return None;
        }
        let tick_hz = picture.views(filter).next()?.reckoning().tick_hz;
        let loaded = Vec::from_iter(picture.views(filter).map(View::region));
        let screen = self.hash(&encode(&(query, filter.area, *limit as u64, &filter.regions)));
        // Screens take their turns at different ticks.
        let offset = u32::from(screen.0[0]) * SAMPLE_S * tick_hz / 256;
        let turn = |seconds: u32| (screen, picture.tick().plus(offset).0 / (seconds * tick_hz));
        let exactly_at =
            stands_still.then(|| Vec::from_iter(picture.views(filter).map(View::tick)));
        let counted = self.hash(&encode(&(&loaded, (turn(COUNT_S), exactly_at))));
        let passed = self.counts.get_with(counted, || picture.count(filter));
        let size = (passed as f64).log(SAMPLE_GROWTH) as u32;
        // A sample for each region that loads would take the cores that loading needs.
        let key = self.hash(&encode(&(turn(SAMPLE_S), size, loaded == filter.regions)));
        let take = || Some(((key, rand::random()), Thinning::of(picture, filter, *limit).into()));
        (passed > *limit).then(|| (passed, self.samples.get_with(key, take)))
    }
}

fn widened(Rect { min, max }: Rect) -> Rect {
    let step = 1 << ((max.x - min.x).max(max.y - min.y) / MARGIN_IN).max(1).ilog2();
    let (down, up) = (|at: i32| at & -step, |at: i32| at.saturating_add(step - 1) & -step);
    let up = |at: i32| up(at).max(at);
    Rect {
        min: Point { x: down(min.x), y: down(min.y) },
        max: Point { x: up(max.x), y: up(max.y) },
    }
}
