//! From what a user wrote to what a region understands. Each error names the field to change.

use std::sync::Arc;

use baton_protocol::*;
use baton_setup::{Projection, metres, millimetres};

use crate::{
    api::{self, command, labels, plan::Way},
    error::{Error, Result},
};

/// How far a place's degrees may be from its metres, if it has both. Six decimal places are enough.
const PLACE_SLACK_M: f64 = 0.1;

pub fn order(world: &World, command: api::Command) -> Result<Order> {
    use command::Order as Api;
    let on = |id: Option<u64>, action| Ok(Order::Entity(entity("id", id)?, action));
    let orders = "spawn, drive, steer, set, label, retire, board, alight, invite, set_down, \
                  offer, accept, recall or close";
    let (name, order) = match command.order {
        None => return Err(Error::invalid(format!("a command is one of {orders}"))),
        Some(Api::Spawn(it)) => ("spawn", spawn(world, it)),
        Some(Api::Close(it)) => ("close", close(world, &it)),
        Some(Api::Drive(it)) => ("drive", drive(world, &it).and_then(|action| on(it.id, action))),
        Some(Api::Steer(it)) => {
            ("steer", heading(it.heading_deg).and_then(|to| on(it.id, Action::Steer(to))))
        }
        Some(Api::Set(it)) => {
            let new = required("attributes", it.attributes).and_then(|bytes| attributes(&bytes));
            ("set", new.and_then(|new| on(it.id, Action::Set(new))))
        }
        Some(Api::Label(it)) => {
            ("label", labels::change(&it).and_then(|new| on(it.id, Action::Label(new.into()))))
        }
        Some(Api::Retire(it)) => {
            ("retire", retire(world, &it).and_then(|action| on(it.id, action)))
        }
        Some(Api::Board(it)) => {
            let vehicle = entity("vehicle", it.vehicle);
            ("board", vehicle.and_then(|vehicle| on(it.id, Action::Board { vehicle })))
        }
        Some(Api::Alight(it)) => ("alight", on(it.id, Action::Alight)),
        Some(Api::SetDown(it)) => ("set_down", on(it.id, Action::SetDown)),
        Some(Api::Offer(it)) => {
            ("offer", agency_named(world, &it.agency).and_then(|to| on(it.id, Action::Offer(to))))
        }
        Some(Api::Accept(it)) => ("accept", on(it.id, Action::Accept)),
        Some(Api::Recall(it)) => ("recall", on(it.id, Action::Recall)),
        Some(Api::Invite(it)) => {
            ("invite", invite(world, &it.agency).and_then(|action| on(it.id, action)))
        }
    };
    order.map_err(|error| error.under(name))
}

fn retire(world: &World, retire: &api::Retire) -> Result<Action> {
    match (retire.region, retire.tick.map(Tick), retire.hops) {
        (None, None, None) => Ok(Action::Retire),
        (Some(number), Some(tick), Some(hops)) => {
            Ok(Action::RetireSeen { region: region(world, "region", number)?, tick, hops })
        }
        _ => Err(Error::invalid("region: give all of region, tick and hops, or none")),
    }
}

fn invite(world: &World, name: &str) -> Result<Action> {
    Ok(Action::Invite((!name.is_empty()).then(|| agency_named(world, name)).transpose()?))
}

fn agency_named(world: &World, name: &str) -> Result<AgencyId> {
    let unknown = || Error::invalid(format!("agency: there is no agency named {name:?}"));
    world.edition().agency_named(name).ok_or_else(unknown)
}

fn spawn(world: &World, spawn: api::Spawn) -> Result<Order> {
    let plan = match &spawn.plan {
        Some(given) => plan(world, given).map_err(|error| error.under("plan"))?,
        None => Plan::Stop,
    };
    Ok(Order::Spawn(Box::new(Spawn {
        kind: kind("kind", spawn.kind)?,
        at: point(world, "at", spawn.at.as_ref())?,
        speed: speed(spawn.speed_mps, &plan)?,
        plan,
        attributes: attributes(&spawn.attributes)?,
        label: labels::label(&spawn.name, &spawn.r#type, spawn.priority, &spawn.tags)?,
    })))
}

fn close(world: &World, close: &api::Close) -> Result<Order> {
    let region = region(world, "region", required("region", close.region)?)?;
    let kinds = close.kinds.iter().map(|number| kind("kinds", *number));
    Ok(Order::Close { region, kinds: kinds.collect::<Result<_>>()? })
}

fn drive(world: &World, drive: &api::Drive) -> Result<Action> {
    let given = required("plan", drive.plan.as_ref().filter(|it| it.way.is_some()))?;
    let plan = plan(world, given).map_err(|error| error.under("plan"))?;
    Ok(Action::Drive { speed: speed(drive.speed_mps, &plan)?, plan })
}

fn plan(world: &World, plan: &api::Plan) -> Result<Plan> {
    Ok(match &plan.way {
        None | Some(Way::Stop(_)) => Plan::Stop,
        Some(Way::Goto(place)) => Plan::Goto(point(world, "goto", Some(place))?),
        Some(Way::Route(api::Route { waypoints })) => {
            within("route.waypoints", waypoints.len() as f64, 1.0, WAYPOINTS_MAX as f64, "places")?;
            let waypoint = |(n, place)| point(world, &format!("route.waypoints[{n}]"), Some(place));
            let points = waypoints.iter().enumerate().map(waypoint);
            Plan::Route(Arc::new(points.collect::<Result<_>>()?))
        }
        Some(Way::Coast(coast)) => {
            Plan::Coast(heading(coast.heading_deg).map_err(|error| error.under("coast"))?)
        }
        Some(Way::Wander(wander)) => {
            let hz = f64::from(world.tick_hz());
            let seconds = within("wander.turn_s", wander.turn_s, 1.0 / hz, 1e6, "seconds")?;
            Plan::Wander { turn_ticks: (seconds * hz).round() as u32 }
        }
        Some(Way::Patrol(api::Patrol { a, b })) => Plan::Patrol(
            point(world, "patrol.a", a.as_ref())?,
            point(world, "patrol.b", b.as_ref())?,
        ),
        Some(Way::Orbit(orbit)) => {
            let most = metres(WORLD_SIDE_MM_MAX);
            let radius = within("orbit.radius_m", orbit.radius_m, 0.001, most, "metres")?;
            let centre = point(world, "orbit.centre", orbit.centre.as_ref())?;
            Plan::Orbit { centre, radius: (radius * 1e3).round() as u32 }
        }
    })
}

fn speed(mps: f64, plan: &Plan) -> Result<u32> {
    let most = f64::from(SPEED_MAX) / 1e3;
    let speed = (within("speed_mps", mps, 0.0, most, "metres a second")? * 1e3).round() as u32;
    if speed == 0 && *plan != Plan::Stop {
        return Err(Error::invalid("speed_mps: give a speed above zero, or the plan stop"));
    }
    Ok(speed)
}

fn heading(degrees: Option<f64>) -> Result<Velocity> {
    let degrees = required("heading_deg", degrees)?;
    within("heading_deg", degrees, -360.0, 360.0, "degrees").map(baton_setup::heading)
}

pub fn attributes(bytes: &[u8]) -> Result<Attributes> {
    within("attributes", bytes.len() as f64, 0.0, ATTRIBUTE_BYTES_MAX as f64, "bytes")?;
    Ok(bytes.into())
}

pub fn entity(field: &str, id: Option<u64>) -> Result<EntityId> {
    required(field, id).map(EntityId)
}

pub fn kind(field: &str, number: i32) -> Result<Kind> {
    let found = Kind::ALL.into_iter().find(|kind| api::Kind::from(*kind) as i32 == number);
    found.ok_or_else(|| Error::invalid(format!("{field}: give person, vehicle, aircraft or fire")))
}

pub fn agency(world: &World, field: &str, name: &str) -> Result<AgencyId> {
    world.edition().agency_named(name).ok_or_else(|| {
        let names =
            Vec::from_iter(world.edition().agencies().iter().map(|agency| agency.name.as_str()));
        Error::invalid(format!("{field}: there is no {name}: there are {}", names.join(", ")))
    })
}

pub fn region(world: &World, field: &str, number: u32) -> Result<RegionId> {
    let region = u16::try_from(number).ok().map(RegionId).filter(|id| world.has_region(*id));
    region.ok_or_else(|| {
        let last = world.regions().len() - 1;
        Error::invalid(format!("{field}: there is no region {number}: they go from 0 to {last}"))
    })
}

/// A place that must be in the world.
pub fn point(world: &World, field: &str, place: Option<&api::Place>) -> Result<Point> {
    let [x, y] = position(world, field, place)?;
    let point = millimetres(x).zip(millimetres(y)).map(|(x, y)| Point { x, y });
    point.filter(|point| world.bounds().contains(*point)).ok_or_else(|| {
        let Rect { min, max } = world.bounds();
        let projection = Projection::new(world.origin());
        let ([west, south], [east, north]) = (projection.lon_lat(min), projection.lon_lat(max));
        let (width, height) = (metres(max.x), metres(max.y));
        Error::invalid(format!(
            "{field}: ({x:.0}, {y:.0}) m is outside the world, which is {width} by {height} m, \
             from lon {west:.5}, lat {south:.5} to lon {east:.5}, lat {north:.5}"
        ))
    })
}

/// Metres east and north, in the world or not.
pub fn position(world: &World, field: &str, place: Option<&api::Place>) -> Result<[f64; 2]> {
    let by_degrees = |lon, lat| -> Result<[f64; 2]> {
        within("lon", lon, -360.0, 360.0, "degrees").map_err(|error| error.under(field))?;
        within("lat", lat, -90.0, 90.0, "degrees").map_err(|error| error.under(field))?;
        Ok(Projection::new(world.origin()).east_north([lon, lat]))
    };
    let api::Place { x_m, y_m, lon, lat } = *required(field, place)?;
    match (x_m, y_m, lon, lat) {
        (Some(x), Some(y), None, None) if x.is_finite() && y.is_finite() => Ok([x, y]),
        (None, None, Some(lon), Some(lat)) => by_degrees(lon, lat),
        // The gateway gives all four, and such a place may come back.
        (Some(x), Some(y), Some(lon), Some(lat)) => {
            let [east, north] = by_degrees(lon, lat)?;
            ((east - x).hypot(north - y) <= PLACE_SLACK_M).then_some([x, y]).ok_or_else(|| {
                Error::invalid(format!(
                    "{field}: lon and lat are at ({east:.1}, {north:.1}) m, and not at x_m and \
                     y_m: give one pair"
                ))
            })
        }
        _ => Err(Error::invalid(format!("{field}: give numbers for x_m and y_m, or lon and lat"))),
    }
}

fn required<T>(field: &str, value: Option<T>) -> Result<T> {
    value.ok_or_else(|| Error::invalid(format!("{field}: it is missing")))
}

pub fn within(field: &str, value: f64, least: f64, most: f64, unit: &str) -> Result<f64> {
    let problem = || format!("{field}: give from {least} to {most} {unit}, not {value}");
    (least..=most).contains(&value).then_some(value).ok_or_else(|| Error::invalid(problem()))
}
