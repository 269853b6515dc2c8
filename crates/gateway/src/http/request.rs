//! What a handler is given: the gateway, and the request's body.

use std::sync::Arc;

use axum::{
    extract::{FromRequest, Request, State},
    http::header::CONTENT_TYPE,
};
use serde::{Deserialize, de::DeserializeOwned};

use crate::{
    Gateway,
    batch::COMMAND_BYTES_MAX,
    error::{Code, Error, Result},
    intake::Arrival,
};

pub type Shared = State<Arc<Gateway>>;

/// A JSON body no longer than one command.
pub struct Payload<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Arc<Gateway>> for Payload<T> {
    type Rejection = Error;

    async fn from_request(request: Request, gateway: &Arc<Gateway>) -> Result<Self> {
        from_json(&json_body(gateway, request, COMMAND_BYTES_MAX).await?.body).map(Self)
    }
}

/// A body of at most `limit` bytes that says that it is JSON.
pub async fn json_body(gateway: &Gateway, request: Request, limit: usize) -> Result<Arrival> {
    // Requiring this type also stops cross-site requests. A browser sends it to another site
    // only after a CORS preflight, which the gateway never grants.
    let content_type = request.headers().get(CONTENT_TYPE);
    if !content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/json")) {
        return Err(Code::NotJson.because("send the header Content-Type: application/json"));
    }
    gateway.intake.receive_body(request, limit, |_| 0).await
}

pub fn from_json<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    let mut json = serde_json::Deserializer::from_slice(bytes);
    let value = serde_path_to_error::deserialize(&mut json).map_err(Error::invalid)?;
    json.end().map_err(Error::invalid)?;
    Ok(value)
}
