//! Telling an operator when a region stops, and when it goes on again.

use std::{collections::BTreeSet, time::Duration};

use baton_protocol::*;

use crate::{GroupReport, Report};

/// Surveys are this far apart, or further in a world of many servers, each of which is asked.
const SURVEY_GAP: Duration = Duration::from_secs(2);
const SURVEY_GAP_PER_SERVER: Duration = Duration::from_millis(50);
/// More regions than this are counted, and not named.
const NAMED_MAX: usize = 8;

/// Which regions the operator has been told have stopped.
#[derive(Default)]
pub struct Alarms {
    stopped: BTreeSet<RegionId>,
}

impl Alarms {
    pub fn survey_gap(world: &World) -> Duration {
        SURVEY_GAP.max(SURVEY_GAP_PER_SERVER * world.edition().servers().len() as u32)
    }

    /// Takes the reports of all servers, and returns a sentence for each change since the last.
    /// It says nothing of a region that [awaits](GroupReport::awaits) the `unread` servers.
    pub fn update(
        &mut self,
        world: &World,
        reports: &[(ServerId, Option<Report>)],
        unread: &[ServerId],
    ) -> Vec<String> {
        let (mut stalled, mut short, mut resumed) = (Vec::new(), Vec::new(), Vec::new());
        for group in GroupReport::all(world, reports) {
            let told = match (group.has_quorum(world), group.stall(world)) {
                _ if group.awaits(world, unread) => None,
                (false, _) => self.stopped.insert(group.region).then_some(&mut short),
                (true, Some(_)) => self.stopped.insert(group.region).then_some(&mut stalled),
                (true, None) => self.stopped.remove(&group.region).then_some(&mut resumed),
            };
            told.into_iter().for_each(|regions| regions.push(group.region));
        }
        let news = [
            (short, "stalled, with no quorum of servers that answer and vote"),
            (stalled, "stalled: `baton status` says why"),
            (resumed, "running again"),
        ];
        let news = news.into_iter().filter(|(regions, _)| !regions.is_empty());
        news.map(|(regions, state)| format!("{} {state}", subject(&regions))).collect()
    }
}

fn subject(regions: &[RegionId]) -> String {
    let names = Vec::from_iter(regions.iter().take(NAMED_MAX).map(RegionId::to_string)).join(", ");
    match regions.len() {
        1 => format!("region {names} is"),
        ..=NAMED_MAX => format!("regions {names} are"),
        count => format!("regions {names} and {} more are", count - NAMED_MAX),
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::{Fixture, replica_status};

    use super::*;

    #[test]
    fn each_change_is_told_once_and_one_lost_server_is_no_alarm() {
        let (world, mut alarms) = (Fixture::grid(1, 1, 1).world, Alarms::default());
        let mut survey = |answering: usize, stall: Option<Stall>| {
            let replicas = vec![ReplicaStatus { stall, ..replica_status(40, 0) }];
            let report = Report {
                replicas,
                council: None,
                caught_up_ticks: 0,
                has_second_store: true,
                convictions: Vec::new(),
                false_evidence: 0,
                lapsed: Vec::new(),
                full_links: Default::default(),
            };
            let said = |server: ServerId| (server.index() < answering).then(|| report.clone());
            let reports = world.edition().active_servers().map(|server| (server, said(server)));
            alarms.update(&world, &Vec::from_iter(reports), &[]).concat()
        };
        assert_eq!(survey(3, None), "");
        assert!(survey(2, None).starts_with("region 0 is stalled, with no quorum"));
        assert_eq!(survey(2, None), "");
        assert_eq!(survey(4, None), "region 0 is running again");
        let (reason, round) = (StallReason::CatchingUp, Round(0));
        let stall = Stall { seconds: 3, reason, round, servers: Vec::new() };
        assert!(survey(4, Some(stall)).starts_with("region 0 is stalled: "));
    }
}
