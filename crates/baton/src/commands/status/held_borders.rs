//! The borders that nothing crosses, because a release has waited too long for the neighbour's verdict.

use std::{collections::BTreeSet, fmt};

use baton_client::GroupReport;
use baton_protocol::{RegionId, World};
use serde::Serialize;

use crate::output::listed;

/// The text names no more than this many.
const NAMED_MAX: usize = 64;

#[derive(Default, Serialize)]
#[serde(transparent)]
pub struct HeldBorders(BTreeSet<Border>);

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Border {
    from: RegionId,
    to: RegionId,
}

impl HeldBorders {
    /// Those that more than f replicas of their source call overdue.
    pub fn new(world: &World, groups: &[GroupReport]) -> Self {
        let of = |group: &GroupReport| {
            let (from, progress) = (group.region, group.progress(world));
            let overdue =
                progress.into_iter().flat_map(|it| it.held_borders).filter(|it| it.overdue);
            overdue.map(move |it| Border { from, to: it.neighbour })
        };
        Self(groups.iter().flat_map(of).collect())
    }

    /// Leaves out those that an earlier survey did not have, if there was one.
    pub fn among(mut self, earlier: Option<Self>) -> Self {
        self.0.retain(|border| earlier.as_ref().is_none_or(|it| it.0.contains(border)));
        self
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for HeldBorders {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_empty() {
            return Ok(());
        }
        let named = self.0.iter().take(NAMED_MAX).map(|it| format!("{} to {}", it.from, it.to));
        let unnamed = self.0.len().saturating_sub(NAMED_MAX);
        let rest = (unnamed > 0).then(|| format!("and {unnamed} more"));
        writeln!(
            f,
            "\nHELD: no verdict comes for crossings from region {}",
            listed(named.chain(rest))
        )?;
        writeln!(f, "  If both regions run, check the links between their groups.")
    }
}
