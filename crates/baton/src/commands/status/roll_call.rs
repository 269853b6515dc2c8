//! Makes sure that the links between the servers work now, before `baton status` says that all is well.
//!
//! A cut may leave its connections open, and a server then misses a mate only after some heartbeats:
//! within a second, or three on a busy machine. So if all seems well, the servers are asked again until
//! each has heard from all its mates since its first answer. They are also asked again before a border is
//! called held, since in a fast world a release is overdue after a moment's delay.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use baton_client::{Client, GroupReport, Report};
use baton_protocol::*;

use super::held_borders::HeldBorders;

/// For so long a border must be overdue in every answer.
const HELD_FOR: Duration = Duration::from_secs(1);
/// A little more than the time between two heartbeats.
const PAUSE: Duration = Duration::from_millis(250);

pub(super) struct RollCall {
    /// When the servers were last asked.
    pub asked: Instant,
    pub reports: Vec<(ServerId, Option<Report>)>,
    /// Whether the time ran out while no server missed a mate, and some had yet to hear from one.
    pub is_unconfirmed: bool,
    pub held: HeldBorders,
}

impl RollCall {
    pub fn take(client: &Client, timeout: Duration) -> Result<Self> {
        let (mut first_answered, mut overdue) = (None, None);
        loop {
            let (asked, mut reports) = (Instant::now(), client.survey(timeout)?);
            reports.extend(client.ask_leavers(&reports, timeout).wait()?);
            let waited =
                asked.saturating_duration_since(*first_answered.get_or_insert_with(Instant::now));
            let groups = GroupReport::all(client.world(), &reports);
            let is_unconfirmed = only_seems_whole(client.world(), &groups, waited);
            let held = HeldBorders::new(client.world(), &groups).among(overdue.take());
            let is_sure = !is_unconfirmed && (held.is_empty() || waited >= HELD_FOR);
            if is_sure || waited >= timeout {
                return Ok(Self { asked, reports, is_unconfirmed, held });
            }
            overdue = Some(held);
            thread::sleep(PAUSE);
        }
    }
}

/// Whether no replica has any trouble, but some have not heard all their mates in the time `waited`.
fn only_seems_whole(world: &World, groups: &[GroupReport], waited: Duration) -> bool {
    let mut replicas = groups.iter().flat_map(|group| group.replicas.values());
    let is_recent = |ms: u32| u128::from(ms) < waited.as_millis();
    groups.iter().all(|group| group.unfit(world).next().is_none())
        && !replicas.all(|replica| replica.heard_all_within_ms.is_some_and(is_recent))
}
