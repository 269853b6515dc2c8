//! Four servers, of which `D` comes back on an old copy of its disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_group::{Envelope, Message, Path};
use baton_protocol::{testing::Fixture, *};
use baton_server::{
    Node, PeerFrame, Trust,
    testing::{self, MemoryCounter, MemoryDisk, TestNet},
    trust_disk, trust_moved_disk,
};

/// `A` leads.
const A: ServerId = ServerId(0);
const B: ServerId = ServerId(1);
const C: ServerId = ServerId(2);
const D: ServerId = ServerId(3);
const CLIENT: Link = Link::Client { agency: AgencyId(0), connection: 0 };

type Files = BTreeMap<String, Vec<u8>>;

struct Group {
    fixture: Fixture,
    disks: Vec<Arc<MemoryDisk>>,
    counters: [Arc<MemoryCounter>; 4],
    testnet: TestNet<Node>,
    /// Frames to and from these are lost.
    cut_off: Vec<ServerId>,
    /// And so are those between these two.
    apart: Option<[ServerId; 2]>,
    /// Every vote that a server has sent in its own name.
    signed: BTreeMap<(ServerId, Vote), Seal>,
    /// The certified headers that clients have been given.
    delivered: Vec<Hashed<Header>>,
}

impl Group {
    /// It has committed eight ticks, and nobody has voted on the ninth.
    fn new() -> Self {
        let fixture = Fixture::grid(1, 1, 1);
        let disks = Vec::from_iter((0..4).map(|_| Arc::new(MemoryDisk::copy_of(Files::new()))));
        let counters = <[Arc<MemoryCounter>; 4]>::default();
        let testnet = TestNet::new(fixture.world.clone(), |server| {
            let disk = disks[server.index()].clone();
            testing::init_disk(&fixture, server, disk.clone());
            let counter = counters[server.index()].clone();
            testing::start_with_counter(&fixture, server, (disk, counter), Moment(0)).unwrap()
        });
        let (cut_off, apart, signed, delivered) = Default::default();
        let mut group =
            Self { fixture, disks, counters, testnet, cut_off, apart, signed, delivered };
        group.run_ms(410, |_, _| false);
        group
    }

    fn run_ms(&mut self, ms: u64, is_lost: impl Fn(ServerId, &Message) -> bool) {
        self.run_losing(ms, |_, to, message| is_lost(to, message));
    }

    fn run_losing(&mut self, ms: u64, is_lost: impl Fn(ServerId, ServerId, &Message) -> bool) {
        let Self { testnet, cut_off, apart, signed, delivered, .. } = self;
        testnet.run_altering(Duration::from_millis(ms), |from, to, bytes| {
            let Link::Server(to) = to else {
                if let Response::Block(block) = decode(bytes).unwrap() {
                    delivered.push(block.commit.header.clone());
                }
                return;
            };
            let mut frame: PeerFrame = decode(bytes).unwrap();
            for Envelope { message, .. } in &frame.envelopes {
                if let Message::Vote(SignedVote { vote, seat, seal }) = message
                    && seat.index() == from.index()
                {
                    signed.entry((from, *vote)).or_insert(seal.clone());
                }
            }
            frame.envelopes.retain(|envelope| !is_lost(from, to, &envelope.message));
            let is_apart = apart.is_some_and(|it| it.contains(&from) && it.contains(&to));
            if cut_off.contains(&from) || cut_off.contains(&to) || is_apart {
                frame = PeerFrame::default();
            }
            *bytes = encode(&frame).into();
        });
    }

    fn copy_disk(&self, server: ServerId) -> Files {
        self.disks[server.index()].files().clone()
    }

    fn restart(&mut self, server: ServerId) {
        let (disk, counter) =
            (self.disks[server.index()].clone(), self.counters[server.index()].clone());
        let node =
            testing::start_with_counter(&self.fixture, server, (disk, counter), self.testnet.now);
        self.testnet.machines[server.index()] = node.unwrap();
    }

    /// A power cut, with no second store.
    fn lose_power(&mut self, servers: &[ServerId]) {
        for server in servers {
            self.counters[server.index()].lose();
            self.restart(*server);
        }
    }

    /// The disk is put back block by block, so no file looks copied. The counter is put back with it.
    fn restart_on(&mut self, server: ServerId, files: Files) {
        self.counters[server.index()].roll_back();
        self.restart_on_snapshot(server, files);
    }

    /// The same for the disk alone.
    fn restart_on_snapshot(&mut self, server: ServerId, files: Files) {
        *self.disks[server.index()].files() = files;
        self.restart(server);
    }

    /// The same on files that were made anew, as `cp` makes them.
    fn restart_on_copy(&mut self, server: ServerId, files: Files) {
        self.disks[server.index()] = Arc::new(MemoryDisk::copy_of(files));
        self.counters[server.index()].roll_back();
        self.restart(server);
    }

    /// Returns the regions in which the server must rejoin all the same.
    fn say_moved(&mut self, server: ServerId) -> Vec<RegionId> {
        let (key, disk) = (&self.fixture.server_keys[server.index()], &self.disks[server.index()]);
        let now = testing::at(&self.fixture.world, self.testnet.now);
        let forgotten = trust_moved_disk(&self.fixture.world, key, disk.clone(), now).unwrap();
        self.restart(server);
        forgotten
    }

    fn trust(&mut self, server: ServerId, trust: Trust) {
        let (key, disk) = (&self.fixture.server_keys[server.index()], &self.disks[server.index()]);
        let now = testing::at(&self.fixture.world, self.testnet.now);
        trust_disk(&self.fixture.world, key, disk.clone(), &[RegionId(0)], trust, now).unwrap();
        self.restart(server);
    }

    fn status(&self, server: ServerId) -> ReplicaStatus {
        self.testnet.machines[server.index()].status().replicas.remove(0)
    }

    fn request(&mut self, server: ServerId, request: Request) {
        self.testnet.deliver(server, LinkEvent::Frame(CLIENT, encode(&request).into()));
    }

    /// Makes a server that can hear no heartbeat flush its log, by showing it that `C` once lied.
    fn give_something_to_log(&mut self, server: ServerId) {
        let (edition, region, kind) = (EditionId::FIRST, RegionId(0), VoteKind::Prevote);
        let pair = [None, Some(Hash::ZERO)].map(|value| {
            let vote = Vote { edition, region, height: Height(1), round: Round(9), kind, value };
            self.fixture.sign(Seat(2), vote)
        });
        let message = Message::Evidence(Evidence::Equivocation(Box::new(pair)));
        let frame = PeerFrame { heartbeat: None, envelopes: vec![Envelope { region, message }] };
        self.testnet.deliver(server, LinkEvent::Frame(Link::Server(B), encode(&frame).into()));
        self.run_ms(400, |_, it| is_precommit(it));
        let flushed = Arc::new(MemoryDisk::copy_of(self.copy_disk(server)));
        let restarted = testing::start(&self.fixture, server, flushed, self.testnet.now).unwrap();
        assert_eq!(restarted.status().evidence.len(), 1, "nothing was flushed");
    }

    /// `A`, `C` and `D` commit a block and give it to a client. Then `C` is cut off in the place of `B`.
    /// `A` lies, by acting as if that block had never been, and `D` comes back as `come_back` says.
    /// Returns the ticks of a rival block, if the client is given one.
    fn rival_after(mut self, come_back: impl FnOnce(&mut Self)) -> Option<(Tick, Tick)> {
        let before = self.copy_disk(A);
        let next = self.status(A).tick.next();
        let subscribe = Request::Subscribe { region: RegionId(0), from: Some(next) };
        self.request(C, subscribe.clone());
        self.cut_off = vec![B];
        self.run_ms(500, |_, _| false);
        let given = self.delivered.first().unwrap().clone();

        self.cut_off = vec![A, B, C, D];
        come_back(&mut self);
        self.restart_on(A, before);
        self.cut_off = vec![C];
        self.request(B, subscribe.clone());
        self.run_ms(3_000, |_, _| false);
        // If it had just started, it was not serving clients when it was first asked.
        self.request(B, subscribe);
        self.run_ms(100, |_, _| false);
        let rival = self.delivered.iter().find(|header| header.rivals(&given));
        rival.map(|header| (header.first_tick, header.last_tick))
    }

    /// `D` precommits a block, and only `A`, the liar, sees its votes. Then `D` comes back as `come_back`
    /// says. Every mate answers it, and none has a lock or knows of those votes. `A` and `B` vote for
    /// another block for a minute. Only then does `A` show `C` the first polka. Returns for how many
    /// blocks at that height `A` can make a certificate.
    fn certified_after(mut self, come_back: impl FnOnce(&mut Self)) -> usize {
        let (before, tip) = (self.copy_disk(A), self.status(A).height);
        self.cut_off = vec![B];
        self.run_losing(100, |from, to, it| {
            is_precommit(it)
                || (to == C && (from == D || !is_by(A, it) && matches!(it, Message::Vote(_))))
                || matches!(it, Message::Polka { .. })
        });
        let is_polka = |vote: &Vote| (vote.height, vote.kind) == (tip.next(), VoteKind::Prevote);
        let polka = self.signed.iter().filter(|((by, vote), _)| *by == D && is_polka(vote));
        let polka = polka.map(|((_, vote), seal)| SignedVote {
            vote: *vote,
            seat: Seat(3),
            seal: seal.clone(),
        });
        let envelopes =
            polka.map(|it| Envelope { region: RegionId(0), message: Message::Vote(it) });
        let withheld = PeerFrame { heartbeat: None, envelopes: envelopes.collect() };

        (self.cut_off, self.apart) = (vec![], Some([A, C]));
        come_back(&mut self);
        self.restart_on(A, before);
        let is_old_head = |it: &Message| matches!(it, Message::Head { commit, .. } if commit.iter().all(|it| it.header.height <= tip));
        let is_lost = |from, to, it: &Message| (from == C || to == C) && !is_old_head(it);
        self.run_losing(60_000, is_lost);

        self.testnet.deliver(C, LinkEvent::Frame(Link::Server(A), encode(&withheld).into()));
        self.run_losing(100, is_lost);
        self.certified_at(tip.next())
    }

    fn certified_at(&self, height: Height) -> usize {
        let mut seals = BTreeMap::<Vote, Vec<(Seat, Seal)>>::new();
        for ((by, vote), seal) in &self.signed {
            if (vote.height, vote.kind) == (height, VoteKind::Precommit) {
                seals.entry(*vote).or_default().push((Seat(by.0 as u8), seal.clone()));
            }
        }
        let mut verifier = Verifier::new(self.fixture.world.clone());
        seals.retain(|vote, seals| verifier.quorum(vote, seals).is_ok());
        BTreeSet::from_iter(seals.keys().filter_map(|vote| vote.value)).len()
    }

    /// Each server, height and step for which there are two different votes.
    fn double_votes(&self) -> BTreeSet<(ServerId, Height, VoteKind)> {
        let has_rival = |(server, vote): &&(ServerId, Vote)| {
            self.signed
                .keys()
                .any(|(by, it)| by == server && it.shares_slot_with(vote) && it != vote)
        };
        self.signed.keys().filter(has_rival).map(|(by, it)| (*by, it.height, it.kind)).collect()
    }
}

fn is_by(server: ServerId, message: &Message) -> bool {
    matches!(message, Message::Vote(signed) if signed.seat.index() == server.index())
}

fn is_precommit(message: &Message) -> bool {
    matches!(message, Message::Vote(signed) if signed.vote.kind == VoteKind::Precommit)
}

/// All three mates have checked the lost vote, stay up, and show its stamp as soon as they can.
#[test]
fn an_old_disk_is_still_found_out_if_the_server_restarts_before_it_has_heard_a_mate() {
    for restarts_again in [false, true] {
        let mut group = Group::new();
        let old = group.copy_disk(D);
        // The precommits are slow, and `D` misses the block and so prevotes against it.
        let is_block = |it: &Message| matches!(it, Message::Outline(_) | Message::Block { .. });
        group.run_ms(300, |to, it| is_precommit(it) || (to == D && is_block(it)));

        group.cut_off = vec![D];
        group.restart_on(D, old);
        group.give_something_to_log(D);
        if restarts_again {
            group.restart(D);
        }
        group.cut_off.clear();
        group.run_ms(1_000, |_, it| is_precommit(it));
        assert_eq!(group.double_votes(), [].into(), "restarts again: {restarts_again}");
    }
}

/// The lost prevote was the fourth, so that all three mates received it and none checked it.
#[test]
fn an_old_disk_is_still_found_out_if_its_last_vote_was_not_needed() {
    let mut group = Group::new();
    let old = group.copy_disk(D);
    group.run_ms(40, |_, it| is_precommit(it));

    group.cut_off = vec![A];
    group.restart_on(D, old);
    let is_block = |it: &Message| matches!(it, Message::Outline(_) | Message::Block { .. });
    group.run_ms(1_000, |_, it| is_precommit(it) || is_block(it));
    assert_eq!(group.double_votes(), [].into());
}

/// `C` has the lost vote on its disk, since it has voted ahead.
#[test]
fn an_old_disk_is_still_found_out_if_its_mates_have_restarted_too() {
    for is_power_cut in [false, true] {
        let mut group = Group::new();
        let old = group.copy_disk(D);
        group.cut_off = vec![B];
        group.run_ms(100, |_, it| is_precommit(it));

        // The leader is the last to come back.
        group.cut_off = vec![A];
        if is_power_cut {
            [A, B, C].into_iter().for_each(|server| group.restart(server));
        }
        group.restart_on(D, old);
        group.run_ms(2_000, |_, _| false);
        assert_eq!(group.double_votes(), [].into(), "power cut: {is_power_cut}");
    }
}

/// `B` has seen a whole second of the votes that the copy lacks, and shows the last as soon as it can.
#[test]
fn a_liar_and_an_old_disk_that_a_mate_knows_of_do_not_fork_the_chain() {
    for restarts_again in [false, true] {
        let mut group = Group::new();
        let old = group.copy_disk(D);
        group.run_ms(1_000, |_, _| false);
        let rival = group.rival_after(|group| {
            group.restart_on(D, old);
            group.give_something_to_log(D);
            if restarts_again {
                group.restart(D);
            }
        });
        assert_eq!(rival, None, "restarts again: {restarts_again}");
    }
}

/// `B` has a second of blocks on its disk with votes that the copy lacks. Only its last few have none.
#[test]
fn a_liar_and_an_old_disk_that_a_restarted_mate_has_blocks_from_do_not_fork_the_chain() {
    let rival_if = |mate_restarts| {
        let mut group = Group::new();
        let old = group.copy_disk(D);
        group.run_ms(1_000, |_, _| false);
        group.cut_off = vec![D];
        group.run_ms(200, |_, _| false);
        group.rival_after(|group| {
            group.restart_on(D, old);
            if mate_restarts {
                group.restart(B);
            }
        })
    };
    assert_eq!(rival_if(false), None);
    assert_eq!(rival_if(true), None, "a client has two blocks for one tick");
}

/// `B` has long since trimmed every block that `D` voted for.
#[test]
fn an_old_disk_is_found_out_by_a_restarted_mate_however_long_it_was_down() {
    let mut group = Group::new();
    let old = group.copy_disk(D);
    group.run_ms(1_000, |_, _| false);
    group.cut_off = vec![D];
    let logs = |group: &Group| {
        BTreeSet::from_iter(group.copy_disk(B).into_keys().filter(|it| it.starts_with("log-")))
    };
    group.run_ms(1_000, |_, _| false);
    let first_logs = logs(&group);
    while !logs(&group).is_disjoint(&first_logs) {
        assert!(group.testnet.now < Moment(0) + Duration::from_secs(600), "nothing is trimmed");
        group.run_ms(5_000, |_, _| false);
    }
    group.restart(B);
    group.restart_on(D, old);
    group.cut_off = vec![A, C];
    group.run_ms(500, |_, _| false);
    assert_eq!(group.testnet.machines[D.index()].paths().get(&Path::VotesForgotten), Some(&1));
}

/// Only `C` knows of the lost votes, and it is heard a moment after the liar and `B`.
#[test]
fn an_old_disk_is_found_out_by_the_last_mate_to_answer() {
    let mut group = Group::new();
    let (liars, old) = (group.copy_disk(A), group.copy_disk(D));
    group.cut_off = vec![B];
    group.run_ms(500, |_, _| false);

    group.restart_on(A, liars);
    group.restart_on(D, old);
    group.cut_off = vec![C];
    group.run_ms(600, |_, _| false);
    group.cut_off.clear();
    group.run_ms(1_000, |_, _| false);
    assert!(group.double_votes().iter().all(|(server, ..)| *server != D));
    assert_eq!(group.testnet.machines[D.index()].paths().get(&Path::VotesForgotten), Some(&1));
}

type ComeBack = fn(&mut Group, Files);

/// The ways in which a snapshot of `D`'s volume comes back: while its counter lasts, after a power
/// cut, and with a restart after that.
const SNAPSHOTS: [ComeBack; 3] = [
    |group, old| group.restart_on_snapshot(D, old),
    |group, old| {
        group.counters[D.index()].lose();
        group.restart_on_snapshot(D, old);
    },
    |group, old| {
        group.counters[D.index()].lose();
        group.restart_on_snapshot(D, old);
        group.restart(D);
    },
];

/// To `B` it is just as if `D` had restarted on a whole disk and `C` were down for good.
#[test]
fn a_liar_and_an_old_disk_that_no_mate_knows_of_do_not_fork_the_chain() {
    for (way, come_back) in SNAPSHOTS.into_iter().enumerate() {
        let group = Group::new();
        let old = group.copy_disk(D);
        assert_eq!(group.rival_after(|group| come_back(group, old)), None, "way {way}");
    }
}

/// It would not help `D` to vote only when it is needed, to wait for every mate, or to take their locks.
/// The last case shows that the script does fork the chain, if nothing tells `D` to doubt its disk.
#[test]
fn a_liar_and_an_old_disk_do_not_fork_the_chain_though_every_mate_answers_and_none_is_locked() {
    let with_its_counter: ComeBack = |group, old| group.restart_on(D, old);
    let ways = SNAPSHOTS.map(|way| (way, 1)).into_iter().chain([(with_its_counter, 2)]);
    for (way, (come_back, blocks)) in ways.enumerate() {
        let group = Group::new();
        let old = group.copy_disk(D);
        assert_eq!(group.certified_after(|group| come_back(group, old)), blocks, "way {way}");
    }
}

#[test]
fn a_counter_that_is_ahead_of_the_disk_is_believed_whatever_the_operator_says() {
    let mut group = Group::new();
    let old = group.copy_disk(D);
    group.run_ms(100, |_, _| false);
    group.cut_off = vec![D];
    *group.disks[D.index()].files() = old;
    assert_eq!(group.say_moved(D), []);
    assert_eq!(group.testnet.machines[D.index()].paths().get(&Path::VotesForgotten), Some(&1));
    assert_eq!(group.say_moved(D), [RegionId(0)]);
    group.cut_off.clear();
    group.run_ms(1_000, |_, _| false);
    assert_eq!((group.status(D).standing, group.double_votes()), (Standing::Voting, [].into()));
}

/// The power fails while the group is locked on a block, so its votes still matter.
fn after_a_power_cut(dead: &[ServerId], has_second_store: bool) -> (Group, Tick) {
    let mut group = Group::new();
    group.run_ms(100, |_, it| is_precommit(it));
    let tick = group.status(A).tick;
    group.cut_off = dead.to_vec();
    match has_second_store {
        true => [A, B, C, D].into_iter().for_each(|server| group.restart(server)),
        false => group.lose_power(&[A, B, C, D]),
    }
    group.run_ms(3_000, |_, _| false);
    (group, tick)
}

fn assert_goes_on(mut group: Group, from: Tick, servers: &[ServerId]) {
    group.run_ms(3_000, |_, _| false);
    for server in servers {
        let ReplicaStatus { standing, tick, .. } = group.status(*server);
        assert!(standing == Standing::Voting && tick > from.plus(50), "{standing:?} at {tick}");
    }
    assert_eq!(group.double_votes(), [].into());
}

#[test]
fn a_power_cut_needs_no_operator_if_all_come_back_or_have_a_second_store() {
    let (group, tick) = after_a_power_cut(&[], false);
    assert_goes_on(group, tick, &[A, B, C, D]);
    let (group, tick) = after_a_power_cut(&[C], true);
    assert_goes_on(group, tick, &[A, B, D]);
}

#[test]
fn a_power_cut_with_a_dead_mate_halts_the_group_until_it_is_back_or_the_operators_vouch() {
    for is_back in [true, false] {
        let (mut group, tick) = after_a_power_cut(&[C], false);
        // A restart changes nothing, though the counter then agrees with the disk.
        group.restart(D);
        group.run_ms(30_000, |_, _| false);
        for server in [A, B, D] {
            let status = group.status(server);
            assert_eq!((status.standing, status.tick), (Standing::Doubtful, tick));
        }
        if is_back {
            group.cut_off.clear();
        }
        for server in [A, B, D].into_iter().filter(|_| !is_back) {
            group.counters[server.index()].lose();
            assert_eq!(group.say_moved(server), []);
            group.run_ms(1_000, |_, _| false);
        }
        assert_goes_on(group, tick, &[A, B, D]);
    }
}

#[test]
#[should_panic(expected = "known issue O30")]
fn a_power_cut_after_which_one_disk_is_old_needs_no_operator() {
    let mut group = Group::new();
    let old = group.copy_disk(D);
    group.run_ms(1_000, |_, _| false);
    let cut = group.status(A).tick;
    *group.disks[D.index()].files() = old;
    group.lose_power(&[A, B, C, D]);
    group.run_ms(30_000, |_, _| false);
    let tick = group.status(A).tick;
    assert!(tick > cut.plus(50), "known issue O30: the group stands at {tick}, from {cut}");
}

#[test]
#[should_panic(expected = "known issue K40")]
fn a_power_cut_while_a_mate_is_dead_needs_no_operator() {
    let mut group = Group::new();
    group.cut_off = vec![D];
    group.lose_power(&[A, B, C]);
    group.run_ms(10_000, |_, _| false);
    assert!(group.status(A).tick > Tick(50), "known issue K40: the group is halted");
}

#[test]
fn with_second_stores_a_power_cut_needs_no_operator_beside_an_old_disk_or_a_dead_mate() {
    for is_dead in [false, true] {
        let mut group = Group::new();
        let old = group.copy_disk(D);
        group.run_ms(1_000, |_, _| false);
        let cut = group.status(A).tick;
        group.cut_off.extend(is_dead.then_some(D));
        group.restart_on_snapshot(D, old);
        [A, B, C].into_iter().for_each(|server| group.restart(server));
        group.run_ms(5_000, |_, _| false);
        assert!(group.status(A).tick > cut.plus(50));
    }
}

#[test]
fn after_a_power_cut_an_old_disk_that_no_mate_knows_of_casts_only_doubtful_votes_until_it_has_rejoined()
 {
    let mut group = Group::new();
    let old = group.copy_disk(D);
    group.run_losing(100, |from, _, message| from == D || is_precommit(message));
    let open = group.status(D).height.next();
    let has_voted =
        |group: &Group| group.signed.keys().any(|(by, it)| (*by, it.height) == (D, open));
    assert!(has_voted(&group));
    group.signed.clear();
    *group.disks[D.index()].files() = old;
    group.lose_power(&[A, B, C, D]);
    group.run_ms(5_000, |_, _| false);
    let mut again = group.signed.iter().filter(|((by, it), _)| (*by, it.height) == (D, open));
    assert!(has_voted(&group) && again.all(|(_, seal)| seal.is_doubtful()));
    for server in [A, B, C, D] {
        assert_eq!(group.testnet.machines[server.index()].status().evidence, []);
        assert!(group.status(server).height > open.plus(50));
    }
}

#[test]
fn an_operators_word_holds_only_until_the_server_votes() {
    let mut group = Group::new();
    group.cut_off = vec![C];
    assert_eq!(group.say_moved(D), []);
    group.run_ms(1_000, |_, _| false);
    group.lose_power(&[D]);
    group.run_ms(2_000, |_, _| false);
    assert_eq!(group.status(D).standing, Standing::Doubtful);
}

#[test]
fn a_liar_and_a_copied_folder_that_no_mate_knows_of_do_not_fork_the_chain() {
    for restarts_again in [false, true] {
        let group = Group::new();
        let old = group.copy_disk(D);
        let rival = group.rival_after(|group| {
            group.restart_on_copy(D, old);
            if restarts_again {
                group.restart(D);
            }
        });
        assert_eq!(rival, None, "restarts again: {restarts_again}");
    }
}

#[test]
fn a_server_that_is_moved_rejoins_by_itself_and_only_once() {
    let mut group = Group::new();
    group.restart_on_copy(D, group.copy_disk(D));
    for rejoined in [Some(&1), None] {
        group.run_ms(1_000, |_, _| false);
        assert_eq!(group.status(D).standing, Standing::Voting);
        assert_eq!(group.testnet.machines[D.index()].paths().get(&Path::Rejoined), rejoined);
        group.restart(D);
    }
}

/// They are locked on a block that nobody has committed, so their votes still matter.
#[test]
fn servers_that_are_all_moved_at_once_go_on_when_their_operators_say_so() {
    for is_said_first in [false, true] {
        let mut group = Group::new();
        group.run_ms(100, |_, it| is_precommit(it));
        let tick = group.status(A).tick;
        for server in [A, B, C, D] {
            group.disks[server.index()] = Arc::new(MemoryDisk::copy_of(group.copy_disk(server)));
        }
        if !is_said_first {
            [A, B, C, D].into_iter().for_each(|server| group.restart(server));
            group.run_ms(2_000, |_, _| false);
            assert_eq!(
                (group.status(A).standing, group.status(A).tick),
                (Standing::Rejoining, tick)
            );
        }
        [A, B, C, D].into_iter().for_each(|server| assert_eq!(group.say_moved(server), []));
        group.run_ms(1_000, |_, _| false);
        assert!(group.status(A).tick > tick.plus(20));
        assert_eq!(group.double_votes(), [].into());
    }
}

#[test]
fn an_old_copy_that_is_said_to_be_moved_is_still_found_out_by_its_mates() {
    let mut group = Group::new();
    let old = group.copy_disk(D);
    group.run_ms(100, |_, _| false);
    group.restart_on_copy(D, old);
    assert_eq!(group.say_moved(D), []);
    // No block is committed, so it cannot rejoin.
    group.run_ms(1_000, |_, it| is_precommit(it));
    assert_eq!(group.status(D).standing, Standing::Rejoining);
    assert_eq!(group.say_moved(D), [RegionId(0)]);
}

#[test]
fn trusted_disks_do_not_replace_blocks_that_no_survivor_has_unless_operators_accept_the_loss() {
    let mut group = Group::new();
    group.cut_off = vec![A];
    group.run_ms(1_000, |_, _| false);
    let kept = group.status(A).height;
    assert!(group.status(B).height > kept);
    [B, C, D].into_iter().for_each(|lost| group.restart_on_snapshot(lost, Files::new()));
    group.cut_off = vec![];
    group.run_ms(2_000, |_, _| false);

    [B, C].into_iter().for_each(|server| group.trust(server, Trust::WithoutLoss));
    group.run_ms(5_000, |_, _| false);
    assert_eq!(group.status(A).height, kept);
    let council = group.testnet.machines[B.index()].status().council;
    assert_eq!(
        (group.status(B).standing, council),
        (Standing::Rejoining, Some(Standing::Rejoining))
    );

    [B, C].into_iter().for_each(|server| group.trust(server, Trust::AcceptingLoss));
    group.run_ms(5_000, |_, _| false);
    assert!(group.status(D).standing.votes());
}

#[test]
fn an_old_disk_is_no_survivor_for_trusted_disks_to_follow() {
    let mut group = Group::new();
    group.cut_off = vec![A];
    let (old, kept) = (group.copy_disk(B), group.status(A).height);
    group.run_ms(1_000, |_, _| false);
    *group.disks[B.index()].files() = old;
    group.lose_power(&[B]);
    [C, D].into_iter().for_each(|lost| group.restart_on_snapshot(lost, Files::new()));
    group.cut_off = vec![];
    group.run_ms(2_000, |_, _| false);
    [C, D].into_iter().for_each(|server| group.trust(server, Trust::WithoutLoss));
    group.run_ms(5_000, |_, _| false);
    assert_eq!((group.status(A).height, group.status(C).standing), (kept, Standing::Rejoining));
}

/// `B` was taken for lost, and is back with the only lock on a block that has a certificate.
#[test]
fn too_many_trusted_disks_do_not_outvote_a_survivors_lock() {
    // Only a polka of a later round than the lock's could end it, so the first round also has to fail.
    [false, true].into_iter().for_each(lock_outlasts_trusted_disks);
}

fn lock_outlasts_trusted_disks(is_first_proposal_lost: bool) {
    let mut group = Group::new();
    let open = group.status(A).height.next();
    group.cut_off = vec![A];
    group.run_ms(3_000, |_, it| {
        matches!(it, Message::Vote(signed) if is_precommit(it) && signed.vote.value.is_some())
    });
    let precommitted = |group: &Group, server| {
        let is_it = |vote: &Vote| {
            (vote.height, vote.kind, vote.region) == (open, VoteKind::Precommit, RegionId(0))
        };
        let votes = group.signed.keys().filter(|(by, vote)| *by == server && is_it(vote));
        std::collections::BTreeSet::from_iter(votes.filter_map(|(_, vote)| vote.value))
    };
    let certified = precommitted(&group, B);
    assert!(certified.len() == 1 && [C, D].iter().all(|it| precommitted(&group, *it) == certified));
    [C, D].into_iter().for_each(|lost| group.restart_on_snapshot(lost, Files::new()));
    group.cut_off = vec![B];
    group.run_ms(2_000, |_, _| false);
    [C, D].into_iter().for_each(|server| group.trust(server, Trust::WithoutLoss));
    group.cut_off = vec![];
    group.run_losing(3_000, |from, _, it| {
        let is_first =
            |it: &Vote| it.round == Round(0) && matches!(it.kind, VoteKind::Proposal { .. });
        let is_of_first = matches!(it, Message::Vote(signed) if is_first(&signed.vote));
        (is_first_proposal_lost && is_of_first)
            || (from == B && matches!(it, Message::Vote(_) | Message::Polka { .. }))
    });
    group.run_ms(10_000, |_, _| false);
    assert!(group.status(A).height > open);
    assert!([C, D].iter().all(|it| precommitted(&group, *it) == certified));
}

/// Only `B` saw the polka of round 1. The others certify another block in round 2, and two lose their disks.
#[test]
fn too_many_trusted_disks_do_not_complete_a_round_before_a_survivors_lock() {
    let mut group = Group::new();
    let open = group.status(A).height.next();
    let vote_in = |message: &Message| match message {
        Message::Vote(signed) => Some(signed.vote),
        _ => None,
    };
    group.run_losing(3_000, |from, to, it| match vote_in(it) {
        Some(Vote { round: Round(0), value, .. }) => value.is_some(),
        Some(Vote { round: Round(1), kind: VoteKind::Proposal { .. }, .. }) => to == D,
        Some(Vote { round: Round(1), kind: VoteKind::Prevote, .. }) => is_by(B, it),
        Some(Vote { kind: VoteKind::Precommit, value: Some(_), .. }) => true,
        Some(_) => to == B || from == B,
        None => from == B && matches!(it, Message::Polka { .. }),
    });
    assert_eq!(group.certified_at(open), 1);
    [C, D].into_iter().for_each(|lost| group.restart_on_snapshot(lost, Files::new()));
    let is_late = |it: &Message| {
        let is_of_round_1 = |vote: Vote| vote.round == Round(1) && vote.value.is_some();
        matches!(it, Message::Polka { .. }) || !vote_in(it).is_none_or(is_of_round_1)
    };
    group.run_ms(2_000, |_, it| is_late(it));
    [C, D].into_iter().for_each(|server| group.trust(server, Trust::WithoutLoss));
    group.run_ms(3_000, |_, it| is_late(it));
    assert_eq!(group.certified_at(open), 1, "two blocks are certified");
    group.run_ms(10_000, |_, _| false);
    assert!(group.status(A).height > open);
    assert_eq!(group.certified_at(open), 1);
}

/// Only `A` saw the lost vote, and is cut off until the new one has reached it.
#[test]
fn a_doubtful_vote_that_contradicts_a_lost_one_convicts_nobody() {
    let mut group = Group::new();
    let old = group.copy_disk(D);
    group.cut_off = vec![B, C];
    group.run_ms(100, |_, _| false);
    *group.disks[D.index()].files() = old;
    group.lose_power(&[D]);
    group.cut_off = vec![A];
    group.run_ms(5_000, |_, _| false);
    assert_ne!(group.double_votes(), [].into());
    let doubtful = group.signed.iter().filter(|(_, seal)| seal.is_doubtful());
    let envelopes = doubtful.map(|((_, vote), seal)| {
        let signed = SignedVote { vote: *vote, seat: Seat(3), seal: seal.clone() };
        Envelope { region: RegionId(0), message: Message::Vote(signed) }
    });
    let frame = PeerFrame { heartbeat: None, envelopes: envelopes.collect() };
    group.testnet.deliver(A, LinkEvent::Frame(Link::Server(D), encode(&frame).into()));
    group.run_ms(100, |_, _| false);
    assert_eq!(group.testnet.machines[A.index()].status().evidence, []);
}

#[test]
#[should_panic(expected = "known issue R713")]
fn rot_in_the_newest_segment_of_two_logs_needs_no_operator() {
    let mut group = Group::new();
    group.run_ms(30_000, |_, _| false);
    for server in [C, D] {
        let mut files = group.copy_disk(server);
        let mut segments = files.iter_mut().filter(|(name, _)| name.starts_with("log-"));
        segments.rfind(|(_, bytes)| bytes.iter().any(|it| *it != 0)).unwrap().1[0] ^= 1;
        group.restart_on_snapshot(server, files);
    }
    let tick = group.status(A).tick;
    group.run_ms(10_000, |_, _| false);
    assert!(group.status(A).tick > tick.plus(50), "known issue R713: both wait to rejoin");
}
