//! A replica votes as soon as it has downloaded a checkpoint, and a job writes the file later.
//! These tests stop it in between.

use std::{sync::Arc, time::Duration};

use baton_group::{Envelope, Message, Path};
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Job, Machine, Node, PeerFrame, ServerError,
    testing::{self, CachedDisk, TestNet},
};

const SECOND: Duration = Duration::from_secs(1);
/// It is away for so long that it needs a checkpoint.
const RETURNER: ServerId = ServerId(3);
/// The one fault that the group must tolerate.
const SILENT: ServerId = ServerId(1);

struct Host {
    node: Node,
    is_disk_thread_late: bool,
}

impl Machine for Host {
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
        if self.is_disk_thread_late { None } else { self.node.take_job() }
    }
}

struct Group {
    fixture: Fixture,
    disks: [Arc<CachedDisk>; 4],
    testnet: TestNet<Host>,
}

impl Group {
    fn new() -> Self {
        let short = |Charter { limits, .. }: &mut Charter| {
            (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (10, 2);
            limits.keep_ticks = 20;
        };
        let fixture = Fixture::with(1, 1, 1, |_, _| Vec::new(), short);
        let disks = [(); 4].map(|()| Arc::new(CachedDisk::default()));
        let testnet = TestNet::new(fixture.world.clone(), |server| {
            let disk = disks[server.index()].clone();
            testing::init_disk(&fixture, server, disk.clone());
            let node = testing::start(&fixture, server, disk, Moment(0)).unwrap();
            Host { node, is_disk_thread_late: false }
        });
        Self { fixture, disks, testnet }
    }

    /// Kills the server and starts it again. Its disk loses nothing.
    fn restart(&mut self, server: ServerId) {
        let disk = self.disks[server.index()].clone();
        let node = testing::start(&self.fixture, server, disk, self.testnet.now).unwrap();
        self.testnet.machines[server.index()] = Host { node, is_disk_thread_late: false };
    }

    /// Loses all frames to and from `away`, and the messages for which `is_lost` is true.
    fn run(
        &mut self,
        time: Duration,
        away: ServerId,
        mut is_lost: impl FnMut(ServerId, &Message) -> bool,
    ) {
        self.testnet.run_altering(time, |from, to, bytes| {
            let mut frame: PeerFrame = decode(bytes).unwrap();
            frame.envelopes.retain(|Envelope { message, .. }| !is_lost(from, message));
            let is_cut = from == away || to == Link::Server(away);
            *bytes = encode(&if is_cut { PeerFrame::default() } else { frame }).into();
        });
    }

    fn node(&self, server: ServerId) -> &Node {
        &self.testnet.machines[server.index()].node
    }

    fn height(&self, server: ServerId) -> Height {
        self.node(server).status().replicas[0].height
    }

    /// Leaves the returner as the only replica that has committed a block, with a vote on its disk
    /// for the height after, and kills it. Returns that block's height.
    fn kill_the_only_one_that_has_committed(&mut self) -> Height {
        self.run(20 * SECOND, RETURNER, |_, _| false);
        self.testnet.machines[RETURNER.index()].is_disk_thread_late = true;
        self.run(3 * SECOND + SECOND / 40, SILENT, |_, _| false);
        assert_eq!(self.node(RETURNER).paths().get(&Path::CheckpointInstalled), Some(&1));

        let (height, mut is_mute, mut has_voted_above) =
            (self.height(RETURNER).next(), false, false);
        self.run(SECOND / 2, SILENT, |from, message| {
            if let (RETURNER, Message::Vote(SignedVote { vote, .. })) = (from, message) {
                is_mute |= (vote.height, vote.kind) == (height, VoteKind::Precommit);
                has_voted_above |= vote.height > height;
            }
            is_mute && from == RETURNER
        });
        assert!(has_voted_above && self.height(RETURNER) == height);
        assert_eq!([0, 2].map(|server| self.height(ServerId(server))), [height.minus(1); 2]);
        self.restart(RETURNER);
        height
    }

    fn assert_resumes_after(&mut self, height: Height) {
        self.run(30 * SECOND, SILENT, |_, _| false);
        for server in [ServerId(0), ServerId(2), RETURNER] {
            let status = self.node(server).status();
            assert!(status.replicas[0].height > height.plus(100), "{height}: {status:?}");
            assert!(status.evidence.is_empty());
        }
    }
}

#[test]
fn a_block_that_only_its_own_log_holds_is_replayed_after_a_checkpoint_is_downloaded_again() {
    let mut group = Group::new();
    let height = group.kill_the_only_one_that_has_committed();
    group.assert_resumes_after(height);
}

#[test]
fn that_block_is_replayed_at_a_start_once_the_checkpoint_is_written() {
    let mut group = Group::new();
    let height = group.kill_the_only_one_that_has_committed();
    group.run(5 * SECOND, SILENT, |_, _| false);
    group.restart(RETURNER);
    group.assert_resumes_after(height);
}
