//! Random changes of the clock, while servers are off, deaf or unheard, and f agencies plan.
//!
//! The liars' servers vote like any other, so that regions can pass horizons. But the test speaks for them
//! of the clock: it keeps every signature that an honest server sends, and shows some of them to some.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_group::ClockNews;
use baton_protocol::ClockChange::*;

use crate::{cluster::*, council::*};

/// The same seed always gives the same story.
struct Dice(Hash);

impl Dice {
    fn below(&mut self, n: usize) -> usize {
        self.0 = Hash(*blake3::hash(&self.0.0).as_bytes());
        usize::from(u16::from_le_bytes([self.0.0[0], self.0.0[1]])) % n
    }

    fn some(&mut self, all: &[u16], percent: usize) -> Vec<u16> {
        all.iter().copied().filter(|_| self.below(100) < percent).collect()
    }
}

/// All that the liars have of one schedule.
struct Hoard {
    signed: Arc<SignedSchedule>,
    receipts: Receipts,
    pledges: BTreeMap<RegionId, Pledges>,
}

struct Storm {
    council: Council,
    dice: Dice,
    honest: Vec<u16>,
    liars: Vec<u16>,
    hoards: BTreeMap<Rank, Hoard>,
    /// The highest that an honest server has told a contact it holds.
    highest: Rank,
}

impl Storm {
    fn new(seed: u32) -> Self {
        let (f, mut dice) = ([1, 1, 2, 1, 2, 1][seed as usize % 6], Dice(Hash::default()));
        dice.0.0[..4].copy_from_slice(&seed.to_le_bytes());
        let council = Council::bearing(f, |_| {});
        let (size, first) = (3 * u16::from(f) + 1, dice.below(2) as u16);
        let lies = |server: &u16| (first..first + u16::from(f)).contains(&(server % size));
        let (liars, honest) = (0..=2 * size).partition(lies);
        let highest = council.fixture.world.first_schedule().rank();
        Self { council, dice, honest, liars, hoards: BTreeMap::new(), highest }
    }

    /// The honest servers that are on, and have a seat.
    fn serving(&self) -> Vec<u16> {
        let has_seat =
            |it| self.council.fixture.world.edition().hosted_by(ServerId(it)).count() > 0;
        self.honest.iter().copied().filter(|it| self.council.is_on(*it) && has_seat(*it)).collect()
    }

    fn ranks(&self) -> BTreeSet<Rank> {
        let rank = |it| self.council.node(it).clock().agreed(&self.council.fixture.world).rank();
        self.serving().into_iter().map(rank).collect()
    }

    /// News of the clock gets only from the `heard` to the `hearing`, and to the liars.
    fn run(&mut self, ms: u64, heard: &[u16], hearing: &[u16]) {
        let (world, Self { council, liars, hoards, highest, .. }) =
            (self.council.fixture.world.clone(), self);
        let mut note = |news: &ClockNews| {
            let Some(rank) = news.schedule.as_ref().map(|it| it.schedule.rank()) else { return };
            let (hoard, region) = (hoards.get_mut(&rank).unwrap(), news.pledges.region());
            hoard.receipts.gather(&world, (rank.id(), &news.receipts), |_| true).unwrap();
            let pledges = hoard.pledges.entry(region).or_insert(Pledges::none(region));
            pledges.gather(&world, (rank.id(), &news.pledges), |_| true).unwrap();
            if news.holds == rank.id() {
                *highest = rank.max(*highest);
            }
        };
        council.testnet.run_altering(Duration::from_millis(ms), |from, to, frame| {
            let Link::Server(to) = to else { return };
            let mut sent = decode::<PeerFrame>(frame).unwrap();
            sent.envelopes.retain(|it| match &it.message {
                Message::Clock(_) if liars.contains(&from.0) => false,
                Message::Clock(news) => {
                    note(news);
                    let is_held = news.schedule.iter().all(|it| it.schedule.id() == news.holds);
                    (heard.contains(&from.0) && hearing.contains(&to.0))
                        || (is_held && liars.contains(&to.0))
                }
                _ => true,
            });
            *frame = encode(&sent).into();
        });
    }

    /// A director drafts by what one server holds, and reaches only these.
    fn direct(&mut self, changes: &[ClockChange], reached: &[u16]) -> Option<Rank> {
        let (serving, world) = (self.serving(), self.council.fixture.world.clone());
        let clock = self.council.node(*serving.get(self.dice.below(serving.len().max(1)))?).clock();
        let now_us = self.council.unix_us();
        let changes = if clock.interrupted_at.is_some() { &[CatchUp] } else { changes };
        let draft =
            changes.iter().find_map(|it| clock.draft(&world, *it, now_us + 500_000).ok())?;
        let signed = self.council.fixture.agree(draft.drafted_at(now_us));
        let (rank, frame) = (signed.schedule.rank(), encode(&Request::Schedule(signed.clone())));
        for server in reached {
            let event = LinkEvent::Frame(CLIENT, frame.clone().into());
            self.council.testnet.deliver(ServerId(*server), event);
        }
        let hoard = Hoard { signed, receipts: Receipts::default(), pledges: BTreeMap::new() };
        self.hoards.entry(rank).or_insert(hoard);
        Some(rank)
    }

    /// The liars show what they have of the newest schedules, with their own signatures.
    fn show(&mut self, to: &[u16], with_kept_pledges: bool) {
        let (world, keys) = (self.council.fixture.world.clone(), &self.council.fixture.server_keys);
        let mut all = Vec::new();
        for (rank, hoard) in self.hoards.iter().rev().take(2) {
            for region in [HOME, ABROAD] {
                let (id, mut receipts) = (rank.id(), hoard.receipts.clone());
                let kept = hoard.pledges.get(&region).filter(|_| with_kept_pledges);
                let mut pledges = kept.cloned().unwrap_or(Pledges::none(region));
                for liar in self.liars.iter().copied().map(ServerId) {
                    let receipt = Receipts::by(liar, &keys[liar.index()], &world, id);
                    receipts.gather(&world, (id, &receipt), |_| true).unwrap();
                    let pledge = Pledges::by(liar, &keys[liar.index()], &world, (id, region));
                    pledges.gather(&world, (id, &pledge), |_| true).unwrap();
                }
                let schedule = Some(hoard.signed.clone());
                all.push(ClockNews {
                    holds: id,
                    schedule,
                    receipts,
                    pledges,
                    ..Default::default()
                });
            }
        }
        for (news, to) in all.iter().flat_map(|news| to.iter().map(move |to| (news, *to))) {
            for liar in &self.liars {
                self.council.tell(*liar, to, HOME, Message::Clock(news.clone()));
            }
        }
    }

    fn switch(&mut self, servers: &[u16], on: bool) {
        for server in servers.iter().copied() {
            match (self.council.is_on(server), on) {
                (false, true) => self.council.switch_on(server),
                (true, false) => self.council.switch_off(server),
                _ => {}
            }
        }
    }

    fn rage(&mut self) {
        let (honest, everyone) = (self.honest.clone(), [&self.honest[..], &self.liars].concat());
        let (percent, amends_at) = ([0, 0, 30, 60][self.dice.below(4)], self.dice.below(30));
        for turn in 0..4 + self.dice.below(12) {
            if turn == 0 || self.dice.below(6) == 0 {
                let speed = baton_protocol::Speed::times([0.5, 1.0, 2.0][self.dice.below(3)]);
                let wishes = [Pause, Speed(speed.unwrap()), Step(200), Resume(None)];
                let (first, reached) = (self.dice.below(4), self.dice.some(&honest, 80));
                self.direct(&wishes[first..], &reached);
            }
            if turn == amends_at && !self.liars.is_empty() {
                self.council.reseat(0);
            }
            let (heard, hearing) = (self.dice.some(&honest, percent), self.dice.some(&honest, 70));
            self.run(10, &heard, &hearing);
            let (shown, with_kept_pledges) = (self.dice.some(&honest, 15), self.dice.below(4) == 0);
            self.show(&shown, with_kept_pledges);
            let ms = [3, 500, 3_000, 6_000, 6_000, 9_000][self.dice.below(6)];
            self.run(ms, &heard, &hearing);
            let (off, on) = (self.dice.some(&everyone, 8), self.dice.some(&everyone, 80));
            self.switch(&off, false);
            self.switch(&on, true);
        }
    }

    /// The honest servers hold one schedule, which none has outranked, and play every tick of it.
    fn assert_settled(&self) -> Rank {
        let ranks = Vec::from_iter(self.ranks());
        assert!(ranks.len() == 1 && ranks[0] >= self.highest, "they hold {ranks:?}");
        for node in self.serving().into_iter().map(|it| self.council.node(it)) {
            let (due, status) = (node.schedule().tick_at(self.council.unix_us()), node.status());
            assert!(status.replicas.iter().all(|it| it.tick.plus(2) >= due), "{due}: {status:?}");
            assert!(!node.has_open_pledge(), "{status:?}");
        }
        ranks[0]
    }

    fn calm_down(&mut self) {
        let (honest, liars) = (self.honest.clone(), self.liars.clone());
        self.switch(&honest, true);
        self.switch(&liars, false);
        self.run(70_000, &honest, &honest);
        let settled = self.assert_settled();
        if self.council.node(self.serving()[0]).schedule().last_tick().is_none() {
            // The regions are further on than the liars' own pledges can buy, even at half speed.
            self.show(&honest, true);
            self.run(1_000, &honest, &honest);
            assert_eq!(self.assert_settled(), settled, "a kept schedule was brought out");
        }
        let last = self.direct(&[Resume(None), Pause, CatchUp], &honest);
        self.run(5_000, &honest, &honest);
        assert_eq!(Some(self.assert_settled()), last);
    }
}

#[test]
fn after_any_storm_the_servers_hold_one_schedule_that_no_kept_signatures_can_change() {
    for seed in (0..12).chain([86]) {
        println!("seed {seed}");
        let mut storm = Storm::new(seed);
        storm.rage();
        storm.calm_down();
    }
}
