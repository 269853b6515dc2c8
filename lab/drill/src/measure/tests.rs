use baton_protocol::{testing::Fixture, *};

use super::*;
use crate::{faults::Episode, scenario::tests::scenario};

const WEST: RegionId = RegionId(0);
const MIDDLE: RegionId = RegionId(1);
const EAST: RegionId = RegionId(2);

/// Three regions in a row on the same four servers, first led by servers 0, 1 and 2.
/// Times are milliseconds from the start, and tick t is due at 50 t.
struct Story(Ledger);

impl Story {
    fn new() -> Self {
        Self(Ledger::new(
            Fixture::with(3, 1, 1, |_, _| vec![], |c| c.start_unix_ms = Some(0)).world,
        ))
    }

    fn block(&mut self, region: RegionId, last: u32, leader: u8, at_ms: i64, events: &[Event]) {
        let (first_tick, last_tick) = (self.0.newest_tick(region).next(), Tick(last));
        let header =
            Header { region, leader: Seat(leader), first_tick, last_tick, ..Header::default() };
        let by = ChainVote { chain: region, height: Height(last), round: Round(0) };
        self.0.enter(&header, by, &[(last_tick, events.to_vec())], at_ms * 1_000);
    }

    /// Each tick up to `last` comes 5 ms after it is due.
    fn calm(&mut self, region: RegionId, last: u32, leader: u8) {
        for tick in self.0.newest_tick(region).next().0..=last {
            self.block(region, tick, leader, i64::from(tick) * 50 + 5, &[]);
        }
    }

    fn measure(&self) -> Measure<'_> {
        Measure { ledger: &self.0, closed_us: 5_005_000 }
    }
}

fn window(start_ms: i64, end_ms: i64) -> Window {
    Window { start_us: start_ms * 1_000, end_us: end_ms * 1_000 }
}

fn released(to: RegionId, id: u64, reached: u32) -> Event {
    let motion = Motion::still(Point::default(), Tick(0));
    Event::Released { to, number: 0, id: EntityId(id), reached: Tick(reached), motion }
}

fn held(id: u64, reached: u32) -> Event {
    let status = Status::Held { to: MIDDLE, reached: Tick(reached) };
    Event::Waiting { id: EntityId(id), motion: Motion::still(Point::default(), Tick(0)), status }
}

fn arrived(from: RegionId) -> Event {
    let entity = Entity { hops: 1, ..Entity::still(Kind::Person, AgencyId(0), Point::default()) };
    Event::Arrived { from, number: 0, entity: entity.into(), riders: Vec::new() }
}

fn episode(harm: &str, who: &[u16], window: Window) -> Episode {
    let table = format!("[[fault]]\nat_s = 0\ndo = '{harm}'\nwho = 'all'");
    let fault = scenario(&table, &[]).unwrap().faults.remove(0);
    Episode {
        number: 0,
        fault,
        who: who.iter().copied().map(ServerId).collect(),
        target: None,
        window,
    }
}

#[test]
fn a_handoff_counts_from_first_reaching_the_border_until_both_certificates_are_held() {
    let mut story = Story::new();
    story.block(WEST, 2, 0, 105, &[held(1, 2), held(2, 2), held(3, 2)]);
    let refused =
        Event::Refused { from: WEST, number: 1, id: EntityId(4), reason: Refusal::Closed };
    story.block(MIDDLE, 11, 1, 555, &[arrived(WEST), refused]);
    let events = [released(MIDDLE, 1, 2), released(MIDDLE, 4, 10), Event::Retired(EntityId(2))];
    story.block(WEST, 10, 0, 700, &events);
    assert_eq!(story.0.open_by(Tick(20)), 1);

    let flow = story.measure().flow(window(0, 1_000), |id| id == EntityId(1));
    let counts =
        Handoffs { done: 1, refused: 1, abandoned: 1, open_at_end: 1, per_s: 1.0, peak_per_s: 1 };
    assert_eq!(flow.handoffs, counts);
    assert_eq!((flow.stampede_handoff_ms.max, flow.stampede_handoff_ms.count), (Some(600.0), 1));
    assert_eq!(flow.background_handoff_ms.max, Some(4_905.0), "what is open has waited to the end");
    assert_eq!((flow.tick_lag_ms.count, flow.tick_lag_ms.max), (60, Some(4_955.0)));
}

#[test]
fn the_series_puts_a_handoff_in_the_second_when_it_was_due() {
    let mut story = Story::new();
    let reached = [10, 30, 31, 80, 81].map(|tick| released(MIDDLE, tick.into(), tick));
    story.block(WEST, 81, 0, 4_100, &reached);
    story.block(MIDDLE, 82, 1, 4_200, &[arrived(WEST), arrived(WEST), arrived(WEST)]);

    let series = story.measure().flow(window(500, 4_000), |_| false).handoff_ms_by_second;
    let seconds: Vec<_> = series.iter().map(|second| (second.count, second.max)).collect();
    assert_eq!(seconds, [(1, Some(2_700.0)), (1, Some(2_650.0)), (0, None), (1, Some(1_005.0))]);
}

#[test]
fn a_killed_leader_is_measured_in_its_own_window_and_place() {
    let mut story = Story::new();
    story.calm(WEST, 20, 0);
    story.block(WEST, 26, 3, 1_320, &[released(MIDDLE, 1, 22)]);
    story.calm(WEST, 100, 3);
    story.calm(MIDDLE, 26, 1);
    story.block(MIDDLE, 27, 1, 1_360, &[arrived(WEST)]);
    story.calm(MIDDLE, 100, 1);
    story.calm(EAST, 100, 2);

    let all = [episode("kill", &[0], window(1_010, 2_010))];
    let report = story.measure().fault(&all[0], &all);
    assert_eq!((report.regions_hit, report.leader_changes), (1, 1));
    assert_eq!((report.replaced_ms, report.longest_stall_ms), (Some(310.0), Some(315.0)));
    assert_eq!((report.handoff_ms.max, report.heal_ms), (Some(260.0), Some(0.0)));
    let lag = report.bystander_tick_lag_ms;
    assert_eq!((lag.count, lag.max), (20, Some(10.0)), "the east does not touch the west");
}

#[test]
fn healing_waits_for_the_clock_and_is_void_while_another_fault_prevents_it() {
    let mut story = Story::new();
    for region in [WEST, MIDDLE, EAST] {
        story.calm(region, 20, region.0 as u8);
        story.block(region, 50, region.0 as u8, 3_100, &[]);
        story.block(region, 62, region.0 as u8, 3_200, &[]);
        story.calm(region, 62, region.0 as u8);
    }
    let all = [
        episode("kill", &[3], window(500, 2_000)),
        episode("split", &[0, 1], window(1_010, 3_000)),
    ];
    let [kill, split] = [0, 1].map(|n| story.measure().fault(&all[n], &all));
    assert_eq!((split.regions_hit, split.heal_ms), (3, Some(200.0)));
    assert_eq!((split.replaced_ms, split.longest_stall_ms), (None, None), "no region had a quorum");
    assert_eq!((kill.regions_hit, kill.heal_ms), (0, Some(0.0)));

    let all = [episode("pause", &[0], window(500, 2_000)), all[1].clone()];
    assert_eq!(story.measure().fault(&all[0], &all).heal_ms, None);
}

#[test]
fn from_the_start_of_its_siege_an_agencys_own_crossings_count_in_no_figure() {
    let mut story = Story::new();
    story.0.sieges = Sieges::expected();
    let of = |agency, id| Entity {
        id: EntityId(id),
        ..Entity::still(Kind::Person, AgencyId(agency), Point::default())
    };
    [of(3, 1), of(3, 2), of(0, 3)].iter().for_each(|entity| story.0.sieges.note_entity(entity));
    story.block(WEST, 2, 0, 105, &[released(MIDDLE, 1, 2)]);
    story.block(MIDDLE, 3, 1, 170, &[arrived(WEST)]);
    let events = [
        Event::Spawned(of(3, 4).into()),
        released(MIDDLE, 3, 30),
        released(MIDDLE, 2, 30),
        held(4, 30),
    ];
    story.block(WEST, 30, 0, 1_505, &events);
    story.block(MIDDLE, 31, 1, 1_560, &[arrived(WEST)]);
    story.block(MIDDLE, 60, 1, 3_005, &[arrived(WEST)]);
    let all = [episode("kill", &[3], window(1_000, 2_000))];
    let figures = |story: &Story| {
        let flow = story.measure().flow(window(0, 4_000), |_| false);
        let open = (flow.handoffs.open_at_end, story.0.open_by(Tick(80)));
        let heal_ms = story.measure().fault(&all[0], &all).heal_ms;
        (flow.handoffs.done, open, flow.handoff_ms.count, flow.handoff_ms.max, heal_ms)
    };
    assert_eq!(figures(&story), (3, (1, 1), 4, Some(3_505.0), None));
    story.0.sieges.start(AgencyId(3), 1_000_000);
    assert_eq!(figures(&story), (3, (0, 0), 2, Some(70.0), Some(0.0)));
}

/// Released from the west, on a motion that is first outside it in tick `crosses`.
fn leaving(story: &Story, id: u64, said: u32, crosses: u32) -> Event {
    let edge = story.0.world.regions()[WEST.index()].bounds.max.x;
    let from = Point { x: edge - 1_000 * crosses as i32, y: 0 };
    let motion = Motion { velocity: Velocity { x: 20_000, y: 0 }, ..Motion::still(from, Tick(0)) };
    Event::Released { to: MIDDLE, number: 0, id: EntityId(id), reached: Tick(said), motion }
}

#[test]
fn a_release_ahead_of_the_border_lowers_handoff_ms_by_one_tick_at_most_and_never_transfer_ms() {
    let figures = |said, crosses| {
        let mut story = Story::new();
        story.block(WEST, 10, 0, 505, &[leaving(&story, 1, said, crosses)]);
        story.block(MIDDLE, 11, 1, 560, &[arrived(WEST)]);
        let flow = story.measure().flow(window(0, 1_000), |_| false);
        [flow.handoff_ms, flow.transfer_ms].map(|latency| latency.max.unwrap())
    };
    assert_eq!(figures(10, 10), [60.0, 60.0]);
    assert_eq!(figures(11, 11), [10.0, 60.0]);
    assert_eq!(figures(10, 11), [10.0, 60.0]);
    assert_eq!(figures(11, 10), [60.0, 60.0], "its motion shows that it was there already");
    assert_eq!(figures(12, 12), [60.0, 60.0], "two ticks of notice earn nothing");
    assert_eq!(figures(8, 10), [160.0, 160.0], "it was held");
}

#[test]
fn a_wait_for_a_closure_counts_from_its_end_and_in_no_other_latency() {
    let mut story = Story::new();
    let people = Kinds::from_iter([Kind::Person]);
    story.0.plan_reopening(MIDDLE, people, 1_000_000);
    let verdict = Verdict::Refuse(Refusal::Closed);
    let refused = |id| Event::Refused { from: WEST, number: 0, id, reason: Refusal::Closed };
    let settled = |id, verdict| Event::Settled { to: MIDDLE, number: 0, id, verdict };
    let ids = [1, 2, 3].map(EntityId);
    story.block(MIDDLE, 2, 1, 105, &[Event::Closed(people)]);
    story.block(WEST, 4, 0, 205, &ids.map(|id| released(MIDDLE, id.0, 4)));
    story.block(MIDDLE, 5, 1, 255, &ids.map(refused));
    story.block(WEST, 6, 0, 305, &ids.map(|id| settled(id, verdict)));
    story.block(WEST, 7, 0, 355, &[Event::Retired(ids[2]), held(4, 7)]);
    story.block(MIDDLE, 22, 1, 1_105, &[Event::Closed(Kinds::default())]);
    let events = [released(MIDDLE, 1, 26), released(MIDDLE, 4, 7), released(MIDDLE, 5, 26)];
    story.block(WEST, 26, 0, 1_305, &events);
    story.block(MIDDLE, 27, 1, 1_360, &[arrived(WEST), arrived(WEST), arrived(WEST)]);
    story.block(WEST, 28, 0, 1_405, &[settled(ids[0], Verdict::Accept)]);

    let flow = story.measure().flow(window(0, 2_000), |_| false);
    let Latency { p50, max, count, .. } = flow.reopened_ms;
    assert_eq!((p50, max, count), (Some(360.0), Some(4_005.0), 3), "the second never tried again");
    assert_eq!((flow.handoffs.open_at_end, story.0.open_by(Tick(40))), (1, 1));
    assert_eq!((flow.handoff_ms.count, flow.transfer_ms.count), (1, 1));
    assert_eq!(flow.handoff_ms.max, Some(60.0));
}

#[test]
fn a_throttle_hits_the_regions_whose_leader_it_has_or_more_than_f_seats() {
    let mut story = Story::new();
    [WEST, MIDDLE, EAST].into_iter().for_each(|region| story.calm(region, 100, region.0 as u8));
    let hit = |who: &[u16]| {
        let mut throttle = episode("kill", who, window(1_000, 2_000));
        throttle.fault.harm = crate::scenario::Harm::Throttle;
        story.measure().fault(&throttle, std::slice::from_ref(&throttle)).regions_hit
    };
    assert_eq!([hit(&[3]), hit(&[0]), hit(&[0, 3])], [0, 1, 3]);
}

#[test]
fn a_poor_server_hits_every_region_that_it_sits_in_and_takes_no_quorum() {
    use crate::scenario::Harm;

    let mut story = Story::new();
    [WEST, MIDDLE, EAST].into_iter().for_each(|region| story.calm(region, 100, region.0 as u8));
    for harm in [Harm::Starve, Harm::SlowDisk, Harm::Lose, Harm::Distance] {
        for who in [&[3][..], &[0, 1, 2, 3]] {
            let mut poor = episode("kill", who, window(1_000, 2_000));
            poor.fault.harm = harm;
            let report = story.measure().fault(&poor, std::slice::from_ref(&poor));
            assert_eq!((report.regions_hit, report.longest_stall_ms), (3, Some(50.0)), "{harm:?}");
        }
    }
}

#[test]
fn phases_name_the_slow_step_and_the_last_group() {
    let mut story = Story::new();
    story.calm(WEST, 3, 0);
    story.block(WEST, 4, 0, 207, &[released(MIDDLE, 1, 2)]);
    story.calm(MIDDLE, 3, 1);
    story.block(MIDDLE, 4, 1, 230, &[arrived(WEST)]);
    story.calm(EAST, 4, 2);
    let phases = story.measure().phases(window(0, 200), |_| false);
    let steps = phases.background;
    let steps_ms = [steps.held_ms, steps.release_ms, steps.verdict_ms].map(|it| it.max);
    assert_eq!(steps_ms, [100.0, 7.0, 23.0].map(Some));
    assert_eq!(phases.stampede.held_ms.count, 0);
    assert_eq!([phases.ticks.half_ms.max, phases.ticks.all_ms.max], [7.0, 30.0].map(Some));
    let groups = phases.groups.iter().map(|it| (it.tick_lag_ms.max, it.crossings));
    assert_eq!(Vec::from_iter(groups), [(Some(7.0), 0), (Some(30.0), 1), (Some(5.0), 0)]);
}
