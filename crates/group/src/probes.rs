//! Before a replica blames its leader for a delay, it checks that the delay is not everybody's.
//!
//! It sends its mates a probe, which each echoes at once. Both travel behind the inputs that are
//! queued on the link. So an echo shows how slow the links and the servers are just now, and that
//! the mate has whatever we sent it before. We go by the echo that completes a quorum: f liars can
//! neither hold that back nor make it come before an honest one.
//!
//! Each region's inputs have a queue of their own. So a probe also goes by each region for which we have
//! forwarded any, and a mate has echoed it only once it has done so in all of those.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::*;

use crate::{
    message::Message,
    tuning::PROBE_COUNTS_FOR,
    turn::{Turn, longest_wait},
};

/// Probes are numbered from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ProbeNumber(u64);

#[derive(Clone, Copy, Default)]
struct Echo {
    number: ProbeNumber,
    came: Moment,
}

/// The probes for one seat that go by one region.
#[derive(Default)]
struct Lane {
    echoed: ProbeNumber,
    /// The first after the last inputs.
    needed: ProbeNumber,
}

#[derive(Default)]
pub(crate) struct Probes {
    /// The newest probe, and when it was sent.
    newest: (ProbeNumber, Moment),
    /// The oldest probe that a quorum has yet to echo, and when it was sent.
    awaited: Option<(ProbeNumber, Moment)>,
    /// Each seat's newest whole echo.
    echoes: Vec<Echo>,
    /// Each seat's newest echo by the anchor, which every probe goes by.
    heard: BTreeMap<Seat, ProbeNumber>,
    /// Those in which a seat has yet to echo a probe that followed inputs.
    lanes: BTreeMap<(Seat, RegionId), Lane>,
    /// How long a quorum took to echo the last probe that it has, and when it had.
    answered: (Duration, Moment),
}

impl Probes {
    /// The number that the next probe will have.
    pub fn next(&self) -> ProbeNumber {
        ProbeNumber(self.newest.0.0 + 1)
    }

    pub fn send(&mut self, turn: &mut Turn) {
        self.newest = (self.next(), turn.now);
        self.awaited.get_or_insert(self.newest);
        turn.outbox.tell_group(Message::Probe(self.newest.0.0));
        for (seat, region) in self.lanes.keys().filter(|(_, region)| *region != turn.me.region) {
            let mate = [turn.me.server_at(*seat)].into_iter().collect();
            turn.outbox.send(mate, *region, Message::Probe(self.newest.0.0));
        }
    }

    /// This turn's region has forwarded inputs.
    pub fn note_inputs(&mut self, turn: &Turn) {
        let (echoed, needed) = (self.newest.0, self.next());
        let seats = (0..turn.me.world.group_size() as u8).map(Seat);
        for lane in seats.filter(|seat| *seat != turn.me.seat).map(|it| (it, turn.me.region)) {
            self.lanes.entry(lane).or_insert(Lane { echoed, needed }).needed = needed;
        }
    }

    /// Probes, if inputs have been forwarded since the last time.
    pub fn send_after_inputs(&mut self, turn: &mut Turn) {
        if self.lanes.values().any(|lane| lane.needed > self.newest.0) {
            self.send(turn);
        }
    }

    /// Probes, unless a probe is on its way already.
    pub fn send_unless_awaited(&mut self, turn: &mut Turn) {
        if self.awaited.is_none() {
            self.send(turn);
        }
    }

    /// Repeats a probe that stays unanswered, since a link that went down has lost it.
    pub fn advance(&mut self, turn: &mut Turn) {
        turn.timer.wake_at(self.answered.1 + PROBE_COUNTS_FOR);
        let Some((_, since)) = self.awaited else { return };
        let pause = turn.timeouts.retry().max((self.newest.1 - since).min(PROBE_COUNTS_FOR));
        if turn.timer.wait_until(self.newest.1 + pause) {
            self.send(turn);
            turn.timer.wake_at(turn.now + pause);
        }
    }

    pub fn on_echo(&mut self, turn: &Turn, (from, region): (Seat, RegionId), number: u64) {
        let number = ProbeNumber(number);
        if number > self.newest.0 {
            return;
        }
        if region == turn.me.region {
            let heard = self.heard.entry(from).or_default();
            *heard = number.max(*heard);
        }
        self.lanes.entry((from, region)).and_modify(|lane| lane.echoed = lane.echoed.max(number));
        self.lanes.retain(|_, lane| lane.echoed < lane.needed);
        let open = self.lanes.iter().filter(|((seat, _), _)| *seat == from);
        let heard = self.heard.get(&from).copied().unwrap_or_default();
        let number = open.map(|(_, lane)| lane.echoed).fold(heard, ProbeNumber::min);
        self.echoes.resize(turn.me.world.group_size(), Echo::default());
        let echo = &mut self.echoes[from.index()];
        if echo.number < number {
            *echo = Echo { number, came: turn.now };
        }
        if let Some((awaited, since)) = self.awaited
            && self.quorum_echoed(turn, awaited).is_some()
        {
            self.answered = (turn.now - since, turn.now);
            self.awaited =
                Some(self.newest).filter(|(newest, _)| self.quorum_echoed(turn, *newest).is_none());
        }
    }

    /// How much of a delay is not the leader's fault: twice what the probes are overdue by, since the
    /// leader's message may have been less lucky. So while a probe stays unanswered the excuse grows
    /// faster than time passes, and no deadline comes.
    ///
    /// An echo also waits in the queues that heartbeats have measured, which are allowed for already.
    pub fn excuse(&self, turn: &Turn) -> Duration {
        let (took, when) = self.answered;
        let lately = (turn.now - when < PROBE_COUNTS_FOR).then_some(took);
        // The credit may end at the very moment at which the echoes become overdue.
        let age = self.awaited.map(|(_, since)| turn.now - since + Duration::from_millis(1));
        let overdue = lately.max(age).unwrap_or_default().saturating_sub(turn.timeouts.echo());
        (2 * overdue).saturating_sub(turn.timeouts.delay())
    }

    /// From when the leader answers for what we sent before this probe: from its own echo, or from
    /// a while after a quorum's, if it withholds that.
    pub fn receipt(&self, turn: &Turn, leader: Seat, probe: ProbeNumber) -> Option<Moment> {
        let own = self.echoes.get(leader.index()).filter(|echo| echo.number >= probe);
        // Every mate may be forwarding to it at once, from any region.
        let grace = longest_wait(turn.me);
        let assumed = self.quorum_echoed(turn, probe).map(|came| came + grace);
        own.map(|echo| echo.came).into_iter().chain(assumed).min()
    }

    pub fn has_echoed(&self, seat: Seat, probe: ProbeNumber) -> bool {
        self.echoes.get(seat.index()).is_some_and(|echo| echo.number >= probe)
    }

    /// A time by which 2f mates had echoed this probe or a later one.
    pub fn quorum_echoed(&self, turn: &Turn, probe: ProbeNumber) -> Option<Moment> {
        let echoed = self.echoes.iter().filter(|echo| echo.number >= probe);
        let mut times = Vec::from_iter(echoed.map(|echo| echo.came));
        times.sort();
        times.get(2 * turn.me.world.f() - 1).copied()
    }
}
