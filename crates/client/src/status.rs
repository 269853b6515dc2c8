//! Asking servers how they are. Only the evidence in an answer can be checked, and it is.

mod alarms;
mod group;

use std::collections::BTreeMap;

pub use alarms::Alarms;
use baton_protocol::*;
pub use group::{GroupReport, GroupStall, Progress};

use crate::{News, Report, Ticket, connection::Connection, servers::Servers, update::Updates};

#[derive(Default)]
struct Question {
    asked: Option<Connection>,
    is_answered: bool,
    report: Option<Report>,
    /// The edition that we had when the server was last asked for the next.
    pressed_at: Option<EditionId>,
}

impl Question {
    /// Reports are read against the edition that their servers have. So one that says it is ahead is
    /// asked for the next amendment, and then for its status again. It answers in that order, so an offer
    /// that is still open after the second answer is false, and is not waited for.
    fn press(&mut self, server: ServerId, servers: &mut Servers) {
        let edition = Some(servers.world().edition().id());
        if self.is_answered && servers.is_ahead(server) && self.pressed_at != edition {
            servers.take_offer(server);
            (self.asked, self.is_answered, self.pressed_at) = (None, false, edition);
        }
    }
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
        if let Some(question) = questions.find(|q| q.asked.is_some() && !q.is_answered) {
            question.is_answered = true;
            question.report = Some(Report::check(server, status, verifier));
        }
    }

    pub fn step(&mut self, now: Now, servers: &mut Servers, updates: &mut Updates) -> Moment {
        let is_over = |survey: &mut Survey| {
            let mut is_waiting = false;
            for (server, question) in &mut survey.questions {
                question.press(*server, servers);
                if !question.is_answered {
                    servers.want(now, *server);
                    servers.ask_once(*server, &mut question.asked, || Request::Status);
                    is_waiting |= !servers.is_lost(now, *server);
                }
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
