//! Makes sure that the links between the servers work now, before `baton status` says that all is well.
//!
//! A cut may leave its connections open, and a server then misses a mate only after some heartbeats:
//! within a second, or three on a busy machine. So if all seems well, the servers are asked again until
//! each has heard from all its mates since its first answer.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use baton_client::{Client, GroupReport, Report};
use baton_protocol::*;

/// A little more than the time between two heartbeats.
const PAUSE: Duration = Duration::from_millis(250);

pub(super) struct RollCall {
    /// When the servers were last asked.
    pub asked: Instant,
    pub reports: Vec<(ServerId, Option<Report>)>,
    /// Whether the time ran out while no server missed a mate, and some had yet to hear from one.
    pub is_unconfirmed: bool,
}

impl RollCall {
    pub fn take(client: &Client, timeout: Duration) -> Result<Self> {
        let mut first_answered = None;
        loop {
            let (asked, mut reports) = (Instant::now(), client.survey(timeout)?);
            reports.extend(client.ask_leavers(&reports, timeout).wait()?);
            let waited =
                asked.saturating_duration_since(*first_answered.get_or_insert_with(Instant::now));
            let is_unconfirmed = only_seems_whole(client.world(), &reports, waited);
            if !is_unconfirmed || waited >= timeout {
                return Ok(Self { asked, reports, is_unconfirmed });
            }
            thread::sleep(PAUSE);
        }
    }
}

/// Whether no replica has any trouble, but some have not heard all their mates in the time `waited`.
fn only_seems_whole(
    world: &World,
    reports: &[(ServerId, Option<Report>)],
    waited: Duration,
) -> bool {
    let groups = GroupReport::all(world, reports);
    let mut replicas = groups.iter().flat_map(|group| group.replicas.values());
    let is_recent = |ms: u32| u128::from(ms) < waited.as_millis();
    groups.iter().all(|group| group.unfit(world).next().is_none())
        && !replicas.all(|replica| replica.heard_all_within_ms.is_some_and(is_recent))
}
