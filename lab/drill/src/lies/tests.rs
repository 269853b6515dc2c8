//! Each lie against real nodes in made-up time, where nothing but the lie can depose a leader.

mod ahead;
mod bloat;
mod shared_chain;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_protocol::{testing::Fixture, *};
use baton_server::testing::{self, MemoryDisk, TestNet};

use super::{Kit, Liar, signer::command};
use crate::{faults::LieOrder, scenario::Lie};

const TICK: Duration = Duration::from_millis(50);

/// Three regions in a row on one group. Server n leads region n, and the rest lead nothing.
struct Town {
    fixture: Fixture,
    testnet: TestNet<Liar>,
    tick: Tick,
}

fn cars(_: RegionId, bounds: Rect) -> Vec<Entity> {
    let car = |n: i32| {
        let at = Point { x: bounds.min.x + 1_000 + n * 1_900, y: 50_000 };
        Entity {
            speed: 30_000,
            plan: Plan::Coast(Velocity { x: n % 2 * 2 - 1, y: 0 }),
            motion: Motion { until: Tick(1), ..Motion::still(at, Tick(0)) },
            ..Entity::still(Kind::Vehicle, AgencyId(2), at)
        }
    };
    (0..50).map(car).collect()
}

fn boot(fixture: &Fixture, server: ServerId, disk: Arc<MemoryDisk>, now: Moment) -> Liar {
    let kit = Kit {
        world: fixture.world.clone(),
        server_key: fixture.server_keys[server.index()].clone(),
        agency_key: fixture.agency_keys[server.index()].clone(),
        flood_per_s: Kit::FULL_FLOOD_PER_S,
        junk_bytes: Kit::FULL_JUNK_BYTES,
    };
    Liar::new(testing::start(fixture, server, disk, now).unwrap(), kit)
}

impl Town {
    fn new() -> Self {
        let mut town = Self::on(Fixture::with(3, 1, 1, cars, |_| {}).solo());
        town.run(10);
        town
    }

    fn on(fixture: Fixture) -> Self {
        let testnet = TestNet::new(fixture.world.clone(), |server| {
            let disk = Arc::new(MemoryDisk::default());
            testing::init_disk(&fixture, server, disk.clone());
            boot(&fixture, server, disk, Moment(0))
        });
        Self { fixture, testnet, tick: Tick(0) }
    }

    fn command(&mut self, agency: AgencyId, region: RegionId, number: u64, to: &[ServerId]) {
        let Fixture { world, agency_keys, .. } = &self.fixture;
        let commands = Hashed::new(command(region, agency, self.tick, number, Action::Alight));
        let mut seals = Seal::all(&agency_keys[agency.index()], world.id(), 1, &[commands.hash()]);
        let signed = SignedCommands { commands, seal: seals.remove(0) };
        let request = encode(&Request::Commands(vec![signed]));
        for server in to {
            let client = Link::Client { agency, connection: 0 };
            self.testnet.deliver(*server, LinkEvent::Frame(client, request.clone().into()));
        }
    }

    /// Agency 2 commands something in every region.
    fn begin_tick(&mut self) {
        self.tick = self.tick.next();
        let world = self.fixture.world.clone();
        for region in world.region_ids() {
            self.command(AgencyId(2), region, self.tick.0.into(), world.edition().group(region));
        }
    }

    fn run(&mut self, ticks: u32) {
        for _ in 0..ticks {
            self.begin_tick();
            self.testnet.run_for(TICK, |_, _, _| {});
        }
    }

    fn order(&mut self, liars: &[u16], how: Option<Lie>) {
        let accomplices: BTreeSet<_> = liars.iter().copied().map(ServerId).collect();
        let order = |how| LieOrder {
            fault: 0,
            how,
            delay: 2 * TICK,
            accomplices,
            target: None,
            from: None,
        };
        let order = how.map(order);
        liars.iter().for_each(|n| self.testnet.machines[usize::from(*n)].obey(order.as_slice()));
    }

    fn status(&self, server: usize) -> ServerStatus {
        self.testnet.machines[server].node().status()
    }

    fn leader_changes(&self) -> Vec<u64> {
        self.status(2).replicas.iter().map(|replica| replica.leader_changes).collect()
    }

    /// By the evidence that server 2 holds.
    fn convictions(&self) -> BTreeSet<(&'static str, Vec<ServerId>)> {
        let mut verifier = Verifier::new(self.fixture.world.clone());
        let weigh = |proof: &Evidence| (proof.name(), proof.verify(&mut verifier).unwrap());
        self.status(2).evidence.iter().map(weigh).collect()
    }

    /// One server lies for a while. Then it is honest, and all must be well at every server.
    fn suffer(liar: u16, how: Lie, ticks: u32) -> Self {
        let mut town = Self::new();
        town.order(&[liar], Some(how));
        town.outlast(liar, how, ticks);
        town
    }

    fn outlast(&mut self, liar: u16, how: Lie, ticks: u32) {
        self.run(ticks);
        let acts = self.testnet.machines[usize::from(liar)].take_acts();
        assert!(acts.iter().any(|act| act.count > 0), "{how:?} did nothing");
        assert!(self.status(2).replicas.iter().all(|replica| replica.tick >= self.tick.minus(1)));
        self.order(&[liar], None);
        self.run(20);
        assert_eq!(self.testnet.machines[usize::from(liar)].take_acts(), []);
        for replica in (0..4).flat_map(|server| self.status(server).replicas) {
            assert_eq!(replica.standing, Standing::Voting, "{how:?}");
            assert!(replica.tick >= self.tick.minus(1), "{how:?}");
            assert!(replica.borders.iter().all(|border| border.held == 0 && !border.severed));
        }
        assert!(self.convictions().iter().all(|(_, named)| *named == [ServerId(liar)]), "{how:?}");
    }
}

const OF_LEADERS: [(Lie, Option<&str>); 9] = [
    (Lie::Silent, None),
    (Lie::Slow, None),
    (Lie::Censor, None),
    (Lie::Equivocate, Some("equivocation")),
    (Lie::Duplicate, Some("false block")),
    (Lie::Erase, Some("false block")),
    (Lie::Seize, Some("false block")),
    (Lie::Replay, None),
    (Lie::Forge, None),
];

#[test]
fn a_lying_leader_is_replaced_and_nobody_else_is() {
    for (how, offence) in OF_LEADERS {
        let town = Town::suffer(1, how, 40);
        assert_eq!(town.leader_changes(), [0, 1, 0], "{how:?}");
        assert!(offence.is_none_or(|name| town.convictions().iter().any(|(got, _)| *got == name)));
    }
}

#[test]
fn a_liar_that_leads_nothing_deposes_nobody() {
    for how in OF_LEADERS.map(|(how, _)| how).into_iter().chain([Lie::Mislead]) {
        assert_eq!(Town::suffer(3, how, 60).leader_changes(), [0, 0, 0], "{how:?}");
    }
}

#[test]
fn a_leader_cannot_crowd_out_an_agency_with_its_own_old_commands() {
    assert_eq!(Town::suffer(0, Lie::Replay, 20).leader_changes(), [1, 0, 0]);
}

#[test]
fn a_flood_deposes_nobody() {
    assert_eq!(Town::suffer(3, Lie::Flood, 90).leader_changes(), [0, 0, 0]);
}

#[test]
fn an_agency_cannot_get_a_leader_ignored_by_giving_it_commands_that_nobody_else_has() {
    let mut town = Town::new();
    town.order(&[3], Some(Lie::Flood));
    for tick in 0..6 {
        (0..600)
            .for_each(|n| town.command(AgencyId(3), RegionId(0), tick * 600 + n, &[ServerId(0)]));
        town.run(1);
    }
    town.order(&[3], None);
    town.run(10);
    assert_eq!(town.leader_changes(), [0, 0, 0]);
}

#[test]
fn a_wiped_server_rejoins_past_a_liar() {
    for how in [Lie::Mislead, Lie::Censor] {
        // With no traffic, the request to rejoin is all that there is to censor.
        let mut town = Town::on(Fixture::grid(1, 1, 2));
        town.order(&[0], Some(how));
        town.testnet.run_for(20 * TICK, |_, _, _| {});
        town.testnet.machines[5] =
            boot(&town.fixture, ServerId(5), Arc::default(), town.testnet.now);
        town.testnet.run_for(60 * TICK, |_, _, _| {});
        assert_eq!(town.status(5).replicas[0].standing, Standing::Voting, "{how:?}");
    }
}

#[test]
fn more_than_f_colluders_fork_a_region_and_are_named() {
    let mut town = Town::new();
    town.order(&[0, 1], Some(Lie::Equivocate));
    town.run(100);
    assert!(town.convictions().contains(&("fork", vec![ServerId(0), ServerId(1)])));
}

#[test]
fn colluders_who_agree_on_a_block_fork_its_region_whenever_their_orders_come() {
    // At 40 ms the next block is proposed and not yet committed.
    for late_ms in [0, 20, 40, 45, 60, 150] {
        let mut town = Town::new();
        let (how, accomplices, from) =
            (Lie::Equivocate, [0, 1].map(ServerId).into(), Some(Tick(20)));
        let order = [LieOrder { fault: 0, how, delay: TICK, accomplices, target: None, from }];
        town.testnet.machines[0].obey(&order);
        town.testnet.run_for(Duration::from_millis(late_ms), |_, _, _| {});
        town.testnet.machines[1].obey(&order);
        town.run(100);
        let forks = |it: &Evidence| matches!(it, Evidence::Fork(_)) && it.region() == RegionId(0);
        assert!(town.status(2).evidence.iter().any(forks), "{late_ms} ms late");
    }
}

/// Keeps nothing, and takes packed frames as a real connection does.
struct Connections;

impl Outlet for Connections {
    fn send(&mut self, _: Link, _: &[u8]) {}

    fn backlog(&self, _: Link) -> usize {
        0
    }

    fn carries_packed(&self, _: Link) -> bool {
        true
    }
}

/// The node packs blocks for a subscriber as it handles the request, and no lie can read those.
#[test]
fn a_lie_that_is_ordered_in_the_middle_of_a_step_begins_after_it() {
    use baton_server::Machine;
    let mut town = Town::new();
    let now = testing::at(&town.fixture.world, town.testnet.now);
    let request = Request::Subscribe { region: RegionId(0), from: Some(Tick(1)) };
    let client = Link::Client { agency: AgencyId(2), connection: 1 };
    let event = LinkEvent::Frame(client, encode(&request).into());
    town.testnet.machines[0].handle(now, event, &mut Connections);
    town.order(&[0], Some(Lie::Silent));
    town.testnet.machines[0].step(now, &mut Connections).unwrap();
    assert_eq!(town.testnet.machines[0].take_acts(), []);
    town.run(2);
    assert!(town.testnet.machines[0].take_acts().iter().any(|act| act.count > 0));
}
