//! Each bound on what a neighbour, a client or a checkpoint supplies, at its last value and one beyond.

use std::sync::Arc;

use baton_protocol::{Kind::*, *};
use baton_region::{InvalidBlock, Region, RestoreError, StandardRules};

use crate::land::*;

const BUS: EntityId = EntityId(1 << 32);

fn resident(id: EntityId, kind: Kind, status: Status) -> Resident {
    let entity = Entity { id, status, ..entity(kind, metres(50, 50), Plan::Stop) };
    Resident::from(entity)
}

fn riders(count: usize) -> Vec<Resident> {
    let rider = |n| resident(EntityId::new(B, n), Person, Status::Aboard(BUS));
    (1..=count as u32).map(rider).collect()
}

fn dedup_counters(clients: impl IntoIterator<Item = u64>) -> Vec<DedupCounter> {
    let dedup_counter =
        |client| DedupCounter { client: ClientId(client), number: 1, expires: Tick(99) };
    clients.into_iter().map(dedup_counter).collect()
}

fn is_accepted(change: impl FnOnce(&mut Release)) -> bool {
    let mut release =
        Release { traveller: resident(BUS, Vehicle, Status::Free), riders: riders(2) };
    change(&mut release);
    let batch = Batch { releases: vec![release], ..Batch::default() };
    let inputs = TickInputs { batches: vec![(B, Hashed::new(batch))], ..TickInputs::default() };
    let Land { mut regions, .. } = Land::new(&[]);
    regions[0].stage(Seat(0), &block([inputs])).unwrap();
    regions[0].commit().sent[0].2[0].verdicts == [Verdict::Accept]
}

#[test]
fn a_release_is_accepted_up_to_each_bound_and_no_further() {
    let changes: [fn(&mut Release, usize); 7] = [
        |it, over| it.riders = riders(RIDERS_MAX + over),
        |it, over| it.riders.swap(0, over),
        |it, over| it.traveller.dedup_counters = dedup_counters(0..64 + over as u64),
        |it, over| it.traveller.dedup_counters = dedup_counters([1, 2 - over as u64]),
        |it, over| it.traveller.entity.motion.velocity.x = (SPEED_MAX + 3) as i32 + over as i32,
        |it, over| it.riders[0].entity.hops = u32::MAX - 1 + over as u32,
        |it, over| it.traveller.entity.invited = Some(AgencyId(3 + over as u16)),
    ];
    for (n, change) in changes.into_iter().enumerate() {
        assert!(is_accepted(|it| change(it, 0)), "{n}");
        assert!(!is_accepted(|it| change(it, 1)), "{n}");
    }
}

fn restored(change: impl FnOnce(&mut Checkpoint)) -> Result<Region, RestoreError> {
    restored_in(FORMAT, change)
}

fn restored_in(
    format: Format,
    change: impl FnOnce(&mut Checkpoint),
) -> Result<Region, RestoreError> {
    let people = [eastbound(Person, 5), eastbound(Person, 60)];
    let mut land = Land::with(&people, |charter| charter.format = format);
    land.cut.insert((A, B));
    land.run(7);
    let mut state: Checkpoint = decode(land.history[0][6].checkpoint.as_ref().unwrap()).unwrap();
    change(&mut state);
    Region::restore(land.fixture.world.clone(), Arc::new(StandardRules), A, &encode(&state))
}

fn edit_header(state: &mut Checkpoint, change: impl FnOnce(&mut Header)) {
    let mut header = Header::clone(state.header.as_ref().unwrap());
    change(&mut header);
    state.header = Some(Hashed::new(header));
}

fn edit_frozen(state: &mut Checkpoint, change: impl FnOnce(&mut Entity)) {
    let mut batch = Batch::clone(&state.borders[0].outbox[0]);
    change(&mut batch.releases[0].traveller.entity);
    state.borders[0].outbox[0] = Hashed::new(batch);
}

#[test]
fn a_checkpoint_is_restored_up_to_each_bound_and_no_further() {
    let changes: [fn(&mut Checkpoint, u32); 12] = [
        |it, over| it.region = RegionId(over as u16),
        |it, over| edit_header(it, |header| header.region = RegionId(over as u16)),
        |it, over| edit_header(it, |header| header.height = Height(1 - over)),
        |it, over| edit_header(it, |header| header.first_tick = header.last_tick.plus(over)),
        |it, over| edit_header(it, |header| header.leader = Seat(3 + over as u8)),
        |it, over| it.residents.resize(1 + over as usize, it.residents[0].clone()),
        |it, over| {
            it.residents.push(resident(BUS, Vehicle, Status::Free));
            it.residents.extend(riders(RIDERS_MAX + over as usize));
        },
        |it, over| it.borders[0].judged = u64::MAX / 2 + u64::from(over),
        |it, over| edit_frozen(it, |entity| entity.speed = SPEED_MAX + over),
        |it, over| edit_frozen(it, |entity| entity.id = EntityId::new(A, 2 * over)),
        |it, over| edit_frozen(it, |entity| entity.motion.from.x = 195_999 + over as i32),
        // It is inside when it is released, and its next step ends at the world's edge.
        |it, over| {
            let (from, velocity) =
                (metres(99, 50), Velocity { x: 2_019_980 + 20 * over as i32, y: 0 });
            edit_frozen(it, |entity| {
                entity.motion = Motion { velocity, ..Motion::still(from, Tick(4)) }
            })
        },
    ];
    for (n, change) in changes.into_iter().enumerate() {
        assert!(restored(|it| change(it, 0)).is_ok(), "{n}");
        assert!(restored(|it| change(it, 1)).is_err(), "{n}");
    }
}

#[test]
fn before_format_11_no_checkpoint_has_more_blocks_than_ticks() {
    let at =
        |height| restored_in(Format(10), |it| edit_header(it, |it| it.height = Height(height)));
    assert!(at(7).is_ok() && at(8).is_err());
}

#[test]
fn no_block_reaches_the_tick_that_stands_for_never() {
    let late = |header: &mut Header| header.last_tick = Tick::NEVER.minus(2);
    let region = restored(|it| {
        it.borders.clear();
        edit_header(it, late);
    });
    let (region, idle) = (region.unwrap(), |ticks| block(vec![TickInputs::default(); ticks]));
    assert_eq!(region.check(Seat(0), &idle(1)), Ok(()));
    assert_eq!(region.check(Seat(0), &idle(2)), Err(InvalidBlock::Ticks));
}

/// The leader fills a block by the same rule. If they differed here, an honest leader's block
/// would be invalid, or it would be thought to censor.
#[test]
fn a_command_budget_of_one_byte_lets_a_list_in_and_none_does_not() {
    let mut land = Land::new(&[]);
    let command = land.command(Order::Entity(FIRST, Action::Alight));
    land.queue(A, 0, 1, &command);
    let inputs = block([land.next[0].clone()]);
    let check =
        |balance| restored(|it| it.accounts[0].commands = balance).unwrap().check(Seat(0), &inputs);
    assert_eq!(check(1), Ok(()));
    assert_eq!(check(0), Err(InvalidBlock::CommandsOverBudget(AgencyId(0))));
}

#[test]
fn the_oldest_open_release_is_known_after_earlier_batches_are_forgotten() {
    let mut land = Land::new(&[eastbound(Person, 1), eastbound(Person, 7)]);
    land.run(5);
    assert_eq!(land.regions[0].oldest_open(B), None);
    land.run(1);
    assert_eq!((land.regions[0].oldest_open(B), land.regions[1].id()), (Some(Tick(6)), B));
}

#[test]
fn a_command_may_be_valid_for_exactly_the_longest_time() {
    let mut land = Land::new(&[eastbound(Person, 50)]);
    let mut command = land.command(Order::Entity(FIRST, Action::Steer(NORTH)));
    command.valid_until = command.valid_from.plus(COMMAND_LIFETIME_TICKS_MAX);
    assert_eq!(land.send(A, &command), Outcome::Applied(Some(FIRST)));
}

#[test]
fn a_path_is_unbroken_after_exactly_the_prompt_time_and_delayed_after_more() {
    let prompt = Limits::default().prompt_ticks;
    for (passed, delay) in [(prompt, 0), (prompt + 1, prompt + 1)] {
        let mut land = Land::new(&[eastbound(Person, 1)]);
        land.cut.insert((A, B));
        land.run(passed);
        land.cut.clear();
        land.run(1);
        assert_eq!(land.entity(FIRST).motion.since, Tick(delay));
    }
}

#[test]
fn an_entity_is_not_taken_for_the_crossing_one_whose_id_comes_before_it() {
    let mut land = Land::new(&[eastbound(Person, 1)]);
    land.run(1);
    assert_eq!(land.regions[0].locate(FIRST), Some(Presence::Released { hops: 0, to: B }));
    assert_eq!(land.regions[0].locate(SECOND), None);
}

#[test]
fn one_who_boards_while_walking_stops() {
    let mut land = Land::new(&[eastbound(Person, 50), entity(Vehicle, metres(50, 50), Plan::Stop)]);
    land.act(FIRST, Action::Board { vehicle: SECOND });
    assert_eq!(land.entity(FIRST).motion, Motion::still(metres(51, 50), land.now));
}
