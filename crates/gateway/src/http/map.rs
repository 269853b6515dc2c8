//! What the live map needs: its backdrop, the entities in view, and density when it is zoomed out.

use std::time::Duration;

use axum::{
    Json,
    body::Bytes,
    extract::State,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
    routing::{MethodRouter, get},
};
use baton_client::Client;
use baton_protocol::{Phase, RegionId, Tick, Velocity};
use futures_util::future::join_all;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    Gateway,
    api::{
        self,
        columns::{column, single},
    },
    density::{Density, Survey},
    error::{Error, Result},
    filter::Filter,
    gateway::{Origin, Shared},
    mirror::{PATIENCE, Picture, nearly},
    params::Params,
    question::Question,
    seen::Seen,
    vantage::Vantage,
    work::blocking,
};

const VIEW_REGIONS_MAX: usize = 64;
const VIEW_LIMIT_DEFAULT: u32 = 50_000;
const VIEW_LIMIT_MAX: u32 = 500_000;
const CELLS_DEFAULT: u32 = 128;
const CELLS_MAX: u32 = 512;
/// How long a view waits for the servers to say what is now. It shows what is late as stale.
const VIEW_PATIENCE: Duration = Duration::from_secs(1);
/// The bit that is added to an entity's state when its region is stale.
const STALE: u8 = 128;

/// Serves the map's backdrop, or an empty collection if none was given.
pub fn backdrop<S: Clone + Send + Sync + 'static>(given: Option<Value>) -> MethodRouter<S> {
    let features = given.unwrap_or_else(|| json!({"type": "FeatureCollection", "features": []}));
    let bytes = Bytes::from(features.to_string());
    get(async move || ([(CONTENT_TYPE, "application/geo+json")], bytes))
}

pub async fn view(State(gateway): Shared, mut params: Params) -> Result<Response> {
    let question = Question::new(gateway.world(), params.filter()?)?;
    let limit = params.count("limit", VIEW_LIMIT_MAX)?.unwrap_or(VIEW_LIMIT_DEFAULT) as usize;
    let vantage = gateway.vantage(params.at(gateway.world())?, None)?;
    let by_commander = params.one("by_commander")?.unwrap_or(false);
    params.finish()?;
    let filter = match question.names_shapes() {
        true => {
            let (_, kept) = gateway.kept_now(&question.homes(gateway.world()), &vantage).await?;
            kept.require_current()?;
            gateway.filter_of(&question, &kept).await?
        }
        false => question.filter,
    };
    filter.spans_at_most(VIEW_REGIONS_MAX)?;
    let regions = &filter.regions;
    let (picture, unheard) = match &vantage {
        Vantage::Now(client) => match client.confirm_present(regions, VIEW_PATIENCE).await {
            Ok(now) => {
                let at = (now.tick, &*client.schedule());
                (gateway.latest(regions, at, Duration::ZERO).await, now.unheard)
            }
            Err(_) => (as_it_stands(&gateway, client, &filter).await, regions.clone()),
        },
        Vantage::Replayed(playhead) => (gateway.replayed(playhead, regions).await?, Vec::new()),
    };
    let turn = gateway.drawings.take(1, gateway.timeout).await?;
    let bytes = blocking(move || {
        let _turn = turn;
        packed(&vantage, (&picture, &unheard), &filter, (limit, by_commander))
    });
    Ok(([(CONTENT_TYPE, "application/octet-stream")], bytes.await).into_response())
}

/// Those of the filter's regions that the mirror has anyway. It asks no server, and keeps no region loaded.
async fn as_it_stands(gateway: &Gateway, client: &Client, filter: &Filter) -> Picture {
    let mut feeds = gateway.mirror.followed();
    feeds.retain(|feed| filter.reads(feed.region()));
    let (time, schedule) = (client.time(), client.schedule());
    let newest = feeds.iter().filter_map(|feed| feed.tick()).max();
    let tick = if time.is_confirmed() { Some(time.tick) } else { newest };
    let tick = tick.unwrap_or(gateway.world().first_tick());
    let near = feeds.iter().filter(|feed| feed.tick() >= Some(nearly(&schedule, tick)));
    _ = timeout(PATIENCE, join_all(near.map(|feed| feed.reach(tick)))).await;
    Picture::new(tick, tick, feeds.iter().filter_map(|feed| feed.view(tick)))
}

/// Encodes the entities in view as binary columns. The widest come first, so that each is aligned.
fn packed(
    vantage: &Vantage,
    (picture, unheard): (&Picture, &[RegionId]),
    filter: &Filter,
    (limit, by_commander): (usize, bool),
) -> Vec<u8> {
    let (mut rows, total) = picture.all(filter, limit);
    let (tick, is_replayed) = (picture.tick(), matches!(vantage, Vantage::Replayed(_)));
    let (time, schedule) = (vantage.time(), vantage.schedule());
    // The picture's own tick may be the last before a pause.
    let pause = schedule.next_pause(tick.minus(1)).or(schedule.last_tick());
    let (as_of_us, speed, ticks_left) = match time.phase {
        Phase::Running { speed } => {
            let ticks_left = pause.unwrap_or(Tick::NEVER).since(tick);
            (schedule.due_us(tick).min(time.unix_us), speed.as_f64(), ticks_left)
        }
        _ if is_replayed => (vantage.due_times()(tick).unwrap_or_default(), 0.0, 0),
        _ => (time.unix_us, 0.0, 0),
    };
    let left_s = ticks_left as f32 / vantage.world().tick_hz() as f32;
    let stale = picture.stale(&filter.regions, unheard);
    let is_named = |region: RegionId| stale.iter().any(|it| it.region == u32::from(region.0));
    let is_stale = |row: &Seen| row.tick < tick || is_named(row.region);
    rows.iter_mut().filter(|row| is_stale(row)).for_each(|row| row.velocity = Velocity::default());
    let (stale, loading): (Vec<_>, Vec<_>) =
        stale.iter().cloned().partition(|region| region.tick.is_some() || is_replayed);
    let agency = |row: &Seen| if by_commander { row.entity.keeper() } else { row.entity.agency };
    let counts = |counts: &[usize]| column(counts, |count| (*count as u32).to_le_bytes());
    let regions = |list: &[api::Stale]| column(list, |it| (it.region as u16).to_le_bytes());
    [
        b"BTV2".to_vec(),
        counts(&[tick.0 as usize, rows.len(), total]),
        (as_of_us as f64 / 1e3).to_le_bytes().to_vec(),
        counts(&[stale.len(), loading.len()]),
        column(&[speed as f32, left_s], |number| number.to_le_bytes()),
        column(&rows, |row| (row.entity.id.0 as f64).to_le_bytes()),
        column(&rows, |row| single(row.position.x)),
        column(&rows, |row| single(row.position.y)),
        column(&rows, |row| single(row.velocity.x)),
        column(&rows, |row| single(row.velocity.y)),
        column(&rows, |row| agency(row).0.to_le_bytes()),
        column(&rows, |row| row.region.0.to_le_bytes()),
        regions(&stale),
        regions(&loading),
        column(&rows, |row| [api::Kind::from(row.entity.kind) as u8]),
        column(&rows, |row| [row.state().0 as u8 + if is_stale(row) { STALE } else { 0 }]),
    ]
    .concat()
}

pub async fn density(State(gateway): Shared, mut params: Params) -> Result<Json<Density>> {
    let given = params.filter()?;
    if given.as_ref().is_some_and(|filter| !filter.agencies.is_empty()) {
        return Err(Error::invalid("agency: density is of all agencies together: leave it out"));
    }
    let filter = Filter::new(gateway.world(), given)?;
    if filter.tests_labels() {
        return Err(Error::invalid("density takes no name, search, type, tag or min_priority"));
    }
    let columns = params.count("columns", CELLS_MAX)?.unwrap_or(CELLS_DEFAULT);
    let rows = params.count("rows", CELLS_MAX)?.unwrap_or(CELLS_DEFAULT);
    let tick = gateway.vantage(params.at(gateway.world())?, None)?.time().tick;
    params.finish()?;
    let Survey { picture, mut counts } = match &gateway.origin {
        Origin::Live(live) => {
            let picture = as_it_stands(&gateway, &live.client, &filter).await;
            let others = filter.regions.iter().filter(|it| picture.view(**it).is_none());
            Survey { counts: live.census.want(&live.client, others.copied()), picture }
        }
        Origin::Replay(replay) => {
            replay.survey(&gateway.mirror, (&filter.regions, tick), gateway.timeout).await?
        }
    };
    let turn = gateway.drawings.take(1, gateway.timeout).await?;
    let density = blocking(move || {
        let _turn = turn;
        let mut density = Density::new(gateway.world(), &filter, columns, rows);
        for region in density.add_live(&picture, &filter) {
            density.add_counted(gateway.world(), region, counts.remove(&region));
        }
        density
    });
    Ok(Json(density.await))
}
