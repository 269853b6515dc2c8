//! Two crews with no server in common, all 36 ms apart, and people who cross between them in every tick.

use std::{
    cell::Cell,
    sync::{Arc, mpsc},
    time::Duration,
};

use baton_group::{CrossingStep, Crossings, Message, Path};
use baton_protocol::{
    AgencyId, Entity, Kind, Link, Moment, Motion, Plan, Point, Rect, RegionId, SecretKey, Server,
    ServerId, Tick, Velocity, VoteKind, decode, encode, testing::Fixture,
};
use baton_server::{
    Node, PeerFrame,
    testing::{self, MemoryDisk, TestNet},
};

const SOURCE: RegionId = RegionId(2);
const FIRST_TICK: i32 = 20;
const TICKS: usize = 40;
/// So many make a long batch.
const CROWD: usize = 600;

/// Servers 0 to 3 have the destination and its sibling, and 4 to 7 the source.
struct Valley {
    net: TestNet<Node>,
    counted: mpsc::Receiver<Crossings>,
    /// The destination's server whose lag counts.
    watched: usize,
}

impl Valley {
    /// It has run until just before the first of them are released.
    fn with(each_tick: usize) -> Self {
        let walkers = |region, bounds: Rect| {
            let walker = |tick: i32| {
                let at = Point { x: bounds.min.x + 100 * tick + 50, y: 50_000 };
                let velocity = Velocity { x: -2_000, y: 0 };
                let motion = Motion { velocity, ..Motion::still(at, Tick(0)) };
                let still = Entity::still(Kind::Person, AgencyId(0), at);
                vec![
                    Entity { speed: 2_000, plan: Plan::Coast(velocity), motion, ..still };
                    each_tick
                ]
            };
            let ticks = (FIRST_TICK..).take(if region == SOURCE { TICKS } else { 0 });
            ticks.flat_map(walker).collect()
        };
        let keys = Vec::from_iter((0..8).map(|n| SecretKey::from_seed([n; 32])));
        let fixture = Fixture::with(3, 1, 1, walkers, |charter| {
            for n in 4..8 {
                let (key, address) = (keys[usize::from(n)].public(), format!("127.0.0.1:{n}"));
                charter.servers.push(Server { agency: AgencyId(n - 4), key, address });
            }
            charter.regions[SOURCE.index()].servers = (4..8).map(ServerId).collect();
        });
        let fixture = Fixture { server_keys: keys, ..fixture };
        let mut net = TestNet::new(fixture.world.clone(), |server| {
            let disk = Arc::new(MemoryDisk::default());
            testing::init_disk(&fixture, server, disk.clone());
            testing::start(&fixture, server, disk, Moment(0)).unwrap()
        });
        net.one_way = Duration::from_millis(18);
        let (count, counted) = mpsc::channel();
        net.machines[1].count_crossings_with(move |it| _ = count.send(it));
        let mut valley = Self { net, counted, watched: 1 };
        valley.run(900, |_, _, _| false);
        valley
    }

    /// `is_lost` is given each message's sender and receiver. Returns the longest that a tick was overdue at
    /// the destination, in milliseconds.
    fn run(&mut self, ms: u64, is_lost: impl Fn(u16, u16, &Message) -> bool) -> u64 {
        let mut worst = 0;
        for _ in 0..ms {
            self.net.run_altering(Duration::from_millis(1), |from, to, bytes| {
                let Link::Server(to) = to else { return };
                let mut frame = decode::<PeerFrame>(bytes).unwrap();
                frame.envelopes.retain(|it| !is_lost(from.0, to.0, &it.message));
                *bytes = encode(&frame).into();
            });
            let next = self.net.machines[self.watched].status().replicas[0].tick.next();
            worst = worst.max((self.net.now.0 / 1_000).saturating_sub(50 * u64::from(next.0)));
        }
        worst
    }

    /// For each batch that has been accepted since the last call, the ticks from its release.
    fn ticks_taken(&self) -> Vec<u128> {
        let times = self.counted.try_iter().filter_map(|it| match it.step {
            CrossingStep::Accepted(times) => times,
            _ => None,
        });
        times.map(|it| it.transfer.as_millis() / 50).collect()
    }

    /// At the destination's servers.
    fn took(&self, path: Path) -> u64 {
        self.net.machines[..4].iter().filter_map(|it| it.paths().get(&path)).sum()
    }

    fn arrived(&self) -> usize {
        self.net.machines[1].status().replicas[1].entities as usize
    }
}

fn is_notice(message: &Message) -> bool {
    matches!(message, Message::CrewSlice(it) if it.seals.is_empty())
}

fn is_precommit(message: &Message) -> bool {
    matches!(message, Message::Vote(it) if it.vote.kind == VoteKind::Precommit)
}

fn is_sealed_slice(message: &Message) -> bool {
    matches!(message, Message::CrewSlice(_) | Message::StreamSlice(_)) && !is_notice(message)
}

#[test]
fn a_crossing_takes_one_tick_once_the_neighbour_has_been_timed_and_a_crowds_takes_two() {
    for (each_tick, ticks) in [(1, 1), (CROWD, 2)] {
        let mut valley = Valley::with(each_tick);
        valley.run(2_300, |_, _, _| false);
        assert_eq!(valley.ticks_taken()[2..], [ticks; TICKS - 2], "{each_tick} a tick");
        assert_eq!((valley.arrived(), valley.took(Path::RoundFailed)), (TICKS * each_tick, 0));
    }
}

#[test]
fn a_liar_that_withholds_its_notices_costs_a_crossing_one_tick_and_nobody_a_round() {
    for each_tick in [1, CROWD] {
        let mut valley = Valley::with(each_tick);
        valley.run(2_300, |from, to, _| from == 7 && to < 4);
        assert_eq!(valley.ticks_taken(), [2; TICKS], "{each_tick} a tick");
        assert_eq!([Path::BetPlaced, Path::RoundFailed].map(|it| valley.took(it)), [0, 0]);
    }
}

#[test]
fn a_liar_that_gives_notice_and_then_withholds_everything_loses_nobody_a_bet() {
    for liar in 4..8 {
        let mut valley = Valley::with(1);
        valley.run(2_300, |from, _, it| from == liar && (is_precommit(it) || is_sealed_slice(it)));
        assert_eq!(valley.ticks_taken()[2..], [1; TICKS - 2], "server {liar}");
        assert_eq!(valley.took(Path::RoundFailed), 0);
    }
}

#[test]
fn a_neighbour_that_loses_its_quorum_between_its_votes_fails_one_round_of_ours() {
    let mut valley = Valley::with(1);
    valley.run(595, |_, _, _| false);
    let lag =
        valley.run(2_000, |from, _, it| from >= 4 && (is_precommit(it) || is_sealed_slice(it)));
    assert_eq!((valley.took(Path::BetLost), valley.took(Path::RoundFailed)), (1, 4));
    assert!(lag <= 150, "a tick was {lag} ms late");
    assert_eq!(valley.arrived(), 10);
    valley.run(2_000, |_, _, _| false);
    assert_eq!((valley.arrived(), valley.took(Path::RoundFailed)), (TICKS, 4));
}

/// The seat is the leader, the next proposer or another, and the split comes before or after the notices.
#[test]
fn a_split_that_takes_the_neighbours_quorum_and_a_seat_of_ours_delays_no_tick_beyond_150_ms() {
    let mut lost = 0;
    for (ours, at) in (0..4).flat_map(|ours| [0, 12, 36].map(|at| (ours, at))) {
        let mut valley = Valley { watched: usize::from(ours + 1) % 4, ..Valley::with(1) };
        valley.run(550 + at, |_, _, _| false);
        let is_cut_off = |it| [ours, 4, 5].contains(&it);
        let lag = valley.run(600, |from, to, _| is_cut_off(from) != is_cut_off(to));
        assert!(lag <= 150, "without server {ours} from {at} ms on, a tick was {lag} ms late");
        lost += valley.took(Path::BetLost);
    }
    assert!(lost > 0, "no bet was lost");
}

#[test]
fn each_seat_gets_a_long_batch_from_two_senders_and_from_nobody_else() {
    let (mut valley, copies) = (Valley::with(CROWD), Cell::new(0));
    valley.run(2_300, |_, to, it| {
        copies.update(|count| count + usize::from(to < 4 && encode(it).len() > 50 * CROWD));
        false
    });
    assert_eq!((copies.get(), valley.arrived()), (2 * 4 * TICKS, TICKS * CROWD));
}

/// Each of the source's proposers shows its block to one mate, so rounds keep failing.
#[test]
fn the_long_batches_of_later_rounds_do_not_go_ahead() {
    let (mut valley, copies) = (Valley::with(CROWD), Cell::new(0));
    valley.run(400, |_, _, _| false);
    let is_kept = |from: u16, to: u16, it: &Message| {
        from >= 4 && to >= 4 && from / 2 != to / 2 && matches!(it, Message::Outline(_))
    };
    valley.run(200, is_kept);
    valley.run(1_500, |from, to, it| {
        copies.update(|count| count + usize::from(matches!(it, Message::Stretch(_))));
        is_kept(from, to, it)
    });
    assert_eq!(copies.get(), 0);
    valley.run(5_000, |_, _, _| false);
    assert_eq!(valley.arrived(), TICKS * CROWD);
}

#[test]
fn long_batches_whose_early_bytes_are_all_lost_are_asked_for() {
    let mut valley = Valley::with(CROWD);
    valley.run(3_000, |_, _, it| matches!(it, Message::Stretch(_)));
    assert_eq!((valley.arrived(), valley.took(Path::RoundFailed)), (TICKS * CROWD, 0));
}

#[test]
fn no_region_waits_for_long_batches_that_half_its_crew_lacks() {
    let mut valley = Valley::with(CROWD);
    let is_of_source = |from, to, _: &Message| from >= 4 && (2..4).contains(&to);
    assert_eq!(valley.run(1_000, is_of_source), 18);
    assert_eq!(valley.arrived(), 0);
    valley.run(3_000, |_, _, _| false);
    assert_eq!((valley.arrived(), valley.took(Path::RoundFailed)), (TICKS * CROWD, 0));
}

/// Every seat names bytes of the right length, and with another hash.
#[test]
fn mates_that_hold_other_bytes_are_not_taken_to_hold_a_batch() {
    let mut valley = Valley::with(CROWD);
    valley.net.run_altering(Duration::from_millis(1_000), |_, _, bytes| {
        let mut frame = decode::<PeerFrame>(bytes).unwrap();
        for envelope in &mut frame.envelopes {
            if let Message::Holds { received, early, .. } = &mut envelope.message {
                *received = 0;
                early.iter_mut().for_each(|it| it.chain.0[0] ^= 1);
            }
        }
        *bytes = encode(&frame).into();
    });
    assert_eq!(valley.arrived(), 0);
}

/// For a few ticks at a time, some servers' votes, notices or seals do not reach some others.
#[test]
fn everybody_arrives_exactly_once_whatever_is_lost_around_the_bets() {
    let kinds: [fn(&Message) -> bool; 4] = [
        |_| true,
        is_notice,
        |it| is_precommit(it) || is_sealed_slice(it),
        |it| matches!(it, Message::Vote(_)),
    ];
    let (mut dice, mut lost) = (baton_protocol::testing::noise(4_000).into_iter(), 0);
    let mut roll = || dice.next().unwrap();
    for story in 0..12 {
        let mut valley = Valley::with(1);
        for _ in 0..4 {
            valley.run(300 + u64::from(roll()), |_, _, _| false);
            let (senders, receivers, is_of_kind) =
                (roll() | roll(), roll() | roll(), kinds[usize::from(roll()) % 4]);
            valley.run(u64::from(roll()), |from, to, it| {
                (senders >> from) & (receivers >> to) & 1 == 1 && is_of_kind(it)
            });
        }
        valley.run(3_000, |_, _, _| false);
        let left = valley.net.machines[4].status().replicas[0].entities;
        assert_eq!((left, valley.arrived()), (0, TICKS), "story {story}");
        assert_eq!(valley.took(Path::FalseBlock), 0);
        lost += valley.took(Path::BetLost);
    }
    assert!(lost > 0, "no bet was lost");
}
