use std::time::Duration;

use baton_protocol::{RegionId, WHOLE_BLOCK_BYTES_MAX};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const NOW: Moment = Moment(1);
const WEST: Stream = Stream::Blocks(RegionId(0));

fn block(stream: Stream, tick: u64) -> [Claim; 1] {
    [Claim::Part { stream, place: Place(tick, 0), next: Place(tick + 1, 0) }]
}

/// No time passes, as for a gateway that reads a backlog.
#[test]
fn streams_that_overtake_each_other_in_4096_regions_cost_nothing() {
    let (mut account, mut random) = (Account::default(), StdRng::seed_from_u64(1));
    for stream in (0..4_096).map(|region| Stream::Blocks(RegionId(region))) {
        let mut open = Vec::new();
        for _ in 0..100 {
            if open.len() < STREAMS_KEPT && (open.is_empty() || random.random_ratio(1, 3)) {
                let from = random.random_range(0..30);
                account.ask(Ask::Stream(stream, Place(from, 0)));
                open.push(from);
            }
            let index = random.random_range(0..open.len());
            let tick = open[index] + random.random_range(0..3);
            account.book(NOW, block(stream, tick), WHOLE_BLOCK_BYTES_MAX);
            account.on_proof(NOW, stream, true);
            open[index] = tick + 1;
        }
    }
    assert_eq!(account.debt, 0);
}

#[test]
fn a_stream_goes_on_however_many_requests_came_before_it() {
    let mut account = Account::default();
    for from in (0..1_000).rev() {
        account.ask(Ask::Stream(WEST, Place(from, 0)));
    }
    (0..2_000).for_each(|tick| account.book(NOW, block(WEST, tick), 1));
    assert_eq!(account.debt, 0);
}

#[test]
fn a_block_is_asked_for_once_and_only_from_where_its_stream_began() {
    let mut account = Account::default();
    account.ask(Ask::Stream(WEST, Place(5, 0)));
    let debts = [4, 5, 5, 7, 6].map(|tick| {
        account.book(NOW, block(WEST, tick), 1);
        account.debt
    });
    assert_eq!(debts, [1, 1, 2, 2, 3]);
}

#[test]
fn a_question_pays_for_one_answer_up_to_its_size() {
    let mut account = Account::default();
    let answer = [Claim::Answer { question: Question::Status, bytes_max: 100 }];
    (0..2).for_each(|_| account.ask(Ask::Answers(Question::Status, 1)));
    let debts = [100, 130, 50].map(|bytes| {
        account.book(NOW, answer, bytes);
        account.debt
    });
    assert_eq!(debts, [0, 30, 80]);
}

#[test]
fn time_pays_off_a_debt_and_saves_up_nothing() {
    let (mut account, later) = (Account::default(), NOW + Duration::from_secs(3_600));
    account.charge(NOW, UNASKED_BYTES_MAX);
    account.charge(later, UNASKED_BYTES_MAX);
    assert!(!account.take_overdraft());
    account.charge(later, 1);
    assert!(account.take_overdraft());
}
