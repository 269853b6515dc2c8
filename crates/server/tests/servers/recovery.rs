//! What a group must still have, and be able to serve, after its servers have stopped and started.

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use baton_client::{News, Options, Session};
use baton_group::{Envelope, Message};
use baton_protocol::{
    testing::{Fixture, chunk_of, noise},
    *,
};
use baton_server::{
    Disk, Job, Machine, Node, PeerFrame, ServerError,
    testing::{self, MemoryDisk, TestNet},
};

const SECOND: Duration = Duration::from_secs(1);
const REGION: RegionId = RegionId(0);
const SERVERS: [ServerId; 4] = [ServerId(0), ServerId(1), ServerId(2), ServerId(3)];
const WATCHED: ServerId = ServerId(3);
const LIAR: ServerId = ServerId(0);
const CLIENT: Link = Link::Client { agency: AgencyId(0), connection: 0 };
/// What the shell's disk thread sleeps for each piece of a large file.
const PIECE_REST: Duration = Duration::from_millis(5);

/// A sound disk, whose checkpoints cannot be opened for the moment.
#[derive(Default)]
struct Drive {
    inner: MemoryDisk,
    is_failing: AtomicBool,
}

impl Disk for Drive {
    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        self.inner.size(name)
    }

    fn read_at(&self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        if name.starts_with("checkpoint-") && self.is_failing.load(Ordering::Relaxed) {
            return Err(io::Error::other("Too many open files"));
        }
        self.inner.read_at(name, offset, len)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write_at(name, offset, bytes)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.inner.sync(name)
    }

    fn is_slow(&self) -> bool {
        false
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }
}

/// A node with the shell's disk thread, on which usually nothing takes any time but its rests.
struct Host {
    node: Node,
    jobs: VecDeque<Job>,
    free_at: Moment,
    /// What each job takes besides, on a slow disk.
    job_time: Duration,
}

impl Machine for Host {
    fn peers(&self) -> Vec<ServerId> {
        self.node.peers()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        self.node.handle(now, event, out);
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        let next = self.node.step(now, out)?;
        self.jobs.extend(std::iter::from_fn(|| self.node.take_job()));
        while let Some(job) = self.jobs.pop_front_if(|_| self.free_at <= now.steady) {
            self.free_at = now.steady + self.job_time;
            job.run(&mut || self.free_at = self.free_at + PIECE_REST);
        }
        Ok(if self.jobs.is_empty() { next } else { next.min(self.free_at) })
    }

    fn take_job(&mut self) -> Option<Job> {
        None
    }
}

struct Group {
    fixture: Fixture,
    disks: [Arc<Drive>; 4],
    testnet: TestNet<Host>,
}

fn host(node: Node) -> Host {
    Host { node, jobs: VecDeque::new(), free_at: Moment(0), job_time: Duration::ZERO }
}

/// People whose attributes take so many bytes in all.
fn laden(bounds: Rect, bytes: usize) -> Vec<Entity> {
    let still = Entity::still(Kind::Person, AgencyId(0), bounds.min);
    let laden = Entity { attributes: [7; ATTRIBUTE_BYTES_MAX][..].into(), ..still };
    vec![laden; bytes / ATTRIBUTE_BYTES_MAX]
}

impl Group {
    /// One region with the default quotas, and so many ticks between checkpoints and kept.
    fn new(entities: Vec<Entity>, checkpoint_ticks: u32, keep_ticks: u32) -> Self {
        Self::with_regions(1, |_| entities.clone(), checkpoint_ticks, keep_ticks)
    }

    fn with_regions(
        regions: u16,
        entities: impl Fn(Rect) -> Vec<Entity>,
        checkpoint_ticks: u32,
        keep_ticks: u32,
    ) -> Self {
        let adjust = |Charter { limits, agencies, .. }: &mut Charter| {
            (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (checkpoint_ticks, 2);
            limits.keep_ticks = keep_ticks;
            agencies.iter_mut().for_each(|agency| agency.quotas = Quotas::DEFAULT);
        };
        let fixture = Fixture::with(regions, 1, 1, |_, bounds| entities(bounds), adjust);
        let disks = SERVERS.map(|_| Arc::new(Drive::default()));
        let testnet = TestNet::new(fixture.world.clone(), |server| {
            let disk = disks[server.index()].clone();
            testing::init_disk(&fixture, server, disk.clone());
            host(testing::start(&fixture, server, disk, Moment(0)).unwrap())
        });
        Self { fixture, disks, testnet }
    }

    fn run(&mut self, time: Duration) {
        self.testnet.run_for(time, |_, _, _| {});
    }

    /// The same, but all votes in `REGION` are lost.
    fn run_halted(&mut self, time: Duration) {
        self.testnet.run_altering(time, |_, _, bytes| {
            let mut frame: PeerFrame = decode(bytes).unwrap();
            frame.envelopes.retain(|Envelope { region, message }| {
                *region != REGION || !matches!(message, Message::Vote(_))
            });
            *bytes = encode(&frame).into();
        });
    }

    /// Every server stands still for this long.
    fn pause(&mut self, time: Duration) {
        self.testnet.now = self.testnet.now + time;
    }

    fn restart(&mut self, server: ServerId) -> Result<(), ServerError> {
        let disk = self.disks[server.index()].clone();
        let node = testing::start(&self.fixture, server, disk, self.testnet.now)?;
        self.testnet.machines[server.index()] = host(node);
        Ok(())
    }

    fn replace_disk(&mut self, server: ServerId) {
        self.disks[server.index()] = Arc::default();
        self.restart(server).unwrap();
    }

    fn status(&self, server: ServerId) -> ReplicaStatus {
        self.testnet.machines[server.index()].node.status().replicas.remove(0)
    }

    fn regions_voting(&self, server: ServerId) -> usize {
        let replicas = self.testnet.machines[server.index()].node.status().replicas;
        replicas.iter().filter(|it| it.standing.votes()).count()
    }

    /// Replaces each disk as soon as the status of the last is the same as its mates'.
    fn replace_disks_in_turn(&mut self) {
        for (server, mate) in SERVERS.into_iter().zip(SERVERS.into_iter().cycle().skip(1)) {
            self.replace_disk(server);
            let status = |group: &Self, it| ReplicaStatus { leader_changes: 0, ..group.status(it) };
            while status(self, server) != status(self, mate) {
                self.run(SECOND / 100);
            }
            assert!(SERVERS.iter().all(|it| self.status(*it).standing == Standing::Voting));
        }
    }

    /// Replaces each disk as soon as the last has such a standing, without waiting for its health.
    fn replace_disks_at(&mut self, is_enough: fn(Standing) -> bool) {
        for server in SERVERS {
            self.replace_disk(server);
            while !is_enough(self.status(server).standing) {
                self.run(SECOND / 100);
            }
        }
    }

    fn tell_watched(&mut self, from: ServerId, message: Message) {
        self.tell_watched_in(REGION, from, message);
    }

    fn tell_watched_in(&mut self, region: RegionId, from: ServerId, message: Message) {
        let envelopes = vec![Envelope { region, message }];
        let frame = encode(&PeerFrame { heartbeat: None, envelopes });
        self.testnet.deliver(WATCHED, LinkEvent::Frame(Link::Server(from), frame.into()));
    }

    /// Runs for a moment, and returns the messages that `is_taken` picks, which are not delivered.
    fn intercept(
        &mut self,
        time: Duration,
        mut is_taken: impl FnMut(ServerId, Link, &Message) -> bool,
    ) -> Vec<Message> {
        let mut taken = Vec::new();
        self.testnet.run_altering(time, |from, to, bytes| {
            let mut frame: PeerFrame = decode(bytes).unwrap();
            let picked = frame.envelopes.extract_if(.., |it| is_taken(from, to, &it.message));
            taken.extend(picked.map(|it| it.message));
            *bytes = encode(&frame).into();
        });
        taken
    }

    /// The frame with which a server answers a client that asks for a tick.
    fn frame_for(&mut self, server: ServerId, tick: Tick) -> bytes::Bytes {
        self.answer_to(server, &Request::Await { region: REGION, tick })
    }

    fn chunk_from(&mut self, server: ServerId, request: ChunkRequest) -> Chunk {
        match decode(&self.answer_to(server, &Request::Chunk(request))).unwrap() {
            Response::Chunk(chunk) => chunk,
            other => panic!("{other:?}"),
        }
    }

    fn answer_to(&mut self, server: ServerId, request: &Request) -> bytes::Bytes {
        self.testnet.deliver(server, LinkEvent::Frame(CLIENT, encode(request).into()));
        let mut answer = None;
        while answer.is_none() {
            self.testnet.run_for(SECOND / 1_000, |_, to, frame| {
                answer = answer.take().or((to == CLIENT).then(|| frame.clone()));
            });
        }
        answer.unwrap()
    }

    fn ask(&mut self, server: ServerId, tick: Tick) -> Result<Height, Unavailable> {
        match decode(&self.frame_for(server, tick)).unwrap() {
            Response::Block(block) => Ok(block.header().height),
            Response::Unavailable { why, .. } => Err(why),
            other => panic!("{other:?}"),
        }
    }

    /// The long block with which a server answers a client that asks for a tick.
    fn in_pieces(&mut self, server: ServerId, tick: Tick) -> CertifiedBlock {
        let request = encode(&Request::Await { region: REGION, tick });
        self.testnet.deliver(server, LinkEvent::Frame(CLIENT, request.into()));
        let mut verifier = Verifier::new(self.fixture.world.clone());
        let (mut partial, mut whole) = (PartialBlock::default(), None);
        self.testnet.run_for(5 * SECOND, |_, to, frame| {
            if to == CLIENT {
                let piece = match decode(frame).unwrap() {
                    Response::Piece(piece) => piece,
                    Response::Unavailable { why, .. } => panic!("{why}"),
                    _ => panic!("a frame of {} bytes is no piece", frame.len()),
                };
                whole = partial.add(&piece, &mut verifier).unwrap();
            }
        });
        verifier.block(whole.expect("all its pieces come")).unwrap().into_inner()
    }

    fn bytes_on(&self, server: ServerId) -> usize {
        self.disks[server.index()].inner.files().values().map(Vec::len).sum()
    }
}

fn person() -> Entity {
    Entity::still(Kind::Person, AgencyId(0), Point { x: 50_000, y: 50_000 })
}

/// They stand still until tick 12, and then each turns in every tick.
fn crowd(count: usize) -> Vec<Entity> {
    let (plan, waiting) =
        (Plan::Wander { turn_ticks: 1 }, Motion { until: Tick(12), ..person().motion });
    vec![Entity { speed: 1_000, plan, motion: waiting, ..person() }; count]
}

#[test]
fn a_start_that_cannot_read_its_checkpoints_does_not_destroy_them() {
    let mut group = Group::new(vec![person()], 40, 100);
    group.run(10 * SECOND);
    let tick = group.status(WATCHED).tick;
    // A server may well refuse to start. It must not do any harm.
    for server in SERVERS {
        group.disks[server.index()].is_failing.store(true, Ordering::Relaxed);
        group.restart(server).ok();
        group.disks[server.index()].is_failing.store(false, Ordering::Relaxed);
    }
    group.run(SECOND);
    SERVERS.into_iter().for_each(|server| group.restart(server).unwrap());
    group.run(30 * SECOND);
    let ReplicaStatus { tick: now, entities, standing, .. } = group.status(WATCHED);
    let files = group.disks[WATCHED.index()].list().unwrap();
    let checkpoints = files.iter().filter(|name| name.starts_with("checkpoint-")).count();
    assert!(
        now > tick && entities == 1,
        "it had tick {tick}, and is {standing:?} at tick {now} with {checkpoints} checkpoints"
    );
}

#[test]
fn a_block_that_catches_up_fits_in_a_frame_for_a_client() {
    let most = Quotas::DEFAULT.entities_max as usize;
    let mut group = Group::new(crowd(most), 1_200, 2_400);
    group.run(SECOND / 2 + SECOND / 100);
    group.pause(2 * SECOND);
    while group.status(WATCHED).tick < Tick(20) {
        group.run(SECOND / 1_000);
    }
    let bytes = group.frame_for(WATCHED, Tick(20)).len();
    assert!(bytes <= SERVER_FRAME_BYTES_MAX, "no link carries a frame of {bytes} bytes");
}

#[test]
fn a_new_disk_gets_a_long_block_and_the_history_before_it() {
    let mut group = Group::new(crowd(12_000), 80, 2_400);
    group.run(SECOND / 2 + SECOND / 100);
    group.pause(2 * SECOND);
    group.run(2 * SECOND);
    group.replace_disk(WATCHED);
    group.run(15 * SECOND);
    assert_eq!(group.status(WATCHED).standing, Standing::Voting);
    assert!(group.ask(WATCHED, Tick(60)).is_ok());
    assert_eq!([20, 5].map(|tick| group.ask(WATCHED, Tick(tick)).err()), [None; 2]);
}

/// Four agencies, each within its default quotas, have crowds that all run into the world's edge in
/// tick 12. That costs nothing, so no budget keeps the tick short.
#[test]
fn one_tick_of_any_length_is_logged_served_and_fetched_by_a_new_disk() {
    let velocity = Velocity { x: -1_000, y: 0 };
    let motion = Motion { from: Point { x: 575, y: 50_000 }, velocity, ..person().motion };
    let runner = Entity { speed: 1_000, plan: Plan::Coast(velocity), motion, ..person() };
    let crowd = (0..400_000).map(|n| Entity { agency: AgencyId((n % 4) as u16), ..runner.clone() });
    let mut group = Group::new(crowd.collect(), 40, 2_400);
    group.run(3 * SECOND);
    let long = group.in_pieces(WATCHED, Tick(12));
    assert!(long.changes.len() > WHOLE_BLOCK_BYTES_MAX);
    assert_eq!((long.header().first_tick, long.header().last_tick), (Tick(12), Tick(12)));

    group.replace_disk(WATCHED);
    group.run(40 * SECOND);
    assert_eq!(group.ask(WATCHED, Tick(5)).err(), None, "the history before it");
    group.restart(WATCHED).unwrap();
    group.run(SECOND);
    assert!(group.in_pieces(WATCHED, Tick(12)).changes == long.changes);
}

#[test]
fn disks_that_are_replaced_in_turn_as_their_status_allows_take_no_history_with_them() {
    let answers = answers_for_a_kept_tick_after(Group::replace_disks_in_turn);
    assert!(answers.iter().any(Result::is_ok), "{answers:?}");
}

/// A server that has rejoined no longer counts as a fault, so there is never more than one here.
#[test]
fn disks_that_are_replaced_in_turn_as_each_has_rejoined_take_no_history_with_them() {
    let answers =
        answers_for_a_kept_tick_after(|group| group.replace_disks_at(|it| it == Standing::Voting));
    assert!(answers.iter().any(Result::is_ok), "{answers:?}");
}

fn answers_for_a_kept_tick_after(replace: fn(&mut Group)) -> [Result<Height, Unavailable>; 4] {
    let mut group = Group::new(Vec::new(), 1_200, 2_400);
    group.run(130 * SECOND);
    let tick = Tick(1_000);
    assert!(SERVERS.iter().all(|server| group.ask(*server, tick).is_ok()));
    replace(&mut group);
    group.run(10 * SECOND);
    let answers = SERVERS.map(|server| group.ask(server, tick));
    assert!(group.status(WATCHED).tick < tick.plus(2_400), "it must still be kept");
    answers
}

/// A client waits for as long as it is told `CatchingUp`. If the clock is paused, that is for ever.
#[test]
fn history_that_no_server_has_is_an_explicit_error() {
    let mut group = Group::new(Vec::new(), 1_200, 2_400);
    group.run(130 * SECOND);
    group.replace_disks_at(Standing::votes);
    group.run(30 * SECOND);
    let answers = SERVERS.map(|server| group.ask(server, Tick(1_000)));
    assert!(!answers.contains(&Err(Unavailable::CatchingUp)), "{answers:?}");
}

#[test]
fn a_server_that_restarts_more_often_than_it_keeps_ticks_still_trims_its_disk() {
    // Ticks are kept for five seconds, and no region halts.
    let mut group = Group::new(Vec::new(), 50, 100);
    for _ in 0..30 {
        group.run(4 * SECOND);
        group.restart(WATCHED).unwrap();
    }
    let (restarted, steady) = (group.bytes_on(WATCHED), group.bytes_on(ServerId(2)));
    assert!(restarted < 3 * steady, "{restarted} bytes, and its mate has {steady}");
}

#[test]
fn a_server_that_dies_a_moment_after_each_start_still_trims_its_disk() {
    let mut group = Group::new(Vec::new(), 50, 100);
    for _ in 0..400 {
        group.run(SECOND * 3 / 20);
        group.restart(WATCHED).unwrap();
    }
    let (restarted, steady) = (group.bytes_on(WATCHED), group.bytes_on(ServerId(2)));
    assert!(restarted < 2 * steady, "{restarted} bytes, its mate {steady}");
}

/// A real server needs a third of a second to prepare a segment, and longer for a checkpoint.
#[test]
fn a_server_that_dies_before_any_job_is_done_still_trims_its_disk() {
    let mut group = Group::new(vec![person()], 50, 100);
    for _ in 0..400 {
        group.testnet.machines[WATCHED.index()].free_at = Moment::NEVER;
        group.run(SECOND * 3 / 20);
        group.restart(WATCHED).unwrap();
    }
    let (restarted, steady) = (group.bytes_on(WATCHED), group.bytes_on(ServerId(2)));
    assert!(restarted < 2 * steady, "{restarted} bytes, its mate {steady}");
    group.run(SECOND);
    assert_eq!(group.status(WATCHED).trouble(1), None);
    let tick = group.status(WATCHED).tick;
    assert!((1..100).all(|back| group.ask(WATCHED, tick.minus(back)).is_ok()));
}

/// The rests allow 52 MB a second. So with the default limits it takes 47 regions on a server that
/// are at one agency's `held_bytes_max`, or 5 at the speed 10. Here it takes a quarter of one.
#[test]
fn large_checkpoints_do_not_pile_up_or_keep_a_new_disk_from_rejoining() {
    let bytes = noise(16 << 20);
    let laden = |attributes: &[u8]| Entity { attributes: attributes.into(), ..person() };
    let mut group = Group::new(bytes.chunks(ATTRIBUTE_BYTES_MAX).map(laden).collect(), 4, 40);
    let waiting = |group: &Group| group.testnet.machines[0].jobs.len();
    group.run(10 * SECOND);
    let before = waiting(&group);
    group.replace_disk(WATCHED);
    group.run(20 * SECOND);
    let (after, standing) = (waiting(&group), group.status(WATCHED).standing);
    assert!(
        after < 20 && standing == Standing::Voting,
        "{before} jobs waited and then {after}, and the new disk is {standing:?}"
    );
}

#[test]
fn a_server_that_restarts_often_trims_its_disk_past_a_halted_region() {
    // A segment is overdue after five seconds.
    let mut group = Group::with_regions(2, |_| Vec::new(), 20, 60);
    group.run(SECOND);
    for _ in 0..30 {
        group.run_halted(4 * SECOND);
        group.restart(WATCHED).unwrap();
    }
    assert!(group.status(WATCHED).tick <= Tick(20));
    let (restarted, steady) = (group.bytes_on(WATCHED), group.bytes_on(ServerId(2)));
    assert!(restarted < 3 * steady, "{restarted} bytes, and its mate has {steady}");
}

#[test]
fn a_server_that_dies_before_any_job_is_done_trims_its_disk_past_a_halted_region() {
    let mut group = Group::with_regions(2, |_| Vec::new(), 20, 60);
    group.run(SECOND);
    for _ in 0..400 {
        group.testnet.machines[WATCHED.index()].free_at = Moment::NEVER;
        group.run_halted(SECOND * 3 / 20);
        group.restart(WATCHED).unwrap();
    }
    let halted_at = group.status(WATCHED).tick;
    assert!(halted_at <= Tick(20));
    let (restarted, steady) = (group.bytes_on(WATCHED), group.bytes_on(ServerId(2)));
    assert!(restarted < 3 * steady, "{restarted} bytes, and its mate has {steady}");
    group.run_halted(SECOND);
    assert!((1..=halted_at.0).all(|tick| group.ask(WATCHED, Tick(tick)).is_ok()));
}

/// Three mates send 45 MB a second, and keep a checkpoint for about two seconds here. With the default
/// limits they keep it for three minutes, in which a link of 50 Mbit/s carries about 1 GB.
#[test]
fn a_new_disk_gets_every_region_though_together_they_take_longer_than_a_checkpoint_is_kept() {
    let mut group = Group::with_regions(32, |bounds| laden(bounds, 8 << 20), 20, 20);
    group.run(3 * SECOND);
    group.replace_disk(WATCHED);
    let mut bytes = 0;
    group.testnet.run_for(12 * SECOND, |_, to, frame| {
        bytes += if to == Link::Server(WATCHED) { frame.len() } else { 0 };
    });
    let voting = group.regions_voting(WATCHED);
    assert_eq!(voting, 32, "it has been sent {} MiB for a state of 256", bytes >> 20);
}

#[test]
fn a_disk_that_writes_nothing_for_long_holds_few_checkpoints_and_then_catches_up() {
    let mut group = Group::new(vec![person()], 4, 2_400);
    group.testnet.machines[WATCHED.index()].free_at = Moment(0) + 10 * SECOND;
    group.run(9 * SECOND);
    // Each checkpoint may have a job for the events before it.
    let waiting = group.testnet.machines[WATCHED.index()].jobs.len();
    assert!(waiting < 10, "{waiting} jobs wait");
    group.run(2 * SECOND);
    assert_eq!(group.status(WATCHED).trouble(1), None);
    let tick = group.status(WATCHED).tick;
    group.restart(WATCHED).unwrap();
    assert!(group.status(WATCHED).tick >= tick.minus(1));
    group.run(10 * SECOND);
    assert_eq!(group.status(WATCHED).trouble(1), None);
    assert!((1..tick.0).all(|tick| group.ask(WATCHED, Tick(tick)).is_ok()));
}

/// Each checkpoint is written only when several newer ones have been certified.
#[test]
fn a_new_disk_catches_up_though_every_mates_disk_is_too_slow_for_the_checkpoints() {
    let mut group = Group::new(vec![person()], 20, 40);
    group.testnet.machines.iter_mut().for_each(|host| host.job_time = SECOND);
    group.run(20 * SECOND);
    let tick = group.status(ServerId(0)).tick;
    group.replace_disk(WATCHED);
    group.run(30 * SECOND);
    assert!(group.status(ServerId(0)).tick > tick.plus(500), "the group goes on");
    let standing = group.status(WATCHED).standing;
    assert!(standing == Standing::Voting, "the new disk is {standing:?}");
}

/// It would take minutes to age out, and in a pause it never would.
#[test]
fn a_checkpoint_that_no_server_has_keeps_none_unhealthy() {
    let mut group = Group::new(Vec::new(), 20, 2_400);
    group.run(3 * SECOND);
    for server in SERVERS {
        group.disks[server.index()].remove("checkpoint-0-0").unwrap();
        group.restart(server).unwrap();
    }
    assert!(group.testnet.machines[WATCHED.index()].node.lacks_history(REGION));
    group.run(3 * SECOND);
    assert!(SERVERS.iter().all(|server| group.status(*server).trouble(1).is_none()));
}

/// How long the watched server takes to catch up after a cut of five minutes. False rumours have had it
/// ask each mate in vain, so that all seem useless. The liar is the first to be asked, and gives each
/// answer just in time. The honest mates' first answers are lost for so long.
fn time_to_catch_up_beside_a_slow_liar(losing: Duration) -> Duration {
    let mut group = Group::new(Vec::new(), 1_200, 8_000);
    let watched = Link::Server(WATCHED);
    group.run(SECOND);
    let votes = group.intercept(SECOND / 10, |from, to, message| {
        (from, to) == (LIAR, watched) && matches!(message, Message::Vote(_))
    });
    let Some(Message::Vote(mut rumour)) = votes.into_iter().next() else { panic!("it votes") };
    rumour.vote.height = Height(1 << 20);
    for _ in 0..3 {
        group.tell_watched(LIAR, Message::Vote(rumour.clone()));
        group.run(SECOND);
    }
    group.testnet.run_altering(300 * SECOND, |from, to, bytes| {
        if from == WATCHED || to == watched {
            *bytes = encode(&PeerFrame::default()).into();
        }
    });

    let healed = group.testnet.now;
    while group.status(WATCHED).tick.plus(5) < group.status(LIAR).tick {
        let (mut answers, is_losing) = (Vec::new(), group.testnet.now < healed + losing);
        group.intercept(SECOND * 3 / 20, |from, _, message| {
            let is_answer = matches!(message, Message::Fetched { .. });
            answers.extend((is_answer && from == LIAR).then(|| message.clone()));
            is_answer && (from == LIAR || is_losing)
        });
        answers.into_iter().for_each(|answer| group.tell_watched(LIAR, answer));
    }
    group.testnet.now - healed
}

#[test]
fn a_liar_that_gives_blocks_slowly_is_not_the_only_mate_that_is_asked() {
    let took = time_to_catch_up_beside_a_slow_liar(Duration::ZERO);
    assert!(took < 5 * SECOND, "it caught up after {took:?}");
}

#[test]
fn honest_mates_whose_first_answers_are_lost_are_asked_again_beside_a_slow_liar() {
    let took = time_to_catch_up_beside_a_slow_liar(SECOND);
    assert!(took < 10 * SECOND, "it caught up after {took:?}");
}

/// How long a new disk takes to vote, if each job takes its mates' disks so long. The liar names and
/// offers the genesis, which no other mate has any more, and gives each chunk of that just in time.
fn time_to_vote_beside_a_slow_liar(job_time: Duration) -> Duration {
    let laden = Entity { attributes: [7; ATTRIBUTE_BYTES_MAX][..].into(), ..person() };
    let mut group = Group::new(vec![laden; (24 << 20) / ATTRIBUTE_BYTES_MAX], 20, 40);
    group.testnet.machines.iter_mut().for_each(|host| host.job_time = job_time);
    group.run(SECOND / 2);
    let Ok(Response::Block(first)) = decode(&group.frame_for(LIAR, Tick(1))) else { panic!() };
    group.run(20 * SECOND);
    group.replace_disk(WATCHED);

    let began = group.testnet.now;
    let head = || Some(first.commit.clone());
    while !group.status(WATCHED).standing.votes() {
        let mut requests = Vec::new();
        for _ in 0..30 {
            group.tell_watched(LIAR, Message::Fetched { blocks: Vec::new(), head: head() });
            group.tell_watched(LIAR, Message::Offer(first.commit.clone()));
            requests.extend(group.intercept(SECOND / 100, |_, to, message| {
                let is_genesis = |request: &ChunkRequest| request.height == Height(0);
                to == Link::Server(LIAR)
                    && matches!(message, Message::FetchChunk(it) if is_genesis(it))
            }));
        }
        for request in requests {
            let Message::FetchChunk(request) = request else { unreachable!() };
            let chunk = chunk_of(&group.fixture.genesis[0], request).unwrap();
            group.tell_watched(LIAR, Message::Chunk(chunk));
        }
        assert!(group.testnet.now < began + 60 * SECOND, "it never caught up");
    }
    group.testnet.now - began
}

#[test]
fn a_liar_that_gives_an_old_checkpoint_slowly_does_not_hold_up_the_newest() {
    let took = time_to_vote_beside_a_slow_liar(Duration::ZERO);
    assert!(took < 5 * SECOND, "it voted after {took:?}");
}

#[test]
fn a_liar_that_gives_an_old_checkpoint_slowly_does_not_hold_up_the_offers_of_slow_disks() {
    let took = time_to_vote_beside_a_slow_liar(SECOND);
    assert!(took < 10 * SECOND, "it voted after {took:?}");
}

/// The new disk begins with an honest offer that only the liar still has, as after a cut. The liar gives
/// that and its own slowly. Newer offers come once both are under way.
#[test]
fn a_liar_that_serves_an_honest_mates_deleted_offer_does_not_hold_up_the_next() {
    let mut group = Group::with_regions(1, |bounds| laden(bounds, 24 << 20), 20, 60);
    group.run(SECOND * 3 / 2);
    let proofs = [1, 25].map(|tick| match decode(&group.frame_for(LIAR, Tick(tick))) {
        Ok(Response::Block(block)) => block.commit,
        other => panic!("{other:?}"),
    });
    let mut chunks = Vec::new();
    for CheckpointId { height, size, .. } in proofs.iter().map(|it| it.header.checkpoint) {
        for offset in (0..size).step_by(CHUNK_BYTES_MAX) {
            let request = ChunkRequest { region: REGION, height, offset };
            chunks.push(match height {
                Height(0) => chunk_of(&group.fixture.genesis[0], request).unwrap(),
                _ => group.chunk_from(LIAR, request),
            });
        }
    }
    group.testnet.machines.iter_mut().for_each(|host| host.job_time = SECOND);
    group.run(20 * SECOND);
    group.replace_disk(WATCHED);

    let (began, mut is_cut) = (group.testnet.now, true);
    let kept = |request: &ChunkRequest| chunks.iter().find(|it| it.request == *request);
    while !group.status(WATCHED).standing.votes() {
        let mut taken = Vec::new();
        for _ in 0..30 {
            if is_cut {
                group.tell_watched(LIAR, Message::Offer(proofs[0].clone()));
                group.tell_watched(ServerId(1), Message::Offer(proofs[1].clone()));
            }
            taken.extend(group.intercept(SECOND / 100, |from, to, message| match message {
                Message::FetchChunk(request) => to == Link::Server(LIAR) && kept(request).is_some(),
                Message::Offer(_) => is_cut || from == LIAR,
                _ => false,
            }));
        }
        for message in taken {
            let Message::FetchChunk(request) = message else { continue };
            is_cut &= request.height == Height(0);
            group.tell_watched(LIAR, Message::Chunk(kept(&request).unwrap().clone()));
        }
        assert!(group.testnet.now < began + 60 * SECOND, "it never caught up");
    }
    let took = group.testnet.now - began;
    assert!(!is_cut && took < 10 * SECOND, "it voted after {took:?}");
}

/// While the honest mates' answers are lost, the liar has two regions begin with checkpoints that are
/// gone. It then offers each its genesis, and gives that slowly.
#[test]
fn two_regions_that_a_liar_serves_slowly_do_not_wait_for_each_other() {
    let mut group = Group::with_regions(2, |bounds| laden(bounds, 24 << 20), 20, 60);
    group.run(SECOND * 5 / 2);
    let proofs = [RegionId(0), RegionId(1)].map(|region| {
        let [offer, head] = [1, 45].map(|tick| {
            match decode(&group.answer_to(LIAR, &Request::Await { region, tick: Tick(tick) })) {
                Ok(Response::Block(block)) => block.commit,
                other => panic!("{other:?}"),
            }
        });
        (region, offer, head)
    });
    group.run(8 * SECOND);
    group.replace_disk(WATCHED);

    let (began, mut served) = (group.testnet.now, [false; 2]);
    let mut healed = began;
    while group.regions_voting(WATCHED) < 2 {
        let (mut taken, is_cut) = (Vec::new(), served.contains(&false));
        let is_offering = group.testnet.now > began + 3 * SECOND;
        for _ in 0..30 {
            for (region, offer, head) in proofs.iter().filter(|_| is_cut).cloned() {
                let fetched = Message::Fetched { blocks: Vec::new(), head: Some(head) };
                let message = if is_offering { Message::Offer(offer) } else { fetched };
                group.tell_watched_in(region, LIAR, message);
            }
            taken.extend(group.intercept(SECOND / 100, |from, to, message| match message {
                Message::FetchChunk(it) => to == Link::Server(LIAR) && it.height == Height(0),
                Message::NoCheckpoint { .. } => false,
                _ => to == Link::Server(WATCHED) && (is_cut || from == LIAR),
            }));
        }
        for message in taken {
            let Message::FetchChunk(request) = message else { continue };
            let chunk = chunk_of(&group.fixture.genesis[request.region.index()], request).unwrap();
            served[request.region.index()] = true;
            group.tell_watched_in(request.region, LIAR, Message::Chunk(chunk));
        }
        healed = if is_cut { group.testnet.now } else { healed };
        assert!(group.testnet.now < began + 60 * SECOND, "it never caught up");
    }
    let took = group.testnet.now - healed;
    assert!(took < 8 * SECOND, "it voted after {took:?}");
}

/// Its link carries the whole state in five seconds, and mates keep a checkpoint for about three.
#[test]
fn a_new_disk_on_a_thin_link_gets_every_region_from_the_offers_of_slow_disks() {
    let mut group = Group::with_regions(16, |bounds| laden(bounds, 2 << 20), 20, 40);
    for (host, ms) in group.testnet.machines.iter_mut().zip([56, 81, 106]) {
        host.job_time = Duration::from_millis(ms);
    }
    group.run(25 * SECOND);
    assert_eq!(regions_rejoined_on_a_link(&mut group, 6 << 20, 40 * SECOND), 16);
}

/// Its link of 50 Mbit/s carries the region in four seconds, and mates keep a checkpoint for three.
#[test]
fn a_new_disk_gets_a_region_that_takes_longer_than_a_checkpoint_is_kept() {
    let mut group = Group::with_regions(1, |bounds| laden(bounds, 24 << 20), 20, 40);
    group.run(5 * SECOND);
    let rejoined = regions_rejoined_on_a_link(&mut group, 6 << 20, 30 * SECOND);
    assert_eq!(rejoined, 1, "it never has a whole checkpoint");
}

/// It takes 14 s over the chunks, and servers keep a checkpoint for three.
#[test]
fn a_checkpoint_and_the_blocks_after_it_are_kept_while_a_client_asks_for_its_chunks() {
    let mut group = Group::with_regions(1, |bounds| laden(bounds, 4 << 20), 20, 40);
    group.run(5 * SECOND);
    let question = Request::FindCheckpoint { region: REGION, at_most: Tick::NEVER };
    let offer = decode(&group.answer_to(WATCHED, &question)).unwrap();
    let Response::Checkpoint { proof: Some(proof), .. } = offer else { panic!("{offer:?}") };
    let CheckpointId { height, tick, size, .. } = proof.header.checkpoint;
    let offsets = Vec::from_iter((0..size).step_by(CHUNK_BYTES_MAX));
    for &offset in &offsets {
        let request = Request::Chunk(ChunkRequest { region: REGION, height, offset });
        let chunk = decode(&group.answer_to(WATCHED, &request)).unwrap();
        assert!(matches!(chunk, Response::Chunk(_)), "{chunk:?}");
        group.run(14 * SECOND / offsets.len() as u32);
    }
    assert_eq!(group.ask(WATCHED, tick.next()), Ok(height.next()));
}

/// A real client's download takes 14 s on its link, and a checkpoint is kept for three.
#[test]
fn a_client_gets_a_region_that_takes_longer_than_a_checkpoint_is_kept() {
    const BYTES: u32 = 4 << 20;
    let mut group = Group::with_regions(1, |bounds| laden(bounds, BYTES as usize), 20, 40);
    group.run(5 * SECOND);
    let (world, net) = (group.fixture.world.clone(), &mut group.testnet);
    let mut session = Session::new(world.clone(), &[], Options::new(ClientId(1))).unwrap();
    session.checkpoint(testing::at(&world, net.now), REGION, Tick::NEVER, 90 * SECOND).unwrap();
    let mut link = VecDeque::<(Moment, LinkEvent)>::new();
    let last_word = loop {
        let (now, mut sent) = (testing::at(&world, net.now), testing::Sent::default());
        while let Some(server) = session.next_link() {
            net.deliver(server, LinkEvent::Up(CLIENT));
            session.handle(now, LinkEvent::Up(Link::Server(server)), &mut sent);
        }
        while let Some((_, event)) = link.pop_front_if(|(at, _)| *at <= now.steady) {
            session.handle(now, event, &mut sent);
        }
        session.step(now, &mut sent);
        let mut news = std::iter::from_fn(|| session.next_update()).map(|it| it.news);
        if let Some(word) = news.find(|it| matches!(it, News::Checkpoint(..) | News::Failed(..))) {
            break word;
        }
        for (to, frame) in sent.0 {
            let Link::Server(server) = to else { unreachable!() };
            net.deliver(server, LinkEvent::Frame(CLIENT, frame));
        }
        net.run_for(SECOND / 200, |from, to, frame| {
            let free = link.back().map_or(now.steady, |(at, _)| *at);
            let at = free + 14 * SECOND * frame.len() as u32 / BYTES;
            let event = || (at, LinkEvent::Frame(Link::Server(from), frame.clone()));
            link.extend((to == CLIENT).then(event));
        });
    };
    if let News::Failed(_, why) = last_word {
        panic!("it has had none in 90 s: {why}");
    }
}

/// On 8 Mbit/s the first chunks are late, and there is a newer checkpoint every second. In the second
/// world there is one before any chunk has come.
#[test]
fn a_download_whose_chunks_are_late_is_not_begun_again_with_each_new_checkpoint() {
    for (bytes, checkpoint_ticks, bytes_per_s) in [(6 << 20, 20, 1 << 20), (2 << 20, 5, 600 << 10)]
    {
        let mut group = Group::with_regions(1, |it| laden(it, bytes), checkpoint_ticks, 2_400);
        group.run(5 * SECOND);
        assert_eq!(regions_rejoined_on_a_link(&mut group, bytes_per_s, 30 * SECOND), 1);
    }
}

/// It has begun to wait long for each mate, and has a chunk, so no newer checkpoint replaces it.
#[test]
fn a_download_whose_requests_were_lost_for_long_soon_asks_again() {
    for seconds in [10, 20, 30, 40, 50, 60] {
        let mut group = Group::with_regions(1, |bounds| laden(bounds, 1 << 20), 20, 40);
        group.run(5 * SECOND);
        group.replace_disk(WATCHED);
        group.intercept(
            seconds * SECOND,
            |_, _, message| matches!(message, Message::FetchChunk(request) if request.offset > 0),
        );
        group.run(8 * SECOND);
        assert_eq!(group.regions_voting(WATCHED), 1, "after {seconds} s of loss");
    }
}

/// Its link has little more than the least that it must have to spare, so it is too slow for two at once.
#[test]
fn regions_whose_chunks_are_late_still_take_turns() {
    let mut group = Group::with_regions(4, |bounds| laden(bounds, 9 << 20), 40, 40);
    group.run(5 * SECOND);
    assert_eq!(regions_rejoined_on_a_link(&mut group, 600 << 10, 100 * SECOND), 4);
}

/// Replaces the watched disk, and returns in how many regions it votes within the limit.
fn regions_rejoined_on_a_link(group: &mut Group, bytes_per_s: u32, limit: Duration) -> usize {
    group.replace_disk(WATCHED);
    let began = group.testnet.now;
    let (mut link, mut free_at) = (VecDeque::new(), began);
    let regions = group.fixture.genesis.len();
    while group.regions_voting(WATCHED) < regions && group.testnet.now < began + limit {
        let now = group.testnet.now;
        group.testnet.run_altering(SECOND / 100, |from, to, bytes| {
            let mut frame: PeerFrame = decode(bytes).unwrap();
            let is_chunk = |it: &mut Envelope| matches!(it.message, Message::Chunk(_));
            for chunk in
                frame.envelopes.extract_if(.., |it| to == Link::Server(WATCHED) && is_chunk(it))
            {
                let chunk = encode(&PeerFrame { heartbeat: None, envelopes: vec![chunk] });
                // A server ignores a repeat while its answer has yet to leave.
                if link.iter().all(|(_, sender, sent)| (*sender, sent) != (from, &chunk)) {
                    free_at = free_at.max(now) + SECOND * chunk.len() as u32 / bytes_per_s;
                    link.push_back((free_at, from, chunk));
                }
            }
            *bytes = encode(&frame).into();
        });
        while let Some((_, from, chunk)) = link.pop_front_if(|(at, ..)| *at <= now) {
            group.testnet.deliver(WATCHED, LinkEvent::Frame(Link::Server(from), chunk.into()));
        }
    }
    group.regions_voting(WATCHED)
}
