//! What the runner tells a server's process to suffer, and what a liar reports back.

use std::{collections::BTreeSet, time::Duration};

use baton_protocol::{RegionId, ServerId, Tick, World};
use serde::{Deserialize, Serialize};

use super::Episode;
use crate::{
    ClockPlan, Stage,
    scenario::{Fault, Harm, Lie, Network, Scenario},
};

/// How late a slow liar sends when the scenario does not say.
const SLOW_MS_DEFAULT: f64 = 120.0;

/// All that one server suffers from now on, in place of any earlier orders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// What another agency's server sends arrives this much later, and up to `jitter` more.
    pub delay: Duration,
    pub jitter: Duration,
    /// What these servers send does not arrive.
    pub deaf_to: BTreeSet<ServerId>,
    /// The error of its wall clock.
    pub skew_us: i64,
    /// Whether writes must be lost with the process unless they were synced. Read at its start.
    pub may_lose_power: bool,
    /// Whether it may have to read or lose single frames, and so needs them plain. Read at its start.
    pub may_tamper: bool,
    pub lies: Vec<LieOrder>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LieOrder {
    /// The fault's position in the scenario, under which its [`Act`]s are logged.
    pub fault: usize,
    pub how: Lie,
    /// For [`Lie::Slow`].
    pub delay: Duration,
    /// Every server that lies now, in whatever way, this one included.
    pub accomplices: BTreeSet<ServerId>,
    /// The region that the fault's `who` named, if it named one.
    pub target: Option<RegionId>,
    /// For [`Lie::Equivocate`]: the tick with whose block to begin, if not at once.
    pub from: Option<Tick>,
}

/// Colluders that begin in the middle of a height are convicted before they have forked, and their
/// next try is slow in coming. So they all begin with the block for
/// the tick that is due this long after the fault starts, unless the scenario says `at_once`.
const COLLUDERS_MUSTER_US: i64 = 500_000;

fn first_tick(scenario: &Scenario, world: &World, episode: &Episode) -> Option<Tick> {
    let colluders = |region| {
        world.edition().group(region).iter().filter(|server| episode.who.contains(server)).count()
    };
    let may_fork = world.region_ids().any(|region| colluders(region) > world.f());
    (may_fork && episode.fault.at_once != Some(true)).then(|| {
        ClockPlan::new(scenario, world)
            .schedule
            .tick_at(episode.window.start_us + COLLUDERS_MUSTER_US)
    })
}

/// What the servers' processes imitate themselves: nothing, if links carry their packets.
fn inner_network(scenario: &Scenario) -> Network {
    scenario.network.filter(|_| !scenario.has_links()).unwrap_or_default()
}

/// One line of JSON on a liar's standard output: so many more things forged, delayed or withheld.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Act {
    pub fault: usize,
    pub count: u64,
}

impl Orders {
    /// Whether this server can play its part with no orders, and so can be `baton serve` itself.
    pub fn unneeded_for(me: ServerId, stage: &Stage) -> bool {
        let scenario = &stage.scenario;
        let network = inner_network(scenario);
        let instant = network.rtt_ms + network.jitter_ms == 0.0;
        // A server drops what it should not hear, so a split needs the servers on both sides.
        let needs_me = |(number, fault): (usize, &Fault)| {
            fault.harm == Harm::Split
                || fault.harm.works_from_inside() && stage.candidates(number).contains(&me)
        };
        instant && !scenario.faults.iter().enumerate().any(needs_me)
    }

    pub fn for_server(me: ServerId, scenario: &Scenario, world: &World, on: &[&Episode]) -> Self {
        let millis = |ms: f64| Duration::from_secs_f64(ms / 1e3);
        let doing = |harm: Harm| on.iter().filter(move |episode| episode.fault.harm == harm);
        let to_me = |harm: Harm| doing(harm).filter(|episode| episode.who.contains(&me));
        let silences = |split: &Episode, peer: ServerId| {
            let inside = split.who.contains(&me);
            if split.fault.within == Some(true) {
                return inside && peer != me && split.who.contains(&peer);
            }
            inside != split.who.contains(&peer) && !(inside && split.fault.one_way == Some(true))
        };
        let cut_off = |peer: &ServerId| doing(Harm::Split).any(|split| silences(split, *peer));
        let lie = |episode: &&Episode| {
            Some(LieOrder {
                fault: episode.number,
                how: episode.fault.how?,
                delay: millis(episode.fault.delay_ms.unwrap_or(SLOW_MS_DEFAULT)),
                accomplices: doing(Harm::Lie).flat_map(|lie| lie.who.iter().copied()).collect(),
                target: episode.target,
                from: first_tick(scenario, world, episode),
            })
        };
        let skew_ms: f64 = to_me(Harm::Skew).filter_map(|episode| episode.fault.skew_ms).sum();
        let network = inner_network(scenario);
        Self {
            delay: millis(network.rtt_ms / 2.0),
            jitter: millis(network.jitter_ms / 2.0),
            deaf_to: world.edition().server_ids().filter(cut_off).collect(),
            skew_us: (skew_ms * 1e3) as i64,
            may_tamper: scenario.faults.iter().any(|it| matches!(it.harm, Harm::Split | Harm::Lie)),
            may_lose_power: scenario.faults.iter().any(|fault| fault.harm == Harm::PowerLoss),
            lies: to_me(Harm::Lie).filter_map(lie).collect(),
        }
    }
}
