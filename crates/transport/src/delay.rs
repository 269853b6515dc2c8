//! Measures the queues between two servers, from stamps that travel with their votes.
//!
//! A stamp carries its time of sending. The clocks need not agree: only the rise over the shortest
//! recent delay counts, and that rise is the queue. Each stamp also reports the queue the other way.

use std::{collections::VecDeque, time::Duration};

use baton_protocol::Moment;

/// Stamps ride on votes no more often than this.
const STAMP_EVERY: Duration = Duration::from_millis(10);
/// Where no votes go, a stamp is sent by itself after this much bulk, or after `PULSE_EVERY` while bulk
/// is held back. So a quiet path costs no packets.
const PULSE_BYTES: usize = 16 << 10;
const PULSE_EVERY: Duration = Duration::from_millis(100);
/// The queue is the shortest of this many delays, or of two if the others are a round old. That leaves
/// out jitter, and a packet that was lost and sent again.
const SAMPLES: usize = 3;
const ROUND_LEAST: Duration = Duration::from_millis(50);
const ROUND_MAX: Duration = Duration::from_millis(500);
/// The shortest delay is forgotten after one or two of these, since routes change and clocks drift.
pub const MEMORY: Duration = Duration::from_secs(10);
/// No honest sender keeps a longer queue than this.
pub const QUEUE_KEPT_MAX: Duration = Duration::from_millis(40);
/// So a longer one drains, or else it swings with the ticks' bursts and with lost packets. A delay that
/// stays within half of that for this long is no queue, but a longer route.
const STEADY_FOR: Duration = Duration::from_secs(1);
/// A late machine's delay comes in spikes, many times what is excused. So there a queue counts only once
/// it has stood for this many times that. A full link's queue then swings, so a prompt machine never waits.
const STANDS_FOR: u32 = 24;
const STANDS_FOR_MAX: Duration = Duration::from_millis(350);

/// What is known of a queue.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub queue: Duration,
    /// How long a change of rate takes to show in it.
    pub round: Duration,
}

/// Times are in microseconds, and wrap round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    sent: u32,
    /// The `sent` of the receiver's last stamp, plus the time that the sender has held it.
    echo: u32,
    /// The queue toward the sender, in tenths of a millisecond, unless it does not know.
    queue: Option<u16>,
    /// Whether the sender wants a stamp back soon.
    asks: bool,
}

impl Stamp {
    pub const BYTES: usize = 10;
    const UNKNOWN: u16 = u16::MAX >> 1;

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let last = self.queue.unwrap_or(Self::UNKNOWN) << 1 | u16::from(self.asks);
        let mut bytes = [0; _];
        bytes[..4].copy_from_slice(&self.sent.to_le_bytes());
        bytes[4..8].copy_from_slice(&self.echo.to_le_bytes());
        bytes[8..].copy_from_slice(&last.to_le_bytes());
        bytes
    }

    pub fn from_bytes([a, b, c, d, e, f, g, h, last @ ..]: [u8; Self::BYTES]) -> Self {
        let last = u16::from_le_bytes(last);
        Self {
            sent: u32::from_le_bytes([a, b, c, d]),
            echo: u32::from_le_bytes([e, f, g, h]),
            queue: Some(last >> 1).filter(|queue| *queue != Self::UNKNOWN),
            asks: last & 1 == 1,
        }
    }
}

/// The lowest of the values of the last one or two periods.
#[derive(Default)]
struct Lowest {
    periods: [Option<i64>; 2],
    period_began: Moment,
}

impl Lowest {
    fn note(&mut self, now: Moment, value: i64, period: Duration) -> i64 {
        if period.is_zero() {
            *self = Self::default();
        } else if now - self.period_began >= period {
            (self.periods, self.period_began) = ([self.periods[1], None], now);
        }
        self.periods[1] = Some(self.periods[1].map_or(value, |it| it.min(value)));
        self.periods.into_iter().flatten().fold(value, i64::min)
    }
}

/// The latest delays, as far back as they are close together.
#[derive(Default)]
pub struct Level {
    since: Moment,
    range: Option<(i64, i64)>,
}

impl Level {
    /// Returns the lowest of them, once they have lasted for `STEADY_FOR`.
    pub fn note(&mut self, now: Moment, delay: i64) -> Option<i64> {
        let wider = self.range.map(|(low, high)| (low.min(delay), high.max(delay)));
        self.range = wider.filter(|(low, high)| micros(high - low) < QUEUE_KEPT_MAX / 2);
        if self.range.is_none() {
            *self = Self { since: now, range: Some((delay, delay)) };
        }
        self.range.filter(|_| now - self.since >= STEADY_FOR).map(|(low, _)| low)
    }
}

/// What is believed of the queue in one direction.
#[derive(Default)]
struct Believed {
    standing: Lowest,
    queue: Option<Duration>,
}

impl Believed {
    fn note(&mut self, now: Moment, seen: Option<Duration>, excused: Duration) {
        let period = (STANDS_FOR * excused).min(STANDS_FOR_MAX);
        let standing = seen.map(|it| self.standing.note(now, it.as_micros() as i64, period));
        self.queue = standing.map(|it| micros(it).saturating_sub(excused));
    }
}

fn micros(count: i64) -> Duration {
    Duration::from_micros(count.max(0) as u64)
}

#[derive(Default)]
pub struct Delay {
    /// The `sent` of the other's last stamp, and when that arrived.
    last: Option<(u32, Moment)>,
    /// The first difference between the clocks. Delays count from it, so that they do not wrap round.
    offset: Option<u32>,
    shortest: Lowest,
    level: Level,
    quickest: Lowest,
    round: Duration,
    /// The queues that the last few stamps met on their way here, newest first.
    met: VecDeque<(Moment, Duration)>,
    inward: Believed,
    outward: Believed,
    /// How much of either queue our own machine may have caused. The other end leaves out its own.
    excused: Duration,
    stamped: Moment,
    bulk_since_stamp: usize,
    is_asked: bool,
}

impl Delay {
    /// `arrived` is when the kernel got the stamp, if that is known.
    pub fn on_stamp(&mut self, now: Moment, stamp: Stamp, arrived: Option<Moment>) {
        self.is_asked |= stamp.asks;
        self.outward.note(now, stamp.queue.map(|it| micros(100 * i64::from(it))), self.excused);
        let Some(arrived) = arrived else { return };
        let difference = (arrived.0 as u32).wrapping_sub(stamp.sent);
        let delay =
            i64::from(difference.wrapping_sub(*self.offset.get_or_insert(difference)) as i32);
        let mut shortest = self.shortest.note(now, delay, MEMORY);
        let level = self.level.note(now, delay);
        if let Some(level) = level.filter(|level| micros(level - shortest) > QUEUE_KEPT_MAX) {
            (self.shortest, self.quickest) = Default::default();
            shortest = self.shortest.note(now, level, MEMORY);
        }
        let queue = micros(delay - shortest);
        let recent = self.met.iter().take_while(|(at, _)| now - *at < ROUND_LEAST).count();
        self.met.truncate(recent.clamp(1, SAMPLES - 1));
        self.met.push_front((now, queue));
        self.inward.note(now, self.met.iter().map(|(_, queue)| *queue).min(), self.excused);
        self.last = Some((stamp.sent, arrived));
        if stamp.queue.is_some() {
            let round_trip = (arrived.0 as u32).wrapping_sub(stamp.echo);
            let quickest = self.quickest.note(now, round_trip.into(), MEMORY);
            self.round = micros(quickest) + 2 * STAMP_EVERY;
        }
    }

    pub fn excuse(&mut self, delay: Duration) {
        self.excused = delay;
    }

    pub fn sent_bulk(&mut self, bytes: usize) {
        self.bulk_since_stamp += bytes;
    }

    /// Notes bulk that went through our own link to anyone. It counts for less than this path's own.
    pub fn sent_beside(&mut self, bytes: usize) {
        self.bulk_since_stamp += bytes / 4;
    }

    /// The stamp to send now, if one is due. One is cheap if it `rides` with something else.
    pub fn stamp(&mut self, now: Moment, rides: bool, is_held: bool) -> Option<Stamp> {
        let asks =
            self.bulk_since_stamp >= PULSE_BYTES || (is_held && now - self.stamped >= PULSE_EVERY);
        if now - self.stamped < STAMP_EVERY || !(rides || asks || self.is_asked) {
            return None;
        }
        (self.stamped, self.bulk_since_stamp, self.is_asked) = (now, 0, false);
        let held =
            |(sent, arrived): (u32, Moment)| sent.wrapping_add((now - arrived).as_micros() as u32);
        let tenths =
            |it: Sighting| (it.queue.as_micros() / 100).min(u128::from(Stamp::UNKNOWN - 1));
        Some(Stamp {
            sent: now.0 as u32,
            echo: self.last.map_or(0, held),
            queue: self.inward().map(|it| tenths(it) as u16),
            asks,
        })
    }

    /// The queue on the way here.
    pub fn inward(&self) -> Option<Sighting> {
        self.inward.queue.map(|queue| self.sighting(queue))
    }

    /// The queue on the way there, as the other end reports it.
    pub fn outward(&self) -> Option<Sighting> {
        self.outward.queue.map(|queue| self.sighting(queue))
    }

    fn sighting(&self, queue: Duration) -> Sighting {
        Sighting { queue, round: self.round.clamp(ROUND_LEAST, ROUND_MAX) }
    }
}

/// What a flow goes by while nothing is known: TCP's own limits then have to do.
pub const NO_QUEUE: Sighting = Sighting { queue: Duration::ZERO, round: ROUND_LEAST };

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Sends a stamp that takes this long, between clocks that are this far apart.
    fn pass(from: &mut Delay, to: &mut Delay, (sent, arrived): (Moment, Moment)) {
        let stamp = from.stamp(sent, true, false).unwrap();
        to.on_stamp(arrived, Stamp::from_bytes(stamp.to_bytes()), Some(arrived));
    }

    #[test]
    fn both_ends_learn_of_a_queue_one_way_whatever_their_clocks_read() {
        for skew in [0, 7_000_000, u64::from(u32::MAX) - 1_100_000, 1 << 31] {
            let (mut a, mut b, mut now) = (Delay::default(), Delay::default(), Moment(1_000_000));
            // One late stamp is not yet a queue.
            for (queue_ms, believed_ms) in
                [(0, 0), (90, 0), (0, 0), (12, 0), (30, 12), (30, 30), (0, 0)]
            {
                let at_b = now + (40 + queue_ms) * MS;
                pass(&mut a, &mut b, (now, Moment(at_b.0 + skew)));
                now = at_b + 45 * MS;
                pass(&mut b, &mut a, (Moment(at_b.0 + skew) + 5 * MS, now));
                assert_eq!(a.outward().unwrap().queue, believed_ms * MS);
                assert_eq!(a.outward().unwrap().round, 100 * MS);
                assert_eq!(a.inward().unwrap().queue, Duration::ZERO);
            }
        }
    }

    /// The queue that is believed after each of 40 stamps, 50 ms apart, that take so much longer than the first.
    fn believed(extra_ms: impl Fn(u32) -> u32) -> Vec<u128> {
        let (mut a, mut b) = (Delay::default(), Delay::default());
        pass(&mut a, &mut b, (Moment(1_000_000), Moment(1_015_000)));
        let queues = (0..40).map(|n| {
            let sent = Moment(2_000_000) + 50 * n * MS;
            pass(&mut a, &mut b, (sent, sent + (15 + extra_ms(n)) * MS));
            b.inward().unwrap().queue.as_millis()
        });
        queues.collect()
    }

    #[test]
    fn a_longer_route_is_taken_for_a_queue_for_only_a_second() {
        let queues = believed(|n| 60 + n % 5);
        assert!(queues[1..20].iter().all(|it| *it >= 60) && queues[21..].iter().all(|it| *it < 5));
    }

    #[test]
    fn a_queue_that_swings_or_grows_or_that_honest_senders_keep_is_not_taken_for_a_route() {
        let cases: [fn(u32) -> u32; 3] = [|n| 60 + n % 5 * 6, |n| 60 + n * 3 / 2, |_| 40];
        for extra_ms in cases {
            assert!(believed(extra_ms)[1..].iter().all(|it| *it >= 40));
        }
    }

    /// The queue that the sender believes after each of 40 stamps, 100 ms apart, that take so much longer than the first.
    fn believed_between(excused_ms: [u32; 2], extra_ms: impl Fn(u32) -> u32) -> Vec<u128> {
        let [mut a, mut b] = excused_ms.map(|ms| Delay { excused: ms * MS, ..Delay::default() });
        pass(&mut a, &mut b, (Moment(1_000_000), Moment(1_015_000)));
        let queues = (0..40).map(|n| {
            let sent = Moment(2_000_000) + 100 * n * MS;
            let arrived = sent + (15 + extra_ms(n)) * MS;
            pass(&mut a, &mut b, (sent, arrived));
            pass(&mut b, &mut a, (arrived, arrived + 15 * MS));
            a.outward().unwrap().queue.as_millis()
        });
        queues.collect()
    }

    #[test]
    fn the_spikes_of_a_late_machine_are_no_queue_at_either_end() {
        let spikes = |n| [12, 90, 160, 75][n as usize % 4];
        assert!(believed_between([0, 0], spikes).iter().any(|it| *it >= 90));
        assert_eq!(believed_between([20, 0], spikes), [0; 40]);
        assert_eq!(believed_between([0, 20], spikes), [0; 40]);
    }

    #[test]
    fn a_queue_that_stands_is_seen_between_late_machines_too() {
        let queues = believed_between([20, 30], |n| 120 + n % 2 * 30);
        assert_eq!(queues[18..], [70; 22]);
    }

    #[test]
    fn a_quiet_path_gets_no_stamps_of_its_own_and_a_busy_one_is_answered() {
        let (mut a, mut b, now) = (Delay::default(), Delay::default(), Moment(1_000_000));
        a.sent_bulk(PULSE_BYTES - 1);
        assert_eq!((a.stamp(now, false, false), b.stamp(now, false, false)), (None, None));
        a.sent_bulk(1);
        b.on_stamp(now, a.stamp(now, false, false).unwrap(), Some(now));
        a.on_stamp(now, b.stamp(now, false, false).unwrap(), Some(now));
        assert_eq!(a.stamp(now + PULSE_EVERY, false, false), None, "an answer draws no answer");
    }

    #[test]
    fn no_stamp_can_make_a_round_too_short_or_too_long() {
        let mut delay = Delay::default();
        for (n, byte) in (1..).zip([0, 1, 0x7f, 0x80, 0xfd, 0xff]) {
            let now = Moment(n * 20_000_000);
            delay.on_stamp(now, Stamp::from_bytes([byte; _]), Some(now));
            assert!((ROUND_LEAST..=ROUND_MAX).contains(&delay.inward().unwrap().round));
        }
    }
}
