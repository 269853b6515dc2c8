//! A small, crowded world, made from a seed, and the record that is kept of it.
//!
//! ```text
//!   3 west | 4 both | 5 east      Each agency has one server in the west and one in the east.
//!   -------+--------+-------      Cutting west from east leaves region 4 without a quorum,
//!   0 west | 1 east | 2 east      and regions 0 and 1 with one each.
//! ```

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
    sync::{Arc, Mutex},
};

use anyhow::{Result, bail, ensure};
use baton_client::{Client, Options};
use baton_protocol::{
    Agency, AgencyId, CHUNK_BYTES_MAX, Charter, Checkpoint, ClientId, Entity, EntityId, FORMAT,
    Kind, Limits, Motion, Party, Plan, Point, Quotas, Rect, RegionId, RegionPlan, Seat, SecretKey,
    Server, ServerId, Status, Tick, WAYPOINTS_MAX, World,
};
use baton_setup::{Ports, WorldFolder, new_key};
use baton_transport::now;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    process::sleep_ms,
    record::{self, Entry, Fact},
};

pub type Dice = ChaCha8Rng;

/// Agencies that command through the verifying client. The last has a tight quota.
pub const COMMANDERS: [AgencyId; 3] = [AgencyId(0), AgencyId(1), AgencyId(2)];
pub const GATEWAY: AgencyId = AgencyId(3);

/// The world file names its start, and only then can the disks be made, which is slow on a busy machine.
/// If that takes too long, the world is made again with the next of these allowances.
const SETUP_MS: [u64; 3] = [6_000, 20_000, 60_000];
/// Servers and clients start this long before the world does.
const LEAD_MS: u64 = 2_000;

const SIDE_MM: i32 = 200_000;
const WANDERERS_PER_AGENCY_AND_REGION: u32 = 100;
const HOT_PER_AGENCY: u32 = 4;
/// Parked with the longest of routes, these take a region's checkpoints past one chunk.
const BALLAST: usize = CHUNK_BYTES_MAX / (WAYPOINTS_MAX * size_of::<Point>());

#[derive(Clone)]
pub struct Programs {
    /// The program to check.
    pub baton: PathBuf,
    /// `baton-lab`, for the faults that only a server's own process can commit.
    pub lab: PathBuf,
}

pub struct Stage {
    pub world: Arc<World>,
    pub files: WorldFolder,
    pub folder: PathBuf,
    /// Everyone at genesis.
    pub entities: Vec<Entity>,
    /// The agency whose clients misbehave.
    pub intruder: AgencyId,
    /// Whether the last f agencies, and so the intruder, will attack with their servers too.
    pub is_attacked: bool,
    pub seed: u64,
    programs: Programs,
    ports: Ports,
    entries: Mutex<Vec<Entry>>,
}

impl Stage {
    pub fn new(programs: &Programs, folder: &Path, seed: u64, is_attacked: bool) -> Result<Self> {
        Self::within_any(&SETUP_MS, programs, folder, seed, is_attacked)
    }

    fn within_any(
        allowances_ms: &[u64],
        programs: &Programs,
        folder: &Path,
        seed: u64,
        is_attacked: bool,
    ) -> Result<Self> {
        ensure!(!folder.exists(), "{} exists already", folder.display());
        for &setup_ms in allowances_ms {
            if let Some(stage) = Self::within(setup_ms, programs, folder, seed, is_attacked)? {
                return Ok(stage);
            }
            fs::remove_dir_all(folder)?;
        }
        bail!("this machine is too slow to make a world's disks before it starts")
    }

    /// Returns `None` if the disks were not ready in time, since the faults are timed from the start.
    fn within(
        setup_ms: u64,
        programs: &Programs,
        folder: &Path,
        seed: u64,
        is_attacked: bool,
    ) -> Result<Option<Self>> {
        fs::create_dir_all(folder.join("logs"))?;
        let files = WorldFolder::new(folder);
        let f = if seed.is_multiple_of(3) { 2 } else { 1 };
        let seats = 3 * u16::from(f) + 1;
        let (agencies, intruder) = (seats + 1, AgencyId(seats));
        let ports = Ports::reserve(usize::from(2 * agencies + 2))?;
        let agency_keys: Vec<_> = (0..agencies).map(|_| new_key()).collect();
        let server_keys: Vec<_> = (0..2 * agencies).map(|_| new_key()).collect();

        let mut dice = Dice::seed_from_u64(seed);
        let (mut regions, mut entities) = (Vec::new(), Vec::new());
        for region in (0..6).map(RegionId) {
            let genesis = Checkpoint::genesis(region, crowd(region, intruder, &mut dice));
            entities.extend(genesis.residents.iter().map(|resident| resident.entity.clone()));
            regions.push(RegionPlan {
                bounds: bounds(region),
                servers: group(region, seats),
                first_leader: Seat((region.0 % seats) as u8),
                steward: COMMANDERS[region.index() % COMMANDERS.len()],
                genesis: files.write_genesis(&genesis, Tick(0))?,
            });
        }
        let server = |((key, address), n): ((&SecretKey, &SocketAddr), u16)| Server {
            agency: AgencyId(n % agencies),
            key: key.public(),
            address: address.to_string(),
        };
        let world = World::new(Charter {
            format: FORMAT,
            name: "outsider".to_owned(),
            assembled_unix_ms: 0,
            start_unix_ms: Some(now().unix_us as u64 / 1_000 + setup_ms + LEAD_MS),
            tick_hz: 20,
            f,
            origin: [0.0, 0.0],
            parent: None,
            limits: limits(),
            agencies: agency_keys
                .iter()
                .zip(0..)
                .map(|(key, n)| {
                    agency(AgencyId(n), key, is_attacked && n >= agencies - u16::from(f))
                })
                .collect(),
            servers: server_keys.iter().zip(ports.addresses()).zip(0..).map(server).collect(),
            regions,
        })?;
        files.write_world(&world)?;
        for key in agency_keys.iter().chain(&server_keys) {
            files.write_key(
                &world,
                world.edition().party_with(&key.public()).expect("a member"),
                key,
            )?;
        }
        let made = Command::new(&programs.baton).arg("init-disks").arg(folder).output()?;
        ensure!(made.status.success(), "init-disks: {}", String::from_utf8_lossy(&made.stderr));
        let ready_ms = world.start_unix_ms().expect("the charter names a start") - LEAD_MS;
        let Some(spare_ms) = ready_ms.checked_sub(now().unix_us as u64 / 1_000) else {
            return Ok(None);
        };
        sleep_ms(spare_ms);

        let (folder, programs) = (folder.to_owned(), programs.clone());
        let (world, entries) = (Arc::new(world), Mutex::default());
        Ok(Some(Self {
            world,
            files,
            folder,
            entities,
            intruder,
            is_attacked,
            programs,
            seed,
            ports,
            entries,
        }))
    }

    /// Dice of its own for each purpose, so that none depends on how threads interleave.
    pub fn dice(&self, purpose: &str) -> Dice {
        Dice::from_seed(blake3::hash(format!("{} {purpose}", self.seed).as_bytes()).into())
    }

    pub fn baton(&self, subcommand: &str) -> Command {
        self.on_the_world(&self.programs.baton, subcommand)
    }

    pub fn lab(&self, subcommand: &str) -> Command {
        let mut command = self.on_the_world(&self.programs.lab, subcommand);
        command.arg("--baton").arg(&self.programs.baton);
        command
    }

    fn on_the_world(&self, program: &Path, subcommand: &str) -> Command {
        let mut command = Command::new(program);
        command.arg(subcommand).arg("--world").arg(&self.folder);
        // No run would fill the usual budget, and readers must meet ticks that are gone.
        command.env("BATON_HISTORY_MIB", "0");
        command
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.folder.join("logs").join(name).with_extension("log")
    }

    pub fn gateway_address(&self, n: usize) -> SocketAddr {
        self.ports.addresses()[self.world.edition().servers().len() + n]
    }

    pub fn servers_of(&self, agency: AgencyId) -> Vec<ServerId> {
        self.world
            .edition()
            .server_ids()
            .filter(|s| self.world.edition().agency_of(*s) == agency)
            .collect()
    }

    pub fn west(&self) -> Vec<ServerId> {
        self.world.edition().server_ids().take(self.world.edition().agencies().len()).collect()
    }

    /// The last f agencies. No client of theirs is owed an answer, so they may harm themselves.
    pub fn attackers(&self) -> Vec<AgencyId> {
        let all = self.world.edition().agency_ids();
        all.skip(self.world.edition().agencies().len() - self.world.f()).collect()
    }

    pub fn key(&self, party: Party) -> SecretKey {
        self.files.read_key(&self.world, party).expect("the stage wrote every key")
    }

    pub fn client(&self, agency: AgencyId, adjust: impl FnOnce(&mut Options)) -> Client {
        let mut options = Options::new(ClientId(rand::random()));
        adjust(&mut options);
        Client::connect_with(self.world.clone(), &self.key(Party::Agency(agency)), options)
            .expect("an agency can make a client")
    }

    /// An agency's entities that cross a border every few ticks.
    pub fn hot(&self, agency: AgencyId) -> Vec<EntityId> {
        let hot = |e: &&Entity| {
            e.agency == agency && matches!(e.plan, Plan::Orbit { .. } | Plan::Patrol(..))
        };
        self.entities.iter().filter(hot).map(|entity| entity.id).collect()
    }

    pub fn tick_due(&self) -> Tick {
        self.world.first_schedule().tick_at(now().unix_us)
    }

    pub fn note(&self, fact: Fact) {
        let mut entries = self.entries.lock().expect("no thread panics while noting");
        entries.push(Entry { unix_us: now().unix_us, fact });
    }

    pub fn save_record(&self) -> Result<()> {
        let bytes = borsh::to_vec(&*self.entries.lock().expect("no thread panics while noting"))?;
        Ok(fs::write(self.folder.join(record::FILE), bytes)?)
    }
}

/// Tight, so that holding, checkpoints and trimming all happen within seconds.
fn limits() -> Limits {
    Limits {
        open_releases: 48,
        open_ticks: 20,
        checkpoint_ticks: 100,
        checkpoint_delay_ticks: 20,
        keep_ticks: 600,
        ..Limits::default()
    }
}

fn agency(id: AgencyId, key: &SecretKey, attacks: bool) -> Agency {
    let tight = COMMANDERS.last() == Some(&id);
    let entities_max = if tight { WANDERERS_PER_AGENCY_AND_REGION + 15 } else { 100_000 };
    let mut quotas = Quotas { entities_max, commands_max: 1_000, ..Quotas::DEFAULT };
    if attacks {
        // All that its entities do goes on record several times over, so it meets its quotas early.
        (quotas.entities_max, quotas.motion_bytes_per_s) = (1_000, 64 << 10);
        quotas.patch_bytes_per_s = 32 << 10;
    }
    Agency { name: format!("agency-{id}"), key: key.public(), quotas }
}

fn bounds(region: RegionId) -> Rect {
    let (x, y) = (i32::from(region.0 % 3) * SIDE_MM, i32::from(region.0 / 3) * SIDE_MM);
    Rect { min: Point { x, y }, max: Point { x: x + SIDE_MM, y: y + SIDE_MM } }
}

fn group(region: RegionId, seats: u16) -> Vec<ServerId> {
    let east = seats + 1;
    let first = match region.0 {
        0 => 0,
        3 => 1,
        4 => east - seats / 2,
        1 | 2 => east,
        _ => east + 1,
    };
    (first..first + seats).map(ServerId).collect()
}

pub fn point_in(rect: Rect, dice: &mut Dice) -> Point {
    Point {
        x: dice.random_range(rect.min.x..rect.max.x),
        y: dice.random_range(rect.min.y..rect.max.y),
    }
}

fn crowd(region: RegionId, intruder: AgencyId, dice: &mut Dice) -> Vec<Entity> {
    let entity = |agency, kind, at, speed, plan| Entity {
        id: EntityId(0),
        kind,
        agency,
        invited: None,
        born: Tick(0),
        hops: 0,
        speed,
        plan,
        motion: Motion { until: Tick(1), ..Motion::still(at, Tick(0)) },
        status: Status::Free,
        attributes: Default::default(),
        extras: Default::default(),
    };
    let corner = Point { x: SIDE_MM, y: SIDE_MM };
    let near = |offset| Point { x: corner.x + offset, y: corner.y + offset };
    let mut crowd = Vec::new();
    for agency in COMMANDERS.into_iter().chain([GATEWAY, intruder]) {
        for n in 0..WANDERERS_PER_AGENCY_AND_REGION as usize {
            let (at, speed) = (point_in(bounds(region), dice), dice.random_range(2_000..40_000));
            crowd.push(entity(
                agency,
                Kind::ALL[n % 4],
                at,
                speed,
                Plan::Wander { turn_ticks: 100 },
            ));
        }
        // Round and across the corner of four regions, so as to be back before they are settled.
        for n in (0..HOT_PER_AGENCY).filter(|_| region == RegionId(0)) {
            let plan = match n % 2 {
                0 => Plan::Orbit { centre: corner, radius: 6_000 },
                _ => Plan::Patrol(near(-8_000), near(8_000)),
            };
            crowd.push(entity(agency, Kind::Vehicle, near(-4_000), 30_000 + 10_000 * n, plan));
        }
    }
    if region == RegionId(4) {
        let route = Plan::Route(vec![corner; WAYPOINTS_MAX].into());
        crowd.extend(vec![entity(intruder, Kind::Fire, near(50_000), 0, route); BALLAST]);
    }
    crowd
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No world is made within an allowance of nothing, even if its disks take no time.
    #[test]
    fn a_world_whose_disks_are_not_ready_in_time_is_made_again_and_never_played_late() {
        let programs = Programs { baton: "true".into(), lab: PathBuf::new() };
        let scratch = tempfile::tempdir().unwrap();
        let make = |allowances_ms: &[u64]| {
            Stage::within_any(allowances_ms, &programs, &scratch.path().join("world"), 1, false)
        };
        assert!(make(&[0]).is_err_and(|why| why.to_string().contains("too slow")));

        let began_ms = now().unix_us as u64 / 1_000;
        let stage = make(&[0, 1_000, 10_000, 60_000]).unwrap();
        assert!(stage.world.start_unix_ms() >= Some(began_ms + 1_000 + LEAD_MS));
        assert_eq!(stage.files.read_world().unwrap().id(), stage.world.id());
    }
}
