//! One tick's commands on the wire: one signature for each agency, one frame for each server.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use baton_protocol::*;

use super::{Commander, RegionWatches, Target};
use crate::{
    feed::Feeds,
    locate::{Locator, Seeker},
    servers::Servers,
    tuning::{ENVELOPE_BYTES, LISTS_PER_S_MAX, REVIEWS_MAX, STALL_SEARCHES_MAX},
    update::Updates,
};

/// What one agency sends to one region.
struct Load {
    list: Vec<Command>,
    bytes: usize,
    /// How many commands it may hold.
    room: usize,
    /// It takes no more once it has this many bytes.
    bytes_full: usize,
}

impl Load {
    fn new(room: usize, quotas: &Quotas, tick_hz: u32) -> Self {
        let bytes_full = quotas.command_bytes_per_s.div_ceil(tick_hz.min(LISTS_PER_S_MAX)) as usize;
        Self { list: Vec::new(), bytes: 0, room, bytes_full }
    }

    fn fits(&self, command: &Command) -> bool {
        self.list.len() < self.room
            && self.bytes < self.bytes_full
            && self.bytes + encoded_len(command) + ENVELOPE_BYTES <= COMMANDS_BYTES_MAX
    }

    fn push(&mut self, command: Command) {
        self.bytes += encoded_len(&command);
        self.list.push(command);
    }
}

type Loads = BTreeMap<(AgencyId, RegionId), Load>;

impl Commander {
    pub fn step(
        &mut self,
        now: Now,
        servers: &mut Servers,
        feeds: &mut Feeds,
        locator: &mut Locator,
        updates: &mut Updates,
    ) -> Moment {
        assert_eq!(self.queues.is_empty(), self.queued.is_empty(), "every command is in a queue");
        if self.queues.is_empty() {
            return Moment::NEVER;
        }
        if !servers.clock.is_confirmed() {
            // Connect to the commands' groups, to ask them the time. Their answers will wake the
            // session.
            let regions = BTreeSet::from_iter(self.queues.values().map(|queue| queue.place.region));
            regions.into_iter().for_each(|region| servers.want_group(now, region));
            return Moment::NEVER;
        }
        self.redate(now, &servers.clock, updates);
        if let Some(aim) = self.cadence.take_send(now) {
            self.review_queues(aim, feeds, locator);
            let loads = self.load(now, aim, servers);
            let sealed = self.seal(aim, loads, feeds);
            send(sealed, servers);
        }
        self.cadence.next_send(now)
    }

    fn review_queues(&mut self, aim: Tick, feeds: &mut Feeds, locator: &mut Locator) {
        let mut searches = STALL_SEARCHES_MAX;
        let turns = self.queues.len().div_ceil(REVIEWS_MAX);
        self.sends += 1;
        for (index, (key, queue)) in self.queues.iter_mut().enumerate() {
            let (region, has_turn) =
                (queue.place.region, index / REVIEWS_MAX == self.sends % turns);
            if has_turn {
                let crowded = self.watches.crowded(region, key.agency);
                queue.forget_silences_before(self.watches.prompt(region, key.agency));
                queue.check_silence(self.watches.seen(region), crowded, aim, &mut searches);
            }
            if let (Some(reach), Target::Entity(id)) = (queue.take_search(), key.target) {
                locator.ask(Seeker::Commands, id, reach);
            }
            // Subscribe to the region of a queue whose command seems not yet valid, so that the
            // region's own ticks can show when it is.
            let early_in = (has_turn && queue.is_early(aim)).then_some(region);
            for region in queue.awaited_source().into_iter().chain(early_in) {
                self.watches.cover(region, self.watches.aim(region, aim), feeds);
            }
        }
    }

    /// Fills this send's lists up to the agencies' quotas, taking first the queue that has waited
    /// longest. Queues with commands in flight come last, because what they send is wasted if those
    /// are turned away.
    fn load(&mut self, now: Now, by_clock: Tick, servers: &mut Servers) -> Loads {
        let unsent = self.queues.iter_mut().filter(|(_, queue)| queue.has_unsent());
        let ready = unsent.filter_map(|(key, queue)| {
            let aim = self.watches.aim(queue.place.region, by_clock);
            Some((queue.next(aim)?.number, aim, key, queue))
        });
        let mut ready: Vec<_> = ready.collect();
        ready.sort_by_key(|(number, _, _, queue)| (queue.has_in_flight(), *number));
        let mut loads = Loads::new();
        for (_, aim, key, queue) in ready {
            servers.want_group(now, queue.place.region);
            if !servers.reaches_group(now, queue.place.region) {
                continue;
            }
            let quotas = &self.world.edition().agency(key.agency).quotas;
            let empty_load = |watches: &mut RegionWatches, region| {
                let room = watches.room(region, key.agency, quotas.commands_max as usize, by_clock);
                Load::new(room, quotas, self.world.tick_hz())
            };
            for region in queue.earlier_owners() {
                let load = loads.entry((key.agency, region));
                let load = load.or_insert_with(|| empty_load(&mut self.watches, region));
                if let Some(command) = queue.next(aim).filter(|command| load.fits(command)) {
                    let after = key.replay.and(command.after);
                    load.push(Command { after, ..command.clone() });
                    queue.sent_to_earlier_owner(region, self.watches.aim(region, by_clock));
                }
            }
            let region = queue.place.region;
            let load = loads.entry((key.agency, region));
            let load = load.or_insert_with(|| empty_load(&mut self.watches, region));
            while let Some(command) = queue.next(aim).filter(|command| load.fits(command)) {
                let mut command = command.clone();
                let before = queue.advance(aim);
                if key.replay.is_none() {
                    command.after = before;
                }
                load.push(command);
            }
        }
        loads.retain(|_, load| !load.list.is_empty());
        loads
    }

    fn seal(&mut self, aim: Tick, loads: Loads, feeds: &mut Feeds) -> Vec<SignedCommands> {
        let client = self.client;
        let commands = loads.into_iter().map(|((agency, region), Load { list, .. })| {
            let tick = self.watches.aim(region, aim);
            self.watches.cover(region, tick, feeds);
            let commands = Commands { region, agency, client, tick, list };
            self.watches.on_sent(&commands);
            Hashed::new(commands)
        });
        // A server's lists are side by side in the tree, so that little else is needed to prove them.
        let mut commands: Vec<_> = commands.collect();
        commands.sort_by_cached_key(|it| {
            (it.agency, BTreeSet::from_iter(self.world.edition().group(it.region)))
        });
        let mut sealed = Vec::new();
        for all in commands.chunk_by(|a, b| a.agency == b.agency) {
            let leaves: Vec<_> = all.iter().map(Hashed::hash).collect();
            let key = &self.signers[&all[0].agency].key;
            let seals = Seal::all(key, self.world.id(), aim.0.into(), &leaves);
            let pairs = all.iter().cloned().zip(seals);
            sealed.extend(pairs.map(|(commands, seal)| SignedCommands { commands, seal }));
        }
        sealed
    }
}

/// Sends each list to every replica of its region, so that they can all see if the leader leaves it
/// out.
fn send(sealed: Vec<SignedCommands>, servers: &mut Servers) {
    let world = servers.world().clone();
    let mut frames = BTreeMap::<ServerId, (Vec<SignedCommands>, usize)>::new();
    for signed in sealed {
        let size = signed.commands.size() + encoded_len(&signed.seal);
        for server in world.edition().group(signed.commands.region) {
            let (list, bytes) = frames.entry(*server).or_default();
            if *bytes + size + ENVELOPE_BYTES > CLIENT_FRAME_BYTES_MAX {
                servers.send(*server, &Request::Commands(mem::take(list)));
                *bytes = 0;
            }
            list.push(signed.clone());
            *bytes += size;
        }
    }
    for (server, (list, _)) in frames {
        servers.send(server, &Request::Commands(list));
    }
}
