//! The messages of `SendMany` take their share of the [intake](crate::intake) while they come, as over
//! HTTP. So they are read here, since tonic would hold each whole before it gave it to us.

use std::{
    mem,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    body::{Body, BodyDataStream, Bytes},
    extract::Request,
};
use futures_util::{Stream, TryStreamExt, stream::try_unfold};
use tokio::time::Instant;

use crate::{
    Gateway,
    batch::{BATCH_BYTES_MAX, CALLER_GRACE},
    error::{Code, Error, Result},
    intake::Arrival,
};

/// What gRPC puts before a message: whether it is compressed, and its length.
pub const PREFIX_BYTES: usize = 5;

type Diverted = Arc<Mutex<Body>>;

/// Takes a request's body past tonic.
pub async fn divert(mut request: Request) -> Request {
    let body = mem::take(request.body_mut());
    request.extensions_mut().insert(Diverted::new(body.into()));
    request
}

pub fn diverted<T>(request: &tonic::Request<T>) -> Body {
    let body: &Diverted = request.extensions().get().expect("its route diverts it");
    mem::take(&mut body.lock().expect("nothing else has held it"))
}

pub struct Messages {
    gateway: Arc<Gateway>,
    body: BodyDataStream,
    unread: Bytes,
    /// For how long the caller has kept us waiting for this message.
    waited: Duration,
}

impl Messages {
    pub fn new(gateway: Arc<Gateway>, body: Body) -> Self {
        let (body, unread) = (body.into_data_stream(), Bytes::new());
        Self { gateway, body, unread, waited: Duration::ZERO }
    }

    pub async fn next(&mut self) -> Result<Option<Arrival>> {
        self.waited = Duration::ZERO;
        if !self.has_more().await? {
            return Ok(None);
        }
        let intake = &self.gateway.clone().intake;
        let [0, a, b, c, d] = intake.receive(self.parts(PREFIX_BYTES)).await?.body[..] else {
            return Err(Error::invalid("send batches that are not compressed"));
        };
        let length = u32::from_be_bytes([a, b, c, d]) as usize;
        if length > BATCH_BYTES_MAX {
            return Err(Code::TooLarge.because(format!("send at most {BATCH_BYTES_MAX} bytes")));
        }
        intake.receive(self.parts(length)).await.map(Some)
    }

    fn parts(&mut self, length: usize) -> impl Stream<Item = Result<Bytes>> {
        try_unfold((self, length), |(this, left)| async move {
            if left == 0 {
                return Ok(None);
            }
            if !this.has_more().await? {
                return Err(Error::invalid("the call has ended in the middle of a batch"));
            }
            let taken = left.min(this.unread.len());
            Ok(Some((this.unread.split_to(taken), (this, left - taken))))
        })
    }

    async fn has_more(&mut self) -> Result<bool> {
        while self.unread.is_empty() {
            let (began, grace) = (Instant::now(), CALLER_GRACE.saturating_sub(self.waited));
            let part = tokio::select! {
                biased;
                part = self.body.try_next() => part.map_err(Error::invalid)?,
                () = self.gateway.batch_streams.needed_after(grace) => {
                    let problem = "no batch has come, and other calls are waiting: call again";
                    return Err(Code::Exhausted.because(problem));
                }
            };
            self.waited += began.elapsed();
            let Some(part) = part else { return Ok(false) };
            self.unread = part;
        }
        Ok(true)
    }
}
