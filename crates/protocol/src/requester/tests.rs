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
    millis.filter_map(|at| Some((at, requester.next(ms(at), TIMEOUT, |_| true)?.0))).collect()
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
