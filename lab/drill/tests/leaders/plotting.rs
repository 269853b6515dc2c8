//! Liars that plan for the order in which seats lead, while a crowd crosses and while none does.

use std::time::Duration;

use baton_drill::{faults::LieOrder, scenario::Lie};
use baton_group::Path;
use baton_protocol::{testing::Fixture, *};

use crate::net::{Net, TICK, default_quotas};

const REGION: RegionId = RegionId(0);
const WITNESS: u16 = 1;
/// The crowd begins to cross at this tick, the lies begin 20 ticks later, and both last for `TICKS`.
const FIRST_TICK: i32 = 30;
const TICKS: i32 = 300;
const CROWD: i32 = 600;
const TRICKLE: i32 = 5;

/// So many people cross into `REGION` from the east in each tick.
fn crossing(f: u8, per_tick: i32, round_trip_ms: u64) -> Net {
    let crowd = |region, area: Rect| {
        let walker = |n: i32| {
            let x = area.min.x + 100 * (FIRST_TICK + n / per_tick) + 50;
            let (at, velocity) = (Point { x, y: 1 + n % per_tick * 30 }, Velocity { x: -2_000, y: 0 });
            Entity {
                speed: 2_000,
                plan: Plan::Coast(velocity),
                motion: Motion { velocity, ..Motion::still(at, Tick(0)) },
                ..Entity::still(Kind::Person, AgencyId(2), at)
            }
        };
        (0..if region == REGION { 0 } else { per_tick * (20 + TICKS) }).map(walker).collect()
    };
    let mut net = Net::new(Fixture::with(2, 1, f, crowd, default_quotas), round_trip_ms);
    net.run(TICK * (FIRST_TICK as u32 + 20));
    net
}

fn status(net: &Net) -> ReplicaStatus {
    net.node(WITNESS).status().replicas.remove(0)
}

fn corrupt(net: &mut Net, liars: &[u16], how: Lie, delay_ms: u64) {
    let accomplices = liars.iter().copied().map(ServerId).collect();
    let delay = Duration::from_millis(delay_ms);
    let order = LieOrder { fault: 0, how, delay, accomplices, target: None, from: None };
    liars.iter().for_each(|liar| net.corrupt(*liar, order.clone()));
}

/// How many milliseconds after it had reached the border each tick's people were accepted, longest first.
fn handoffs_ms(net: &mut Net, per_tick: i32) -> Vec<u64> {
    let accepted = |net: &Net| status(net).entities / per_tick as u64;
    let (mut handoffs, mut done) = (Vec::new(), accepted(net));
    for _ in 0..(TICKS + 40) * 10 {
        net.run(TICK / 10);
        for batch in std::mem::replace(&mut done, accepted(net))..done {
            handoffs.push((net.testnet.now.0 / 1_000).saturating_sub(50 * (FIRST_TICK as u64 + batch + 1)));
        }
    }
    handoffs.sort_by(|a, b| b.cmp(a));
    handoffs
}

#[test]
fn table() {
    use Lie::*;
    let plots: &[(u8, &[u16], Lie, u64, u64)] = &[
        (1, &[], Skim, 0, 30), (1, &[], Skim, 0, 70), (1, &[], Skim, 0, 150),
        (1, &[0], Silent, 0, 30), (1, &[0], Slow, 40, 30), (1, &[0], Slow, 70, 30), (1, &[0], Censor, 0, 30), (1, &[0], Skim, 0, 30),
        (1, &[0], Trip, 0, 30), (1, &[0], Lurk, 40, 30), (1, &[0], Lurk, 150, 30), (1, &[0], Duplicate, 0, 30),
        (1, &[3], Silent, 0, 30), (1, &[3], Slow, 70, 30), (1, &[3], Skim, 0, 30), (1, &[3], Lurk, 40, 30),
        (2, &[0, 4], Relay, 0, 30), (2, &[0, 4], Relay, 40, 30), (2, &[0, 4], Relay, 0, 70), (2, &[0, 4], Trip, 0, 30), (2, &[0, 4], Skim, 0, 30),
    ];
    for per_tick in [CROWD, TRICKLE] {
        for &(f, liars, how, delay, rtt) in plots {
            let mut net = crossing(f, per_tick, rtt);
            corrupt(&mut net, liars, how, delay);
            let all = handoffs_ms(&mut net, per_tick);
            let slow = all.iter().filter(|it| **it > 20 + all[all.len() / 2]).count();
            println!("{per_tick} f{f} {liars:?} {how:?} {delay} rtt{rtt}: n {} p50 {:?} worst {:?} slow {slow} failed {} changes {}", all.len(), all.get(all.len() / 2), &all[..4.min(all.len())], net.took(WITNESS, Path::RoundFailed), status(&net).leader_changes);
        }
    }
}
