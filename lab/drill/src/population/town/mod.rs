//! The demo's town: residents who leave by its streets as a fire comes down on it, the engines and
//! aircraft that answer, and a crowd at the showground. All of it is in the world's genesis, with
//! plans that last for [`TOWN_LIFETIME`], so nothing has to drive it.

mod backdrop;
mod shape;
mod streets;
mod zones;

use std::{f64::consts::PI, time::Duration};

use baton_protocol::*;
use baton_region::StandardRules;
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use shape::{Blob, Metres, between, distance, near, remainder};
use streets::{Corner, Streets, TOWN, place};

use super::Census;
use crate::{
    scenario::{Map, Scenario, millimetres},
    seed::Purpose,
};

pub const TOWN_LIFETIME: Duration = Duration::from_secs(20 * 60);

const COUNCIL: AgencyId = AgencyId(0);
const FIRE_SERVICE: AgencyId = AgencyId(1);
const POLICE: AgencyId = AgencyId(2);
const AMBULANCE: AgencyId = AgencyId(3);

const FIRE: Blob = Blob { centre: [2_850.0, 1_850.0], radii: [820.0, 620.0], rough: 0.2 };
/// How many times as wide the fire is by the end.
const FIRE_GROWTH: f64 = 1.45;
const LAKE: Blob = Blob { centre: [430.0, 1_580.0], radii: [300.0, 170.0], rough: 0.25 };
/// The showground's two halves, on either side of a border, and the gate between them.
const GROUNDS: [Blob; 2] = [
    Blob { centre: [1_405.0, 1_060.0], radii: [85.0, 70.0], rough: 0.05 },
    Blob { centre: [1_595.0, 1_060.0], radii: [85.0, 70.0], rough: 0.05 },
];
const GATE: Metres = [1_500.0, 1_060.0];
/// Where the highways lead, and the field beside each.
const REFUGES: [(Corner, Blob); 2] = [
    ([2, 13], Blob { centre: [170.0, 990.0], radii: [130.0, 70.0], rough: 0.08 }),
    ([14, 3], Blob { centre: [1_190.0, 130.0], radii: [105.0, 85.0], rough: 0.08 }),
];

pub struct Town {
    /// By region. They come after those of the scenario, and have their ids.
    pub entities: Vec<Vec<Entity>>,
    fans: Vec<EntityId>,
    streets: Streets,
    census: Census,
    map: Map,
    tick_hz: u32,
    rng: ChaCha8Rng,
}

/// What every entity of a group has alike.
#[derive(Clone, Copy)]
struct Role {
    name: &'static str,
    kind: Kind,
    agency: AgencyId,
}

impl Town {
    pub fn new(scenario: &Scenario) -> Self {
        let (map, mut rng) = (Map::of(&scenario.world), Purpose::Town.rng(scenario.seed, 0));
        let mut town = Self {
            entities: map.regions().map(|_| Vec::new()).collect(),
            fans: Vec::new(),
            streets: Streets::new(&GROUNDS, &mut rng),
            census: Census::of(scenario, &map),
            map,
            tick_hz: scenario.world.tick_hz,
            rng,
        };
        let role = |name, kind, agency| Role { name, kind, agency };
        town.residents(role("Resident", Kind::Person, COUNCIL), 10_000, 1.8);
        town.residents(role("Car", Kind::Vehicle, COUNCIL), 6_000, 12.0);
        town.responders(role("Engine", Kind::Vehicle, FIRE_SERVICE), 26, [23, 13]);
        town.responders(role("Patrol", Kind::Vehicle, POLICE), 12, [14, 13]);
        town.responders(role("Ambulance", Kind::Vehicle, AMBULANCE), 10, [14, 7]);
        town.aircraft(
            role("Water bomber", Kind::Aircraft, FIRE_SERVICE),
            role("Air", Kind::Aircraft, POLICE),
        );
        town.fire(role("Fire", Kind::Fire, FIRE_SERVICE), 1_800);
        for n in 0..4_000 {
            let at = GROUNDS[0].somewhere(&mut town.rng);
            let fan = town.add(role("Fan", Kind::Person, COUNCIL), n, at, 0.0, Plan::Stop, 0.0);
            town.fans.push(fan);
        }
        town
    }

    /// Orders that send the showground's crowd through its gate: east at first, then back again.
    pub fn stampede(&mut self, number: usize) -> Vec<(AgencyId, EntityId, Action)> {
        let fans = self.fans.clone();
        let run = |fan: EntityId| {
            let way =
                [near(GATE, 14.0, &mut self.rng), GROUNDS[1 - number % 2].somewhere(&mut self.rng)];
            let speed = millimetres(self.rng.random_range(7.0..13.0)) as u32;
            (COUNCIL, fan, Action::Drive { speed, plan: self.route(&way) })
        };
        fans.into_iter().map(run).collect()
    }

    /// Each leaves at a time of their own. Some have left already, so the streets start busy.
    fn residents(&mut self, role: Role, count: u32, speed_mps: f64) {
        let ways = REFUGES.map(|(corner, field)| {
            let mut ways = Vec::from_iter(self.streets.ways_to(corner));
            ways.retain(|(_, way)| TOWN.contains(way[0]));
            (ways, field)
        });
        for n in 0..count {
            let (ways, field) = &ways[n as usize % ways.len()];
            let (corner, street) =
                ways.choose(&mut self.rng).expect("the highways go through the town");
            let (next, _) = self.streets.links[corner].choose(&mut self.rng).expect("it has a way");
            let kerb = between(street[0], place(*next), self.rng.random());
            let lane = near([0.0; 2], 4.0, &mut self.rng);
            let mut way = vec![near(kerb, 16.0, &mut self.rng), kerb];
            way.extend(street.iter().map(|at| [at[0] + lane[0], at[1] + lane[1]]));
            way.push(field.somewhere(&mut self.rng));
            let speed_mps = speed_mps * self.rng.random_range(0.8..1.2);
            let leaves_s = self.rng.random_range(-0.2..1.0) * TOWN_LIFETIME.as_secs_f64();
            let way = remainder(&way, (-leaves_s * speed_mps).max(0.0));
            self.add(role, n, way[0], speed_mps, self.route(&way), leaves_s.max(0.0));
        }
    }

    /// Each goes to and fro between its station and a street on the fire's side of the town.
    fn responders(&mut self, role: Role, count: u32, station: Corner) {
        const WAYPOINTS: usize = 400;
        let mut ways = Vec::from_iter(self.streets.ways_to(station).into_values());
        ways.retain(|way| way.len() > 8 && distance(way[0], FIRE.centre) < 1_500.0);
        for n in 0..count {
            let back = ways.choose(&mut self.rng).expect("the lanes go into the forest");
            let round = back[1..].iter().chain(back.iter().rev().skip(1)).copied();
            let begun = self.rng.random_range(0..2 * back.len());
            let way = Vec::from_iter(round.cycle().skip(begun).take(WAYPOINTS));
            let speed_mps = self.rng.random_range(15.0..20.0);
            self.add(role, n, way[0], speed_mps, self.route(&way), 0.0);
        }
    }

    fn aircraft(&mut self, bomber: Role, spotter: Role) {
        for n in 0..4 {
            let drop = FIRE.edge(PI * (1.02 + 0.1 * f64::from(n)));
            let ends = [LAKE.somewhere(&mut self.rng), drop];
            let [from, to] = if n % 2 == 0 { ends } else { [ends[1], ends[0]] };
            let plan = Plan::Patrol(self.point(to), self.point(from));
            self.add(bomber, n, between(from, to, 0.15 + 0.16 * f64::from(n)), 55.0, plan, 0.0);
        }
        for (n, (centre, radius_m)) in
            (0..).zip([([2_300.0, 1_400.0], 330.0), (TOWN.centre, 520.0)])
        {
            let plan =
                Plan::Orbit { centre: self.point(centre), radius: millimetres(radius_m) as u32 };
            self.add(spotter, n, [centre[0], centre[1] - radius_m], 40.0, plan, 0.0);
        }
    }

    /// A front that creeps outwards, thick at its edge and thinning to embers behind.
    fn fire(&mut self, role: Role, count: u32) {
        for n in 0..count {
            let edge = FIRE.edge(PI * self.rng.random_range(0.93..1.6));
            let depth = 0.6 * self.rng.random::<f64>().powi(6) + 0.03 * self.rng.random::<f64>();
            let [from, to] =
                [1.0, FIRE_GROWTH].map(|size| between(FIRE.centre, edge, size * (1.0 - depth)));
            let speed_mps = distance(from, to) / TOWN_LIFETIME.as_secs_f64();
            self.add(role, n, from, speed_mps, Plan::Goto(self.point(to)), 0.0);
        }
    }

    fn add(
        &mut self,
        role: Role,
        n: u32,
        at: Metres,
        speed_mps: f64,
        plan: Plan,
        start_s: f64,
    ) -> EntityId {
        let at = self.point(at);
        let home = self.map.regions().find(|region| self.map.rect(*region).contains(at));
        let home = home.expect("the regions tile the world");
        let neighbours = &mut self.entities[home.index()];
        let id = EntityId::new(home, self.census.head_count(home) + neighbours.len() as u32);
        let entity = Entity {
            id,
            speed: millimetres(speed_mps) as u32,
            plan,
            attributes: format!("{} {}", role.name, n + 1).as_bytes().into(),
            ..Entity::still(role.kind, role.agency, at)
        };
        let start = Tick((start_s * f64::from(self.tick_hz)) as u32);
        neighbours.push(StandardRules::set_off(entity, start, self.tick_hz));
        id
    }

    fn route(&self, way: &[Metres]) -> Plan {
        Plan::Route(Vec::from_iter(way.iter().map(|at| self.point(*at))).into())
    }

    fn point(&self, at: Metres) -> Point {
        let [x, y] = at.map(millimetres);
        self.map.bounds().clamp(Point { x, y })
    }
}
