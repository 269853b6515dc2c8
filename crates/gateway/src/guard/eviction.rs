//! Ends a person's requests and streams when their token ends. Others on the same connection, as
//! behind a proxy, go on.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
};

use axum::{
    body::{Body, Bytes, HttpBody},
    response::Response,
};
use hyper::body::{Frame, SizeHint};
use tokio_util::sync::WaitForCancellationFutureOwned;

use crate::{
    error::{Code, Result},
    roster::Member,
};

const ENDED: &str = "the token has expired, or has been revoked or changed";

/// Dropping a request that writes gives its call up.
pub async fn while_admitted(
    member: &Member,
    may_write: bool,
    answer: impl Future<Output = Response>,
) -> Result<Response> {
    let _in_hand = member.requests.take_now()?;
    let ended = || if may_write { Code::Unknown } else { Code::Unavailable }.because(ENDED);
    let response = member.out.run_until_cancelled(answer).await.ok_or_else(ended)?;
    let out = Box::pin(member.out.clone().cancelled_owned());
    Ok(response.map(|body| Body::new(UntilOut { body, out })))
}

struct UntilOut {
    body: Body,
    out: Pin<Box<WaitForCancellationFutureOwned>>,
}

impl HttpBody for UntilOut {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.out.as_mut().poll(context).is_ready() {
            return Poll::Ready(Some(Err(axum::Error::new(io::Error::other(ENDED)))));
        }
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
