//! Whole servers with several regions, on disks that know what has been synced.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_group::{Envelope, Message, Path};
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Node, PeerFrame,
    testing::{self, CachedDisk, Huddle},
};

const SECOND: Duration = Duration::from_secs(1);
const HALTED: RegionId = RegionId(1);
const CLIENT: Link = Link::Client { agency: AgencyId(0), connection: 0 };

struct Servers {
    fixture: Fixture,
    disks: [Arc<CachedDisk>; 4],
    huddle: Huddle<Node>,
}

impl Servers {
    /// A segment is overdue after two seconds.
    fn new(regions: u16) -> Self {
        let short = |Charter { limits, .. }: &mut Charter| {
            (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (10, 2);
            limits.keep_ticks = 20;
        };
        let fixture = Fixture::with(regions, 1, 1, |_, _| Vec::new(), short);
        let disks = [(); 4].map(|()| Arc::new(CachedDisk::default()));
        let huddle = Huddle::new(fixture.world.clone(), |server| {
            let disk = disks[server.index()].clone();
            testing::init_disk(&fixture, server, disk.clone());
            testing::start(&fixture, server, disk, Moment(0)).unwrap()
        });
        Self { fixture, disks, huddle }
    }

    fn lose_power(&mut self) {
        self.huddle.now = self.huddle.now + SECOND / 10;
        for (server, disk) in self.fixture.world.edition().server_ids().zip(&mut self.disks) {
            *disk = disk.after_power_loss();
            let node = testing::start(&self.fixture, server, disk.clone(), self.huddle.now);
            self.huddle.machines[server.index()] = node.unwrap();
        }
    }

    /// Delivers only the claims that `passes` lets through, and all other messages.
    fn run(&mut self, time: Duration, mut passes: impl FnMut(ServerId, &SignedClaim) -> bool) {
        self.huddle.run_altering(time, |from, _, bytes| {
            let mut frame: PeerFrame = decode(bytes).unwrap();
            frame.envelopes.retain(|Envelope { message, .. }| match message {
                Message::Claim(signed) => passes(from, signed),
                _ => true,
            });
            *bytes = encode(&frame).into();
        });
    }

    fn block_at(&mut self, server: ServerId, tick: Tick) -> Hashed<Header> {
        let request = encode(&Request::Await { region: HALTED, tick });
        self.huddle.deliver(server, LinkEvent::Frame(CLIENT, request.into()));
        let mut answer = None;
        self.huddle.run_for(SECOND / 20, |_, to, frame| {
            answer = answer.take().or((to == CLIENT).then(|| decode(frame).unwrap()));
        });
        let Some(Response::Block(block)) = answer else { panic!("tick {tick}: {answer:?}") };
        block.header().clone()
    }

    fn replica(&self, server: usize, region: RegionId) -> ReplicaStatus {
        self.huddle.machines[server].status().replicas.swap_remove(region.index())
    }

    /// Halts one region for half a minute by losing the claims that `is_lost` picks, with power
    /// losses on the way. Returns the tick at which it halted, and all claims made at its height.
    fn halt(&mut self, is_lost: fn(&Claim) -> bool) -> (Tick, Vec<(Seat, Claim)>) {
        self.run(3 * SECOND + SECOND / 40, |_, _| true);
        let ReplicaStatus { height, tick, .. } = self.replica(0, HALTED);
        let (running, mut claims) = (self.disks[0].bytes(), Vec::new());
        for second in 1..=30 {
            self.run(SECOND, |_, SignedClaim { claim, seat, .. }| {
                if claim.region == HALTED && !claims.contains(&(*seat, *claim)) {
                    claims.push((*seat, *claim));
                }
                claim.region != HALTED || !is_lost(claim)
            });
            let most = self.disks.iter().map(|disk| disk.bytes()).max().unwrap();
            assert!(most < 3 * running, "{most} bytes after {second} s, and {running} before");
            if second % 10 == 0 {
                self.lose_power();
            }
        }
        assert!(self.replica(0, RegionId(0)).tick > Tick(640));
        assert!((0..4).all(|server| self.replica(server, HALTED).height == height));
        (tick, claims)
    }

    /// It still has the ticks from before the halt, it catches up, and nobody has voted twice.
    fn assert_resumes(&mut self, halted_at: Tick) -> Hashed<Header> {
        let deadline = self.huddle.now + 23 * SECOND / 4;
        self.huddle.run_for(SECOND / 2, |_, _, _| {});
        for server in (0..4).map(ServerId) {
            assert_eq!(self.block_at(server, halted_at.minus(19)).last_tick, halted_at.minus(19));
        }
        // The round that was under way must first time out, and late rounds have long timeouts.
        while self.replica(0, HALTED).tick == halted_at && self.huddle.now < deadline {
            self.huddle.run_for(SECOND / 20, |_, _, _| {});
        }
        let next = self.block_at(ServerId(0), halted_at.next());
        self.huddle.run_for(deadline - self.huddle.now, |_, _, _| {});
        for (server, node) in self.huddle.machines.iter().enumerate() {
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
    let (tick, claims) = servers.halt(|claim| claim.kind == ClaimKind::Precommit);
    let precommits = claims.iter().filter(|(_, claim)| claim.kind == ClaimKind::Precommit);
    let locked = Vec::from_iter(precommits.map(|(_, claim)| claim.value));
    assert_eq!(locked, [Some(servers.assert_resumes(tick).hash()); 4]);
    assert!(servers.huddle.machines.iter().all(|it| it.paths().contains_key(&Path::LockRestored)));
}

#[test]
fn a_region_that_goes_on_through_rounds_fills_no_disk_and_never_votes_twice() {
    let mut servers = Servers::new(2);
    let (tick, claims) = servers.halt(|claim| matches!(claim.kind, ClaimKind::Proposal { .. }));
    assert!(claims.iter().any(|(_, claim)| claim.round > Round(10)));
    for (index, (seat, claim)) in claims.iter().enumerate() {
        assert!(!claims[..index].iter().any(|it| it.0 == *seat && it.1.shares_slot_with(claim)));
    }
    servers.assert_resumes(tick);
}

#[test]
fn no_vote_leaves_before_it_is_synced_whatever_the_other_regions_do() {
    let mut servers = Servers::new(8);
    let disks = servers.disks.clone();
    let (mut votes, mut beside_a_proposal) = (BTreeSet::new(), 0);
    // Pauses and lost claims put the regions out of step, so that one proposes while others vote.
    let mut dice = baton_protocol::testing::noise(1 << 16).into_iter().cycle();
    for _ in 0..40 {
        let pause = Duration::from_millis(u64::from(dice.next().unwrap()) / 2);
        servers.huddle.now = servers.huddle.now + pause;
        let mut proposed = BTreeSet::new();
        servers.run(SECOND / 20, |from, SignedClaim { claim, seat, seal }| {
            let is_own = u16::from(seat.0) == from.0;
            if is_own && matches!(claim.kind, ClaimKind::Proposal { .. }) {
                proposed.insert((from, seal.signature));
            } else if is_own && votes.insert((from, claim.hash())) {
                assert!(is_logged(&disks[from.index()], claim), "{from} sent {claim:?}");
                beside_a_proposal += usize::from(proposed.contains(&(from, seal.signature)));
            }
            dice.next() > Some(20)
        });
    }
    assert!(votes.len() > 1_000 && beside_a_proposal > 10, "{} {beside_a_proposal}", votes.len());
}

fn is_logged(disk: &CachedDisk, claim: &Claim) -> bool {
    let record = encode(&(claim.region, baton_group::Record::Pledge(*claim)));
    let files = disk.durable.files();
    files.values().rev().any(|file| memchr::memmem::find(file, &record).is_some())
}
