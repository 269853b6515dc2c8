//! Worlds whose servers have the default settings: two votes, the history budget, and no second store.
//!
//! A power cut then puts a disk in doubt. Beside another fault that can halt a group, so the operators do
//! what `docs/operating.md` says. With no other fault the world must recover by itself.

use std::time::Duration;

use baton_protocol::{Moment, Standing};

use crate::{
    Failure,
    network::Network,
    server::{Memory, Role, Server},
};

/// Added to any other kind of seed.
pub const DEFAULT_SEEDS: u64 = 10_u64.pow(19);
/// How long after the healing the operators act.
pub(crate) const OPERATORS_WAIT: Duration = Duration::from_secs(3);

pub(crate) fn vouch_for_whole_disks(
    now: Moment,
    servers: &mut [Server],
    network: &mut Network,
) -> Result<(), Failure> {
    let stands = |it: &Server, standing| {
        it.honest_node().map(|node| node.status()).is_some_and(|status| {
            let mut standings = status.replicas.iter().map(|it| it.standing).chain(status.council);
            standings.any(|it| it == standing)
        })
    };
    let is_sound = |it: &Server| {
        let is_old = it.repute.has_unlogged_votes && stands(it, Standing::Rejoining);
        matches!(it.role, Role::Honest)
            && it.repute.memory == Memory::Intact
            && it.resumes != Moment::NEVER
            && !is_old
    };
    if servers.iter().all(is_sound) {
        return Ok(());
    }
    let mut whole = servers.iter_mut().filter(|it| is_sound(it) && stands(it, Standing::Doubtful));
    whole.try_for_each(|it| it.vouch_for_disk(now, network))
}
