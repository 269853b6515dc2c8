//! A watch of a recording. No region is ever late there, so it waits for them all at each tick. Only a neighbour
//! that is not recorded can be stale.

use std::{mem, sync::Arc};

use baton_protocol::{RegionId, Tick};
use futures_util::future::try_join_all;
use tokio::time::sleep;

use super::{
    Watch,
    run::{End, STRIDE_TICKS},
    table::Table,
    updates::Updates,
};
use crate::{
    error::Result,
    mirror::{Feed, Picture},
    replay::Playhead,
    work::heavy,
};

pub struct Playback {
    watch: Watch,
    playhead: Playhead,
    updates: Updates,
    /// While these are held, the mirror does not drop them to make room for other readers.
    feeds: Vec<Arc<Feed>>,
    /// That of the last picture.
    tick: Tick,
}

impl Playback {
    pub fn new(watch: Watch, playhead: Playhead, updates: Updates) -> Self {
        Self { tick: playhead.first(), watch, playhead, updates, feeds: Vec::new() }
    }

    /// After the tick `last` it fails, and says why there is no next.
    pub async fn play(mut self, is_resumed: bool, last: Tick) -> Result<()> {
        let mut table = Table::new(self.playhead.replay.world(), self.watch.filter.clone());
        let (first, mut next, mut share) = (self.tick, self.tick, self.watch.share());
        loop {
            let picture = self.picture(next.min(self.tick.plus(STRIDE_TICKS))).await?;
            let stale = picture.stale(&self.watch.filter);
            let noted;
            (noted, table, share) = heavy(move || {
                let noted = table.note_within(&picture, &mut share);
                (
                    noted.map(|()| (picture.tick() == next).then(|| table.news(&picture))),
                    table,
                    share,
                )
            })
            .await;
            let Some(news) = noted? else { continue };
            news.charge(&mut share, table.bytes())?;
            self.watch.room.take();
            let is_known = is_resumed && next == first && stale.is_empty();
            if !is_known && let Err(end) = self.updates.tell(news, &stale, next == first).await {
                return if let End::Refused(why) = end { Err(why) } else { Ok(()) };
            } else if next == last {
                return Err(self.playhead.replay.stops_at(last).into());
            }
            if next == first {
                share.settle_at(table.bytes());
            } else {
                share.settle();
            }
            next = next.plus(self.watch.every_ticks).min(last);
        }
    }

    /// Waits until the tick is due. Each view also has the changes since the last picture.
    async fn picture(&mut self, tick: Tick) -> Result<Picture> {
        sleep(self.playhead.time().until(&self.playhead.schedule, tick)).await;
        let (mirror, since) = (&self.watch.all.mirror, mem::replace(&mut self.tick, tick));
        let read = async |region: RegionId| {
            let (feed, _earlier) = mirror.load(region, since).await?;
            feed.ask_for(tick, tick);
            feed.reach(tick).await;
            let view = feed.view(tick).filter(|view| view.tick() == tick);
            let view =
                view.ok_or_else(|| feed.failure().unwrap_or(baton_client::Error::Stopped))?;
            Result::<_>::Ok((feed, view))
        };
        let read = try_join_all(self.watch.filter.regions.iter().copied().map(read)).await?;
        let (feeds, views): (_, Vec<_>) = read.into_iter().unzip();
        self.feeds = feeds;
        let picture = Picture::new(tick, tick, views);
        let judges = self.playhead.replay.judges(&picture, &self.watch.filter);
        Ok(picture.and(Picture::of_past(mirror, &judges, tick, self.watch.all.timeout).await?))
    }
}
