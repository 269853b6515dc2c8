//! The moments at which a lie can act, and what it has to hand.

use std::time::Duration;

use baton_group::{Envelope, Message};
use baton_protocol::*;
use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::{memory::Memory, pen::Pen, wire::Letter};
use crate::faults::LieOrder;

/// How often a lie may speak unprompted.
pub(super) const BEAT: Duration = Duration::from_millis(10);

/// One way of lying. Whatever it leaves alone is done honestly.
pub(super) trait Trick: Send {
    /// Sees what a peer has said, or what the node is about to say.
    fn hear(&mut self, _: &mut Scene, _: &Envelope) {}

    /// Changes the inputs of a block that we propose. Its header will be true to them.
    fn edit(&mut self, _: &mut Scene, _: RegionId, _first: Tick, _: &mut Inputs) {}

    /// Changes what a block that we propose claims to have done.
    fn doctor(&mut self, _: &mut Scene, _: &Header, _: &[u8]) -> Option<Changes> {
        None
    }

    /// What a peer gets in place of this.
    fn tell(&mut self, _: &mut Scene, _to: ServerId, envelope: Envelope) -> Option<Envelope> {
        Some(envelope)
    }

    /// What a client gets in place of this.
    fn answer(&mut self, _: &mut Scene, response: Response) -> Option<Response> {
        Some(response)
    }

    /// Called every [`BEAT`], with the number of beats since the lie began.
    fn beat(&mut self, _: &mut Scene, _: u64) {}
}

pub(super) struct Scene<'a> {
    pub pen: &'a Pen,
    pub memory: &'a Memory,
    pub order: &'a LieOrder,
    pub rng: &'a mut ChaCha8Rng,
    /// The newest tick that is due.
    pub tick: Tick,
    pub letters: &'a mut Vec<Letter>,
    pub acts: &'a mut u64,
}

impl Scene<'_> {
    /// Counts one act, and gives back what it made.
    pub fn act<T>(&mut self, made: T) -> T {
        *self.acts += 1;
        made
    }

    pub fn post(&mut self, letter: Letter) {
        *self.acts += 1;
        self.letters.push(letter);
    }

    /// To every other replica of a region.
    pub fn tell_group(&mut self, region: RegionId, message: &Message) {
        for to in self.pen.others(region) {
            self.post(Letter::Peer(to, Envelope { region, message: message.clone() }));
        }
    }

    pub fn roll(&mut self, sides: u32) -> u32 {
        self.rng.random_range(0..sides)
    }

    /// The newest block of one of our regions: half the time of the one that the fault aims at.
    pub fn some_block(&mut self) -> Option<CertifiedBlock> {
        let aimed = self.order.target.and_then(|region| self.memory.newest(region));
        let any = self.memory.all_newest().choose(self.rng);
        aimed.filter(|_| self.rng.random()).or(any).cloned()
    }

    pub fn is_accomplice(&self, region: RegionId, seat: Seat) -> bool {
        let server = self.pen.world.server_at(region, seat);
        server.is_some_and(|s| s == self.pen.me || self.order.accomplices.contains(&s))
    }

    /// Whether to tell a lie that is sure to be caught. Its sender is then ignored for half a second,
    /// so these come only `every` so many beats, and never while there is a lead to lose.
    pub fn dares(&self, beat: u64, every: u64) -> bool {
        let leads = |block: &CertifiedBlock| {
            self.pen.seat_in(block.header().region) == Some(block.header().leader)
        };
        beat % every == 5 && !self.memory.all_newest().any(leads)
    }
}
