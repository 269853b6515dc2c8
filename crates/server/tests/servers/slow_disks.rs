//! A server whose log is synced on another thread, which the test holds up.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use baton_group::Message;
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Job, Machine, Node, PeerFrame, ServerError,
    testing::{self, CachedDisk, TestNet},
};

const TICK: Duration = Duration::from_millis(50);
const SLOW: ServerId = ServerId(3);

struct Server {
    node: Node,
    is_held: bool,
    sync: Option<Job>,
}

impl Machine for Server {
    fn peers(&self) -> Vec<ServerId> {
        self.node.peers()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        self.node.handle(now, event, out);
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        self.node.step(now, out)
    }

    fn take_job(&mut self) -> Option<Job> {
        let job = self.node.take_job()?;
        if !self.is_held || !job.is_urgent() {
            return Some(job);
        }
        assert!(self.sync.replace(job).is_none(), "there is one sync at a time");
        self.take_job()
    }
}

/// A group that has run for a while on slow disks. From now on `SLOW`'s syncs are held.
fn group() -> TestNet<Server> {
    let fixture = Fixture::grid(1, 1, 1);
    let mut testnet = TestNet::new(fixture.world.clone(), |server| {
        let disk = Arc::new(CachedDisk::default());
        disk.is_slow.store(true, Relaxed);
        testing::init_disk(&fixture, server, disk.clone());
        let node = testing::start(&fixture, server, disk, Moment(0)).unwrap();
        Server { node, is_held: false, sync: None }
    });
    assert_eq!(votes_within(&mut testnet, 10 * TICK + TICK / 2).len(), 2 * 10);
    testnet.machines[SLOW.index()].is_held = true;
    testnet
}

/// The votes that `SLOW` sends to the leader, with their sequence numbers.
fn votes_within(testnet: &mut TestNet<Server>, time: Duration) -> Vec<(u32, VoteKind, u64)> {
    let mut votes = Vec::new();
    testnet.run_for(time, |from, to, frame| {
        if (from, to) == (SLOW, Link::Server(ServerId(0))) {
            for envelope in decode::<PeerFrame>(frame).unwrap().envelopes {
                if let Message::Vote(SignedVote { vote, seal, .. }) = envelope.message {
                    votes.push((vote.height.0, vote.kind, seal.sequence));
                }
            }
        }
    });
    votes
}

fn end_sync(testnet: &mut TestNet<Server>) -> Vec<(u32, VoteKind, u64)> {
    testnet.machines[SLOW.index()].sync.take().unwrap().run(&mut || {});
    votes_within(testnet, TICK / 50)
}

#[test]
fn a_server_whose_sync_hangs_sends_no_vote_and_still_commits() {
    let mut testnet = group();
    assert_eq!(votes_within(&mut testnet, 20 * TICK), []);
    assert_eq!(testnet.machines[SLOW.index()].node.status().replicas[0].tick, Tick(30));
}

/// It is level with its group, but an operator who stopped another server would halt that.
#[test]
fn a_server_whose_sync_hangs_does_not_say_that_it_can_be_counted_on() {
    let trouble = |testnet: &TestNet<Server>| {
        let replica = testnet.machines[SLOW.index()].node.status().replicas.remove(0);
        replica.trouble(1).map(|it| it.to_string())
    };
    let mut testnet = group();
    assert_eq!(votes_within(&mut testnet, 20 * TICK), []);
    assert_eq!(trouble(&testnet), None);
    assert_eq!(votes_within(&mut testnet, 50 * TICK), []);
    assert_eq!(trouble(&testnet).as_deref(), Some("3 s into a sync of its disk"));
    testnet.machines[SLOW.index()].is_held = false;
    assert_ne!(end_sync(&mut testnet), []);
    assert_eq!(trouble(&testnet), None);
}

#[test]
fn a_vote_that_is_logged_during_a_sync_waits_for_the_next() {
    let mut testnet = group();
    assert_eq!(votes_within(&mut testnet, TICK), []);
    let [(11, VoteKind::Prevote, first)] = end_sync(&mut testnet)[..] else { panic!() };
    assert_eq!(end_sync(&mut testnet), [(11, VoteKind::Precommit, first + 1)]);
}
