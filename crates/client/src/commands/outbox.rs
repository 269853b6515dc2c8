//! One tick's commands on the wire: one signature for each agency and crew, one frame for each server.

use std::{collections::BTreeMap, mem};

use baton_protocol::{
    AgencyId, CLIENT_FRAME_BYTES_MAX, COMMANDS_BYTES_MAX, Command, Commands, EditionId, Hashed,
    Now, Order, Request, Seal, SecretKey, ServerId, SignedCommands, Tick, World, encoded_len,
};
use smallvec::SmallVec;

use super::{watch::RegionWatches, window::Window};
use crate::{Unwritten, servers::Servers, tuning::ENVELOPE_BYTES};

/// A list that is being filled.
pub(super) struct Load {
    pub list: Vec<Command>,
    bytes: usize,
    /// How many commands it may hold.
    room: usize,
    /// It takes no more once it has this many bytes.
    bytes_full: usize,
}

impl Load {
    pub fn new(window: &Window) -> Self {
        let (room, bytes_full) = (window.commands_max, window.list_bytes());
        Self { list: Vec::new(), bytes: 0, room, bytes_full }
    }

    pub fn is_full(&self) -> bool {
        self.list.len() >= self.room || self.bytes >= self.bytes_full
    }

    /// Takes the command if it fits, and says whether it did. If not, the list is full.
    pub fn offer(&mut self, command: Command) -> bool {
        let bytes = self.bytes + encoded_len(&command);
        let fits = !self.is_full()
            && (self.list.is_empty() || bytes + ENVELOPE_BYTES <= COMMANDS_BYTES_MAX);
        if fits {
            self.bytes = bytes;
            self.list.push(command);
        } else {
            self.room = 0;
        }
        fits
    }
}

pub(super) struct Outbox {
    pub keys: BTreeMap<AgencyId, SecretKey>,
    /// The lists that have yet to leave, and the tick that they were meant for.
    lists: Vec<Hashed<Commands>>,
    aim: Tick,
    /// The caller has yet to write those lists down. See [`Options::writes_ahead`](crate::Options).
    pub is_held: bool,
    /// The last tick in which a copy which has been signed may take effect.
    pub signed_until: Option<Tick>,
}

impl Outbox {
    pub fn new(keys: BTreeMap<AgencyId, SecretKey>) -> Self {
        Self { keys, lists: Vec::new(), aim: Tick(0), is_held: false, signed_until: None }
    }

    /// The copies for which the lists are held. The end of a wait is no copy.
    pub fn unwritten(&self) -> impl Iterator<Item = Unwritten> {
        self.lists.iter().filter(|_| self.is_held).flat_map(|list| {
            let (region, last_tick) = (list.region, list.last_tick());
            let copies = list.list.iter().filter(|it| !matches!(it.order, Order::StopWaiting(_)));
            copies.map(move |copy| {
                let copy = Command { order: copy.order.unguarded().clone(), ..*copy };
                Unwritten { region, last_tick, copy }
            })
        })
    }

    pub fn put(&mut self, aim: Tick, lists: Vec<Hashed<Commands>>, must_hold: bool) {
        assert!(self.lists.is_empty(), "a list would be lost");
        (self.is_held, self.lists, self.aim) = (must_hold, lists, aim);
        // A caller with nothing to write confirms nothing.
        let has_unwritten = self.unwritten().next().is_some();
        self.is_held = has_unwritten;
    }

    /// Sends the lists unless they are held, and with them any that seem lost in the send for `aim`.
    pub fn flush(
        &mut self,
        (now, aim): (Now, Option<Tick>),
        watches: &mut RegionWatches,
        servers: &mut Servers,
    ) {
        let (world, mut frames) = (servers.world().clone(), Frames::default());
        if let Some(aim) = aim {
            watches.each_window(|read, window| {
                for (signed, to) in window.take_lost(now, (read, aim), servers) {
                    frames.add(self.under_present_key(&world, signed), &to);
                }
            });
        }
        for signed in if self.is_held { Vec::new() } else { self.seal(&world) } {
            // Every replica gets each list, so that they can all see if the leader leaves it out.
            let Commands { region, agency, .. } = *signed.commands;
            frames.add(signed.clone(), world.edition().group(region));
            if let Some(window) = watches.window_mut(region, agency) {
                window.on_sent(now.steady, self.aim, servers.clock.distance_ticks(now), signed);
            }
        }
        frames.send(servers);
    }

    /// A list may have been lost because its region no longer takes the key that signed it.
    fn under_present_key(&self, world: &World, mut signed: SignedCommands) -> SignedCommands {
        let SignedCommands { commands, seal } = &mut signed;
        if world.edition().has_changed_key(commands.agency, EditionId::FIRST) {
            let key = &self.keys[&commands.agency];
            *seal = Seal::all(key, world.id(), seal.sequence, &[commands.hash()]).remove(0);
        }
        signed
    }

    fn seal(&mut self, world: &World) -> Vec<SignedCommands> {
        // A server gets every leaf of a tree or none, so the signature is all the proof that it needs.
        let mut trees = BTreeMap::<_, Vec<_>>::new();
        for list in mem::take(&mut self.lists) {
            let mut crew = SmallVec::<[_; 8]>::from_slice(world.edition().group(list.region));
            crew.sort_unstable();
            trees.entry((list.agency, crew)).or_default().push(list);
        }
        let mut sealed = Vec::new();
        for ((agency, _), all) in trees {
            let leaves = Vec::from_iter(all.iter().map(Hashed::hash));
            let seals = Seal::all(&self.keys[&agency], world.id(), self.aim.0.into(), &leaves);
            self.signed_until = self.signed_until.max(all.iter().filter_map(acts_until).max());
            let pairs = all.into_iter().zip(seals);
            sealed.extend(pairs.map(|(commands, seal)| SignedCommands { commands, seal }));
        }
        sealed
    }
}

fn acts_until(commands: &Hashed<Commands>) -> Option<Tick> {
    commands.list.iter().map(|copy| copy.valid_until.min(commands.last_tick())).max()
}

/// The lists that are about to leave.
#[derive(Default)]
struct Frames {
    /// Each with its size on the wire.
    lists: Vec<(SignedCommands, usize)>,
    /// The indices of each server's.
    shares: BTreeMap<ServerId, Vec<usize>>,
}

impl Frames {
    fn add(&mut self, signed: SignedCommands, to: &[ServerId]) {
        to.iter().for_each(|it| self.shares.entry(*it).or_default().push(self.lists.len()));
        let size = signed.commands.size() + encoded_len(&signed.seal);
        self.lists.push((signed, size));
    }

    /// Servers with the same share, as a crew's are, have their frames made once.
    fn send(self, servers: &mut Servers) {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        self.shares.into_iter().for_each(|(to, share)| alike.entry(share).or_default().push(to));
        for (share, to) in alike {
            let (mut frame, mut bytes) = (Vec::with_capacity(share.len()), 0);
            for (signed, size) in share.into_iter().map(|index| &self.lists[index]) {
                if bytes + size + ENVELOPE_BYTES > CLIENT_FRAME_BYTES_MAX {
                    servers.send_to_all(&to, Request::Commands(mem::take(&mut frame)));
                    bytes = 0;
                }
                frame.push(signed.clone());
                bytes += size;
            }
            servers.send_to_all(&to, Request::Commands(frame));
        }
    }
}
