//! H5 before format 11: a window of held bytes.

use baton_protocol::*;

use super::{Amount, Demand, PaceRule};

fn target(rule: PaceRule, usual_ticks: u32) -> u64 {
    match rule.edition.has_crews() {
        true => rule.depth(usual_ticks),
        false => u64::from(usual_ticks) + u64::from(rule.queue_ticks),
    }
}

pub fn is_full(pace: Option<Pace>, rule: PaceRule, Demand { open, this_tick }: &Demand) -> bool {
    let (own, open, batch) = (open[0].held, open[0].held + open[1].held, this_tick[1].held);
    let is_over = match pace {
        None => batch >= rule.first as usize,
        Some(Pace { allowance, usual_ticks, .. }) => {
            let ticks = u128::from(target(rule, usual_ticks));
            batch >= allowance as usize || open as u128 >= u128::from(allowance) * ticks
        }
    };
    (is_over && own >= rule.first.div_ceil(PACE_EXEMPT_DIVISOR) as usize)
        || this_tick[0].releases + this_tick[1].releases >= FORMAT10_BATCH_RELEASES_MAX
}

/// The allowance and the usual ticks after a settlement, unless the border is quiet.
pub fn moved(
    Pace { mut allowance, mut usual_ticks, settled_at }: Pace,
    rule: PaceRule,
    now: Tick,
    (settled, took): (Amount, u32),
    open: Amount,
) -> Option<(u32, u32)> {
    let (settled, open) = (settled.held as u64, open.held as u64);
    let least = rule.first.div_ceil(FORMAT10_PACE_LEAST_DIVISOR);
    if took < usual_ticks || allowance <= least {
        usual_ticks = took;
    }
    let (queued, target) = (took - usual_ticks, target(rule, usual_ticks));
    let is_format8 = !rule.edition.has_crews();
    if u64::from(took) > target {
        let rate = settled / u64::from(now.since(settled_at).max(1));
        let gap = u64::from(allowance).saturating_sub(rate) as u32;
        allowance = least.max(allowance - gap / PACE_SMOOTHING);
    } else if !is_format8 || 2 * u64::from(queued) <= rule.queue_ticks.into() {
        let growth = match is_format8 {
            true => settled.div_ceil(2 * target),
            false => (u128::from(settled) * u128::from(target - u64::from(took)))
                .div_ceil(u128::from(target).pow(2)) as u64,
        };
        let grown = u64::from(allowance) + growth;
        let in_use = u64::from(FORMAT10_PACE_HEADROOM) * open / u64::from(took);
        allowance = allowance.max(grown.min(in_use).min(BATCH_BYTES_FULL as u64) as u32);
    }
    (2 * open >= least.into()).then_some((allowance, usual_ticks))
}
