//! What a handler takes from its request: the call that it begins, and the body.

use std::sync::Arc;

use axum::{
    extract::{FromRequest, FromRequestParts, Request},
    http::{header::CONTENT_TYPE, request::Parts},
};
use serde::de::DeserializeOwned;

use crate::{
    Gateway,
    api::json::from_json,
    calls::OpenCall,
    error::{Code, Error, Result},
    intake::Arrival,
    limits::COMMAND_BYTES_MAX,
    roster::Bearer,
};

impl FromRequestParts<Arc<Gateway>> for OpenCall {
    type Rejection = Error;

    async fn from_request_parts(head: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self> {
        gateway.begin_call(Bearer::of(&head.extensions)?, &head.headers)
    }
}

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
    let is = |json: &str| content_type.is_some_and(|it| it.as_bytes().starts_with(json.as_bytes()));
    if !is("application/json") && !is("application/geo+json") {
        return Err(Code::NotJson.because("send the header Content-Type: application/json"));
    }
    gateway.intake.receive_body(request, limit, |_| 0).await
}
