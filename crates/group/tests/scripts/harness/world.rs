//! Two rows of three regions, each column on its own servers, and chains of true blocks for them.

use std::sync::{Arc, LazyLock};

use baton_protocol::testing::Fixture;
use baton_region::{Region, StandardRules};

use super::*;

pub const HOME: RegionId = RegionId(0);
pub const EAST: RegionId = RegionId(1);
/// It borders on `EAST`, and not on `HOME`.
pub const FAR: RegionId = RegionId(2);
/// Another neighbour of `HOME`, on the same servers.
pub const NORTH: RegionId = RegionId(3);

/// The first seats of `HOME`. `A` leads at first, `B` proposes in round 1, and so on.
pub const A: ServerId = ServerId(0);
pub const B: ServerId = ServerId(1);
pub const C: ServerId = ServerId(2);
pub const D: ServerId = ServerId(3);

/// One entity leaves `HOME` for `EAST` in this tick. `EAST` sends one to `HOME` in each of the
/// ticks 1 to 3, and one to `FAR` in tick 1.
pub const DEPARTURE: Tick = Tick(5);
/// `HOME` takes a checkpoint at each multiple of this tick, and vouches for it two ticks later.
pub const CHECKPOINT_TICKS: u32 = 50;

/// An agency's quota of commands in one tick.
pub const COMMANDS_MAX: u32 = 10;

/// The world in which a group tolerates one fault, and the one in which it tolerates two.
pub static F1: LazyLock<Fixture> = LazyLock::new(|| fixture(1));
pub static F2: LazyLock<Fixture> = LazyLock::new(|| fixture(2));
/// The first of those, as an older release made it.
pub static FORMAT10: LazyLock<Fixture> =
    LazyLock::new(|| fixture_with(1, |it| it.format = Format(10)));

/// The first of those, where one entity is a crowd.
pub static CROWDED: LazyLock<Fixture> = LazyLock::new(|| {
    fixture_with(1, |charter| charter.limits.open_releases = baton_group::CROWDS_IN_A_WINDOW)
});

/// A story that amends its world needs one of its own.
pub fn fixture(f: u8) -> Fixture {
    fixture_with(f, |_| {})
}

/// The first world again, where an entity leaves `HOME` in `DEPARTURE` and in each of the 39 ticks after it.
pub static PROCESSION: LazyLock<Fixture> = LazyLock::new(|| with_departures(1, 40, |_| {}));

pub fn fixture_with(f: u8, change: impl Fn(&mut Charter)) -> Fixture {
    with_departures(f, 1, change)
}

pub fn with_departures(f: u8, count: u32, change: impl Fn(&mut Charter)) -> Fixture {
    departing_in(f, &Vec::from_iter(DEPARTURE.0..DEPARTURE.0 + count), change)
}

/// An entity leaves `HOME` for `EAST` in each of these ticks.
pub fn departing_in(f: u8, ticks: &[u32], change: impl Fn(&mut Charter)) -> Fixture {
    let size = 3 * u16::from(f) + 1;
    let keys = Vec::from_iter((0..3 * size).map(|n| SecretKey::from_seed([n as u8; 32])));
    let populate = |region, bounds: Rect| {
        let eastward = |tick| walker(bounds.max.x, 1, tick);
        let westward = |tick| walker(bounds.min.x, -1, tick);
        match region {
            HOME => ticks.iter().copied().map(eastward).collect(),
            EAST => vec![westward(1), westward(2), westward(3), eastward(1)],
            _ => Vec::new(),
        }
    };
    let fixture = Fixture::with(3, 2, f, populate, |charter| {
        let server = |n: u16| baton_protocol::Server {
            agency: AgencyId(n % size),
            key: keys[usize::from(n)].public(),
            address: format!("127.0.0.1:{}", 7_400 + n),
        };
        charter.servers = (0..3 * size).map(server).collect();
        for (plan, n) in charter.regions.iter_mut().zip((0..3).cycle()) {
            plan.servers = (n * size..(n + 1) * size).map(ServerId).collect();
        }
        charter.agencies.iter_mut().for_each(|agency| agency.quotas.commands_max = COMMANDS_MAX);
        charter.limits.checkpoint_ticks = CHECKPOINT_TICKS;
        charter.limits.checkpoint_delay_ticks = 2;
        change(charter);
    });
    Fixture { server_keys: keys, ..fixture.solo() }
}

/// A person who walks 100 mm a tick, and is released in `tick`, the last before it passes `border`.
fn walker(border: i32, direction: i32, tick: u32) -> Entity {
    let at = Point { x: border - direction * (100 * tick as i32 + 50), y: 50_000 };
    let velocity = Velocity { x: direction * 2_000, y: 0 };
    Entity {
        speed: 2_000,
        plan: Plan::Coast(velocity),
        motion: Motion { velocity, ..Motion::still(at, Tick(0)) },
        ..Entity::still(Kind::Person, AgencyId(0), at)
    }
}

pub fn seat(server: ServerId) -> Seat {
    Seat(server.0 as u8)
}

/// The inputs of one tick in which nothing comes in.
pub fn idle() -> Inputs {
    one_tick(TickInputs::default())
}

pub fn idle_for(ticks: usize) -> Inputs {
    Inputs { ticks: vec![TickInputs::default(); ticks], ..Inputs::default() }
}

pub fn one_tick(tick: TickInputs) -> Inputs {
    Inputs { ticks: vec![tick], ..Inputs::default() }
}

/// A chain that the story makes up for one region. Two of them make a fork.
pub struct Branch {
    fixture: &'static Fixture,
    region: Region,
    blocks: Vec<Arc<Block>>,
    /// The newest checkpoint, encoded.
    pub checkpoint: Vec<u8>,
}

impl Branch {
    pub fn new(fixture: &'static Fixture, id: RegionId) -> Self {
        let checkpoint = fixture.genesis[id.index()].clone();
        let region =
            Region::restore(fixture.world.clone(), Arc::new(StandardRules), id, &checkpoint);
        Self { fixture, region: region.unwrap(), blocks: Vec::new(), checkpoint }
    }

    /// A true block that could come next.
    pub fn draft(&mut self, leader: ServerId, inputs: Inputs) -> Arc<Block> {
        let header = self.region.stage(seat(leader), &inputs).unwrap().header;
        Arc::new(Block { header, inputs })
    }

    pub fn push(&mut self, leader: ServerId, inputs: Inputs) -> Arc<Block> {
        let block = self.draft(leader, inputs);
        if let Some(capture) = self.region.commit().checkpoint {
            self.checkpoint = capture.encode().1;
        }
        self.blocks.push(block.clone());
        block
    }

    /// Adds idle blocks of one tick each.
    pub fn grown(mut self, leader: ServerId, blocks: u32) -> Self {
        (0..blocks).for_each(|_| _ = self.push(leader, idle()));
        self
    }

    pub fn block(&self, height: u32) -> &Arc<Block> {
        &self.blocks[height as usize - 1]
    }

    pub fn commit(&self, height: u32) -> Arc<Commit> {
        Arc::new(self.fixture.certify(Header::clone(&self.block(height).header)))
    }

    pub fn head(&self) -> Arc<Commit> {
        self.commit(self.blocks.len() as u32)
    }

    /// The block at a height, as a mate would give it to one that is catching up.
    pub fn decided(&self, height: u32) -> (Arc<Commit>, Inputs) {
        (self.commit(height), self.block(height).inputs.clone())
    }

    /// The stream to a neighbour from batch `from` on, proven by the newest block.
    pub fn slice(&self, to: RegionId, from: usize) -> StreamSlice {
        let border = self.region.border(to).unwrap();
        let (old, new) = border.outbox.split_at(from);
        let start = old.iter().map(Hashed::hash).fold(border.outbox_start, Cursor::after);
        let (commit, heads) = (self.head(), self.region.heads().clone());
        wire::with_batches(
            &StreamSlice { commit, heads, to, start, batches: Vec::new(), rest: Vec::new() },
            new,
        )
    }
}
