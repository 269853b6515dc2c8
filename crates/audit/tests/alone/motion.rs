//! What happens to entities with no command.

use baton_audit::Breach::*;
use baton_protocol::*;

use crate::story::*;

/// Its motion runs out at tick 10, at x = 2,000.
fn walker() -> Entity {
    changed(&eastbound(1_000), |it| it.motion.until = Tick(10))
}

fn turn(tick: u32, change: impl FnOnce(&mut Motion)) -> Event {
    let motion = Motion { until: Tick::NEVER, ..restarted(walker().motion, tick) };
    Event::Moved { id: FIRST, motion: changed(&motion, change) }
}

#[test]
fn an_entity_wakes_when_its_motion_runs_out() {
    let waking = |tick| Story::new([walker()]).at(WEST, tick, [turn(tick, |_| {})]);
    waking(10).passes();
    waking(9).breaks(&[(Seizure, "no cause to wake")]);
    waking(11).breaks(&[(MissedWake, "tick 10")]);
    Story::new([walker()]).until(9).passes();
    Story::new([walker()]).until(10).breaks(&[(MissedWake, "tick 10")]);
}

#[test]
fn a_wake_neither_jumps_nor_exceeds_the_entitys_speed() {
    let waking = |change: Change<Motion>| Story::new([walker()]).at(WEST, 10, [turn(10, change)]);
    waking(|it| it.from.x += 1).breaks(&[(Teleport, "it jumps")]);
    waking(|it| it.from.y += 1).breaks(&[(Teleport, "it jumps")]);
    waking(|it| it.since = Tick(9)).breaks(&[(Teleport, "it jumps")]);
    waking(|it| it.velocity = Velocity { x: 0, y: -2_003 }).passes();
    waking(|it| it.velocity = Velocity { x: 0, y: -2_004 })
        .breaks(&[(Teleport, "beyond its speed")]);
    waking(|it| it.velocity = Velocity { x: 1_200, y: 1_603 }).passes();
    waking(|it| it.velocity = Velocity { x: 1_200, y: 1_604 })
        .breaks(&[(Teleport, "beyond its speed")]);
}

#[test]
fn a_wake_takes_no_entity_off_its_vehicle_or_back_from_a_border() {
    let bus = standing(Kind::Vehicle, 700, 700);
    let aboard = changed(&rider(), |it| it.motion.until = Tick(1));
    let event = Event::Moved { id: SECOND, motion: bus.motion };
    Story::new([bus, aboard]).at(WEST, 10, [event]).breaks(&[(Seizure, "no cause to wake")]);
    // Its leg ends just over the border, where it must be released or held.
    let crossed = changed(&truck(), |it| it.motion.until = Tick(5));
    let event = Event::Moved {
        id: FIRST,
        motion: Motion::still(crossed.motion.position(Tick(5), 20), Tick(5)),
    };
    Story::new([crossed])
        .at(WEST, 5, [event])
        .breaks(&[(Seizure, "no cause to wake"), (Astray, "tick 5")]);
}

#[test]
fn an_entity_that_leaves_the_world_is_turned_back_at_its_edge() {
    let leaving = changed(&eastbound(450), |it| it.motion.velocity.x = -2_000);
    let bouncing = |x| {
        let motion = Motion { since: Tick(5), ..eastbound(x).motion };
        Story::new([leaving.clone()]).at(WEST, 5, [Event::Moved { id: FIRST, motion }])
    };
    bouncing(0).passes();
    // Its rider is outside the world with it, which is no cause to set the rider down.
    let off = Event::Moved { id: SECOND, motion: standing(Kind::Person, 0, 50_000).motion };
    let story = Story::new([leaving.clone(), rider()]).at(WEST, 5, [off]);
    let back = Event::Moved { id: FIRST, motion: Motion { since: Tick(5), ..eastbound(0).motion } };
    story.at(WEST, 5, [back]).breaks(&[(Seizure, "entity 1"), (Teleport, "entity 1")]);
    bouncing(50).breaks(&[(Teleport, "it jumps")]);
}

#[test]
fn a_free_entity_is_astray_from_the_first_tick_that_it_ends_outside() {
    Story::new([truck()]).until(4).passes();
    for end in [5, 6, 7, END] {
        Story::new([truck()]).until(end).breaks(&[(Astray, "tick 5")]);
    }
    let late = Event::Released {
        to: EAST,
        number: 0,
        id: FIRST,
        reached: Tick(6),
        motion: truck().motion,
    };
    Story::new([truck()]).at(WEST, 6, [late]).breaks(&[(Astray, "tick 5")]);
}

#[test]
fn nothing_is_changed_made_or_closed_with_no_command() {
    let fire = standing(Kind::Fire, 9, 9);
    let born = Entity { id: SECOND, born: Tick(8), ..fire.clone() };
    for (event, due) in [
        (Event::Changed(fire.clone().into()), (Seizure, "changed with no command")),
        (Event::Spawned(born.into()), (Seizure, "spawned with no command")),
        (Event::Retired(FIRST), (Vanished, "retired with no command")),
        (Event::Closed(Kinds::default()), (Seizure, "the closure was changed with no command")),
        (Event::Moved { id: SECOND, motion: fire.motion }, (Seizure, "it is not live there")),
    ] {
        Story::new([fire.clone()]).at(WEST, 8, [event]).breaks(&[due]);
    }
}
