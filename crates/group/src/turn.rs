//! What a replica has to hand while it takes one turn.

use std::time::Duration;

use baton_protocol::*;

use crate::{peers::Pace, *};

/// A block waits in the same queues as a pulse, and then to be executed and synced as well.
const STRAINS_PER_STEP: u32 = 4;
/// A leader may first have to end the height before, which its mates did without it.
const STRAINS_PER_BLOCK: u32 = 6;

/// What the server lends a replica for one call.
pub struct Context<'a> {
    pub now: Moment,
    pub verifier: &'a mut Verifier,
    pub peers: &'a Peers,
    pub relays: &'a mut RelayLimit,
    pub history: &'a dyn History,
    pub effects: &'a mut Vec<Effect>,
}

pub(crate) struct Turn<'a> {
    pub me: &'a Member,
    pub pace: Pace,
    pub now: Moment,
    pub verifier: &'a mut Verifier,
    pub peers: &'a Peers,
    pub relays: &'a mut RelayLimit,
    pub history: &'a dyn History,
    effects: &'a mut Vec<Effect>,
    /// The earliest moment that anything was found to be waiting for.
    pub alarm: Moment,
}

impl<'a> Turn<'a> {
    pub fn new(me: &'a Member, pace: Pace, context: Context<'a>) -> Self {
        let Context { now, verifier, peers, relays, history, effects } = context;
        Self { me, pace, now, verifier, peers, relays, history, effects, alarm: Moment::NEVER }
    }

    /// Whether `moment` has come. If not, the replica gets another turn when it does.
    pub fn reached(&mut self, moment: Moment) -> bool {
        if moment > self.now {
            self.alarm = self.alarm.min(moment);
        }
        moment <= self.now
    }

    /// Asks for another turn as soon as the server has sent what it has.
    pub fn resume_soon(&mut self) {
        self.reached(self.now + Duration::from_micros(1));
    }

    /// Whether it is time to try something again. If so, the next try is booked.
    pub fn retry_due(&mut self, next: &mut Moment) -> bool {
        // It may have been booked when the group seemed much slower than it does now.
        *next = (*next).min(self.now + self.patience());
        let due = self.reached(*next);
        if due {
            *next = self.now + self.patience();
            self.reached(*next);
        }
        due
    }

    pub fn due(&self, tick: Tick) -> Moment {
        self.pace.due(&self.me.world, tick)
    }

    pub fn tick_at(&self, moment: Moment) -> Tick {
        self.pace.tick_at(&self.me.world, moment)
    }

    /// How long one honest step of another replica can take, here and now.
    pub fn allowance(&self) -> Duration {
        Duration::from_millis(10) + self.pace.round_trip * 3 / 2 + self.hold_up()
    }

    /// The part of that which is down to busy servers.
    pub fn hold_up(&self) -> Duration {
        self.peers.lag() * 3 / 2 + STRAINS_PER_STEP * self.pace.strain
    }

    /// The allowance for a leader's block. A few pulses can be lucky in the midst of an overload, so
    /// it goes by the worst strain. Other timers do not, or they would hold up every recovery.
    pub fn leader_allowance(&self) -> Duration {
        self.allowance() - STRAINS_PER_STEP * self.pace.strain
            + STRAINS_PER_BLOCK * self.pace.worst_strain
    }

    pub fn is_reachable(&self, mate: ServerId) -> bool {
        let longest =
            4 * Peers::PULSE_EVERY + 2 * self.peers.lag() + STRAINS_PER_STEP * self.pace.strain;
        self.peers.heard(mate).is_some_and(|heard| self.now - heard < longest)
    }

    /// How long to wait for an answer before asking again.
    pub fn patience(&self) -> Duration {
        Duration::from_millis(70) + 2 * self.allowance()
    }

    pub fn emit(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn took(&mut self, path: Path) {
        self.emit(Effect::Took(path));
    }

    pub fn send(&mut self, to: Recipients, region: RegionId, message: Message) {
        self.emit(Effect::Send(to, Envelope { region, message }));
    }

    pub fn tell(&mut self, mate: ServerId, message: Message) {
        self.send([mate].into_iter().collect(), self.me.region, message);
    }

    pub fn tell_group(&mut self, message: Message) {
        self.send(self.me.mates.clone(), self.me.region, message);
    }

    pub fn tell_neighbours(&mut self, message: &Message) {
        for neighbour in self.me.neighbours() {
            let servers = self.me.world.region(*neighbour).servers.iter().copied().collect();
            self.send(servers, *neighbour, message.clone());
        }
    }
}
