//! What a region's ticks cost, on one core: `cargo run --release -p baton-region --example ticks`.
//!
//! Name parts to run only those: `memory`, `idle`, `server`, `town`, `commands`, `checkpoint`,
//! `stampede`, `jam`, `shares`. Three more words give the index work. With `named` everyone's
//! attributes are a name of their own, with `labelled` everyone has a label, and with `engines` one in 200 has.

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::{
    hint::black_box,
    mem,
    sync::{Arc, LazyLock},
    time::Instant,
};

use baton_protocol::{testing::Fixture, *};
use baton_region::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HZ: u32 = 20;
/// Each region's side, so that about as many walkers cross as in the evacuation.
const SIDE: i32 = 1_000_000;
static NAMING: LazyLock<[bool; 3]> = LazyLock::new(|| {
    ["named", "labelled", "engines"].map(|word| std::env::args().any(|it| it == word))
});

/// With the word `guarded`, commands have guards, and so leave marks.
static ARE_GUARDED: LazyLock<bool> = LazyLock::new(|| std::env::args().any(|it| it == "guarded"));

fn main() {
    let parts: [(&str, fn()); 9] = [
        ("memory", memory),
        ("idle", idle),
        ("server", server),
        ("town", town),
        ("commands", commands),
        ("checkpoint", checkpoint),
        ("stampede", stampede),
        ("jam", jam),
        ("shares", shares),
    ];
    let wanted: Vec<_> = std::env::args().skip(1).collect();
    for (name, part) in parts {
        if wanted.is_empty() || wanted.iter().any(|it| it == name) {
            part();
        }
    }
}

/// Regions that tick in turn, as on one server, and pass each other's batches on.
struct Bench {
    world: Arc<World>,
    regions: Vec<Region>,
    inboxes: Vec<TickInputs>,
    /// Kept until cleared, as by a worker that is slow to write them.
    captures: Vec<Arc<Capture>>,
    events: u64,
    /// The last tick's.
    blocks: Vec<Staged>,
}

impl Bench {
    fn new(columns: u16, rows: u16, populate: impl Fn(RegionId, Point) -> Vec<Entity>) -> Self {
        Self::with_limits(columns, rows, populate, |_| {})
    }

    fn with_limits(
        columns: u16,
        rows: u16,
        populate: impl Fn(RegionId, Point) -> Vec<Entity>,
        adjust: impl FnOnce(&mut Limits),
    ) -> Self {
        let grow = |point: Point| {
            let factor = SIDE / Fixture::REGION_SIDE_MM;
            Point { x: point.x * factor, y: point.y * factor }
        };
        let populate = |region, bounds: Rect| populate(region, grow(bounds.min));
        let fixture = Fixture::with(columns, rows, 1, populate, |charter| {
            adjust(&mut charter.limits);
            for RegionPlan { bounds, .. } in &mut charter.regions {
                *bounds = Rect { min: grow(bounds.min), max: grow(bounds.max) };
            }
        });
        let restore = |(bytes, id): (&Vec<u8>, RegionId)| {
            Region::restore(fixture.world.clone(), Arc::new(StandardRules), id, bytes).unwrap()
        };
        let ids = fixture.world.region_ids();
        let regions: Vec<_> = fixture.genesis.iter().zip(ids).map(restore).collect();
        let inboxes = vec![TickInputs::default(); regions.len()];
        let (captures, blocks) = Default::default();
        Self { world: fixture.world, regions, inboxes, captures, events: 0, blocks }
    }

    /// The microseconds that each region took.
    fn tick(&mut self) -> Vec<f64> {
        let inputs: Vec<_> = self.inboxes.iter_mut().map(mem::take).collect();
        let mut times = Vec::with_capacity(inputs.len());
        self.blocks.clear();
        for (region, tick) in self.regions.iter_mut().zip(inputs) {
            let inputs = Inputs { ticks: vec![tick], rejoins: Vec::new(), amending: None };
            let start = Instant::now();
            let staged = region.stage(Seat(0), &inputs).unwrap();
            let committed = region.commit();
            times.push(micros_since(start));
            self.events += u64::from(decode::<u32>(&staged.changes[4..8]).unwrap());
            for (to, _, batches) in committed.sent {
                let from = staged.header.region;
                self.inboxes[to.index()].batches.extend(batches.into_iter().map(|it| (from, it)));
            }
            // The work of a worker thread, so not timed.
            self.captures.extend(committed.checkpoint.inspect(|capture| _ = capture.id()));
            self.blocks.push(staged);
        }
        times
    }

    /// The microseconds that it takes to pack each of the last tick's blocks.
    fn pack(&self) -> impl Iterator<Item = f64> {
        self.blocks.iter().map(|Staged { header, changes }| {
            let start = Instant::now();
            black_box(pack_changes(&self.world, header.region, header.first_tick, changes));
            micros_since(start)
        })
    }

    /// Gives each region so many lists of so many steers, for some of the first that were born there.
    fn steer(&mut self, lists: u32, length: u32, among: u32) {
        for (region, inbox) in self.regions.iter().zip(&mut self.inboxes) {
            let (region, tick) = (region.id(), region.tip().tick.next());
            for client in 0..lists {
                let writer = Some(u64::from(client + 1).into());
                let guard = Guard { writer, here: tick.minus(1), ..Guard::default() };
                let command = |n: u32| {
                    let number = (tick.0 * lists + client) * length + n;
                    let serial = spread(number, 0x9e37_79b9) as u32 % among / 4 * 4 + client % 4;
                    let heading = Velocity { x: spread(number, 0xc13f_a9a9) - SIDE / 2, y: 1_000 };
                    Command {
                        number: number.into(),
                        after: None,
                        valid_from: tick,
                        valid_until: tick.plus(1_200),
                        order: Order::Pinned(EntityId::new(region, serial), Action::Steer(heading))
                            .with_guard(ARE_GUARDED.then_some(guard)),
                    }
                };
                let (agency, list) =
                    (AgencyId(client as u16 % 4), (0..length).map(command).collect());
                let client = ClientId(client.into());
                inbox.commands.push(Hashed::new(Commands { region, agency, client, tick, list }));
            }
        }
    }

    /// Every region's every tick, with checkpoints let go of at once.
    fn run(&mut self, ticks: u32) -> Vec<f64> {
        self.events = 0;
        let tick = |_| {
            self.captures.clear();
            self.tick()
        };
        (0..ticks).flat_map(tick).collect()
    }
}

fn micros_since(start: Instant) -> f64 {
    start.elapsed().as_secs_f64() * 1e6
}

fn summary(mut times: Vec<f64>) -> String {
    times.sort_by(f64::total_cmp);
    let at = |share: f64| times[((times.len() - 1) as f64 * share) as usize];
    let mean = times.iter().sum::<f64>() / times.len() as f64;
    format!("mean {mean:.1}, p50 {:.1}, p99 {:.1}, max {:.1} µs", at(0.5), at(0.99), at(1.0))
}

fn person(serial: u32, at: Point, plan: Plan, start: Tick) -> Entity {
    let [are_named, are_labelled, has_engines] = *NAMING;
    let name = || format!("{serial} at {}", at.x ^ at.y);
    let mut entity = Entity {
        id: EntityId(serial.into()),
        speed: 1_500,
        plan,
        attributes: if are_named { name().as_bytes().into() } else { [0; 16][..].into() },
        ..Entity::still(Kind::Person, AgencyId(serial as u16 % 4), at)
    };
    if are_labelled || (has_engines && serial.is_multiple_of(199)) {
        let label = LabelParts { name: name().parse().ok(), ..Default::default() };
        entity.extras.edit(|parts| parts.label = label.into());
    }
    StandardRules::set_off(entity, start, HZ)
}

/// An even spread over a region's side.
fn spread(serial: u32, step: u32) -> i32 {
    ((u64::from(serial.wrapping_mul(step)) * SIDE as u64) >> 32) as i32
}

fn walkers(count: u32, turn_ticks: u32) -> impl Fn(RegionId, Point) -> Vec<Entity> {
    move |_, corner| {
        let walker = |n| {
            let at = Point {
                x: corner.x + spread(n, 0xc13f_a9a9),
                y: corner.y + spread(n, 0x91e1_0da5),
            };
            person(n, at, Plan::Wander { turn_ticks }, Tick(0))
        };
        (0..count).map(walker).collect()
    }
}

/// Linux only. The second world's cost is measured, once the first has warmed the allocator.
fn memory() {
    let resident_bytes = || {
        let status = std::fs::read_to_string("/proc/self/status").ok()?;
        let line = status.lines().find(|line| line.starts_with("VmRSS:"))?;
        line.split_whitespace().nth(1)?.parse::<f64>().ok().map(|kb| kb * 1_024.0)
    };
    let world = || {
        let mut bench = Bench::new(10, 10, walkers(10_000, 200));
        bench.run(1_200);
        (bench, resident_bytes())
    };
    if let ((_first, Some(before)), (_second, Some(after))) = (world(), world()) {
        println!("memory, 100 regions of 10,000: {:.0} bytes an entity", (after - before) / 1e6);
    }
}

fn idle() {
    println!(
        "idle, 3 x 3 empty regions: {}",
        summary(Bench::new(3, 3, |_, _| Vec::new()).run(20_000))
    );
}

fn server() {
    let mut bench = Bench::new(5, 4, walkers(10_000, 200));
    let times = bench.run(2_400);
    let each = times.iter().sum::<f64>() * 1e3 / bench.events as f64;
    println!(
        "server, 20 regions of 10,000, 0.5% turning: {}; {each:.0} ns an event",
        summary(times)
    );
}

/// All the regions of the evacuation, so that each finds the caches as cold as on a server.
fn town() {
    let mut bench = Bench::new(16, 13, |region, corner| {
        let mut crowd = walkers(9_700, 600)(region, corner);
        for car in &mut crowd[6_300..] {
            let (speed, plan) = (14_000, Plan::Wander { turn_ticks: 300 });
            *car = StandardRules::set_off(Entity { speed, plan, ..car.clone() }, Tick(0), HZ);
        }
        crowd
    });
    steered("town, 208 regions of 9,700, 5 commands a tick", &mut bench, [5, 1, 3_400]);
}

fn commands() {
    let mut bench = Bench::new(1, 1, walkers(500_000, 600));
    steered("commands, 10,000 a tick among 500,000", &mut bench, [4, 2_500, 500_000]);
}

/// The hash shows that a change has left the results as they were.
fn steered(name: &str, bench: &mut Bench, [lists, length, among]: [u32; 3]) {
    let (mut executing, mut packing) = (Vec::new(), Vec::new());
    for _ in 0..600 {
        bench.steer(lists, length, among);
        executing.extend(bench.run(1));
        packing.extend(bench.pack());
    }
    let hash = bench.regions[bench.regions.len() / 2].tip().hash;
    println!("{name}: {}\n  packing: {}; ends at {hash:?}", summary(executing), summary(packing));
}

fn checkpoint() {
    let mut bench = Bench::new(1, 1, walkers(900_000, 200));
    println!("checkpoint, 900,000, 0.5% turning: before: {}", summary(bench.run(1_199)));
    println!("  the tick that takes it: {:.1} µs", bench.tick()[0]);
    println!(
        "  10 ticks while it is kept: {}",
        summary((0..10).flat_map(|_| bench.tick()).collect())
    );
    let start = Instant::now();
    let (_, bytes) = bench.captures[0].encode();
    println!("  encoding {} MB: {:.0} ms", bytes.len() >> 20, micros_since(start) / 1e3);
    println!("  10 ticks after: {}", summary(bench.run(10)));
}

fn stampede() {
    crowd("stampede", 3_000, 240, |_| {});
}

/// Four times as many come as the border lets through.
fn jam() {
    crowd("jam", 12_000, 60, |limits| limits.open_releases = 7_500);
}

/// So many a tick come to the border from region 0 to region 1, for so many ticks.
fn crowd(name: &str, per_tick: u32, ticks: u32, adjust: impl FnOnce(&mut Limits)) {
    let count = per_tick * ticks;
    let runner = |n: u32| {
        let y = spread(n, 0x91e1_0da5);
        let start = Tick(1 + spread(n, 0xc13f_a9a9) as u32 * ticks / SIDE as u32);
        person(n, Point { x: SIDE - 1, y }, Plan::Goto(Point { x: SIDE + 1_499, y }), start)
    };
    let crowd = |region| if region == RegionId(0) { 0..count } else { 0..0 };
    let mut bench = Bench::with_limits(2, 1, |it, _| crowd(it).map(runner).collect(), adjust);
    let mut times = Vec::new();
    while bench.regions[1].entity_count() < count.into() {
        times.extend(bench.run(1));
    }
    for (n, side) in ["source", "destination"].into_iter().enumerate() {
        let times = Vec::from_iter(times.iter().copied().skip(n).step_by(2));
        let each = times.iter().sum::<f64>() * 1e3 / f64::from(count);
        let hash = bench.regions[n].tip().hash;
        println!("{name}, {side}: {each:.0} ns a crossing; {}; ends at {hash:?}", summary(times));
    }
}

/// From none to all of the entities changing in each tick.
fn shares() {
    for turn_ticks in [u32::MAX, 1_000, 200, 25, 10, 7, 5, 3, 2, 1] {
        let mut bench = Bench::new(5, 4, walkers(10_000, turn_ticks));
        let ticks = turn_ticks.clamp(2, 20) * 20;
        let times = bench.run(ticks);
        let share = bench.events as f64 / f64::from(ticks) / 2_000.0;
        println!("shares, 20 regions of 10,000, {share:.2}% changing: {}", summary(times));
    }
}
