//! One exact look at what a [wide watch](super::wide) would show.

use std::{collections::BTreeSet, time::Duration};

use baton_client::{Error, RegionLists};
use baton_protocol::Tick;

use super::{REGIONS_MAX, copies::Copies, wide_table::WideTable};
use crate::{
    error::Result,
    filter::Filter,
    mirror::{Mirror, Picture},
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
/// whole: none has lists yet, too many are crowded, or two entities share an id.
pub async fn take(
    mirror: &Mirror,
    wanted: &Filter,
    tick: Tick,
    timeout: Duration,
) -> Result<Option<Vec<Seen>>> {
    let (world, mut filter) = (mirror.world().clone(), wanted.clone());
    // The neighbours say which releases they have accepted.
    let neighbours = wanted.regions.iter().flat_map(|it| world.neighbours(*it));
    filter.regions =
        Vec::from_iter(BTreeSet::from_iter(neighbours.chain(&wanted.regions).copied()));
    let none = RegionLists::none_of(filter.classes());
    let mut lists = mirror.source().lists(&filter.regions, tick, none, LISTS_PATIENCE).await;
    let has_none = lists.regions.is_empty();
    lists.regions.retain(|_, it| it.tick == tick);
    let late = filter.regions.iter().copied().filter(|it| !lists.regions.contains_key(it));
    let late = Vec::from_iter(late);
    lists.regions.retain(|_, it| !it.lists.is_crowded_for(&lists.classes));
    let mut whole = filter.regions.clone();
    whole.retain(|it| !lists.regions.contains_key(it));
    if late.len() > REGIONS_MAX && !has_none {
        return Err(Error::TimedOut(late).into());
    } else if whole.len() > REGIONS_MAX {
        return Ok(None);
    }
    let picture = Picture::of_past(mirror, &whole, tick, timeout).await?;
    let mut copies = Copies::judged(lists, picture, filter.clone()).await;
    if !copies.judges.is_empty() {
        whole.extend(&copies.judges);
        copies.picture = Picture::of_past(mirror, &whole, tick, timeout).await?;
    }
    let mut news = heavy(move || WideTable::new(world, filter).news(&copies)).await;
    news.put.retain(|it| wanted.reads(it.region));
    news.put.sort_unstable_by_key(|it| (it.region, it.entity.id));
    Ok(news.set_aside.is_empty().then_some(news.put))
}
