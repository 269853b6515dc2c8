//! Finds out whether a stream that is behind would do better at another replica, without asking any
//! for blocks.
//!
//! Time alone cannot tell a silent replica from a stalled group or an overloaded one. So the replicas
//! are asked again and again how far they are. In a stall none is ahead of the stream, and in an overload
//! the answers are as slow as the blocks. The stream's source is left only if f+1 of them, and so an
//! honest one, have said several times that they have what it does not send.
//!
//! A replica *trails* if by its own word it lacks what f+1 had before it was asked. That says nothing of
//! the link, so it gets no long turn, and the others are turned to first.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use baton_protocol::*;

use crate::{
    present::{Query, RollCall},
    servers::Servers,
    tuning::{
        ANSWERS_ALONE, ANSWERS_TOGETHER, CATCH_UP_SPEEDUP, CHANGES_REMEMBERED, LONG_TURN,
        RECENT_TICKS, ROLL_CALL_AGAIN, TRIAL_AFTER,
    },
};

/// Where a stream is, and whom it relies on.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub region: RegionId,
    pub next: Tick,
    pub source: ServerId,
    /// Whether the source has yet to send the one block that it was first asked for.
    pub is_new: bool,
    /// Whether the client is so late that the block may have come already.
    pub is_unread: bool,
    /// The least time that a source is given, by the size of the blocks.
    pub patience: Duration,
}

pub(super) enum Finding {
    /// Leave the source for this replica.
    Change(ServerId),
    /// Ask this replica as well, or again if it is the source. It may be no better, so the source is kept.
    Try(ServerId),
}

struct Witness {
    asked: Query,
    /// `None` until it answers, and while it does not vote, since it then does not say.
    reached: Option<Tick>,
    /// How many answers in a row left it open that it has the stream's next block.
    times_ahead: u32,
    /// What an honest replica had reached before it was last asked.
    expected: Tick,
    trails: bool,
}

/// What the group had at one moment, and the stream had not.
#[derive(Clone, Copy)]
struct Debt {
    since: Moment,
    from: Tick,
    to: Tick,
    /// How often another replica has been tried meanwhile.
    trials: u32,
}

#[derive(Default)]
pub(super) struct Inquiry {
    witnesses: BTreeMap<ServerId, Witness>,
    debt: Option<Debt>,
    /// The source has gone past the next block, and will not come back to it.
    has_skipped: bool,
    /// When to look at the answers and ask again.
    wake: Moment,
    /// When sources were lately given up as too slow. After f+1 of them an honest one has been too slow, so the
    /// fault is in the link or the client, and further changes would only cost time.
    changes: VecDeque<Moment>,
    /// Whose turn began last and when, once the first has ended.
    last_turn: Option<(ServerId, Moment)>,
    /// How long the source's first block took. The next ones wait in the same queue.
    first_wait: Duration,
}

impl Inquiry {
    pub fn wake(&self) -> Moment {
        self.wake
    }

    pub fn begin_turn(&mut self, now: Now, server: ServerId) {
        self.last_turn = Some((server, now.steady));
    }

    pub fn has_changed(&self) -> bool {
        self.last_turn.is_some()
    }

    /// Whether any replica has said that it has this tick.
    pub fn is_claimed(&self, tick: Tick) -> bool {
        self.witnesses.values().any(|witness| witness.reached >= Some(tick))
    }

    /// Whether an honest replica has lately been too slow.
    pub fn blames_link(&self, f: usize) -> bool {
        self.changes.len() > f
    }

    /// Forgets the answers, because the stream has another source or needs none.
    pub fn adjourn(&mut self) {
        self.witnesses.clear();
        (self.debt, self.has_skipped, self.first_wait) = (None, false, Duration::ZERO);
    }

    /// The source's time starts again, since it is only now being asked for the rest.
    pub fn on_awaited(&mut self, now: Now) {
        self.debt = None;
        self.first_wait = self.last_turn.map_or(Duration::ZERO, |(_, since)| now.steady - since);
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
        let has_gained = self.has_gained(now, debt, reading, vouched, world);
        if now.steady - debt.since < self.turn(debt, reading, world.f()) {
            let trial = self.trial(now, debt, reading, world, allowed);
            return trial.filter(|_| !has_gained && !reading.is_unread);
        }
        if has_gained {
            self.debt = None;
            self.open_debt(now, reading, vouched);
            return None;
        }
        let change = self.change(now, reading, world, allowed)?;
        match self.trails(reading.source) {
            // Its other regions are no better, and races are not to begin with it.
            true => servers.suspect(now, reading.source),
            false => self.changes.push_back(now.steady),
        }
        Some(change)
    }

    /// Whom to ask when the source has refused or is lost, if seats are taking turns. To go back to the
    /// best would be to go back to a liar that has just been left.
    pub fn next_in_turn(
        &mut self,
        now: Now,
        region: RegionId,
        servers: &Servers,
        allowed: impl Fn(ServerId) -> bool,
    ) -> Option<ServerId> {
        let mut seats = seats_after(self.last_turn?.0, region, servers.world());
        let next = seats.find(|it| allowed(*it) && !servers.is_lost(now, *it))?;
        self.begin_turn(now, next);
        Some(next)
    }

    fn change(
        &mut self,
        now: Now,
        reading: Reading,
        world: &World,
        allowed: impl Fn(ServerId) -> bool,
    ) -> Option<Finding> {
        let successor = self.successors(reading, world, allowed).next()?;
        self.begin_turn(now, successor);
        Some(Finding::Change(successor))
    }

    /// A long turn is for a full link, but the link may have become free. If so, the next block comes
    /// sooner from another replica. The source and f others include an honest one.
    fn trial(
        &mut self,
        now: Now,
        debt: Debt,
        reading: Reading,
        world: &World,
        allowed: impl Fn(ServerId) -> bool,
    ) -> Option<Finding> {
        if now.steady - debt.since < reading.patience * TRIAL_AFTER * (debt.trials + 1) {
            return None;
        }
        self.debt = Some(Debt { trials: debt.trials + 1, ..debt });
        let mut successors = self.successors(reading, world, allowed);
        successors.nth(debt.trials as usize % world.f().max(1)).map(Finding::Try)
    }

    /// The seats that have the next block take turns, so that no liar can put itself forward.
    fn successors(
        &self,
        Reading { region, next, source, .. }: Reading,
        world: &World,
        allowed: impl Fn(ServerId) -> bool,
    ) -> impl Iterator<Item = ServerId> {
        let has_next = move |it| self.witnesses.get(&it).is_some_and(|it| it.reached >= Some(next));
        let in_turn = seats_after(source, region, world);
        let mut all =
            Vec::from_iter(in_turn.filter(|it| *it != source && has_next(*it) && allowed(*it)));
        all.sort_by_key(|it| self.trails(*it));
        all.into_iter()
    }

    fn trails(&self, server: ServerId) -> bool {
        self.witnesses.get(&server).is_some_and(|it| it.trails)
    }

    /// Takes in the answers that have come, and asks those replicas again.
    fn ask(&mut self, now: Now, reading: Reading, roll_call: &mut RollCall, servers: &mut Servers) {
        let Reading { region, next, .. } = reading;
        let query = roll_call.begin_lately(now);
        for server in servers.world().edition().group(region) {
            let (reached, times_ahead, expected, trails) = Default::default();
            let unasked = Witness { asked: query, reached, times_ahead, expected, trails };
            self.witnesses.entry(*server).or_insert(unasked);
        }
        self.witnesses.retain(|server, _| servers.may_serve(now, region, *server));
        // The shared question may have left a moment ago, which is less than `RECENT_TICKS`.
        let expected = roll_call.vouched(region, servers.world());
        for (server, witness) in &mut self.witnesses {
            if witness.asked < query && roll_call.has_answered(*server, witness.asked) {
                let reached = roll_call.reached(region, *server);
                let is_ahead = reached.is_none_or(|tick| tick >= next);
                let times_ahead = if is_ahead { witness.times_ahead + 1 } else { 0 };
                let trails = reached.unwrap_or_default().plus(RECENT_TICKS) < witness.expected;
                *witness = Witness { asked: query, reached, times_ahead, expected, trails };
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
            self.debt =
                Some(Debt { since: now.steady, from: reading.next, to: vouched, trials: 0 });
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
    fn turn(&self, debt: Debt, reading: Reading, f: usize) -> Duration {
        if self.trails(reading.source) {
            return reading.patience;
        }
        // A new source's first block is behind those of the last, if they are still coming.
        let is_queued = reading.is_new && reading.next > debt.from;
        if is_queued || reading.is_unread || self.blames_link(f) {
            return LONG_TURN;
        }
        (2 * self.first_wait).clamp(reading.patience, LONG_TURN)
    }

    /// A source must catch up briskly, unless that has lately proved too much for an honest one.
    fn has_gained(
        &self,
        now: Now,
        debt: Debt,
        reading: Reading,
        vouched: Tick,
        world: &World,
    ) -> bool {
        let (read, committed) = (reading.next.since(debt.from), vouched.since(debt.to));
        if self.blames_link(world.f()) && !self.trails(reading.source) {
            return read > committed;
        }
        let elapsed = ((now.steady - debt.since) * world.tick_hz()).as_secs() as u32;
        read / CATCH_UP_SPEEDUP >= committed.max(elapsed).max(1)
    }

    /// A replica that has long been ahead, when too few others are ahead or in reach to bear it out.
    /// One answer is enough if the source itself says that it is far behind the stream.
    fn lone_claim(
        &mut self,
        reading: Reading,
        allowed: impl Fn(ServerId) -> bool,
    ) -> Option<Finding> {
        let Reading { source, next, patience, .. } = reading;
        let own_word = self.witnesses.get(&source).and_then(|witness| witness.reached);
        let is_source_behind = own_word.is_some_and(|tick| tick.plus(RECENT_TICKS) < next);
        let claims = self.witnesses.iter_mut().filter(|(server, witness)| {
            let times = witness.times_ahead;
            let is_lasting = times >= ANSWERS_ALONE && ROLL_CALL_AGAIN * times >= 2 * patience;
            let is_better = is_source_behind && times > 0 && witness.reached >= Some(next);
            (is_lasting || is_better) && allowed(**server)
        });
        // The oldest claim comes first, so that a liar's cannot be the one every time.
        let (server, witness) = claims.min_by_key(|(_, witness)| Reverse(witness.times_ahead))?;
        witness.times_ahead = 0;
        Some(Finding::Try(*server))
    }
}

/// Each of the region's seats once, ending with this server's if it has one.
fn seats_after(
    server: ServerId,
    region: RegionId,
    world: &World,
) -> impl Iterator<Item = ServerId> {
    let group = world.edition().group(region);
    let first = group.iter().position(|it| *it == server).map_or(0, |seat| seat + 1);
    group.iter().copied().cycle().skip(first).take(group.len())
}
