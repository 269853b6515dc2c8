//! What blocks and servers say of commands, and of where to send them.

use super::*;

fn set() -> Order {
    Order::Entity(TRUCK, Action::Set(b"new"[..].into()))
}

/// A command has gone to the west, and its block is next.
fn commanded() -> (Bench, CommandId, CertifiedBlock) {
    let mut bench = puppets();
    let id = bench.ask(|session, now| session.send(now, US, set())).unwrap().id;
    bench.run_until(|bench| !bench.sources(WEST).is_empty());
    let (tick, presence) = (Tick(100), Presence::Live { hops: 0 });
    let found = vec![(TRUCK, Sighting { region: WEST, tick, presence, since: None })];
    let located = Response::Located { query: 1, found, current: Vec::new() };
    (0..2).for_each(|server| bench.say(server, &located));
    for tick in 99..=tick.0 {
        bench.say(0, &Response::Summary((&bench.block(WEST, tick as usize)).into()));
    }
    let tick = tick.next();
    bench.run_until(|bench| bench.groups[0].blocks.len() >= tick.0 as usize);
    let block = bench.block(WEST, tick.0 as usize);
    (bench, id, block)
}

fn after(event: impl FnOnce(CommandId) -> Event) -> Bench {
    let (mut bench, id, block) = commanded();
    bench.say(0, &Response::Summary((&bench.with_events(&block, vec![vec![event(id)]])).into()));
    bench.run_ticks(2);
    bench
}

/// Whether the client has begun to read the region, which comes before any copy for it.
fn is_bound_for(bench: &Bench, region: RegionId) -> bool {
    bench.count_requests(
        |it| matches!(it, Request::SubscribeToSummaries { region: of, .. } if *of == region),
    ) > 0
}

#[test]
fn an_answer_needs_a_whole_certificate() {
    let (mut bench, _, block) = commanded();
    bench.say(0, &Response::Block(flawed(&block, FLAWS[0])));
    assert_eq!(bench.answers().count(), 0);
    bench.say(1, &Response::Block(block));
    assert_eq!(bench.answers().count(), 1);
}

#[test]
fn a_summary_answers_only_if_it_is_the_certified_one() {
    let flaws: [fn(&mut Summary); 5] = [
        |_| {},
        |it| it.notices[0].push(Notice::Here(TRUCK)),
        |it| it.notices[0].clear(),
        |it| it.events = Hash::ZERO,
        |it| FLAWS[0](Arc::make_mut(&mut it.commit)),
    ];
    for (flaw, n) in flaws.into_iter().zip(0..) {
        let (mut bench, _, block) = commanded();
        let mut summary = Summary::from(&block);
        flaw(&mut summary);
        bench.say(0, &Response::Summary(summary));
        assert_eq!(bench.answers().count(), usize::from(n == 0));
        bench.say(1, &Response::Summary((&block).into()));
        assert_eq!(bench.answers().count(), 1, "a false one must not hide the answer");
    }
}

#[test]
fn a_summary_needs_one_list_for_each_of_its_ticks() {
    let (mut bench, id, block) = commanded();
    let answer = Event::Answered { command: id, outcome: Outcome::Applied(Some(TRUCK)) };
    let long = bench.with_events(&block, vec![vec![], vec![answer]]);
    let cut = bench.recertified(&long, |header| header.last_tick = header.first_tick);
    for (server, block, answers) in [(0, cut, 0), (1, long, 1)] {
        bench.say(server, &Response::Summary((&block).into()));
        assert_eq!(bench.answers().count(), answers);
    }
}

#[test]
fn a_summary_does_not_pass_for_a_block_that_a_stream_waits_for() {
    let (mut bench, _, block) = commanded();
    let ticket = bench.subscribe(WEST, block.header().first_tick.0);
    for (response, count) in [(Response::Summary((&block).into()), 0), (Response::Block(block), 1)]
    {
        bench.say(0, &response);
        assert_eq!((bench.blocks(ticket).count(), bench.answers().count()), (count, count));
    }
}

#[test]
fn an_answer_must_name_our_agency_client_and_number() {
    let names: [fn(CommandId) -> CommandId; 5] = [
        |id| id,
        |id| CommandId { agency: THEM, ..id },
        |id| CommandId { agency: AgencyId(999), ..id },
        |id| CommandId { client: ClientId(5), ..id },
        |id| CommandId { number: 2, ..id },
    ];
    for outcome in [Outcome::Applied(Some(TRUCK)), Outcome::Rejected(Rejection::Impossible)] {
        let told = |name: fn(_) -> _| after(|id| Event::Answered { command: name(id), outcome });
        assert_eq!(names.map(|name| told(name).answers().count()), [1, 0, 0, 0, 0]);
    }
}

#[test]
fn commands_follow_an_entity_only_to_a_region_that_exists() {
    let events: [fn(CommandId, RegionId) -> Event; 2] = [
        |command, to| Event::Answered {
            command,
            outcome: Outcome::TryAgain(Obstacle::Crossing(to)),
        },
        |_, to| {
            let motion = Motion::still(at(100), Tick(100));
            Event::Released { to, number: 0, id: TRUCK, reached: Tick(100), motion }
        },
    ];
    for (event, to) in events.into_iter().flat_map(|event| [(event, MIDDLE), (event, EAST)]) {
        assert_eq!(is_bound_for(&after(|id| event(id, to)), to), to == MIDDLE);
    }
}

#[test]
fn a_search_redirects_commands_only_on_the_word_of_f_plus_one_and_to_a_region_that_exists() {
    for (servers, to, is_sent) in [(2, MIDDLE, true), (1, MIDDLE, false), (2, EAST, false)] {
        let outcome = Outcome::TryAgain(Obstacle::NotHere);
        let mut bench = after(|command| Event::Answered { command, outcome });
        let presence = Presence::Released { hops: 0, to };
        let found =
            vec![(TRUCK, Sighting { region: WEST, tick: Tick(100), presence, since: None })];
        let answer = Response::Located { query: 2, found, current: Vec::new() };
        (0..servers).for_each(|server| bench.say(server, &answer));
        bench.run_ticks(2);
        assert_eq!(is_bound_for(&bench, to), is_sent);
    }
}

#[test]
fn a_certified_tick_far_ahead_of_the_time_does_not_postdate_commands() {
    for ahead in [COMMANDS_LIFETIME_TICKS, COMMANDS_LIFETIME_TICKS + 1] {
        let (mut bench, tick) = (puppets(), Tick(100 + ahead));
        bench.subscribe(MIDDLE, tick.0);
        let postdate = |it: &mut Header| (it.first_tick, it.last_tick) = (tick, tick);
        bench.say(1, &Response::Block(bench.recertified(&bench.block(MIDDLE, 100), postdate)));
        let issued = bench.ask(|session, now| session.send(now, US, set())).unwrap();
        assert_eq!(issued.command.valid_from, Tick(101));
    }
}

#[test]
fn a_block_that_no_frame_can_hold_is_taken_in_pieces_though_a_liar_sends_a_false_one() {
    let (mut bench, id, block) = commanded();
    let ticket = bench.subscribe(WEST, block.header().first_tick.0);
    let large =
        Entity { attributes: [7; ATTRIBUTE_BYTES_MAX][..].into(), ..vehicle(50, 0, Plan::Stop) };
    let mut events =
        vec![Event::Changed(large.into()); SERVER_FRAME_BYTES_MAX / ATTRIBUTE_BYTES_MAX];
    events.push(Event::Answered { command: id, outcome: Outcome::Applied(Some(TRUCK)) });
    let long = LongBlock::from(bench.with_events(&block, vec![events]));
    let first = long.piece(0).unwrap();
    bench.say(1, &Response::Piece(Piece { bytes: vec![0; CHUNK_BYTES_MAX].into(), ..first }));
    assert_eq!(bench.ask(|session, _| session.refusals()), 1);
    for piece in (0..).step_by(CHUNK_BYTES_MAX).map_while(|offset| long.piece(offset)) {
        assert_eq!(bench.blocks(ticket).count(), 0);
        bench.say(0, &Response::Piece(piece));
    }
    assert_eq!((bench.blocks(ticket).count(), bench.answers().count()), (1, 1));
}
