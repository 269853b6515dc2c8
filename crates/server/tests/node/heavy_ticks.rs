//! One tick takes each server seconds to execute, in which it sends nothing and reads nothing.

use std::{
    collections::BTreeMap,
    mem,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use baton_protocol::testing::Fixture;
use baton_region::{Rules, StandardRules};
use baton_server::{
    Config, Job, Node, ServerError,
    testing::{self, MemoryDisk, RolledBackCounter, Sent, TestNet},
};

use crate::cluster::*;

const HEAVY: Tick = Tick(60);
const HEAVY_DUE_MS: u64 = 3_000;

/// Counts how often the world's one walker has turned, which it does in the heavy tick.
#[derive(Default)]
struct Turns(AtomicU32);

impl Rules for Turns {
    fn next_motion(&self, entity: &Entity, at: Point, now: Tick, tick_hz: u32) -> Motion {
        self.0.fetch_add((now == HEAVY).into(), Ordering::Relaxed);
        StandardRules.next_motion(entity, at, now, tick_hz)
    }
}

struct Slow {
    node: Node,
    turns: Arc<Turns>,
    takes: Duration,
    busy_until: Moment,
    unread: Vec<LinkEvent>,
    unsent: Sent,
}

impl Machine for Slow {
    fn peers(&self) -> Vec<ServerId> {
        self.node.peers()
    }

    fn handle(&mut self, _: Now, event: LinkEvent, _: &mut dyn Outlet) {
        self.unread.push(event);
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        if now.steady < self.busy_until {
            return Ok(self.busy_until);
        }
        for event in self.unread.drain(..) {
            self.node.handle(now, event, &mut self.unsent);
        }
        let mut sent = Sent::default();
        let mut wake = self.node.step(now, &mut sent)?;
        let mut ready = mem::replace(&mut self.unsent, sent);
        self.busy_until = now.steady + self.takes * self.turns.0.swap(0, Ordering::Relaxed);
        match self.busy_until > now.steady {
            true => wake = self.busy_until,
            false => ready.0.append(&mut self.unsent.0),
        }
        ready.0.iter().for_each(|(to, frame)| out.send(*to, frame));
        Ok(wake)
    }

    fn take_job(&mut self) -> Option<Job> {
        self.node.take_job()
    }
}

/// A group whose servers each take so long for the heavy tick, which is about to be proposed.
fn group(takes_ms: &[u64]) -> TestNet<Slow> {
    let walker = |_, bounds: Rect| {
        let still = Entity::still(Kind::Person, AgencyId(0), bounds.min);
        let velocity = Velocity { x: 1_000, y: 0 };
        let motion = Motion { velocity, until: HEAVY, ..still.motion };
        vec![Entity { speed: 1_000, plan: Plan::Coast(velocity), motion, ..still }]
    };
    let mut fixture = Fixture::with(1, 1, takes_ms.len() as u8 / 3, walker, |_| {});
    let mut world = World::new(fixture.world.to_charter()).unwrap();
    let keys = fixture.server_keys.iter_mut().chain(&mut fixture.agency_keys);
    baton_protocol::testing::use_stand_in_signatures(&mut world, keys);
    fixture.world = Arc::new(world);
    let mut testnet = TestNet::new(fixture.world.clone(), |server| {
        let (disk, turns) = (Arc::new(MemoryDisk::default()), Arc::new(Turns::default()));
        testing::init_disk(&fixture, server, disk.clone());
        let config = Config {
            world: fixture.world.clone(),
            key: fixture.server_keys[server.index()].clone(),
            rules: turns.clone(),
            disk,
            counter: Arc::new(RolledBackCounter),
            entropy: [server.0 as u8; 32],
            segment_bytes: 1 << 16,
            history_bytes: 0,
        };
        let node = Node::start(config, testing::at(&fixture.world, Moment(0))).unwrap();
        let takes = Duration::from_millis(takes_ms[server.index()]);
        let (busy_until, unread, unsent) = Default::default();
        Slow { node, turns, takes, busy_until, unread, unsent }
    });
    testnet.one_way = Duration::from_millis(2);
    testnet.run_for(Duration::from_millis(HEAVY_DUE_MS - 40), |_, _, _| {});
    testnet
}

/// Runs for 10 ms, in which votes are lost unless they pass, given their sender and receiver. Heartbeats go on.
fn run(group: &mut TestNet<Slow>, mut passes: impl FnMut(u16, u16, &SignedVote) -> bool) {
    group.run_altering(Duration::from_millis(10), |from, to, frame| {
        let Link::Server(to) = to else { return };
        let mut sent = decode::<PeerFrame>(frame).unwrap();
        sent.envelopes.retain(|it| match &it.message {
            Message::Vote(signed) => passes(from.0, to.0, signed),
            _ => true,
        });
        *frame = encode(&sent).into();
    });
}

fn is_proposal(signed: &SignedVote) -> bool {
    matches!(signed.vote.kind, VoteKind::Proposal { .. })
}

/// Whether the heavy tick is committed before the world counts as interrupted. A liar takes no time for it.
fn commits(takes_ms: &[u64], liar_sends: impl Fn(&SignedVote) -> bool) -> bool {
    let mut group = group(takes_ms);
    (0..5_500).any(|_| {
        run(&mut group, |from, _, it| takes_ms[usize::from(from)] > 0 || liar_sends(it));
        let mut honest = group.machines.iter().filter(|it| !it.takes.is_zero());
        honest.all(|it| it.node.status().replicas[0].tick >= HEAVY)
    })
}

#[test]
fn an_honest_group_gets_past_a_tick_that_keeps_each_proposer_silent_for_seconds() {
    let uneven = [1_000, 2_000, 3_000, 4_000, 1_500, 2_500, 3_500];
    for takes_ms in [&[2_000; 4][..], &uneven[..4], &[2_000; 7], &uneven] {
        assert!(commits(takes_ms, |_| true), "{takes_ms:?}");
    }
}

#[test]
fn a_liar_cannot_keep_a_group_from_getting_past_a_heavy_tick() {
    for takes_ms in [[900; 4], [2_000; 4], [5_000; 4], [1_000, 4_000, 2_000, 3_000]] {
        for liar in 0..4 {
            let mut takes_ms = takes_ms;
            takes_ms[liar] = 0;
            assert!(commits(&takes_ms, |_| false), "{takes_ms:?}, with no votes");
            assert!(commits(&takes_ms, |it| !is_proposal(it)), "{takes_ms:?}, with no proposals");
        }
    }
}

/// The leader shows its heavy block to four of five honest mates. The next seat lies too, and is silent.
#[test]
fn a_heavy_block_of_one_liars_gains_the_next_no_time() {
    let mut group = group(&[0, 0, 2_000, 2_000, 2_000, 2_000, 2_000]);
    let mut steps = BTreeMap::new();
    for ms in (0..4_000).step_by(10) {
        run(&mut group, |from, to, it| {
            if (from, it.seat, it.vote.height.0) == (3, Seat(3), HEAVY.0) {
                steps.entry((it.vote.round.0, it.vote.kind)).or_insert((ms, it.vote.value));
            }
            let is_first_proposal = it.vote.round == Round(0) && is_proposal(it);
            (from > 1 && it.seat.0 > 1) || (from == 0 && to < 6 && is_first_proposal)
        });
    }
    let step = |round, kind| steps[&(round, kind)];
    assert!(matches!(step(0, VoteKind::Prevote), (2_000.., Some(_))), "it was executed");
    let waited_ms = step(1, VoteKind::Prevote).0 - step(0, VoteKind::Precommit).0;
    assert!(waited_ms < 500, "the second liar was waited for {waited_ms} ms");
}
