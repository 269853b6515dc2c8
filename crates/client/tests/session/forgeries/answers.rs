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
    let tick = bench.servers[0].subscriptions[&WEST];
    bench.run_until(|bench| bench.groups[0].blocks.len() >= tick.0 as usize);
    let block = bench.block(WEST, tick.0 as usize);
    (bench, id, block)
}

fn after(event: impl FnOnce(CommandId) -> Event) -> Bench {
    let (mut bench, id, block) = commanded();
    bench.say(0, &Response::Block(bench.with_events(&block, vec![vec![event(id)]])));
    bench.run_ticks(2);
    bench
}

fn was_sent_to(bench: &Bench, region: RegionId) -> bool {
    let goes_there = |it: &SignedCommands| it.commands.region == region;
    bench.count_requests(|it| matches!(it, Request::Commands(all) if all.iter().any(goes_there)))
        > 0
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
        assert_eq!(was_sent_to(&after(|id| event(id, to)), to), to == MIDDLE);
    }
}

#[test]
fn a_search_redirects_commands_only_on_the_word_of_f_plus_one_and_to_a_region_that_exists() {
    for (servers, to, is_sent) in [(2, MIDDLE, true), (1, MIDDLE, false), (2, EAST, false)] {
        let outcome = Outcome::TryAgain(Obstacle::NotHere);
        let mut bench = after(|command| Event::Answered { command, outcome });
        let presence = Presence::Released { hops: 0, to };
        let found = vec![(TRUCK, Sighting { region: WEST, tick: Tick(100), presence })];
        let answer = Response::Located { query: 1, found, current: Vec::new() };
        (0..servers).for_each(|server| bench.say(server, &answer));
        bench.run_ticks(2);
        assert_eq!(was_sent_to(&bench, to), is_sent);
    }
}

#[test]
fn a_certified_tick_far_ahead_of_the_time_does_not_postdate_commands() {
    for (ahead, is_believed) in
        [(COMMANDS_LIFETIME_TICKS, true), (COMMANDS_LIFETIME_TICKS + 1, false)]
    {
        let (mut bench, tick) = (puppets(), Tick(100 + ahead));
        bench.subscribe(MIDDLE, tick.0);
        let postdate = |it: &mut Header| (it.first_tick, it.last_tick) = (tick, tick);
        bench.say(1, &Response::Block(bench.recertified(&bench.block(MIDDLE, 100), postdate)));
        let issued = bench.ask(|session, now| session.send(now, US, set())).unwrap();
        assert_eq!(issued.command.valid_from, if is_believed { tick.next() } else { Tick(101) });
    }
}
