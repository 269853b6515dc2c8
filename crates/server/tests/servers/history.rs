//! Disks that are lost one at a time take no history with them.

use std::{sync::Arc, time::Duration};

use baton_group::Message;
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Machine, Node, PeerFrame,
    testing::{self, MemoryDisk, Sent, TestNet},
};

const REGION: RegionId = RegionId(0);
const SECOND: Duration = Duration::from_secs(1);
const KEEP_TICKS: u32 = 400;
const CLIENT: Link = Link::Client { agency: AgencyId(0), connection: 0 };

struct Group {
    fixture: Fixture,
    testnet: TestNet<Node>,
}

impl Group {
    /// Old enough to have trimmed its first ticks.
    fn new() -> Self {
        let fixture = Fixture::with(
            1,
            1,
            1,
            |_, _| Vec::new(),
            |Charter { limits, .. }| {
                (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (40, 5);
                limits.keep_ticks = KEEP_TICKS;
            },
        );
        let mut testnet = TestNet::new(fixture.world.clone(), |server| {
            let disk = Arc::new(MemoryDisk::default());
            testing::init_disk(&fixture, server, disk.clone());
            testing::start(&fixture, server, disk, Moment(0)).unwrap()
        });
        testnet.run_for(30 * SECOND, |_, _, _| {});
        Self { fixture, testnet }
    }

    fn restart(&mut self, server: ServerId, disk: Arc<MemoryDisk>) {
        let node = testing::start(&self.fixture, server, disk, self.testnet.now).unwrap();
        self.testnet.machines[server.index()] = node;
    }

    fn run_until_voting(&mut self, server: ServerId) {
        while !self.testnet.machines[server.index()].status().replicas[0].standing.votes() {
            self.testnet.run_for(SECOND / 1_000, |_, _, _| {});
        }
    }

    /// Nearly the oldest tick that a client may ask for.
    fn old_tick(&self) -> Tick {
        let now = testing::at(&self.fixture.world, self.testnet.now);
        self.fixture.world.first_schedule().tick_at(now.unix_us).minus(KEEP_TICKS - 5)
    }

    fn ask(&mut self, server: ServerId, request: Request) -> Response {
        let mut out = Sent::default();
        let now = testing::at(&self.fixture.world, self.testnet.now);
        let node = &mut self.testnet.machines[server.index()];
        node.handle(now, LinkEvent::Frame(CLIENT, encode(&request).into()), &mut out);
        node.step(now, &mut out).unwrap();
        decode(&out.0.iter().find(|(to, _)| *to == CLIENT).unwrap().1).unwrap()
    }

    /// It has all that a client needs to rebuild the region at an old tick, and at any since.
    fn assert_has_history(&mut self, server: ServerId) {
        let request = Request::FindCheckpoint { region: REGION, at_most: self.old_tick() };
        let Response::Checkpoint { proof: Some(proof), .. } = self.ask(server, request) else {
            panic!("server {server} has no old checkpoint");
        };
        let mut verifier = Verifier::new(self.fixture.world.clone());
        let start = proof.header.checkpoint.tick;
        for tick in (1..KEEP_TICKS - 10).step_by(7).map(|since| start.plus(since)) {
            let answer = self.ask(server, Request::Await { region: REGION, tick });
            let Response::Block(block) = answer else { panic!("tick {tick}: {answer:?}") };
            assert!((block.header().first_tick..=block.header().last_tick).contains(&tick));
            let id = verifier.block(block).unwrap().header().checkpoint;
            if id.tick >= start {
                let request = ChunkRequest { region: REGION, height: id.height, offset: 0 };
                let chunk = self.ask(server, Request::Chunk(request));
                assert!(matches!(chunk, Response::Chunk(chunk) if id.names(&chunk.bytes)));
            }
        }
    }
}

#[test]
fn history_outlives_every_disk_and_what_was_fetched_outlives_a_restart() {
    let mut group = Group::new();
    let disks = [(); 4].map(|()| Arc::new(MemoryDisk::default()));
    for (server, disk) in (0..).map(ServerId).zip(&disks) {
        group.restart(server, disk.clone());
        group.testnet.run_for(3 * SECOND, |_, _, _| {});
    }
    (0..4).for_each(|server| group.assert_has_history(ServerId(server)));

    group.restart(ServerId(3), disks[3].clone());
    group.testnet.run_for(SECOND, |_, _, frame| {
        let envelopes = decode::<PeerFrame>(frame).unwrap().envelopes;
        assert!(!envelopes.iter().any(|it| matches!(it.message, Message::FetchPast { .. })));
    });
    group.assert_has_history(ServerId(3));
}

#[test]
fn a_tick_that_is_yet_to_be_fetched_is_not_said_to_be_gone() {
    let mut group = Group::new();
    group.restart(ServerId(0), Arc::default());
    group.run_until_voting(ServerId(0));
    let mut why = |tick| match group.ask(ServerId(0), Request::Await { region: REGION, tick }) {
        Response::Unavailable { why, .. } => why,
        other => panic!("{other:?}"),
    };
    assert_eq!(why(Tick(300)), Unavailable::CatchingUp);
    assert!(matches!(why(Tick(100)), Unavailable::Trimmed { .. }));
}

#[test]
fn false_history_is_not_kept() {
    let mut group = Group::new();
    group.restart(ServerId(0), Arc::default());
    group.run_until_voting(ServerId(0));
    // The first three answers with blocks are each false in their own way, and so is a checkpoint.
    let (mut pasts, mut chunks) = (0, 0);
    group.testnet.run_altering(6 * SECOND, |_, _, frame| {
        let mut altered: PeerFrame = decode(frame).unwrap();
        for envelope in &mut altered.envelopes {
            match &mut envelope.message {
                Message::Past(blocks) => {
                    match pasts {
                        0 => blocks.drain(..10).for_each(drop),
                        1 => blocks.iter_mut().for_each(|block| block.changes = vec![0].into()),
                        2 => blocks.iter_mut().for_each(|block| {
                            Arc::make_mut(&mut block.commit).certificate.seals.pop();
                        }),
                        _ => {}
                    }
                    pasts += 1;
                }
                Message::Chunk(chunk) if chunks < 1 => {
                    chunk.bytes = vec![0; chunk.bytes.len()].into();
                    chunks += 1;
                }
                _ => {}
            }
        }
        *frame = encode(&altered).into();
    });
    assert!(pasts > 3 && chunks == 1);
    group.assert_has_history(ServerId(0));
}
