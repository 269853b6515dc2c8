//! What a handler is given: the gateway, and the request's body.

use std::sync::Arc;

use axum::{
    body::Bytes,
    extract::{FromRequest, Request, State},
    http::{StatusCode, header::CONTENT_TYPE},
};
use serde::de::DeserializeOwned;

use crate::{
    Gateway,
    commands::REQUEST_BYTES_MAX,
    error::{Code, Error, Result},
};

pub type Shared = State<Arc<Gateway>>;

/// A JSON body.
pub struct Payload<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Payload<T> {
    type Rejection = Error;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        // Requiring this type also stops cross-site requests. A browser sends it to another site
        // only after a CORS preflight, which the gateway never grants.
        let content_type = request.headers().get(CONTENT_TYPE);
        if !content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/json")) {
            return Err(Code::NotJson.because("send the header Content-Type: application/json"));
        }
        let bytes = Bytes::from_request(request, state).await.map_err(|problem| {
            if problem.status() == StatusCode::PAYLOAD_TOO_LARGE {
                return Code::TooLarge.because(format!("send at most {REQUEST_BYTES_MAX} bytes"));
            }
            Error::invalid(problem.body_text())
        })?;
        let mut json = serde_json::Deserializer::from_slice(&bytes);
        let value = serde_path_to_error::deserialize(&mut json).map_err(Error::invalid)?;
        json.end().map_err(Error::invalid)?;
        Ok(Self(value))
    }
}
