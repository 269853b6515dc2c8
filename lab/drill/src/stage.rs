//! From a scenario to its world. Keys, placement and genesis all follow from the seed, so any
//! machine that has the scenario, the addresses and the start time arrives at the same world.
//! For the same reason the keys are no secret: this is for drills, never for an exercise.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use baton_audit::Coverage;
use baton_client::KeyFinder;
use baton_protocol::*;
use baton_setup::{Group, Site, WorldFolder, place, place_mingled};
use bytes::Bytes;
use rayon::prelude::*;

use crate::{
    ClockPlan, apart,
    faults::{self, Cast},
    measure::Window,
    population::{self, Census},
    scenario::{Map, Scenario},
    seed::Purpose,
};

const PATCHES_PER_SERVER_MAX: u16 = 16;

/// How long the council has, after a scenario's faults, to sit again before the world is interrupted.
const RECOVERY_S: u32 = 15;

/// All of a world but when it starts and where its servers listen.
pub struct Draft {
    scenario: Scenario,
    map: Map,
    census: Census,
    cast: Cast,
    regions: Vec<RegionPlan>,
}

pub struct Stage {
    pub scenario: Scenario,
    pub map: Map,
    pub census: Census,
    pub cast: Cast,
    pub world: Arc<World>,
    pub clock: ClockPlan,
    /// These two are by server, and take in those that amendments will add.
    pub server_keys: Vec<SecretKey>,
    pub addresses: Vec<String>,
    pub agency_keys: Vec<SecretKey>,
    /// Whether clients other than the drill's own command this world.
    pub has_guests: bool,
}

impl Draft {
    /// Also returns each region's encoded genesis, or nothing where `keep` declines its group.
    pub fn new(
        scenario: Scenario,
        keep: impl Fn(&[ServerId]) -> bool + Sync,
    ) -> Result<(Self, Vec<Bytes>)> {
        Self::with_extras(scenario, &[], keep)
    }

    /// With more entities, by region, than the scenario has.
    pub(crate) fn with_extras(
        scenario: Scenario,
        extras: &[Vec<Entity>],
        keep: impl Fn(&[ServerId]) -> bool + Sync,
    ) -> Result<(Self, Vec<Bytes>)> {
        let setting = &scenario.world;
        let map = Map::of(setting);
        let census = Census::of(&scenario, &map).with_extras(extras);
        let (groups, cast) = placement(&scenario, &map, &census)?;
        let populate = |(n, group): (usize, Group)| {
            let region = RegionId(n as u16);
            let extras = extras.get(n).map_or(&[][..], Vec::as_slice);
            let bytes = encode(&population::genesis(&scenario, &map, &census, region, extras));
            let id = CheckpointId::of(Height(0), Tick(0), &bytes);
            let kept = if keep(&group.servers) { bytes.into() } else { Bytes::new() };
            (group.into_plan(map.rect(region), AgencyId(region.0 % setting.agencies), id), kept)
        };
        let (regions, genesis) = groups.into_par_iter().enumerate().map(populate).unzip();
        Ok((Self { scenario, map, census, cast, regions }, genesis))
    }

    /// For a restart: takes the regions from the world file, which spares making every entity.
    pub fn again(scenario: Scenario, world: &World) -> Result<Self> {
        let map = Map::of(&scenario.world);
        let census = Census::of(&scenario, &map);
        let (_, cast) = placement(&scenario, &map, &census)?;
        Ok(Self { scenario, map, census, cast, regions: world.to_charter().regions })
    }

    /// `addresses` has each server's, newcomers included.
    pub fn open(self, start_unix_ms: u64, addresses: Vec<String>) -> Result<Stage> {
        let Self { scenario, map, census, cast, regions } = self;
        let setting = &scenario.world;
        let keys = |purpose: Purpose, count: u16| -> Vec<_> {
            (0..count.into())
                .map(|n| SecretKey::from_seed(purpose.bytes(scenario.seed, n)))
                .collect()
        };
        let server_keys = keys(Purpose::ServerKey, addresses.len() as u16);
        let agency_keys = keys(Purpose::AgencyKey, setting.agencies);
        let agency = |(n, key): (usize, &SecretKey)| Agency {
            name: setting
                .agency_names
                .get(n)
                .map_or_else(|| format!("agency-{n}"), ToString::to_string),
            key: key.public(),
            quotas: setting.quotas.or_defaults(),
        };
        let server = |((key, address), n): ((&SecretKey, String), u16)| Server {
            agency: AgencyId(n % setting.agencies),
            key: key.public(),
            address,
        };
        // A scenario's outages are caught up with, since it has no operator to choose otherwise.
        // Where its faults are short, the lease is renewed as often as in a real world.
        let faults = scenario.faults.iter().map(|it| scenario.span(it.at_s, it.for_s));
        let faults: Duration = faults.map(|it| it.end.saturating_sub(it.start)).sum();
        let least_s = Limits::default().outage_s.max(faults.as_secs() as u32 + RECOVERY_S);
        let [outage_s, lease_s] =
            [setting.limits.outage_s, setting.limits.lease_s].map(|seconds| seconds.max(least_s));
        let world = Arc::new(World::new(Charter {
            format: FORMAT,
            name: scenario.name.clone(),
            assembled_unix_ms: start_unix_ms,
            start_unix_ms: Some(start_unix_ms),
            tick_hz: setting.tick_hz,
            f: setting.f,
            origin: setting.origin,
            parent: None,
            limits: Limits { outage_s, lease_s, ..setting.limits },
            agencies: agency_keys.iter().enumerate().map(agency).collect(),
            servers: server_keys
                .iter()
                .zip(addresses.clone())
                .zip(0..setting.servers)
                .map(server)
                .collect(),
            regions,
        })?);
        Ok(Stage {
            clock: ClockPlan::new(&scenario, &world),
            scenario,
            map,
            census,
            cast,
            world,
            server_keys,
            agency_keys,
            addresses,
            has_guests: false,
        })
    }
}

/// A split takes all of a crew's regions or none. So if a fault asks for a share of the regions
/// that the usual few crews cannot make up, the world gets more of them.
fn placement(scenario: &Scenario, map: &Map, census: &Census) -> Result<(Vec<Group>, Cast)> {
    let setting = &scenario.world;
    let site =
        |region| Site { bounds: map.rect(region), entities: census.head_count(region).into() };
    let sites: Vec<_> = map.regions().map(site).collect();
    let agencies: Vec<_> = (0..setting.servers).map(|n| AgencyId(n % setting.agencies)).collect();
    let with_cast = |mut groups: Vec<_>| {
        apart::separate(scenario, map, &sites, &mut groups)?;
        faults::cast(scenario, map, &groups).map(|cast| (groups, cast))
    };
    with_cast(place(&sites, &agencies, setting.f, setting.patches_per_server)?).or_else(|error| {
        let mut finer = setting.patches_per_server.map_or(2..=PATCHES_PER_SERVER_MAX, |n| n..=n);
        let mingled = |patches| place_mingled(&sites, &agencies, setting.f, patches).ok();
        finer.find_map(|patches| with_cast(mingled(patches)?).ok()).ok_or(error)
    })
}

impl Stage {
    /// A world that was made elsewhere, for guests to command. The folder must have every key.
    pub fn adopt(scenario: Scenario, world: Arc<World>, folder: &WorldFolder) -> Result<Self> {
        let in_turn = |server: ServerId| {
            world.edition().agency_of(server).0 == server.0 % scenario.world.agencies
        };
        ensure!(
            world.edition().server_ids().all(in_turn),
            "a drill needs as many servers from each agency"
        );
        let map = Map::in_one_row(world.regions().iter().map(|plan| plan.bounds).collect());
        let group = |region| Group {
            servers: world.edition().group(region).to_vec(),
            first_leader: world.edition().first_leader(region),
            steward: world.edition().first_leader(region),
        };
        let cast = faults::cast(&scenario, &map, &Vec::from_iter(world.region_ids().map(group)))?;
        let keys = |party: fn(u16) -> Party, count: u16| {
            (0..count).map(|n| folder.read_key(&world, party(n))).collect::<Result<_, _>>()
        };
        let server_keys = keys(|n| Party::Server(ServerId(n)), scenario.world.servers)?;
        let agency_keys = keys(|n| Party::Agency(AgencyId(n)), scenario.world.agencies)?;
        let census = Census::of(&scenario, &map);
        let clock = ClockPlan::new(&scenario, &world);
        let addresses = world.edition().servers().iter().map(|it| it.address.clone()).collect();
        Ok(Self {
            scenario,
            map,
            census,
            cast,
            world,
            clock,
            server_keys,
            agency_keys,
            addresses,
            has_guests: true,
        })
    }

    /// A copy of the world for one client. Each amendment that it learns of is added to ours too.
    pub fn world_for_client(&self) -> Arc<World> {
        let (ours, copy) = (self.world.clone(), self.world.detached());
        copy.on_amendment(move |copy| {
            for enacted in copy.amendments_after(ours.edition().id()) {
                // It fails only if another client has just added it.
                let _ = Verifier::new(ours.clone()).learn(enacted.clone());
            }
        });
        copy
    }

    /// The key that this one of the scenario's amendments gives to an agency, if it gives any.
    pub fn later_key(&self, amendment: usize) -> SecretKey {
        SecretKey::from_seed(Purpose::LaterKey.bytes(self.scenario.seed, amendment))
    }

    /// Finds the key of any agency that has not been expelled.
    pub fn key_finder(&self) -> KeyFinder {
        let later = (0..self.scenario.amendments.len()).map(|number| self.later_key(number));
        let keys = Vec::from_iter(self.agency_keys.iter().cloned().chain(later));
        Arc::new(move |world, agency| {
            let is_theirs = |it: &&SecretKey| {
                world.edition().party_with(&it.public()) == Some(Party::Agency(agency))
            };
            keys.iter().find(is_theirs).cloned()
        })
    }

    /// Each member of a client's world, with its key.
    pub fn keys_in(&self, world: &World) -> BTreeMap<AgencyId, SecretKey> {
        let find = self.key_finder();
        world.edition().members().filter_map(|it| Some((it, find(world, it)?))).collect()
    }

    /// Whether the agency's expulsion is due by then, so that nothing more is offered in its name.
    pub fn has_left(&self, agency: AgencyId, at_us: i64) -> bool {
        let expulsion_s = self.scenario.expulsion_s(agency);
        expulsion_s.is_some_and(|it| self.unix_us(self.scenario.elapsed(it)) <= at_us)
    }

    /// Who inherits from any agency that is expelled.
    pub fn heir(&self) -> AgencyId {
        self.peaceful_agency(0)
    }

    /// The drill does not see what guests send.
    pub fn coverage(&self) -> Coverage {
        if self.has_guests { Coverage::Passive } else { Coverage::Complete }
    }

    /// The `n`th agency, counting round, of those that stay and lay no siege. The drill's own clients connect
    /// as these: they stand for all agencies, and must not share a hostile one's rate limits.
    pub fn peaceful_agency(&self, n: usize) -> AgencyId {
        let (world, owners) = (&self.world, self.scenario.agencies_of_servers());
        let mut peaceful = Vec::from_iter(world.first_edition().members());
        peaceful.retain(|agency| self.scenario.expulsion_s(*agency).is_none());
        let sieges = self.scenario.faults.iter().zip(&self.cast).filter(|(f, _)| f.is_siege());
        for (fault, cast) in sieges {
            // Who will lead then is not known yet. It is most likely the first leader.
            let region = fault.who.region().map(|cell| self.map.region(cell));
            let leader = || region.map(|it| world.edition().first_led_by(it)).into_iter().collect();
            for server in cast.clone().unwrap_or_else(leader) {
                peaceful.retain(|agency| *agency != owners[server.index()]);
            }
        }
        peaceful.into_iter().cycle().nth(n).unwrap_or_default()
    }

    /// The servers that a fault may turn out to mean.
    pub fn candidates(&self, number: usize) -> BTreeSet<ServerId> {
        self.cast[number].clone().unwrap_or_else(|| {
            let cell = self.scenario.faults[number].who.region();
            let group = cell.map(|cell| self.world.first_edition().group(self.map.region(cell)));
            let mut servers = group.into_iter().flatten().copied().collect();
            self.scenario.add_successors(&mut servers, self.scenario.faults[number].at_s);
            servers
        })
    }

    /// The Unix time that is this long after the world's start.
    pub fn unix_us(&self, elapsed: Duration) -> i64 {
        self.world.first_schedule().due_us(Tick(0)) + elapsed.as_micros() as i64
    }

    /// `None` before the world's start.
    pub fn elapsed(&self, unix_us: i64) -> Option<Duration> {
        u64::try_from(unix_us - self.world.first_schedule().due_us(Tick(0)))
            .ok()
            .map(Duration::from_micros)
    }

    pub fn window(&self, span: Range<Duration>) -> Window {
        Window { start_us: self.unix_us(span.start), end_us: self.unix_us(span.end) }
    }

    pub fn timed(&self) -> Window {
        self.window(self.scenario.timed())
    }
}
