//! Whose link is the limit.

use std::{collections::BTreeMap, fmt};

use baton_client::Report;
use baton_protocol::*;
use serde::Serialize;

use crate::{
    output::listed,
    view::{ServerView, agency_name, blame_for},
};

#[derive(Serialize)]
pub struct FullLinkRow {
    agency: String,
    direction: &'static str,
    /// The middle one of the queues that are reported.
    queue_ms: u16,
    said_by: Vec<ServerView>,
}

impl FullLinkRow {
    pub fn all(world: &World, reports: &[(ServerId, Option<Report>)]) -> Vec<Self> {
        let mut said = BTreeMap::<_, BTreeMap<ServerId, u16>>::new();
        for (server, report) in reports {
            for (link, queue_ms) in report.iter().flat_map(|report| &report.full_links) {
                said.entry(blame_for(world, *server, *link))
                    .or_default()
                    .insert(*server, *queue_ms);
            }
        }
        let row = |((agency, direction), said): (_, BTreeMap<ServerId, u16>)| {
            let mut queues = Vec::from_iter(said.values().copied());
            queues.sort();
            Self {
                agency: agency_name(world, agency),
                direction,
                queue_ms: queues[queues.len() / 2],
                said_by: said.keys().map(|server| ServerView::new(world, *server)).collect(),
            }
        };
        said.into_iter().map(row).collect()
    }
}

impl fmt::Display for FullLinkRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { agency, direction, queue_ms, said_by } = self;
        let said_by = listed(said_by);
        write!(f, "FULL LINK: {agency}, {direction}, with {queue_ms} ms queued; said by {said_by}")
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_full_way_to_a_server_is_put_down_to_its_agencys_link() {
        let world = Fixture::grid(1, 1, 1).world;
        let says = |server, link, queue_ms| {
            let (replicas, convictions, full_links) = (vec![], vec![], vec![(link, queue_ms)]);
            (
                ServerId(server),
                Some(Report {
                    replicas,
                    council: Some(Standing::Voting),
                    caught_up_ticks: 0,
                    has_second_store: true,
                    convictions,
                    false_evidence: 0,
                    lapsed: Vec::new(),
                    full_links,
                }),
            )
        };
        let to_2 = FullLink::To(ServerId(2));
        let reports = [
            says(0, to_2, 9),
            says(1, FullLink::Sending, 7),
            says(2, FullLink::Receiving, 30),
            says(3, to_2, 900),
        ];
        let rows = FullLinkRow::all(&world, &reports).into_iter();
        let rows =
            Vec::from_iter(rows.map(|it| (it.agency, it.direction, it.queue_ms, it.said_by.len())));
        let name = |agency| agency_name(&world, AgencyId(agency));
        assert_eq!(rows, [(name(1), "sending", 7, 1), (name(2), "receiving", 30, 3)]);
    }
}
