//! Servers that are short of CPU, in made-up time: each runs only now and then.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use baton_group::Path;
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Job, Machine, Node, ServerError,
    testing::{self, MemoryDisk, TestNet},
};

const SECOND: Duration = Duration::from_secs(1);
/// Each server leads two of them at first.
const REGIONS: u16 = 8;

/// A server that waits for the processor before each step, for up to `wait_max_us`.
struct Starved {
    node: Node,
    wait_max_us: u64,
    unread: Vec<LinkEvent>,
    next_turn: Moment,
    dice: blake3::OutputReader,
    /// How many ticks its slowest region was behind, at each of its steps.
    lags: Vec<u32>,
    /// The ticks of each block that it has built, and how long it takes over one.
    built: Arc<Mutex<Vec<u32>>>,
    tick_takes: Duration,
}

impl Machine for Starved {
    fn peers(&self) -> Vec<ServerId> {
        self.node.peers()
    }

    fn handle(&mut self, _: Now, event: LinkEvent, _: &mut dyn Outlet) {
        self.unread.push(event);
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        if now.steady < self.next_turn {
            return Ok(self.next_turn);
        }
        let slowest = self.node.status().replicas.iter().map(|it| it.tick).min().unwrap();
        self.lags.push(Tick((now.steady.0 / 50_000) as u32).since(slowest));
        self.unread.drain(..).for_each(|event| self.node.handle(now, event, out));
        let before = self.built.lock().unwrap().len();
        let wake = self.node.step(now, out)?;
        let busy = self.tick_takes * self.built.lock().unwrap()[before..].iter().sum();
        let mut roll = [0; 8];
        self.dice.fill(&mut roll);
        self.next_turn =
            Moment(now.steady.0 + u64::from_le_bytes(roll) % (self.wait_max_us + 1)) + busy;
        Ok(wake.max(self.next_turn))
    }

    fn take_job(&mut self) -> Option<Job> {
        self.node.take_job()
    }
}

struct Patch(TestNet<Starved>);

impl Patch {
    fn calm() -> Self {
        let fixture = Fixture::grid(REGIONS, 1, 1);
        let mut patch = Self(TestNet::new(fixture.world.clone(), |server| {
            let disk = Arc::new(MemoryDisk::default());
            testing::init_disk(&fixture, server, disk.clone());
            Starved {
                node: testing::start(&fixture, server, disk, Moment(0)).unwrap(),
                wait_max_us: 0,
                unread: Vec::new(),
                lags: Vec::new(),
                built: Arc::default(),
                tick_takes: Duration::ZERO,
                next_turn: Moment(0),
                dice: blake3::Hasher::new().update(&encode(&server)).finalize_xof(),
            }
        }));
        patch.run([0; 4], 2 * SECOND);
        patch
    }

    fn run(&mut self, waits_max_ms: [u64; 4], time: Duration) {
        for (server, wait_max_ms) in self.0.machines.iter_mut().zip(waits_max_ms) {
            server.wait_max_us = wait_max_ms * 1_000;
        }
        self.0.run_for(time, |_, _, _| {});
    }

    /// As the last server has them.
    fn replicas(&self) -> Vec<ReplicaStatus> {
        self.0.machines[3].node.status().replicas
    }

    fn leader_changes(&self) -> u64 {
        self.replicas().iter().map(|replica| replica.leader_changes).sum()
    }

    fn failed_rounds(&self) -> u64 {
        self.0.machines[3].node.paths().get(&Path::RoundFailed).copied().unwrap_or(0)
    }

    /// Whoever leads waits so long for 10 s, and its mates so long. Returns how many regions it still leads.
    fn starve_leader(&mut self, wait_max_ms: u64, mates_ms: u64) -> usize {
        let (leader, mut waits) = (self.replicas()[0].leader, [mates_ms; 4]);
        waits[leader.index()] = wait_max_ms;
        self.run(waits, 10 * SECOND);
        self.regions_led_by(leader)
    }

    fn regions_led_by(&self, seat: Seat) -> usize {
        self.replicas().iter().filter(|replica| replica.leader == seat).count()
    }

    fn ticks_behind(&self) -> u32 {
        let present = Tick((self.0.now.0 / 50_000) as u32);
        self.replicas().iter().map(|replica| present.since(replica.tick)).max().unwrap()
    }
}

#[test]
fn starved_groups_fail_no_round_and_are_punctual_again_afterwards() {
    let mut patch = Patch::calm();
    let mut waits = [300, 300, 40, 40];
    patch.run(waits, 5 * SECOND);
    // Until the queueing delay has been measured, a late leader may as well be a silent one.
    let at_onset = patch.failed_rounds();
    // Every quorum has a slow member, so no change of leader can help.
    for _ in 0..8 {
        waits.rotate_left(1);
        patch.run(waits, 10 * SECOND);
        assert!(patch.ticks_behind() <= 2 * BLOCK_TICKS_MAX);
    }
    let mut lags = patch.0.machines[3].lags.clone();
    lags.sort();
    let (median, worst) = (lags[lags.len() / 2], lags[lags.len() - 1]);
    assert!(
        median <= 16 && worst <= 39,
        "{median} ticks behind at the median, and {worst} at worst"
    );
    patch.run([0; 4], 2 * SECOND);
    assert!(patch.ticks_behind() <= 1);
    assert_eq!(patch.failed_rounds(), at_onset);
}

#[test]
fn a_lasting_overload_is_no_excuse_for_a_leader_that_is_twice_as_slow_as_its_mates() {
    let mut patch = Patch::calm();
    patch.run([150; 4], 60 * SECOND);
    assert_eq!(patch.starve_leader(300, 150), 0);
}

#[test]
fn a_leader_cannot_excuse_itself_by_being_slow_with_its_heartbeats_too() {
    let mut patch = Patch::calm();
    patch.run([100, 0, 0, 0], 10 * SECOND);
    assert_eq!(patch.regions_led_by(Seat(0)), 0);
    assert_eq!(patch.leader_changes(), REGIONS.into(), "and no other leader is deposed");
}

#[test]
fn a_starved_group_still_replaces_a_leader_that_is_far_slower_than_its_mates() {
    let mut patch = Patch::calm();
    patch.run([30; 4], 5 * SECOND);
    assert_eq!(patch.starve_leader(600, 30), 0);
}

#[test]
fn patience_ends_with_the_overload() {
    let mut patch = Patch::calm();
    patch.run([250; 4], 20 * SECOND);
    patch.run([0; 4], 60 * SECOND);
    assert_eq!(patch.starve_leader(100, 0), 0);
}

#[test]
fn a_leader_that_is_behind_builds_long_blocks_but_none_that_takes_it_seconds() {
    let mut patch = Patch::calm();
    for server in &mut patch.0.machines {
        let built = server.built.clone();
        server.tick_takes = Duration::from_millis(80);
        server.node.build_blocks_with(Arc::new(move |region, seat, inputs| {
            let ticks = (region.id() == RegionId(0)).then_some(inputs.ticks.len() as u32);
            built.lock().unwrap().extend(ticks);
            region.stage(seat, inputs)
        }));
    }
    patch.run([0; 4], 20 * SECOND);
    assert!(patch.ticks_behind() > 2 * BLOCK_TICKS_MAX);
    let built = patch.0.machines.iter().flat_map(|it| it.built.lock().unwrap().clone());
    let mut built = Vec::from_iter(built);
    built.sort();
    // Only building is slow here, so a new leader's first block is longer.
    assert_eq!(built[built.len() / 2], 8, "{built:?}");
    patch.0.machines.iter_mut().for_each(|server| server.tick_takes = Duration::ZERO);
    patch.run([0; 4], 6 * SECOND);
    assert!(patch.ticks_behind() <= 1);
}
