//! H5: a border's window, with a link of finite size between A and B.

use baton_protocol::{Kind::*, *};

use crate::land::*;

/// A border's first allowance, in people a tick. A person holds 80 bytes.
const FIRST_PEOPLE: u32 = 100;
/// How long a batch takes each way on an empty link, as between agencies 30 ms apart.
const ONE_WAY_TICKS: u32 = 2;
const QUEUE_TICKS: u32 = 5;
const TARGET_TICKS: u32 = 2 * ONE_WAY_TICKS + QUEUE_TICKS;

/// People of all four agencies, so many reaching the border in each tick from tick 2 on.
fn stampede(per_tick: u32, ticks: u32) -> Vec<Entity> {
    let person = |n: u32| {
        let entity = at_speed(Person, Point { x: 99_850, y: 50_000 }, 2_000, Plan::Coast(EAST));
        let motion = entity.motion.delayed(n / per_tick);
        Entity { agency: AgencyId(n as u16 % 4), motion, ..entity }
    };
    (0..per_tick * ticks).map(person).collect()
}

struct Crossing {
    land: Land,
    /// How many bytes of the batch at the head of the link have been carried.
    carried: u64,
    one_way_ticks: u32,
}

impl Crossing {
    fn new(entities: &[Entity]) -> Self {
        Self::in_format(FORMAT, entities)
    }

    fn in_format(format: Format, entities: &[Entity]) -> Self {
        let mut land = Land::with(entities, |charter| {
            charter.format = format;
            charter.limits.border_bytes_per_s = FIRST_PEOPLE * 80 * HZ;
            charter.limits.queue_ticks = QUEUE_TICKS;
            charter.agencies.iter_mut().for_each(|agency| agency.quotas = Quotas::LIFTED);
        });
        land.cut.extend([(A, B), (B, A)]);
        Self { land, carried: 0, one_way_ticks: ONE_WAY_TICKS }
    }

    /// Runs with a link that carries so many people a tick, and verdicts that are `late`.
    fn run(&mut self, ticks: u32, people: u64, late: u32) {
        for _ in 0..ticks {
            let (now, mut room) = (self.land.now.next(), people * 80);
            let (carried, one_way_ticks) = (&mut self.carried, self.one_way_ticks);
            self.land.pass(A, B, |batch| {
                if now.since(batch.tick) < one_way_ticks {
                    return false;
                }
                let left = batch.releases.iter().map(Release::held_bytes).sum::<u64>() - *carried;
                let passes = left <= room;
                *carried = if passes { 0 } else { *carried + room };
                room = room.saturating_sub(left);
                passes
            });
            self.land.pass(B, A, |batch| now.since(batch.tick) >= one_way_ticks + late);
            self.land.run(1);
        }
    }

    fn status(&self) -> BorderStatus {
        self.land.regions[0].border_statuses()[0]
    }

    fn allowance_in_people(&self) -> u32 {
        self.land.regions[0].border(B).unwrap().pace.unwrap().allowance / 80
    }

    fn arrived(&self) -> u64 {
        self.land.regions[1].entity_count()
    }

    fn holds(&self) -> Vec<(u32, EntityId)> {
        self.land.seen(A, |event| match event {
            Event::Waiting { id, .. } => Some(*id),
            _ => None,
        })
    }
}

#[test]
fn a_stampede_that_the_link_can_carry_is_never_held_even_by_a_change_of_leader() {
    let mut crossing = Crossing::new(&stampede(77, 70));
    for _ in 0..2 {
        crossing.run(25, 1_000, 0);
        crossing.run(7, 0, 0);
    }
    crossing.run(15, 1_000, 0);
    assert_eq!((crossing.holds().len(), crossing.arrived()), (0, 77 * 70));
}

#[test]
fn a_stampede_that_the_link_cannot_carry_waits_at_the_border_and_keeps_the_link_full() {
    let mut crossing = Crossing::new(&stampede(100, 30));
    crossing.run(50, 25, 0);
    let before = crossing.arrived();
    for _ in 0..50 {
        crossing.run(1, 25, 0);
        let BorderStatus { open, held, .. } = crossing.status();
        // It probes for more from time to time. With no window, over a thousand would be open.
        assert!(held > 0 && open <= 600, "{open} open, {held} held");
    }
    assert!(crossing.arrived() - before >= 25 * 48, "{}", crossing.arrived() - before);
    crossing.run(40, 25, 0);
    assert_eq!((crossing.arrived(), crossing.allowance_in_people()), (3_000, FIRST_PEOPLE));
}

#[test]
fn the_window_follows_a_link_that_shrinks_and_grows() {
    let mut crossing = Crossing::new(&stampede(4_000, 2));
    crossing.run(10, 100, 0);
    crossing.run(120, 15, 0);
    assert!(crossing.status().open <= 15 * u64::from(TARGET_TICKS + 1), "{:?}", crossing.status());
    crossing.run(45, 1_000, 0);
    assert!(crossing.allowance_in_people() > FIRST_PEOPLE, "{}", crossing.allowance_in_people());
    crossing.run(15, 1_000, 0);
    assert_eq!(crossing.arrived(), 8_000);
}

#[test]
fn a_delay_that_is_not_a_queue_shrinks_the_window_only_until_it_has_become_usual() {
    let mut crossing = Crossing::new(&stampede(5_000, 2));
    crossing.run(10, 1_000, 0);
    let mut least = FIRST_PEOPLE;
    for _ in 0..200 {
        crossing.run(1, 1_000, 10);
        least = least.min(crossing.allowance_in_people());
    }
    assert_eq!(least, FIRST_PEOPLE / PACE_LEAST_DIVISOR);
    assert!(crossing.allowance_in_people() > 2 * least, "{}", crossing.allowance_in_people());
}

#[test]
fn a_leader_that_is_late_by_no_more_than_queue_ticks_shrinks_nothing() {
    let mut crossing = Crossing::new(&stampede(77, 60));
    crossing.run(10, 1_000, 0);
    crossing.run(60, 1_000, QUEUE_TICKS);
    assert_eq!((crossing.holds().len(), crossing.arrived()), (0, 77 * 60));
}

#[test]
fn a_later_crowd_shares_a_full_link_with_another_agencys_earlier_one() {
    let earlier = vec![eastbound(Person, 1); 6_000];
    let later = vec![Entity { agency: AgencyId(1), ..eastbound(Person, 60) }; 300];
    let mut crossing = Crossing::new(&[earlier, later].concat());
    crossing.run(120, 25, 0);
    let theirs = |entity: &&Entity| entity.agency == AgencyId(1);
    assert_eq!(crossing.land.views[B.index()].live.values().filter(theirs).count(), 300);
    assert!(crossing.status().held > 2_000);
}

#[test]
fn one_agencys_fat_crowd_holds_up_nobody_else() {
    let attributes = Attributes::from(&[7; ATTRIBUTE_BYTES_MAX][..]);
    let fat = Entity { attributes, ..eastbound(Person, 1) };
    let others = (1..10).map(|n| Entity { agency: AgencyId(1), ..eastbound(Person, 10 * n) });
    let mut crossing = Crossing::new(&Vec::from_iter(others.chain(vec![fat; 200])));
    crossing.run(100, 25, 0);
    assert!(crossing.status().held > 100);
    assert!(crossing.holds().iter().all(|(_, id)| id.0 >= 9));
}

#[test]
fn the_window_grows_to_a_large_crowd_under_any_delay_short_of_its_target() {
    for late in 0..QUEUE_TICKS {
        let mut crossing = Crossing::new(&stampede(150, 100));
        crossing.run(6, 1_000, 0);
        assert!(crossing.allowance_in_people() < 120);
        crossing.run(90, 1_000, late);
        assert!(crossing.allowance_in_people() > 150, "{late}: {}", crossing.allowance_in_people());
    }
}

#[test]
fn a_border_that_is_quick_when_quiet_leaves_a_crowd_as_long_as_any_other() {
    let mut crossing = Crossing::new(&stampede(77, 60));
    crossing.one_way_ticks = 1;
    crossing.run(10, 1_000, 0);
    crossing.one_way_ticks = ONE_WAY_TICKS;
    crossing.run(60, 1_000, QUEUE_TICKS);
    assert_eq!((crossing.holds().len(), crossing.arrived()), (0, 77 * 60));
}

#[test]
fn a_world_of_format_8_keeps_its_rule() {
    let mut crossing = Crossing::in_format(Format(8), &stampede(150, 100));
    crossing.run(6, 1_000, 0);
    let grown_once = FIRST_PEOPLE + FIRST_PEOPLE / (2 * TARGET_TICKS);
    assert_eq!(crossing.allowance_in_people(), grown_once);
    crossing.run(90, 1_000, QUEUE_TICKS / 2 + 1);
    assert_eq!(crossing.allowance_in_people(), grown_once);
}

/// Servers that are short of CPU settle late, by so many ticks in each half second. The link has room for all.
#[test]
#[should_panic(expected = "known issue L900")]
fn a_border_whose_delay_swings_carries_as_many_as_one_that_is_always_that_late() {
    let arrived = |lateness: [u32; 4]| {
        let mut crossing = Crossing::new(&stampede(20_000, 2));
        crossing.run(10, 1_000, 0);
        lateness.repeat(15).into_iter().for_each(|late| crossing.run(10, 1_000, late));
        crossing.arrived()
    };
    let [steady, swinging] = [[16; 4], [16, 16, 16, 4]].map(arrived);
    assert!(swinging >= steady, "known issue L900: {swinging} have crossed, against {steady}");
}
