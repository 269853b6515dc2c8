//! Memory for the bodies of batches and tables while they come.
//!
//! A body takes its share as its bytes come, so one that is only announced holds nothing. One that
//! comes slowly keeps its share until others need it, and is then refused.

use std::{pin::pin, time::Duration};

use axum::body::{Body, Bytes};
use futures_util::{Stream, TryStreamExt};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep},
};

use crate::{
    batch::{CALLER_GRACE, COMMAND_BYTES_MAX, TURN_TIME},
    error::{Code, Error, Result},
    work::Permits,
};

const BYTES_MAX: usize = 96 << 20;
/// A body that takes longer to come is refused, so that a sender that has died keeps no memory.
const BODY_TIME: Duration = Duration::from_secs(120);

pub struct Intake {
    bytes: Permits,
    /// Its holder needs no more shares. Without it, bodies that had half come could wait for each other.
    right_of_way: Permits,
}

/// A body, and the memory that it holds.
#[derive(Default)]
pub struct Arrival {
    pub body: Vec<u8>,
    share: Option<OwnedSemaphorePermit>,
    right_of_way: Option<OwnedSemaphorePermit>,
}

impl Intake {
    pub fn new() -> Self {
        let unit = "bytes of batches that are being sent";
        Self {
            bytes: Permits::new(BYTES_MAX, unit).of_bytes(2),
            right_of_way: Permits::new(1, unit),
        }
    }

    pub async fn receive_body(&self, body: Body, limit: usize) -> Result<Arrival> {
        let parts = Limited::new(body, limit).into_data_stream().map_err(|cause| {
            if cause.is::<LengthLimitError>() {
                Code::TooLarge.because(format!("send at most {limit} bytes"))
            } else {
                Error::invalid(cause)
            }
        });
        self.receive(parts).await
    }

    async fn receive(&self, parts: impl Stream<Item = Result<Bytes>>) -> Result<Arrival> {
        let (mut parts, mut arrival) = (pin!(parts), Arrival::default());
        // Time spent waiting for memory is not the caller's fault.
        let mut waited_for_caller = Duration::ZERO;
        loop {
            let (began, holds_some) = (Instant::now(), arrival.holds_some());
            let grace = CALLER_GRACE.saturating_sub(waited_for_caller);
            let part = tokio::select! {
                biased;
                () = self.bytes.needed_after(grace), if holds_some => {
                    let problem = "this batch comes slowly, and others are waiting for its memory";
                    return Err(Code::Exhausted.because(format!("{problem}: send smaller ones")));
                }
                () = sleep(BODY_TIME.saturating_sub(waited_for_caller)) => {
                    return Err(Error::invalid(format!("send the body within {BODY_TIME:?}")));
                }
                part = parts.try_next() => part?,
            };
            waited_for_caller += began.elapsed();
            let Some(part) = part else { return Ok(arrival) };
            self.make_room(&mut arrival, part.len()).await?;
            arrival.body.extend_from_slice(&part);
        }
    }

    /// Every request in hand may have as much as one command takes, so a small body never waits.
    async fn make_room(&self, arrival: &mut Arrival, more: usize) -> Result<()> {
        if arrival.body.len() + more <= COMMAND_BYTES_MAX || arrival.right_of_way.is_some() {
            return Ok(());
        }
        tokio::select! {
            biased;
            taken = self.bytes.take(more, TURN_TIME) => match &mut arrival.share {
                Some(share) => share.merge(taken?),
                None => arrival.share = Some(taken?),
            },
            taken = self.right_of_way.take(1, TURN_TIME) => arrival.right_of_way = Some(taken?),
        }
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
