//! Whole servers through a halt of an hour, in made-up time, while a client keeps sending commands.
//!
//! Memory is all that the servers have allocated, their disks included. Work is counted in allocations,
//! which are the same on every machine.

use std::{sync::Arc, time::Duration};

use baton_group::{Envelope, Message};
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    PeerFrame,
    testing::{self, MemoryDisk, Slot, TestNet},
};

/// The first four servers host it. Four others host its neighbour, which keeps the clock running.
const HALTED: RegionId = RegionId(0);
const LIAR: ServerId = ServerId(0);
const WATCHED: ServerId = ServerId(1);
const MISSING: ServerId = ServerId(3);
const CLIENT: Link = Link::Client { agency: AgencyId(1), connection: 0 };
const STEP: Duration = Duration::from_millis(100);

struct Halt {
    fixture: Fixture,
    disks: Vec<Arc<MemoryDisk>>,
    testnet: TestNet<Slot>,
    /// Whether the liar votes against every block, so that round follows round. Otherwise it is silent.
    liar_votes: bool,
}

impl Halt {
    /// The servers are 30 ms apart. The liar's is off for good, and the test speaks for it.
    fn new(liar_votes: bool) -> Self {
        let keys = Vec::from_iter((0..8).map(|n| SecretKey::from_seed([n; 32])));
        let adjust = |charter: &mut Charter| {
            for n in 4..8 {
                let (key, address) = (keys[usize::from(n)].public(), format!("127.0.0.1:{n}"));
                charter.servers.push(Server { agency: AgencyId(n - 4), key, address });
            }
            charter.regions[1].servers = (4..8).map(ServerId).collect();
            charter.tick_hz = 4;
            let limits = &mut charter.limits;
            (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (40, 5);
            limits.keep_ticks = 100;
        };
        let mut fixture = Fixture::with(2, 1, 1, |_, _| Vec::new(), adjust);
        fixture.server_keys = keys;
        let mut world = World::new(fixture.world.to_charter()).unwrap();
        let keys = fixture.server_keys.iter_mut().chain(&mut fixture.agency_keys);
        baton_protocol::testing::use_stand_in_signatures(&mut world, keys);
        fixture.world = Arc::new(world);

        let disks = Vec::from_iter((0..8).map(|_| Arc::new(MemoryDisk::default())));
        let mut testnet = TestNet::new(fixture.world.clone(), |server| {
            let disk = disks[server.index()].clone();
            testing::init_disk(&fixture, server, disk.clone());
            Slot(Some(testing::start(&fixture, server, disk, Moment(0)).unwrap()))
        });
        testnet.one_way = Duration::from_millis(15);
        testnet.run_for(Duration::from_secs(5), |_, _, _| {});
        for server in [LIAR, MISSING] {
            testnet.machines[server.index()].0 = None;
        }
        Self { fixture, disks, testnet, liar_votes }
    }

    fn status(&self) -> ReplicaStatus {
        self.testnet.machines[WATCHED.index()].0.as_ref().unwrap().status().replicas.remove(0)
    }

    fn step(&mut self) {
        let mut heard = Vec::new();
        self.testnet.run_for(STEP, |from, to, frame| {
            if self.liar_votes && to == Link::Server(LIAR) {
                let envelopes = decode::<PeerFrame>(frame).unwrap().envelopes;
                heard.extend(envelopes.into_iter().map(|it| (from, it.message)));
            }
        });
        for (mate, message) in heard {
            let message = match message {
                Message::Vote(SignedVote { vote, .. })
                    if matches!(vote.kind, VoteKind::Prevote | VoteKind::Precommit) =>
                {
                    Message::Vote(self.fixture.sign(Seat(0), Vote { value: None, ..vote }))
                }
                Message::Probe(number) => Message::Echo(number),
                _ => continue,
            };
            let envelopes = vec![Envelope { region: HALTED, message }];
            let frame = encode(&PeerFrame { heartbeat: None, envelopes });
            self.testnet.deliver(mate, LinkEvent::Frame(Link::Server(LIAR), frame.into()));
        }
    }

    fn send_commands(&mut self, number: u64) {
        let world = &self.fixture.world;
        let tick = world.first_schedule().tick_at(testing::at(world, self.testnet.now).unix_us);
        let order = Order::Entity(EntityId(0), Action::Set(vec![0; 4_000][..].into()));
        let list =
            vec![Command { number, after: None, valid_from: tick, valid_until: tick, order }];
        let (agency, client) = (AgencyId(1), ClientId(0));
        let commands = Hashed::new(Commands { region: HALTED, agency, client, tick, list });
        let key = &self.fixture.agency_keys[agency.index()];
        let seal = Seal::all(key, world.id(), 1, &[commands.hash()]).remove(0);
        let request = Request::Commands(vec![SignedCommands { commands, seal }]);
        for to in [1, 2].map(ServerId) {
            self.testnet.deliver(to, LinkEvent::Frame(CLIENT, encode(&request).into()));
        }
    }

    /// Returns by how many bytes the memory grew in ten minutes, and how many allocations were made.
    fn last_ten_minutes(&mut self) -> (i64, u64) {
        let counted = allocation_counter::measure(|| {
            for _ in 0..600 {
                self.send_commands(self.testnet.now.0);
                (0..10).for_each(|_| self.step());
            }
        });
        (counted.bytes_current, counted.count_total)
    }

    /// The missing server starts again, and the liar falls silent.
    fn time_to_resume(&mut self) -> Duration {
        let (disk, began) = (self.disks[MISSING.index()].clone(), self.testnet.now);
        let node = testing::start(&self.fixture, MISSING, disk, began).unwrap();
        self.testnet.machines[MISSING.index()].0 = Some(node);
        self.liar_votes = false;
        let height = self.status().height;
        while self.status().height == height && self.testnet.now - began < Duration::from_secs(60) {
            self.step();
        }
        self.testnet.now - began
    }
}

fn check_an_hours_halt(liar_votes: bool) {
    let mut halt = Halt::new(liar_votes);
    halt.step();
    let height = halt.status().height;
    let periods = [(); 6].map(|()| halt.last_ten_minutes());
    assert_eq!(halt.status().height, height, "it was not halted");
    let round = halt.status().stall.unwrap().round;
    assert_eq!(round > Round(1_000), liar_votes, "it is in round {round}");
    let grown: i64 = periods[2..].iter().map(|(bytes, _)| bytes).sum();
    assert!(grown < 500_000, "the last forty minutes took {grown} bytes more: {periods:?}");
    let [early, late] = [1, 5].map(|period| periods[period].1);
    assert!(late < early + early / 10, "the work has grown: {periods:?}");
    let took = halt.time_to_resume();
    assert!(took < Duration::from_secs(3), "it took {took:?}");
}

#[test]
fn servers_that_lack_a_quorum_for_an_hour_level_off_and_go_on_within_three_seconds() {
    check_an_hours_halt(false);
}

#[test]
fn servers_whose_rounds_fail_for_an_hour_level_off_and_go_on_within_three_seconds() {
    check_an_hours_halt(true);
}
