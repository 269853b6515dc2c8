//! An agency is slowed exactly when it is over a quota: a region may neither excuse it nor stall it.

use baton_audit::{Breach::*, *};
use baton_protocol::*;

use crate::story::*;

const OVERSPENT: Due = (WrongHold, "beyond its agency's budget");
const SOLVENT: Due = (WrongHold, "has budget left");
const THROTTLED: Event = Event::Throttled { agency: OWNER, budget: Budget::Motion };

fn limited(west: impl IntoIterator<Item = Entity>, change: impl FnOnce(&mut Quotas)) -> Story {
    Story::with(west, |charter| change(&mut charter.agencies[OWNER.index()].quotas))
}

fn unless(holds: bool, due: Due) -> Vec<Due> {
    Vec::from_iter((!holds).then_some(due))
}

/// It stands, and is due for a new motion at tick 11.
fn sleeper() -> Entity {
    changed(&standing(Kind::Person, 9, 9), |it| it.motion.until = Tick(11))
}

fn wake(id: u64) -> Event {
    Event::Moved { id: EntityId(id), motion: Motion::still(sleeper().motion.from, Tick(11)) }
}

/// The entries of one who began to watch a region at tick 10, when the owner had this balance there.
fn from_balance(story: &Story, region: RegionId, motion: i64) -> Vec<Entry> {
    let accounts =
        vec![Account { ids_left: 9, records: 0, arriving_records: 0, commands: 0, motion }; 4];
    story.entries_from(
        region,
        10,
        story.served(&Checkpoint { accounts, ..story.state(region, 10) }),
    )
}

#[test]
fn an_agency_wakes_entities_until_it_has_spent_what_one_tick_allows() {
    for (per_tick, has_more) in [(80, false), (81, true)] {
        let story = limited(vec![sleeper(); 3], |it| it.motion_bytes_per_tick = per_tick);
        let story = story.at(WEST, 11, [wake(0), wake(1)]);
        story.at(WEST, 11, [wake(2)]).breaks(&unless(has_more, OVERSPENT));
        let waited = story.at(WEST, 11, [THROTTLED]).at(WEST, 12, [wake(2)]);
        waited.breaks(if has_more { &[SOLVENT, (MissedWake, "tick 11")] } else { &[] });
    }
}

#[test]
fn an_entity_is_overdue_only_while_its_own_agencys_motion_is_throttled() {
    let story =
        limited(vec![sleeper(); 2], |it| it.motion_bytes_per_tick = 1).at(WEST, 11, [wake(0)]);
    let (late, missed) = (story.at(WEST, 12, [wake(1)]), (MissedWake, "entity 1"));
    late.at(WEST, 11, [THROTTLED]).passes();
    late.breaks(&[missed]);
    late.at(WEST, 11, [Event::Throttled { agency: OWNER, budget: Budget::Commands }])
        .breaks(&[missed]);
    for agency in [AgencyId(2), AgencyId(4)] {
        late.at(WEST, 11, [Event::Throttled { agency, budget: Budget::Motion }])
            .breaks(&[SOLVENT, missed]);
    }
    story.at(WEST, 11, [THROTTLED]).at(WEST, 13, [wake(1)]).breaks(&[missed]);
}

#[test]
fn a_balance_gains_its_rate_in_each_tick_and_is_spent_while_it_is_above_zero() {
    // 41 a second is 3 a tick, rounded up.
    let story =
        limited(vec![sleeper(); 2], |it| it.motion_bytes_per_s = 41).at(WEST, 11, [wake(0)]);
    for (balance, has_more) in [(37, false), (38, true)] {
        let spending = story.at(WEST, 11, [wake(1)]);
        spending.audit(from_balance(&spending, WEST, balance), &unless(has_more, OVERSPENT));
        let waiting = story.at(WEST, 11, [THROTTLED]).at(WEST, 12, [wake(1)]);
        let due: &[Due] = if has_more { &[SOLVENT, (MissedWake, "")] } else { &[] };
        waiting.audit(from_balance(&waiting, WEST, balance), due);
    }
}

#[test]
fn an_agency_saves_no_more_than_its_burst_and_keeps_what_it_had_above_that() {
    // The burst is 4 x 200, and 576 for the one entity: enough to begin 35 wakes.
    let story = limited([sleeper()], |it| it.motion_bytes_per_s = 200);
    let spending = |wakes: usize| {
        let again = Event::Moved { id: FIRST, motion: sleeper().motion };
        story.at(WEST, 11, vec![again; wakes - 1]).at(WEST, 11, [wake(0)])
    };
    spending(35).passes();
    // A motion that has run out already stops the entity, and needs no budget.
    let stopped = vec![Event::Moved { id: FIRST, motion: sleeper().motion }; 36];
    story.at(WEST, 11, stopped).at(WEST, 11, [THROTTLED]).until(11).passes();
    spending(36).breaks(&[OVERSPENT]);
    for (balance, wakes, due) in [(1_600, 40, &[][..]), (1_600, 41, &[OVERSPENT]), (1_375, 35, &[])]
    {
        story.audit(from_balance(&spending(wakes), WEST, balance), due);
    }
}

#[test]
fn a_release_costs_its_bytes_and_may_cost_those_of_dedup_counters_that_events_do_not_show() {
    let [traveller, aboard] = [truck(), rider()].map(Resident::from);
    let bytes = encoded_len(&Release { traveller, riders: vec![aboard] });
    let [least, most] = [bytes, bytes + 2 * (64 * 20 + Marks::BYTES_MAX)]
        .map(|bytes| release_cost(2, bytes) as u32);
    let next = Entity { id: EntityId(2), ..truck() };
    let status = Status::Held { to: EAST, reached: Tick(5) };
    let hold = Event::Waiting { id: next.id, motion: restarted(next.motion, 5), status };
    let story = |per_tick| {
        let story = limited([truck(), rider(), truck()], |it| it.motion_bytes_per_tick = per_tick);
        story.at(WEST, 5, [release(&truck(), 0)]).until(5)
    };
    story(least).at(WEST, 5, [release(&next, 1)]).breaks(&[OVERSPENT]);
    story(least + 1).at(WEST, 5, [release(&next, 1)]).passes();
    // The hold costs 40 too.
    story(most + 40).at(WEST, 5, [hold.clone(), THROTTLED]).passes();
    story(most + 41).at(WEST, 5, [hold, THROTTLED]).breaks(&[SOLVENT, (WrongHold, "and has room")]);
}

#[test]
fn an_arrival_earns_its_agency_a_few_wakes() {
    let sent = changed(&truck(), |it| it.motion.until = Tick(11));
    let story = limited([sent.clone()], |it| it.motion_bytes_per_s = 20)
        .at(WEST, 5, [release(&sent, 0)])
        .at(EAST, 11, [arrival(&[hopped(&sent)], 0)])
        .until(11);
    let motion = Motion { until: Tick::NEVER, ..restarted(sent.motion, 11) };
    for (balance, has_more) in [(-121, false), (-120, true)] {
        let moved = story.at(EAST, 11, [Event::Moved { id: FIRST, motion }]);
        moved.audit(from_balance(&moved, EAST, balance), &unless(has_more, OVERSPENT));
        let (stood, due) = (story.at(EAST, 11, [THROTTLED]), unless(!has_more, SOLVENT));
        stood.audit(from_balance(&stood, EAST, balance), &due);
    }
}

fn lent(budget: Budget, bytes: u32) -> Event {
    Event::Lent { agency: OWNER, budget, bytes }
}

#[test]
fn what_is_lent_pays_for_wakes_and_raises_the_peak() {
    let story = |per_s, per_tick| {
        limited(vec![sleeper(); 2], |it| {
            (it.motion_bytes_per_s, it.motion_bytes_per_tick) = (per_s, per_tick);
            it.patch_bytes_per_s = 2_000;
        })
    };
    for (bytes, has_more) in [(39, false), (40, true)] {
        let poor = story(20, 999).at(WEST, 11, [lent(Budget::Motion, bytes), wake(0), wake(1)]);
        poor.audit(from_balance(&poor, WEST, 0), &unless(has_more, OVERSPENT));
    }
    for (bytes, has_more) in [(4, false), (5, true)] {
        let hasty = story(999, 8).at(WEST, 11, [lent(Budget::Motion, bytes), wake(0), wake(1)]);
        hasty.breaks(&unless(has_more, OVERSPENT));
    }
}

#[test]
fn a_region_lends_no_more_than_the_allowance_and_only_as_a_tick_begins() {
    let story = limited([sleeper()], |it| it.patch_bytes_per_s = 2_000);
    let lending = |bytes| [lent(Budget::Commands, 60), lent(Budget::Motion, bytes), wake(0)];
    story.at(WEST, 11, lending(40)).passes();
    story.at(WEST, 11, lending(41)).breaks(&[(WrongHold, "more than a shard may lend")]);
    story.at(WEST, 11, [wake(0), lent(Budget::Motion, 1)]).breaks(&[(WrongHold, "out of turn")]);
}

#[test]
fn a_throttled_agency_is_lent_at_least_its_equal_part() {
    // Three regions have two budgets each.
    let story = limited(vec![sleeper(); 2], |it| {
        (it.motion_bytes_per_tick, it.patch_bytes_per_s) = (1, 6 * 20 * 10);
    });
    let story = story.at(WEST, 11, [wake(0), THROTTLED]);
    story.at(WEST, 12, [lent(Budget::Motion, 10), wake(1)]).passes();
    let stingy = story.at(WEST, 12, [lent(Budget::Motion, 9), wake(1)]);
    stingy.breaks(&[(WrongHold, "less than its part")]);

    // The other regions may have adopted this already.
    let fixture = &story.fixture;
    let quotas =
        Quotas { patch_bytes_per_s: 1_300, ..fixture.world.edition().agency(OWNER).quotas };
    let raise =
        Amendment::to(fixture.world.edition(), vec![Clause::Quotas { agency: OWNER, quotas }]);
    Verifier::new(fixture.world.clone())
        .learn(fixture.enact(fixture.bill(raise, &[0, 1, 2])))
        .unwrap();
    stingy.passes();
}

#[test]
fn from_format_11_a_budget_that_is_lent_to_may_have_only_its_part_of_the_peak() {
    // It is lent a hundredth of the allowance, so its peak is at least 40 and 8, which is two wakes.
    let throttled_after = |format, wakes: u64, lent_bytes| {
        let story = Story::with(vec![sleeper(); wakes as usize], |charter| {
            charter.format = format;
            let it = &mut charter.agencies[OWNER.index()].quotas;
            (it.motion_bytes_per_s, it.motion_bytes_per_tick, it.patch_bytes_per_s) =
                (400, 4_000, 2_000);
        });
        let loan = Option::map(lent_bytes, |it| lent(Budget::Motion, it));
        let events = loan.into_iter().chain((0..wakes).map(wake)).chain([THROTTLED]);
        story.at(WEST, 11, events).at(WEST, 12, [lent(Budget::Motion, 100)])
    };
    throttled_after(FORMAT, 2, Some(1)).passes();
    for (format, wakes, loan) in [(FORMAT, 1, Some(1)), (FORMAT, 2, None), (Format(10), 2, Some(1))]
    {
        throttled_after(format, wakes, loan).breaks(&[(WrongHold, "has budget left")]);
    }
}

/// So many of the owner's trucks are released at tick 5, and then one more entity is released or held.
fn after_trucks(count: u64, last: Entity, is_released: bool, open_releases: u32) -> Story {
    let numbered = |entity, n| Entity { id: EntityId(n), ..entity };
    let (trucks, last) = ((0..count).map(|n| numbered(truck(), n)), numbered(last, count));
    let status = Status::Held { to: EAST, reached: Tick(5) };
    let hold = Event::Waiting { id: last.id, motion: restarted(last.motion, 5), status };
    let ending = if is_released { release(&last, count) } else { hold };
    Story::with(trucks.clone().chain([last]), |charter| {
        (charter.limits.open_releases, charter.limits.border_bytes_per_s) =
            (open_releases, u32::MAX)
    })
    .at(WEST, 5, trucks.map(|truck| release(&truck, truck.id.0)).chain([ending]))
    .until(5)
}

const NO_ROOM: Due = (WrongHold, "with no room");
const ROOM: Due = (WrongHold, "and has room");

#[test]
fn an_agency_has_room_at_a_border_while_it_uses_less_than_is_free() {
    let guest = Entity { agency: AgencyId(2), ..truck() };
    for (last, open_releases, has_room) in
        [(truck(), 2, false), (truck(), 3, true), (guest.clone(), 1, false), (guest, 2, true)]
    {
        after_trucks(1, last.clone(), true, open_releases).breaks(&unless(has_room, NO_ROOM));
        after_trucks(1, last, false, open_releases).breaks(&unless(!has_room, ROOM));
    }
}

#[test]
fn one_agency_fills_half_of_one_ticks_batch() {
    let half = BATCH_RELEASES_MAX as u64 / 2;
    after_trucks(half, truck(), true, u32::MAX).breaks(&[NO_ROOM]);
    // Each release may have carried 64 dedup counters, so from this many on the batch may be full
    // of bytes.
    let bytes_max = encoded_len(&truck()) + 8 + 64 * 20 + Marks::BYTES_MAX;
    let enough = (BATCH_BYTES_FULL / 2).div_ceil(bytes_max) as u64;
    after_trucks(enough - 1, truck(), false, u32::MAX).breaks(&[ROOM]);
    let held = after_trucks(enough, truck(), false, u32::MAX);
    held.passes();
    held.until(6).breaks(&[(WrongHold, "tick 6")]);
}

#[test]
fn an_agency_holds_no_more_bytes_than_its_quota() {
    let laden = |bytes| Entity {
        attributes: Attributes::from(&vec![7; bytes][..]),
        ..standing(Kind::Fire, 9, 9)
    };
    let setting = |held_bytes_max, bytes| {
        let order = Order::Entity(FIRST, Action::Set(laden(bytes).attributes));
        let story = limited([laden(10), laden(0)], |it| it.held_bytes_max = held_bytes_max);
        story.obeying(command_id(1), order, (WEST, 10), [Event::Changed(laden(bytes).into())])
    };
    setting(180, 20).passes();
    setting(180, 21).breaks(&[(WrongAdmission, "it grew")]);
    setting(100, 10).passes();
    for (held_bytes_max, fits) in [(159, false), (160, true)] {
        let story = limited([truck(), rider()], |it| it.held_bytes_max = held_bytes_max);
        Story { events: handoff().events, ..story }.breaks(&unless(fits, (WrongAdmission, "Full")));
    }
}

#[test]
fn another_agencys_people_board_only_when_invited() {
    let (bus, walker) = (standing(Kind::Vehicle, 9, 9), Entity { status: Status::Free, ..rider() });
    for (invited, may) in [(None, false), (Some(AgencyId(3)), false), (Some(OWNER), true)] {
        let story =
            Story::new([Entity { agency: AgencyId(2), invited, ..bus.clone() }, walker.clone()]);
        let order = Order::Entity(SECOND, Action::Board { vehicle: FIRST });
        let boarded =
            story.obeying(command_id(1), order, (WEST, 10), [Event::Changed(rider().into())]);
        boarded.breaks(&unless(may, (RiderUnaccounted, "it cannot board")));
    }
    for (invited, obeys) in [(None, false), (Some(AgencyId(3)), false), (Some(AgencyId(2)), true)] {
        let order = Order::Entity(FIRST, Action::Invite(Some(AgencyId(2))));
        let after = Event::Changed(Entity { invited, ..bus.clone() }.into());
        let story = Story::new([bus.clone()]).obeying(command_id(1), order, (WEST, 10), [after]);
        story.breaks(&unless(obeys, (WrongEffect, "")));
    }
}
