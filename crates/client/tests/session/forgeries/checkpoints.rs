//! Offers of checkpoints, their bytes, and the word that they are gone.

use super::*;

/// Its header names the checkpoint of tick 80, and the block of tick 50 names that of tick 40.
const NEWEST: usize = 100;
const OLDER: usize = 50;

impl Bench {
    fn fetch(&mut self, at_most: Tick) -> Ticket {
        self.ask(|session, now| session.checkpoint(now, WEST, at_most, TIMEOUT)).unwrap()
    }

    pub(super) fn offer(&mut self, server: u16, block: &CertifiedBlock) {
        let offer = self.offer_of(WEST, Some(block.commit.clone()));
        self.say(server, &offer);
    }

    fn last_chunk_request(&self) -> Option<(u16, ChunkRequest)> {
        self.requests.iter().rev().find_map(|(server, request)| match request {
            Request::Chunk(request) => Some((server.0, *request)),
            _ => None,
        })
    }

    /// Answers the last request for a chunk out of these bytes.
    pub(super) fn serve(&mut self, bytes: &[u8]) {
        let (server, request) = self.last_chunk_request().expect("a chunk was asked for");
        self.say(server, &Response::Chunk(testing::chunk_of(bytes, request).unwrap()));
    }

    /// Has the group certify these bytes as the west's checkpoint of tick 80, and offer them.
    pub(super) fn offer_as_certified(&mut self, bytes: &[u8]) {
        let id = CheckpointId::of(Height(80), Tick(80), bytes);
        let proof = self.recertified(&self.block(WEST, NEWEST), |it| it.checkpoint = id);
        (0..3).for_each(|server| self.offer(server, &proof));
    }
}

/// The height that the client starts to download when one server makes this offer, and all the
/// others offer the older checkpoint.
fn chosen(server: u16, at_most: Tick, offer: impl Fn(&Bench) -> CertifiedBlock) -> Height {
    let mut bench = puppets();
    bench.fetch(at_most);
    bench.offer(server, &offer(&bench));
    (1..4).for_each(|server| bench.offer(server, &bench.block(WEST, OLDER)));
    bench.last_chunk_request().expect("a download").1.height
}

#[test]
fn an_offered_checkpoint_needs_a_whole_certificate() {
    assert_eq!(chosen(0, Tick::NEVER, |bench| bench.block(WEST, NEWEST)), Height(80));
    for flaw in FLAWS {
        let height = chosen(0, Tick::NEVER, |bench| flawed(&bench.block(WEST, NEWEST), flaw));
        assert_eq!(height, Height(40));
    }
}

#[test]
fn an_offered_checkpoint_must_be_of_the_region_that_was_asked_about() {
    assert_eq!(chosen(0, Tick::NEVER, |bench| bench.block(MIDDLE, NEWEST)), Height(40));
}

#[test]
fn an_offered_checkpoint_must_be_no_later_than_was_asked_for() {
    let heights = [80, 79].map(|tick| chosen(0, Tick(tick), |bench| bench.block(WEST, NEWEST)));
    assert_eq!(heights, [Height(80), Height(40)]);
}

#[test]
fn an_offered_checkpoint_must_fit_in_memory() {
    let sized = |size| {
        let edit = |it: &mut Header| it.checkpoint.size = size;
        chosen(0, Tick::NEVER, |bench| bench.recertified(&bench.block(WEST, NEWEST), edit))
    };
    assert_eq!([4 << 30, (4 << 30) + 1].map(sized), [Height(80), Height(40)]);
}

#[test]
fn an_offer_counts_only_from_a_server_that_was_asked() {
    assert_eq!(chosen(OUTSIDER.0, Tick::NEVER, |bench| bench.block(WEST, NEWEST)), Height(40));
}

#[test]
fn the_first_to_offer_cannot_pass_off_an_old_checkpoint_as_the_newest() {
    let mut bench = puppets();
    bench.fetch(Tick::NEVER);
    [0, 0, 1].into_iter().for_each(|server| bench.offer(server, &bench.block(WEST, OLDER)));
    bench.run_ms(400);
    assert_eq!(bench.last_chunk_request(), None);
    bench.offer(2, &bench.block(WEST, NEWEST));
    assert_eq!(bench.last_chunk_request().unwrap().1.height, Height(80));
}

#[test]
fn a_lone_offer_is_taken_when_the_others_have_had_their_time() {
    let mut bench = puppets();
    bench.fetch(Tick::NEVER);
    bench.offer(3, &bench.block(WEST, OLDER));
    bench.run_ms(500);
    assert_eq!(bench.last_chunk_request().unwrap().1.height, Height(40));
}

#[test]
fn a_checkpoint_needs_the_very_bytes_that_were_certified() {
    let mut bench = puppets();
    let ticket = bench.fetch(Tick::NEVER);
    (0..4).for_each(|server| bench.offer(server, &bench.block(WEST, NEWEST)));
    let bytes = bench.groups[0].checkpoints[&Height(80)].clone();
    let mut state: Checkpoint = decode(&bytes).unwrap();
    state.residents[0].entity.agency = THEM;
    assert_eq!(encode(&state).len(), bytes.len());
    bench.serve(&encode(&state));
    assert!(bench.last_word(ticket).is_none());
    bench.serve(&bytes);
    assert!(
        matches!(bench.last_word(ticket), Some(News::Checkpoint(_, it)) if it.bytes() == bytes)
    );
}

#[test]
fn certified_bytes_must_be_a_state_of_that_region() {
    let inconsistent = Some(Error::Inconsistent { region: WEST, tick: Tick(80) });
    let state = |region| encode(&Checkpoint::genesis(region, []));
    for (bytes, error) in
        [(state(WEST), None), (state(MIDDLE), inconsistent.clone()), (vec![0], inconsistent)]
    {
        let mut bench = puppets();
        let ticket = bench.fetch(Tick::NEVER);
        bench.offer_as_certified(&bytes);
        bench.serve(&bytes);
        assert_eq!((bench.last_word(ticket).is_some(), bench.error(ticket)), (true, error));
    }
}

#[test]
fn genesis_is_only_what_the_world_names() {
    let Fixture { world, genesis, .. } = row(2, vec![vehicle(50, 0, Plan::Stop)], |_| {});
    let other = encode(&Checkpoint::genesis(WEST, [vehicle(51, 0, Plan::Stop)]));
    assert_eq!(other.len(), genesis[0].len());
    assert!(VerifiedCheckpoint::genesis(&world, WEST, genesis[0].clone()).is_some());
    assert!(VerifiedCheckpoint::genesis(&world, WEST, other).is_none());
    assert!(VerifiedCheckpoint::genesis(&world, EAST, genesis[0].clone()).is_none());
}

/// How a fetch at tick 50 ends when each of these servers names the oldest tick that it keeps.
fn end_after(claims: &[(u16, u32)]) -> Option<Error> {
    let mut bench = puppets();
    let ticket = bench.fetch(Tick(50));
    for (server, oldest) in claims {
        bench.say(*server, &trimmed(Topic::Checkpoint, *oldest));
    }
    bench.error(ticket)
}

#[test]
fn a_checkpoint_that_a_quorum_has_dropped_can_be_had_from_the_last_server() {
    let refused = || {
        let mut bench = puppets();
        let ticket = bench.ask(|s, now| s.checkpoint_from_any_server(now, WEST, Tick(50), TIMEOUT));
        bench.run_ms(1);
        (0..3).for_each(|server| bench.say(server, &trimmed(Topic::Checkpoint, 80)));
        (bench, ticket.unwrap())
    };
    let (mut bench, ticket) = refused();
    bench.offer(3, &bench.block(WEST, OLDER));
    bench.serve(&bench.groups[0].checkpoints[&Height(40)].clone());
    assert!(matches!(bench.last_word(ticket), Some(News::Checkpoint(..))));

    let (mut bench, ticket) = refused();
    bench.say(3, &trimmed(Topic::Checkpoint, 80));
    assert_eq!(bench.error(ticket), Some(Error::Trimmed { region: WEST, oldest: Tick(80) }));
}

#[test]
fn a_checkpoint_is_gone_only_if_a_quorum_of_those_asked_lack_it() {
    let gone = Error::Trimmed { region: WEST, oldest: Tick(51) };
    assert_eq!(end_after(&[(0, 9_999), (1, 51), (2, 80)]), Some(gone));
    assert_eq!(end_after(&[(0, 9_999), (1, 50), (2, 80)]), None);
    assert_eq!(end_after(&[(0, 9_999), (1, 51), (1, 80)]), None);
    assert_eq!(end_after(&[(0, 9_999), (1, 51), (OUTSIDER.0, 80)]), None);
}

#[test]
fn a_fetch_that_nobody_answers_asks_again_and_ends_at_its_timeout() {
    let mut bench = puppets();
    let ticket = bench.fetch(Tick::NEVER);
    bench.run_ms(TIMEOUT.as_millis() as u64 - 1);
    assert_eq!(bench.count_requests(|it| matches!(it, Request::FindCheckpoint { .. })), 4 * 6);
    assert_eq!(bench.error(ticket), None);
    bench.run_ms(1);
    assert_eq!(bench.error(ticket), Some(Error::TimedOut(vec![WEST])));
}

#[test]
fn a_snapshot_that_gives_up_takes_its_own_fetch_with_it_and_no_other() {
    let mut bench = puppets();
    let snapshot = bench.ask(|s, now| s.snapshot(now, &[WEST], Some(Tick(50)), TIMEOUT / 10));
    let ticket = bench.fetch(Tick::NEVER);
    bench.wait_for(snapshot.unwrap());
    (0..3).for_each(|server| bench.offer(server, &bench.block(WEST, NEWEST)));
    bench.serve(&bench.groups[0].checkpoints[&Height(80)].clone());
    assert!(matches!(bench.last_word(ticket), Some(News::Checkpoint(..))));
}

#[test]
fn a_replica_that_offered_the_checkpoint_is_asked_for_it_first() {
    let mut bench = puppets();
    bench.fetch(Tick::NEVER);
    (0..2).for_each(|server| bench.offer(server, &bench.block(WEST, OLDER)));
    bench.offer(2, &bench.block(WEST, NEWEST));
    assert_eq!(bench.last_chunk_request().unwrap().0, 2);
    // While the download is not starved, nobody is asked for another offer.
    bench.run_ms(900);
    assert_eq!(bench.count_requests(|it| matches!(it, Request::FindCheckpoint { .. })), 4);
}

#[test]
fn eight_checkpoints_are_downloaded_at_once_and_no_more() {
    let mut bench = puppets_of(row(10, Vec::new(), |_| {}));
    let regions = (0..10).map(RegionId);
    for region in regions.clone() {
        bench.ask(|session, now| session.checkpoint(now, region, Tick(0), TIMEOUT)).unwrap();
    }
    bench.run_ms(1);
    for (region, server) in regions.flat_map(|region| (0..3).map(move |server| (region, server))) {
        bench.inject(
            ServerId(server),
            &Response::Checkpoint { region, at_most: Tick(0), proof: None },
        );
    }
    bench.run_ms(2);
    bench.say(3, &Response::Checkpoint { region: RegionId(9), at_most: Tick(0), proof: None });
    assert_eq!(bench.count_requests(|it| matches!(it, Request::Chunk(_))), 8);
}

/// Whether the client turns to the older checkpoint, when nobody has sent the newest and the
/// replicas, asked again, make these offers.
fn gives_up_after(offers: &[usize]) -> bool {
    let mut bench = puppets();
    bench.ask(|s, now| s.checkpoint(now, WEST, Tick::NEVER, 10 * TIMEOUT)).unwrap();
    (0..3).for_each(|server| bench.offer(server, &bench.block(WEST, NEWEST)));
    let questions = |it: &Bench| it.count_requests(|r| matches!(r, Request::FindCheckpoint { .. }));
    bench.run_until(|bench| questions(bench) > 4);
    (0..).zip(offers).for_each(|(server, tick)| bench.offer(server, &bench.block(WEST, *tick)));
    bench.run_ms(500);
    bench.count_requests(|it| matches!(it, Request::Chunk(it) if it.height == Height(40))) > 0
}

#[test]
fn a_starved_download_is_given_up_only_if_f_plus_one_offer_another_and_at_most_f_stand_by_it() {
    assert!(gives_up_after(&[NEWEST, OLDER, OLDER]));
    assert!(!gives_up_after(&[NEWEST, OLDER]));
    assert!(!gives_up_after(&[OLDER]));
    assert!(!gives_up_after(&[NEWEST, NEWEST, OLDER, OLDER]));
}

#[test]
fn a_shunned_server_is_not_asked_for_chunks() {
    let mut bench = puppets();
    bench.fetch(Tick::NEVER);
    bench.offer(0, &flawed(&bench.block(WEST, NEWEST), FLAWS[0]));
    (1..4).for_each(|server| bench.offer(server, &bench.block(WEST, NEWEST)));
    bench.run_ms(2_500);
    let is_asked =
        |n| bench.requests.iter().any(|(to, it)| to.0 == n && matches!(it, Request::Chunk(_)));
    assert_eq!([0, 1, 2, 3].map(is_asked), [false, true, true, true]);
}

#[test]
fn nobody_waits_for_the_offer_of_a_replica_that_is_down_or_has_refused() {
    let mut bench = puppets();
    bench.set(ServerId(3), Conduct::Down);
    bench.fetch(Tick(90));
    bench.say(2, &trimmed(Topic::Checkpoint, 120));
    (0..2).for_each(|server| bench.offer(server, &bench.block(WEST, NEWEST)));
    assert!(bench.last_chunk_request().is_some());
}
