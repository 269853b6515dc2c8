//! Liars that plan for the order in which seats lead, while a crowd crosses and while none does.
//! `--nocapture` shows the figures that `journal/terms.md` quotes.

use std::{mem, time::Duration};

use baton_drill::{faults::LieOrder, scenario::Lie};
use baton_group::{CROWDS_IN_A_WINDOW, Path};
use baton_protocol::{testing::Fixture, *};

use crate::net::{Net, TICK, default_quotas};

const REGION: RegionId = RegionId(0);
const WITNESS: u16 = 1;
/// People cross from this tick on. The faults begin 20 ticks later, and last for `TICKS`.
const FIRST_TICK: i32 = 30;
const TICKS: i32 = 300;
/// So many in a tick are a crowd here.
const CROWD: i32 = 5;
const FEW: i32 = 1;
/// Time passes in steps of 5 ms, so a smaller difference means nothing.
const NOTICED_MS: u64 = 10;

struct Crossing {
    net: Net,
    per_tick: i32,
    round_trip_ms: u64,
}

/// What the witness saw during the faults.
#[derive(Debug)]
struct Outcome {
    /// By how many milliseconds the slowest ticks' people waited longer than nine in ten, longest first.
    waits: Vec<u64>,
    usual_ms: u64,
    /// How many blocks each seat was named for.
    turns: Vec<u32>,
    failed_rounds: u64,
    leader_changes: u64,
}

impl Crossing {
    fn new(f: u8, per_tick: i32, round_trip_ms: u64) -> Self {
        let people = |region, area: Rect| {
            let walker = |n: i32| {
                let x = area.min.x + 100 * (FIRST_TICK + n / per_tick) + 50;
                let (at, velocity) =
                    (Point { x, y: 1 + n % per_tick * 30 }, Velocity { x: -2_000, y: 0 });
                Entity {
                    speed: 2_000,
                    plan: Plan::Coast(velocity),
                    motion: Motion { velocity, ..Motion::still(at, Tick(0)) },
                    ..Entity::still(Kind::Person, AgencyId(2), at)
                }
            };
            (0..if region == REGION { 0 } else { per_tick * (20 + TICKS) }).map(walker).collect()
        };
        let fixture = Fixture::with(2, 1, f, people, |charter| {
            default_quotas(charter);
            charter.limits.open_releases = CROWD as u32 * CROWDS_IN_A_WINDOW;
        });
        let mut net = Net::new(fixture, round_trip_ms);
        net.run(TICK * (FIRST_TICK as u32 + 20));
        Self { net, per_tick, round_trip_ms }
    }

    fn status(&self) -> ReplicaStatus {
        self.net.node(WITNESS).status().replicas.remove(0)
    }

    fn under(mut self, liars: &[u16], how: Lie, delay_ms: u64) -> Outcome {
        let accomplices = liars.iter().copied().map(ServerId).collect();
        let delay = Duration::from_millis(delay_ms);
        let order = LieOrder { fault: 0, how, delay, accomplices, target: None, from: None };
        liars.iter().for_each(|liar| self.net.corrupt(*liar, order.clone()));
        let outcome = self.play(|_, _| {});
        println!("{} a tick, {how:?} {delay_ms} by {liars:?}: {outcome:?}", self.per_tick);
        let f = self.net.fixture.world.f() as u8;
        let calm = Self::new(f, self.per_tick, self.round_trip_ms).play(|_, _| {});
        assert!(outcome.usual_ms <= calm.usual_ms + NOTICED_MS, "{outcome:?} {calm:?}");
        outcome
    }

    /// Calls `each_tick` with the ticks so far. Everybody must get across.
    fn play(&mut self, mut each_tick: impl FnMut(&mut Net, i32)) -> Outcome {
        let mut newest = self.status().tick;
        let mut turns = vec![0; self.net.fixture.world.group_size()];
        self.net.request(2, WITNESS, &Request::Subscribe { region: REGION, from: None });
        let mut accepted = Vec::new();
        for step in 0..(TICKS + 10) * 10 {
            if step % 10 == 0 {
                each_tick(&mut self.net, step / 10);
            }
            let events = self.net.run(TICK / 10).into_iter();
            let arrivals = events.filter(|(.., event)| matches!(event, Event::Arrived { .. }));
            accepted.extend(arrivals.map(|_| self.net.testnet.now.0 / 1_000));
            let now = self.status();
            turns[now.leader.index()] += u32::from(mem::replace(&mut newest, now.tick) < now.tick);
        }
        let end = self.status();
        assert_eq!(end.entities, (self.per_tick * (20 + TICKS)) as u64, "some are still waiting");
        // They cross in order, and the last are released in this tick.
        let released = (0..(FIRST_TICK + 20 + TICKS) as u64).rev();
        let batches = accepted
            .iter()
            .rev()
            .step_by(self.per_tick as usize)
            .zip(released.take(TICKS as usize));
        let mut handoffs = Vec::from_iter(batches.map(|(at_ms, tick)| at_ms - 50 * tick));
        handoffs.sort_by(|a, b| b.cmp(a));
        let usual_ms = handoffs[handoffs.len() / 10];
        let waits = handoffs
            .iter()
            .map(|it| it.saturating_sub(usual_ms))
            .take_while(|it| *it > NOTICED_MS)
            .collect();
        let failed_rounds = self.net.took(WITNESS, Path::RoundFailed);
        Outcome { waits, usual_ms, turns, failed_rounds, leader_changes: end.leader_changes }
    }
}

impl Outcome {
    #[track_caller]
    fn assert_within(&self, ticks_that_wait: usize, longest_ms: u64) {
        assert!(
            self.waits.len() <= ticks_that_wait && self.waits.iter().all(|it| *it <= longest_ms),
            "{self:?}"
        );
    }
}

#[test]
fn the_lead_goes_round_in_a_crowd_at_no_cost_and_otherwise_stays() {
    for (f, round_trip_ms) in [(1, 2), (1, 30), (1, 70), (2, 30)] {
        let [crowd, fewer] =
            [CROWD, FEW].map(|it| Crossing::new(f, it, round_trip_ms).play(|_, _| {}));
        let leaders = |it: &Outcome| it.turns.iter().filter(|turns| **turns > 30).count();
        assert!(
            leaders(&crowd) > 2 * usize::from(f) && leaders(&fewer) == 1,
            "{crowd:?} {fewer:?}"
        );
        assert_eq!((crowd.failed_rounds, crowd.leader_changes), (0, 0));
        assert!(
            crowd.usual_ms <= fewer.usual_ms && crowd.waits.len() <= fewer.waits.len(),
            "{crowd:?} {fewer:?}"
        );
    }
}

#[test]
fn a_chain_that_is_behind_keeps_its_leader_in_a_crowd() {
    let outcome = Crossing::new(1, CROWD, 150).play(|_, _| {});
    assert_eq!(outcome.turns[1..], [0; 3], "{outcome:?}");
}

#[test]
fn a_censor_holds_a_crowd_for_one_block_and_loses_its_turns() {
    for (f, liars) in [(1, &[0][..]), (1, &[2]), (1, &[3]), (2, &[0, 4])] {
        for how in [Lie::Skim, Lie::Censor] {
            let outcome = Crossing::new(f, CROWD, 30).under(liars, how, 0);
            // Two censors may follow each other, and each may have been named again by then.
            outcome.assert_within(2 * liars.len() - 1, 50 * liars.len() as u64);
            assert!(liars.iter().all(|it| outcome.turns[usize::from(*it)] <= 2), "{outcome:?}");
        }
    }
}

#[test]
fn a_seat_that_behaves_until_it_is_named_is_soon_not_named() {
    for (per_tick, delay_ms) in [(CROWD, 40), (CROWD, 150), (FEW, 40), (FEW, 150)] {
        Crossing::new(1, per_tick, 30).under(&[0], Lie::Lurk, delay_ms).assert_within(8, 100);
    }
}

/// At 70 ms every block is prevoted ahead, where the lead has yet to move.
#[test]
fn two_liars_that_name_each_other_in_every_block_lose_the_lead() {
    for per_tick in [CROWD, FEW] {
        for (round_trip_ms, delay_ms) in [(30, 0), (30, 40), (70, 0)] {
            Crossing::new(2, per_tick, round_trip_ms)
                .under(&[0, 4], Lie::Relay, delay_ms)
                .assert_within(8, 250);
        }
    }
}

#[test]
fn a_liar_that_keeps_its_block_from_its_heir_pays_for_that() {
    for per_tick in [CROWD, FEW] {
        for (f, liars) in [(1, &[0][..]), (2, &[0, 4])] {
            Crossing::new(f, per_tick, 30).under(liars, Lie::Trip, 0).assert_within(8, 150);
        }
    }
}

#[test]
fn a_seat_that_is_silent_or_slow_in_a_crowd_costs_one_round_at_most() {
    for liar in [0, 2, 3] {
        for (how, delay_ms) in [(Lie::Silent, 0), (Lie::Slow, 70)] {
            let outcome = Crossing::new(1, CROWD, 30).under(&[liar], how, delay_ms);
            outcome.assert_within(2, 100);
            assert!(outcome.failed_rounds <= 1, "{outcome:?}");
        }
    }
}

#[test]
fn a_distant_seat_gets_no_turn_in_a_crowd() {
    let outcome = Crossing::new(1, CROWD, 30).play(|net, tick| {
        let one_way = Duration::from_millis(15 + tick.min(60) as u64);
        net.testnet.machines.iter_mut().for_each(|it| it.further = [(ServerId(3), one_way)].into());
        net.testnet.machines[3].one_way = one_way;
    });
    outcome.assert_within(0, 0);
    assert!(outcome.turns[3] <= 2 && outcome.failed_rounds == 0, "{outcome:?}");
}

/// It is away for five ticks, from each of four moments of a lap. It may have been named as it went.
#[test]
fn a_seat_that_has_restarted_is_not_named_while_it_would_let_its_round_pass() {
    for away in 0..4 {
        let outcome = Crossing::new(1, CROWD, 30).play(|net, tick| {
            if tick == away {
                net.testnet.machines[3].paused_until = net.testnet.now + 5 * TICK;
            } else if tick == away + 5 {
                net.restart(3);
            }
        });
        assert!(outcome.failed_rounds <= 1, "{outcome:?}");
    }
}
