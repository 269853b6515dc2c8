//! A server that lies: the real [`Node`] behind a wrapper that holds its keys, and rewrites,
//! forges, delays or withholds what it says. There is no IO, clock or ambient randomness here, so
//! real processes and the simulator run the same liar.
//!
//! Each kind of lie is a `Strategy`. Besides its own, every liar plays `ring`, which backs its
//! accomplices, unless it is a councillor, only teases or feints, or aims at locks or at the succession. With no orders it passes everything through untouched. It overhears only plain
//! frames, so whoever runs it passes what arrives through an [`Interpreter`].

mod adversary;
mod announce;
mod bloat;
mod censor;
mod council;
mod divide;
mod equivocate;
mod false_slice;
mod feint;
mod flood;
mod forge;
mod forgery;
mod frame;
mod frame_up;
mod grind;
mod hide;
mod hoard;
mod interpreter;
mod junk;
mod memory;
mod mislead;
mod previews;
mod replay;
mod ring;
mod scatter;
mod signer;
mod silent;
mod smuggle;
mod splice;
mod stall;
mod strategy;
mod succession;
mod tease;
#[cfg(test)]
mod tests;
mod theft;
mod transplant;
mod wedge;
mod wire;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

use adversary::Adversary;
use baton_protocol::*;
use baton_server::{Job, Machine, Node, ServerError};
pub use forgery::{Check, Defect, Forgery};
pub use interpreter::Interpreter;
pub use memory::Insight;
use wire::Wire;

use crate::faults::{Act, LieOrder};

/// What a rogue agency has to work with on one of its servers.
pub struct Kit {
    pub world: Arc<World>,
    pub server_key: SecretKey,
    pub agency_key: SecretKey,
    /// How many messages a second a flood sends to each peer.
    pub flood_per_s: usize,
    /// The longest frame that a siege sends. All else that it sends is in proportion.
    pub junk_bytes: usize,
}

impl Kit {
    /// Enough to take a whole core from any server that does not ration its senders.
    pub const FULL_FLOOD_PER_S: usize = 20_000;
    /// The longest that a server takes.
    pub const FULL_JUNK_BYTES: usize = 16 << 20;
}

pub struct Liar {
    node: Node,
    /// Shared with the node, which asks it to build each block. Never locked across a call to it.
    adversary: Arc<Mutex<Adversary>>,
    wire: Wire,
    /// Whether the node has handled events since its last step.
    is_mid_step: bool,
    next_orders: Option<Vec<LieOrder>>,
}

fn lock(adversary: &Mutex<Adversary>) -> MutexGuard<'_, Adversary> {
    adversary.lock().expect("a panic ends the process")
}

impl Liar {
    /// It is honest until it is told otherwise.
    pub fn new(mut node: Node, kit: Kit) -> Self {
        let wire = Wire::new(kit.world.clone());
        let adversary = Arc::new(Mutex::new(Adversary::new(kit, node.peers())));
        let builder = adversary.clone();
        node.build_blocks_with(Arc::new(move |region, seat, inputs| {
            lock(&builder).build(region, seat, inputs)
        }));
        Self { node, adversary, wire, is_mid_step: false, next_orders: None }
    }

    /// Tells these lies from the next step on, in place of any others. One that goes on keeps its state.
    pub fn obey(&mut self, orders: &[LieOrder]) {
        // An honest node packs blocks as it handles events, and sends them at the end of the step.
        // A lie that began in between would be handed frames that it cannot read.
        if self.is_mid_step {
            self.next_orders = Some(orders.to_vec());
        } else {
            lock(&self.adversary).obey(orders);
        }
    }

    /// What it has forged, delayed or withheld since the last call.
    pub fn take_acts(&mut self) -> Vec<Act> {
        lock(&self.adversary).take_acts()
    }

    /// The frames that it has forged since the last call, each with what is wrong with it.
    pub fn take_forgeries(&mut self) -> Vec<(Forgery, Vec<u8>)> {
        std::mem::take(&mut lock(&self.adversary).forgeries)
    }

    /// Shows it the insides of the honest servers, in place of what it was shown before.
    pub fn peek(&mut self, insights: BTreeMap<ServerId, Insight>) {
        lock(&self.adversary).memory.insights = insights;
    }

    /// The frames that its agency is to send as a client, and to whom. Nobody reads the answers.
    pub fn take_requests(&mut self) -> Vec<(ServerId, Vec<u8>)> {
        std::mem::take(&mut self.wire.requests)
    }

    pub fn node(&self) -> &Node {
        &self.node
    }

    /// Calls the node, and lets the lies have their way with what it sends.
    fn through<T>(
        &mut self,
        now: Now,
        out: &mut dyn Outlet,
        call: impl FnOnce(&mut Node, &mut dyn Outlet) -> T,
    ) -> T {
        if lock(&self.adversary).is_honest() {
            self.wire.release(Moment::NEVER, out);
            return call(&mut self.node, out);
        }
        let mut tap = self.wire.tap(out);
        let result = call(&mut self.node, &mut tap);
        let (letters, mut adversary) = (tap.letters, lock(&self.adversary));
        adversary.memory.note_backlogs(|peer| self.wire.backlog(Link::Server(peer), out));
        adversary.schedule = self.node.schedule().clone();
        adversary.clock = self.node.clock().clone();
        let mut letters = adversary.rewrite(now, letters);
        let delay = adversary.delay(&mut letters);
        self.wire.enqueue(now.steady + delay, letters, !adversary.is_flooding(), out);
        self.wire.release(now.steady, out);
        result
    }
}

impl Machine for Liar {
    fn peers(&self) -> Vec<ServerId> {
        self.node.peers()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        if let LinkEvent::Down(link) = event {
            self.wire.forget(link);
        }
        self.is_mid_step = true;
        let event = lock(&self.adversary).overhear(now, event);
        self.through(now, out, |node, out| node.handle(now, event, out));
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        let errands = lock(&self.adversary).errands();
        let next = self.through(now, out, |node, out| {
            errands.into_iter().for_each(|event| node.handle(now, event, out));
            node.step(now, out)
        })?;
        self.is_mid_step = false;
        if let Some(orders) = self.next_orders.take() {
            self.obey(&orders);
        }
        Ok(next.min(self.wire.next_release()).min(lock(&self.adversary).next_beat()))
    }

    fn take_job(&mut self) -> Option<Job> {
        self.node.take_job()
    }
}
