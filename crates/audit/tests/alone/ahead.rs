//! H1: a release one tick ahead of the border, and all that follows from it.

use baton_audit::Breach::*;
use baton_protocol::*;

use crate::story::*;

/// The truck, which crosses at tick 5, is released at tick 4.
fn released() -> Story {
    Story::new([truck()]).at(WEST, 4, [release(&truck(), 0)])
}

#[test]
fn a_release_may_come_one_tick_before_the_border_and_not_two() {
    released().passes();
    for claimed in [3, 4, 5] {
        let (reached, motion) = (Tick(claimed), truck().motion);
        let event = Event::Released { to: EAST, number: 0, id: FIRST, reached, motion };
        Story::new([truck()]).at(WEST, 3, [event]).breaks(&[(WrongRelease, "it did not reach")]);
    }
}

#[test]
fn a_release_ahead_names_the_tick_in_which_the_entity_crosses() {
    for claimed in [4, 6] {
        let (reached, motion) = (Tick(claimed), truck().motion);
        let event = Event::Released { to: EAST, number: 0, id: FIRST, reached, motion };
        Story::new([truck()]).at(WEST, 4, [event]).breaks(&[(WrongRelease, "it did not reach")]);
    }
}

#[test]
fn an_entity_whose_leg_ends_short_of_the_border_is_not_released_ahead() {
    let turning = changed(&truck(), |it| it.motion.until = Tick(4));
    let story = Story::new([turning.clone()]).at(WEST, 4, [release(&turning, 0)]);
    story.breaks(&[(WrongRelease, "it did not reach")]);
}

#[test]
fn no_entity_is_held_ahead_of_the_border() {
    let status = Status::Held { to: EAST, reached: Tick(5) };
    let held = Event::Waiting { id: FIRST, motion: restarted(truck().motion, 4), status };
    let story = Story::with([truck(), changed(&truck(), |it| it.id = SECOND)], |charter| {
        charter.limits.open_releases = 1
    });
    let full = story.at(WEST, 4, [release(&changed(&truck(), |it| it.id = SECOND), 0)]);
    full.at(WEST, 4, [held]).breaks(&[(Seizure, "had not reached that border")]);
}

#[test]
fn a_late_arrival_is_delayed_from_the_border_and_not_from_its_release() {
    for (tick, delay, wrong) in [(5, 0, 1), (13, 0, 9), (14, 9, 10)] {
        let arriving = |delay| {
            let entity = changed(&hopped(&truck()), |it| it.motion = it.motion.delayed(delay));
            released().at(EAST, tick, [arrival(&[entity], 0)]).until(tick)
        };
        arriving(delay).passes();
        // One tick too many leaves it short of the region that owns it.
        arriving(wrong).breaks(&[(AlteredInTransit, "entity 0"), (Astray, "entity 0")]);
    }
}

#[test]
fn a_refused_entity_waits_at_the_border_and_not_where_it_was_released() {
    let reason = Refusal::Closed;
    let refused = released()
        .closing(EAST, Kind::Vehicle)
        .at(EAST, 5, [Event::Refused { from: WEST, number: 0, id: FIRST, reason }])
        .at(WEST, 6, [settlement(FIRST, 0, Verdict::Refuse(reason))])
        .until(6);
    let waiting_from = |tick| {
        let status = Status::Refused { to: EAST, retry: Tick(26) };
        let motion = restarted(truck().motion, tick);
        refused.at(WEST, 6, [Event::Waiting { id: FIRST, motion, status }])
    };
    waiting_from(5).passes();
    waiting_from(4).breaks(&[(Teleport, "does not wait where")]);
}
