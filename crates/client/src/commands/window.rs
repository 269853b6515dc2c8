//! The lists that one agency has sent to one region and that are not answered yet, and how much more
//! it may send.
//!
//! A region takes an agency's commands only as fast as its budget, the block and the network allow,
//! and the agency's other clients share all three. The window need not know which of them is the
//! limit. It grows while its lists are answered promptly, and shrinks when they wait. So a backlog
//! waits in the client, where it costs nothing and can follow an entity that moves.
//!
//! But a list also waits if it just misses its tick, or if the leader holds it for as long as it can
//! without blame. No smaller window cures that, so a small one puts up with a longer wait.
//!
//! A list stays in the window until it is answered or has expired. If it seems lost, the same signed
//! list is sent again. A replica knows a list by its hash, so that never costs any budget.

use baton_protocol::*;

use crate::servers::Servers;
use crate::tuning::{
    FIRST_WINDOW_BYTES_EACH, FIRST_WINDOW_PARTS, LEAST_WINDOW_PARTS, LIST_BYTES_LEAST,
    LISTS_AFTER_LOSS, LISTS_IN_FLIGHT_MAX, LONE_LIST_BYTES, SILENCE_DOUBLINGS_MAX, SILENCE_TICKS,
    TARGET_WAIT_TICKS, UNEXPLAINED_WAIT_TICKS_MAX, WINDOW_BYTES_LEAST,
};

/// One list that a block could still take.
struct Flight {
    signed: SignedCommands,
    // These spare each answer and each block a look at every list, which would be a cache miss.
    answer: Answer,
    last_tick: Tick,
    size: usize,
    count: usize,
    /// The tick that it was meant for by the clock, until it is sent again.
    aim: Option<Tick>,
    /// The tick in which it should reach the replicas. That is its aim, unless they are far away.
    expected: Tick,
    /// When it was last sent.
    sent_at: Moment,
    /// The first tick whose block is built after the replicas have read it, once that is known.
    read_by: Option<Tick>,
    answered_at: Option<Tick>,
    /// The newest tick in which it had a reason to be unanswered.
    excused_to: Tick,
    /// A later list has been answered, so this one is not waiting its turn.
    is_overtaken: bool,
    /// Whether the window was at least half full with it. Only then is a larger one of any use.
    was_pressed: bool,
    /// The agency's budget was used up while it waited.
    was_throttled: bool,
}

/// The answer that stands for a list. A block takes a list whole, and no two lists in the window share a
/// copy, so it is the one to its first copy.
struct Answer {
    number: u64,
    not_before: Tick,
}

impl Answer {
    /// A call to stop waiting gets no answer of its own, and the wait may have ended before the list's tick.
    fn to(Commands { list, tick, .. }: &Commands) -> Self {
        match list.iter().find(|it| !matches!(it.order, Order::StopWaiting(_))) {
            Some(copy) => Self { number: copy.number, not_before: *tick },
            None => Self { number: list[0].number, not_before: Tick(0) },
        }
    }
}

impl Flight {
    fn is_answered_by(&self, number: u64, tick: Tick) -> bool {
        self.answer.number == number && self.answer.not_before <= tick
    }

    /// The wait at which it leaves its window as it is, if that has shrunk to one part in `parts`.
    fn target_wait(&self, parts: usize) -> u32 {
        let parts = if self.was_throttled { 1 } else { parts as u32 };
        TARGET_WAIT_TICKS.saturating_mul(parts).min(UNEXPLAINED_WAIT_TICKS_MAX)
    }
}

#[derive(Default)]
pub(super) struct Window {
    /// How many bytes of lists may be unanswered.
    bytes: usize,
    first_bytes: usize,
    mempool_bytes: usize,
    /// A region drops a longer list in silence.
    pub commands_max: usize,
    /// In the order of sending.
    flights: Vec<Flight>,
    /// The sends that have repeated a list since one was last answered.
    silences: u32,
    /// Until this many more lists are answered, only one is sent at a time.
    one_at_a_time: u32,
    /// The newest tick that answered one of its lists, or in which the agency's budget was used up.
    pub progress: Tick,
    /// Whether commands may have been left out of its last list for want of room.
    pub was_filled: bool,
}

impl Window {
    /// It is shut until it has been fitted.
    pub fn new(world: &World) -> Self {
        Self { mempool_bytes: world.limits().mempool_bytes as usize, ..Self::default() }
    }

    /// Goes by the least of these quotas. What was learnt under others is forgotten.
    pub fn fit<'a>(&mut self, quotas: impl Iterator<Item = &'a Quotas> + Clone) {
        let least = |of: fn(&Quotas) -> u32| quotas.clone().map(of).min().unwrap_or(0) as usize;
        self.commands_max = least(|it| it.commands_max);
        let bytes = (least(|it| it.command_bytes_per_s) / FIRST_WINDOW_PARTS)
            .min(self.commands_max.saturating_mul(FIRST_WINDOW_BYTES_EACH))
            .min(most(self.mempool_bytes))
            .max(WINDOW_BYTES_LEAST);
        if bytes != self.first_bytes {
            (self.bytes, self.first_bytes) = (bytes, bytes);
        }
    }

    /// The size at which a new list is full, or 0 if none may be sent.
    ///
    /// A list may always take half the window, however little of it is free. Otherwise each short
    /// list would be followed by one as short, and a backlog would pay for a list per command.
    pub fn list_bytes(&self) -> usize {
        let lists_max = if self.one_at_a_time > 0 { 1 } else { LISTS_IN_FLIGHT_MAX };
        let is_open = self.flights.len() < lists_max
            && self.used_bytes() < self.bytes
            // A replica drops what it is sent while this much of the agency's is waiting.
            && self.flights.iter().map(|it| SignedCommands::footprint_of(it.size)).sum::<usize>() < self.mempool_bytes;
        if is_open { (self.bytes / 2).max(LIST_BYTES_LEAST) } else { 0 }
    }

    fn used_bytes(&self) -> usize {
        self.flights.iter().map(|flight| flight.size).sum()
    }

    pub fn lists(&self) -> impl Iterator<Item = &Hashed<Commands>> {
        self.flights.iter().map(|flight| &flight.signed.commands)
    }

    /// Whether it holds a full list. Then an answer that is late may have waited for room.
    fn has_backlog(&self) -> bool {
        self.flights.iter().any(|it| it.count >= self.commands_max || it.size >= self.bytes / 2)
    }

    /// `distance` is how many whole ticks a frame takes to reach the servers.
    pub fn on_sent(&mut self, now: Moment, aim: Tick, distance: u32, signed: SignedCommands) {
        let used = self.used_bytes() + signed.commands.size();
        self.flights.push(Flight {
            answer: Answer::to(&signed.commands),
            last_tick: signed.commands.last_tick(),
            size: signed.commands.size(),
            count: signed.commands.list.len(),
            aim: Some(aim),
            expected: aim.max(signed.commands.tick).plus(distance),
            sent_at: now,
            read_by: None,
            answered_at: None,
            excused_to: signed.commands.tick,
            is_overtaken: false,
            was_pressed: used >= self.bytes / 2,
            was_throttled: false,
            signed,
        });
    }

    /// Notes that the lists of the send for `aim` left too late for any tick before `reached`. The client's own delay
    /// is no wait in the region, and a smaller window would not shorten it.
    pub fn on_left_late(&mut self, aim: Tick, reached: Tick) {
        for flight in self.flights.iter_mut().filter(|it| it.aim == Some(aim)) {
            flight.expected = flight.expected.plus(reached.since(aim));
        }
    }

    /// Notes an answer to one of our commands.
    ///
    /// Returns the list's aim, if the answer shows whether it left in time for that. Leaving earlier
    /// would not help one that was lost or waited for room.
    pub fn on_answer(&mut self, number: u64, tick: Tick) -> Option<Tick> {
        let index = self.flights.iter().position(|it| it.is_answered_by(number, tick))?;
        self.flights[index].answered_at.get_or_insert(tick);
        self.flights[..index].iter_mut().for_each(|earlier| earlier.is_overtaken = true);
        (self.silences, self.one_at_a_time) = (0, self.one_at_a_time.saturating_sub(1));
        self.on_busy(tick);
        self.flights[index].aim.filter(|_| !self.has_backlog())
    }

    /// Notes that a command came out of order. If that is because a list was lost, the next may be
    /// lost too, and all that is sent behind it would use up budget for nothing.
    pub fn on_out_of_order(&mut self) {
        if self.flights.iter().any(|flight| flight.is_overtaken && flight.answered_at.is_none()) {
            self.one_at_a_time = LISTS_AFTER_LOSS;
        }
    }

    /// Notes a tick in which the agency's budget was used up.
    pub fn on_throttled(&mut self, tick: Tick) {
        self.flights.iter_mut().for_each(|flight| flight.was_throttled = true);
        self.on_busy(tick);
    }

    /// Notes a tick in which the region may have had no room for the lists that it left out.
    fn on_busy(&mut self, tick: Tick) {
        self.progress = tick;
        for flight in self.flights.iter_mut().filter(|flight| !flight.is_overtaken) {
            flight.excused_to = flight.excused_to.max(tick);
        }
    }

    /// The lists to send again in the send for tick `aim`, each with the replicas to send it to.
    ///
    /// A list can be lost with a connection, or dropped by a replica that is catching up or whose
    /// mempool is full. But silence may also mean that the link is full, and a repeat would make that
    /// worse. So a list is lost only if f+1 replicas have read past it, and a block that was built
    /// after that still lacks it.
    pub fn take_lost(
        &mut self,
        now: Now,
        (seen, aim): (Tick, Tick),
        servers: &mut Servers,
    ) -> Vec<(SignedCommands, Vec<ServerId>)> {
        let patience = SILENCE_TICKS << self.silences.min(SILENCE_DOUBLINGS_MAX);
        let mut lost = Vec::new();
        for flight in self.flights.iter_mut().filter(|it| seen >= it.excused_to.plus(patience)) {
            let mut readers =
                servers.world().edition().group(flight.signed.commands.region).to_vec();
            readers.retain(|server| servers.has_read(now, *server, flight.sent_at));
            if readers.len() > servers.world().f() && seen >= *flight.read_by.get_or_insert(aim) {
                (flight.sent_at, flight.read_by, flight.aim) = (now.steady, None, None);
                (flight.excused_to, flight.is_overtaken) = (aim.max(seen), false);
                lost.push((flight.signed.clone(), readers));
            }
        }
        self.silences = self.silences.saturating_add((!lost.is_empty()).into());
        lost
    }

    /// Removes the lists that no block after `seen` can take, and resizes the window by how they
    /// fared. `on_spent` is told of each, and says how many of its commands must be sent again.
    /// Returns whether a list has expired.
    pub fn take_spent(&mut self, seen: Tick, mut on_spent: impl FnMut(&Commands) -> usize) -> bool {
        let mut has_expired = false;
        let is_spent =
            |flight: &mut Flight| flight.answered_at.is_some() || flight.last_tick <= seen;
        for flight in self.flights.extract_if(.., is_spent) {
            let Flight { size, count, .. } = flight;
            let useful = size * (count - on_spent(&flight.signed.commands)) / count;
            has_expired |= flight.answered_at.is_none();
            // A prompt list makes room for half as much again. If the window doubled, it would be
            // as large as the agency's savings when those ran out, and its lists would expire.
            let target = flight.target_wait(self.first_bytes.div_ceil(self.bytes));
            let earned = match flight.answered_at.unwrap_or(seen).since(flight.expected) {
                wait if wait < target => useful + useful / 2,
                wait => useful * target as usize / wait as usize,
            };
            let ceiling =
                if flight.was_pressed { most(self.mempool_bytes) } else { self.first_bytes };
            let least = (self.first_bytes / LEAST_WINDOW_PARTS).max(WINDOW_BYTES_LEAST);
            self.bytes =
                (self.bytes + earned).saturating_sub(size).min(ceiling.max(self.bytes)).max(least);
        }
        has_expired
    }
}

/// The largest window whose lists fit in a replica's mempool once they are decoded. A mempool that is
/// not full takes one more list however long, so a tiny one is no reason to cut a list short.
fn most(mempool_bytes: usize) -> usize {
    (mempool_bytes / 4).max(2 * LONE_LIST_BYTES)
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    /// The window after twenty full lists. Each leaves so many ticks late, and then waits so many.
    fn bytes_after(own_delay: u32, wait: u32) -> usize {
        let fixture = Fixture::grid(1, 1, 1);
        let mut window = Window::new(&fixture.world);
        window.fit([Quotas::DEFAULT].iter());
        for aim in (1..=20).map(|it| Tick(50 * it)) {
            let (valid_from, valid_until) = (aim, aim.plus(50));
            let order = Order::Entity(EntityId(0), Action::Retire);
            let command = Command { number: 1, after: None, valid_from, valid_until, order };
            let list = vec![command.clone(); window.list_bytes() / encoded_len(&command) + 1];
            let (region, agency, client) = (RegionId(0), AgencyId(0), ClientId(1));
            let commands = Hashed::new(Commands { region, agency, client, tick: aim, list });
            let seal =
                Seal::all(&fixture.agency_keys[0], fixture.world.id(), 1, &[commands.hash()])
                    .remove(0);
            window.on_sent(Moment(0), aim, 0, SignedCommands { commands, seal });
            window.on_left_late(aim, aim.plus(own_delay));
            let answered = aim.plus(own_delay + wait);
            window.on_answer(1, answered);
            window.take_spent(answered, |_| 0);
        }
        window.bytes
    }

    #[test]
    fn a_window_goes_by_the_wait_in_its_region_and_not_by_the_clients_own_delay() {
        assert_eq!(bytes_after(6, 0), most(2 << 20));
        assert_eq!(bytes_after(6, 6), bytes_after(0, 6));
        assert!(bytes_after(0, 6) < 50_000);
    }
}
