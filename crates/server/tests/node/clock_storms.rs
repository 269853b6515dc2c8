//! Random changes of the clock, while servers are off, deaf or unheard, and f agencies plan.
//!
//! The liars' servers vote like any other. But the test also speaks for them: it keeps every motion, and
//! all that any server says of the clock, and shows some of it to some, however late.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_group::CouncilMessage;
use baton_protocol::ClockChange::*;

use crate::{cluster::*, crews::*};

/// The same seed always gives the same story.
pub struct Dice(pub Hash);

impl Dice {
    pub fn below(&mut self, n: usize) -> usize {
        self.0 = Hash(*blake3::hash(&self.0.0).as_bytes());
        usize::from(u16::from_le_bytes([self.0.0[0], self.0.0[1]])) % n
    }

    fn some(&mut self, all: &[u16], percent: usize) -> Vec<u16> {
        all.iter().copied().filter(|_| self.below(100) < percent).collect()
    }
}

struct Storm {
    crews: Crews,
    dice: Dice,
    honest: Vec<u16>,
    liars: Vec<u16>,
    /// Each with its sender.
    hoard: Vec<(u16, Message)>,
    /// Every entry that any server has passed on.
    log: BTreeMap<(EditionId, Height), Hashed<ClockEntry>>,
}

impl Storm {
    fn new(seed: u32) -> Self {
        let (f, mut dice) = ([1, 1, 2, 1, 2, 1][seed as usize % 6], Dice(Hash::default()));
        dice.0.0[..4].copy_from_slice(&seed.to_le_bytes());
        let crews = Crews::bearing(f, |charter| charter.limits.lease_s = [10, 600][dice.below(2)]);
        let (size, first) = (3 * u16::from(f) + 1, dice.below(2) as u16);
        let lies = |server: &u16| (first..first + u16::from(f)).contains(&(server % size));
        let (liars, honest) = (0..=2 * size).partition(lies);
        Self { crews, dice, honest, liars, hoard: Vec::new(), log: BTreeMap::new() }
    }

    /// The honest servers that are on, and have a seat.
    fn serving(&self) -> Vec<u16> {
        let has_seat = |it| self.crews.fixture.world.edition().hosted_by(ServerId(it)).count() > 0;
        self.honest.iter().copied().filter(|it| self.crews.is_on(*it) && has_seat(*it)).collect()
    }

    /// Word of the clock gets only from the `heard` to the `hearing`, and to and from the liars.
    fn run(&mut self, ms: u64, heard: &[u16], hearing: &[u16]) {
        let Self { crews, liars, hoard, log, .. } = self;
        crews.run_screening(ms, |from, to, message| {
            match message {
                Message::Clock(news) => {
                    for entry in news.entry.iter().map(|it| &it.entry) {
                        assert_eq!(
                            log.entry(entry.rank()).or_insert(entry.clone()),
                            entry,
                            "a fork"
                        );
                    }
                }
                Message::Council(_) => {}
                _ => return true,
            }
            hoard.extend(liars.contains(&to).then(|| (from, message.clone())));
            [(heard, from), (hearing, to)]
                .iter()
                .all(|(all, it)| all.contains(it) || liars.contains(it))
        });
    }

    /// A director drafts by what one server holds, and reaches only these.
    fn direct(&mut self, changes: &[ClockChange], reached: &[u16]) -> Option<Arc<SignedMotion>> {
        let (serving, world) = (self.serving(), self.crews.fixture.world.clone());
        let clock = self.crews.node(*serving.get(self.dice.below(serving.len().max(1)))?).clock();
        let now_us = self.crews.unix_us();
        let mut drafts = changes.iter().map(|it| clock.draft(&world, *it, now_us + 500_000));
        let signed =
            self.crews.fixture.agree(drafts.find(|it| clock.preview(&world, it, now_us).is_ok())?);
        let frame = encode(&Request::Motion(signed.clone()));
        for server in reached {
            let event = LinkEvent::Frame(CLIENT, frame.clone().into());
            self.crews.testnet.deliver(ServerId(*server), event);
        }
        self.hoard.push((self.liars[0], Message::Council(CouncilMessage::Motion(signed.clone()))));
        Some(signed)
    }

    /// Some of what has been kept arrives now: from a liar, or from its own sender after a long delay.
    fn show(&mut self, to: &[u16], count: usize) {
        for _ in 0..count.min(self.hoard.len()) {
            let (from, message) = self.hoard[self.dice.below(self.hoard.len())].clone();
            let from = [from, self.liars[0]][self.dice.below(2)];
            to.iter().for_each(|to| self.crews.tell(from, *to, HOME, message.clone()));
        }
    }

    fn switch(&mut self, servers: &[u16], on: bool) {
        for server in servers.iter().copied() {
            match (self.crews.is_on(server), on) {
                (false, true) => self.crews.switch_on(server),
                (true, false) => self.crews.switch_off(server),
                _ => {}
            }
        }
    }

    fn rage(&mut self) {
        let (honest, everyone) = (self.honest.clone(), [&self.honest[..], &self.liars].concat());
        let (percent, amends_at) = ([30, 60, 80, 100][self.dice.below(4)], self.dice.below(30));
        for turn in 0..4 + self.dice.below(12) {
            if turn == 0 || self.dice.below(2) == 0 {
                let speed = baton_protocol::Speed::times([0.5, 1.0, 2.0][self.dice.below(3)]);
                let wishes = [Pause, Speed(speed.unwrap()), Step(200), Resume(None)];
                let (first, reached) = (self.dice.below(4), self.dice.some(&honest, 80));
                self.direct(&wishes[first..], &reached);
            }
            if turn == amends_at {
                self.crews.reseat(0);
            }
            let (heard, hearing) = (self.dice.some(&honest, percent), self.dice.some(&honest, 70));
            self.run(5, &heard, &hearing);
            let shown = self.dice.some(&honest, 30);
            self.show(&shown, 20);
            let ms = [3, 500, 3_000, 6_000, 6_000, 20_000][self.dice.below(6)];
            self.run(ms, &heard, &hearing);
            let (off, on) = (self.dice.some(&everyone, 8), self.dice.some(&everyone, 80));
            self.switch(&off, false);
            self.switch(&on, true);
        }
    }

    /// The honest servers hold one schedule, with every decision that anyone has seen, and play every
    /// tick of it and no other. Returns how many motions have been decided.
    fn assert_settled(&self) -> u64 {
        let motions = Vec::from_iter(self.log.values().map(|entry| entry.motions));
        assert!(motions.is_sorted(), "a decision was undone: {motions:?}");
        let nodes = Vec::from_iter(self.serving().into_iter().map(|it| self.crews.node(it)));
        for node in &nodes {
            let (due, status) = (node.schedule().tick_at(self.crews.unix_us()), node.status());
            let is_level = |it: &ReplicaStatus| (due.minus(2)..=due).contains(&it.tick);
            assert!(status.replicas.iter().all(is_level), "{due}: {status:?}");
            assert_eq!(node.schedule(), nodes[0].schedule());
        }
        let held =
            BTreeSet::from_iter(self.serving().into_iter().map(|it| self.crews.entry(it).motions));
        assert_eq!(held, BTreeSet::from_iter(motions.last().copied()));
        motions[motions.len() - 1]
    }

    fn calm_down(&mut self) {
        let (honest, liars) = (self.honest.clone(), self.liars.clone());
        self.switch(&honest, true);
        self.switch(&liars, false);
        self.run(70_000, &honest, &honest);
        self.assert_settled();
        let settled = self.crews.node(self.serving()[0]).schedule().clone();
        self.show(&honest, 300);
        self.run(5_000, &honest, &honest);
        let motions = self.assert_settled();
        assert_eq!(*self.crews.node(self.serving()[0]).schedule(), settled, "one was brought out");
        let last = self.direct(&[Resume(None), Pause], &honest).unwrap();
        self.run(5_000, &honest, &honest);
        let decision = Decision { motion: last.motion.hash(), refusal: None };
        assert_eq!(self.assert_settled(), motions + 1);
        assert_eq!(self.crews.entry(self.serving()[0]).decision, Some(decision));
    }
}

#[test]
fn after_any_storm_the_servers_hold_one_schedule_that_no_kept_signatures_can_change() {
    for seed in 0..24 {
        println!("seed {seed}");
        let mut storm = Storm::new(seed);
        storm.rage();
        storm.calm_down();
    }
}
