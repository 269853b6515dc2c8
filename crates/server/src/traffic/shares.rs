//! Decides whose work is done next, so that no agency takes more than its share of a server (P7).
//!
//! All work for others is a [`Task`] in the line of some [`Payer`]. A token bucket bounds a payer's
//! work over time. But a bucket has a burst, which spent just before a proposal is due would make the
//! leader late. So a payer is also served for only one short turn at a time. Those who want more get
//! further turns one after another, one in each step in which the server has no vote to send.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

use baton_protocol::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::tuning::{
    ANSWER_BYTES, ANSWERS, BLOCKED_RETRY, HISTORY, HISTORY_BYTES, INPUTS, REQUESTS, TICKS, TURN,
    TURN_OVERDUE, VOTES, bulk,
};

/// Whose share some work comes out of. Payers are served in this order.
///
/// A share is for a whole agency, so that none gains by having more servers or connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Payer {
    /// Reading one server's votes. An agency's servers divide this share and do not pool it, so that
    /// one which lies cannot delay the votes of the others.
    Votes(ServerId),
    /// Reading all else that an agency's servers send.
    Bulk(AgencyId),
    /// Reading its clients' commands and questions.
    Requests(AgencyId),
    /// Sending its servers the inputs and blocks that they need in order to vote.
    Inputs(AgencyId),
    /// Sending its clients new and recent blocks.
    Ticks(AgencyId),
    /// Answering its clients' questions, and sending them old blocks and checkpoints.
    Answers(AgencyId),
    /// Sending its servers old blocks and checkpoints.
    History(AgencyId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Task {
    /// Read what waits from this connection.
    Read(Link, Class),
    /// Answer one of this link's requests.
    Answer(Link),
    /// Send this subscriber the next block that it is owed.
    Block(Link, RegionId),
}

struct Turn {
    began: Moment,
    left: Work,
    line: VecDeque<Task>,
}

impl Turn {
    fn new(began: Moment) -> Self {
        Self { began, left: TURN, line: VecDeque::new() }
    }
}

pub(crate) struct Shares {
    buckets: FxHashMap<Payer, TokenBucket>,
    /// For those who pay for downloads.
    bytes: FxHashMap<Payer, TokenBucket>,
    /// The payers that have a task in line, or have used some of their turn.
    turns: BTreeMap<Payer, Turn>,
    /// The last one to have been given a further turn.
    served: Option<Payer>,
    /// Every task that is in line or blocked, so that none is there twice.
    tasks: FxHashSet<(Payer, Task)>,
    /// Tasks whose links had no room.
    blocked: Vec<(Payer, Task)>,
    next_retry: Moment,
}

impl Shares {
    pub fn new(world: &World, me: ServerId, contacts: &BTreeSet<ServerId>) -> Self {
        let (buckets, bytes, turns, served, tasks, blocked) = Default::default();
        let next_retry = Moment::NEVER;
        let mut shares = Self { buckets, bytes, turns, served, tasks, blocked, next_retry };
        shares.deal(world, &world.edition().mates_of(me), contacts);
        shares
    }

    /// Gives everyone a full bucket. Only `contacts` get a share: other servers have nothing to tell
    /// us. One that has ceased to be a contact keeps its bucket, since it may have a task in line.
    pub fn deal(
        &mut self,
        world: &World,
        mates: &BTreeSet<ServerId>,
        contacts: &BTreeSet<ServerId>,
    ) {
        let (edition, mut shares) = (world.edition(), Vec::new());
        for &server in contacts {
            // A neighbour has no votes for us, only a few small requests.
            let (among, parts) = if mates.contains(&server) { (mates, 1) } else { (contacts, 8) };
            let is_sibling = |it: &&ServerId| edition.agency_of(**it) == edition.agency_of(server);
            let parts = parts * among.iter().filter(is_sibling).count() as u32;
            let per_thousand = VOTES.per_thousand.div_ceil(parts);
            shares.push((Payer::Votes(server), Share { per_thousand, ..VOTES }));
        }
        for agency in edition.agency_ids() {
            shares.extend([
                (Payer::Bulk(agency), bulk(world.f() as u32)),
                (Payer::Requests(agency), REQUESTS),
                (Payer::Inputs(agency), INPUTS),
                (Payer::Ticks(agency), TICKS),
                (Payer::Answers(agency), ANSWERS),
                (Payer::History(agency), HISTORY),
            ]);
        }
        let bytes = edition.agency_ids().flat_map(|agency| {
            [(Payer::Answers(agency), ANSWER_BYTES), (Payer::History(agency), HISTORY_BYTES)]
        });
        let bucket = |(payer, share)| (payer, TokenBucket::new(share));
        self.buckets.extend(shares.into_iter().map(bucket));
        self.bytes.extend(bytes.map(bucket));
    }

    fn turn(&mut self, payer: Payer, now: Moment) -> &mut Turn {
        self.turns.entry(payer).or_insert_with(|| Turn::new(now))
    }

    /// Puts a task at the end of its payer's line, unless it is waiting already.
    pub fn line_up(&mut self, now: Moment, payer: Payer, task: Task) {
        if self.tasks.insert((payer, task)) {
            self.turn(payer, now).line.push_back(task);
        }
    }

    /// Puts a task aside for a moment, because its link has no room. The look is paid for, or a
    /// client could have us look at thousands of stalled subscriptions for nothing.
    pub fn block(&mut self, now: Moment, payer: Payer, task: Task) {
        self.charge(now, payer, Work::micros(1));
        if self.tasks.insert((payer, task)) {
            self.blocked.push((payer, task));
            self.next_retry = self.next_retry.min(now + BLOCKED_RETRY);
        }
    }

    /// Takes the payer's next task, if it may be served now, with the work after which to stop.
    pub fn next(&mut self, now: Moment, payer: Payer) -> Option<(Task, Work)> {
        let turn = self.turns.get_mut(&payer)?;
        let allowed = turn.left.min(self.buckets.get_mut(&payer)?.balance(now));
        let has_bytes = self.bytes.get_mut(&payer).is_none_or(|bucket| bucket.allows(now));
        let task = turn.line.pop_front_if(|_| has_bytes && allowed > Work::default())?;
        self.tasks.remove(&(payer, task));
        Some((task, allowed))
    }

    pub fn is_solvent(&mut self, now: Moment, payer: Payer) -> bool {
        self.buckets.get_mut(&payer).is_some_and(|bucket| bucket.allows(now))
    }

    pub fn charge(&mut self, now: Moment, payer: Payer, work: Work) {
        self.buckets.entry(payer).and_modify(|bucket| bucket.charge(now, work));
        let turn = self.turn(payer, now);
        turn.left = turn.left.beyond(work);
    }

    /// Charges for sending an answer.
    pub fn charge_bytes(&mut self, now: Moment, payer: Payer, bytes: usize) {
        self.bytes.entry(payer).and_modify(|bucket| bucket.charge(now, Work::bytes(bytes)));
        self.charge(now, payer, Work::bytes(bytes));
    }

    /// Hands out the turns of one step, and returns the payers that may be served in it.
    pub fn give_turns(&mut self, now: Moment, is_voting: bool) -> Vec<Payer> {
        if !is_voting {
            self.turns.retain(|_, turn| !turn.line.is_empty());
        }
        self.unblock(now);
        let ready = Vec::from_iter(self.waiting().filter(|(_, at)| *at <= now).map(|(it, _)| it));
        let mut wanting = Vec::new();
        for payer in &ready {
            let bucket = self.buckets[payer];
            let turn = self.turn(*payer, now);
            if now - turn.began >= TURN_OVERDUE {
                // The server is so busy that turns are rare, so this one makes up for the wait.
                (turn.left, turn.began) = (bucket.earned_in(now - turn.began).max(TURN), now);
            } else if turn.left == Work::default() {
                wanting.push(*payer);
            }
        }
        let next = wanting.iter().find(|it| Some(**it) > self.served).or(wanting.first());
        if let Some(&payer) = next.filter(|_| !is_voting) {
            let turn = self.turn(payer, now);
            (turn.left, turn.began, self.served) = (TURN, now, Some(payer));
        }
        ready
    }

    /// Puts blocked tasks back in line. Those for servers are few and urgent, so they are tried at
    /// every step.
    fn unblock(&mut self, now: Moment) {
        let is_due = now >= self.next_retry;
        for (payer, task) in mem::take(&mut self.blocked) {
            if is_due || matches!(task, Task::Answer(Link::Server(_))) {
                self.turn(payer, now).line.push_back(task);
            } else {
                self.blocked.push((payer, task));
            }
        }
        if self.blocked.is_empty() {
            self.next_retry = Moment::NEVER;
        }
    }

    /// The payers that have a task in line, and when each can pay for a whole turn. If one in debt were
    /// served as soon as it could pay for anything, it would keep us awake all the time.
    fn waiting(&self) -> impl Iterator<Item = (Payer, Moment)> {
        let waiting = self.turns.iter().filter(|(_, turn)| !turn.line.is_empty());
        waiting.filter_map(|(payer, _)| {
            let buckets = self.bytes.get(payer).into_iter().chain([self.buckets.get(payer)?]);
            Some((*payer, buckets.map(|bucket| bucket.holds_at(TURN)).fold(Moment(0), Moment::max)))
        })
    }

    /// When some task can next be served.
    pub fn alarm(&self, now: Moment) -> Moment {
        self.waiting().map(|(_, at)| at.max(now)).fold(self.next_retry, Moment::min)
    }
}

#[cfg(test)]
mod tests;
