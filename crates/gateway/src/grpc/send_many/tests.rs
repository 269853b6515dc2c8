use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::*;
use crate::{commands::tests::client, limits::COMMANDS_MAX};

const PATIENCE: Duration = Duration::from_secs(60);

/// Sends these batches of commands that are rejected at once, and then nothing.
async fn call(gateway: &Arc<Gateway>, sizes: &[usize]) -> Replies<api::Answers> {
    let batch = |size: &usize| Ok(api::Commands { commands: vec![Default::default(); *size] });
    let batches = stream::iter(Vec::from_iter(sizes.iter().map(batch))).chain(stream::pending());
    begin(gateway.clone(), crate::commands::tests::call(gateway), batches).await.unwrap()
}

async fn next(replies: &mut Replies<api::Answers>) -> Result<usize, tonic::Code> {
    let reply = timeout(PATIENCE, replies.next()).await.expect("it is held up").unwrap();
    reply.map(|it| it.answers.len()).map_err(|status| status.code())
}

#[tokio::test]
async fn answers_that_are_not_read_are_kept_until_another_caller_needs_their_memory() {
    let gateway = Gateway::new(client(), PATIENCE);
    let mut deaf = call(&gateway, &[COMMANDS_MAX; 4]).await;
    assert_eq!(next(&mut deaf).await, Ok(COMMANDS_MAX));
    sleep(CALLER_GRACE + Duration::from_secs(1)).await;
    assert_eq!(next(&mut deaf).await, Ok(COMMANDS_MAX));

    let mut rest = Vec::new();
    while let Ok(memory) = gateway.batch_bytes.take(1 << 20, Duration::ZERO).await {
        rest.push(memory);
    }
    assert_eq!(next(&mut call(&gateway, &[COMMANDS_MAX]).await).await, Ok(COMMANDS_MAX));
    assert_eq!(next(&mut deaf).await, Err(tonic::Code::DeadlineExceeded), "they are unknown");
}

#[tokio::test]
async fn a_call_that_sends_nothing_gives_its_place_to_one_that_is_waiting() {
    let gateway = Gateway::new(client(), PATIENCE);
    let mut idle = call(&gateway, &[1]).await;
    assert_eq!(next(&mut idle).await, Ok(1));
    let _rest = Vec::from_iter(std::iter::from_fn(|| gateway.batch_streams.take_now().ok()));
    let ended = async move { next(&mut idle).await };
    let other = async { next(&mut call(&gateway, &[2]).await).await };
    assert_eq!(tokio::join!(ended, other), (Err(tonic::Code::ResourceExhausted), Ok(2)));
}

#[tokio::test]
async fn a_stream_is_given_up_when_its_caller_hangs_up_and_not_before() {
    let gateway = Gateway::new(client(), PATIENCE);
    let open = crate::commands::tests::call(&gateway);
    let call = Arc::clone(&open);
    let replies = begin(gateway, open, stream::pending()).await.unwrap();
    let refusal =
        || call.start::<()>(|_, _, _| Err(baton_client::Error::Backlog)).unwrap_err().code;
    assert_eq!(refusal(), Code::Exhausted);
    drop(replies);
    assert_eq!(refusal(), Code::Expired);
}
