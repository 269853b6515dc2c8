//! Members who speak to each server directly, without the verifying client.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use baton_protocol::*;
use baton_setup::new_key;
use baton_transport::{Endpoint, now};
use rand::{RngExt, seq::IndexedRandom};

use super::Board;
use crate::{
    record::{Fact, Sender},
    stage::{COMMANDERS, Stage},
};

struct Wire<'a> {
    world: &'a World,
    endpoint: Endpoint,
}

impl<'a> Wire<'a> {
    fn new(stage: &'a Stage, agency: AgencyId) -> Self {
        let key = stage.key(Party::Agency(agency));
        let mut endpoint = Endpoint::new(stage.world.clone(), &key, None).expect("a member");
        stage.world.edition().server_ids().for_each(|server| endpoint.keep_connected(server));
        Self { world: &stage.world, endpoint }
    }

    fn ask(&mut self, server: ServerId, request: &Request) {
        self.endpoint.send(Link::Server(server), &encode(request));
    }

    fn ask_for_newest(&mut self, server: ServerId) {
        for region in self.world.edition().hosted_by(server) {
            self.ask(server, &Request::Subscribe { region, from: None });
        }
    }

    /// Sends one command to every replica of every region, under one signature.
    fn broadcast(&mut self, id: CommandId, command: &Command, tick: Tick, key: &SecretKey) {
        for region in self.world.region_ids() {
            let (agency, client, list) = (id.agency, id.client, vec![command.clone()]);
            let commands = Hashed::new(Commands { region, agency, client, tick, list });
            let seal = Seal::all(key, self.world.id(), 0, &[commands.hash()]).remove(0);
            let request = Request::Commands(vec![SignedCommands { commands, seal }]);
            self.world
                .edition()
                .group(region)
                .iter()
                .for_each(|server| self.ask(*server, &request));
        }
    }

    fn listen(&mut self, ms: u64, mut hear: impl FnMut(&mut Self, LinkEvent)) {
        let (deadline, mut events) = (now().steady + Duration::from_millis(ms), Vec::new());
        while now().steady < deadline {
            self.endpoint.poll(deadline, &mut events);
            events.drain(..).for_each(|event| hear(self, event));
        }
    }
}

/// Asks each server for its newest blocks, from the instant that it accepts a connection.
pub fn tap(stage: &Stage, board: &Board) {
    let mut wire = Wire::new(stage, COMMANDERS[1]);
    let post = |server: ServerId, replicas| {
        board.replicas.lock().expect("not poisoned")[server.index()] = replicas;
    };
    let mut unpackers = BTreeMap::<ServerId, FrameUnpacker>::new();
    while board.is_loading() {
        for server in stage.world.edition().server_ids() {
            wire.ask(server, &Request::Status);
            wire.ask_for_newest(server);
        }
        wire.listen(100, |wire, event| match event {
            LinkEvent::Up(Link::Server(server)) => {
                unpackers.remove(&server);
                post(server, Some(Vec::new()));
                wire.ask_for_newest(server);
            }
            LinkEvent::Down(Link::Server(server)) => post(server, None),
            LinkEvent::Frame(Link::Server(server), frame) => {
                let responses = unpackers.entry(server).or_default().responses(wire.world, &frame);
                for response in responses.unwrap_or_default() {
                    match response {
                        Response::Status(status) => post(server, Some(status.replicas)),
                        Response::Block(block) => {
                            let region = block.header().region;
                            wire.ask(server, &Request::Unsubscribe { region });
                            stage.note(Fact::Served { server, block });
                        }
                        _ => {}
                    }
                }
            }
            _ => {}
        });
    }
}

fn note_order(stage: &Stage, id: CommandId, order: Order, by: Sender) -> Command {
    // A command knows only entities born before it is valid, and genesis is tick 0.
    let valid_from = stage.tick_due().max(Tick(1));
    let valid_until = valid_from.plus(COMMANDS_LIFETIME_TICKS);
    let command = Command { number: id.number, after: None, valid_from, valid_until, order };
    stage.note(Fact::Sent { id, command: command.clone(), by });
    command
}

/// Sends each of its own commands to all regions for seconds, while its entity crosses among them.
pub fn echo(stage: &Stage, board: &Board) {
    let (agency, client) = (stage.intruder, ClientId(1));
    let (mut wire, key) = (Wire::new(stage, agency), stage.key(Party::Agency(agency)));
    let (hot, mut recent) = (stage.hot(agency), VecDeque::new());
    for number in (1_u64..).take_while(|_| board.is_loading()) {
        let id = CommandId { agency, client, number };
        let set = Action::Set(number.to_le_bytes()[..].into());
        let order = Order::Entity(hot[number as usize % hot.len()], set);
        recent.push_front((id, note_order(stage, id, order, Sender::Echo)));
        recent.truncate(8);
        for (id, command) in &recent {
            wire.broadcast(*id, command, stage.tick_due(), &key);
        }
        wire.listen(300, |_, _| {});
    }
}

/// Orders others' entities retired, under a stranger's key, a server's or its own, and sends noise.
pub fn forge(stage: &Stage, board: &Board) {
    // Servers ignore the clients of an agency that forges, which would disarm its attacks.
    if stage.is_attacked {
        return;
    }
    let (mut wire, mut dice) = (Wire::new(stage, stage.intruder), stage.dice("forger"));
    let own = stage.key(Party::Agency(stage.intruder));
    let keys = [new_key(), stage.key(Party::Server(ServerId(0))), own];
    for number in (1_u64..).take_while(|_| board.is_loading()) {
        wire.listen(500, |_, _| {});
        // Its own agency too, in case a server turns the others away for the connection alone.
        let (agency, keys) = match number % 2 {
            0 => (COMMANDERS[0], &keys[..]),
            _ => (stage.intruder, &keys[..2]),
        };
        let id = CommandId { agency, client: ClientId(2), number };
        let order = Order::Entity(stage.hot(agency)[0], Action::Retire);
        let command = note_order(stage, id, order, Sender::Forger);
        wire.broadcast(id, &command, stage.tick_due(), keys.choose(&mut dice).expect("a key"));

        let server = ServerId(dice.random_range(0..stage.world.edition().servers().len() as u16));
        let mut noise = dice.random::<[u8; 32]>();
        noise[0] %= 8;
        wire.endpoint.send(Link::Server(server), &noise[..dice.random_range(0..32)]);
    }
}
