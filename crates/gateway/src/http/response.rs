//! Writing an answer that is too long to be held whole.

use axum::{
    body::{Body, HttpBody, to_bytes},
    extract::State,
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures_util::{Stream, StreamExt, stream};

use crate::{answers::PART_BYTES, error::Result, gateway::Shared};

/// A response that is sent in parts. An error cuts the connection, so that part of an answer is
/// never taken for all of it.
pub fn streamed(
    content_type: &'static str,
    parts: impl Stream<Item = Result<String>> + Send + 'static,
) -> Response {
    // Or nginx would hold a stream back until it had a buffer full.
    let unbuffered = [("x-accel-buffering", "no")];
    ([(CONTENT_TYPE, content_type)], unbuffered, Body::from_stream(parts)).into_response()
}

/// Keeps a long answer that was made whole from waiting for its reader without bound. It may refuse the
/// request, so it is only for reads.
pub async fn bounded(State(gateway): Shared, response: Response) -> Result<Response> {
    if response.size_hint().exact().is_none_or(|bytes| bytes <= PART_BYTES as u64) {
        return Ok(response);
    }
    let (mut head, body) = response.into_parts();
    let whole = to_bytes(body, usize::MAX).await.expect("it is in memory");
    head.headers.insert(CONTENT_LENGTH, whole.len().into());
    Ok(Response::from_parts(head, Body::from_stream(gateway.answers.deal_out(whole)?)))
}

pub fn to_json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("our own messages are JSON")
}

/// Part of a JSON array.
pub fn joined(items: impl Iterator<Item = impl serde::Serialize>) -> String {
    Vec::from_iter(items.map(|item| to_json(&item))).join(",")
}

/// A JSON object that ends in a long array. Each part of the array comes with all that is before the first.
pub fn listed(
    parts: impl Stream<Item = Result<(String, String)>>,
) -> impl Stream<Item = Result<String>> {
    let parts = parts.enumerate().map(|(n, part)| {
        part.map(|(head, items)| if n == 0 { head + &items } else { format!(",{items}") })
    });
    parts.chain(stream::iter([Ok("]}".to_owned())]))
}
