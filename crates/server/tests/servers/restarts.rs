//! What a server says after it has lost all that was not on disk.

use std::{sync::Arc, time::Duration};

use baton_group::{Message, Path};
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Disk, Node, PeerFrame,
    testing::{self, MemoryDisk, TestNet},
};

const LEADER: ServerId = ServerId(0);

/// The leader's proposals in that time.
fn run_for(testnet: &mut TestNet<Node>, time: Duration) -> Vec<Vote> {
    let mut proposals = Vec::new();
    testnet.run_for(time, |from, to, frame| {
        for envelope in decode::<PeerFrame>(frame).unwrap().envelopes {
            if let Message::Vote(SignedVote { vote, seat: Seat(0), .. }) = envelope.message
                && matches!(vote.kind, VoteKind::Proposal { .. })
                && (from, to) == (LEADER, Link::Server(ServerId(1)))
            {
                proposals.push(vote);
            }
        }
    });
    proposals
}

#[test]
fn a_proposal_that_left_without_a_sync_is_never_followed_by_another_in_its_slot() {
    let fixture = Fixture::grid(1, 1, 1);
    let disks = [(); 4].map(|()| Arc::new(MemoryDisk::default()));
    let disk = |server: ServerId| disks[server.index()].clone() as Arc<dyn Disk>;
    let mut testnet = TestNet::new(fixture.world.clone(), |server| {
        testing::init_disk(&fixture, server, disk(server));
        testing::start(&fixture, server, disk(server), Moment(0)).unwrap()
    });
    run_for(&mut testnet, Duration::from_millis(260));
    let before = disks[0].files().clone();
    let proposed = run_for(&mut testnet, Duration::from_millis(41) - PROPOSAL_LEAD);
    assert!(matches!(proposed[..], [Vote { height: Height(6), .. }]), "{proposed:?}");
    assert!(*disks[0].files() == before, "the proposal waited for the disk");

    // By then a new block would hold other ticks.
    testnet.now = testnet.now + Duration::from_secs(1);
    for server in fixture.world.edition().server_ids() {
        let node = testing::start(&fixture, server, disk(server), testnet.now).unwrap();
        testnet.machines[server.index()] = node;
    }
    let again = run_for(&mut testnet, Duration::from_secs(2));
    assert!(!again.iter().any(|vote| vote.shares_slot_with(&proposed[0])), "{again:?}");
    assert_eq!(testnet.machines[0].paths().get(&Path::ProposalForgone), Some(&1));
    for node in &testnet.machines {
        let replica = &node.status().replicas[0];
        assert!(replica.standing == Standing::Voting && replica.tick > Tick(60));
        assert!(!node.paths().contains_key(&Path::VotesForgotten));
    }
}

#[test]
fn a_restart_during_an_outage_does_not_count_as_a_commit() {
    let fixture = Fixture::grid(1, 1, 1);
    let disks = [(); 4].map(|()| Arc::new(MemoryDisk::default()));
    let disk = |server: ServerId| disks[server.index()].clone() as Arc<dyn Disk>;
    let mut testnet = TestNet::new(fixture.world.clone(), |server| {
        testing::init_disk(&fixture, server, disk(server));
        testing::start(&fixture, server, disk(server), Moment(0)).unwrap()
    });
    run_for(&mut testnet, Duration::from_millis(410));

    // The power is back after 50 s, and the network after 100. The world allows an outage of 60.
    testnet.now = testnet.now + Duration::from_secs(50);
    for server in fixture.world.edition().server_ids() {
        let node = testing::start(&fixture, server, disk(server), testnet.now).unwrap();
        testnet.machines[server.index()] = node;
    }
    testnet.run_altering(Duration::from_secs(50), |_, _, frame| {
        *frame = encode(&PeerFrame::default()).into();
    });
    run_for(&mut testnet, Duration::from_secs(3));
    for node in &testnet.machines {
        let tick = node.status().replicas[0].tick;
        assert_eq!((tick, node.clock().interrupted_at), (Tick(8), Some(Tick(8))));
    }
}
