//! Putting a signed schedule in force. It goes to every server, so that it reaches both sides of a
//! split, and so that no server can keep it from the rest.
//!
//! No refusal is final. Servers that had it sooner may have signed receipts, to which liars can add
//! theirs. Even if a rival has outranked it, ticks may have been played by it, or the next built on it.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;

use crate::{
    Error, News, Ticket, connection::Connection, servers::Servers, tuning::SUBMIT_LINGER,
    update::Updates,
};

struct Submission {
    ticket: Ticket,
    signed: Arc<SignedSchedule>,
    rank: Rank,
    deadline: Moment,
    sent: BTreeMap<ServerId, Option<Connection>>,
    refusals: BTreeMap<ServerId, ScheduleError>,
}

impl Submission {
    /// Sends it to whoever lacks it, and returns the result once there is one.
    fn advance(&mut self, now: Now, servers: &mut Servers) -> Option<Result<(), Error>> {
        let (world, mut is_waiting) = (servers.world().clone(), false);
        for server in world.edition().server_ids() {
            servers.want(now, server);
            let request = || Request::Schedule(self.signed.clone());
            servers.ask_once(server, self.sent.entry(server).or_default(), request);
            is_waiting |= servers.clock.agreement.held_by(server) < Some(self.rank)
                && !self.refusals.contains_key(&server)
                && !servers.is_lost(now, server);
        }
        let holding = servers.clock.agreement.agencies(|held, _| held == self.rank);
        let result = match self.refusal(&world) {
            _ if holding > world.f() => Ok(()),
            None if now.steady < self.deadline => return None,
            why => Err(Error::ScheduleUnconfirmed { holding, why }),
        };
        // A server that took it passes it on even to those that refused, so it is worth waiting if
        // one has.
        let is_disputed = result.is_err() && holding > 0;
        self.deadline = self.deadline.min(now.steady + SUBMIT_LINGER);
        (now.steady >= self.deadline || !(is_waiting || is_disputed)).then_some(result)
    }

    /// A reason for which more than f agencies' servers have refused it.
    fn refusal(&self, world: &World) -> Option<ScheduleError> {
        self.refusals.values().copied().find(|why| {
            let servers = self.refusals.iter().filter(|(_, other)| *other == why);
            let agencies = servers.map(|(server, _)| world.edition().agency_of(*server));
            std::collections::BTreeSet::from_iter(agencies).len() > world.f()
        })
    }
}

#[derive(Default)]
pub(crate) struct Submissions(Vec<Submission>);

impl Submissions {
    pub fn add(&mut self, ticket: Ticket, signed: Arc<SignedSchedule>, deadline: Moment) {
        let (rank, sent, refusals) = (signed.schedule.rank(), BTreeMap::new(), BTreeMap::new());
        self.0.push(Submission { ticket, signed, rank, deadline, sent, refusals });
    }

    pub fn on_refusal(&mut self, server: ServerId, id: Hash, why: ScheduleError) {
        for submission in self.0.iter_mut().filter(|it| it.rank.id() == id) {
            submission.refusals.insert(server, why);
        }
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
