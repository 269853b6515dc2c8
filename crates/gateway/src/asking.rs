//! Finding the shapes that a question names, and then the regions under them, all at one tick.

use std::{
    collections::BTreeSet,
    mem,
    time::{Duration, Instant},
};

use baton_client::Client;
use baton_protocol::{RegionId, Tick};

use crate::{
    Gateway,
    atlases::Kept,
    error::Result,
    filter::Filter,
    mirror::{At, Picture, preload},
    question::{Glance, Question},
    seen::Seen,
    vantage::Vantage,
    watch::wide_snapshot,
};

/// After a load that takes longer, the first regions may have forgotten the tick, so it is asked for again.
const LONG_LOAD: Duration = Duration::from_secs(1);

pub enum Passing {
    /// Whatever in the picture passes the filter.
    Among(Picture, Box<Filter>),
    /// In order of region and id. No two have one id.
    Exactly(Tick, Vec<Seen>),
}

impl Gateway {
    /// What passes a question at one tick: that one, or else now.
    pub(crate) async fn answer(&self, question: &Question, tick: Option<Tick>) -> Result<Passing> {
        let is_by_name = !question.filter.names().is_empty() && !question.names_shapes();
        if let (Ok(client), None, true) = (self.client(), tick, is_by_name) {
            return self.answer_by_name(client, &question.filter).await;
        }
        let is_listed =
            !question.names_shapes() && wide_snapshot::suits(&self.mirror, &question.filter);
        if let (Ok(client), None, true) = (self.client(), tick, is_listed) {
            let _turn = self.lookups.take(1, self.timeout).await?;
            let now = client.confirm_tick(&question.filter.regions, self.timeout).await?;
            if let Some(all) =
                wide_snapshot::take(&self.mirror, &question.filter, now, self.timeout).await?
            {
                client.note_answer(now);
                return Ok(Passing::Exactly(now, all));
            }
        }
        let (picture, filter) = self.answer_without(&Kept::default(), question, tick).await?;
        Ok(Passing::Among(picture, filter.into()))
    }

    /// It reads only the regions whose indexes do not say enough.
    async fn answer_by_name(&self, client: &Client, wanted: &Filter) -> Result<Passing> {
        let (mut filter, mut has_waited) = (wanted.clone(), false);
        loop {
            let turn = self.lookups.take(1, self.timeout).await?;
            let now = client.confirm_tick(&wanted.regions, self.timeout).await?;
            let narrowed = client.narrow(&wanted.regions, wanted.names(), now).await?;
            drop(turn);
            if let Some(bearers) = narrowed.bearers {
                let passing = bearers.into_iter().map(Seen::from).filter(|it| filter.passes(it));
                client.note_answer(now);
                return Ok(Passing::Exactly(now, passing.collect()));
            }
            filter.regions = narrowed.regions;
            let began = Instant::now();
            preload(&self.mirror, &filter.regions, now, self.timeout).await?;
            if began.elapsed() < LONG_LOAD || mem::replace(&mut has_waited, true) {
                let picture = self.picture_at(&filter, At::Now(now)).await?;
                return Ok(Passing::Among(picture, filter.into()));
            }
        }
    }

    /// A question's regions and its shapes, all at one tick. It does not wait for the `late` homes,
    /// and takes their shapes as they are given.
    pub(crate) async fn answer_without(
        &self,
        late: &Kept,
        question: &Question,
        tick: Option<Tick>,
    ) -> Result<(Picture, Filter)> {
        let mut homes = question.homes(self.world());
        homes.retain(|home| !late.is_stale(*home));
        let mut regions = match question.names_shapes() {
            true => homes.clone(),
            false => question.filter.regions.clone(),
        };
        if regions.is_empty() {
            regions = self.filter_of(question, late).await?.regions;
        }
        loop {
            let (at, mut kept) = (self.moment(&regions, tick).await?, late.clone());
            if !homes.is_empty() {
                kept.shapes.extend(self.kept_at(&homes, at).await?.shapes);
            }
            let filter = self.filter_of(question, &kept).await?;
            if !widen(&mut regions, &filter) {
                return Ok((self.picture_at(&filter, at).await?, filter));
            }
        }
    }

    /// The same now, as far as the regions keep up, once they have had time to load.
    pub(crate) async fn answer_at_a_glance(
        &self,
        question: &Question,
        vantage: &Vantage,
    ) -> Result<Glance> {
        let homes = question.homes(self.world());
        let mut regions =
            if question.names_shapes() { homes.clone() } else { question.filter.regions.clone() };
        loop {
            let picture = self.glance(vantage, &regions).await?;
            let filter = self.filter_of(question, &Kept::of(&picture, &homes)).await?;
            if !widen(&mut regions, &filter) {
                let picture = self.judged(vantage, picture, &filter).await?;
                return Ok(Glance { stale: picture.stale_with(&filter, &homes), picture, filter });
            }
        }
    }

    /// What the question means if these are the shapes.
    pub(crate) async fn filter_of(&self, question: &Question, kept: &Kept) -> Result<Filter> {
        if !question.names_shapes() {
            return Ok(question.filter.clone());
        }
        let atlas = self.atlases.of(self.world(), kept).await;
        question.filter_by(self.world(), &atlas, &kept.missing())
    }

    pub(crate) async fn kept_at(&self, homes: &[RegionId], at: At) -> Result<Kept> {
        let picture = self.picture_at(&Filter::of_no_entity(self.world(), homes), at).await?;
        Ok(Kept::of(&picture, homes))
    }

    /// The reader's present tick, and what the homes keep then, as far as they keep up.
    pub(crate) async fn kept_now(
        &self,
        homes: &[RegionId],
        vantage: &Vantage,
    ) -> Result<(Tick, Kept)> {
        let picture = self.glance(vantage, homes).await?;
        Ok((picture.tick(), Kept::of(&picture, homes)))
    }
}

/// Adds the filter's regions, and returns whether any was new. Those have had no say yet in what is now.
fn widen(regions: &mut Vec<RegionId>, filter: &Filter) -> bool {
    let all = BTreeSet::from_iter(regions.iter().chain(&filter.regions).copied());
    let has_grown = all.len() > regions.len();
    *regions = Vec::from_iter(all);
    has_grown
}
