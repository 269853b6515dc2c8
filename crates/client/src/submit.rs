//! Putting a signed motion to the council, and reading its decision from the clock's log.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::{
    ClockEntry, Hashable, Moment, Now, Request, ScheduleError, ServerId, SignedMotion,
};

use crate::{
    Error, News, Ticket, connection::Connection, servers::Servers, tuning::SUBMIT_LINGER,
    update::Updates,
};

struct Submission {
    ticket: Ticket,
    signed: Arc<SignedMotion>,
    deadline: Moment,
    sent: BTreeMap<ServerId, Option<Connection>>,
    outcome: Option<Result<(), Error>>,
}

impl Submission {
    /// Sends it to the council's seats, and returns the result once there is one.
    fn advance(&mut self, now: Now, servers: &mut Servers) -> Option<Result<(), Error>> {
        let (world, number) = (servers.world().clone(), self.signed.motion.number);
        for server in servers.clock.agreement.entry().council(&world).servers() {
            let request = || Request::Motion(self.signed.clone());
            servers.ask_once(*server, self.sent.entry(*server).or_default(), request);
        }
        if self.outcome.is_none() {
            self.outcome = outcome(servers.clock.agreement.entry(), &self.signed);
        }
        // A change is made once it is decided. We linger so that the caller can see who has heard of it.
        let mut is_waiting = false;
        for server in world.edition().active_servers() {
            servers.want(now, server);
            let has_heard =
                servers.clock.agreement.held_by(server).is_some_and(|it| it.motions >= number);
            is_waiting |= !has_heard && !servers.is_lost(now, server);
        }
        let is_carried = self.outcome.as_ref().is_some_and(Result::is_ok);
        if is_carried {
            self.deadline = self.deadline.min(now.steady + SUBMIT_LINGER);
        }
        let is_over = self.outcome.is_some() && !(is_carried && is_waiting);
        (is_over || now.steady >= self.deadline)
            .then(|| self.outcome.take().unwrap_or(Err(Error::ScheduleUnconfirmed { why: None })))
    }
}

/// What this entry says has become of a motion, if anything.
pub(crate) fn outcome(entry: &ClockEntry, signed: &SignedMotion) -> Option<Result<(), Error>> {
    let (motion, decision) = (signed.motion, entry.decision?);
    match entry.motions.checked_sub(motion.number)? {
        0 if decision.motion == motion.hash() => {
            Some(decision.refusal.map_or(Ok(()), |why| Err(why.into())))
        }
        0 => Some(Err(ScheduleError::Stale.into())),
        // An entry tells only of the last decision, and we have missed the one that was about this.
        _ => Some(Err(Error::ScheduleUnconfirmed { why: Some(ScheduleError::Stale) })),
    }
}

#[derive(Default)]
pub(crate) struct Submissions(Vec<Submission>);

impl Submissions {
    pub fn add(&mut self, ticket: Ticket, signed: Arc<SignedMotion>, deadline: Moment) {
        self.0.push(Submission { ticket, signed, deadline, sent: BTreeMap::new(), outcome: None });
    }

    pub fn step(&mut self, now: Now, servers: &mut Servers, updates: &mut Updates) -> Moment {
        self.0.retain_mut(|submission| {
            let Some(result) = submission.advance(now, servers) else { return true };
            let ticket = submission.ticket;
            updates.push(
                now,
                result.map_or_else(|why| News::Failed(ticket, why), |()| News::Submitted(ticket)),
            );
            false
        });
        self.0.iter().map(|submission| submission.deadline).fold(Moment::NEVER, Moment::min)
    }
}
