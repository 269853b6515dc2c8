//! Whom a client blames when a server does not answer a survey: that server, or itself.

use std::time::Duration;

use baton_client::*;
use baton_protocol::*;

use crate::fake::*;

const SECOND: Duration = Duration::from_secs(1);
const ALL: [ServerId; 4] = [ServerId(0), ServerId(1), ServerId(2), ServerId(3)];

/// It has heard every server.
fn bench() -> Bench {
    let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
    assert_eq!(bench.survey(SECOND, &[]), (vec![], vec![]));
    bench
}

impl Bench {
    /// Returns the silent servers, and those that are excused. Some send other frames just before it ends.
    fn survey(
        &mut self,
        timeout: Duration,
        sending: &[ServerId],
    ) -> (Vec<ServerId>, Vec<ServerId>) {
        let ticket = self.ask(|s, now| s.status(now, &ALL, timeout)).unwrap();
        if !sending.is_empty() {
            self.run_ms(900);
            sending.iter().for_each(|it| self.inject(*it, &Response::Drafts(Vec::new())));
        }
        let News::Status(_, reports) = self.wait_for(ticket) else { panic!("no status") };
        let reports = reports.clone();
        let silent = reports.iter().filter(|(_, it)| it.is_none()).map(|(it, _)| *it).collect();
        (silent, self.ask(|s, now| s.behind_with(now, &reports)))
    }
}

#[test]
fn servers_whose_frames_are_still_coming_are_not_silent_and_their_late_answers_are_no_news() {
    let (mut bench, slow) = (bench(), &ALL[..2]);
    bench.set(ALL[2], Conduct::Silent);
    bench.run_ms(11_000);
    slow.iter().for_each(|it| bench.set(*it, Conduct::Slow(1_500)));
    assert_eq!(bench.survey(SECOND, slow), (ALL[..3].into(), slow.into()));

    // The first survey's answers come in the middle of this one.
    assert_eq!(bench.survey(SECOND, &[]).0, ALL[..3]);
    assert_eq!(bench.survey(5 * SECOND, &[]).0, [ALL[2]]);

    // A link that is lost while we are behind may be our own fault, but not for long.
    bench.set(ALL[0], Conduct::Down);
    for (wait_ms, excused) in [(0, slow), (11_000, &[])] {
        bench.run_ms(wait_ms);
        assert_eq!(bench.survey(SECOND, &[]).1, excused);
    }
}

#[test]
fn a_liar_that_sends_frames_and_no_answer_excuses_neither_itself_nor_a_dead_mate() {
    let mut bench = bench();
    bench.set(ALL[3], Conduct::Silent);
    bench.set(ALL[0], Conduct::Down);
    for _ in 0..20 {
        assert_eq!(bench.survey(SECOND, &ALL[3..]), (vec![ALL[0], ALL[3]], vec![]));
    }
}

#[test]
fn a_starved_client_blames_no_server_whose_link_it_loses_until_it_has_recovered() {
    let mut bench = bench();
    bench.set(ALL[0], Conduct::Down);
    bench.run_ms(12_000);
    bench.survey(SECOND, &[]);
    bench.reads_late_ms = Some(600);
    bench.run_ms(2_000);
    bench.set(ALL[1], Conduct::Down);
    for _ in 0..10 {
        bench.run_ms(3_000);
        let (silent, excused) = bench.survey(2 * SECOND, &[]);
        assert_eq!((&silent[..], &excused[..]), (&ALL[..2], &ALL[1..2]));
    }
    bench.reads_late_ms = Some(0);
    bench.run_ms(10_100);
    assert_eq!(bench.survey(SECOND, &[]), (ALL[..2].into(), vec![]));
}
