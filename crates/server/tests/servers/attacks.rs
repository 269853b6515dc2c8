//! What one agency can cost honest servers.

use std::{cell::Cell, sync::Arc, time::Duration};

use baton_group::{Envelope, Message};
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Machine, Node, PeerFrame,
    testing::{self, MemoryDisk, TestNet},
};

const HOG: AgencyId = AgencyId(0);
const TICK: Duration = Duration::from_millis(50);

fn testnet(fixture: &Fixture) -> TestNet<Node> {
    TestNet::new(fixture.world.clone(), |server| {
        let disk = Arc::new(MemoryDisk::default());
        testing::init_disk(fixture, server, disk.clone());
        testing::start(fixture, server, disk, Moment(0)).unwrap()
    })
}

/// The hog's connections are all full. It counts how often they are looked at.
#[derive(Default)]
struct Clogged {
    looks: Cell<usize>,
    blocks_sent: usize,
}

impl Outlet for Clogged {
    fn send(&mut self, to: Link, frame: &[u8]) {
        let is_block = || matches!(decode(frame), Ok(Response::Block(_)));
        self.blocks_sent += usize::from(matches!(to, Link::Client { .. }) && is_block());
    }

    fn backlog(&self, to: Link) -> usize {
        let is_hog = matches!(to, Link::Client { agency: HOG, .. });
        self.looks.update(|looks| looks + usize::from(is_hog));
        if is_hog { 1 << 20 } else { 0 }
    }
}

#[test]
fn an_agency_pays_for_every_look_at_its_stalled_subscribers_and_holds_up_no_other() {
    let fixture = Fixture::grid(1, 1, 1);
    let mut testnet = testnet(&fixture);
    testnet.run_for(Duration::from_millis(270), |_, _, _| {});
    let (node, now) = (&mut testnet.machines[0], testing::at(&fixture.world, testnet.now));
    let height = node.status().replicas[0].height;
    assert!(height > Height(0));

    let mut out = Clogged::default();
    let request = encode(&Request::Subscribe { region: RegionId(0), from: Some(Tick(1)) });
    let hogs = (0..1_500).map(|connection| Link::Client { agency: HOG, connection });
    for link in hogs.chain([Link::Client { agency: AgencyId(1), connection: 0 }]) {
        node.handle(now, LinkEvent::Frame(link, request.clone().into()), &mut out);
        node.step(now, &mut out).unwrap();
    }
    // No time has passed, so this is all from one burst of the rate limit. Unpaid, it is over a
    // million.
    assert!(out.looks.get() < 20_000, "{} looks", out.looks.get());
    assert_eq!(out.blocks_sent, height.0 as usize);
}

#[test]
fn an_await_gets_one_block_whether_old_or_yet_to_come() {
    let fixture = Fixture::grid(1, 1, 1);
    let mut testnet = testnet(&fixture);
    testnet.run_for(10 * TICK, |_, _, _| {});
    let client = Link::Client { agency: HOG, connection: 0 };
    for tick in [Tick(3), Tick(25)] {
        let request = encode(&Request::Await { region: RegionId(0), tick });
        testnet.deliver(ServerId(0), LinkEvent::Frame(client, request.into()));
        let mut ticks = Vec::new();
        testnet.run_for(10 * TICK, |_, to, frame| {
            if let (true, Ok(Response::Block(block))) = (to == client, decode(frame)) {
                ticks.push(block.header().last_tick);
            }
        });
        assert_eq!(ticks, [tick]);
    }
}

/// One command for a tick, under a signature of its own.
fn commands_for(fixture: &Fixture, tick: Tick, number: u64) -> Vec<u8> {
    let order = Order::Entity(EntityId(0), Action::Alight);
    let list = vec![Command { number, after: None, valid_from: tick, valid_until: tick, order }];
    let commands = Commands { region: RegionId(0), agency: HOG, client: ClientId(0), tick, list };
    let key = &fixture.agency_keys[HOG.index()];
    let seal = Seal::all(key, fixture.world.id(), 1, &[commands.hash()]).remove(0);
    encode(&Request::Commands(vec![SignedCommands { commands: Hashed::new(commands), seal }]))
}

#[test]
fn commands_saved_up_for_one_tick_depose_nobody() {
    let (leader, followers) = ([ServerId(0)], [ServerId(1), ServerId(2)]);
    for given_to in [&leader[..], &followers[..]] {
        let fixture = Fixture::grid(1, 1, 1);
        let mut testnet = testnet(&fixture);
        let client = Link::Client { agency: HOG, connection: 0 };
        // Always within the agency's rate limit.
        for number in 0..1_500 {
            if number % 30 == 0 {
                testnet.run_for(TICK, |_, _, _| {});
            }
            let frame = LinkEvent::Frame(client, commands_for(&fixture, Tick(60), number).into());
            given_to.iter().for_each(|server| testnet.deliver(*server, frame.clone()));
        }
        testnet.run_for(30 * TICK, |_, _, _| {});
        let status = &testnet.machines[3].status().replicas[0];
        assert_eq!((status.leader_changes, status.tick), (0, Tick(79)), "given to {given_to:?}");
    }
}

#[test]
fn an_agency_that_sends_too_many_commands_still_gets_the_blocks_that_answer_them() {
    let fixture = Fixture::grid(1, 1, 1);
    let mut testnet = testnet(&fixture);
    testnet.run_for(10 * TICK, |_, _, _| {});
    let client = Link::Client { agency: HOG, connection: 0 };
    let subscribe = encode(&Request::Subscribe { region: RegionId(0), from: Some(Tick(1)) });
    let (mut sent, mut ticks) = (0, Vec::new());
    for round in 0..200 {
        // About twice the rate limit, and so evenly that none is ever saved up.
        for _ in 0..8 {
            sent += 1;
            let commands = commands_for(&fixture, Tick(11 + round / 10), sent);
            testnet.deliver(ServerId(0), LinkEvent::Frame(client, commands.into()));
        }
        if round == 50 {
            testnet.deliver(ServerId(0), LinkEvent::Frame(client, subscribe.clone().into()));
        }
        testnet.run_for(TICK / 10, |_, to, frame| {
            if to == client
                && let Ok(Response::Block(block)) = decode(frame)
            {
                ticks.extend(block.ticks().unwrap());
            }
        });
    }
    assert!(ticks.iter().map(|(tick, _)| tick.0).take(28).eq(1..=28));
    let answers = ticks.iter().map(|(_, events)| events.len() as u64).sum();
    assert!((sent / 4..sent * 3 / 4).contains(&answers), "{answers} of {sent}");
}

#[test]
fn a_command_from_a_fast_clock_is_answered_at_its_tick() {
    let fixture = Fixture::grid(1, 1, 1);
    let mut testnet = testnet(&fixture);
    testnet.run_for(TICK, |_, _, _| {});
    let client = Link::Client { agency: HOG, connection: 0 };
    let subscribe = encode(&Request::Subscribe { region: RegionId(0), from: Some(Tick(60)) });
    for request in [subscribe, commands_for(&fixture, Tick(60), 1)] {
        testnet.deliver(ServerId(0), LinkEvent::Frame(client, request.into()));
    }
    let mut ticks = Vec::new();
    testnet.run_for(60 * TICK, |_, to, frame| {
        if to == client
            && let Ok(Response::Block(block)) = decode(frame)
        {
            ticks.extend(block.ticks().unwrap());
        }
    });
    assert!(matches!(&ticks[..], [(Tick(60), it)] if matches!(it[..], [Event::Answered { .. }])));
}

#[test]
fn a_server_that_is_neither_mate_nor_neighbour_gets_no_work_done() {
    let (key, address) = (SecretKey::from_seed([77; 32]).public(), "127.0.0.1:1".into());
    let add = |charter: &mut Charter| charter.servers.push(Server { agency: HOG, key, address });
    let fixture = Fixture::with(1, 1, 1, |_, _| Vec::new(), add);
    let disk = Arc::new(MemoryDisk::default());
    testing::init_disk(&fixture, ServerId(1), disk.clone());
    let mut node = testing::start(&fixture, ServerId(1), disk, Moment(0)).unwrap();
    let now = testing::at(&fixture.world, Moment(0));

    let (region, height, round, kind) = (RegionId(0), Height(1), Round(0), VoteKind::Prevote);
    let vote = |value| {
        fixture
            .sign(Seat(0), Vote { edition: EditionId::FIRST, region, height, round, kind, value })
    };
    let values = [Hash([1; 32]), Hash([2; 32])];
    let evidence = Evidence::Equivocation(values.map(Some).map(vote).into());
    let envelopes = vec![Envelope { region, message: Message::Evidence(evidence) }];
    let frame = encode(&PeerFrame { heartbeat: None, envelopes });
    let held = [ServerId(4), ServerId(0)].map(|from| {
        let event = LinkEvent::Frame(Link::Server(from), frame.clone().into());
        node.handle(now, event, &mut Clogged::default());
        node.status().evidence.len()
    });
    assert_eq!(held, [0, 1]);
}
