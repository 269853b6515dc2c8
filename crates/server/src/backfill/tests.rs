use std::{collections::VecDeque, time::Duration};

use baton_protocol::testing::{Fixture, chunk_of};

use super::*;
use crate::{
    PeerFrame, SEGMENT_BYTES,
    testing::MemoryDisk,
    tuning::backfill::{DOUBTFUL_AFTER, HOPELESS_AFTER, PAUSE, REST},
};

const WEST: RegionId = RegionId(0);
const EAST: RegionId = RegionId(1);
const TIP: u32 = 100;

/// Server 0 of two regions, with a disk that holds only each region's newest block.
struct Rig {
    fixture: Fixture,
    store: Store,
    backfill: Backfill,
    /// By region, and then oldest first.
    chains: [Vec<CertifiedBlock>; 2],
    now: Moment,
}

impl Rig {
    fn new(block_bytes: usize) -> Self {
        let fixture = Fixture::grid(2, 1, 1);
        let (world, disk) = (fixture.world.clone(), Arc::new(MemoryDisk::default()));
        let (mut store, _) =
            Store::open(world, &fixture.server_keys[0], disk, SEGMENT_BYTES).unwrap();
        let chains = [WEST, EAST].map(|region| chain(&fixture, region, block_bytes));
        chains.iter().for_each(|chain| store.append_past(chain.last().unwrap().clone()));
        Self { fixture, store, backfill: Backfill::default(), chains, now: Moment(0) }
    }

    /// After so long, whom it asks and about which region, if only these are ready.
    fn ask(&mut self, wait: Duration, ready: &[RegionId]) -> Option<(u16, RegionId)> {
        self.now = self.now + wait;
        let (us, ready) = ((&*self.fixture.world, ServerId(0)), |it| ready.contains(&it));
        let (mate, envelope) = self.backfill.ask(self.now, us, &self.store, ready)?;
        Some((mate.0, envelope.region))
    }

    /// A mate sends up to so many of the next blocks. Returns how many were kept.
    fn answer(&mut self, from: u16, region: RegionId, count: usize) -> usize {
        let lacks =
            |it: &&CertifiedBlock| self.store.history().block(region, it.header().height).is_none();
        let blocks = self.chains[region.index()].iter().rev().filter(lacks);
        let blocks = blocks.take(count).cloned().collect();
        let (sender, verifier) =
            ((region, ServerId(from)), &mut Verifier::new(self.fixture.world.clone()));
        self.backfill.on_blocks(self.now, sender, blocks, &mut self.store, verifier).unwrap()
    }

    fn send_genesis(&mut self, from: u16) {
        let request = ChunkRequest { region: WEST, height: Height(0), offset: 0 };
        let chunk = chunk_of(&self.fixture.genesis[0], request).unwrap();
        self.backfill.on_chunk(self.now, ServerId(from), &chunk, &mut self.store);
    }

    /// For so long, the `refusers` say that they lack whatever West asks for, and the others nothing.
    /// Returns whether West then lacks history, and whether a client is told that tick 1 is gone.
    fn inquire(&mut self, time: Duration, refusers: &[u16], hears_all: bool) -> (bool, bool) {
        let end = self.now + time;
        while self.now < end {
            if let Some((mate, _)) = self.ask(REST, &[WEST]).filter(|it| refusers.contains(&it.0)) {
                match self.store.history().gap(WEST).unwrap() {
                    Gap::Below(_) => _ = self.answer(mate, WEST, 0),
                    Gap::Checkpoint(it) => {
                        let sender = (WEST, ServerId(mate));
                        self.backfill.on_no_checkpoint(self.now, sender, it.id.height);
                    }
                }
            }
            let us = (&*self.fixture.world, ServerId(0));
            self.backfill.review(self.now, us, &mut self.store, |_| hears_all);
        }
        let is_gone = matches!(
            self.store.history().block_at(WEST, Tick(1)),
            Err(Unavailable::Trimmed { .. })
        );
        (self.store.history().lacks_history(WEST), is_gone)
    }

    /// West lacks only its genesis, and has asked mate 1 for it.
    fn downloading() -> Self {
        let mut rig = Self::new(10);
        rig.chains[0].iter().rev().skip(1).for_each(|block| rig.store.append_past(block.clone()));
        assert_eq!(rig.ask(Duration::ZERO, &[WEST]), Some((1, WEST)));
        rig
    }
}

fn chain(fixture: &Fixture, region: RegionId, block_bytes: usize) -> Vec<CertifiedBlock> {
    let (changes, mut parent) = (bytes::Bytes::from(vec![0; block_bytes]), Hash::ZERO);
    let common = Header {
        region,
        changes: hash_changes(&changes),
        checkpoint: fixture.world.region(region).genesis,
        ..Header::default()
    };
    let block = |n| {
        let (height, first_tick, last_tick) = (Height(n), Tick(n), Tick(n));
        let commit = fixture.certify(Header { height, parent, first_tick, last_tick, ..common });
        parent = commit.header.hash();
        CertifiedBlock { commit: commit.into(), changes: changes.clone() }
    };
    (1..=TIP).map(block).collect()
}

#[test]
fn ready_regions_take_turns_and_a_silent_mate_is_passed_over() {
    let mut rig = Rig::new(10);
    assert_eq!((rig.ask(Duration::ZERO, &[]), rig.backfill.alarm()), (None, Moment::NEVER));
    assert_eq!(rig.ask(REST / 2, &[WEST, EAST]), None);
    let asked = [(); 7].map(|()| rig.ask(PATIENCE, &[WEST, EAST]).unwrap());
    assert_eq!(
        asked,
        [(1, WEST), (2, EAST), (2, WEST), (3, EAST), (3, WEST), (1, EAST), (1, WEST)]
    );
    assert_eq!(rig.backfill.alarm(), rig.now + PATIENCE);
    assert_eq!(rig.ask(PATIENCE - PAUSE, &[WEST, EAST]), None);
}

#[test]
fn each_mate_gets_a_try_and_then_the_fastest_whose_answer_was_full_is_kept() {
    let mut rig = Rig::new(64 << 10);
    for (mate, delay, count) in [(1, PAUSE, 1), (2, 3 * PAUSE, 4), (3, 2 * PAUSE, 4), (3, PAUSE, 4)]
    {
        assert_eq!(rig.ask(PAUSE, &[WEST]), Some((mate, WEST)));
        rig.now = rig.now + delay;
        assert_eq!((rig.answer(mate, WEST, count), rig.backfill.alarm()), (count, rig.now + PAUSE));
    }
}

#[test]
fn only_one_answer_of_bounded_size_is_taken_and_only_from_the_mate_that_was_asked() {
    for (block_bytes, most) in [(10, BLOCKS), (64 << 10, 4)] {
        let mut rig = Rig::new(block_bytes);
        assert_eq!(rig.answer(1, WEST, 50), 0);
        rig.ask(Duration::ZERO, &[WEST]);
        let answers = [(2, WEST), (1, EAST), (1, WEST), (1, WEST)];
        assert_eq!(answers.map(|(from, region)| rig.answer(from, region, 50)), [0, 0, most, 0]);
        assert_eq!(rig.ask(PAUSE, &[WEST]), Some((1, WEST)));
        let Message::Past(ours) = blocks_below(&rig.store, WEST, Height(TIP + 1)) else { panic!() };
        assert!(ours.iter().eq(rig.chains[0].iter().rev().take(most)));
    }
}

#[test]
fn a_chunk_is_no_answer_to_a_request_for_blocks_nor_blocks_to_one_for_a_chunk() {
    let mut rig = Rig::new(10);
    rig.ask(Duration::ZERO, &[WEST]);
    rig.send_genesis(1);
    assert_eq!(rig.backfill.alarm(), rig.now + PATIENCE);

    let mut rig = Rig::downloading();
    rig.answer(1, WEST, 0);
    assert_eq!(rig.backfill.alarm(), rig.now + PATIENCE);
    rig.send_genesis(1);
    assert!(rig.backfill.alarm() == rig.now + PAUSE && rig.store.history().gap(WEST).is_none());
}

#[test]
fn a_download_is_dropped_once_its_checkpoint_is_no_longer_the_one_that_is_lacking() {
    let mut rig = Rig::downloading();
    assert_eq!(rig.ask(PATIENCE, &[WEST]), Some((2, WEST)));
    let checkpoint = CheckpointId::of(Height(TIP), Tick(TIP), b"newer");
    let tip = (**rig.chains[0].last().unwrap().header()).clone();
    let commit = rig.fixture.certify(Header { height: Height(TIP + 1), checkpoint, ..tip }).into();
    rig.store.append_past(CertifiedBlock { commit, changes: Default::default() });
    assert_eq!(rig.ask(PATIENCE, &[WEST]), Some((1, WEST)));
    assert_eq!(rig.backfill.downloads[&WEST].0.id(), checkpoint);
}

#[test]
fn an_answer_stops_short_of_a_block_that_no_mate_would_take() {
    let (fixture, region) = (Fixture::grid(1, 1, 1), RegionId(0));
    let (world, disk) = (fixture.world.clone(), Arc::new(MemoryDisk::default()));
    let (mut store, _) = Store::open(world, &fixture.server_keys[0], disk, SEGMENT_BYTES).unwrap();
    for (height, bytes) in [(1, BLOCK_COMMANDED_BYTES_MAX), (2, 100)] {
        let header = Header { height: Height(height), ..Header::default() };
        let (commit, changes) = (fixture.certify(header).into(), vec![0; bytes].into());
        store.append_past(CertifiedBlock { commit, changes });
    }
    let message = blocks_below(&store, region, Height(3));
    let envelopes = vec![Envelope { region, message }];
    let frame = PeerFrame { heartbeat: None, envelopes };
    assert!(PeerFrame::open(&encode(&frame)).is_ok(), "its sender would be ignored for it");
    assert!(matches!(&frame.envelopes[0].message, Message::Past(blocks) if blocks.len() == 1));
}

#[test]
fn blocks_and_checkpoints_that_every_mate_lacks_are_soon_given_up_and_still_asked_for() {
    assert_eq!(Rig::downloading().inquire(DOUBTFUL_AFTER / 2, &[1, 2, 3], true), (false, false));
    let mut rig = Rig::new(10);
    assert_eq!(rig.inquire(DOUBTFUL_AFTER / 2, &[1, 2, 3], true), (false, true));
    let (mate, _) = (0..1_000).find_map(|_| rig.ask(REST, &[WEST])).unwrap();
    assert!(rig.answer(mate, WEST, 5) == 5 && rig.store.history().lacks_history(WEST));
}

/// Mate 1 lies, mate 2 has a new disk too, and mate 3 has the only copy.
#[test]
fn a_liar_and_a_mate_that_lacks_the_history_do_not_outvote_one_that_is_slow_or_down() {
    let mut rig = Rig::new(10);
    assert_eq!(rig.inquire(DOUBTFUL_AFTER / 2, &[1, 2], true), (true, false));
    assert_eq!(rig.inquire(10 * HOPELESS_AFTER, &[1, 2], false), (true, true));
    assert_eq!(rig.inquire(HOPELESS_AFTER / 2, &[1, 2], true), (true, true));
    assert_eq!(Rig::new(10).inquire(10 * HOPELESS_AFTER, &[1], true), (true, false));
}

#[test]
fn a_mate_that_is_heard_and_never_answers_does_not_keep_a_server_unhealthy() {
    let both_gaps = 3 * HOPELESS_AFTER;
    assert_eq!(Rig::new(10).inquire(both_gaps, &[1, 2], true), (false, true));
}

#[test]
fn a_late_answer_to_an_earlier_question_is_no_refusal() {
    let mut rig = Rig::new(10);
    assert_eq!([(); 3].map(|()| rig.ask(PATIENCE, &[WEST]).unwrap().0), [1, 2, 3]);
    assert_eq!(rig.answer(3, WEST, BLOCKS), BLOCKS);
    assert_eq!(rig.ask(PAUSE, &[WEST]), Some((3, WEST)));
    assert_eq!([1, 2, 3].map(|mate| rig.answer(mate, WEST, 0)), [0; 3]);
    assert_eq!(rig.inquire(2 * DOUBTFUL_AFTER, &[], true), (true, false));
}

/// A mate pays for what is read for it, so its history would come many times more slowly.
#[test]
fn a_liar_cannot_make_a_mate_pay_for_a_whole_block_with_each_piece() {
    let Rig { store, mut backfill, now, .. } = Rig::new(2 * CHUNK_BYTES_MAX);
    let mut reads = |from: u16, height: u32, offset: usize| {
        let (before, piece) = (store.history().reads(), (Height(height), offset as u64));
        let answer = backfill.piece_of(now, &store, (WEST, ServerId(from)), piece);
        matches!(answer, Message::Piece(_)).then(|| store.history().reads() - before)
    };
    assert!(reads(1, TIP, 0) > Some(0));
    assert_eq!(reads(2, TIP + 1, 0), None);
    assert_eq!(reads(1, TIP, CHUNK_BYTES_MAX), Some(0));
}

/// How long a disk takes to fetch the blocks of both regions from mates that are so far away, and the most
/// requests that were then under way at once.
fn time_to_fetch(block_bytes: usize, round_trip: Duration) -> (Duration, usize) {
    let (mut rig, mut asked, mut most) = (Rig::new(block_bytes), VecDeque::new(), 0);
    let lacks_blocks = |rig: &Rig, it| matches!(rig.store.history().gap(it), Some(Gap::Below(_)));
    loop {
        let ready = Vec::from_iter([WEST, EAST].into_iter().filter(|it| lacks_blocks(&rig, *it)));
        if ready.is_empty() {
            return (Duration::from_micros(rig.now.0), most);
        }
        assert!(rig.now < Moment(0) + 100 * round_trip, "the history does not come");
        asked.extend(rig.ask(Duration::from_millis(1), &ready).map(|it| (rig.now, it)));
        most = most.max(asked.len());
        if let Some((_, (mate, region))) = asked.pop_front_if(|it| it.0 + round_trip <= rig.now) {
            rig.answer(mate, region, BLOCKS);
        }
    }
}

#[test]
fn regions_share_their_round_trips_unless_their_answers_are_long() {
    let round_trip = Duration::from_millis(200);
    let requests_each = (TIP as usize).div_ceil(BLOCKS) as u32;
    let (time, most) = time_to_fetch(10, round_trip);
    assert!(time < (requests_each + 2) * round_trip && most == 2, "{time:?}, {most}");
    assert_eq!(time_to_fetch(BYTES / BLOCKS / 2, round_trip).1, 1);
}
