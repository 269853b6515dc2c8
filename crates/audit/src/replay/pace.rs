//! H5: a border's credit, worked out again from its releases and settlements.

mod format10;

use baton_protocol::*;

/// So many releases, which hold so many bytes.
#[derive(Clone, Copy, Default)]
pub struct Amount {
    pub releases: usize,
    pub held: usize,
}

impl Amount {
    pub fn plus(self, other: Self) -> Self {
        Self { releases: self.releases + other.releases, held: self.held + other.held }
    }

    /// A forged release may hold nobody.
    fn size(self) -> u64 {
        (self.held as u64).saturating_sub(PACE_PACKED_BYTES * self.releases as u64)
    }
}

/// Each pair is an agency's part of a border's releases, and the whole.
pub struct Demand {
    pub open: [Amount; 2],
    pub this_tick: [Amount; 2],
}

#[derive(Default)]
pub struct Pacing {
    pub pace: Option<Pace>,
    /// What this tick has settled, and the ages of the first and the last of it.
    settled: Option<(Amount, [u32; 2])>,
}

/// What one edition of the world says of every border.
#[derive(Clone, Copy)]
pub struct PaceRule<'a> {
    first: u32,
    queue_ticks: u32,
    open_ticks: u32,
    edition: &'a Edition,
}

impl<'a> PaceRule<'a> {
    pub fn of(world: &'a World, edition: EditionId) -> Self {
        Self {
            first: world.limits().border_bytes_per_s.div_ceil(world.tick_hz()),
            queue_ticks: world.limits().queue_ticks,
            open_ticks: world.limits().open_ticks,
            edition: world.edition_named(edition).expect("the block has been verified"),
        }
    }

    fn least(self) -> u32 {
        self.first.div_ceil(PACE_LEAST_DIVISOR)
    }

    fn depth(self, usual_ticks: u32) -> u64 {
        u64::from(usual_ticks.max(PACE_CROWD_TICKS)) + u64::from(self.queue_ticks)
    }
}

impl Pacing {
    pub fn is_full(&self, rule: PaceRule, demand: &Demand) -> bool {
        if !rule.edition.plays_format11() {
            return format10::is_full(self.pace, rule, demand);
        }
        let (allowance, usual) =
            self.pace.map_or((rule.first, 0), |it| (it.allowance, it.usual_ticks));
        let allowance = u64::from(allowance);
        let [own, open] = demand.open.map(Amount::size);
        let [own_now, now] = demand.this_tick.map(Amount::size);
        let is_over = u128::from(own + open)
            >= u128::from(allowance) * u128::from(rule.depth(usual))
            || (now >= allowance && own_now >= allowance / rule.edition.agencies().len() as u64);
        (is_over && own >= rule.first.div_ceil(PACE_EXEMPT_DIVISOR).into())
            || demand.this_tick.iter().map(|it| it.releases).sum::<usize>() >= BATCH_RELEASES_MAX
    }

    pub fn on_settled(&mut self, held: usize, age_ticks: u32) {
        let age = age_ticks.max(1);
        let (before, [oldest, _]) = self.settled.unwrap_or((Amount::default(), [age; 2]));
        self.settled = Some((before.plus(Amount { releases: 1, held }), [oldest, age]));
    }

    pub fn end_tick(&mut self, rule: PaceRule, now: Tick, open: Amount) {
        let Some((settled, ages @ [_, took])) = self.settled.take() else { return };
        let moved = self.pace.and_then(|pace| match rule.edition.plays_format11() {
            true => moved(pace, rule, now, (settled, ages), open),
            false => format10::moved(pace, rule, now, (settled, took), open),
        });
        let (allowance, usual_ticks) = moved.unwrap_or((rule.first, took));
        self.pace = Some(Pace { allowance, usual_ticks, settled_at: now });
    }
}

/// The allowance and the usual ticks after a settlement, unless the border is quiet.
fn moved(
    pace: Pace,
    rule: PaceRule,
    now: Tick,
    (settled, [oldest, took]): (Amount, [u32; 2]),
    open: Amount,
) -> Option<(u32, u32)> {
    let (usual, was_overdue) = (pace.usual_ticks.min(took), took >= rule.open_ticks);
    let is_lump = oldest != took && settled.size() >= pace.allowance.into();
    let [allowance, took, gap, headroom, smoothing] =
        [pace.allowance, took, now.since(pace.settled_at).max(1), PACE_HEADROOM, PACE_SMOOTHING]
            .map(u128::from);
    let [settled, open, depth] = [settled.size(), open.size(), rule.depth(usual)].map(u128::from);
    let goal = (headroom * settled / gap).min(BATCH_BYTES_FULL as u128);
    let patience = if is_lump { headroom * depth } else { depth };
    let is_even = gap >= 2 && 2 * settled * took > open * gap && 4 * open >= allowance * depth;
    let is_link =
        was_overdue || pace.allowance < rule.first || (is_even && took > headroom * depth);
    let (target, parts, least) = match is_lump {
        true => (goal, smoothing, if was_overdue { rule.least() } else { rule.first }),
        false => (settled / gap, 2, rule.first.div_ceil(PACE_LINK_LEAST_DIVISOR)),
    };
    let moved = if took <= patience {
        let spare =
            if is_lump && pace.allowance >= rule.first { patience } else { patience - took };
        allowance + goal.saturating_sub(allowance) * spare / patience / smoothing
    } else if (is_link || is_lump) && allowance > target.max(least.into()) {
        (allowance - (allowance - target) / parts).max(least.into())
    } else {
        allowance
    };
    (was_overdue || 2 * open >= rule.least().into()).then_some((moved as u32, usual))
}
