//! A server that has lost its disk gets a large checkpoint, and its history, from mates that lie.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_group::{Envelope, Message, Path};
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Node, PeerFrame,
    testing::{self, MemoryDisk, TestNet},
};

const SECOND: Duration = Duration::from_secs(1);
const REGION: RegionId = RegionId(0);
const JOINER: ServerId = ServerId(3);
/// The mate that the joiner asks first.
const LIAR: ServerId = ServerId(0);
const CLIENT: Link = Link::Client { agency: AgencyId(0), connection: 0 };

/// A group that has run for six seconds, with checkpoints every two, and has then lost a disk.
struct Group {
    fixture: Fixture,
    testnet: TestNet<Node>,
    /// How many chunks the joiner has asked each mate for.
    asked: BTreeMap<ServerId, usize>,
}

impl Group {
    fn new(entities: usize) -> Self {
        let mut entity = Entity::still(Kind::Vehicle, AgencyId(0), Point { x: 1, y: 1 });
        entity.attributes = [7; 4_000][..].into();
        let limits = |Charter { limits, .. }: &mut Charter| {
            (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (40, 5);
            limits.keep_ticks = 1_000;
        };
        let fixture = Fixture::with(1, 1, 1, |_, _| vec![entity.clone(); entities], limits);
        let mut testnet = TestNet::new(fixture.world.clone(), |server| {
            let disk = Arc::new(MemoryDisk::default());
            testing::init_disk(&fixture, server, disk.clone());
            testing::start(&fixture, server, disk, Moment(0)).unwrap()
        });
        testnet.run_for(6 * SECOND, |_, _, _| {});
        let blank = Arc::new(MemoryDisk::default());
        testnet.machines[JOINER.index()] =
            testing::start(&fixture, JOINER, blank, testnet.now).unwrap();
        Self { fixture, testnet, asked: BTreeMap::new() }
    }

    /// `lie` may change, or drop, each message that a mate sends the joiner.
    fn run(&mut self, time: Duration, mut lie: impl FnMut(ServerId, &mut Message) -> bool) {
        self.testnet.run_altering(time, |from, to, bytes| {
            let mut frame: PeerFrame = decode(bytes).unwrap();
            frame.envelopes.retain_mut(|Envelope { message, .. }| {
                if let (Message::FetchChunk(_), Link::Server(mate)) = (&*message, to) {
                    *self.asked.entry(mate).or_default() += 1;
                }
                to != Link::Server(JOINER) || lie(from, message)
            });
            *bytes = encode(&frame).into();
        });
    }

    fn run_until_voting(&mut self, mut lie: impl FnMut(ServerId, &mut Message) -> bool) {
        let deadline = self.testnet.now + 10 * SECOND;
        while !self.joiner().status().replicas[0].standing.votes() {
            assert!(self.testnet.now < deadline, "it never caught up");
            self.run(SECOND / 1_000, &mut lie);
        }
    }

    fn joiner(&self) -> &Node {
        &self.testnet.machines[JOINER.index()]
    }

    fn chunks(&self) -> usize {
        self.fixture.genesis[0].len().div_ceil(CHUNK_BYTES_MAX)
    }

    fn ask(&mut self, request: Request) -> Response {
        self.testnet.deliver(JOINER, LinkEvent::Frame(CLIENT, encode(&request).into()));
        let mut answers = Vec::new();
        self.testnet.run_for(SECOND / 100, |_, to, frame| {
            answers.extend((to == CLIENT).then(|| decode::<Response>(frame).unwrap()));
        });
        answers.remove(0)
    }

    /// It serves the true genesis, and a true block for every tick from before it lost its disk.
    fn assert_has_history(&mut self) {
        for offset in (0..self.fixture.genesis[0].len() as u64).step_by(CHUNK_BYTES_MAX) {
            let request = ChunkRequest { region: REGION, height: Height(0), offset };
            let chunk = baton_protocol::testing::chunk_of(&self.fixture.genesis[0], request);
            assert!(self.ask(Request::Chunk(request)) == Response::Chunk(chunk.unwrap()));
        }
        let mut verifier = Verifier::new(self.fixture.world.clone());
        let mut parent = Hash::ZERO;
        for tick in (1..=120).map(Tick) {
            let answer = self.ask(Request::Await { region: REGION, tick });
            let Response::Block(block) = answer else { panic!("tick {tick}: {answer:?}") };
            let header = verifier.block(block).unwrap().header().clone();
            assert_eq!((header.last_tick, header.parent), (tick, parent));
            parent = header.hash();
        }
    }
}

/// Changes one byte of an entity's attributes, so that the checkpoint would still load.
fn forge(chunk: &mut Chunk) {
    let mut bytes = chunk.bytes.to_vec();
    let attributes = bytes.windows(100).position(|run| run == [7; 100]).unwrap();
    bytes[attributes] = 8;
    chunk.bytes = bytes.into();
}

#[test]
fn a_false_chunk_is_not_installed_by_a_replica_that_catches_up() {
    let mut group = Group::new(600);
    group.run_until_voting(|from, message| {
        if let (LIAR, Message::Chunk(chunk)) = (from, message) {
            forge(chunk);
        }
        true
    });
    assert_eq!(group.joiner().paths().get(&Path::CheckpointRejected), Some(&1));
    assert_eq!(group.joiner().paths().get(&Path::CheckpointInstalled), Some(&1));
    assert_eq!(group.asked[&LIAR], 1);
}

#[test]
fn a_mate_that_sits_on_chunks_holds_up_a_download_for_one_timeout() {
    let mut group = Group::new(600);
    let began = group.testnet.now;
    group.run_until_voting(|from, message| from != LIAR || !matches!(message, Message::Chunk(_)));
    assert!(group.chunks() == 5 && group.testnet.now - began < SECOND / 2);
    assert_eq!(group.asked[&LIAR], 1);
}

#[test]
fn a_checkpoint_that_no_mate_sends_is_given_up_for_a_newer_one() {
    let mut group = Group::new(1);
    let mut first = None;
    group.run_until_voting(|_, message| match message {
        Message::Chunk(chunk) => *first.get_or_insert(chunk.request.height) != chunk.request.height,
        _ => true,
    });
    assert_eq!(first, Some(Height(80)));
}

#[test]
fn backfill_gets_large_checkpoints_past_a_mate_that_forges_or_withholds_chunks() {
    for forges in [true, false] {
        let mut group = Group::new(300);
        group.run_until_voting(|_, _| true);
        group.asked.clear();
        // The liar is whichever mate is asked first.
        let mut liar = None;
        group.run(3 * SECOND, |from, message| match message {
            Message::Chunk(chunk) if *liar.get_or_insert(from) == from => {
                forge(chunk);
                forges
            }
            _ => true,
        });
        // It lacked the checkpoints at 0 and 40, and asks the liar once for each at most.
        let wasted = group.asked.remove(&liar.unwrap()).unwrap();
        assert!(wasted <= 2 && group.asked.values().sum::<usize>() == 2 * group.chunks());
        group.assert_has_history();
    }
}

#[test]
fn backfill_keeps_no_block_that_is_wrong_in_one_way_and_turns_to_another_mate() {
    let flaws: [fn(&Fixture, &mut Vec<CertifiedBlock>); 5] = [
        |_, blocks| blocks[0].changes = encode(&vec![vec![Event::Retired(EntityId(0))]]).into(),
        |_, blocks| _ = Arc::make_mut(&mut blocks[0].commit).certificate.seals.pop(),
        |_, blocks| _ = blocks.remove(0),
        |_, blocks| blocks.clear(),
        // Certified, as more than f liars could have it, but not the parent of our block.
        |fixture, blocks| {
            let header = Header { inputs: Hash::ZERO, ..(**blocks[0].header()).clone() };
            blocks[0].commit = fixture.certify(header).into();
        },
    ];
    for flaw in flaws {
        let (mut group, mut lies) = (Group::new(1), 0);
        let world = group.fixture.world.clone();
        let keys = Fixture { world, ..Fixture::grid(1, 1, 1) };
        group.run(3 * SECOND, |from, message| {
            if let (LIAR, Message::Past(blocks)) = (from, message) {
                flaw(&keys, blocks);
                lies += 1;
            }
            true
        });
        assert_eq!(lies, 1);
        group.assert_has_history();
    }
}
