//! A table takes its share of the [intake](crate::intake) while it comes, as over HTTP.

use std::sync::Arc;

use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use tonic::Status;

use super::Reply;
use crate::{
    Gateway,
    api::{
        self,
        reports::{BYTES_MAX, Table},
    },
    intake::Arrival,
    roster::Bearer,
};

/// What gRPC puts before a message.
const PREFIX_BYTES: usize = 5;

pub async fn receive(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
    next: Next,
) -> Response {
    let (mut head, body) = request.into_parts();
    let coming = Request::from_parts(head.clone(), body);
    match gateway.intake.receive_body(coming, PREFIX_BYTES + BYTES_MAX, announced).await {
        Ok(mut arrival) => {
            let body = std::mem::take(&mut arrival.body);
            head.extensions.insert(Arc::new(arrival));
            next.run(Request::from_parts(head, body.into())).await
        }
        Err(error) => Status::from(error).into_http(),
    }
}

fn announced(body: &[u8]) -> usize {
    let length = |[_, length @ ..]: &[u8; PREFIX_BYTES]| u32::from_be_bytes(*length) as usize;
    body.first_chunk().map_or(0, length)
}

pub async fn report(
    gateway: Arc<Gateway>,
    request: tonic::Request<impl Table>,
) -> Reply<api::Tally> {
    let (headers, mut extensions, table) = request.into_parts();
    let call = gateway.begin_call(Bearer::of(&extensions)?, headers.as_ref())?;
    Ok(gateway.report(call.clone(), table, extensions.remove::<Arc<Arrival>>()).await?.into())
}
