//! The shapes of a tick.

use std::{iter, sync::Arc, time::Duration};

use baton_protocol::Tick;
use baton_shapes::{Choice, Drawn, feature};
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};

use super::version;
use crate::{
    Gateway,
    api::{self, outgoing::agency_name},
    atlases::Kept,
    error::Result,
    mirror::Picture,
    shape_choice::choice,
    vantage::Vantage,
    work::heavy,
};

/// How long a feed's first round waits for the shapes.
const FIRST_LOAD: Duration = Duration::from_secs(2);
/// More than a point takes as JSON.
const POINT_BYTES: usize = 48;

impl Gateway {
    /// For a feed of entities, which must not wait long for a home of shapes that is in trouble.
    pub(crate) async fn kept_for_a_feed(&self, vantage: &Vantage) -> Kept {
        let homes = Choice::default().homes(self.world());
        let picture = self.glance_within(vantage, &homes, FIRST_LOAD).await;
        Kept::of(&picture.unwrap_or_else(|_| Picture::new(Tick(0), Tick(0), [])), &homes)
    }

    /// A list in parts, each made as the one before is read. There is at least one.
    pub(crate) async fn shapes(
        &self,
        request: api::GetShapesRequest,
    ) -> Result<BoxStream<'static, Result<api::Shapes>>> {
        let world = self.world().clone();
        let choice = choice(&world, &request.shapes.unwrap_or_default())?;
        let homes = choice.homes(&world);
        let (tick, kept) = match (request.tick, self.vantage(request.tick, None)) {
            (_, Ok(vantage)) => self.kept_now(&homes, &vantage).await?,
            (Some(tick), Err(_)) => {
                let at = self.moment(&homes, Some(Tick(tick))).await?;
                (Tick(tick), self.kept_at(&homes, at).await?)
            }
            (None, Err(error)) => return Err(error),
        };
        let shapes = self.atlases.of(&world, &kept).await.choose(&choice);
        let version = version::of(&world, tick, &kept);
        let known = version::known_to(&world, request.known, tick, &kept);
        let is_new = Arc::new(move |it: &Drawn| {
            known.get(it.agency.index()).is_none_or(|tick| it.tick >= *tick)
        });
        let is_sent = is_new.clone();
        let bytes = move |it: &Arc<Drawn>| {
            let points = if is_sent(it) { it.shape.geometry.points() } else { 0 };
            it.shape.properties_json().len() + POINT_BYTES * points
        };
        let held = shapes.iter().map(|it| size_of::<[f64; 2]>() * it.shape.geometry.points()).sum();
        let sent = shapes.iter().map(|it| api::ENTITY_BYTES + bytes(it)).sum();
        let mut shapes = shapes.into_iter();
        let first = api::take_part(&mut shapes, &bytes);
        let rest = iter::repeat_with(move || api::take_part(&mut shapes, &bytes));
        let parts = iter::once(first).chain(rest.take_while(|part| !part.is_empty()));
        let parts = stream::iter(parts).then(move |part| {
            let (world, stale, is_new) = (world.clone(), kept.stale.clone(), is_new.clone());
            heavy(move || {
                let as_feature =
                    |it: &Arc<Drawn>| feature(it, &agency_name(&world, it.agency), is_new(it));
                api::Shapes {
                    tick: tick.0,
                    stale,
                    version,
                    features: part.iter().map(as_feature).collect(),
                }
            })
        });
        self.answers.deal_out_parts(held, sent, parts.boxed())
    }
}
