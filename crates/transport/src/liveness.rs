//! When a connection needs a keepalive, and when it has been silent for too long.
//!
//! Most links carry nothing for seconds on end, at least one way, and each keepalive also draws an
//! acknowledgement. So each direction has two paces. After a frame, more follows soon, if only a keepalive.
//! After a keepalive that direction *rests*, and the next may take four times as long. Both ends see the
//! same stream, so they cannot disagree about which it is.

use std::mem;

use crate::bounds::{BULK_SILENT_SWEEPS, IDLE_SWEEPS, REST_SWEEPS, SILENT_SWEEPS, STEADY_SWEEPS};

/// In sweeps: for how long a connection may be silent, and after how long it needs a keepalive.
#[derive(Clone, Copy)]
pub struct Limits {
    pub silent: u32,
    pub idle: u32,
}

#[derive(Default)]
pub struct Liveness {
    /// Whether anything has been read since the last sweep.
    heard: bool,
    /// Sweeps since we last heard anything, and since we last queued anything.
    silent: u32,
    idle: u32,
    /// Whether a frame has come since the last keepalive, and whether one has gone since ours.
    they_talk: bool,
    we_talk: bool,
    /// Sweeps since the link came up, or a keepalive was last late.
    steady: u32,
}

fn period(talks: bool) -> u32 {
    if talks { IDLE_SWEEPS } else { REST_SWEEPS }
}

/// A keepalive may be as late after a rest as after a frame.
fn silence_allowed(after_a_frame: u32, talks: bool) -> u32 {
    after_a_frame + period(talks) - IDLE_SWEEPS
}

impl Liveness {
    pub fn note_heard(&mut self) {
        self.heard = true;
    }

    pub fn note_received(&mut self, is_keepalive: bool) {
        self.they_talk = !is_keepalive;
    }

    pub fn note_frame_sent(&mut self) {
        (self.idle, self.we_talk) = (0, true);
    }

    pub fn note_keepalive_sent(&mut self) {
        (self.idle, self.we_talk) = (0, false);
    }

    /// A stamp is a sign of life, and neither begins nor ends a rest.
    pub fn note_stamp_sent(&mut self) {
        self.idle = 0;
    }

    pub fn is_steady(&self) -> bool {
        self.steady >= STEADY_SWEEPS
    }

    /// For a connection that watches its link alone, and may be silent for so long after a frame.
    pub fn limits(&self, silent: u32) -> Limits {
        Limits { silent: silence_allowed(silent, self.they_talk), idle: period(self.we_talk) }
    }

    /// For a connection for bulk between servers. Mates' votes show by themselves that the link is alive.
    pub fn limits_of_bulk(&self, is_neighbours: bool) -> Limits {
        Limits { silent: BULK_SILENT_SWEEPS, idle: period(self.we_talk && is_neighbours) }
    }

    /// For neighbours' connection for votes. They send bulk in every tick and seldom a vote, so the link is
    /// silent once both connections are. While the bulk `is_stuck`, this one speaks for it.
    pub fn limits_beside(&self, bulk: &Self, is_stuck: bool) -> Limits {
        let silent = silence_allowed(SILENT_SWEEPS, self.they_talk || bulk.they_talk);
        let is_bulk_heard = bulk.heard || bulk.silent + 1 < silent;
        Limits {
            silent: if is_bulk_heard { BULK_SILENT_SWEEPS } else { silent },
            idle: period(self.we_talk || is_stuck),
        }
    }

    pub fn sweep(&mut self, limits: Limits) -> Due {
        self.silent = if mem::take(&mut self.heard) { 0 } else { self.silent + 1 };
        let is_late = self.silent > period(self.they_talk);
        self.steady = if is_late { 0 } else { self.steady.saturating_add(1) };
        self.idle = self.idle.saturating_add(1);
        match () {
            () if self.silent >= limits.silent => Due::Closing,
            () if self.idle >= limits.idle => Due::Keepalive,
            () => Due::Nothing,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    Nothing,
    Keepalive,
    Closing,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sweeps at which a sender needs a keepalive, and the one at which its receiver hangs up. It sends a
    /// frame after each of the first `frames` sweeps, and nothing arrives from sweep `cut` on.
    fn play(frames: u32, cut: u32) -> (Vec<u32>, u32) {
        let (mut sender, mut receiver) = (Liveness::default(), Liveness::default());
        let mut keepalives = Vec::new();
        for sweep in 1..100 {
            if receiver.sweep(receiver.limits(SILENT_SWEEPS)) == Due::Closing {
                return (keepalives, sweep);
            }
            sender.note_heard();
            let is_keepalive = sender.sweep(sender.limits(SILENT_SWEEPS)) == Due::Keepalive;
            if is_keepalive {
                sender.note_keepalive_sent();
                keepalives.push(sweep);
            } else if sweep <= frames {
                sender.note_frame_sent();
            } else {
                continue;
            }
            if sweep < cut {
                receiver.note_heard();
                receiver.note_received(is_keepalive);
            }
        }
        panic!("the cut was never noticed");
    }

    #[test]
    fn a_link_that_is_cut_while_frames_flow_is_closed_after_nine_sweeps() {
        assert_eq!(play(100, 20), (vec![], 20 + 9));
    }

    #[test]
    fn a_link_at_rest_has_a_keepalive_in_eight_sweeps_and_is_closed_after_fifteen() {
        assert_eq!(play(3, 22), (vec![5, 13, 21, 29], 22 + 15));
    }

    /// The sweep at which neighbours hang up, if bulk stops and something comes for votes in every so many.
    fn neighbours_close_at(was_bulk_resting: bool, votes_every: u32) -> u32 {
        let (mut votes, mut bulk) = (Liveness::default(), Liveness::default());
        bulk.note_received(was_bulk_resting);
        let is_closed = |sweep: &u32| {
            if sweep.is_multiple_of(votes_every) {
                votes.note_heard();
            }
            let limits = votes.limits_beside(&bulk, false);
            [votes.sweep(limits), bulk.sweep(bulk.limits_of_bulk(true))].contains(&Due::Closing)
        };
        (1..100).find(is_closed).unwrap()
    }

    #[test]
    fn neighbours_hang_up_when_both_connections_are_silent_or_one_is_for_long() {
        assert_eq!(neighbours_close_at(false, 100), 9);
        assert_eq!(neighbours_close_at(true, 100), 15);
        assert_eq!(neighbours_close_at(false, REST_SWEEPS), 40);
    }
}
