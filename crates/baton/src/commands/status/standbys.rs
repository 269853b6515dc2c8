//! The servers that stand by, and those whose seats they have taken.

use std::fmt;

use baton_client::Report;
use baton_protocol::{EditionId, ServerId, World};
use serde::Serialize;

use crate::{output::listed, view::ServerView};

#[derive(Serialize)]
pub(super) struct StandbysView {
    standbys: Vec<StandbyRow>,
    takeovers: Vec<TakeoverRow>,
}

#[derive(Serialize)]
struct StandbyRow {
    #[serde(flatten)]
    server: ServerView,
    answers: bool,
}

#[derive(Serialize)]
struct TakeoverRow {
    epoch: EditionId,
    standby: ServerView,
    retired: ServerView,
}

impl StandbysView {
    pub fn new(world: &World, reports: &[(ServerId, Option<Report>)]) -> Self {
        let standby = |id| StandbyRow {
            server: ServerView::new(world, id),
            answers: reports.iter().any(|(it, report)| *it == id && report.is_some()),
        };
        let takeovers = world.amendments_after(EditionId::FIRST).filter_map(|enacted| {
            let amendment = &enacted.bill.amendment;
            let takeover = amendment.takeover().filter(|it| !it.is_claim())?;
            let [standby, retired] =
                [takeover.standby, takeover.subject].map(|it| ServerView::new(world, it));
            Some(TakeoverRow { epoch: amendment.number(), standby, retired })
        });
        Self {
            standbys: world.edition().standbys().map(standby).collect(),
            takeovers: takeovers.collect(),
        }
    }
}

impl fmt::Display for StandbysView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (answers, title) in [(true, "standbys"), (false, "standbys that do not answer")] {
            let rows = self.standbys.iter().filter(|it| it.answers == answers);
            let servers = Vec::from_iter(rows.map(|it| &it.server));
            if !servers.is_empty() {
                writeln!(f, "\n{title}: {}", listed(servers))?;
            }
        }
        if let Some(TakeoverRow { epoch, standby, retired }) = self.takeovers.last() {
            let count = self.takeovers.len();
            writeln!(
                f,
                "\ntakeovers: {count}; in epoch {epoch}, {standby} took the place of {retired}"
            )?;
        }
        Ok(())
    }
}
