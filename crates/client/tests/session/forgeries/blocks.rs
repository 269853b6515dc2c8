//! Blocks, forks, and the word that blocks are gone.

use super::*;

impl Bench {
    fn send_block(&mut self, server: u16, block: &CertifiedBlock) {
        self.say(server, &Response::Block(block.clone()));
    }

    fn send_true(&mut self, server: u16, tick: usize) {
        self.send_block(server, &self.block(WEST, tick));
    }

    fn first_ticks(&self, ticket: Ticket) -> Vec<u32> {
        self.blocks(ticket).map(|(block, _)| block.header().first_tick.0).collect()
    }

    fn forks(&self) -> usize {
        self.updates.iter().filter(|update| matches!(update.news, News::Fork(_))).count()
    }

    fn subscribe_to_newest(&mut self) -> Ticket {
        self.ask(|session, _| session.subscribe(WEST, None)).unwrap()
    }
}

/// The forgery of tick 10 is dropped and its sender is shunned, whether the reader is the foremost
/// or is behind another.
fn assert_shunned_for(forge: impl Fn(&Bench, CertifiedBlock) -> CertifiedBlock) {
    for is_behind in [false, true] {
        let mut bench = puppets();
        if is_behind {
            bench.subscribe(WEST, 90);
            bench.send_true(2, 90);
        }
        let ticket = bench.subscribe(WEST, 10);
        bench.send_block(0, &forge(&bench, bench.block(WEST, 10)));
        bench.send_true(0, 10);
        assert_eq!(bench.first_ticks(ticket), []);
        bench.send_true(1, 10);
        assert_eq!(bench.first_ticks(ticket), [10]);
    }
}

#[test]
fn a_block_needs_a_whole_certificate() {
    FLAWS.into_iter().for_each(|flaw| assert_shunned_for(|_, block| flawed(&block, flaw)));
}

#[test]
fn a_block_needs_the_events_that_were_certified() {
    let changes = || encode(&vec![vec![Event::Retired(TRUCK)]]).into();
    assert_shunned_for(|_, block| CertifiedBlock { changes: changes(), ..block });
}

#[test]
fn a_certified_block_needs_events_for_each_of_its_ticks() {
    assert_shunned_for(|bench, block| bench.recertified(&block, |it| it.last_tick = Tick(11)));
}

/// It is nobody's parent, so the stream would wait for ever.
#[test]
fn a_stream_of_the_newest_blocks_does_not_start_with_one_without_ticks() {
    let forms: [fn(CertifiedBlock) -> Response; 2] =
        [Response::Block, |block| Response::Piece(LongBlock::from(block).piece(0).unwrap())];
    for form in forms {
        let mut bench = puppets();
        let ticket = bench.subscribe_to_newest();
        bench.say(0, &form(bench.without_ticks_after(&bench.block(WEST, 99))));
        assert_eq!(bench.ask(|session, _| session.refusals()), 1);
        bench.run_ms(1);
        bench.send_true(bench.requests.last().unwrap().0.0, 100);
        assert_eq!(bench.first_ticks(ticket), [100]);
    }
}

#[test]
fn a_server_that_sends_nonsense_is_shunned_for_a_while() {
    let mut bench = puppets();
    let ticket = bench.subscribe(WEST, 10);
    bench.set(ServerId(0), Conduct::Babble);
    bench.run_ms(5);
    bench.set(ServerId(0), Conduct::Puppet);
    bench.run_ms(4_900);
    bench.send_true(0, 10);
    assert_eq!(bench.first_ticks(ticket), []);
    bench.run_ms(100);
    bench.send_true(0, 10);
    assert_eq!(bench.first_ticks(ticket), [10]);
}

#[test]
fn a_stream_starts_only_with_its_own_tick_of_its_own_region() {
    let mut bench = puppets();
    let ticket = bench.subscribe(WEST, 10);
    for block in [bench.block(WEST, 9), bench.block(WEST, 11), bench.block(MIDDLE, 10)] {
        bench.send_block(1, &block);
    }
    assert_eq!(bench.first_ticks(ticket), []);
    bench.send_true(1, 10);
    assert_eq!(bench.first_ticks(ticket), [10]);
}

#[test]
fn a_certified_block_must_join_the_one_before_by_hash_and_by_tick() {
    let strays: [fn(&Bench, CertifiedBlock) -> CertifiedBlock; 3] = [
        |bench, next| bench.recertified(&next, |it| it.parent = Hash::ZERO),
        |bench, next| {
            bench.recertified(&next, |it| (it.first_tick, it.last_tick) = (Tick(12), Tick(12)))
        },
        |bench, next| {
            let overlapping = bench.recertified(&next, |it| it.first_tick = Tick(10));
            bench.with_events(&overlapping, vec![Vec::new(); 2])
        },
    ];
    for stray in strays {
        let mut bench = puppets();
        let ticket = bench.subscribe(WEST, 10);
        bench.send_true(0, 10);
        bench.send_block(0, &stray(&bench, bench.block(WEST, 11)));
        bench.send_true(0, 10);
        assert_eq!(bench.first_ticks(ticket), [10]);
        bench.send_true(0, 11);
        assert_eq!(bench.first_ticks(ticket), [10, 11]);
    }
}

#[test]
fn the_newest_block_must_be_recent_and_come_from_a_replica_that_was_asked() {
    for (server, tick, is_taken) in [(0, 90, true), (0, 89, false), (1, 100, false)] {
        let mut bench = puppets();
        let ticket = bench.subscribe_to_newest();
        bench.send_true(server, tick);
        assert_eq!(bench.first_ticks(ticket).len(), usize::from(is_taken), "{server} {tick}");
    }
}

#[test]
fn a_block_for_another_reader_is_not_taken_for_the_newest() {
    let mut bench = puppets();
    let old = bench.subscribe(WEST, 10);
    bench.send_true(0, 10);
    let newest = bench.subscribe_to_newest();
    bench.send_true(3, 11);
    assert_eq!((bench.first_ticks(old), bench.first_ticks(newest)), (vec![10, 11], vec![]));
}

/// Where a stream of the newest blocks starts once replicas have called these old ones their newest.
fn start_after(claims: impl Fn(&Bench) -> Vec<(u16, CertifiedBlock)>) -> Option<Tick> {
    let mut bench = puppets();
    bench.subscribe_to_newest();
    bench.run_until(|bench| bench.sources(WEST).len() == 4);
    claims(&bench).iter().for_each(|(server, block)| bench.send_block(*server, block));
    bench.requests.iter().find_map(|(_, request)| match request {
        Request::Subscribe { from, .. } => *from,
        _ => None,
    })
}

#[test]
fn an_old_block_is_the_newest_only_on_the_word_of_f_plus_one_with_proof() {
    let two = |a, b| move |it: &Bench| vec![(0, it.block(WEST, a)), (1, it.block(WEST, b))];
    assert_eq!([start_after(two(20, 50)), start_after(two(50, 20))], [Some(Tick(50)); 2]);
    assert_eq!(start_after(|it| vec![(0, it.block(WEST, 20)), (0, it.block(WEST, 50))]), None);
    let forged = |it: &Bench| flawed(&it.block(WEST, 50), FLAWS[0]);
    assert_eq!(start_after(|it| vec![(0, it.block(WEST, 20)), (1, forged(it))]), None);
}

#[test]
fn what_was_a_replicas_newest_block_for_an_earlier_stream_does_not_back_a_liar() {
    let mut bench = puppets();
    let earlier = bench.subscribe_to_newest();
    bench.send_true(0, 20);
    bench.ask(|session, _| session.unsubscribe(earlier));
    bench.run_ticks(1);
    let ticket = bench.subscribe_to_newest();
    bench.run_until(|bench| bench.sources(WEST).len() == 4);
    bench.send_true(1, 20);
    bench.send_true(1, 20);
    assert_eq!(bench.first_ticks(ticket), []);
}

#[test]
fn a_fork_needs_another_header_with_a_whole_certificate_and_is_told_once() {
    let mut bench = puppets();
    bench.subscribe(WEST, 1);
    (1..=64).for_each(|tick| bench.send_true(1, tick));
    let rival = bench.recertified(&bench.block(WEST, 1), |it| it.leader = Seat(3));
    bench.send_true(1, 1);
    bench.send_block(0, &flawed(&rival, FLAWS[0]));
    assert_eq!(bench.forks(), 0);
    bench.send_block(1, &rival);
    bench.send_block(2, &rival);
    assert_eq!(bench.forks(), 1);
}

#[test]
fn a_fork_is_told_though_its_branches_share_no_height() {
    let mut bench = puppets();
    bench.subscribe(WEST, 1);
    (1..=20).for_each(|tick| bench.send_true(1, tick));
    bench.send_block(2, &bench.recertified(&bench.block(WEST, 10), |it| it.height.0 += 1_000));
    assert_eq!(bench.forks(), 1);
}

#[test]
fn a_forged_block_is_not_remembered_and_so_frames_nobody() {
    let mut bench = puppets();
    let ticket = bench.subscribe(WEST, 10);
    bench.send_block(0, &flawed(&bench.block(WEST, 10), FLAWS[4]));
    bench.send_true(1, 10);
    bench.send_true(2, 10);
    assert_eq!((bench.forks(), bench.first_ticks(ticket)), (0, vec![10]));
}

#[test]
fn only_a_certified_block_of_another_branch_has_its_parent_asked_for() {
    let mut bench = puppets();
    bench.subscribe(WEST, 10);
    bench.send_true(0, 10);
    let stray = bench.recertified(&bench.block(WEST, 11), |it| it.parent = Hash::ZERO);
    let question = Request::Subscribe { region: WEST, from: Some(Tick(10)) };
    bench.send_block(1, &flawed(&stray, FLAWS[0]));
    bench.send_block(2, &stray);
    bench.send_true(3, 11);
    let asked = [1, 2, 3].map(|n| bench.requests.contains(&(ServerId(n), question.clone())));
    assert_eq!(asked, [false, true, false]);
}

/// How a stream from tick 10 ends when each of these servers names the oldest tick that it keeps.
fn end_after(claims: &[(u16, u32)]) -> Option<Error> {
    let mut bench = puppets();
    let ticket = bench.subscribe(WEST, 10);
    claims.iter().for_each(|(server, oldest)| bench.say(*server, &trimmed(Topic::Blocks, *oldest)));
    bench.error(ticket)
}

#[test]
fn blocks_are_gone_only_if_a_quorum_of_the_regions_own_replicas_lack_them() {
    let gone = Some(Error::Trimmed { region: WEST, oldest: Tick(11) });
    assert_eq!(end_after(&[(0, 9_999), (1, 11), (2, 50)]), gone);
    assert_eq!(end_after(&[(0, 9_999), (1, 11), (3, 0), (2, 50)]), gone);
    assert_eq!(end_after(&[(0, 9_999), (1, 10), (2, 50)]), None);
    assert_eq!(end_after(&[(0, 9_999), (1, 11), (1, 50)]), None);
    assert_eq!(end_after(&[(0, 9_999), (1, 11), (OUTSIDER.0, 50)]), None);
}

/// Server 0 is a liar that answers each block of a race at once with `copy`. Server 1 sends the block.
fn is_kept_after_a_race(copy: impl Fn(&Bench, usize) -> CertifiedBlock) -> bool {
    let mut bench = puppets();
    bench.subscribe(WEST, 101);
    bench.run_until(|bench| bench.sources(WEST).len() > 1);
    for tick in 101..112 {
        bench.run_until(|bench| bench.groups[0].blocks.len() >= tick);
        bench.inject(ServerId(1), &Response::Block(bench.block(WEST, tick)));
        bench.inject(ServerId(0), &Response::Block(copy(&bench, tick)));
        bench.run_ms(3);
    }
    assert_eq!(bench.sources(WEST).len(), 1);
    bench.sources(WEST) == [ServerId(0)]
}

#[test]
fn a_replica_keeps_its_place_in_a_race_only_by_sending_the_whole_of_each_block() {
    assert!(is_kept_after_a_race(|bench, tick| bench.block(WEST, tick)));
    assert!(!is_kept_after_a_race(|bench, _| bench.block(WEST, 1)));
    let hollow = |block| CertifiedBlock { changes: Default::default(), ..block };
    assert!(!is_kept_after_a_race(|bench, tick| hollow(bench.block(WEST, tick))));
}
