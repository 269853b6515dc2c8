use super::*;

fn between(earliest: i64, latest: i64) -> Bounds {
    Bounds { moment: Moment(0), earliest, latest }
}

const LIES: [(i64, i64); 7] = [
    (i64::MIN, i64::MIN),
    (i64::MAX, i64::MAX),
    (i64::MIN, i64::MAX),
    (-500, 101),
    (139, 900),
    (99, 99),
    (141, 141),
];

#[test]
fn no_f_servers_move_a_group_outside_what_its_honest_ones_say() {
    // Honest servers that agree, and honest servers that do not.
    for (f, width, stride) in [1, 2, 3].into_iter().flat_map(|f| [(f, 40, 0), (f, 4, 6)]) {
        for (heard, liars) in (0..=2 * f + 1).flat_map(|n| (0..=f).map(move |liars| (n, liars))) {
            for (earliest, latest) in LIES {
                let honest = (0..heard as i64).map(|n| 100 + n * stride);
                let honest = honest.map(|earliest| between(earliest, earliest + width));
                let all = honest.chain(vec![between(earliest, latest); liars]).collect();
                let Some(bounds) = Bounds::of_group(all, f) else {
                    assert!(heard + liars <= 2 * f, "a quorum always settles it");
                    continue;
                };
                let last_honest = 100 + (heard as i64 - 1) * stride + width;
                assert!(heard > 0 && 100 <= bounds.earliest && bounds.latest <= last_honest);
                assert!(bounds.earliest <= bounds.latest);
            }
        }
    }
}

#[test]
fn short_of_a_quorum_f_plus_one_servers_must_agree() {
    let (one, other) = (between(0, 20), between(10, 30));
    assert_eq!(Bounds::of_group(vec![one, other], 1), Some(between(10, 20)));
    assert_eq!(Bounds::of_group(vec![one, between(21, 30)], 1), None);
    assert_eq!(Bounds::of_group(vec![one, other], 2), None);
}

#[test]
fn a_slow_honest_server_and_a_liar_together_do_not_blur_the_time() {
    let (quick, slow) = (between(100, 110), between(-9_000, 9_000));
    for liar in [between(-9_000, -9_000), between(9_000, 9_000), slow] {
        assert_eq!(Bounds::of_group(vec![slow, liar, quick, quick], 1), Some(quick));
    }
}

#[test]
fn a_minority_of_groups_moves_nothing_and_a_tie_rules_out_neither_side() {
    let (sound, early, late) = (between(100, 110), between(0, 1), between(900, 901));
    for overrun in [early, late] {
        assert_eq!(Bounds::median(vec![overrun, sound, sound]), Some(sound));
    }
    assert_eq!(Bounds::median(vec![late, sound]), Some(between(100, 901)));
}

#[test]
fn an_answer_allows_for_its_whole_round_trip_and_blurs_with_age() {
    let measured = Bounds::measured(Moment(1_000), Moment(31_000), 500_000);
    assert_eq!((measured.earliest, measured.latest), (495_000, 535_000));
    let later = measured.at(Moment(2_031_000));
    assert_eq!((later.earliest, later.latest), (2_494_000, 2_536_000));
    let before = later.at(Moment(31_000));
    assert_eq!((before.earliest, before.latest), (493_000, 537_000));
}

#[test]
fn an_older_answer_sharpens_a_new_one_unless_it_contradicts_it() {
    assert_eq!(between(0, 900).narrowed_by(between(100, 110)), between(100, 110));
    assert_eq!(between(200, 900).narrowed_by(between(100, 110)), between(200, 900));
}

#[test]
fn a_clock_is_kept_or_nudged_or_replaced_by_how_far_off_it_is() {
    let held = |unix_us| between(0, 20_000).hold(Now { steady: Moment(0), unix_us }).unix_us;
    assert_eq!([3_000, -50_000, 70_000].map(held), [3_000, 0, 20_000]);
    assert_eq!([i64::MIN, 200_000, i64::MAX].map(held), [10_000; 3]);
}
