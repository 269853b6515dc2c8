//! Which tick is due at each step of time.

pub type Time = u8;
pub type Tick = u8;

/// Room for a search's last step, a wrong clock and a lease after that.
const STEPS: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Schedule([Tick; STEPS]);

impl Schedule {
    pub const END: Time = STEPS as Time - 1;

    /// One tick in each step.
    pub fn running() -> Self {
        Self::from_fn(|time| time)
    }

    fn from_fn(tick_at: impl Fn(Time) -> Tick) -> Self {
        Self(std::array::from_fn(|time| tick_at(time as Time)))
    }

    pub fn tick_at(&self, time: Time) -> Tick {
        self.0[usize::from(time)]
    }

    pub fn speed_after(&self, time: Time) -> u8 {
        self.tick_at(time + 1) - self.tick_at(time)
    }

    pub fn stopped_at(&self, tick: Tick) -> Self {
        Self::from_fn(|time| self.tick_at(time).min(tick))
    }

    /// It goes on at this speed from `at`, whatever was planned for later.
    pub fn turned(&self, at: Time, speed: u8) -> Self {
        Self::from_fn(|time| self.tick_at(time.min(at)) + speed * time.saturating_sub(at))
    }

    /// Whether it stands still at some tick after this one.
    pub fn pauses_after(&self, tick: Tick) -> bool {
        (0..Self::END).any(|time| self.speed_after(time) == 0 && self.tick_at(time) > tick)
    }

    /// It goes on from `stop` at `at`, at the speeds that were planned and with no pause.
    pub fn resumed(&self, stop: Tick, at: Time) -> Self {
        let played = |time| (at..time).map(|it| self.speed_after(it).max(1)).sum::<u8>();
        Self::from_fn(|time| self.tick_at(time).min(stop) + played(time))
    }

    /// Every tick up to `tick` is due by `now`. A planned pause stays at its tick, unless that is
    /// passed, and a planned resume at its time.
    pub fn levelled(&self, tick: Tick, now: Time) -> Self {
        let leap = tick - self.tick_at(now);
        let pause = (now..Self::END).find(|time| self.speed_after(*time) == 0);
        let evening = pause.map_or(Tick::MAX, |time| self.tick_at(time));
        Self::from_fn(|time| match self.tick_at(time) {
            due if time < now => due,
            due if due <= evening => (due + leap).min(evening.max(tick)),
            due => due + tick.saturating_sub(evening),
        })
    }
}
