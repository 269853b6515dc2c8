//! The last word on a command is true, though its answer may be in blocks that are gone.

use baton_client::*;
use baton_protocol::*;

use crate::{
    commands::{TRUCK, parked, set, spawn},
    fake::*,
};

impl Bench {
    /// The servers delete the blocks before `oldest`, and show the region's others.
    pub fn trim_to(&mut self, region: RegionId, oldest: Tick) {
        let group = self.group(region);
        (group.is_hidden, group.drops_commands) = (false, false);
        self.servers.iter_mut().for_each(|server| server.oldest = oldest);
    }

    /// The one thing that the client has said of a command, or `None` if that is that it does not know.
    fn told_of(&self, id: CommandId) -> Option<Result<(), Rejection>> {
        let said = self.updates.iter().filter_map(|update| match &update.news {
            News::Answer(answer) if answer.id == id => Some(Some(answer.result.map(drop))),
            News::Unknown(of, Error::Trimmed { .. }) if *of == id => Some(None),
            _ => None,
        });
        let [only] = Vec::from_iter(said)[..] else { panic!("{id:?}: {:?}", self.updates) };
        only
    }

    fn times_applied(&self, id: CommandId) -> usize {
        let history = self.history().into_iter();
        history.filter(|(_, of, it)| *of == id && matches!(it, Outcome::Applied(_))).count()
    }
}

/// The west takes or drops the first copies unseen. After `ticks` it keeps only its last five.
fn after_a_gap(
    mut bench: Bench,
    orders: &[Order],
    is_dropped: bool,
    ticks: u64,
) -> (Bench, Vec<CommandId>) {
    bench.run_ticks(3);
    (bench.group(WEST).is_hidden, bench.group(WEST).drops_commands) = (true, is_dropped);
    let ids = Vec::from_iter(orders.iter().map(|order| bench.send(order.clone()).id));
    bench.run_ticks(ticks);
    bench.trim_to(WEST, bench.tick().minus(5));
    (bench, ids)
}

fn orders() -> [Order; 5] {
    let close = Order::Close { region: WEST, kinds: Kinds::default() };
    [set(TRUCK), spawn(at(20), 0), Order::Entity(TRUCK, Action::Alight), close, set(TRUCK)]
}

#[test]
fn commands_whose_list_outlives_a_gap_get_their_true_answers_in_order() {
    let (mut bench, ids) = after_a_gap(parked(), &orders(), true, 20);
    bench.finish();
    let (told, ok) = (Vec::from_iter(ids.iter().map(|id| bench.told_of(*id))), Some(Ok(())));
    assert_eq!(told, [ok, ok, Some(Err(Rejection::Impossible)), ok, ok]);
}

#[test]
fn commands_whose_list_has_ended_in_a_gap_are_not_sent_again_and_hold_up_no_other() {
    let (mut bench, ids) = after_a_gap(parked(), &orders(), true, 200);
    let later = bench.send(set(TRUCK)).id;
    assert!(bench.finish() < 5);
    assert!(ids.iter().all(|id| bench.told_of(*id).is_none()));
    bench.assert_applied(&[later]);
}

#[test]
fn a_command_that_a_deleted_block_applied_is_neither_applied_again_nor_told_as_failed() {
    let seen = Action::RetireSeen { region: WEST, tick: Tick(1), hops: 0 };
    let endings = [None, Some(Action::Retire), Some(seen)];
    for (ticks, validity_ticks) in [(20, 1_000), (200, 1_000), (200, 100)] {
        for (ending, speed_mps) in endings.iter().flat_map(|it| [(it, 0), (it, 50)]) {
            let fixture = row(2, vec![vehicle(50, speed_mps, Plan::Goto(at(150)))], |_| {});
            let bench = Bench::with(fixture, |options| options.validity_ticks = validity_ticks);
            let ending = ending.clone().map(|action| Order::Entity(TRUCK, action));
            let orders = Vec::from_iter(orders().into_iter().chain(ending));
            let (mut bench, ids) = after_a_gap(bench, &orders, false, ticks);
            bench.finish();
            bench.run_ticks(200);
            for id in ids {
                let fate = (bench.told_of(id), bench.times_applied(id));
                let is_true = matches!(fate, (None, 0 | 1) | (Some(Ok(())), 1) | (Some(Err(_)), 0));
                assert!(is_true, "{fate:?} of {id:?}, in {orders:?} after {ticks} ticks");
            }
        }
    }
}

#[test]
fn a_command_that_is_given_up_after_a_gap_is_not_told_as_unsent() {
    let (mut bench, ids) = after_a_gap(parked(), &[set(TRUCK)], false, 200);
    bench.ask(|session, _| session.give_up_on(TRUCK));
    bench.finish();
    assert_eq!((bench.told_of(ids[0]), bench.times_applied(ids[0])), (None, 1));
}

#[test]
fn a_command_that_had_no_copy_outstanding_outlasts_any_gaps() {
    for (validity_ticks, told) in [(1_000, Ok(())), (300, Err(Rejection::Expired))] {
        let mut bench = Bench::with(parked().fixture, |it| it.validity_ticks = validity_ticks);
        bench.group(WEST).is_hidden = true;
        bench.run_ticks(10);
        let id = bench.send(spawn(at(20), 0)).id;
        bench.run_ticks(200);
        bench.servers.iter_mut().for_each(|server| server.oldest = Tick(100));
        bench.group(WEST).is_stalled = true;
        bench.run_ticks(200);
        assert!(bench.updates.is_empty());
        bench.group(WEST).is_stalled = false;
        bench.run_ticks(1);
        bench.trim_to(WEST, bench.tick().minus(5));
        bench.finish();
        assert_eq!(bench.told_of(id), Some(told));
    }
}

/// The commands' reader has lost its place, and the servers trim four times a second.
fn is_answered_while_trimming_goes_on(faulty: ServerId, conduct: Conduct) -> bool {
    let (mut bench, _) = after_a_gap(parked(), &[set(TRUCK)], true, 200);
    bench.set(faulty, conduct);
    let later = bench.send(set(TRUCK)).id;
    for _ in 0..40 {
        bench.trim_to(WEST, bench.tick().minus(40));
        bench.run_ticks(5);
    }
    bench.answers().any(|it| it.id == later)
}

#[test]
fn a_silent_replica_does_not_keep_a_reader_behind_the_oldest_block() {
    for conduct in [Conduct::Silent, Conduct::Puppet] {
        let answered =
            [0, 1, 2, 3].map(|it| is_answered_while_trimming_goes_on(ServerId(it), conduct));
        assert_eq!(answered, [true; 4], "{conduct:?}");
    }
}

#[test]
fn a_liar_that_always_has_the_very_next_tick_does_not_keep_a_reader_behind() {
    for (liar, distance_ms) in (0..4).map(ServerId).flat_map(|it| [(it, 20), (it, 100)]) {
        let mut bench = parked();
        bench.servers.iter_mut().for_each(|server| server.distance_ms = distance_ms);
        bench.set(liar, Conduct::Lure);
        let (mut bench, _) = after_a_gap(bench, &[set(TRUCK)], true, 200);
        let later = bench.send(set(TRUCK)).id;
        for _ in 0..8 {
            bench.trim_to(WEST, bench.tick().minus(40));
            bench.run_ticks(20);
        }
        assert!(bench.answers().any(|it| it.id == later), "{liar:?} at {distance_ms} ms");
    }
}

/// The truck crosses to and fro, while regions halt, hide their blocks, lose lists and delete history.
#[test]
fn under_random_faults_and_gaps_each_command_gets_one_true_last_word() {
    let mut words = [0; 3];
    for seed in 0..12 {
        let mut dice = testing::noise(4_000 * (seed + 1)).into_iter().skip(4_000 * seed);
        let mut roll = |sides: u8| dice.next().unwrap() % sides;
        let fixture = row(3, vec![vehicle(90, 50, Plan::Stop)], |_| {});
        let validity_ticks = [60, 200, 1_000][seed % 3];
        let mut bench = Bench::with(fixture, |options| options.validity_ticks = validity_ticks);
        let mut ids = Vec::new();
        bench.run_ticks(3);
        for step in 0..40 {
            let region = RegionId(roll(2).into());
            match roll(12) {
                0 => bench.group(region).is_hidden = true,
                1 => bench.group(region).drops_commands ^= true,
                2 => bench.group(region).holds_lists_ms = 500 * u64::from(roll(4)),
                3 => bench.sleep_ms(1_000 * u64::from(roll(8))),
                4 | 5 => bench.trim_to(region, bench.tick().minus(3)),
                _ => {}
            }
            let plan = Plan::Goto(at(90 + 20 * i32::from(roll(2))));
            let order = match roll(9) {
                0..5 => orders()[usize::from(roll(5))].clone(),
                5 if step > 30 => Order::Entity(TRUCK, Action::Retire),
                _ => Order::Entity(TRUCK, Action::Drive { plan, speed: 50_000 }),
            };
            ids.push(bench.send(order).id);
            bench.run_ticks(roll(16).into());
        }
        for group in &mut bench.groups {
            (group.is_hidden, group.drops_commands) = (false, false);
        }
        bench.finish();
        bench.run_ticks(120);
        let history = bench.history();
        for id in ids {
            let applied =
                history.iter().filter(|it| it.1 == id && matches!(it.2, Outcome::Applied(_)));
            match (bench.told_of(id), applied.count()) {
                (Some(Ok(())), 1) => words[0] += 1,
                (Some(Err(_)), 0) => words[1] += 1,
                (None, 0 | 1) => words[2] += 1,
                fate => panic!("seed {seed}: {fate:?} of {id:?}"),
            }
        }
    }
    assert!(words.iter().all(|count| *count >= 10), "{words:?} applied, rejected and unknown");
}

#[test]
#[should_panic(expected = "known issue K87")]
fn commands_that_no_deleted_block_took_get_their_true_answers_in_order() {
    let (mut bench, ids) = after_a_gap(parked(), &orders(), true, 200);
    bench.finish();
    let (told, ok) = (Vec::from_iter(ids.iter().map(|id| bench.told_of(*id))), Some(Ok(())));
    let truth = [ok, ok, Some(Err(Rejection::Impossible)), ok, ok];
    assert_eq!(told, truth, "known issue K87: they end as unknown");
}
