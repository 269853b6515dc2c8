//! From the protocol's numbers to names, metres and degrees.

use baton_protocol::*;
use baton_setup::{Projection, metres, speed_mps};

use crate::{Person, Role, api, seen::Seen};

impl From<Kind> for api::Kind {
    fn from(kind: Kind) -> Self {
        match kind {
            Kind::Person => Self::Person,
            Kind::Vehicle => Self::Vehicle,
            Kind::Aircraft => Self::Aircraft,
            Kind::Fire => Self::Fire,
        }
    }
}

pub fn world(world: &World, agency: Option<AgencyId>, role: Role) -> api::World {
    let region = |id: RegionId| api::Region {
        region: id.0.into(),
        bounds: Some(area(world, world.region(id).bounds)),
        group: servers(world, world.edition().group(id)),
        steward: agency_name(world, world.edition().steward(id)),
        neighbours: world.neighbours(id).iter().map(|neighbour| neighbour.0.into()).collect(),
    };
    api::World {
        id: world.id().to_string(),
        name: world.name().to_owned(),
        agency: agency.map(|it| agency_name(world, it)).unwrap_or_default(),
        person: None,
        recording: None,
        first_tick: world.first_tick().0,
        speed_max: world.limits().fastest().as_f64(),
        role: role.name().into(),
        tick_hz: world.tick_hz(),
        handoff_ticks: world.limits().keep_ticks,
        f: world.f() as u32,
        bounds: Some(area(world, world.bounds())),
        agencies: world.edition().agencies().iter().map(|agency| agency.name.clone()).collect(),
        servers: world.edition().active_servers().map(|id| server(world, id)).collect(),
        regions: world.region_ids().map(region).collect(),
    }
}

pub fn person(person: &Person) -> api::Person {
    let units = person.units.clone().unwrap_or_default();
    api::Person {
        name: person.name.clone(),
        expires_unix_ms: person.expires_unix_s.saturating_mul(1_000),
        unit_names: units.names,
        unit_ids: units.ids,
    }
}

fn area(world: &World, rect: Rect) -> api::Area {
    let place = |point: Point| {
        let [lon, lat] = Projection::new(world.origin()).lon_lat(point).map(Some);
        Some(api::Place { x_m: Some(metres(point.x)), y_m: Some(metres(point.y)), lon, lat })
    };
    api::Area { south_west: place(rect.min), north_east: place(rect.max) }
}

/// Empty for an agency that the world lacks, which only a group that colludes could certify.
pub fn agency_name(world: &World, agency: AgencyId) -> String {
    world
        .edition()
        .agencies()
        .get(agency.index())
        .map(|agency| agency.name.clone())
        .unwrap_or_default()
}

pub fn server(world: &World, id: ServerId) -> api::Server {
    let agency = agency_name(world, world.edition().agency_of(id));
    api::Server { server: id.0.into(), agency }
}

pub fn servers(world: &World, ids: &[ServerId]) -> Vec<api::Server> {
    ids.iter().map(|id| server(world, *id)).collect()
}

pub fn evidence(
    world: &World,
    (region, offence): (RegionId, &str),
    culprits: &[ServerId],
    seen: Tick,
) -> api::Evidence {
    let (offence, culprits) = (offence.into(), servers(world, culprits));
    api::Evidence { region: region.0.into(), offence, culprits, seen_tick: seen.0 }
}

pub fn entity(world: &World, seen: &Seen) -> api::Entity {
    let Seen { ref entity, position, velocity, .. } = *seen;
    let [lon, lat] = Projection::new(world.origin()).lon_lat(position);
    let (state, to) = seen.state();
    api::Entity {
        id: entity.id.0,
        kind: api::Kind::from(entity.kind).into(),
        agency: agency_name(world, entity.agency),
        region: seen.region.0.into(),
        tick: seen.tick.0,
        x_m: metres(position.x),
        y_m: metres(position.y),
        lon,
        lat,
        vx_mps: metres(velocity.x),
        vy_mps: metres(velocity.y),
        speed_mps: speed_mps(velocity),
        planned_speed_mps: f64::from(entity.speed) / 1e3,
        state: state.into(),
        to: to.map(|to| to.0.into()),
        vehicle: seen.vehicle().map(|vehicle| vehicle.0),
        hops: entity.hops,
        attributes: entity.attributes.to_vec(),
        key: entity.extras.key.as_deref().map(str::to_owned),
        report_tick: entity.extras.fix.map(|fix| fix.tick.0),
        altitude_m: entity.extras.fix.and_then(|fix| fix.altitude).map(metres),
        heading_deg: entity.extras.fix.and_then(Fix::heading_deg),
        name: entity.name().map(|name| name.to_string()),
        r#type: entity.extras.label.r#type.as_deref().map(str::to_owned),
        priority: api::Priority::from(entity.extras.label.priority).into(),
        tags: entity.extras.label.tags.to_strings(),
        offered_to: entity.offered_to().map(|it| agency_name(world, it)),
        lent_to: entity.lent_to().map(|it| agency_name(world, it)),
    }
}

pub fn entities(world: &World, tick: Tick, seen: &[Seen]) -> api::Entities {
    api::Entities { tick: tick.0, entities: seen.iter().map(|seen| entity(world, seen)).collect() }
}

/// The proof of something that happened at `tick`. It holds the block itself, if that is given.
pub fn certificate(
    world: &World,
    commit: &Commit,
    tick: Tick,
    block: Option<&CertifiedBlock>,
) -> api::Certificate {
    let Commit { header, certificate } = commit;
    api::Certificate {
        region: header.region.0.into(),
        tick: tick.0,
        height: header.height.0,
        round: certificate.round.0,
        header: header.hash().to_string(),
        signers: servers(world, &commit.signers(world)),
        block: block.map(encode).unwrap_or_default(),
    }
}
