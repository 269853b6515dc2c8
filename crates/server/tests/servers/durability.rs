//! Whole servers with several regions, on disks that know what has been synced.

use std::{collections::BTreeSet, time::Duration};

use baton_group::{Envelope, LogRecord, Message, Path};
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    PeerFrame,
    testing::{self, CachedDisk},
};

use crate::cached::Servers;

const SECOND: Duration = Duration::from_secs(1);
const HALTED: RegionId = RegionId(1);
const CLIENT: Link = Link::Client { agency: AgencyId(0), connection: 0 };

impl Servers {
    /// A segment is overdue after two seconds.
    fn new(regions: u16) -> Self {
        Self::with_lease(regions, Limits::default().lease_s)
    }

    fn with_lease(regions: u16, lease_s: u32) -> Self {
        let short = |Charter { limits, .. }: &mut Charter| {
            (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (10, 2);
            (limits.keep_ticks, limits.lease_s) = (20, lease_s);
        };
        let fixture = Fixture::with(regions, 1, 1, |_, _| Vec::new(), short).solo();
        Self::start(fixture)
    }

    /// Two worlds of two regions, each with the bytes that a disk may hold besides. A disk keeps the ticks since
    /// the council's last entry. In the first world those are no more than it keeps anyway. The second has
    /// the default lease, and may hold half as much more as it does when nothing halts, since one region does.
    fn with_each_lease() -> [(Self, usize); 2] {
        let most_when_calm = |mut servers: Self| {
            let second = |_| {
                servers.run(SECOND, |_, _| true);
                servers.disks.iter().map(|disk| disk.bytes()).max().unwrap()
            };
            let sizes = Vec::from_iter((0..36).map(second));
            let [early, late] = [&sizes[..24], &sizes[24..]].map(|it| *it.iter().max().unwrap());
            assert!(late < early + early / 10, "a calm disk does not level off: {sizes:?}");
            early.max(late)
        };
        let short = || Self::with_lease(2, 6);
        [(short(), 0), (Self::new(2), (most_when_calm(Self::new(2)) - most_when_calm(short())) / 2)]
    }

    fn lose_power(&mut self) {
        self.testnet.now = self.testnet.now + SECOND / 10;
        for (server, disk) in self.fixture.world.edition().server_ids().zip(&mut self.disks) {
            *disk = disk.after_power_loss();
            let node = testing::start(&self.fixture, server, disk.clone(), self.testnet.now);
            self.testnet.machines[server.index()] = node.unwrap();
        }
    }

    /// Delivers only the votes that `passes` lets through, and all other messages.
    fn run(&mut self, time: Duration, mut passes: impl FnMut(ServerId, &SignedVote) -> bool) {
        self.testnet.run_altering(time, |from, _, bytes| {
            let mut frame: PeerFrame = decode(bytes).unwrap();
            frame.envelopes.retain(|Envelope { message, .. }| match message {
                Message::Vote(signed) => passes(from, signed),
                _ => true,
            });
            *bytes = encode(&frame).into();
        });
    }

    fn block_at(&mut self, server: ServerId, tick: Tick) -> Hashed<Header> {
        let request = encode(&Request::Await { region: HALTED, tick });
        self.testnet.deliver(server, LinkEvent::Frame(CLIENT, request.into()));
        let mut answer = None;
        self.testnet.run_for(SECOND / 20, |_, to, frame| {
            answer = answer.take().or((to == CLIENT).then(|| decode(frame).unwrap()));
        });
        let Some(Response::Block(block)) = answer else { panic!("tick {tick}: {answer:?}") };
        block.header().clone()
    }

    fn replica(&self, server: usize, region: RegionId) -> ReplicaStatus {
        self.testnet.machines[server].status().replicas.swap_remove(region.index())
    }

    /// Halts one region for half a minute by losing the votes that `is_lost` picks, with power
    /// losses on the way. Returns the tick at which it halted, and all votes cast at its height.
    fn halt(&mut self, besides: usize, is_lost: fn(&Vote) -> bool) -> (Tick, Vec<(Seat, Vote)>) {
        self.run(3 * SECOND + SECOND / 40, |_, _| true);
        let ReplicaStatus { height, tick, .. } = self.replica(0, HALTED);
        let (running, mut votes) = (self.disks[0].bytes(), Vec::new());
        for second in 1..=30 {
            self.run(SECOND, |_, SignedVote { vote, seat, .. }| {
                if vote.region == HALTED && !votes.contains(&(*seat, *vote)) {
                    votes.push((*seat, *vote));
                }
                vote.region != HALTED || !is_lost(vote)
            });
            let most = self.disks.iter().map(|disk| disk.bytes()).max().unwrap();
            assert!(
                most < 3 * running + besides,
                "{most} bytes after {second} s, and {running} before"
            );
            if second % 10 == 0 {
                self.lose_power();
            }
        }
        assert!(self.replica(0, RegionId(0)).tick > Tick(640));
        assert!((0..4).all(|server| self.replica(server, HALTED).height == height));
        (tick, votes)
    }

    /// It still has the ticks from before the halt, it catches up, and nobody has voted twice.
    fn assert_resumes(&mut self, halted_at: Tick, after_timeout: bool) -> Hashed<Header> {
        let deadline = self.testnet.now + 23 * SECOND / 4;
        self.testnet.run_for(SECOND / 2, |_, _, _| {});
        for server in (0..4).map(ServerId) {
            assert_eq!(self.block_at(server, halted_at.minus(19)).last_tick, halted_at.minus(19));
        }
        while after_timeout
            && self.replica(0, HALTED).tick == halted_at
            && self.testnet.now < deadline
        {
            self.testnet.run_for(SECOND / 20, |_, _, _| {});
        }
        let next = self.block_at(ServerId(0), halted_at.next());
        self.testnet.run_for(deadline - self.testnet.now, |_, _, _| {});
        for (server, node) in self.testnet.machines.iter().enumerate() {
            assert!(self.replica(server, HALTED).tick > Tick(740));
            assert!(node.status().evidence.is_empty());
            assert!(!node.paths().contains_key(&Path::Rejoined));
        }
        next
    }
}

#[test]
fn a_region_that_is_halted_on_a_lock_fills_no_disk_and_then_commits_that_block() {
    let mut servers = Servers::new(2);
    let (tick, votes) = servers.halt(0, |vote| vote.kind == VoteKind::Precommit);
    let precommits = votes.iter().filter(|(_, vote)| vote.kind == VoteKind::Precommit);
    let locked = Vec::from_iter(precommits.map(|(_, vote)| vote.value));
    assert_eq!(locked, [Some(servers.assert_resumes(tick, false).hash()); 4]);
    assert!(servers.testnet.machines.iter().all(|it| it.paths().contains_key(&Path::LockRestored)));
}

#[test]
fn a_region_that_goes_on_through_rounds_fills_no_disk_and_never_votes_twice() {
    for (mut servers, besides) in Servers::with_each_lease() {
        let (tick, votes) =
            servers.halt(besides, |vote| matches!(vote.kind, VoteKind::Proposal { .. }));
        assert!(votes.iter().any(|(_, vote)| vote.round > Round(10)));
        for (index, (seat, vote)) in votes.iter().enumerate() {
            assert!(!votes[..index].iter().any(|it| it.0 == *seat && it.1.shares_slot_with(vote)));
        }
        // The round that was under way must first time out, and late rounds have long timeouts.
        servers.assert_resumes(tick, true);
    }
}

#[test]
fn no_vote_leaves_before_it_is_synced_whatever_the_other_regions_do() {
    let mut servers = Servers::new(8);
    let disks = servers.disks.clone();
    let (mut votes, mut beside_a_proposal) = (BTreeSet::new(), 0);
    // Pauses and lost votes put the regions out of step, so that one proposes while others vote.
    let mut dice = baton_protocol::testing::noise(1 << 16).into_iter().cycle();
    for _ in 0..40 {
        let pause = Duration::from_millis(u64::from(dice.next().unwrap()) / 2);
        servers.testnet.now = servers.testnet.now + pause;
        let mut proposed = BTreeSet::new();
        servers.run(SECOND / 20, |from, SignedVote { vote, seat, seal }| {
            let is_own = u16::from(seat.0) == from.0;
            if is_own && matches!(vote.kind, VoteKind::Proposal { .. }) {
                proposed.insert((from, seal.signature));
            } else if is_own && votes.insert((from, vote.hash())) {
                assert!(is_logged(&disks[from.index()], vote), "{from} sent {vote:?}");
                beside_a_proposal += usize::from(proposed.contains(&(from, seal.signature)));
            }
            dice.next() > Some(20)
        });
    }
    assert!(votes.len() > 1_000 && beside_a_proposal > 10, "{} {beside_a_proposal}", votes.len());
}

fn is_logged(disk: &CachedDisk, vote: &Vote) -> bool {
    let files = disk.durable.files();
    [LogRecord::Vote(*vote), LogRecord::PrevoteAhead(*vote)].into_iter().any(|record| {
        let record = encode(&(vote.region, record));
        files.values().rev().any(|file| memchr::memmem::find(file, &record).is_some())
    })
}
