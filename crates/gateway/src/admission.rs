//! Whether to begin a request that has passed the guard. One that is refused here has no effect.

use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use baton_client::Time;
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    Gateway, Role,
    calls::CALLER_HEADER,
    error::{Code, Error, Result},
    gateway::Shared,
    guard::refusal,
    routes::Access,
};

/// A caller may name the world that it means. A branch's gateway has the same tokens as its parent's.
pub const WORLD_HEADER: &str = "baton-world";
/// A caller that names itself is told the tick that is due, from which to count its next last tick.
const TICK_HEADER: &str = "baton-tick";

pub async fn admit(State(gateway): Shared, request: Request, next: Next) -> Response {
    let Some(role) = request.extensions().get().copied() else { return next.run(request).await };
    match check(&gateway, role, &request) {
        Ok(_in_hand) if request.headers().contains_key(CALLER_HEADER) => {
            with_tick(&gateway, next.run(request).await)
        }
        Ok(_in_hand) => next.run(request).await,
        Err(error) => refusal(&request, error),
    }
}

fn with_tick(gateway: &Gateway, mut response: Response) -> Response {
    if let Some(time) = gateway.client().ok().map(|it| it.time()).filter(Time::is_confirmed) {
        response.headers_mut().insert(TICK_HEADER, time.tick.0.into());
    }
    response
}

fn check(gateway: &Gateway, role: Role, request: &Request) -> Result<OwnedSemaphorePermit> {
    // Our port is free by now, so whoever has taken it may have been sent a pass for this run.
    if gateway.stopping.is_cancelled() {
        return Err(Error::stopping());
    }
    let world = gateway.world().id();
    if request.headers().get(WORLD_HEADER).is_some_and(|meant| *meant != world.to_string()) {
        return Err(Code::Impossible.because(format!("the gateway now serves world {world}")));
    }
    if let Some(Access::Needs(Role::Command | Role::Control)) = request.extensions().get() {
        gateway.client()?;
    }
    gateway.requests[role as usize].take_now()
}

#[cfg(test)]
mod tests {
    use std::{iter, time::Duration};

    use super::*;
    use crate::commands::tests::client;

    fn refused(gateway: &Gateway, role: Role) -> Option<Code> {
        check(gateway, role, &Request::default()).err().map(|error| error.code)
    }

    #[test]
    fn requests_in_hand_are_bounded_and_viewers_cannot_shut_out_commanders() {
        let gateway = Gateway::new(client(), Duration::from_secs(1));
        let begin = || check(&gateway, Role::View, &Request::default()).ok();
        let mut in_hand = Vec::from_iter(iter::from_fn(begin).take(100_000));
        assert_eq!(refused(&gateway, Role::View), Some(Code::Exhausted));
        assert_eq!(refused(&gateway, Role::Command), None);
        in_hand.pop();
        assert_eq!(refused(&gateway, Role::View), None);
    }

    #[test]
    fn a_gateway_that_is_stopping_begins_no_request() {
        let gateway = Gateway::new(client(), Duration::from_secs(1));
        gateway.stop();
        assert_eq!(refused(&gateway, Role::Control), Some(Code::Unavailable));
    }
}
