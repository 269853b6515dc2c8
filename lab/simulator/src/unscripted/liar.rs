//! The wrapper: it overhears what the node is told, and lets its habits have their way with what the node says.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Mutex, MutexGuard},
};

use baton_group::{Envelope, Message};
use baton_protocol::*;
use baton_region::{InvalidBlock, Region, Staged};
use baton_server::{Job, Machine, Node, PeerFrame, ServerError};
use bytes::Bytes;

use super::{
    forger::Forger,
    habits::{Habits, Post},
    letters::{Channel, Letter},
};
use crate::{Tally, dice::Dice};

/// It adds nothing to a queue this long.
const BACKLOG_BYTES_MAX: usize = 4 << 20;
const TOLD_MAX: usize = 256;

pub struct UnscriptedLiar {
    node: Node,
    /// With the time. The node asks them about each block, so they are never locked across a call to it.
    habits: Arc<Mutex<(Habits, Moment)>>,
    forger: Forger,
    /// Whether its node is kept from the proofs of its lies, on which it would give up the lead.
    is_brazen: bool,
    links: BTreeSet<Link>,
    /// By when each is due, and then in order.
    delayed: BTreeMap<(Moment, u64), (Link, Vec<u8>)>,
    posted: u64,
    /// The last frames that habits have made, each with its habit.
    told: VecDeque<(Vec<u8>, u64)>,
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("a run ends at its first panic")
}

/// Catches what the node sends.
struct Tap<'a> {
    posts: Vec<Post>,
    out: &'a dyn Outlet,
}

impl Outlet for Tap<'_> {
    fn send(&mut self, to: Link, frame: &[u8]) {
        if let Link::Client { .. } = to {
            let letter = Letter { channel: Channel::Client, bytes: frame.to_vec().into() };
            return self.posts.push(Post::new(to, letter));
        }
        let frame = decode(frame).expect("the node's own frames decode");
        self.posts.extend(Letter::all_in(&frame).map(|letter| Post::new(to, letter)));
    }

    fn backlog(&self, to: Link) -> usize {
        self.out.backlog(to)
    }
}

impl UnscriptedLiar {
    pub fn new(
        mut node: Node,
        key: SecretKey,
        now: Moment,
        has_pauses: bool,
        mut dice: Dice,
    ) -> Self {
        let (me, is_brazen) = (node.status().server, dice.percent(70));
        let habits = Arc::new(Mutex::new((Habits::new(dice, now, has_pauses), now)));
        let shared = habits.clone();
        node.build_blocks_with(Arc::new(move |region, leader, inputs| {
            let (habits, now) = &mut *lock(&shared);
            let letter =
                Letter { channel: Channel::Block, bytes: encode(&inputs.outline()).into() };
            let posts = habits.treat(*now, Post::new(Link::Server(me), letter));
            let outline = decode(&posts[0].letter.bytes).expect("a changed outline is one too");
            build(region, leader, inputs, outline)
        }));
        let forger = Forger::new(node.world().clone(), me, key);
        let (links, delayed, posted, told) = Default::default();
        Self { node, habits, forger, is_brazen, links, delayed, posted, told }
    }

    pub fn take_tally(&mut self) -> Tally {
        std::mem::take(&mut lock(&self.habits).0.tally)
    }

    /// Honest receivers have shunned it for these frames.
    pub fn learn_from(&mut self, offences: &[Bytes]) {
        for (_, habit) in
            self.told.iter().filter(|(frame, _)| offences.iter().any(|it| it == frame))
        {
            lock(&self.habits).0.regret(*habit);
        }
    }

    /// Returns what the node is to see.
    fn overhear(&mut self, event: LinkEvent) -> LinkEvent {
        match &event {
            LinkEvent::Up(link) => _ = self.links.insert(*link),
            LinkEvent::Down(link) => _ = self.links.remove(link),
            LinkEvent::Frame(link @ Link::Server(_), bytes) => {
                let Ok(mut frame) = decode::<PeerFrame>(bytes) else { return event };
                Letter::all_in(&frame).for_each(|it| _ = lock(&self.habits).0.note(&it));
                if self.is_brazen && frame.envelopes.iter().any(is_proof) {
                    frame.envelopes.retain(|it| !is_proof(it));
                    return LinkEvent::Frame(*link, encode(&frame).into());
                }
            }
            LinkEvent::Frame(..) => {}
        }
        event
    }

    fn through<T>(
        &mut self,
        now: Now,
        out: &mut dyn Outlet,
        call: impl FnOnce(&mut Node, &mut dyn Outlet) -> T,
    ) -> T {
        {
            let (habits, time) = &mut *lock(&self.habits);
            habits.note_time(now.steady, !self.node.schedule().phase_at(now.unix_us).is_running());
            *time = now.steady;
        }
        let mut tap = Tap { posts: Vec::new(), out };
        let result = call(&mut self.node, &mut tap);
        let treat = |post| lock(&self.habits).0.treat(now.steady, post);
        let posts = tap.posts.into_iter().flat_map(treat).collect();
        self.send(now.steady, posts, out);
        result
    }

    fn send(&mut self, now: Moment, mut posts: Vec<Post>, out: &mut dyn Outlet) {
        self.forger.mend(&mut posts, self.node.clock().entry(self.node.world()));
        for Post { to, letter, delay, habit, .. } in posts {
            let frame = letter.frame();
            self.told.extend(habit.map(|habit| (frame.clone(), habit)));
            self.posted += 1;
            self.delayed.insert((now + delay, self.posted), (to, frame));
        }
        self.told.drain(..self.told.len().saturating_sub(TOLD_MAX));
        while let Some(first) = self.delayed.first_entry().filter(|it| it.key().0 <= now) {
            let (to, frame) = first.remove();
            if out.backlog(to) < BACKLOG_BYTES_MAX {
                out.send(to, &frame);
            }
        }
    }
}

fn is_proof(Envelope { message, .. }: &Envelope) -> bool {
    matches!(message, Message::Evidence(_))
        || matches!(message, Message::Vote(it) if it.vote.kind == VoteKind::Accusation)
}

/// Executes those of the inputs that the outline names, so the header is true to them. If they make no block,
/// the inputs stay as they were.
fn build(
    region: &mut Region,
    leader: Seat,
    inputs: &mut Inputs,
    Outline { ticks, rejoins, amending }: Outline,
) -> Result<Staged, InvalidBlock> {
    let batch = |named: &(RegionId, Hash)| {
        let mut all = inputs.ticks.iter().flat_map(|it| &it.batches);
        all.find(|(from, it)| (*from, it.hash()) == *named).cloned()
    };
    let list = |named: &Hash| {
        inputs.ticks.iter().flat_map(|it| &it.commands).find(|it| it.hash() == *named).cloned()
    };
    let ticks = ticks.into_iter().map(|it| TickInputs {
        forks: it.forks,
        batches: it.batches.iter().filter_map(batch).collect(),
        commands: it.commands.iter().filter_map(list).collect(),
    });
    let changed = Inputs { ticks: ticks.collect(), rejoins, amending };
    let staged = region.stage(leader, &changed).inspect(|_| *inputs = changed);
    staged.or_else(|_| region.stage(leader, inputs))
}

impl Machine for UnscriptedLiar {
    fn peers(&self) -> Vec<ServerId> {
        self.node.peers()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        let event = self.overhear(event);
        self.through(now, out, |node, out| node.handle(now, event, out));
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        let alarm = self.through(now, out, |node, out| node.step(now, out))?;
        let links = Vec::from_iter(self.links.iter().copied());
        let posts = lock(&self.habits).0.speak(now.steady, &links);
        self.send(now.steady, posts, out);
        let next = self.delayed.first_key_value().map_or(Moment::NEVER, |((at, _), _)| *at);
        Ok(alarm.min(next).min(lock(&self.habits).0.alarm()))
    }

    fn take_job(&mut self) -> Option<Job> {
        self.node.take_job()
    }
}
