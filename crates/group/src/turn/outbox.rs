//! Collects a replica's effects for its server, and addresses its messages.

use baton_protocol::{RegionId, ServerId};

use crate::{
    effect::{Effect, LogRecord, Path},
    member::{Member, Recipients},
    message::{Envelope, Message},
};

pub(crate) struct Outbox<'a> {
    me: &'a Member,
    effects: &'a mut Vec<Effect>,
}

impl<'a> Outbox<'a> {
    pub fn new(me: &'a Member, effects: &'a mut Vec<Effect>) -> Self {
        Self { me, effects }
    }

    pub fn emit(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    /// The same outbox, for another replica.
    pub fn of<'b>(&'b mut self, me: &'b Member) -> Outbox<'b> {
        Outbox { me, effects: self.effects }
    }

    pub fn log(&mut self, record: LogRecord) {
        self.emit(Effect::Log(self.me.region, record));
    }

    pub fn took(&mut self, path: Path) {
        tracing::debug!(region = %self.me.region, ?path);
        self.emit(Effect::Took(path));
    }

    /// Sends a message to these servers' replicas of `region`.
    pub fn send(&mut self, to: Recipients, region: RegionId, message: Message) {
        self.emit(Effect::Send(to, Envelope { region, message }));
    }

    pub fn tell(&mut self, mate: ServerId, message: Message) {
        self.send([mate].into_iter().collect(), self.me.region, message);
    }

    pub fn tell_group(&mut self, message: Message) {
        self.send(self.me.audience(), self.me.region, message);
    }

    pub fn tell_neighbours(&mut self, message: &Message) {
        for neighbour in self.me.neighbours() {
            let servers = self.me.world.edition().group(*neighbour).iter().copied().collect();
            self.send(servers, *neighbour, message.clone());
        }
    }
}
