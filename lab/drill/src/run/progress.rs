//! The line that shows how a run is going. Away from a terminal it is a line every few seconds.

use std::{
    io::{IsTerminal, stderr},
    time::{Duration, Instant},
};

use indicatif::{ProgressBar, ProgressStyle};

use super::{director::Phase, now_us};
use crate::{Stage, clients::Clients, faults::Episode};

const LOG_GAP: Duration = Duration::from_secs(5);

pub(super) struct Progress {
    bar: ProgressBar,
    next_log: Instant,
}

impl Progress {
    pub fn new() -> Self {
        let style =
            ProgressStyle::with_template("{bar:20} {wide_msg}").expect("the template is sound");
        Self { bar: ProgressBar::new(1_000).with_style(style), next_log: Instant::now() + LOG_GAP }
    }

    /// A line that stays.
    pub fn say(&self, line: &str) {
        self.bar.suspend(|| eprintln!("{line}"));
    }

    pub fn announce(&self, stage: &Stage, episode: &Episode, what: &str) {
        let servers: Vec<_> = episode.who.iter().map(ToString::to_string).collect();
        let (number, fault, servers) = (episode.number, &episode.fault, servers.join(" "));
        self.say(&format!(
            "{:5.1} s  fault {number} {what}: {fault}, server {servers}",
            clock_s(stage)
        ));
    }

    pub fn show(&mut self, stage: &Stage, phase: Phase, clients: &Clients) {
        let (tick, due, handoffs) = {
            let ledger = clients.ledger();
            (ledger.common_tick(), ledger.schedule.tick_at(now_us()), ledger.handoffs_so_far())
        };
        let behind = due.since(tick);
        let phase = match phase {
            Phase::WarmUp => "warming up",
            Phase::Timed => "running",
            Phase::Drain => "draining",
        };
        let line = format!(
            "{:5.1} s  {phase}: tick {tick}, {behind} behind; {handoffs} handoffs, {} answers",
            clock_s(stage),
            clients.answers()
        );
        if !stderr().is_terminal() && Instant::now() >= self.next_log {
            self.next_log += LOG_GAP;
            self.say(&line);
        }
        let (warmup_s, duration_s) = (stage.scenario.warmup_s, stage.scenario.duration_s);
        self.bar.set_position((1e3 * (warmup_s + clock_s(stage)) / (warmup_s + duration_s)) as u64);
        self.bar.set_message(line);
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

/// The scenario's time, which is negative during the warm-up.
fn clock_s(stage: &Stage) -> f64 {
    (now_us() - stage.timed().start_us) as f64 / 1e6
}
