//! "Credit" of `lab/spec/region.md`, with its numbers as that page gives them.

use baton_protocol::World;

#[derive(Default)]
pub struct Credit {
    /// The allowance and the usual ticks.
    pace: Option<(i64, i64)>,
    /// The size that this tick has settled, and what the first and the last of it took.
    settled: Option<(i64, i64, i64)>,
    /// The ticks since the last one that settled anything.
    gap: i64,
}

fn divided_up(amount: i64, by: i64) -> i64 {
    (amount + by - 1) / by
}

fn first(world: &World) -> i64 {
    divided_up(world.limits().border_bytes_per_s.into(), world.tick_hz().into())
}

fn depth(world: &World, usual: i64) -> i64 {
    usual.max(4) + i64::from(world.limits().queue_ticks)
}

/// Of a release whose entities hold so many bytes.
pub fn size(held_bytes: i64) -> i64 {
    held_bytes - 64
}

impl Credit {
    /// Each pair is the size of the agency's releases, and that of all.
    pub fn has_room(&self, world: &World, open: [i64; 2], this_tick: [i64; 2]) -> bool {
        let (allowance, usual) = self.pace.unwrap_or((first(world), 0));
        let equal_part = allowance / world.edition().agencies().len() as i64;
        let fits_credit = open[0] < allowance * depth(world, usual) - open[1];
        let fits_tick = this_tick[1] < allowance || this_tick[0] < equal_part;
        open[0] < divided_up(first(world), 128) || fits_credit && fits_tick
    }

    pub fn settle(&mut self, size: i64, took: u32) {
        let took = took.max(1).into();
        let (before, oldest, _) = self.settled.unwrap_or((0, took, took));
        self.settled = Some((before + size, oldest, took));
    }

    pub fn end_tick(&mut self, world: &World, open: impl FnOnce() -> i64) {
        self.gap += 1;
        let Some((settled, oldest, took)) = self.settled.take() else { return };
        let gap = std::mem::take(&mut self.gap);
        let (open, least) = (open(), divided_up(first(world), 4));
        let was_overdue = took >= world.limits().open_ticks.into();
        self.pace = Some(match self.pace {
            Some((allowance, usual)) if 2 * open >= least || was_overdue => {
                let usual = usual.min(took);
                let (depth, is_lump) =
                    (depth(world, usual), oldest != took && settled >= allowance);
                let patience = if is_lump { 2 * depth } else { depth };
                let to_goal = (2 * settled / gap).min(2 << 20) - allowance;
                let is_even =
                    gap > 1 && 2 * settled * took > open * gap && 4 * open >= allowance * depth;
                let fall = |step: i64, least: i64| step.max(least - allowance).min(0);
                let step = if took <= patience && is_lump && allowance >= first(world) {
                    to_goal.max(0) / 4
                } else if took <= patience {
                    to_goal.max(0) * (patience - took) / (4 * patience)
                } else if is_lump {
                    fall(to_goal / 4, if was_overdue { least } else { first(world) })
                } else if allowance < first(world) || was_overdue || is_even && took > 2 * depth {
                    fall((settled / gap - allowance) / 2, divided_up(first(world), 16))
                } else {
                    0
                };
                (allowance + step, usual)
            }
            _ => (first(world), took),
        });
    }
}
