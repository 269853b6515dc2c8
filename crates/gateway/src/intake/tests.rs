use futures_util::{StreamExt, future::join_all, stream};
use tokio::time::timeout;

use super::*;

const MIB: usize = 1 << 20;
static PART: [u8; MIB] = [b' '; MIB];

/// A body that lets the others go first before each of its parts.
fn mebibytes(count: usize) -> impl Stream<Item = Result<Bytes>> {
    stream::iter(0..count).then(async |_| {
        tokio::task::yield_now().await;
        Ok(Bytes::from_static(&PART))
    })
}

async fn length(intake: &Intake, parts: impl Stream<Item = Result<Bytes>>) -> Result<usize, Code> {
    length_from(&Caller::default(), intake, parts).await
}

async fn length_from(
    caller: &Caller,
    intake: &Intake,
    parts: impl Stream<Item = Result<Bytes>>,
) -> Result<usize, Code> {
    intake
        .receive(caller, parts, |_| 0)
        .await
        .map(|arrival| arrival.body.len())
        .map_err(|error| error.code)
}

#[tokio::test]
async fn bodies_that_outgrow_the_memory_together_all_come_in_turn() {
    let intake = Intake::new();
    let all = join_all((0..8).map(|_| length(&intake, mebibytes(32))));
    assert_eq!(timeout(BODY_TIME, all).await.unwrap(), [Ok(32 * MIB); 8]);
}

#[tokio::test]
async fn a_body_that_trickles_is_refused_only_once_another_needs_its_memory() {
    let intake = Intake::new();
    let trickle = stream::repeat(()).then(async |()| {
        sleep(Duration::from_millis(100)).await;
        Ok(Bytes::from_static(b" "))
    });
    let slow = async {
        let outcome = length(&intake, mebibytes(BYTES_MAX / MIB + 1).chain(trickle)).await;
        (outcome, Instant::now())
    };
    let other = async {
        sleep(CALLER_GRACE + Duration::from_secs(2)).await;
        (Instant::now(), length(&intake, mebibytes(2)).await)
    };
    let ((slow, refused), (came, other)) = tokio::join!(slow, other);
    assert_eq!((slow, other), (Err(Code::Exhausted), Ok(2 * MIB)));
    assert!(came <= refused);
}

#[tokio::test(start_paused = true)]
async fn bodies_that_share_a_link_are_not_refused_for_the_time_that_they_took_to_fill_the_memory() {
    let (intake, link) = (Intake::new(), tokio::sync::Mutex::new(()));
    let body = || {
        stream::iter(0..8 * 16).then(async |_| {
            let _turn = link.lock().await;
            sleep(Duration::from_secs(1) / 160).await;
            Ok(Bytes::from_static(&PART[..MIB / 16]))
        })
    };
    assert_eq!(join_all((0..20).map(|_| length(&intake, body()))).await, [Ok(8 * MIB); 20]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_body_is_not_refused_for_the_sake_of_its_own_callers_others() {
    let (intake, caller) = (Intake::new(), Caller::default());
    let late = stream::once(sleep(3 * CALLER_GRACE)).map(|()| Ok(Bytes::from_static(&PART)));
    let slow = length_from(&caller, &intake, mebibytes(BYTES_MAX / MIB + 1).chain(late));
    let other = async {
        sleep(Duration::from_secs(1)).await;
        length_from(&caller, &intake, mebibytes(2)).await
    };
    assert_eq!(tokio::join!(slow, other), (Ok(BYTES_MAX + 2 * MIB), Ok(2 * MIB)));
}

#[tokio::test(start_paused = true)]
async fn no_more_connections_wait_than_the_memory_has_windows_for() {
    let intake = Intake { memory_left: || 20 * u64::from(SHARED_BYTES), ..Intake::new() };
    for _ in 0..2 {
        // It has all the memory and the right of way, for a second.
        let full = intake.receive(&Caller::default(), mebibytes(BYTES_MAX / MIB + 1), |_| 0).await;
        let frees = async move {
            sleep(Duration::from_secs(1)).await;
            drop(full);
        };
        let callers = Vec::from_iter((0..30).map(|_| Caller::default()));
        let twice = callers.iter().chain(&callers);
        let all = join_all(twice.map(|caller| length_from(caller, &intake, mebibytes(1))));
        let (outcomes, ()) = timeout(BODY_TIME, async { tokio::join!(all, frees) }).await.unwrap();
        let count = |outcome| outcomes.iter().filter(|it| **it == outcome).count();
        assert_eq!((count(Ok(MIB)), count(Err(Code::Exhausted))), (2 * 11, 2 * 19));
    }
}
