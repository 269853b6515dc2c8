//! Whether the council has lost a change of the clock that it had confirmed.

use std::{fmt, sync::Arc};

use baton_protocol::{ClockState, ServerId, Verifier, World};
use serde::Serialize;

use crate::{output::listed, view::ServerView};

#[derive(Debug, Serialize)]
pub(super) struct Rollback {
    /// The servers that hold the lost change, and stand still.
    holders: Vec<ServerView>,
    /// They follow the council again once it has decided so many more changes.
    changes_needed: u64,
}

impl Rollback {
    /// `newest` has been checked, and what each server `holds` has not. It takes two true certificates
    /// that contradict each other, so no liar can make one up.
    pub fn find(
        world: &Arc<World>,
        newest: &ClockState,
        holds: &[(ServerId, ClockState)],
    ) -> Option<Self> {
        let (newest, mut verifier) = (newest.certified.as_ref()?, Verifier::new(world.clone()));
        let entries =
            holds.iter().filter_map(|(server, it)| Some((server, it.certified.as_ref()?)));
        let lost =
            Vec::from_iter(entries.filter(|(_, held)| {
                newest.undoes(held, world) && verifier.clock_entry(held).is_ok()
            }));
        let motions = lost.iter().map(|(_, held)| held.entry.motions).max()?;
        Some(Self {
            holders: lost.iter().map(|(server, _)| ServerView::new(world, **server)).collect(),
            changes_needed: (motions - newest.entry.motions).saturating_add(1),
        })
    }
}

impl fmt::Display for Rollback {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "CONTROL PLANE ROLLED BACK: it has lost a change of the clock that it had confirmed. These \
             servers hold that change, and stand still: {}. They go on once the agencies have made \
             {} more with `baton clock`, such as a pause and a resume",
            listed(&self.holders),
            self.changes_needed
        )
    }
}
