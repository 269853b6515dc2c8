//! "Credit" of `lab/spec/region.md`, with its numbers as that page gives them.

use baton_protocol::World;

#[derive(Default)]
pub struct Credit {
    /// The allowance and the usual ticks.
    pace: Option<(i64, i64)>,
    /// The size that this tick has settled, and what the last of it took.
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
        self.settled =
            Some((size + self.settled.map_or(0, |(before, _)| before), took.max(1).into()));
    }

    pub fn end_tick(&mut self, world: &World, open: impl FnOnce() -> i64) {
        self.gap += 1;
        let Some((settled, took)) = self.settled.take() else { return };
        let gap = std::mem::take(&mut self.gap);
        let (open, least) = (open(), divided_up(first(world), 4));
        self.pace = Some(match self.pace {
            Some((allowance, usual)) if 2 * open >= least => {
                let usual = usual.min(took);
                let late = 2 * depth(world, usual);
                let step = (2 * settled / gap).min(2 << 20) - allowance;
                let step = if took > late {
                    step.min(0) / 4
                } else {
                    step.max(0) * (late - took) / (4 * late)
                };
                (least.max(allowance + step), usual)
            }
            _ => (first(world), took),
        });
    }
}
