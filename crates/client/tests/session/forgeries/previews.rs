//! Blocks that come ahead of their certificates, and the precommits that complete them.

use super::*;

/// A reader of the west that has had tick 100 from server 0. The group has played on since.
struct Reader {
    bench: Bench,
    ticket: Ticket,
}

impl Reader {
    fn new() -> Self {
        let mut bench = puppets();
        let ticket = bench.subscribe(WEST, 100);
        bench.say(0, &Response::Block(bench.block(WEST, 100)));
        bench.run_ticks(3);
        Self { bench, ticket }
    }

    fn block(&self, tick: usize) -> CertifiedBlock {
        self.bench.block(WEST, tick)
    }

    fn preview(&mut self, server: u16, block: CertifiedBlock) {
        self.bench.say(server, &Delivery::Block(block).sealed(Round(0), Vec::new()).into());
    }

    fn signed(&self, seat: u8, tick: usize) -> SignedVote {
        self.bench.fixture.sign(Seat(seat), self.block(tick).commit.vote())
    }

    fn precommits(&mut self, seats: &[u8], tick: usize) {
        for seat in seats {
            self.bench.say((*seat).into(), &Response::Precommit(self.signed(*seat, tick)));
        }
    }

    fn certificate(&mut self, server: u16, commit: &Commit) {
        let (precommit, seals) = (commit.vote(), commit.certificate.seals.clone());
        self.bench.say(server, &Response::Certificate { precommit, seals });
    }

    /// The last tick that it has shown. All that it shows is in order, true and certified.
    fn shown(&self) -> u32 {
        let mut verifier = Verifier::new(self.bench.fixture.world.clone());
        for ((block, _), tick) in self.bench.blocks(self.ticket).zip(100..) {
            assert_eq!(block.header(), self.block(tick).header());
            verifier.block(CertifiedBlock::clone(&block.certified)).unwrap();
        }
        99 + self.bench.blocks(self.ticket).count() as u32
    }

    fn refusals(&mut self) -> u64 {
        self.bench.ask(|session, _| session.refusals())
    }
}

#[test]
fn a_reader_of_new_blocks_asks_every_seat_for_its_precommits_and_asks_again_before_they_run_out() {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    bench.subscribe(WEST, 1);
    let asked = |bench: &Bench, server| {
        bench.asked_for_precommits.iter().filter(|it| **it == ServerId(server)).count()
    };
    bench.run_ticks(5);
    assert_eq!([0, 1, 2, 3].map(|it| asked(&bench, it)), [1; 4]);
    bench.run_ticks(u64::from(PRECOMMITS_ASKED) - 10);
    assert_eq!([0, 1, 2, 3].map(|it| asked(&bench, it)), [2; 4]);
}

#[test]
fn a_stream_asks_for_no_precommits_by_default() {
    let usual = Options::new(ClientId(0)).previews_streams;
    let mut bench = Bench::with(row(1, Vec::new(), |_| {}), |it| it.previews_streams = usual);
    let ticket = bench.subscribe(WEST, 1);
    bench.run_ticks(5);
    assert!(bench.blocks(ticket).count() > 0 && bench.asked_for_precommits.is_empty());
}

#[test]
fn a_preview_is_shown_with_the_last_precommit_of_a_quorum_whichever_comes_first() {
    let mut reader = Reader::new();
    reader.preview(0, reader.block(101));
    reader.precommits(&[3, 1, 1], 101);
    assert_eq!(reader.shown(), 100);
    reader.precommits(&[2], 101);
    assert_eq!(reader.shown(), 101);

    reader.precommits(&[0, 1, 2], 102);
    reader.preview(0, reader.block(102));
    assert_eq!((reader.shown(), reader.refusals()), (102, 0));
}

#[test]
fn the_sources_certificate_makes_up_for_a_withheld_precommit() {
    let mut reader = Reader::new();
    reader.preview(0, reader.block(101));
    reader.precommits(&[0, 1], 101);
    reader.certificate(0, &reader.block(101).commit);
    assert_eq!((reader.shown(), reader.refusals()), (101, 0));
}

#[test]
fn a_false_precommit_costs_only_its_sender() {
    let mut reader = Reader::new();
    let mut forged = reader.signed(1, 101);
    forged.seal.signature.0[3] ^= 1;
    reader.preview(0, reader.block(101));
    reader.bench.say(1, &Response::Precommit(forged));
    reader.precommits(&[0, 2], 101);
    assert_eq!((reader.shown(), reader.refusals()), (100, 1));
    reader.precommits(&[3], 101);
    assert_eq!((reader.shown(), reader.refusals()), (101, 1));
}

#[test]
fn a_liar_cannot_spoil_a_quorum_with_a_copy_of_another_seats_precommit() {
    let mut reader = Reader::new();
    reader.preview(0, reader.block(101));
    reader.bench.say(1, &Response::Precommit(reader.signed(0, 101)));
    reader.precommits(&[0, 2, 3], 101);
    assert_eq!((reader.shown(), reader.refusals()), (101, 0));
}

#[test]
fn precommits_of_two_rounds_make_no_quorum_and_a_doubtful_one_needs_a_larger() {
    let mut reader = Reader::new();
    let (fixture, vote) = (&reader.bench.fixture, reader.block(101).commit.vote());
    let later = fixture.sign(Seat(3), Vote { round: Round(1), ..vote });
    let doubtful = fixture.sign_marked(Seat(2), vote, true);
    reader.preview(0, reader.block(101));
    reader.bench.say(3, &Response::Precommit(later));
    reader.bench.say(2, &Response::Precommit(doubtful));
    reader.precommits(&[0, 1], 101);
    assert_eq!(reader.shown(), 100);
    reader.precommits(&[3], 101);
    assert_eq!((reader.shown(), reader.refusals()), (101, 0));
}

#[test]
fn false_events_under_a_true_header_are_never_shown() {
    let mut reader = Reader::new();
    let changes = encode(&vec![vec![Event::Retired(TRUCK)]]).into();
    reader.preview(0, CertifiedBlock { changes, ..reader.block(101) });
    reader.precommits(&[1, 2, 3], 101);
    assert_eq!((reader.shown(), reader.refusals()), (100, 1));
}

#[test]
fn a_false_certificate_spoils_no_other_replicas_preview() {
    let mut reader = Reader::new();
    reader.preview(0, reader.block(101));
    reader.preview(1, reader.block(101));
    reader.certificate(1, &flawed(&reader.block(101), FLAWS[2]).commit);
    assert_eq!((reader.shown(), reader.refusals()), (100, 1));
    reader.certificate(0, &reader.block(101).commit);
    assert_eq!((reader.shown(), reader.refusals()), (101, 1));
}

/// The source would send only its certificate, and the stream would have a gap.
#[test]
fn a_preview_that_is_certified_before_its_parent_is_not_lost() {
    let mut reader = Reader::new();
    reader.preview(0, reader.block(101));
    reader.preview(0, reader.block(102));
    reader.precommits(&[1, 2, 3], 102);
    assert_eq!(reader.shown(), 100);
    [101, 102].into_iter().for_each(|tick| reader.certificate(0, &reader.block(tick).commit));
    assert_eq!(reader.shown(), 102);
}

#[test]
fn a_preview_that_loses_its_round_is_never_shown_and_is_no_offence() {
    let mut reader = Reader::new();
    let loser = reader.bench.with_events(&reader.block(101), vec![vec![Event::Retired(TRUCK)]]);
    reader.preview(0, loser);
    reader.precommits(&[1, 2, 3], 101);
    reader.bench.say(0, &Response::Block(reader.block(101)));
    assert_eq!((reader.shown(), reader.refusals()), (101, 0));
}

/// A preview says only that its sender has voted. Leaked keys could complete one that has lost.
#[test]
fn a_changed_rosters_preview_is_completed_only_by_its_senders_word_of_the_commit() {
    let mut reader = Reader::new();
    let fixture = &mut reader.bench.fixture;
    let amendment = fixture.replacement(ServerId(3), 53);
    let enacted = fixture.enact(fixture.bill(amendment, &[0, 1, 2, 3]));
    reader.bench.servers.push(FakeServer::new(ServerId(5)));
    reader.bench.set(ServerId(5), Conduct::Puppet);
    let block = reader.block(101);
    reader.preview(0, block.clone());
    Verifier::new(reader.bench.fixture.world.clone()).learn(enacted).unwrap();
    reader.precommits(&[0, 1, 2], 101);
    assert_eq!(reader.shown(), 100);
    reader.certificate(0, &block.commit);
    assert_eq!(reader.shown(), 101);
}

/// Whether the reader looks for another replica, if its source does this before each of its punctual blocks.
fn leaves_a_source_that(conduct: impl Fn(&mut Reader, CertifiedBlock)) -> bool {
    let mut bench = puppets();
    let ticket = bench.subscribe(WEST, 100);
    let mut reader = Reader { bench, ticket };
    reader.bench.say(0, &Response::Block(reader.block(100)));
    for tick in 101..130 {
        reader.bench.run_until(|it| it.groups[0].blocks.len() >= tick);
        if tick == 110 {
            reader.bench.requests.clear();
        }
        let block = reader.block(tick);
        for seat in [1, 2, 3] {
            let precommit = Response::Precommit(reader.signed(seat, tick));
            (tick > 110).then(|| reader.bench.inject(ServerId(seat.into()), &precommit));
        }
        conduct(&mut reader, block.clone());
        if reader.shown() < tick as u32 {
            reader.bench.say(0, &Response::Block(block));
        }
    }
    assert_eq!(reader.shown(), 129);
    reader.bench.count_requests(|it| matches!(it, Request::Subscribe { .. })) > 0
}

#[test]
fn a_source_is_left_if_its_previews_keep_losing_or_never_come() {
    assert!(!leaves_a_source_that(|reader, block| reader.preview(0, block)));
    assert!(leaves_a_source_that(|_, _| {}));
    assert!(leaves_a_source_that(|reader, block| {
        reader.preview(0, reader.bench.with_events(&block, vec![vec![Event::Retired(TRUCK)]]))
    }));
}

#[test]
fn previews_that_are_never_certified_come_out_of_their_senders_budget() {
    let mut reader = Reader::new();
    let (block, changes) = (reader.block(101), bytes::Bytes::from(testing::noise(1 << 20)));
    for n in 0..80 {
        let made_up = reader.bench.recertified(&block, |it| it.height = it.height.plus(n));
        reader.preview(1, CertifiedBlock { changes: changes.clone(), ..made_up });
    }
    assert_eq!(reader.refusals(), 1);
}

#[test]
fn no_more_is_held_of_one_servers_previews_than_a_few_of_the_longest() {
    let mut reader = Reader::new();
    let long = vec![vec![Event::Retired(TRUCK); PREVIEW_BYTES_MAX / 4]];
    let first = reader.bench.with_events(&reader.block(101), long.clone());
    reader.preview(0, first.clone());
    reader.preview(0, reader.bench.with_events(&reader.block(102), long));
    reader.certificate(0, &first.commit);
    assert_eq!(reader.bench.blocks(reader.ticket).count(), 1);
}

#[test]
fn only_the_frame_that_completes_a_block_or_exposes_a_liar_needs_a_step() {
    let mut reader = Reader::new();
    let block = reader.block(101);
    let (precommit, seals) = (block.commit.vote(), block.commit.certificate.seals.clone());
    let mut forged = reader.signed(2, 101);
    forged.seal.signature.0[3] ^= 1;
    let frames = [
        (0, Delivery::Block(block).sealed(Round(0), Vec::new()).into(), false),
        (0, Response::Precommit(reader.signed(0, 101)), false),
        (1, Response::Precommit(reader.signed(1, 101)), false),
        (2, Response::Precommit(forged), true),
        (3, Response::Precommit(reader.signed(3, 101)), true),
        (0, Response::Certificate { precommit, seals }, false),
    ];
    for (server, response, is_needed) in frames {
        let frame = LinkEvent::Frame(Link::Server(ServerId(server)), encode(&response).into());
        reader.bench.ask(|session, now| {
            let out = &mut crate::fake::Sent::default();
            (0..2).for_each(|_| _ = session.step(now, out));
            session.handle(now, frame, out);
            assert_eq!(session.needs_step(), is_needed, "after {response:?}");
        });
    }
}
