//! Entities and regions as RFC 7946 features, with flat properties, which is what a GIS can style by.

use std::mem;

use axum::{
    Json,
    extract::State,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use baton_protocol::{AgencyId, EditionId, Rect, ServerId, Tick, World};
use baton_setup::{ExerciseTime, Projection, wall_time};
use futures_util::TryStreamExt;
use serde::Serialize;
use serde_json::{Value, json};

use super::response::{joined, listed, streamed, to_json};
use crate::{
    Gateway,
    api::{self, outgoing},
    error::{Error, Result},
    gateway::{Origin, Present, Shared},
    params::Params,
    question::Question,
    work::heavy,
};

pub const GEOJSON: &str = "application/geo+json";
const FEATURES_MAX: u32 = 500_000;

#[derive(Serialize)]
#[serde(tag = "type")]
struct Feature<P> {
    /// One that is set aside has none, since another feature has its id.
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<u64>,
    geometry: Value,
    properties: P,
}

#[derive(Serialize)]
struct Properties {
    #[serde(flatten)]
    entity: api::Entity,
    /// It is null rather than absent, so that a GIS always finds the field.
    name: Option<String>,
    /// When its tick was due, unless the world is not started.
    time: Option<String>,
    exercise_s: f64,
    stale: bool,
}

pub async fn entities(State(gateway): Shared, mut params: Params) -> Result<Response> {
    let question = Question::new(gateway.world(), params.filter()?)?;
    let limit = params.count("limit", FEATURES_MAX)?.unwrap_or(FEATURES_MAX + 1);
    let vantage = gateway.vantage(params.at(gateway.world())?, None)?;
    params.finish()?;
    let (mut present, turn) = gateway.present(&vantage, &question, limit as usize).await?;
    if present.entities.len() > FEATURES_MAX as usize {
        let problem = format!("that is over {FEATURES_MAX} entities: give a filter or a limit");
        return Err(Error::invalid(problem));
    }
    let (tick, stale) = (present.tick, to_json(&present.stale));
    let left_out = present.passed.saturating_sub(limit as usize);
    let head = format!(
        r#"{{"type":"FeatureCollection","name":"entities","tick":{tick},"stale":{stale},"left_out":{left_out},"features":["#
    );
    let due = vantage.due_times();
    let listing = mem::take(&mut present.entities).into();
    let parts = turn.in_small_parts().stream(listing, move |part| {
        let entities = outgoing::entities(gateway.world(), tick, part).entities;
        joined(entities.into_iter().map(|entity| point(gateway.world(), &due, entity, &present)))
    });
    Ok(streamed(GEOJSON, listed(parts.map_ok(move |part| (head.clone(), part)))))
}

fn point(
    world: &World,
    due: impl Fn(Tick) -> Option<i64>,
    mut entity: api::Entity,
    present: &Present,
) -> Feature<Properties> {
    let tick = Tick(entity.tick);
    let (name, time) = (entity.name.take(), due(tick).map(wall_time));
    let exercise_s = ExerciseTime::of(world, tick).seconds();
    Feature {
        id: Some(entity.id).filter(|_| entity.state() != api::State::SetAside),
        geometry: json!({"type": "Point", "coordinates": [entity.lon, entity.lat]}),
        properties: Properties { stale: present.is_stale(&entity), entity, name, time, exercise_s },
    }
}

pub async fn regions(State(gateway): Shared, mut params: Params) -> Result<Response> {
    let at = params.at(gateway.world())?;
    params.finish()?;
    let (world, status) = (gateway.world(), gateway.status(at).await?);
    let members = members(&gateway, Tick(status.tick_due)).await;
    let regions = world.region_ids().zip(&status.regions).zip(members);
    let features = regions.map(|((region, status), (group, steward))| {
        let name = |server: api::Server| format!("{} ({})", server.server, server.agency);
        let group = outgoing::servers(world, &group).into_iter().map(name);
        let held = status.held_borders.iter();
        Feature {
            id: Some(status.region.into()),
            geometry: outline(&Projection::new(world.origin()), world.region(region).bounds),
            properties: json!({
                "region": status.region,
                "steward": world.edition().agency(steward).name,
                "group": Vec::from_iter(group).join(", "),
                "health": status.health(),
                "tick": status.tick,
                "lag_ms": status.lag_ms,
                "leader": status.leader.clone().map(name),
                "entities": status.entities,
                "closed": status.tick.map(|_| Vec::from_iter(status.closed())),
                "held_borders": Vec::from_iter(held.map(|border| border.to)),
            }),
        }
    });
    let features = Vec::from_iter(features);
    let body = json!({"type": "FeatureCollection", "name": "regions", "features": features});
    Ok(([(CONTENT_TYPE, GEOJSON)], Json(body)).into_response())
}

/// Each region's group and steward. A replay has those of this tick, if it has the region then.
async fn members(gateway: &Gateway, tick: Tick) -> Vec<(Vec<ServerId>, AgencyId)> {
    let (world, origin) = (gateway.world().clone(), gateway.origin.clone());
    heavy(move || {
        let is_amended = world.edition().id() != EditionId::FIRST;
        let of = |region| {
            let then = match &origin {
                Origin::Replay(replay) if is_amended => replay.editions_at(region, tick).ok(),
                _ => None,
            };
            let [seats, terms] = then.unwrap_or([world.edition(); 2]);
            (seats.group(region).to_vec(), terms.steward(region))
        };
        world.region_ids().map(of).collect()
    })
    .await
}

/// A rectangle, with closed and anticlockwise rings. One that lies across the date line is cut there, as
/// RFC 7946 asks, or a GIS would draw it round the other side of the globe.
fn outline(projection: &Projection, Rect { min, max }: Rect) -> Value {
    let [[west, south], [east, north]] = [min, max].map(|corner| projection.lon_lat(corner));
    let polygon = |(west, east): (f64, f64)| {
        [[[west, south], [east, south], [east, north], [west, north], [west, south]]]
    };
    let spans = if west < east { vec![(west, east)] } else { vec![(west, 180.0), (-180.0, east)] };
    match &Vec::from_iter(spans.into_iter().filter(|(west, east)| west < east).map(polygon))[..] {
        [whole] => json!({"type": "Polygon", "coordinates": whole}),
        parts => json!({"type": "MultiPolygon", "coordinates": parts}),
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Point;

    use super::*;

    #[test]
    fn a_region_across_the_date_line_is_cut_there() {
        let kilometre =
            Rect { min: Point { x: 0, y: 0 }, max: Point { x: 1_000_000, y: 1_000_000 } };
        let from = |west| outline(&Projection::new([west, 0.0]), kilometre);
        assert_eq!([179.0, 180.0].map(|west| from(west)["type"].clone()), ["Polygon"; 2]);
        let cut = from(179.995);
        let longitude = |part: usize, corner: usize| {
            (cut["coordinates"][part][0][corner][0].as_f64().unwrap() * 1e3).round() / 1e3
        };
        assert_eq!(cut["type"], "MultiPolygon");
        assert_eq!([longitude(0, 0), longitude(0, 1)], [179.995, 180.0]);
        assert_eq!([longitude(1, 0), longitude(1, 1)], [-180.0, -179.996]);
    }
}
