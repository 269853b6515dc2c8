//! H5: a border's window of bytes, worked out again from its releases and settlements.

use baton_protocol::*;

#[derive(Default)]
pub struct Pacing {
    pub pace: Option<Pace>,
    /// The bytes that this tick has settled, and the age of the last of them.
    settled: Option<(u64, u32)>,
}

fn first_allowance(world: &World) -> u32 {
    world.limits().border_bytes_per_s.div_ceil(world.tick_hz())
}

impl Pacing {
    /// `own` is the bytes that the agency has open, `open` is the border's with the agency's counted
    /// twice, and `batch` is what this tick has released.
    pub fn is_full(&self, world: &World, own: usize, open: usize, batch: usize) -> bool {
        let first = first_allowance(world);
        let is_over = match self.pace {
            None => batch >= first as usize,
            Some(Pace { allowance, usual_ticks, .. }) => {
                let ticks = u128::from(usual_ticks) + u128::from(world.limits().queue_ticks);
                batch >= allowance as usize || open as u128 >= u128::from(allowance) * ticks
            }
        };
        is_over && own >= first.div_ceil(PACE_EXEMPT_DIVISOR) as usize
    }

    pub fn on_settled(&mut self, bytes: usize, age_ticks: u32) {
        let (before, _) = self.settled.unwrap_or_default();
        self.settled = Some((before + bytes as u64, age_ticks.max(1)));
    }

    pub fn end_tick(&mut self, world: &World, now: Tick, open_bytes: usize) {
        let Some((settled, took)) = self.settled.take() else { return };
        let (first, open) = (first_allowance(world), open_bytes as u64);
        let least = first.div_ceil(PACE_LEAST_DIVISOR);
        let is_quiet = 2 * open < least.into();
        let Some(pace) = self.pace.as_mut().filter(|_| !is_quiet) else {
            return self.pace = Some(Pace { allowance: first, usual_ticks: took, settled_at: now });
        };
        if took < pace.usual_ticks || pace.allowance <= least {
            pace.usual_ticks = took;
        }
        let (queued, queue_ticks) = (took - pace.usual_ticks, world.limits().queue_ticks);
        if queued > queue_ticks {
            let rate = settled / u64::from(now.since(pace.settled_at).max(1));
            let gap = u64::from(pace.allowance).saturating_sub(rate) as u32;
            pace.allowance = least.max(pace.allowance - gap / PACE_SMOOTHING);
        } else if 2 * u64::from(queued) <= queue_ticks.into() {
            let target = u64::from(pace.usual_ticks) + u64::from(queue_ticks);
            let grown = u64::from(pace.allowance) + settled.div_ceil(2 * target);
            let in_use = u64::from(PACE_HEADROOM) * open / u64::from(took);
            pace.allowance =
                pace.allowance.max(grown.min(in_use).min(BATCH_BYTES_FULL as u64) as u32);
        }
        pace.settled_at = now;
    }
}
