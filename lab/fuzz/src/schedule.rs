//! An entry that a quorum of the council has certified, whatever is in it, and the entries after it.

use baton_protocol::{
    Agenda, Certificate, ClockChange, ClockEntry, ClockMotion, ClockState, EditionId, Frontier,
    Hashed, Header, RegionId, Round, Schedule, SignedMotion, Speed, Tick, Verifier, decode, encode,
    testing::Fixture,
};

use crate::{Seeds, town::TOWN};

const CHANGES: [ClockChange; 5] = [
    ClockChange::Pause,
    ClockChange::Step(3),
    ClockChange::Resume(None),
    ClockChange::Speed(Speed::FASTEST),
    ClockChange::CatchUp,
];
/// A seat accepts only a time that is near its own, so times are drawn as steps, of up to half an hour.
type Business = (i32, Option<Tick>, Option<ClockMotion>);
type Input = (Tick, SignedMotion, ClockEntry, Vec<Business>);

/// An entry that passes its check maps ticks to times and back, and so does each one after it.
pub fn run(data: &[u8]) {
    let Ok((tick, signed, mut entry, business)) = decode::<Input>(data) else { return };
    let world = &TOWN.world;
    signed.check(world).ok();
    let Some(mut state) = checked(&entry) else { return };
    for (step_us, frontier, motion) in business {
        let time_us = entry.time_us + i64::from(step_us);
        // No seat's clock is before 1970, or thousands of years ahead.
        if !(0..1 << 52).contains(&time_us) {
            return;
        }
        check_schedule(&entry.schedule, tick, time_us);
        state.interrupted_at = entry.lapse(world, entry.reached, time_us);
        state.preview(world, &signed.motion, time_us).ok();
        let agenda = Agenda {
            time_us,
            next_edition: entry.next_edition,
            frontier: frontier.map(frontier_at),
            overrun: frontier.unwrap_or_default(),
            motion: motion.map(|motion| TOWN.agree(motion)),
            ..Agenda::default()
        };
        let next = entry.next(world, &agenda);
        check_step(&entry, motion, &next);
        state = checked(&next).expect("a sound entry has a sound successor");
        entry = next;
    }
}

/// What a server would hold if a quorum had certified this entry, unless it would refuse it.
fn checked(entry: &ClockEntry) -> Option<ClockState> {
    TOWN.world.edition_named(entry.edition)?;
    let certified = TOWN.certify_entry(entry.clone());
    Verifier::new(TOWN.world.clone()).clock_entry(&certified).ok()?;
    Some(ClockState { certified: Some(certified), interrupted_at: None })
}

fn frontier_at(tick: Tick) -> Frontier {
    let header = Header { last_tick: tick, ..Fixture::header(EditionId::FIRST, RegionId(0), 1) };
    Frontier::Locked(Hashed::new(header), Certificate::new(Round(0), Vec::new()))
}

fn check_schedule(schedule: &Schedule, tick: Tick, at_us: i64) {
    if let Some(due_us) = schedule.due(tick).filter(|_| tick > schedule.base()) {
        // The ticks of a leap are all due at once.
        assert_eq!(schedule.due_us(schedule.tick_at(due_us)), due_us);
        assert!(schedule.tick_at(due_us) >= tick && schedule.tick_at(due_us - 1) < tick);
    }
    schedule.phase_at(at_us);
    assert_eq!(schedule.stopped_at(tick).check(&TOWN.world), Ok(()));
}

fn check_step(last: &ClockEntry, motion: Option<ClockMotion>, next: &ClockEntry) {
    let decided = motion.filter(|motion| last.awaits(motion));
    assert_eq!(next.motions, decided.map_or(last.motions, |motion| motion.number));
    let is_carried = decided.is_some() && next.decision.is_some_and(|it| it.refusal.is_none());
    if !is_carried {
        assert_eq!(next.schedule.number(), last.schedule.number());
        assert_eq!(next.level_max, last.level_max);
    }
    assert!(next.level_max.max(next.leased) >= last.level_max.max(last.leased));
    let due = last.schedule.tick_at(next.time_us);
    let may_give_up = is_carried && decided.is_some_and(|motion| motion.follows_outage);
    if !may_give_up && due > next.schedule.base() {
        assert_eq!(next.schedule.due_us(due), last.schedule.due_us(due));
    }
}

pub fn seeds() -> Seeds {
    let first = TOWN.world.first_entry();
    let entry = ClockEntry { time_us: first.schedule.due_us(Tick(0)), ..ClockEntry::clone(first) };
    let motion = |(change, number): (ClockChange, u64)| {
        let at_us = entry.time_us + number as i64 * 1_000_000;
        ClockMotion { number, change, at_us, follows_outage: false }
    };
    let motions = Vec::from_iter(CHANGES.into_iter().zip(1..).map(motion));
    let seed = |frontier: Option<Tick>| {
        let business = Vec::from_iter(motions.iter().map(|it| (900_000, frontier, Some(*it))));
        encode(&(Tick(7), TOWN.agree(motions[0]), &entry, business))
    };
    [None, Some(Tick(5)), Some(Tick(500))].map(seed).into()
}
