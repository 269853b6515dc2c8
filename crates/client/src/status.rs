//! Asking servers how they are. Only the evidence in an answer can be checked, and it is.

mod alarms;
mod backlog;
mod group;
mod known_proofs;

use std::{collections::BTreeMap, time::Duration};

pub use alarms::Alarms;
pub(crate) use backlog::Backlog;
use baton_protocol::*;
pub use group::{GroupReport, GroupStall, Progress};
use known_proofs::KnownProofs;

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

/// A replica judges its lag by its own server's schedule. If that is not the one in force, it may find
/// nothing amiss while the world goes on without it, or while it plays through a pause.
fn judge_lag(replica: &mut ReplicaStatus, its_own: &Schedule, in_force: &Schedule, unix_us: i64) {
    let next = replica.tick.next();
    let (due_us, its_due_us) = (in_force.due_us(next), its_own.due_us(next));
    let span = |from_us: i64, to_us: i64| {
        Duration::from_micros(to_us.saturating_sub(from_us).max(0) as u64)
    };
    let present = in_force.tick_at(unix_us);
    if replica.tick > present && its_own.due_us(replica.tick) < in_force.due_us(replica.tick) {
        let ahead = span(its_own.due_us(present), its_own.due_us(replica.tick));
        replica.seconds_ahead = ahead.as_secs() as u32;
    }
    if its_due_us <= due_us {
        return;
    }
    let seconds = span(due_us, unix_us).as_secs() as u32;
    replica.seconds_behind = replica.seconds_behind.max(seconds);
    if span(due_us, unix_us).min(span(unix_us, its_due_us)) >= Stall::AFTER {
        let (reason, round) = (StallReason::OldClock, Round(0));
        replica.stall.get_or_insert(Stall { seconds, reason, round, servers: Vec::new() });
    }
}

struct Survey {
    ticket: Ticket,
    /// No answer is older than this.
    began: Option<Moment>,
    deadline: Moment,
    questions: BTreeMap<ServerId, Question>,
}

impl Survey {
    fn into_reports(mut self, now: Now, servers: &Servers) -> Vec<(ServerId, Option<Report>)> {
        let (world, agreement) = (servers.world(), &servers.clock.agreement);
        let age = now.steady - self.began.unwrap_or(now.steady);
        let began_us = now.unix_us - age.as_micros() as i64;
        for (server, state) in agreement.claims().filter(|_| servers.clock.is_confirmed()) {
            let report = self.questions.get_mut(&server).and_then(|it| it.report.as_mut());
            // An entry that is no newer than ours has not been checked.
            if let Some(report) = report.filter(|_| state.agreed(world).check(world).is_ok()) {
                let its_own = state.in_force(world);
                for replica in &mut report.replicas {
                    judge_lag(replica, &its_own, agreement.in_force(), began_us);
                }
            }
        }
        self.questions.into_iter().map(|(server, it)| (server, it.report)).collect()
    }
}

#[derive(Default)]
pub(crate) struct Surveys {
    open: Vec<Survey>,
    /// The servers that may yet answer a survey that has ended: on which connection, and when it ended.
    /// An answer does not name its question, so a late one would pass for the next survey's, and its old
    /// ticks for lag. Such a server is not asked again until that answer has come, or cannot.
    overdue: BTreeMap<ServerId, (Connection, Moment)>,
    known_proofs: KnownProofs,
}

impl Surveys {
    pub fn add(&mut self, ticket: Ticket, servers: &[ServerId], deadline: Moment) {
        let questions = servers.iter().map(|server| (*server, Question::default())).collect();
        self.open.push(Survey { ticket, began: None, deadline, questions });
    }

    pub fn on_status(
        &mut self,
        server: ServerId,
        mut status: ServerStatus,
        verifier: &mut Verifier,
    ) {
        self.overdue.remove(&server);
        let mut questions = self.open.iter_mut().filter_map(|s| s.questions.get_mut(&server));
        if let Some(question) = questions.find(|q| q.asked.is_some() && !q.is_answered) {
            if !self.known_proofs.complete(server, &mut status) {
                return question.asked = None;
            }
            question.is_answered = true;
            question.report = Some(Report::check(server, status, verifier));
        }
    }

    pub fn step(&mut self, now: Now, servers: &mut Servers, updates: &mut Updates) -> Moment {
        let is_over = |survey: &mut Survey| {
            let mut is_waiting = false;
            survey.began.get_or_insert(now.steady);
            for (server, question) in &mut survey.questions {
                question.press(*server, servers);
                if !question.is_answered {
                    servers.want(now, *server);
                    let may_be_late = self.overdue.get(server).is_some_and(|(asked, ended)| {
                        servers.connection(*server) == Some(*asked)
                            && !servers.has_left(*server)
                            && !servers.has_read(now, *server, *ended)
                    });
                    if !may_be_late {
                        let request = || self.known_proofs.question_for(*server);
                        servers.ask_once(*server, &mut question.asked, request);
                    }
                    is_waiting |= !servers.is_lost(now, *server);
                }
            }
            !is_waiting || now.steady >= survey.deadline
        };
        for survey in Vec::from_iter(self.open.extract_if(.., is_over)) {
            let unanswered = survey.questions.iter().filter(|(_, it)| !it.is_answered);
            let overdue = unanswered.filter_map(|(id, it)| Some((*id, (it.asked?, now.steady))));
            self.overdue.extend(overdue);
            updates.push(now, News::Status(survey.ticket, survey.into_reports(now, servers)));
        }
        self.open.iter().map(|survey| survey.deadline).fold(Moment::NEVER, Moment::min)
    }
}
