//! Whether to begin a request that has passed the guard. One that is refused here has no effect.

use std::time::Duration;

use axum::{
    extract::{Request, State},
    http::HeaderMap,
    middleware::Next,
    response::Response,
};
use baton_client::Time;
use baton_protocol::{Schedule, Tick};
use tokio::{sync::OwnedSemaphorePermit, time::sleep};

use crate::{
    Gateway, Role,
    calls::{CALLER_HEADER, LAST_TICK_HEADER, SINCE_HEADER, first_tick_in},
    error::{Code, Error, Result},
    gateway::Shared,
    guard::refusal,
    routes::Access,
};

/// A caller may name the world that it means. A branch's gateway has the same tokens as its parent's.
pub const WORLD_HEADER: &str = "baton-world";
/// A caller that names itself is told the tick that is due.
const TICK_HEADER: &str = "baton-tick";
/// It is also offered a last tick that is this far off. A call through another gateway may have to wait
/// as long, and a call expires if its caller cannot prolong it for as long.
const LEASE: Duration = Duration::from_secs(15);
/// How soon a call that waits for its first tick notices that it has come.
pub const GLANCE: Duration = Duration::from_millis(20);

pub async fn admit(State(gateway): Shared, request: Request, next: Next) -> Response {
    let Some(role) = request.extensions().get().copied() else { return next.run(request).await };
    let admitted = match check(&gateway, role, &request) {
        Ok(in_hand) => await_first_tick(&gateway, request.headers()).await.map(|()| in_hand),
        Err(error) => Err(error),
    };
    match admitted {
        Ok(_in_hand) if request.headers().contains_key(CALLER_HEADER) => {
            // The moment at which a write is answered would tempt its caller to date the next one by it.
            let only_reads = request.extensions().get() == Some(&Access::Needs(Role::View));
            with_ticks(&gateway, next.run(request).await, only_reads)
        }
        Ok(_in_hand) => next.run(request).await,
        Err(error) => refusal(&request, error),
    }
}

/// Returns once that tick is the next, or the clock stands still, for which writes are refused anyway.
async fn await_first_tick(gateway: &Gateway, headers: &HeaderMap) -> Result<()> {
    let Some(first) = first_tick_in(headers)? else { return Ok(()) };
    loop {
        let mut time = gateway.client()?.time();
        if !time.is_confirmed() {
            time = gateway.confirmed_time(&Vec::from_iter(gateway.world().region_ids())).await?;
        }
        if first <= time.tick.next() || time.check_running().is_err() {
            return Ok(());
        }
        gateway.stopping.run_until_cancelled(sleep(GLANCE)).await.ok_or_else(Error::stopping)?;
    }
}

fn with_ticks(gateway: &Gateway, mut response: Response, gives_moment: bool) -> Response {
    let Ok(client) = gateway.client() else { return response };
    if gives_moment {
        let moment = gateway.calls.moments.now(client).parse().expect("a moment is ASCII");
        response.headers_mut().insert(SINCE_HEADER, moment);
    }
    if let Some(time) = Some(client.time()).filter(Time::is_confirmed) {
        let last = lease_ends(&client.schedule(), time.unix_us, gateway.world().tick_hz());
        response.headers_mut().insert(TICK_HEADER, time.tick.0.into());
        response.headers_mut().insert(LAST_TICK_HEADER, last.0.into());
    }
    response
}

/// It follows the changes of speed that are planned, and no pause takes any of it away.
fn lease_ends(schedule: &Schedule, now_us: i64, tick_hz: u32) -> Tick {
    let end_us = now_us + LEASE.as_micros() as i64;
    let planned = schedule.tick_at(end_us).next();
    if [now_us, end_us].iter().all(|at_us| schedule.phase_at(*at_us).is_running()) {
        return planned;
    }
    let next = schedule.tick_at(now_us).next();
    let ticks = LEASE.as_secs_f64() * schedule.speed_at(next).as_f64() * f64::from(tick_hz);
    planned.max(next.plus(ticks.ceil() as u32))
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
    if role.require(Role::Command).is_ok() {
        gateway.calls.prolong(request.headers())?;
        gateway.calls.hear(request.headers())?;
    }
    gateway.requests[role as usize].take_now()
}

#[cfg(test)]
mod tests {
    use std::iter;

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
