//! How late this machine wakes us, which tells how much of a packet's delay may be no link's fault.
//!
//! A machine that is short of CPU, or whose host takes it away, is late with its packets as it is with
//! its timers. To send less would not shorten that delay. So it must not be taken for a queue, or a
//! server that is a little late throttles itself until it is very late.

use std::time::Duration;

use baton_protocol::Moment;

/// The longest wait of each of the last few periods is kept.
const PERIOD: Duration = Duration::from_millis(500);
const PERIODS: usize = 10;
/// A packet waits for a core at several steps, and behind others that have waited. Waits that are too
/// short to hold one up count for nothing. See `journal/late-machines.md`.
const PACKET_WAITS: u32 = 4;
const PROMPT: Duration = Duration::from_millis(1);
/// However late a machine is, it must still notice a router's buffer that stays full.
const EXCUSED_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Lateness {
    /// Newest first.
    longest: [Duration; PERIODS],
    period_began: Moment,
    excused: Duration,
}

impl Lateness {
    /// A wait that should have ended by `due` has ended.
    pub fn on_wake(&mut self, now: Moment, due: Moment) {
        if now - self.period_began >= PERIOD {
            self.longest.rotate_right(1);
            (self.longest[0], self.period_began) = (Duration::ZERO, now);
        } else if now - due <= self.longest[0] {
            return;
        }
        self.longest[0] = now - due;
        // One long wait, such as a pause of the process, says nothing about the next packet.
        let mut sorted = self.longest;
        sorted.sort_unstable();
        self.excused = (PACKET_WAITS * sorted[PERIODS - 2].saturating_sub(PROMPT)).min(EXCUSED_MAX);
    }

    /// The delay that this machine may have caused by itself.
    pub fn excused(&self) -> Duration {
        self.excused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// What is excused after each second, if a wake is due every 100 ms and comes so late.
    fn excused_ms(seconds: u32, late_ms: impl Fn(u32) -> u32) -> Vec<u128> {
        let (mut lateness, mut now) = (Lateness::default(), Moment(1_000_000));
        let mut after = |second: u32| {
            for wake in 10 * second..10 * (second + 1) {
                let due = now + 100 * MS;
                now = due + late_ms(wake) * MS;
                lateness.on_wake(now, due);
            }
            lateness.excused().as_millis()
        };
        (0..seconds).map(&mut after).collect()
    }

    #[test]
    fn a_prompt_machine_or_one_pause_excuses_nothing() {
        assert_eq!(excused_ms(3, |_| 1), [0; 3]);
        assert_eq!(excused_ms(3, |wake| if wake == 12 { 5_000 } else { 0 }), [0; 3]);
    }

    #[test]
    fn waits_that_recur_are_excused_within_a_second_and_forgotten_after_five() {
        let excused = excused_ms(8, |wake| if wake < 20 && wake % 4 == 0 { 21 } else { 0 });
        assert_eq!((excused[0], excused[4], excused[7]), (80, 80, 0));
        assert_eq!(excused_ms(1, |_| 400), [100]);
    }
}
