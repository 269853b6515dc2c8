//! A rejection that may be of a second copy is never passed on as the command's fate.

use baton_client::*;
use baton_protocol::*;

use crate::fake::*;

const TRUCK: EntityId = EntityId(0);

/// The west applies a command, and no server says so. The truck drives on, and the middle rejects a
/// second copy for this reason.
fn misled_by(misleading: Rejection) -> (Bench, CommandId) {
    let fixture = row(2, vec![vehicle(90, 50, Plan::Goto(at(150)))], |_| {});
    let validity_ticks = if misleading == Rejection::Expired { 10 } else { 1_000 };
    let mut bench = Bench::with(fixture, |options| options.validity_ticks = validity_ticks);
    bench.group(WEST).is_hidden = true;
    let order = Order::Entity(TRUCK, Action::Set(b"new"[..].into()));
    let id = bench.ask(|session, now| session.send(now, US, order)).unwrap().id;
    if misleading == Rejection::Retired {
        bench.run_ticks(3);
        // Just as the second copy sets out, so that the client cannot have heard of it.
        bench.uplink_ms = 4 * TICK_MS;
        let is_for_middle = |request: &Request| matches!(request, Request::Commands(all) if all.iter().any(|it| it.commands.region == MIDDLE));
        bench.run_until(|bench| bench.count_requests(is_for_middle) > 0);
        retire_by_another_client(&mut bench);
    }
    bench.run_ticks(100);
    let outcomes = |bench: &mut Bench, region| {
        let events = bench.group(region).events();
        Vec::from_iter(events.filter_map(|(_, event)| match event {
            Event::Answered { command, outcome } if command == id => Some(outcome),
            _ => None,
        }))
    };
    assert!(outcomes(&mut bench, WEST).contains(&Outcome::Applied(Some(TRUCK))));
    assert!(outcomes(&mut bench, MIDDLE).contains(&Outcome::Rejected(misleading)));
    (bench, id)
}

fn retire_by_another_client(bench: &mut Bench) {
    let (tick, order) = (bench.tick().next(), Order::Entity(TRUCK, Action::Retire));
    let (valid_from, valid_until) = (tick, tick.plus(50));
    let list = vec![Command { number: 1, after: None, valid_from, valid_until, order }];
    let commands = Commands { region: MIDDLE, agency: US, client: ClientId(9), tick, list };
    bench.group(MIDDLE).offer(Hashed::new(commands), 0);
}

const MISLEADING: [Rejection; 3] = [Rejection::Replayed, Rejection::Retired, Rejection::Expired];

#[test]
fn each_rejection_that_may_hide_a_success_gives_way_to_it() {
    for misleading in MISLEADING {
        let (mut bench, id) = misled_by(misleading);
        assert_eq!(bench.answers().count(), 0, "{misleading:?}");
        bench.group(WEST).is_hidden = false;
        bench.run_ticks(100);
        let told = Vec::from_iter(bench.answers().map(|answer| (answer.id, answer.result)));
        assert_eq!(told, [(id, Ok(Some(TRUCK)))], "{misleading:?}");
    }
}

#[test]
fn a_command_in_doubt_whose_history_is_trimmed_ends_as_unknown_and_not_as_rejected() {
    for misleading in MISLEADING {
        let (mut bench, id) = misled_by(misleading);
        let oldest = bench.tick().minus(5);
        bench.servers.iter_mut().for_each(|server| server.oldest = oldest);
        bench.run_ticks(200);
        let is_unknown = |update: &Update| matches!(update.news, News::Unknown(of, Error::Trimmed { region: WEST, .. }) if of == id);
        assert!(matches!(&bench.updates[..], [only] if is_unknown(only)), "{misleading:?}");
        assert_eq!(bench.ask(|session, _| session.unresolved()), 0);
    }
}
