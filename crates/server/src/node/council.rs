//! Calling the councillor, and carrying out what it asks for.

use baton_group::{Chamber, CouncilEffect, Councillor, Envelope, LogRecord, Message};
use baton_protocol::{COUNCIL, Moment, Now};

use super::Node;

pub(super) struct Seat {
    pub councillor: Councillor,
    /// When the councillor next needs a turn.
    pub alarm: Moment,
}

impl Seat {
    pub fn new(councillor: Councillor) -> Self {
        Self { councillor, alarm: Moment(0) }
    }
}

impl Node {
    pub(super) fn advance_council(&mut self, now: Now) {
        while self.council.alarm <= now.steady {
            self.council.alarm = Moment::NEVER;
            let alarm = self.without_council_turn(now.steady, Councillor::advance);
            self.council.alarm = self.council.alarm.min(alarm);
        }
    }

    /// Calls the councillor, gives it a turn in the next step, and carries out its effects.
    pub(super) fn with_councillor<T>(
        &mut self,
        now: Moment,
        call: impl FnOnce(&mut Councillor, &mut Chamber) -> T,
    ) -> T {
        self.council.alarm = Moment(0);
        self.without_council_turn(now, call)
    }

    fn without_council_turn<T>(
        &mut self,
        now: Moment,
        call: impl FnOnce(&mut Councillor, &mut Chamber) -> T,
    ) -> T {
        let mut effects = Vec::new();
        let mut chamber = Chamber {
            world: &self.world,
            now,
            unix_us: self.unix_us(now),
            entry: self.clock.entry(),
            frontier: self.clock.frontier(),
            overrun: self.clock.overrun(),
            sightings: &self.clock.movement.proven.1,
            verifier: &mut self.verifier,
            effects: &mut effects,
        };
        let result = call(&mut self.council.councillor, &mut chamber);
        for effect in effects {
            match effect {
                CouncilEffect::Send(to, message) => {
                    let others = to.into_iter().filter(|server| *server != self.me);
                    self.sender.add(others, Envelope::for_server(Message::Council(message)));
                }
                CouncilEffect::LogFence(fence) => {
                    self.store.append(COUNCIL, &LogRecord::Fence(fence));
                }
                CouncilEffect::LogVotes(votes) => {
                    self.store.votes.keep_council_votes(&mut self.store.log, votes)
                }
                CouncilEffect::Sign(vote) => self.unsealed.logged.push(vote),
                CouncilEffect::Commit(certified) => self.adopt(now, certified),
            }
        }
        result
    }
}
