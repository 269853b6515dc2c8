//! A region has yet to answer its copy of a command, and a forgery elsewhere would give another answer.

use baton_client::News;
use baton_protocol::*;

use crate::{
    colluders::{RETIRE_FORGERY, forge_for, with_two_trucks},
    commands::{TRUCK, parked, set},
    fake::*,
    schedules::{paused, say},
};

/// The truck is in the west. The east has a forgery of it, in another agency's name.
fn with_their_forgery() -> Bench {
    let mut bench = parked();
    forge_for(&mut bench, EAST, THEM);
    bench.run_ticks(10);
    bench
}

/// Sends a command to the west, and soon afterwards says that the truck is in the east.
fn send_to_both(bench: &mut Bench) -> CommandId {
    let id = bench.send(set(TRUCK)).id;
    bench.run_ticks(5);
    let now = bench.tick();
    bench.ask(|session, _| session.hint(TRUCK, EAST, now)).unwrap();
    id
}

fn send_to_both_in_a_halt(bench: &mut Bench) -> CommandId {
    bench.group(WEST).is_stalled = true;
    let id = send_to_both(bench);
    bench.run_ticks(50);
    bench.group(WEST).is_stalled = false;
    id
}

fn times_applied(bench: &Bench, id: CommandId) -> usize {
    bench.history().iter().filter(|it| it.1 == id && matches!(it.2, Outcome::Applied(_))).count()
}

/// A command goes to the west, whose leader sits on it, and then to the forgery's tombstone.
#[test]
fn a_command_that_is_answered_retired_does_not_apply_to_the_other_entity_afterwards() {
    let mut bench = with_two_trucks();
    let id = bench.send(RETIRE_FORGERY).id;
    assert_eq!(bench.answer_to(id), Ok(Some(TRUCK)));
    bench.group(WEST).holds_lists_ms = 2_000;
    let id = send_to_both(&mut bench);
    let answer = bench.answer_to(id);
    bench.run_ticks(100);
    assert_eq!(answer.is_ok(), times_applied(&bench, id) > 0);
}

#[test]
fn a_command_that_a_forgery_would_reject_waits_for_the_real_entity() {
    let mut bench = with_their_forgery();
    bench.group(WEST).holds_lists_ms = 2_000;
    let id = send_to_both(&mut bench);
    bench.run_ticks(30);
    assert_eq!(bench.history(), []);
    assert_eq!(bench.answer_to(id), Ok(Some(TRUCK)));
}

#[test]
fn a_rejection_waits_for_a_copy_that_is_always_lost_only_until_that_expires() {
    let mut bench = with_their_forgery();
    bench.group(WEST).drops_commands = true;
    let id = send_to_both(&mut bench);
    // The copy for the east leaves only then, and takes a tick.
    assert!(bench.finish() <= COMMANDS_LIFETIME_TICKS);
    assert_eq!(bench.answer_to(id), Err(Rejection::WrongAgency));
}

/// The only truck has left the west for the middle, where it cannot do as it is told. Gives how many
/// ticks it takes to say so, if the client hears of the move just after it has sent to the west.
fn ticks_to_reject(fault: fn(&mut Group)) -> u32 {
    let mut bench = Bench::new(row(3, vec![vehicle(90, 50, Plan::Goto(at(150)))], |_| {}));
    bench.run_ticks(60);
    fault(bench.group(WEST));
    let id = bench.send(Order::Entity(TRUCK, Action::Alight)).id;
    bench.run_ticks(1);
    let now = bench.tick();
    bench.ask(|session, _| session.hint(TRUCK, MIDDLE, now)).unwrap();
    let ticks = bench.finish();
    assert_eq!(bench.answer_to(id), Err(Rejection::Impossible));
    ticks
}

#[test]
fn an_honest_rejection_waits_no_longer_than_the_other_region_takes_to_answer() {
    assert!(ticks_to_reject(|_| {}) <= 2);
    assert!(ticks_to_reject(|west| west.holds_lists_ms = 10 * TICK_MS) <= 12);
}

#[test]
fn an_honest_rejection_waits_only_a_second_for_a_region_that_has_halted() {
    assert!(ticks_to_reject(|west| west.is_stalled = true) <= 22);
}

fn stall_all(bench: &mut Bench, is_stalled: bool) {
    bench.groups.iter_mut().for_each(|group| group.is_stalled = is_stalled);
}

/// The world stands still in this state for ten seconds, and is then resumed where it stopped.
fn stand_still(bench: &mut Bench, state: ClockState) {
    say(bench, 0..4, &state);
    stall_all(bench, true);
    bench.run_ms(10_000);
    let resumed = bench.fixture.clock_after(&state, ClockChange::Resume(None), bench.now().unix_us);
    say(bench, 0..4, &resumed);
    stall_all(bench, false);
}

#[test]
fn a_rejection_that_is_held_back_gets_one_last_word_whatever_happens_meanwhile() {
    let mishaps: [fn(&mut Bench); 5] = [
        |bench| {
            stall_all(bench, true);
            bench.run_ms(10_000);
            stall_all(bench, false);
        },
        |bench| stand_still(bench, paused(bench, 0)),
        |bench| stand_still(bench, ClockState { certified: None, interrupted_at: Some(Tick(1)) }),
        |bench| {
            bench.sleep_ms(10_000);
            bench.trim_to(WEST, bench.tick().minus(5));
        },
        |bench| bench.clock_error_ms = -60_000,
    ];
    for (case, mishap) in mishaps.into_iter().enumerate() {
        let mut bench = with_their_forgery();
        bench.run_ticks(200);
        bench.group(WEST).drops_commands = true;
        let id = send_to_both(&mut bench);
        bench.run_ticks(5);
        assert_eq!((bench.history().len(), bench.answers().count()), (0, 0), "it is held back");
        mishap(&mut bench);
        bench.finish();
        bench.run_ticks(100);
        let last_words = Vec::from_iter(bench.updates.iter().filter_map(|it| match &it.news {
            News::Answer(answer) => Some(Some(answer.result.is_ok())),
            News::Unknown(..) => Some(None),
            _ => None,
        }));
        let truth = Some(times_applied(&bench, id) > 0);
        assert!(last_words == [truth] || last_words == [None], "case {case}: {last_words:?}");
    }
}

#[test]
fn a_command_that_a_forgery_has_rejected_does_not_apply_in_a_region_that_was_halted() {
    let mut bench = with_their_forgery();
    let id = send_to_both_in_a_halt(&mut bench);
    let answer = bench.answer_to(id);
    bench.run_ticks(100);
    assert_eq!(answer.is_ok(), times_applied(&bench, id) > 0);
}

#[test]
fn a_command_that_goes_to_two_entities_with_one_id_applies_to_one() {
    let mut bench = with_two_trucks();
    let id = send_to_both_in_a_halt(&mut bench);
    bench.run_ticks(100);
    assert!(times_applied(&bench, id) <= 1);
}

/// The west applies it, but the client is not shown that.
#[test]
fn a_command_that_a_forgery_rejects_has_not_applied_in_a_region_that_the_client_cannot_read() {
    let mut bench = with_their_forgery();
    bench.group(WEST).is_hidden = true;
    let id = send_to_both(&mut bench);
    bench.run_ticks(1_000);
    assert_eq!((bench.updates.len(), times_applied(&bench, id)), (0, 1));
    bench.group(WEST).is_hidden = false;
    assert_eq!(bench.answer_to(id), Ok(Some(TRUCK)));
}
