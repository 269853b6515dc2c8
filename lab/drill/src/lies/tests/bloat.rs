//! `bloat` under the default quotas, and with them lifted.

use baton_protocol::{testing::Fixture, *};

use super::{TICK, Town, cars};
use crate::scenario::Lie;

const WATCHER: Link = Link::Client { agency: AgencyId(2), connection: 1 };
const HONEST: ServerId = ServerId(2);
const ROGUE: AgencyId = AgencyId(3);

/// What an honest server's subscriber was sent.
#[derive(Default)]
struct Seen {
    bytes: usize,
    events: Vec<(RegionId, Tick, Event)>,
}

impl Town {
    fn with_quotas(f: u8, quotas: Quotas) -> Self {
        let adjust = |charter: &mut Charter| {
            charter.agencies.iter_mut().for_each(|agency| agency.quotas = quotas);
        };
        let mut town = Self::on(Fixture::with(3, 1, f, cars, adjust));
        town.run(10);
        for region in town.fixture.world.clone().region_ids() {
            let subscribe = encode(&Request::Subscribe { region, from: None });
            town.testnet.deliver(HONEST, LinkEvent::Frame(WATCHER, subscribe.into()));
        }
        town
    }

    /// Runs, with the rogue's client sending what its server gives it.
    fn watch(&mut self, ticks: u32) -> Seen {
        let mut seen = Seen::default();
        for _ in 0..ticks {
            self.begin_tick();
            for (to, frame) in self.testnet.machines[ROGUE.index()].take_requests() {
                let client = Link::Client { agency: ROGUE, connection: 0 };
                self.testnet.deliver(to, LinkEvent::Frame(client, frame.into()));
            }
            self.testnet.run_for(TICK, |_, to, frame| {
                let Some(Ok(Response::Block(block))) = (to == WATCHER).then(|| decode(frame))
                else {
                    return;
                };
                seen.bytes += block.changes.len();
                for (tick, events) in block.ticks().unwrap() {
                    let region = block.header().region;
                    seen.events.extend(events.into_iter().map(|event| (region, tick, event)));
                }
            });
        }
        seen
    }
}

impl Seen {
    /// Where and when agency 2's cars arrived and its commands were answered.
    fn of_the_honest(&self) -> Vec<(RegionId, Tick, u64)> {
        let of_theirs = |(region, tick, event): &(RegionId, Tick, Event)| match event {
            Event::Arrived { entity, .. } if entity.agency != ROGUE => {
                Some((*region, *tick, entity.id.0))
            }
            Event::Answered { command, .. } if command.agency != ROGUE => {
                Some((*region, *tick, command.number))
            }
            _ => None,
        };
        let mut all: Vec<_> = self.events.iter().filter_map(of_theirs).collect();
        all.sort();
        all
    }

    fn throttled(&self, wanted: Budget) -> Vec<AgencyId> {
        let throttled = self.events.iter().filter_map(|(.., event)| match *event {
            Event::Throttled { agency, budget } if budget == wanted => Some(agency),
            _ => None,
        });
        let mut agencies: Vec<_> = throttled.collect();
        agencies.dedup();
        agencies
    }
}

/// Each region's own default rates, with nothing lent.
const UNLENT: Quotas = Quotas { patch_bytes_per_s: 0, ..Quotas::DEFAULT };

/// What those let one agency cause in three regions, from full buckets.
fn budget_for(ticks: u32) -> usize {
    let quotas = UNLENT;
    let per_s = (quotas.command_bytes_per_s + quotas.motion_bytes_per_s) as usize;
    3 * per_s * (BURST_SECONDS as usize + ticks as usize / 20)
}

#[test]
fn bloat_stays_within_its_budgets_and_delays_nobody_else() {
    for f in 1..=3 {
        let [mut calm, mut town] = [(); 2].map(|()| Town::with_quotas(f, UNLENT));
        town.order(&[ROGUE.0], Some(Lie::Bloat));
        let during = town.watch(120);
        assert!(town.testnet.machines[ROGUE.index()].take_acts().iter().any(|act| act.count > 0));
        town.order(&[ROGUE.0], None);
        let after = town.watch(40);

        assert!(during.bytes + after.bytes < budget_for(160), "f = {f}: {}", during.bytes);
        assert_eq!(during.throttled(Budget::Commands), [ROGUE]);
        assert_eq!(after.throttled(Budget::Motion), [ROGUE], "what it spawned goes on");
        for (seen, ticks) in [(during, 120), (after, 40)] {
            let expected = calm.watch(ticks).of_the_honest();
            assert!(expected.len() > 3 * ticks as usize);
            assert_eq!(seen.of_the_honest(), expected, "f = {f}");
        }
        // So an honest leader is never thought to censor the commands that it has no budget for.
        assert_eq!(town.leader_changes(), [0; 3], "f = {f}");
    }
}

#[test]
fn bloat_is_lent_one_allowance_for_all_the_regions_of_a_patch() {
    for f in 1..=3 {
        let [mut calm, mut town] = [(); 2].map(|()| Town::with_quotas(f, Quotas::DEFAULT));
        town.order(&[ROGUE.0], Some(Lie::Bloat));
        let seen = town.watch(120);
        let lent = seen.events.iter().map(|(.., event)| match *event {
            Event::Lent { bytes, .. } => bytes as usize,
            _ => 0,
        });
        let allowance = Quotas::DEFAULT.patch_bytes_per_s as usize * 120 / 20;
        // A claim that rises is lent for a tick before the other regions hear of it.
        assert!(
            (allowance * 9 / 10..allowance * 21 / 20).contains(&lent.clone().sum()),
            "f = {f}: {}",
            lent.sum::<usize>()
        );
        assert!(seen.bytes < budget_for(120) + allowance, "f = {f}: {}", seen.bytes);
        assert_eq!(seen.throttled(Budget::Motion), [ROGUE], "f = {f}");
        assert_eq!(seen.of_the_honest(), calm.watch(120).of_the_honest(), "f = {f}");
        assert_eq!(town.leader_changes(), [0; 3], "f = {f}");
    }
}

#[test]
fn with_the_quotas_lifted_bloat_does_its_harm() {
    let mut town = Town::with_quotas(1, Quotas::LIFTED);
    town.order(&[ROGUE.0], Some(Lie::Bloat));
    let seen = town.watch(80);
    assert!(seen.bytes > 2 * budget_for(80), "{}", seen.bytes);
}
