//! Putting a signed motion to the council, and reading its decision from the clock's log.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::{
    ClockEntry, ClockMotion, Hashable, Moment, Now, Request, ScheduleError, ServerId, SignedMotion,
};

use crate::{
    Error, News, Ticket,
    adherence::{Adherence, canvass},
    connection::Connection,
    present::RollCall,
    servers::Servers,
    tuning::{LEVELLING_PATIENCE, ROLL_CALL_AGAIN, SUBMIT_LINGER},
    update::Updates,
};

struct Submission {
    ticket: Ticket,
    signed: Arc<SignedMotion>,
    deadline: Moment,
    sent: BTreeMap<ServerId, Option<Connection>>,
    /// When we heard that it was carried.
    carried: Option<Moment>,
}

impl Submission {
    /// Sends it to the council's seats, and returns the result once there is one.
    fn advance(
        &mut self,
        now: Now,
        servers: &mut Servers,
        roll_call: &mut RollCall,
    ) -> Option<Result<(), Error>> {
        let world = servers.world().clone();
        let decided = outcome(servers.clock.agreement.entry(), &self.signed.motion);
        let council = servers.clock.agreement.entry().council(&world);
        for server in council.servers().iter().filter(|_| decided.is_none()) {
            let request = || Request::Motion(self.signed.clone());
            servers.ask_once(*server, self.sent.entry(*server).or_default(), request);
        }
        world.edition().active_servers().for_each(|server| servers.want(now, server));
        let is_overdue = now.steady >= self.deadline;
        let carried = match (self.carried, decided) {
            (Some(carried), _) => carried,
            (None, Some(Ok(()))) => *self.carried.insert(now.steady),
            (None, None) if is_overdue => {
                return Some(Err(Error::ScheduleUnconfirmed { why: None }));
            }
            (None, refusal) => return refusal,
        };
        // A change is made once it is decided. We linger so that the caller can see who has heard of it,
        // and where a pause that came late has ended up.
        let is_waiting = !canvass(now, servers, roll_call);
        let waited = now.steady - carried;
        let lingers = (is_waiting && waited < SUBMIT_LINGER)
            || (Adherence::new(now, servers, roll_call).awaits_levelling()
                && waited < LEVELLING_PATIENCE);
        (is_overdue || !lingers).then_some(Ok(()))
    }

    fn alarm(&self, now: Now) -> Moment {
        self.carried.map_or(Moment::NEVER, |_| now.steady + ROLL_CALL_AGAIN).min(self.deadline)
    }
}

/// What this entry says has become of a motion, if anything.
pub(crate) fn outcome(entry: &ClockEntry, motion: &ClockMotion) -> Option<Result<(), Error>> {
    let decision = entry.decision?;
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
        self.0.push(Submission { ticket, signed, deadline, sent: BTreeMap::new(), carried: None });
    }

    pub fn step(
        &mut self,
        now: Now,
        servers: &mut Servers,
        roll_call: &mut RollCall,
        updates: &mut Updates,
    ) -> Moment {
        self.0.retain_mut(|submission| {
            let Some(result) = submission.advance(now, servers, roll_call) else { return true };
            let ticket = submission.ticket;
            updates.push(
                now,
                result.map_or_else(|why| News::Failed(ticket, why), |()| News::Submitted(ticket)),
            );
            false
        });
        self.0.iter().map(|submission| submission.alarm(now)).fold(Moment::NEVER, Moment::min)
    }
}
