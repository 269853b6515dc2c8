//! What a handler is given: the gateway, and the request's body.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Bytes, HttpBody, to_bytes},
    extract::{FromRequest, Request, State},
    http::header::CONTENT_TYPE,
};
use serde::{Deserialize, de::DeserializeOwned};
use tokio::time::timeout;

use crate::{
    Gateway,
    batch::COMMAND_BYTES_MAX,
    error::{Code, Error, Result},
};

/// A body that takes longer to come is refused, so that a sender that has died keeps no memory.
const BODY_TIME: Duration = Duration::from_secs(120);

pub type Shared = State<Arc<Gateway>>;

/// A JSON body no longer than one command.
pub struct Payload<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Payload<T> {
    type Rejection = Error;

    async fn from_request(request: Request, _: &S) -> Result<Self> {
        from_json(&json_body(request, COMMAND_BYTES_MAX).await?).map(Self)
    }
}

/// The most that the body can take, if it is within `limit`.
pub fn length_of(request: &Request, limit: usize) -> usize {
    request.body().size_hint().upper().map_or(limit, |bytes| limit.min(bytes as usize))
}

pub async fn json_body(request: Request, limit: usize) -> Result<Bytes> {
    // Requiring this type also stops cross-site requests. A browser sends it to another site
    // only after a CORS preflight, which the gateway never grants.
    let content_type = request.headers().get(CONTENT_TYPE);
    if !content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/json")) {
        return Err(Code::NotJson.because("send the header Content-Type: application/json"));
    }
    let body = timeout(BODY_TIME, to_bytes(request.into_body(), limit)).await;
    let body = body.map_err(|_| Error::invalid(format!("send the body within {BODY_TIME:?}")))?;
    body.map_err(|problem| match problem.into_inner() {
        cause if cause.is::<http_body_util::LengthLimitError>() => {
            Code::TooLarge.because(format!("send at most {limit} bytes"))
        }
        cause => Error::invalid(cause),
    })
}

pub fn from_json<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    let mut json = serde_json::Deserializer::from_slice(bytes);
    let value = serde_path_to_error::deserialize(&mut json).map_err(Error::invalid)?;
    json.end().map_err(Error::invalid)?;
    Ok(value)
}
