//! The world that a seed draws: tiny, uneven, and with limits so low that a few seconds reach them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_protocol::*;
use baton_region::StandardRules;

use crate::{
    chains::Chains, clients::reporter, clock::DAWN_UNIX_US, dice::Dice, faults::Plot, town,
};

/// The first agencies command, and the rest have servers. In half the worlds, one does both.
pub const COMMANDING_AGENCIES: u16 = 3;
pub const SPEED_MOST: u32 = 60_000;
/// A quota of held bytes so small that a command which enlarges an entity may be rejected.
pub const HELD_BYTES_LEAST: u32 = 500;
/// A budget for commands of about three a second, which is far less than the clients offer.
const COMMAND_BYTES_LEAST: u32 = 1_500;
/// The servers have this long to find each other before tick 0.
const PRELUDE_MS: u64 = 300;
/// One seed in this many signs with Ed25519, which makes it several times dearer.
const ED25519_ONE_IN: u32 = 100;
const LATER_KEYS: usize = 24;

pub struct Stage {
    /// With every amendment that any server has learnt of.
    pub world: Arc<World>,
    /// The world as it began, which is all that the first servers and the clients are given.
    pub charter: Arc<World>,
    /// The agency of each server, those that amendments may add included.
    pub hosts: Vec<AgencyId>,
    /// Whether its regions wait only a moment for a newcomer.
    pub is_impatient: bool,
    /// Whether its operators leave dead servers to standbys.
    pub has_standbys: bool,
    pub server_keys: Vec<SecretKey>,
    pub agency_keys: Vec<SecretKey>,
    /// By edition, the key that an amendment to it may give to an agency.
    pub later_keys: Vec<SecretKey>,
    pub genesis: Vec<Checkpoint>,
    pub chains: Chains,
    pub uses_ed25519: bool,
    /// If so, every quota and every limit that holds work back is the default.
    pub has_town: bool,
    /// Whether a director changes its clock.
    pub is_directed: bool,
    pub has_reports: bool,
    /// Whether its liars know no script.
    pub is_unscripted: bool,
    /// Otherwise servers have a second store, and keep no more history than they must.
    pub has_defaults: bool,
    /// The least weight of a block that is sketched, if that is not the product's.
    pub sketch_bytes: Option<usize>,
    pub segment_bytes: u64,
    /// The least time that a frame takes.
    pub latency: Duration,
}

impl Stage {
    /// For a fork, servers 0 to f sit together in region 0's group and in no other.
    pub fn draw(
        dice: &mut Dice,
        (plot, chains, is_unscripted): (Plot, Chains, bool),
        (has_town, is_crowded, has_bets): (bool, bool, bool),
        is_directed: bool,
        (spares, changes_agencies, has_standbys): (usize, bool, bool),
        has_reports: bool,
        declared: &[(AgencyId, u64)],
    ) -> Self {
        let collusion = plot == Plot::Fork;
        let f: u8 = match dice.roll(0..100) {
            _ if plot == Plot::Stalls => 1,
            0..20 if is_unscripted => 2,
            0..2 => 3,
            2..10 => 2,
            _ => 1,
        };
        let size = 3 * u16::from(f) + 1;
        let servers = size + dice.among([0, 0, 1, 1, 2, 4]).max(collusion.into());
        let agencies = dice.roll(size + u16::from(collusion)..=servers);
        let (servers, agencies) =
            if plot == Plot::Stalls || has_bets { (2 * size, size) } else { (servers, agencies) };
        let mut keys =
            |count| Vec::from_iter((0..count).map(|_| SecretKey::from_seed(dice.bytes())));
        let (mut server_keys, mut agency_keys) =
            (keys(servers), keys(COMMANDING_AGENCIES + agencies));
        let count = if f == 1 { dice.among([2, 2, 3, 3, 4, 5]) } else { 2 };
        let count = count + if chains.has_large_crews() { dice.roll(2..=4) } else { 0 };
        let (rects, tick_hz) = (tiling(dice, count), dice.among([10, 20, 20]));
        let tick_hz = if has_bets { 20 } else { tick_hz };
        let (mut regions, mut genesis) = (Vec::new(), Vec::new());
        for (bounds, region) in rects.iter().zip((0..).map(RegionId)) {
            let has_town = has_town && region == town::REGION;
            let town = if has_town { town::founders(dice, *bounds, tick_hz) } else { Vec::new() };
            let shuttles = if has_bets { shuttles(dice, &rects, *bounds, tick_hz) } else { vec![] };
            let founders = (0..dice.roll(2..9)).map(|_| founder(dice, &rects, *bounds, tick_hz));
            let checkpoint =
                Checkpoint::genesis(region, town.into_iter().chain(founders).chain(shuttles));
            let seated = match region.0 {
                _ if !collusion => dice.shuffled(0..agencies),
                0 => (0..agencies).collect(),
                _ => dice.shuffled(1..agencies),
            };
            let seatable = if collusion { agencies } else { servers };
            let server_of = |agency: &u16| dice.pick((*agency..seatable).step_by(agencies.into()));
            let group: BTreeSet<_> = seated[..size.into()].iter().filter_map(server_of).collect();
            regions.push(RegionPlan {
                bounds: *bounds,
                servers: group.into_iter().map(ServerId).collect(),
                first_leader: Seat(dice.roll(0..size as u8)),
                steward: AgencyId(dice.roll(0..COMMANDING_AGENCIES)),
                genesis: CheckpointId::of(Height(0), Tick(0), &encode(&checkpoint)),
            });
            genesis.push(checkpoint);
        }
        if chains.has_large_crews() {
            gather(dice, &mut regions[usize::from(collusion)..]);
        }
        if plot == Plot::Stalls || (has_bets && dice.percent(70)) {
            for (region, first) in regions.iter_mut().zip([0, size].into_iter().cycle()) {
                region.servers = (first..first + size).map(ServerId).collect();
            }
        }
        let first_host = COMMANDING_AGENCIES - (servers + count as u16) % 2;
        let server = |(key, n): (&SecretKey, u16)| Server {
            agency: AgencyId(first_host + n % agencies),
            key: key.public(),
            address: String::new(),
        };
        let mut charter = Charter {
            format: FORMAT,
            name: "simulated".into(),
            assembled_unix_ms: 0,
            start_unix_ms: Some(DAWN_UNIX_US as u64 / 1_000 + PRELUDE_MS),
            tick_hz,
            f,
            origin: [0.0, 0.0],
            parent: None,
            limits: limits(dice),
            agencies: agency_keys.iter().zip(0..).map(|(key, n)| agency(dice, key, n)).collect(),
            servers: server_keys.iter().zip(0..).map(server).collect(),
            regions,
        };
        if is_crowded {
            charter.limits.open_releases = baton_group::CROWDS_IN_A_WINDOW;
        }
        if has_town || plot == Plot::Stalls {
            charter.agencies.iter_mut().for_each(|agency| agency.quotas = Quotas::DEFAULT);
            let Limits { checkpoint_ticks, checkpoint_delay_ticks, keep_ticks, .. } =
                charter.limits;
            charter.limits = Limits {
                checkpoint_ticks,
                checkpoint_delay_ticks,
                keep_ticks,
                ..Limits::default()
            };
        }
        if has_bets {
            charter.agencies.iter_mut().for_each(|agency| agency.quotas = Quotas::DEFAULT);
            charter.limits.border_bytes_per_s = Limits::default().border_bytes_per_s;
        }
        if has_reports {
            let quotas = &mut charter.agencies[reporter::AGENCY.index()].quotas;
            *quotas = reporter::quotas(*quotas);
        }
        if is_directed {
            charter.start_unix_ms = charter.start_unix_ms.filter(|_| dice.percent(70));
            charter.limits.outage_s = dice.among([5, 60]);
            charter.limits.lease_s = dice.aside().among([LEASE_S_LEAST, 12, 30, 600, 600]);
        }
        let mut hosts = Vec::from_iter(charter.servers.iter().map(|server| server.agency));
        for _ in 0..spares {
            hosts.push(hosts[dice.roll(0..hosts.len())]);
            server_keys.push(SecretKey::from_seed(dice.bytes()));
        }
        let mut later_keys = Vec::new();
        if changes_agencies {
            later_keys.resize_with(LATER_KEYS, || SecretKey::from_seed(dice.bytes()));
            hosts[charter.servers.len()] = AgencyId(charter.agencies.len() as u16);
        }
        let is_impatient = spares > 0 && dice.percent(20);
        if is_impatient {
            charter.limits.newcomer_ticks = dice.scale(1..=40) as u32;
        }
        // A server that has no seat from the start would stand by too, unknown to the operators.
        let seated = BTreeSet::from_iter(charter.regions.iter().flat_map(|it| &it.servers));
        let has_standbys = has_standbys && seated.len() == charter.servers.len();
        if has_standbys {
            charter.limits.standby_s = 5;
        }
        for index in 0..charter.agencies.len() {
            let quotas = charter.agencies[index].quotas;
            charter.agencies[index].quotas =
                baton_setup::fit_to_links(quotas, &charter, declared.iter().copied());
        }
        let mut world = World::new(charter).expect("every drawn charter is sound");
        let uses_ed25519 = dice.roll(0..ED25519_ONE_IN) == 0;
        if !uses_ed25519 {
            let keys = server_keys.iter_mut().chain(&mut agency_keys).chain(&mut later_keys);
            testing::use_stand_in_signatures(&mut world, keys);
        }
        let mut world = Arc::new(world);
        if chains.begin_solo() {
            testing::keep_solo(&mut world);
        }
        Self {
            charter: world.detached(),
            world,
            hosts,
            is_impatient,
            has_standbys,
            server_keys,
            agency_keys,
            later_keys,
            genesis,
            chains,
            uses_ed25519,
            has_town,
            is_directed,
            has_reports,
            is_unscripted,
            has_defaults: false,
            sketch_bytes: None,
            segment_bytes: dice.among([32, 64, 128, 256]) << 10,
            latency: dice.micros(if has_bets { 10_000..=14_000 } else { 200..=20_000 }),
        }
    }

    /// When a tick is due, if the world starts on time and nobody changes its clock.
    pub fn due(&self, tick: Tick) -> Moment {
        Moment(PRELUDE_MS * 1_000) + Duration::from_secs(tick.0.into()) / self.world.tick_hz()
    }

    pub fn has_spares(&self) -> bool {
        self.hosts.len() > self.charter.edition().servers().len()
    }

    pub fn changes_agencies(&self) -> bool {
        !self.later_keys.is_empty()
    }

    /// The agency's last key, if it is expelled by then.
    pub fn key_in(&self, edition: &Edition, agency: AgencyId) -> &SecretKey {
        let mut keys = self.agency_keys.iter().chain(&self.later_keys);
        keys.find(|it| it.public() == edition.agency(agency).key).expect("the stage has every key")
    }

    pub fn rects(&self) -> Vec<Rect> {
        self.world.regions().iter().map(|region| region.bounds).collect()
    }
}

/// Gives the regions to one group, or the west of them to one and the east to another.
fn gather(dice: &mut Dice, regions: &mut [RegionPlan]) {
    let mut regions = Vec::from_iter(regions);
    regions.sort_by_key(|region| region.bounds.min.x);
    let size = regions.len().div_ceil(dice.among([1, 2]));
    for patch in regions.chunks_mut(size) {
        let crew = patch[0].servers.clone();
        patch.iter_mut().for_each(|region| region.servers.clone_from(&crew));
    }
}

fn limits(dice: &mut Dice) -> Limits {
    let checkpoint_ticks = dice.scale(6..=80) as u32;
    Limits {
        open_releases: dice.among([1, 2, 4, 1_000]),
        open_ticks: dice.scale(2..=40) as u32,
        // The least lets about one entity a tick through, so that the window holds some.
        border_bytes_per_s: dice.among([2_000, 10_000, Limits::default().border_bytes_per_s]),
        prompt_ticks: dice.roll(0..10),
        checkpoint_ticks,
        checkpoint_delay_ticks: dice.roll(1..checkpoint_ticks.min(15)),
        keep_ticks: dice.scale(30..=120) as u32,
        // The least is smaller than one list, so that honest traffic sometimes fills the mempool
        // too.
        mempool_bytes: shrunk(dice, Limits::default().mempool_bytes, 1 << 10),
        // The least holds a leader's messages for about four heights.
        early_bytes: shrunk(dice, Limits::default().early_bytes, 16 << 10),
        ..Limits::default()
    }
}

/// Draws a limit on memory. It is usually so small that a run of a few seconds reaches it, and
/// sometimes it is the real default.
fn shrunk(dice: &mut Dice, real: u32, least: u64) -> u32 {
    if dice.percent(25) { real } else { dice.scale(least..=128 << 10) as u32 }
}

pub fn agency(dice: &mut Dice, key: &SecretKey, number: u16) -> Agency {
    let real = Quotas::DEFAULT;
    let quotas = Quotas {
        entities_max: dice.among([3, 5, 100, 100]),
        held_bytes_max: dice.among([HELD_BYTES_LEAST, real.held_bytes_max, real.held_bytes_max]),
        records_max: real.records_max,
        commands_max: dice.among([2, 8, 1_000]),
        command_bytes_per_s: dice.among([COMMAND_BYTES_LEAST, 16_000, real.command_bytes_per_s]),
        motion_bytes_per_s: dice.among([500, 8_000, real.motion_bytes_per_s]),
        motion_bytes_per_tick: dice.among([100, 4_000, real.motion_bytes_per_tick]),
        patch_bytes_per_s: 0,
    };
    // Small rates are lent little or nothing, so that their agencies are still throttled.
    let patch_bytes_per_s = match quotas.command_bytes_per_s.min(quotas.motion_bytes_per_s) {
        ..8_000 => 0,
        8_000..=16_000 => 12_000,
        _ => real.patch_bytes_per_s,
    };
    let quotas = Quotas { patch_bytes_per_s, ..quotas };
    Agency { name: format!("agency-{number}"), key: key.public(), quotas }
}

/// Cuts the largest rectangle again and again. Cuts at the half make four corners meet.
fn tiling(dice: &mut Dice, count: usize) -> Vec<Rect> {
    let max = Point { x: dice.roll(30_000..70_000), y: dice.roll(30_000..70_000) };
    let mut rects = vec![Rect { min: Point::default(), max }];
    while rects.len() < count {
        rects.sort_by_key(Rect::area);
        let whole = rects.pop().expect("the world is never empty");
        let (mut first, mut second) = (whole, whole);
        let share = if dice.percent(50) { 50 } else { dice.roll(10..90) };
        let cut = |from: i32, to: i32| from + (to - from) * share / 100;
        if whole.max.x - whole.min.x > whole.max.y - whole.min.y {
            first.max.x = cut(whole.min.x, whole.max.x);
            second.min.x = first.max.x;
        } else {
            first.max.y = cut(whole.min.y, whole.max.y);
            second.min.y = first.max.y;
        }
        rects.extend([first, second]);
    }
    rects
}

fn founder(dice: &mut Dice, rects: &[Rect], home: Rect, tick_hz: u32) -> Entity {
    let Spawn { kind, at, speed, plan, attributes, .. } = newcomer(dice, rects, home);
    let agency = AgencyId(dice.roll(0..COMMANDING_AGENCIES));
    let entity = Entity { speed, plan, attributes, ..Entity::still(kind, agency, at) };
    StandardRules::set_off(entity, Tick(0), tick_hz)
}

/// Those that drive to and fro between the middle of their home and of another region.
fn shuttles(dice: &mut Dice, rects: &[Rect], home: Rect, tick_hz: u32) -> Vec<Entity> {
    let middle = |Rect { min, max }| Point { x: (min.x + max.x) / 2, y: (min.y + max.y) / 2 };
    let shuttle = |_| {
        let abroad = dice.pick(rects.iter().filter(|it| **it != home)).expect("there are two");
        let plan = Plan::Patrol(middle(home), middle(*abroad));
        let still = Entity::still(Kind::Vehicle, AgencyId(0), place(dice, home));
        StandardRules::set_off(Entity { speed: SPEED_MOST, plan, ..still }, Tick(0), tick_hz)
    };
    (0..8).map(shuttle).collect()
}

pub fn newcomer(dice: &mut Dice, rects: &[Rect], home: Rect) -> Spawn {
    let kinds =
        [Kind::Person, Kind::Person, Kind::Vehicle, Kind::Vehicle, Kind::Aircraft, Kind::Fire];
    Spawn {
        kind: dice.among(kinds),
        at: place(dice, home),
        speed: speed(dice),
        plan: plan(dice, rects),
        attributes: attributes(dice),
        label: Default::default(),
    }
}

pub fn speed(dice: &mut Dice) -> u32 {
    dice.scale(8_000..=SPEED_MOST.into()) as u32
}

/// Half of them are text, and so give their entity a name.
pub fn attributes(dice: &mut Dice) -> Attributes {
    let bytes = dice.bytes();
    let bytes = if bytes[31].is_multiple_of(2) { bytes.map(|it| b'a' + it % 26) } else { bytes };
    bytes[..dice.roll(0..32)].into()
}

pub fn heading(dice: &mut Dice) -> Velocity {
    let (along, across) = (dice.among([-3, -1, 1, 3]), dice.roll(-3..=3));
    dice.among([Velocity { x: along, y: across }, Velocity { x: across, y: along }])
}

/// Often on an edge or at a corner.
pub fn place(dice: &mut Dice, Rect { min, max }: Rect) -> Point {
    let mut within = |from: i32, to: i32| {
        let anywhere = dice.roll(from..to);
        dice.among([from, to - 1, anywhere, anywhere])
    };
    Point { x: within(min.x, max.x), y: within(min.y, max.y) }
}

pub fn plan(dice: &mut Dice, rects: &[Rect]) -> Plan {
    let [a, b, c] = [(); 3].map(|()| {
        let rect = rects[dice.roll(0..rects.len())];
        place(dice, rect)
    });
    match dice.roll(0..12) {
        0 => Plan::Stop,
        1 => Plan::Goto(a),
        2 => Plan::Route(Arc::new(vec![a, b, c])),
        3 => Plan::Orbit { centre: a, radius: dice.roll(5_000..30_000) },
        4..6 => Plan::Patrol(a, b),
        6..9 => Plan::Wander { turn_ticks: dice.roll(5..60) },
        _ => Plan::Coast(heading(dice)),
    }
}
