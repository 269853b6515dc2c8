//! An entity as the gateway shows it, and the filters that choose which it shows.

use baton_protocol::{EntityId, Kind, Point, Rect, RegionId, Status, Tick, World};
use serde::Deserialize;

use crate::judge::replay::Owned;

#[derive(Clone, Debug, Deserialize)]
pub struct Shown {
    pub id: EntityId,
    kind: Kind,
    agency: String,
    pub region: RegionId,
    pub tick: Tick,
    x_m: f64,
    y_m: f64,
    vx_mps: f64,
    vy_mps: f64,
    speed_mps: f64,
    planned_speed_mps: f64,
    pub state: String,
    pub to: Option<RegionId>,
    vehicle: Option<EntityId>,
    pub hops: u32,
    attributes: String,
}

impl Shown {
    /// Whether it is true at `tick`, if it has kept its velocity since the tick that it names.
    pub fn is(&self, owned: &Owned, tick: Tick, world: &World) -> bool {
        let entity = owned.entity;
        let (state, to, vehicle) = match entity.status {
            Status::Aboard(vehicle) => ("aboard", owned.crossing_to, Some(vehicle)),
            _ if owned.crossing_to.is_some() => ("crossing", owned.crossing_to, None),
            Status::Free => ("free", None, None),
            Status::Held { to, .. } => ("held", Some(to), None),
            Status::Refused { to, .. } => ("refused", Some(to), None),
        };
        let seconds = f64::from(tick.since(self.tick)) / f64::from(world.tick_hz());
        // Places are whole millimetres, so each of two may be short by nearly one.
        let slack_mm = if self.tick == tick { 0.5 } else { 2.0 };
        let near = |metres: f64, mm: f64| (metres * 1e3 - mm).abs() < slack_mm;
        (self.region, self.hops, self.kind) == (owned.region, entity.hops, entity.kind)
            && (&*self.state, self.to, self.vehicle) == (state, to, vehicle)
            && world
                .edition()
                .agencies()
                .get(entity.agency.index())
                .is_some_and(|a| a.name == self.agency)
            && self.attributes == hex::encode(&*entity.attributes)
            && self.tick <= tick
            && near(self.planned_speed_mps, entity.speed.into())
            && (self.speed_mps - self.vx_mps.hypot(self.vy_mps)).abs() < 0.01
            && near(self.x_m + self.vx_mps * seconds, owned.position.x.into())
            && near(self.y_m + self.vy_mps * seconds, owned.position.y.into())
    }
}

/// The part of a URL after its `?`.
#[derive(Clone, Copy)]
pub struct Query<'a>(pub &'a str);

impl<'a> Query<'a> {
    pub fn of(path: &'a str) -> Self {
        Self(path.split_once('?').map_or("", |(_, query)| query))
    }

    pub fn get(self, key: &str) -> Option<&'a str> {
        self.0.split('&').find_map(|pair| pair.strip_prefix(key)?.strip_prefix('='))
    }

    /// The test that an entity must pass.
    pub fn filter(self, world: &'a World) -> impl Fn(&Owned) -> bool {
        let list = |key| self.get(key).map(|list| list.split(',').collect::<Vec<_>>());
        let (regions, agencies) = (list("region"), list("agency"));
        let is_kind = |name: &str, kind: &Kind| name.eq_ignore_ascii_case(&format!("{kind:?}"));
        let kinds = list("kind").map(|names| {
            Vec::from_iter(Kind::ALL.into_iter().filter(|k| names.iter().any(|n| is_kind(n, k))))
        });
        let area = self.area();
        move |Owned { region, entity, position: at, .. }| {
            let agency =
                world.edition().agencies().get(entity.agency.index()).map_or("", |a| &a.name);
            regions.as_ref().is_none_or(|all| all.contains(&&*region.to_string()))
                && kinds.as_ref().is_none_or(|all| all.contains(&entity.kind))
                && agencies.as_ref().is_none_or(|all| all.contains(&agency))
                && area.is_none_or(|area| area.contains(*at))
        }
    }

    pub fn area(self) -> Option<Rect> {
        let mm = |metres: &str| metres.parse::<i32>().expect("whole metres were asked") * 1_000;
        let sides: Vec<_> = self.get("bbox_m")?.split(',').map(mm).collect();
        Some(Rect {
            min: Point { x: sides[0], y: sides[1] },
            max: Point { x: sides[2], y: sides[3] },
        })
    }
}
