//! The west answers a command unseen, and the entity drives on. No second copy may mislead the client.

use baton_client::{Error, News, Update};
use baton_protocol::*;

use crate::{
    commands::{TRUCK, set},
    fake::*,
};

/// A second copy in the middle would be `Replayed`, `Expired` or `Retired`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Lure {
    Replayed,
    Expired,
    Retired,
}

const LURES: [Lure; 3] = [Lure::Replayed, Lure::Expired, Lure::Retired];

fn answered_unseen(order: Order, lure: Lure) -> (Bench, CommandId) {
    let fixture = row(2, vec![vehicle(90, 50, Plan::Goto(at(150)))], |_| {});
    let validity_ticks = if lure == Lure::Expired { 10 } else { 1_000 };
    let mut bench = Bench::with(fixture, |options| options.validity_ticks = validity_ticks);
    bench.group(WEST).is_hidden = true;
    let id = bench.send(order).id;
    bench.run_ticks(15);
    if lure == Lure::Retired {
        retire_by_another_client(&mut bench);
    }
    bench.run_ticks(100);
    assert_eq!(bench.history().iter().filter(|it| it.1 == id).count(), 1, "{lure:?}");
    assert_eq!(bench.answers().count(), 0, "{lure:?}");
    (bench, id)
}

fn retire_by_another_client(bench: &mut Bench) {
    let (tick, order) = (bench.tick().next(), Order::Pinned(TRUCK, Action::Retire));
    let (valid_from, valid_until) = (tick, tick.plus(50));
    let list = vec![Command { number: 1, after: None, valid_from, valid_until, order }];
    let commands = Commands { region: MIDDLE, agency: US, client: ClientId(9), tick, list };
    bench.group(MIDDLE).offer(Hashed::new(commands), 0);
    bench.run_until(|bench| bench.groups[1].events().any(|(_, it)| it == Event::Retired(TRUCK)));
}

#[test]
fn the_answer_of_the_region_that_had_the_copy_is_told_however_late_it_comes() {
    let alight = Order::Entity(TRUCK, Action::Alight);
    for (order, result) in [(set(TRUCK), Ok(Some(TRUCK))), (alight, Err(Rejection::Impossible))] {
        for lure in LURES {
            let (mut bench, id) = answered_unseen(order.clone(), lure);
            bench.group(WEST).is_hidden = false;
            bench.run_ticks(100);
            let told = bench.answers().map(|it| (it.id, it.result, it.block.region(), it.tick));
            assert_eq!(
                Vec::from_iter(told),
                [(id, result, WEST, bench.history()[0].0)],
                "{lure:?}"
            );
        }
    }
}

#[test]
fn a_command_in_doubt_whose_history_is_trimmed_ends_as_unknown_and_not_as_rejected() {
    for lure in LURES {
        let (mut bench, id) = answered_unseen(set(TRUCK), lure);
        let oldest = bench.tick().minus(5);
        bench.servers.iter_mut().for_each(|server| server.oldest = oldest);
        bench.run_ticks(200);
        let is_unknown = |update: &Update| matches!(update.news, News::Unknown(of, Error::Trimmed { region: WEST, .. }) if of == id);
        assert!(matches!(&bench.updates[..], [only] if is_unknown(only)), "{lure:?}");
        assert_eq!(bench.ask(|session, _| session.unresolved()), 0);
    }
}
