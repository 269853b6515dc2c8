//! Finds out whether a stream that is behind would do better at another replica, without asking any
//! for blocks.
//!
//! Time alone cannot tell a silent replica from a stalled group or an overloaded one. So the replicas
//! are asked again and again how far they are. In a stall none is ahead of the stream, and in an overload
//! the answers are as slow as the blocks. The stream's source is left only if f+1 of them, and so an
//! honest one, have said several times that they have what it does not send.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use baton_protocol::*;

use crate::{
    present::{Query, RollCall},
    servers::Servers,
    tuning::{
        ANSWERS_ALONE, ANSWERS_TOGETHER, CATCH_UP_SPEEDUP, CHANGES_REMEMBERED, ROLL_CALL_AGAIN,
        TURN_MAX,
    },
};

/// Where a stream is, and whom it relies on.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub region: RegionId,
    pub next: Tick,
    pub source: ServerId,
    /// The least time that a source is given, by the size of the blocks.
    pub patience: Duration,
}

pub(super) enum Finding {
    /// Leave the source for this replica.
    Change(ServerId),
    /// Ask this replica as well, or again if it is the source. Too few bear it out, so it may be lying,
    /// and the source is kept.
    Try(ServerId),
}

struct Witness {
    asked: Query,
    /// `None` until it answers, and while it does not vote, since it then does not say.
    reached: Option<Tick>,
    /// How many answers in a row left it open that it has the stream's next block.
    times_ahead: u32,
}

/// What the group had at one moment, and the stream had not.
#[derive(Clone, Copy)]
struct Debt {
    since: Moment,
    from: Tick,
    to: Tick,
}

#[derive(Default)]
pub(super) struct Inquiry {
    witnesses: BTreeMap<ServerId, Witness>,
    debt: Option<Debt>,
    /// The source has gone past the next block, and will not come back to it.
    has_skipped: bool,
    /// When to look at the answers and ask again.
    wake: Moment,
    /// When sources were lately given up. After f+1 of them an honest one has been too slow, so the
    /// fault is in the link or the client, and further changes would only cost time.
    changes: VecDeque<Moment>,
}

impl Inquiry {
    pub fn wake(&self) -> Moment {
        self.wake
    }

    /// Forgets the answers, because the stream has another source or needs none.
    pub fn adjourn(&mut self) {
        self.witnesses.clear();
        (self.debt, self.has_skipped) = (None, false);
    }

    pub fn on_skip(&mut self) {
        self.has_skipped = true;
    }

    /// A replica has sent the next block, so its own word that it has more is nothing against it.
    pub fn on_block(&mut self, from: ServerId) {
        self.has_skipped = false;
        self.witnesses.entry(from).and_modify(|witness| witness.times_ahead = 0);
    }

    /// `allowed` says which replicas may be turned to.
    pub fn step(
        &mut self,
        now: Now,
        reading: Reading,
        roll_call: &mut RollCall,
        servers: &mut Servers,
        allowed: impl Fn(ServerId) -> bool,
    ) -> Option<Finding> {
        if now.steady < self.wake {
            return None;
        }
        self.wake = now.steady + ROLL_CALL_AGAIN;
        self.changes.retain(|at| now.steady - *at < CHANGES_REMEMBERED);
        self.ask(now, reading, roll_call, servers);

        let world = servers.world();
        if self.has_skipped
            && self.changes.len() <= world.f()
            && let Some(change) = self.change(now, reading, world, &allowed)
        {
            return Some(change);
        }
        let vouched = self.vouched(world.f());
        self.debt.take_if(|debt| debt.to < reading.next);
        let Some(debt) = self.debt.or_else(|| self.open_debt(now, reading, vouched)) else {
            return self.lone_claim(reading, allowed);
        };
        if self.accusers() <= world.f() {
            return self.lone_claim(reading, allowed);
        }
        if now.steady - debt.since < self.turn(reading, world.f()) {
            return None;
        }
        if self.has_gained(now, debt, reading.next, vouched, world) {
            self.debt = None;
            self.open_debt(now, reading, vouched);
            return None;
        }
        self.change(now, reading, world, allowed)
    }

    /// The seats that have the next block take turns, so that no liar can put itself forward.
    fn change(
        &mut self,
        now: Now,
        Reading { region, next, source, .. }: Reading,
        world: &World,
        allowed: impl Fn(ServerId) -> bool,
    ) -> Option<Finding> {
        let group = world.edition().group(region);
        let mut in_turn = group.iter().chain(group).copied().skip_while(|it| *it != source);
        let has_next = |it| self.witnesses.get(&it).is_some_and(|it| it.reached >= Some(next));
        let successor = in_turn.find(|it| *it != source && has_next(*it) && allowed(*it))?;
        self.changes.push_back(now.steady);
        Some(Finding::Change(successor))
    }

    /// Takes in the answers that have come, and asks those replicas again.
    fn ask(&mut self, now: Now, reading: Reading, roll_call: &mut RollCall, servers: &mut Servers) {
        let Reading { region, next, .. } = reading;
        let query = roll_call.begin_lately(now);
        for server in servers.world().edition().group(region) {
            let unasked = Witness { asked: query, reached: None, times_ahead: 0 };
            self.witnesses.entry(*server).or_insert(unasked);
        }
        self.witnesses.retain(|server, _| servers.may_serve(now, region, *server));
        for (server, witness) in &mut self.witnesses {
            if witness.asked < query && roll_call.has_answered(*server, witness.asked) {
                let reached = roll_call.reached(region, *server);
                let is_ahead = reached.is_none_or(|tick| tick >= next);
                let times_ahead = if is_ahead { witness.times_ahead + 1 } else { 0 };
                *witness = Witness { asked: query, reached, times_ahead };
            }
            if !roll_call.has_answered(*server, witness.asked) {
                roll_call.ask(now, *server, witness.asked, servers);
            }
        }
    }

    /// A tick that an honest replica has reached.
    fn vouched(&self, f: usize) -> Tick {
        let mut ticks = Vec::from_iter(self.witnesses.values().filter_map(|it| it.reached));
        ticks.sort_unstable();
        ticks.into_iter().rev().nth(f).unwrap_or_default()
    }

    fn open_debt(&mut self, now: Now, reading: Reading, vouched: Tick) -> Option<Debt> {
        if vouched >= reading.next.max(Tick(1)) {
            self.debt = Some(Debt { since: now.steady, from: reading.next, to: vouched });
            self.witnesses.values_mut().for_each(|witness| witness.times_ahead = 0);
        }
        self.debt
    }

    /// How many have had time to say several times that they have the next block. The source has had
    /// as long to send it, however overloaded they all are.
    fn accusers(&self) -> usize {
        let accuses = |it: &&Witness| it.reached.is_some() && it.times_ahead >= ANSWERS_TOGETHER;
        self.witnesses.values().filter(accuses).count()
    }

    /// How long a source has to pay a debt, or to gain on the group.
    fn turn(&self, reading: Reading, f: usize) -> Duration {
        let doublings = self.changes.len().saturating_sub(f) as u32;
        reading.patience.saturating_mul(2u32.saturating_pow(doublings)).min(TURN_MAX)
    }

    /// A source must catch up briskly, unless that has lately proved too much for an honest one.
    fn has_gained(&self, now: Now, debt: Debt, next: Tick, vouched: Tick, world: &World) -> bool {
        let (read, committed) = (next.since(debt.from), vouched.since(debt.to));
        if self.changes.len() > world.f() {
            return read > committed;
        }
        let elapsed = ((now.steady - debt.since) * world.tick_hz()).as_secs() as u32;
        read / CATCH_UP_SPEEDUP >= committed.max(elapsed).max(1)
    }

    /// A replica that has long been ahead, when too few others are ahead or in reach to bear it out.
    fn lone_claim(
        &mut self,
        reading: Reading,
        allowed: impl Fn(ServerId) -> bool,
    ) -> Option<Finding> {
        let (server, witness) = self.witnesses.iter_mut().find(|(server, witness)| {
            let times = witness.times_ahead;
            times >= ANSWERS_ALONE
                && ROLL_CALL_AGAIN * times >= 2 * reading.patience
                && allowed(**server)
        })?;
        witness.times_ahead = 0;
        Some(Finding::Try(*server))
    }
}
