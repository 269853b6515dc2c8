//! Groups whose messages wait in queues, and some of whose hosts keep taking their cores away.

use std::{cell::Cell, collections::BTreeMap, rc::Rc, time::Duration};

use baton_drill::{faults::LieOrder, scenario::Lie};
use baton_group::{Envelope, Message, Path};
use baton_protocol::{testing::Fixture, *};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    meddler::{AT_ONCE, meddle, open},
    net::{Host, Net, TICK, default_quotas, padding},
};

const REGION: RegionId = RegionId(0);
const MS: Duration = Duration::from_millis(1);

/// Four servers that are 30 ms apart. An agency gives each of them a command in every tick.
struct Group {
    net: Net,
    dice: ChaCha8Rng,
    /// The longest that a message waits on its way.
    queue_ms: u64,
    /// For how long each slow host stops its server on average. It does so for two fifths of the time.
    stops_ms: BTreeMap<u16, u64>,
    commands: Vec<(Moment, u16, SignedCommands)>,
    committed: Tick,
}

impl Group {
    fn new(seed: u64, queue_ms: u64, stops_ms: &[(u16, u64)]) -> Self {
        let mut group = Self {
            net: Net::new(Fixture::with(1, 1, 1, |_, _| Vec::new(), default_quotas), 30),
            dice: ChaCha8Rng::seed_from_u64(seed),
            queue_ms,
            stops_ms: stops_ms.iter().copied().collect(),
            commands: Vec::new(),
            committed: Tick(0),
        };
        group.lags_ms(100);
        group
    }

    fn hop(&mut self) -> Duration {
        Duration::from_millis(15 + self.dice.random_range(0..=self.queue_ms))
    }

    fn run_a_millisecond(&mut self) {
        let now = self.net.testnet.now;
        if now.0.is_multiple_of(10_000) {
            for (to, from) in (0..4).flat_map(|to| (0..4).map(move |from| (to, from))) {
                let hop = self.hop();
                self.net.testnet.machines[to].further.insert(ServerId(from), hop);
            }
        }
        if now.0.is_multiple_of(TICK.as_micros() as u64) {
            let list = self.net.sign(1, REGION, self.net.due().plus(2), padding(1));
            for to in 0..4 {
                let arrival = now + self.hop();
                self.commands.push((arrival, to, list.clone()));
            }
        }
        for (server, mean_ms) in &self.stops_ms {
            let until = &mut self.net.testnet.machines[usize::from(*server)].paused_until;
            if *until <= now && self.dice.random_range(0..3 * mean_ms) < 2 {
                *until = now + MS.mul_f64(-(*mean_ms as f64) * self.dice.random::<f64>().ln());
            }
        }
        let runs = |to: u16| self.net.testnet.machines[usize::from(to)].paused_until <= now;
        let due = Vec::from_iter(self.commands.extract_if(.., |it| it.0 <= now && runs(it.1)));
        due.iter().for_each(|(_, to, list)| self.net.submit(*to, list));
        self.net.run(MS);
    }

    fn run_ticks(&mut self, ticks: u32) {
        (0..(ticks * TICK).as_millis()).for_each(|_| self.run_a_millisecond());
    }

    /// Runs for so many ticks. Returns how long after its time each was first committed, shortest first.
    fn lags_ms(&mut self, ticks: u32) -> Vec<u64> {
        let mut lags = Vec::new();
        for _ in 0..(ticks * TICK).as_millis() {
            self.run_a_millisecond();
            let newest = self.statuses().map(|it| it.tick).max().unwrap();
            while self.committed < newest {
                self.committed = self.committed.next();
                let due_ms = u64::from(self.committed.0) * TICK.as_millis() as u64;
                lags.push((self.net.testnet.now.0 / 1_000).checked_sub(due_ms).expect("early"));
            }
        }
        lags.sort();
        lags
    }

    fn statuses(&self) -> impl Iterator<Item = ReplicaStatus> {
        self.net.testnet.machines.iter().filter_map(|it| match &it.host {
            Host::Honest(node) => Some(node.status().replicas.remove(0)),
            Host::Other(_) => None,
        })
    }

    fn leader(&self) -> u16 {
        self.statuses().max_by_key(|it| it.tick).unwrap().leader.0.into()
    }
}

#[test]
fn a_group_whose_messages_wait_in_queues_still_commits_a_hop_after_its_ticks_are_due() {
    let mut group = Group::new(0, 40, &[]);
    let lags = group.lags_ms(300);
    assert!(lags[lags.len() / 2] <= 15 + 30, "{lags:?}");
    let took = |path| (0..4).map(|server| group.net.took(server, path)).sum::<u64>();
    assert_eq!([Path::RoundFailed, Path::LeaderCensored].map(took), [0, 0]);
    assert!(took(Path::InputForwarded) < 20, "commands that race an early block are forwarded");
}

#[test]
fn the_usual_queues_are_not_probed_at_every_few_heights() {
    let (mut group, probes) = (Group::new(0, 60, &[]), Rc::new(Cell::new(0)));
    let counter = probes.clone();
    let says = move |_, to, it: &Envelope| {
        let is_probe = to == ServerId(0) && matches!(it.message, Message::Probe(_));
        counter.set(counter.get() + u32::from(is_probe));
        AT_ONCE
    };
    meddle(&mut group.net, 3, open(), Box::new(says));
    group.run_ticks(300);
    assert!(probes.get() < 15, "it has probed {} times", probes.get());
}

#[test]
fn a_head_start_shelters_no_late_leader_and_no_censor() {
    for (how, delay_ms) in [(Lie::Slow, 80), (Lie::Censor, 0), (Lie::Silent, 0)] {
        let mut group = Group::new(1, 40, &[]);
        let (liar, delay) = (group.leader(), Duration::from_millis(delay_ms));
        let accomplices = [ServerId(liar)].into();
        let order = LieOrder { fault: 0, how, delay, accomplices, target: None, from: None };
        group.net.corrupt(liar, order);
        group.lags_ms(20);
        assert_ne!(group.leader(), liar, "{how:?}");
    }
}

/// Its queues are so long that it has the whole head start. The shortest notices come too late for its locks.
#[test]
fn a_group_with_a_head_start_stops_with_the_clock_and_goes_on_with_it() {
    for notice_ms in [250, 300, 350, 400, 450, 500, 1_000] {
        let mut group = Group::new(notice_ms, 120, &[]);
        let asked = group.net.change_clock(ClockChange::Pause, notice_ms as i64 * 1_000);
        group.run_ticks(80);
        let stopped = group.net.due();
        assert!(group.statuses().all(|it| it.tick == stopped), "after {notice_ms} ms");
        assert!(stopped == asked || notice_ms < 1_000, "it stopped at {stopped}, not {asked}");
        group.net.change_clock(ClockChange::Resume(None), 1_000_000);
        group.run_ticks(80);
        assert!(group.statuses().all(|it| it.tick > stopped.plus(40)), "after {notice_ms} ms");
    }
}
