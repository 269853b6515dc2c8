//! The servers whose operators can end a halt by vouching for their disks.

use std::{collections::BTreeSet, fmt};

use baton_client::GroupReport;
use baton_protocol::World;
use serde::Serialize;

use crate::{
    output::listed,
    view::{CouncilRow, ServerView},
};

#[derive(Serialize)]
pub struct Doubts(BTreeSet<ServerView>);

impl Doubts {
    pub fn new(world: &World, groups: &[GroupReport], council: &CouncilRow) -> Self {
        let servers = groups.iter().flat_map(|group| group.halted_by_doubt(world));
        let servers = servers.map(|server| ServerView::new(world, server));
        Self(servers.chain(council.halted_by_doubt(world)).collect())
    }
}

impl fmt::Display for Doubts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        write!(
            f,
            "
DOUBTFUL: {}
  Their disks are possibly rolled back, as after a power cut, so their groups need one vote more.
  Bring back a server that is missing, and they go on by themselves. If none can come back, stop each of
  these whose disk was NOT put back from a snapshot or a backup, and start it again after
    baton trust-disk --moved --world WORLD --key KEY --data FOLDER
",
            listed(&self.0)
        )
    }
}
