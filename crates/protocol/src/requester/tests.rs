use super::*;

const TIMEOUT: Duration = Duration::from_millis(100);

fn ms(millis: u64) -> Moment {
    Moment(1_000 * millis)
}

fn requester() -> Requester {
    Requester::new([0, 1, 2].map(ServerId))
}

/// Who is asked at which millisecond, if nobody answers.
fn unanswered(requester: &mut Requester, millis: std::ops::Range<u64>) -> Vec<(u64, u16)> {
    millis.filter_map(|at| Some((at, requester.next(ms(at), TIMEOUT, (), |_| true)?.0))).collect()
}

#[test]
fn silent_sources_are_asked_in_turn_and_ever_more_rarely() {
    let mut requester = requester();
    assert_eq!(unanswered(&mut requester, 0..300), [(0, 0), (100, 1), (200, 2)]);
    assert!(unanswered(&mut requester, 300..10_000).len() <= 15);
}

#[test]
fn an_overdue_answer_is_welcome_and_the_fastest_source_is_asked_next() {
    let mut requester = requester();
    unanswered(&mut requester, 0..150);
    assert!(requester.has_asked(ServerId(0)) && !requester.has_asked(ServerId(2)));
    [0, 1].into_iter().for_each(|n| requester.on_answer(ms(150), ServerId(n), ()));
    assert_eq!(unanswered(&mut requester, 150..160), [(150, 2)]);
    requester.on_answer(ms(220), ServerId(2), ());
    assert_eq!(unanswered(&mut requester, 220..230), [(220, 1)]);
}

#[test]
fn an_offer_ends_its_own_sources_back_off_and_takes_no_others_turn() {
    let mut requester = requester();
    let asked = unanswered(&mut requester, 0..60_000).len();
    assert!(asked < 40, "{asked}");
    let mut asked = Vec::new();
    for at in 60_000..60_600 {
        // Source 0 is a liar that never stops offering, and source 2 has what we lack.
        requester.on_offer(ServerId(0));
        (at == 60_300).then(|| requester.on_offer(ServerId(2)));
        asked.extend(unanswered(&mut requester, at..at + 1));
    }
    assert!(asked.iter().any(|(at, n)| *n == 2 && (60_300..=60_400).contains(at)), "{asked:?}");
    assert!(asked.iter().filter(|(_, n)| *n == 0).count() <= 3, "{asked:?}");
}

/// Fetches twenty things in turn, of which each takes the link three timeouts. Sources that send at
/// the same time share it. Returns how many were asked for, and the milliseconds that it all took.
fn over_a_slow_link(f: u16, is_silent: impl Fn(ServerId) -> bool) -> (usize, u64) {
    let mut requester = Requester::avoiding_copies((0..3 * f).map(ServerId));
    let (mut wanted, mut asked, mut sending) = (0, 0, Vec::new());
    for at in 0..60_000 {
        // Every source's votes say all the time that it is ahead of us.
        (0..3 * f).for_each(|source| requester.on_offer(ServerId(source)));
        if let Some(source) = requester.next(ms(at), TIMEOUT, wanted, |_| true)
            && !is_silent(source)
            && sending.iter().all(|(from, what, _)| (*from, *what) != (source, wanted))
        {
            sending.push((source, wanted, 300.0));
            asked += 1;
        }
        let share = 1.0 / sending.len() as f64;
        sending.iter_mut().for_each(|(_, _, left)| *left -= share);
        for (source, what, _) in sending.extract_if(.., |(_, _, left)| *left <= 0.0) {
            requester.on_answer(ms(at), source, what);
            wanted = wanted.max(what + 1);
        }
        if wanted == 20 {
            return (asked, at);
        }
    }
    panic!("only {wanted} came, of {asked} that were sent");
}

#[test]
fn a_link_that_is_slower_than_the_timeout_is_not_filled_with_copies() {
    for f in 1..=3 {
        let (asked, took) = over_a_slow_link(f, |_| false);
        assert!(asked <= 20 + 3 * usize::from(f), "f = {f}: {asked} in {took} ms");
    }
}

#[test]
fn silent_liars_do_not_halve_what_a_slow_link_brings() {
    for f in 1..=3 {
        let (_, took) = over_a_slow_link(f, |source| source.0 < f);
        assert!(took < 2 * 20 * 300, "f = {f}: {took} ms");
    }
}

#[test]
fn f_slow_sources_cannot_make_us_wait_longer_for_one_of_them() {
    let mut requester = requester();
    unanswered(&mut requester, 0..1);
    requester.on_answer(ms(1_000), ServerId(0), ());
    assert_eq!(unanswered(&mut requester, 1_000..1_150), [(1_000, 1), (1_100, 2)]);
}

#[test]
fn a_source_that_is_slow_takes_turns_with_those_that_have_failed() {
    let mut requester = requester();
    for (source, at) in [(0, 0), (1, 1)] {
        assert_eq!(unanswered(&mut requester, at..at + 1), [(at, source)]);
        requester.on_refusal(ms(at), ServerId(source));
    }
    unanswered(&mut requester, 2..3);
    requester.on_answer(ms(150), ServerId(2), ());
    assert_eq!(unanswered(&mut requester, 150..151), [(150, 0)]);
}

/// Every answer takes a little longer than the wait before a repeat.
#[test]
fn a_slow_link_whose_answers_keep_step_with_the_repeats_is_soon_spared_them() {
    for took_ms in [410, 450, 490] {
        let mut requester = requester();
        let is_repeated = [0, 1, 2, 3, 4].map(|round| {
            let (began, ended) = (round * took_ms, (round + 1) * took_ms);
            let asked = [(); 3].map(|()| requester.ask(ms(began), TIMEOUT, ()).unwrap());
            let repeats = (began..ended).flat_map(|at| requester.repeats(ms(at), TIMEOUT)).count();
            asked.into_iter().for_each(|source| requester.on_answer(ms(ended), source, ()));
            repeats > 0
        });
        assert_eq!(is_repeated, [true, true, false, false, false], "{took_ms} ms");
    }
}

/// In which of twelve rounds requests are repeated. Honest answers take `took_ms`. The first f
/// sources are liars, which answer just after a repeat or not at all.
fn repeated_rounds(f: u16, liars_answer: bool, took_ms: u64) -> Vec<u64> {
    let (mut requester, mut now) = (Requester::new((0..3 * f).map(ServerId)), 0);
    let is_repeated = |round: &u64| {
        requester.review(ms(now), TIMEOUT, |_| true);
        while requester.ask(ms(now), TIMEOUT, *round).is_some() {}
        let (span, mut is_repeated) = (now..now + took_ms, false);
        now = span.end;
        for at in span.step_by(10) {
            for (source, what) in requester.repeats(ms(at), TIMEOUT) {
                is_repeated |= source.0 >= f;
                if liars_answer && source.0 < f {
                    requester.on_answer(ms(at), source, what);
                }
            }
        }
        (f..3 * f).for_each(|source| requester.on_answer(ms(now), ServerId(source), *round));
        is_repeated
    };
    (0..12).filter(is_repeated).collect()
}

#[test]
fn a_slow_link_is_soon_spared_the_repeats_whatever_its_speed_and_the_liars_do() {
    for (f, liars_answer) in (1..=3).flat_map(|f| [(f, false), (f, true)]) {
        for took_ms in (100..=1_600).step_by(10) {
            let rounds = repeated_rounds(f, liars_answer, took_ms);
            assert!(rounds.iter().all(|round| *round < 2), "f = {f}, {took_ms} ms: {rounds:?}");
        }
    }
}
