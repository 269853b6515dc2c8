//! Memory for the bodies of batches and tables while they come.
//!
//! A body takes its share as its bytes come, so one that is only announced holds nothing. One that
//! comes slowly keeps its share until it has held up other callers for a while, and is then refused.

use std::{pin::pin, sync::Mutex, time::Duration};

use axum::{body::Bytes, extract::Request};
use futures_util::{Stream, TryStreamExt};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use tokio::{
    sync::{OwnedSemaphorePermit, watch},
    time::{Instant, sleep},
};

use crate::{
    call_window::SHARED_BYTES,
    error::{Code, Error, Result},
    limits::{CALLER_GRACE, COMMAND_BYTES_MAX, TURN_TIME},
    memory,
    work::{GLANCE, Permits},
};

const BYTES_MAX: usize = 80 << 20;
/// A body that takes longer to come is refused, so that a sender that has died keeps no memory.
const BODY_TIME: Duration = Duration::from_secs(120);

pub struct Intake {
    bytes: Permits,
    /// Its holder needs no more shares. Without it, bodies that had half come could wait for each other.
    right_of_way: Permits,
    /// Those that have had to wait for memory. Some may have ceased to.
    line: Mutex<Vec<Caller>>,
    memory_left: fn() -> u64,
}

/// One connection. Its bodies share its link, so to refuse one of them would help none of the others.
#[derive(Clone, Default)]
pub struct Caller {
    /// It has a receiver for each of them that is waiting for memory.
    waiting: watch::Sender<()>,
}

/// A body, and the memory that it holds.
#[derive(Default)]
pub struct Arrival {
    pub body: Vec<u8>,
    share: Option<OwnedSemaphorePermit>,
    right_of_way: Option<OwnedSemaphorePermit>,
}

/// The length that a body's first bytes give it, or 0 if they do not say.
pub type Announced = fn(&[u8]) -> usize;

impl Intake {
    pub fn new() -> Self {
        let unit = "bytes of batches that are being sent";
        Self {
            bytes: Permits::new(BYTES_MAX, unit).of_bytes(2),
            right_of_way: Permits::new(1, unit),
            line: Mutex::default(),
            memory_left: memory::left,
        }
    }

    pub async fn receive_body(
        &self,
        request: Request,
        limit: usize,
        announced: Announced,
    ) -> Result<Arrival> {
        let caller = request.extensions().get().cloned().unwrap_or_default();
        let parts = Limited::new(request.into_body(), limit).into_data_stream().map_err(|cause| {
            if cause.is::<LengthLimitError>() {
                Code::TooLarge.because(format!("send at most {limit} bytes"))
            } else {
                Error::invalid(cause)
            }
        });
        self.receive(&caller, parts, announced).await
    }

    async fn receive(
        &self,
        caller: &Caller,
        parts: impl Stream<Item = Result<Bytes>>,
        announced: Announced,
    ) -> Result<Arrival> {
        let (mut parts, mut arrival) = (pin!(parts), Arrival::default());
        // Time spent waiting for memory is not the caller's fault.
        let mut waited_for_caller = Duration::ZERO;
        // Bodies that share a link all come slowly until the memory is full, and quickly once they
        // take turns. So only the time for which others wait counts.
        let mut grace = CALLER_GRACE;
        let do_others_wait = || self.bytes.waiting() > caller.waiting.receiver_count();
        loop {
            let (began, holds_some) = (Instant::now(), arrival.holds_some());
            let gives_way = async move {
                sleep(grace).await;
                while !do_others_wait() {
                    sleep(GLANCE).await;
                }
            };
            let part = tokio::select! {
                biased;
                () = gives_way, if holds_some => {
                    let problem = "this batch comes slowly, and others are waiting for its memory";
                    return Err(Code::Exhausted.because(format!("{problem}: send smaller ones")));
                }
                () = sleep(BODY_TIME.saturating_sub(waited_for_caller)) => {
                    return Err(Error::invalid(format!("send the body within {BODY_TIME:?}")));
                }
                part = parts.try_next() => part?,
            };
            waited_for_caller += began.elapsed();
            if do_others_wait() {
                grace = grace.saturating_sub(began.elapsed());
            }
            let Some(part) = part else { return Ok(arrival) };
            // Every request in hand may have as much as one command takes, so a small body never waits.
            if announced(&arrival.body).max(arrival.body.len() + part.len()) > COMMAND_BYTES_MAX {
                let _waiting = caller.waiting.subscribe();
                self.make_room(caller, &mut arrival, part.len()).await?;
            }
            arrival.body.extend_from_slice(&part);
        }
    }

    async fn make_room(&self, caller: &Caller, arrival: &mut Arrival, more: usize) -> Result<()> {
        if arrival.right_of_way.is_some() {
            return Ok(());
        }
        tokio::select! {
            biased;
            taken = self.bytes.take(more, TURN_TIME) => match &mut arrival.share {
                Some(share) => share.merge(taken?),
                None => arrival.share = Some(taken?),
            },
            taken = self.right_of_way.take(1, TURN_TIME) => arrival.right_of_way = Some(taken?),
            Err(error) = async { self.join_line(caller) } => return Err(error),
        }
        Ok(())
    }

    /// A connection goes on sending until its window is full, and we keep that while its bodies wait. On
    /// slow links those windows are all still empty, so they must fit in half of the memory that is left.
    fn join_line(&self, caller: &Caller) -> Result<()> {
        let mut line = self.line.lock().expect("counting does not panic");
        line.retain(|it| it.waiting.receiver_count() > 0);
        if line.iter().any(|it| it.waiting.same_channel(&caller.waiting)) {
            return Ok(());
        }
        if line.len() as u64 * u64::from(SHARED_BYTES) > (self.memory_left)() / 2 {
            let problem = format!("{} connections are waiting to send batches", line.len());
            return Err(Code::Exhausted.because(format!("{problem}: try again later")));
        }
        line.push(caller.clone());
        Ok(())
    }
}

impl Arrival {
    fn holds_some(&self) -> bool {
        self.share.is_some() || self.right_of_way.is_some()
    }
}

#[cfg(test)]
mod tests;
