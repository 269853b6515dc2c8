//! Asking servers how they are. Only the evidence in an answer can be checked, and it is.

mod group;

use std::collections::BTreeMap;

use baton_protocol::*;
pub use group::{GroupReport, GroupStall, Progress};

use crate::{
    News, Ticket,
    servers::{Connection, Servers},
    update::Updates,
};

/// The most evidence from one answer that is checked, so that a server cannot tie the client up.
const EVIDENCE_MAX: usize = 1_024;

/// One server's account of itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// Its word, for regions in which it has a seat.
    pub replicas: Vec<ReplicaStatus>,
    /// The evidence that holds.
    pub convictions: Vec<Conviction>,
    /// How much of its evidence does not.
    pub false_evidence: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conviction {
    pub evidence: Evidence,
    pub servers: Vec<ServerId>,
}

impl Report {
    fn check(server: ServerId, mut status: ServerStatus, verifier: &mut Verifier) -> Self {
        status.replicas.retain(|r| verifier.world().seat_of(r.region, server).is_some());
        for replica in &mut status.replicas {
            // Or a liar could fill the reader's screen, or blame a server that does not exist.
            let group = &verifier.world().region(replica.region).servers;
            if let Some(Stall { servers, .. }) = &mut replica.stall {
                *servers = group.iter().copied().filter(|it| servers.contains(it)).collect();
            }
        }
        status.evidence.truncate(EVIDENCE_MAX);
        let offered = status.evidence.len();
        let convict = |evidence: Evidence| {
            Some(Conviction { servers: evidence.verify(verifier).ok()?, evidence })
        };
        let convictions: Vec<_> = status.evidence.into_iter().filter_map(convict).collect();
        Self { replicas: status.replicas, false_evidence: offered - convictions.len(), convictions }
    }
}

#[derive(Default)]
struct Question {
    asked: Option<Connection>,
    report: Option<Report>,
}

struct Survey {
    ticket: Ticket,
    deadline: Moment,
    questions: BTreeMap<ServerId, Question>,
}

#[derive(Default)]
pub(crate) struct Surveys(Vec<Survey>);

impl Surveys {
    pub fn add(&mut self, ticket: Ticket, servers: &[ServerId], deadline: Moment) {
        let questions = servers.iter().map(|server| (*server, Question::default())).collect();
        self.0.push(Survey { ticket, deadline, questions });
    }

    pub fn on_status(&mut self, server: ServerId, status: ServerStatus, verifier: &mut Verifier) {
        let mut questions = self.0.iter_mut().filter_map(|s| s.questions.get_mut(&server));
        if let Some(question) = questions.find(|q| q.asked.is_some() && q.report.is_none()) {
            question.report = Some(Report::check(server, status, verifier));
        }
    }

    pub fn step(&mut self, now: Now, servers: &mut Servers, updates: &mut Updates) -> Moment {
        let is_over = |survey: &mut Survey| {
            let mut is_waiting = false;
            for (server, question) in survey.questions.iter_mut().filter(|q| q.1.report.is_none()) {
                servers.want(now, *server);
                servers.ask_once(*server, &mut question.asked, || Request::Status);
                is_waiting |= !servers.is_lost(now, *server);
            }
            !is_waiting || now.steady >= survey.deadline
        };
        for survey in self.0.extract_if(.., is_over) {
            let reports = survey.questions.into_iter().map(|(server, q)| (server, q.report));
            updates.push(now, News::Status(survey.ticket, reports.collect()));
        }
        self.0.iter().map(|survey| survey.deadline).fold(Moment::NEVER, Moment::min)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::{Fixture, replica_status};

    use super::*;

    #[test]
    fn a_stall_can_name_each_member_of_the_group_once_and_nobody_else() {
        let servers = [3, 999, 1, 3].map(ServerId).to_vec();
        let stall = Stall { seconds: 3, reason: StallReason::NoQuorum, round: Round(0), servers };
        let replicas = vec![ReplicaStatus { stall: Some(stall), ..replica_status(1, 0) }];
        let status = ServerStatus { server: ServerId(0), replicas, evidence: Vec::new() };
        let verifier = &mut Verifier::new(Fixture::grid(2, 1, 1).world);
        let stall = Report::check(ServerId(0), status, verifier).replicas.remove(0).stall;
        assert_eq!(stall.unwrap().servers, [ServerId(1), ServerId(3)]);
    }
}
