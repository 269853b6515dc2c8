//! A call of `SendMany`: batches come in, and their answers go out in order.
//!
//! A call holds a place among the calls, and memory for each batch until its answers are read. A caller
//! that sends or reads nothing may keep them for as long as nobody else needs them, and no longer.

use std::{pin::pin, sync::Arc};

use futures_util::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, try_unfold},
};
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, oneshot},
    task::JoinSet,
};
use tonic::Status;

use super::Replies;
use crate::{
    Gateway, api,
    calls::{Call, OpenCall},
    commands::Sent,
    error::{Code, Error, Result},
    limits::{CALLER_GRACE, TURN_TIME},
};

/// A call's batches that may be unanswered at once. Beyond that its sender is held back.
const BATCHES_IN_FLIGHT: usize = 16;

/// Asks for the call's next message, or for `None` at its end.
type Ask = oneshot::Sender<Option<Result<api::Answers, Status>>>;

pub async fn begin(
    gateway: Arc<Gateway>,
    call: OpenCall,
    batches: impl Stream<Item = Result<api::Commands, Status>> + Send + 'static,
) -> Result<Replies<api::Answers>> {
    let place = gateway.batch_streams.take(1, TURN_TIME).await?;
    let (asks, asked) = mpsc::channel(1);
    let sent = send_each(gateway.clone(), call.clone(), batches);
    // A response that is not read is not polled either, so only a task of its own can let go.
    tokio::spawn(answer(gateway, sent, asked, place));
    let replies = try_unfold((asks, call), async |(asks, call)| {
        let (ask, reply) = oneshot::channel();
        _ = asks.send(ask).await;
        let answers = reply.await.map_err(|_| unread().in_mid_stream())?.transpose()?;
        Ok(answers.map(|answers| (answers, (asks, call))))
    });
    Ok(replies.boxed())
}

/// An error ends the stream, so no later batch is read.
fn send_each(
    gateway: Arc<Gateway>,
    call: Arc<Call>,
    batches: impl Stream<Item = Result<api::Commands, Status>> + Send + 'static,
) -> impl Stream<Item = Result<Sent, Status>> {
    let batches = batches.take_until(gateway.stopping.clone().cancelled_owned()).boxed();
    try_unfold((batches, gateway, call), move |(mut batches, gateway, call)| async move {
        let batch = tokio::select! {
            biased;
            batch = batches.try_next() => batch?,
            () = gateway.batch_streams.needed_after(CALLER_GRACE) => {
                let problem = "no batch has come, and other calls are waiting: call again";
                return Err(Code::Exhausted.because(problem).in_mid_stream());
            }
        };
        let Some(batch) = batch else { return Ok(None) };
        let sent =
            send(gateway.clone(), call.clone(), batch).await.map_err(Error::in_mid_stream)?;
        Ok(Some((sent, (batches, gateway, call))))
    })
}

/// It waits its turn in a task, since one who is given a turn and is not polled holds up all behind it.
async fn send(gateway: Arc<Gateway>, call: Arc<Call>, batch: api::Commands) -> Result<Sent> {
    // Dropping the set ends the task.
    let mut task = JoinSet::new();
    task.spawn(async move {
        let batch = gateway.clone().read_grpc_batch(call.bearer.clone(), batch).await?;
        gateway.send_many(call, batch).await
    });
    task.join_all().await.remove(0)
}

/// Gives one message for each ask. An error stays in order, so each batch before it is answered first.
async fn answer(
    gateway: Arc<Gateway>,
    sent: impl Stream<Item = Result<Sent, Status>>,
    mut asked: mpsc::Receiver<Ask>,
    _place: OwnedSemaphorePermit,
) {
    let answers = sent.map(async |sent: Result<Sent, Status>| Ok(sent?.answers_and_memory().await));
    let cut_short = stream::once(async { gateway.stopping.is_cancelled() })
        .filter_map(async |stopped| stopped.then(|| Err(Error::stopping().in_mid_stream())));
    let mut answers = pin!(answers.buffered(BATCHES_IN_FLIGHT).chain(cut_short));
    loop {
        let ask = tokio::select! {
            biased;
            ask = asked.recv() => ask,
            () = gateway.batch_bytes.needed_after(CALLER_GRACE) => None,
            () = gateway.batch_streams.needed_after(CALLER_GRACE) => None,
        };
        let Some(mut ask) = ask else { return };
        let next = tokio::select! {
            biased;
            () = ask.closed() => return,
            next = answers.next() => next,
        };
        _ = ask.send(next.map(|next| next.map(|(answers, _memory)| answers)));
    }
}

fn unread() -> Error {
    let problem = "the answers were not read, and others were waiting for their memory";
    Code::Unknown.because(format!("{problem}. Batches that have no answer may have taken effect"))
}

#[cfg(test)]
mod tests;
