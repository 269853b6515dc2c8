//! One exact look at what a [wide watch](super::wide) would show.

use std::time::Duration;

use baton_client::{Error, RegionLists};
use baton_protocol::{RegionId, Tick};

use super::REGIONS_MAX;
use crate::{
    error::Result,
    filter::Filter,
    mirror::{At, Mirror, Picture},
    seen::Seen,
    work::heavy,
};

/// A region that is later than this with its lists is read whole.
const LISTS_PATIENCE: Duration = Duration::from_secs(3);

/// Whether the regions are too many to load for what passes the filter, and their lists have all of that.
pub fn suits(mirror: &Mirror, filter: &Filter) -> bool {
    filter.regions.len() > REGIONS_MAX
        && filter.passes_only_notable()
        && mirror.world().edition().plays_format11()
}

/// What passes the filter at a tick that has just come, in order of region and id. `None` if the regions must be read
/// whole: too many are crowded or gave no lists in time, or two entities share an id.
pub async fn take(
    mirror: &Mirror,
    filter: &Filter,
    tick: Tick,
    timeout: Duration,
) -> Result<Option<Vec<Seen>>> {
    let source = mirror.source();
    let ask = async |regions: &[RegionId], known| {
        let mut lists = source.lists(regions, tick, known, LISTS_PATIENCE).await;
        let behind = lists.regions.extract_if(.., |_, it| it.tick < tick).map(|(region, _)| region);
        let behind = Vec::from_iter(behind);
        (lists, behind)
    };
    let (mut lists, behind) = ask(&filter.regions, RegionLists::none_of(filter.classes())).await;
    // To load the whole world would not bring those any further.
    if behind.len() > REGIONS_MAX {
        return Err(Error::TimedOut(behind).into());
    }
    let mut picture = Picture::new(tick, tick, []).listing(mirror, lists.clone()).await;
    let whole =
        Vec::from_iter(filter.regions.iter().copied().filter(|it| !picture.is_current(*it)));
    if whole.len() > REGIONS_MAX {
        return Ok(None);
    }
    picture = picture.and(Picture::of_past(mirror, &whole, tick, timeout).await?);
    // A neighbour's lists mostly say who owns what is crossing into it, and cost less than its entities.
    let mut neighbours = picture.judges_wanted(filter);
    neighbours.retain(|it| !filter.reads(*it));
    if !neighbours.is_empty() {
        (lists, _) = ask(&neighbours, lists).await;
        picture = picture.listing(mirror, lists).await;
    }
    let (picture, filter) =
        (picture.decided(mirror, filter, At::Past(tick), timeout).await?, filter.clone());
    let mut all = heavy(move || picture.notable(&filter)).await;
    let is_forged = all.iter().any(|it| it.is_set_aside)
        || all.windows(2).any(|pair| pair[0].entity.id == pair[1].entity.id);
    all.sort_by_key(|it| it.region);
    Ok((!is_forged).then_some(all))
}
