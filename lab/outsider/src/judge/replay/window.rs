//! "The window" of `lab/spec/region.md`, with its numbers as that page gives them.

use baton_protocol::World;

#[derive(Default)]
pub struct Window {
    /// The allowance and the usual ticks.
    pace: Option<(i64, i64)>,
    /// The bytes that this tick has settled, and what the last of them took.
    settled: Option<(i64, i64)>,
    /// The ticks since the last one that settled anything.
    gap: i64,
}

fn divided_up(amount: i64, by: i64) -> i64 {
    (amount + by - 1) / by
}

fn first(world: &World) -> i64 {
    divided_up(world.limits().border_bytes_per_s.into(), world.tick_hz().into())
}

fn target(world: &World, usual: i64) -> i64 {
    usual.max(4) + i64::from(world.limits().queue_ticks)
}

impl Window {
    /// Each pair is the bytes of the agency, and those of all.
    pub fn has_room(&self, world: &World, open: [i64; 2], this_tick: [i64; 2]) -> bool {
        let fits = |[own, all]: [i64; 2], limit| own < limit - all;
        let allowance = self.pace.map_or(first(world), |(allowance, _)| allowance);
        let window =
            self.pace.map_or(i64::MAX, |(allowance, usual)| allowance * target(world, usual));
        open[0] < divided_up(first(world), 128) || fits(open, window) && this_tick[1] < allowance
    }

    pub fn settle(&mut self, bytes: i64, took: u32) {
        self.settled =
            Some((bytes + self.settled.map_or(0, |(before, _)| before), took.max(1).into()));
    }

    pub fn end_tick(&mut self, world: &World, open: impl FnOnce() -> i64) {
        self.gap += 1;
        let Some((settled, took)) = self.settled.take() else { return };
        let gap = std::mem::take(&mut self.gap);
        let (open, least) = (open(), divided_up(first(world), 16));
        self.pace = Some(match self.pace {
            Some((allowance, usual)) if 2 * open >= least => {
                let usual = if allowance == least { took } else { usual.min(took) };
                let target = target(world, usual);
                let moved = if took > target {
                    least.max(allowance - (allowance - settled / gap).max(0) / 4)
                } else {
                    let grown = allowance + divided_up(settled * (target - took), target * target);
                    grown.min(3 * open / took).min(2 << 20).max(allowance)
                };
                (moved, usual)
            }
            _ => (first(world), took),
        });
    }
}
