//! A machine with its endpoint, and one round of the loop that drives it. Any thread may take a round.

use std::{iter, sync::mpsc::Sender, time::Duration};

use baton_protocol::{EditionId, LinkEvent, Moment, Party};
use baton_transport::{Endpoint, KeptAlive, now};

use super::Machine;
use crate::{
    Job, ServerError,
    tuning::{PEERS_CHECKED_EVERY, SLOW},
};

pub(super) struct Stepper<'a, M> {
    machine: M,
    endpoint: KeptAlive<'a>,
    events: Vec<LinkEvent>,
    next_step: Moment,
    /// The edition whose peers it is connected to, and when to check those again.
    connected: (EditionId, Moment),
    /// No step is taken once this is known.
    outcome: Option<Result<(), ServerError>>,
}

/// What a round leaves to its thread.
pub(super) struct Next {
    pub sync: Option<Job>,
    /// The longest that the next round may be put off, if the endpoint's alarm will not tell.
    pub timeout: Option<Duration>,
}

impl<'a, M: Machine> Stepper<'a, M> {
    pub fn new(machine: M, endpoint: KeptAlive<'a>) -> Self {
        connect(&machine, &mut endpoint.lock());
        let (connected, next_step) = ((EditionId::FIRST, Moment(0)), now().steady);
        Self { machine, endpoint, events: Vec::new(), next_step, connected, outcome: None }
    }

    pub fn make_due(&mut self) {
        self.next_step = self.next_step.min(now().steady);
    }

    /// Looks at the sockets, and takes a step if there is a reason to. Returns `None` if the machine has ended.
    pub fn step_if_due(&mut self, jobs: &Sender<Job>) -> Option<Next> {
        if self.outcome.is_some() {
            return None;
        }
        let is_due = self.endpoint.lock().look(self.next_step, &mut self.events);
        let sync = if is_due { self.step(jobs) } else { Ok(None) };
        let sync = sync.map_err(|error| self.outcome = Some(Err(error))).ok()?;
        Some(Next { sync, timeout: self.endpoint.lock().set_alarm(self.next_step) })
    }

    pub fn end(&mut self) -> Result<(), ServerError> {
        self.outcome.replace(Ok(())).unwrap_or(Ok(()))
    }

    fn step(&mut self, jobs: &Sender<Job>) -> Result<Option<Job>, ServerError> {
        let Self { machine, endpoint, events, connected, .. } = self;
        let (due, arrived) = (self.next_step, now());
        events.drain(..).for_each(|event| machine.handle(arrived, event, endpoint));
        self.next_step = machine.step(now(), endpoint)?;
        let edition = endpoint.lock().world().edition().id();
        if edition != connected.0 || (edition > EditionId::FIRST && arrived.steady > connected.1) {
            connect(machine, &mut endpoint.lock());
            *connected = (edition, arrived.steady + PEERS_CHECKED_EVERY);
        }
        // The frames go first. On a full machine the thread that a job wakes takes our core, and we
        // may not get one again for many milliseconds.
        endpoint.lock().flush();
        let mut sync = None;
        for job in iter::from_fn(|| machine.take_job()) {
            match job.is_urgent() {
                true => assert!(sync.replace(job).is_none(), "one flush is under way at a time"),
                false => jobs.send(job).expect("the disk's threads outlast the machine"),
            }
        }
        // `overslept` is how long after its alarm the operating system woke us.
        let (took, overslept) = (now().steady - arrived.steady, arrived.steady - due);
        if took + overslept > SLOW {
            tracing::debug!(?took, ?overslept, "the server was held up");
        }
        Ok(sync)
    }
}

fn connect(machine: &impl Machine, endpoint: &mut Endpoint) {
    let Party::Server(me) = endpoint.me() else { return };
    let (mates, peers) = (endpoint.world().edition().mates_of(me), machine.peers());
    endpoint.disconnect_all_but(&peers);
    for peer in peers {
        endpoint.keep_connected(peer);
        endpoint.set_passive(peer, !mates.contains(&peer));
    }
}
