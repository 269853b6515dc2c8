//! H5: a border's credit.

use baton_protocol::{Kind::*, *};

use crate::{crowd::*, land::*};

/// For what the window of format 10 does too.
const FORMATS: [Format; 2] = [Format(10), FORMAT];
/// Settlements that take longer than this shrink the credit.
const LATE_TICKS: u32 = PACE_HEADROOM * TARGET_TICKS;

#[test]
fn a_stampede_that_the_link_can_carry_is_never_held_even_by_a_change_of_leader() {
    for format in FORMATS {
        let mut crossing = Crossing::in_format(format, &stampede(77, 70));
        for _ in 0..2 {
            crossing.run(25, 1_000, 0);
            crossing.run(7, 0, 0);
        }
        crossing.run(15, 1_000, 0);
        assert_eq!((crossing.holds().len(), crossing.arrived()), (0, 77 * 70));
    }
}

#[test]
fn a_leader_that_is_late_by_no_more_than_queue_ticks_shrinks_nothing() {
    for format in FORMATS {
        let mut crossing = Crossing::in_format(format, &stampede(77, 60));
        crossing.run(10, 1_000, 0);
        crossing.run(60, 1_000, QUEUE_TICKS);
        assert_eq!((crossing.holds().len(), crossing.arrived()), (0, 77 * 60));
    }
}

#[test]
fn a_later_crowd_shares_a_full_link_with_another_agencys_earlier_one() {
    for format in FORMATS {
        let earlier = vec![eastbound(Person, 1); 6_000];
        let later = vec![Entity { agency: AgencyId(1), ..eastbound(Person, 60) }; 300];
        let mut crossing = Crossing::in_format(format, &[earlier, later].concat());
        crossing.run(120, 25, 0);
        let theirs = |entity: &&Entity| entity.agency == AgencyId(1);
        assert_eq!(crossing.land.views[B.index()].live.values().filter(theirs).count(), 300);
        assert!(crossing.status().held > 2_000);
    }
}

#[test]
fn one_agencys_fat_crowd_holds_up_nobody_else() {
    for format in FORMATS {
        let attributes = Attributes::from(&[7; ATTRIBUTE_BYTES_MAX][..]);
        let fat = Entity { attributes, ..eastbound(Person, 1) };
        let others = (1..10).map(|n| Entity { agency: AgencyId(1), ..eastbound(Person, 10 * n) });
        let mut crossing =
            Crossing::in_format(format, &Vec::from_iter(others.chain(vec![fat; 200])));
        crossing.run(100, 25, 0);
        assert!(crossing.status().held > 100);
        assert!(crossing.holds().iter().all(|(_, id)| id.0 >= 9));
    }
}

#[test]
fn the_allowance_grows_to_a_large_crowd_under_any_delay_short_of_its_target() {
    for format in FORMATS {
        for late in 0..QUEUE_TICKS {
            let mut crossing = Crossing::in_format(format, &stampede(150, 100));
            crossing.run(6, 1_000, 0);
            assert!(crossing.allowance_in_people() < 120);
            crossing.run(90, 1_000, late);
            assert!(
                crossing.allowance_in_people() > 150,
                "{late}: {}",
                crossing.allowance_in_people()
            );
        }
    }
}

#[test]
fn a_border_that_is_quick_when_quiet_leaves_a_crowd_as_long_as_any_other() {
    for format in FORMATS {
        let mut crossing = Crossing::in_format(format, &stampede(77, 60));
        crossing.one_way_ticks = 1;
        crossing.run(10, 1_000, 0);
        crossing.one_way_ticks = ONE_WAY_TICKS;
        crossing.run(60, 1_000, QUEUE_TICKS);
        assert_eq!((crossing.holds().len(), crossing.arrived()), (0, 77 * 60));
    }
}

/// Servers that are short of CPU settle late, by so many ticks in each half second. The link has room for all.
#[test]
fn a_border_whose_delay_swings_carries_as_many_as_one_that_is_always_that_late() {
    let arrived = |lateness: [u32; 4]| {
        let mut crossing = Crossing::new(&stampede(20_000, 2));
        crossing.run(10, 1_000, 0);
        lateness.repeat(15).into_iter().for_each(|late| crossing.run(10, 1_000, late));
        crossing.arrived()
    };
    let [steady, swinging] = [[16; 4], [16, 16, 16, 4]].map(arrived);
    assert!(swinging >= steady, "{swinging} have crossed, against {steady}");
}

#[test]
fn a_crowd_that_the_link_cannot_carry_waits_and_keeps_the_link_full() {
    let mut crossing = Crossing::new(&stampede(100, 30));
    crossing.run(50, 25, 0);
    let before = crossing.arrived();
    for _ in 0..50 {
        crossing.run(1, 25, 0);
        let BorderStatus { open, held, .. } = crossing.status();
        assert!(held > 0 && open <= 600, "{open} open, {held} held");
    }
    assert!(crossing.arrived() - before >= 25 * 48, "{}", crossing.arrived() - before);
    crossing.run(40, 25, 0);
    assert_eq!((crossing.arrived(), crossing.allowance_in_people()), (3_000, FIRST_PEOPLE));
}

#[test]
fn the_credit_follows_a_link_that_shrinks_and_grows() {
    let mut crossing = Crossing::new(&stampede(4_000, 2));
    crossing.run(10, 100, 0);
    crossing.run(120, 15, 0);
    assert!(crossing.status().open <= 15 * u64::from(TARGET_TICKS + 1), "{:?}", crossing.status());
    crossing.run(25, 1_000, 0);
    assert!(crossing.allowance_in_people() > FIRST_PEOPLE, "{}", crossing.allowance_in_people());
    crossing.run(20, 1_000, 0);
    assert_eq!(crossing.arrived(), 8_000);
}

/// With the default limits these links carry 7,000 to 26,000 people a second.
#[test]
fn the_queue_on_a_small_link_settles_near_the_depth_and_keeps_the_link_full() {
    for link in [7, 10, 15, 25] {
        let mut crossing = Crossing::new(&stampede(500 * link as u32, 1));
        crossing.run(300, link, 0);
        let before = crossing.arrived();
        let open = (0..150).map(|_| {
            crossing.run(1, link, 0);
            assert!(!crossing.status().overdue, "{link}");
            crossing.status().open
        });
        let mean = open.sum::<u64>() / 150;
        assert!(mean <= link * u64::from(TARGET_TICKS + 1), "{link} a tick, and {mean} open");
        assert!(crossing.arrived() - before >= 140 * link, "{link}");
    }
}

#[test]
fn no_lasting_delay_short_of_open_ticks_shrinks_the_allowance() {
    for late in [6, 10, 18, 22, 26, 30, 34] {
        let mut crossing = Crossing::new(&stampede(8_000, 1));
        crossing.run(6, 1_000, 0);
        for _ in 0..120 {
            crossing.run(1, 1_000, late);
            assert!(crossing.allowance_in_people() >= FIRST_PEOPLE, "{late}");
        }
    }
}

/// The neighbour commits one block in so many ticks.
#[test]
fn lumps_shrink_the_allowance_only_when_very_late_and_never_far() {
    for (block_ticks, least) in
        [(8, FIRST_PEOPLE), (32, FIRST_PEOPLE), (48, FIRST_PEOPLE / PACE_LEAST_DIVISOR)]
    {
        let mut crossing = Crossing::new(&stampede(20_000, 1));
        crossing.run(6, 1_000, 0);
        for _ in 0..160 / block_ticks {
            crossing.run(block_ticks - 1, 0, 0);
            crossing.run(1, 100_000, 0);
            assert!(crossing.allowance_in_people() >= least, "{block_ticks}");
        }
        assert_eq!(crossing.allowance_in_people() < FIRST_PEOPLE, least < FIRST_PEOPLE);
    }
}

#[test]
fn a_late_neighbours_lumps_soon_earn_credit_for_all_of_a_larger_crowd() {
    let mut crossing = Crossing::new(&stampede(115, 100));
    crossing.run(6, 1_000, 0);
    for _ in 0..12 {
        crossing.run(3, 0, 7);
        crossing.run(1, 100_000, 7);
    }
    assert!(crossing.allowance_in_people() > 190, "{}", crossing.allowance_in_people());
}

#[test]
fn a_late_border_that_uses_little_of_its_credit_keeps_it_for_a_crowd() {
    let every_third_tick =
        stampede(20, 300).into_iter().enumerate().filter(|(n, _)| n / 20 % 3 == 0);
    let mut crossing = Crossing::new(&Vec::from_iter(every_third_tick.map(|(_, it)| it)));
    crossing.run(10, 1_000, 0);
    crossing.run(200, 1_000, 16);
    assert!(crossing.allowance_in_people() >= FIRST_PEOPLE, "{}", crossing.allowance_in_people());
}

#[test]
fn a_lasting_delay_shrinks_nothing_until_it_is_twice_the_credit_and_never_shuts_the_border() {
    let bearable = LATE_TICKS - 2 * ONE_WAY_TICKS;
    for (late, least) in [(bearable, FIRST_PEOPLE), (30, FIRST_PEOPLE / PACE_LEAST_DIVISOR)] {
        let mut crossing = Crossing::new(&stampede(10_000, 2));
        crossing.run(6, 1_000, 0);
        for _ in 0..200 {
            crossing.run(1, 1_000, late);
            assert!(crossing.allowance_in_people() >= least, "{late}");
        }
    }
}

#[test]
fn more_load_never_lowers_what_a_border_carries() {
    for (link, late) in [(25, 0), (1_000, 12), (1_000, 25)] {
        let carried = [20, 40, 80, 160].map(|offered| {
            let mut crossing = Crossing::new(&stampede(offered, 120));
            crossing.run(6, link, 0);
            crossing.run(114, link, late);
            crossing.arrived()
        });
        let holds_up = |n: usize| carried[..n].iter().all(|less| 10 * carried[n] >= 9 * less);
        assert!((1..4).all(holds_up), "{link} a tick, {late} late: {carried:?}");
    }
}

#[test]
fn an_agency_has_its_part_of_each_tick_though_an_older_crowd_takes_the_allowance() {
    let later = |n| Entity { agency: AgencyId(1), ..eastbound(Person, 2 + n / 20) };
    let entities = vec![eastbound(Person, 1); 3_000].into_iter().chain((0..200).map(later));
    let mut crossing = Crossing::new(&Vec::from_iter(entities));
    crossing.run(12, 1_000, 0);
    assert!(crossing.status().held > 1_000);
    assert!(crossing.holds().iter().all(|(_, id)| id.0 < 3_000));
}

#[test]
fn the_default_limits_let_200_000_people_cross_in_a_second_that_are_settled_in_nine_ticks() {
    let person = |(n, entity): (u16, Entity)| Entity {
        agency: AgencyId(n),
        attributes: [7; 16][..].into(),
        ..entity
    };
    // Four agencies get four fifths of each limit, where twelve get twelve thirteenths.
    let per_tick = 10_000 * 13 / 12 * 4 / 5;
    let crowd = Vec::from_iter((0..4).cycle().zip(stampede(per_tick, 9)).map(person));
    let mut land = Land::with(&crowd, |charter| {
        charter.agencies.iter_mut().for_each(|agency| agency.quotas = Quotas::LIFTED);
        charter.limits = Limits::default();
    });
    land.cut.insert((A, B));
    land.run_unchecked(11);
    let BorderStatus { open, held, .. } = land.regions[0].border_statuses()[0];
    assert_eq!((open, held), (crowd.len() as u64, 0));
}

#[test]
fn a_crowd_that_the_window_of_format_10_holds_goes_on_in_order_under_credit() {
    let mut crossing = Crossing::in_format(Format(10), &stampede(100, 30));
    crossing.run(90, 12, 0);
    assert!(crossing.allowance_in_people() < FIRST_PEOPLE / PACE_LEAST_DIVISOR);
    let BorderStatus { open, held, .. } = crossing.status();
    // Credit shrinks too on so small a link. These figures are the window's, and must never change.
    assert_eq!((crossing.allowance_in_people(), open, held), (18, 560, 1_440));

    let amendment = crossing.land.enact(&[Clause::Format11]);
    crossing.land.adopt(amendment, &[A]);
    assert_eq!(crossing.status().held, held, "the adopting block has the old rule");
    crossing.run(3, 1_000, 0);
    crossing.land.adopt(amendment, &[B, C, D]);
    crossing.run(30, 1_000, 0);
    assert_eq!((crossing.arrived(), crossing.status().open), (3_000, 0));

    let released = crossing.land.seen(A, |event| match *event {
        Event::Released { id, reached, .. } => Some((reached, id)),
        _ => None,
    });
    assert!(released.iter().all(|(_, (reached, id))| u64::from(reached.0) == 2 + id.0 / 100));
    for agency in 0..4 {
        assert!(released.iter().map(|(_, it)| it).filter(|(_, id)| id.0 % 4 == agency).is_sorted());
    }
}

#[test]
#[should_panic(expected = "known issue L1631")]
fn the_queue_on_a_large_link_settles_near_the_depth() {
    let mut crossing = Crossing::new(&stampede(10_000, 1));
    crossing.run(200, 40, 0);
    let open = crossing.status().open;
    assert!(open <= 40 * u64::from(TARGET_TICKS + 1), "known issue L1631: {open} open");
}

#[test]
fn a_late_source_keeps_a_small_link_full_and_in_the_end_is_never_overdue() {
    for (link, block_ticks) in [(15, 2), (15, 8), (25, 4)] {
        let mut crossing = Crossing::new(&stampede(450 * link as u32, 1));
        crossing.source_block_ticks = block_ticks;
        crossing.run(250, link, 0);
        let before = crossing.arrived();
        for _ in 0..150 {
            crossing.run(1, link, 0);
            assert!(!crossing.status().overdue, "{link} a tick, in blocks of {block_ticks}");
        }
        assert!(crossing.arrived() - before >= 140 * link, "{link}, {block_ticks}");
    }
}
