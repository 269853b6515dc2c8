//! How much of a core each starved server gets.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use baton_protocol::ServerId;

use super::cost::Rises;
use crate::faults::Episode;

/// A `share` is of what a server used in this long before the fault.
const LOOK_BACK_US: i64 = 5_000_000;

#[derive(Default)]
pub(super) struct Rations {
    usage: BTreeMap<ServerId, Usage>,
    /// What each `share` came to, by fault.
    shares: BTreeMap<(usize, ServerId), f64>,
}

#[derive(Default)]
struct Usage {
    cpu_us: Rises,
    /// When, and the total by then. Only the first can be older than `LOOK_BACK_US`.
    readings: VecDeque<(i64, u64)>,
}

impl Rations {
    /// `used` is all that the server's present process has used.
    pub fn note(&mut self, server: ServerId, pid: u32, used: Duration, now_us: i64) {
        let Usage { cpu_us, readings } = self.usage.entry(server).or_default();
        cpu_us.note(pid.into(), used.as_micros() as u64);
        readings.push_back((now_us, cpu_us.total));
        while readings.get(1).is_some_and(|(at_us, _)| *at_us <= now_us - LOOK_BACK_US) {
            readings.pop_front();
        }
    }

    /// The least that any of these faults leaves the server. A share is fixed when it is first seen.
    pub fn cores(&mut self, server: ServerId, on: &[&Episode]) -> Option<f64> {
        let lately = self.usage.get(&server).and_then(Usage::cores).unwrap_or(0.0);
        let ration = |episode: &&Episode| {
            let fixed =
                |share| *self.shares.entry((episode.number, server)).or_insert(share * lately);
            episode.fault.share.map(fixed).or(episode.fault.cores)
        };
        on.iter().filter(|it| it.who.contains(&server)).filter_map(ration).reduce(f64::min)
    }
}

impl Usage {
    fn cores(&self) -> Option<f64> {
        let ((from_us, before), (to_us, after)) = (self.readings.front()?, self.readings.back()?);
        Some((after - before) as f64 / (to_us - from_us).max(1) as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{faults::Schedule, scenario::tests::stage};

    #[test]
    fn a_share_is_of_the_five_seconds_before_and_then_stays() {
        let starve = |rest| format!("[[fault]]\nat_s = 0\ndo = 'starve'\n{rest}\n");
        let faults = starve("who = { servers = [0, 1] }\nshare = 0.5")
            + &starve("who = { servers = [1] }\ncores = 0.0625");
        let stage = stage(&faults, &[]);
        let mut schedule = Schedule::new(&stage, i64::MIN);
        schedule.advance(stage.timed().start_us, |_| ServerId(0));

        let (mut rations, servers) = (Rations::default(), [0, 1, 2].map(ServerId));
        // A whole core for 5 s, and then a quarter, across a restart.
        for (at_s, pid, used_ms) in [(0, 7, 0), (5, 7, 5_000), (7, 7, 5_500), (10, 8, 750)] {
            for server in servers {
                rations.note(server, pid, Duration::from_millis(used_ms), at_s * 1_000_000);
            }
        }
        let expected = [Some(0.125), Some(0.0625), None];
        assert_eq!(servers.map(|server| rations.cores(server, &schedule.on())), expected);
        rations.note(servers[0], 8, Duration::from_millis(751), 20_000_000);
        assert_eq!(rations.cores(servers[0], &schedule.on()), expected[0]);
    }
}
