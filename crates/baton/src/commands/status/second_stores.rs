//! The servers that a power cut would leave in doubt.

use std::fmt;

use baton_client::Report;
use baton_protocol::{ServerId, World};
use serde::Serialize;

use crate::{output::listed, view::ServerView};

const NAMED_MAX: usize = 8;

#[derive(Serialize)]
pub struct WithoutSecondStore(Vec<ServerView>);

impl WithoutSecondStore {
    pub fn new(world: &World, reports: &[(ServerId, Option<Report>)]) -> Self {
        let lacking =
            reports.iter().filter(|(_, it)| it.as_ref().is_some_and(|it| !it.has_second_store));
        Self(lacking.map(|(server, _)| ServerView::new(world, *server)).collect())
    }
}

impl fmt::Display for WithoutSecondStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        let (named, others) = self.0.split_at(self.0.len().min(NAMED_MAX));
        write!(f, "\nno second store: {}", listed(named))?;
        if !others.is_empty() {
            write!(f, " and {} more, which --json lists", others.len())?;
        }
        writeln!(
            f,
            "\n  If one of them loses power while a peer is down, their group halts until an operator acts.\n  \
             In a real exercise, run `baton serve` with --second-store, and --counter on another volume than the data."
        )
    }
}
