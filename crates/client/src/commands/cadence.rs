//! When to send: once a tick, as late as will still make the tick.

use std::{mem, sync::Arc};

use baton_protocol::*;

/// How long before a tick is due its commands leave, in microseconds.
const LEAD_MIN: i64 = PROPOSAL_LEAD.as_micros() as i64 + 1_000;
const LEAD_FIRST: i64 = LEAD_MIN + 4_000;
const LEAD_MAX: i64 = 100_000;
/// What a tick's worth of misses adds to the lead, and of hits takes off. They balance when one
/// command in 400 misses, which keeps the misses out of the 99th percentile.
const LEAD_RISE: i64 = 2_000;
const LEAD_FALL: i64 = LEAD_RISE / 400;
/// A lead above this costs every command dear, and is mostly the memory of a fault. So after
/// this many ticks without a miss, it also loses a fiftieth of the excess in each tick.
const LEAD_USUAL: i64 = LEAD_MIN + 7_000;
const CALM_TICKS: u32 = 80;
/// A command that is later than this met a stall or a quota, which no lead would have helped.
const NEAR_MISS_TICKS: u32 = 2;

pub(super) struct Cadence {
    world: Arc<World>,
    lead_us: i64,
    /// The tick that the next flush is for.
    aim: Tick,
    /// The newest certified tick, which a slow clock would put in the future.
    newest: Tick,
    last_miss: Tick,
    hits: i64,
    misses: i64,
}

impl Cadence {
    pub fn new(world: Arc<World>) -> Self {
        Self {
            world,
            lead_us: LEAD_FIRST,
            aim: Tick(0),
            newest: Tick(0),
            last_miss: Tick(0),
            hits: 0,
            misses: 0,
        }
    }

    /// The newest tick that is due or known to have happened, as `seen` has. A claim far ahead of
    /// the clock is not believed, or one forged block would hold up every command.
    pub fn present(&self, now: Now, seen: Tick) -> Tick {
        let clock = self.world.tick_at(now.unix_us);
        let seen = Some(seen).filter(|seen| *seen <= clock.plus(COMMANDS_LIFE_TICKS));
        clock.max(self.newest).max(seen.unwrap_or_default())
    }

    pub fn on_tick(&mut self, now: Now, tick: Tick) {
        self.newest = self.present(now, tick).min(tick).max(self.newest);
    }

    pub fn on_answer(&mut self, aim: Tick, tick: Tick) {
        match tick.since(aim) {
            0 => self.hits += 1,
            1..=NEAR_MISS_TICKS => self.misses += 1,
            _ => {}
        }
    }

    /// Aims at the first tick that it is not too late for.
    pub fn resume(&mut self, now: Now) {
        self.aim = self.world.tick_at(now.unix_us.saturating_add(self.lead_us)).next();
    }

    pub fn next_flush(&self, now: Now) -> Moment {
        now.moment_of(self.world.due_us(self.aim) - self.lead_us)
    }

    /// The tick to aim at, if it is time to flush.
    pub fn take_flush(&mut self, now: Now) -> Option<Tick> {
        if self.aim > self.world.tick_at(now.unix_us.saturating_add(2 * LEAD_MAX)).plus(2) {
            // The clock has been set back.
            self.resume(now);
        }
        if now.steady < self.next_flush(now) {
            return None;
        }
        let (hits, misses) = (mem::take(&mut self.hits), mem::take(&mut self.misses));
        let change = (misses * LEAD_RISE - hits * LEAD_FALL) / (hits + misses).max(1);
        if misses > 0 {
            self.last_miss = self.aim;
        }
        let is_calm = self.aim.since(self.last_miss) > CALM_TICKS;
        let fading = if is_calm { (self.lead_us - LEAD_USUAL).max(0) / 50 } else { 0 };
        self.lead_us = (self.lead_us + change - fading).clamp(LEAD_MIN, LEAD_MAX);
        let flushed = self.aim;
        self.resume(now);
        self.aim = self.aim.max(flushed.next());
        Some(flushed.max(self.present(now, Tick(0)).next()))
    }
}
