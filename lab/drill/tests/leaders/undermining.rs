//! Liars that help no height along, so that an honest leader needs every honest mate, and answers for
//! the lag. It may hand over, but no round may fail, and the region must not fall further behind.

use std::{sync::LazyLock, time::Duration};

use baton_group::{Complaint, Envelope, Message};
use baton_protocol::{testing::Fixture, *};
use baton_server::PeerFrame;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    meddler::{AT_ONCE, Filter, link, meddle, open},
    net::{Net, TICK, assert_within, default_quotas, padding},
};

const LEADER: u16 = 0;
const WITNESS: u16 = 1;
const DISTANT: ServerId = ServerId(2);
/// How long its frames take, one way.
const FAR: Duration = Duration::from_millis(80);

fn group(f: u8) -> Net {
    Net::new(Fixture::with(1, 1, f, |_, _| Vec::new(), default_quotas), 30)
}

/// After two seconds, the last f servers vote for no block that is proposed. Returns them.
fn undermine(net: &mut Net, f: u8) -> Vec<u16> {
    net.run(40 * TICK);
    let liars = Vec::from_iter(2 * u16::from(f) + 1..=3 * u16::from(f));
    for liar in &liars {
        let says: Filter = Box::new(|_, _, envelope| match &envelope.message {
            Message::Vote(signed) if signed.vote.value.is_some() => None,
            _ => AT_ONCE,
        });
        meddle(net, *liar, open(), says);
    }
    liars
}

fn leader_changes(net: &Net) -> u64 {
    net.node(WITNESS).status().replicas[0].leader_changes
}

/// In each tick of 20 s, each liar gives the leader alone so many lists of this size.
fn under_lists(f: u8, lists: usize, bytes: usize) -> Net {
    let mut net = group(f);
    let liars = undermine(&mut net, f);
    meddle(&mut net, LEADER, open(), link(2_100));
    for _ in 0..400 {
        for liar in liars.repeat(lists) {
            let list = net.sign(liar, RegionId(0), net.present().next(), padding(bytes));
            net.submit(LEADER, &list);
        }
        net.run(TICK);
    }
    net
}

/// They are too long to go unasked, and too short to hold a block up and be made to rest.
#[test]
fn lists_that_must_be_asked_for_at_every_height_depose_no_honest_leader() {
    assert_eq!(leader_changes(&under_lists(1, 1, 17_000)), 0);
}

#[test]
fn many_short_lists_that_only_an_honest_leader_was_given_fail_no_round() {
    assert_within(
        [1, 2].map(|f| under_lists(f, 3, 12_000).lag_ms_with_no_failed_round()),
        [232, 868],
    );
}

/// For 20 s a mate gets no block but by fetching it, and that takes this long. Then the liar stops voting,
/// and gives the leader alone a long list, which holds one height up.
fn lag_after_a_mate_lagged(fetch_ms: u64) -> u128 {
    let mut net = group(1);
    net.run(40 * TICK);
    let mended = net.testnet.now + 400 * TICK;
    let needed = mended + 30 * TICK;
    let hears: Filter = Box::new(move |now, _, envelope| match &envelope.message {
        _ if now >= mended => AT_ONCE,
        Message::Outline(_) | Message::Block { .. } => None,
        Message::Fetched { .. } => Some(Duration::from_millis(fetch_ms)),
        _ => AT_ONCE,
    });
    let says: Filter = Box::new(move |now, _, envelope| {
        AT_ONCE.filter(|_| now < needed || !matches!(envelope.message, Message::Vote(_)))
    });
    meddle(&mut net, 2, hears, open());
    meddle(&mut net, 3, open(), says);
    meddle(&mut net, LEADER, open(), link(2_100));
    net.run(440 * TICK);
    let list = net.sign(3, RegionId(0), net.present().next(), padding(250_000));
    net.submit(LEADER, &list);
    net.run(100 * TICK);
    net.lag_ms_with_no_failed_round()
}

#[test]
fn a_mate_that_has_lagged_for_reasons_of_its_own_fails_no_round_later() {
    assert_within([50, 150, 300, 700].map(lag_after_a_mate_lagged), [273; 4]);
}

/// One server is 160 ms from the others, which are this far from each other.
fn with_a_distant_mate(f: u8, round_trip_ms: u64) -> Net {
    let mut net =
        Net::new(Fixture::with(1, 1, f, |_, _| Vec::new(), default_quotas), round_trip_ms);
    net.testnet.machines.iter_mut().for_each(|it| it.further = [(DISTANT, FAR)].into());
    net.testnet.machines[DISTANT.index()].one_way = FAR;
    net
}

fn lag_with_a_distant_mate(f: u8) -> u128 {
    let mut net = with_a_distant_mate(f, 30);
    undermine(&mut net, f);
    net.run(400 * TICK);
    net.lag_ms_with_no_failed_round()
}

#[test]
fn a_liar_cannot_fail_an_honest_leaders_round_by_leaving_the_quorum_to_a_distant_mate() {
    assert_within([lag_with_a_distant_mate(1)], [277]);
}

#[test]
fn two_liars_cannot_fail_an_honest_leaders_round_by_leaving_the_quorum_to_a_distant_mate() {
    assert_within([lag_with_a_distant_mate(2)], [277]);
}

/// The last server's votes of these kinds are for no block, and it shows nobody a certificate. Its agency
/// gives no commands, for which mates would be waited for.
fn lag_when_refused(mut net: Net, kinds: &[VoteKind]) -> u128 {
    net.run(40 * TICK);
    let Net { fixture, testnet, .. } = &mut net;
    testnet.run_altering(200 * TICK, |from, _, bytes| {
        if from != ServerId(3) {
            return;
        }
        let mut frame: PeerFrame = decode(bytes).unwrap();
        frame.envelopes.retain_mut(|envelope| match &mut envelope.message {
            Message::Vote(signed) if signed.seat == Seat(3) => {
                if kinds.contains(&signed.vote.kind) {
                    *signed = fixture.sign(Seat(3), Vote { value: None, ..signed.vote });
                }
                true
            }
            message => matches!(
                message,
                Message::Echo(_) | Message::RoundTrip { .. } | Message::Complaint(_)
            ),
        });
        *bytes = encode(&frame).into();
    });
    let tick = net.node(WITNESS).status().replicas[0].tick;
    assert!(net.present().since(tick) < 20, "the region has fallen behind");
    net.lag_ms_with_no_failed_round()
}

#[test]
fn a_liar_cannot_end_the_round_before_the_vote_of_a_distant_mate_can_come() {
    use VoteKind::{Precommit, Prevote};
    let [near, far] = [2, 30].map(|round_trip_ms| {
        [&[Prevote, Precommit][..], &[Precommit]]
            .map(|kinds| lag_when_refused(with_a_distant_mate(1, round_trip_ms), kinds))
    });
    assert_within(near, [307, 261]);
    assert_within(far, [277, 243]);
}

/// The last server's frames take this long to the leader and one mate, and its precommits longer still.
/// The witness gets only its heartbeats and echoes, and those at once.
fn with_a_liar_that_seems_distant(one_way_ms: u64, precommits_ms: u64) -> Net {
    let (mut net, liar) = (group(1), ServerId(3));
    net.run(40 * TICK);
    for server in [0, 2] {
        net.testnet.machines[server].further.insert(liar, Duration::from_millis(one_way_ms));
    }
    let says: Filter = Box::new(move |_, to, envelope| match &envelope.message {
        Message::Echo(_) => AT_ONCE,
        _ if to == ServerId(WITNESS) => None,
        Message::Vote(it) if it.vote.kind == VoteKind::Prevote => AT_ONCE,
        _ => Some(Duration::from_millis(precommits_ms)),
    });
    meddle(&mut net, liar.0, open(), says);
    net.run(60 * TICK);
    net
}

/// How many ticks the region is behind at worst in so many, while the leader's frames take this long to the
/// witness. If that is slow the witness refuses its blocks, and they need the liar's votes.
fn worst_lag(net: &mut Net, ticks: u32, to_witness_ms: u64, has_commands: bool) -> u32 {
    let witness = &mut net.testnet.machines[usize::from(WITNESS)];
    witness.further.insert(ServerId(LEADER), Duration::from_millis(to_witness_ms));
    let lags = (0..ticks).map(|_| {
        if has_commands {
            let list = net.sign(3, RegionId(0), net.present().plus(2), padding(1));
            (0..4).for_each(|server| net.submit(server, &list));
        }
        net.run(TICK);
        net.present().since(net.node(2).status().replicas[0].tick)
    });
    lags.max().unwrap()
}

#[test]
fn a_liar_that_seems_distant_cannot_keep_a_region_behind_once_a_slow_link_has_mended() {
    for (one_way_ms, has_commands) in [(300, false), (300, true), (700, false), (700, true)] {
        let mut net = with_a_liar_that_seems_distant(one_way_ms, 0);
        worst_lag(&mut net, 120, 150, has_commands);
        worst_lag(&mut net, 100, 15, has_commands);
        let lag = worst_lag(&mut net, 200, 15, has_commands);
        assert!(lag <= 2, "{lag} ticks behind, at {one_way_ms} ms, commands: {has_commands}");
    }
}

/// The liar tells the witness alone that it refuses and complains too, which counts for 20 s.
fn pretend_to_refuse(net: &mut Net) {
    let (edition, region, kind) = (EditionId::FIRST, RegionId(0), VoteKind::Prevote);
    let nil = Vote { edition, region, height: Height(1), round: Round(0), kind, value: None };
    let refusal = Message::Vote(net.fixture.sign(Seat(3), nil));
    say(net, ServerId(3), WITNESS, refusal);
    let ReplicaStatus { leader, height, .. } = net.node(WITNESS).status().replicas.remove(0);
    say(net, ServerId(3), WITNESS, Message::Complaint(Complaint { leader, height: height.next() }));
}

#[test]
fn a_liar_that_pretends_to_refuse_cannot_keep_a_region_behind_once_a_slow_link_has_mended() {
    let mut net = with_a_liar_that_seems_distant(300, 0);
    let mut lag_in = |seconds, to_witness_ms| {
        let lags = (0..seconds).map(|_| {
            pretend_to_refuse(&mut net);
            worst_lag(&mut net, 20, to_witness_ms, false)
        });
        lags.max().unwrap()
    };
    assert!(lag_in(10, 150) > 4, "the slow link does no harm");
    lag_in(20, 15);
    assert!(lag_in(30, 15) <= 2, "the region is still behind");
}

/// The link is slow for 10 s. The liar gives the leader alone a long list once a second, if the region is no
/// more than so many ticks behind. Returns the worst lag from 25 s to 50 s after the link has mended.
fn lag_under_lists_and_pretence(lag_for_a_list: u32) -> u32 {
    let mut net = with_a_liar_that_seems_distant(300, 0);
    meddle(&mut net, LEADER, open(), link(2_100));
    let (mut lags, mut next_list) = (Vec::new(), 0);
    for tick in 0..1_200 {
        let lag = worst_lag(&mut net, 1, if tick < 200 { 150 } else { 15 }, false);
        lags.push(lag);
        if tick % 20 == 0 {
            pretend_to_refuse(&mut net);
        }
        if tick >= next_list && lag <= lag_for_a_list {
            let list = net.sign(3, RegionId(0), net.present().next(), padding(250_000));
            net.submit(LEADER, &list);
            next_list = tick + 20;
        }
    }
    assert!(lags[..200].iter().any(|lag| *lag > 4), "the slow link does no harm");
    assert_within([net.lag_ms_with_no_failed_round()], [1_060]);
    lags.drain(700..).max().unwrap()
}

/// A list by itself holds the region up by six ticks.
#[test]
fn a_liar_cannot_renew_a_refusal_with_long_lists_once_a_slow_link_has_mended() {
    let lags = [u32::MAX, 2].map(lag_under_lists_and_pretence);
    assert!(lags.iter().all(|lag| *lag <= 7), "the region is still {lags:?} ticks behind");
}

/// Every quorum needs the slow link or the liar, whoever leads. Two heights over that link are seven ticks.
#[test]
fn a_liar_that_seems_distant_cannot_keep_a_slow_leader_in_its_seat_and_its_region_behind() {
    let mut net = with_a_liar_that_seems_distant(300, 300);
    worst_lag(&mut net, 200, 150, false);
    let lag = worst_lag(&mut net, 200, 150, false);
    assert!(lag <= 7 && leader_changes(&net) > 0, "{lag} ticks behind");
}

/// A tick waits for two heights at most. Each takes 0.8 s, and about 0.2 s for its two steps and a second round.
/// That is 40 ticks, and the usual lag is three. One more is a margin, since the 0.2 s is an estimate.
/// Two waits at each height would be 56.
#[test]
fn a_liar_that_seems_distant_is_not_waited_for_twice_at_one_height() {
    for has_commands in [false, true] {
        let lag = worst_lag(&mut with_a_liar_that_seems_distant(700, 700), 200, 150, has_commands);
        assert!(lag <= 44, "{lag} ticks behind, commands: {has_commands}");
    }
}

/// They vote as they should. But the leader plans for the distant mate, and the others do not allow for that.
#[test]
fn two_liars_cannot_fail_an_honest_leaders_round_by_telling_it_alone_that_they_are_distant() {
    let mut net = with_a_distant_mate(2, 30);
    net.run(40 * TICK);
    for liar in [5, 6] {
        let says: Filter = Box::new(|_, _, envelope| {
            AT_ONCE.filter(|_| !matches!(envelope.message, Message::RoundTrip { .. }))
        });
        meddle(&mut net, liar, open(), says);
    }
    for _ in 0..300 {
        [5, 6].map(ServerId).into_iter().for_each(|liar| claim(&mut net, liar, LEADER, u32::MAX));
        let list = net.sign(5, RegionId(0), net.present().next(), padding(1));
        net.submit(WITNESS, &list);
        net.run(TICK);
    }
    assert_within([net.lag_ms_with_no_failed_round()], [75]);
}

/// The liar's frames take so long to each honest server, and it tells each the round trip that it has chosen
/// for it. Its agency gives commands to the witness alone, which must forward them.
fn lag_when_misled(mut net: Net, delays_ms: [Option<u64>; 3], claims_ms: [u32; 3]) -> u128 {
    let liar = ServerId(3);
    net.run(40 * TICK);
    for (victim, ms) in net.testnet.machines.iter_mut().zip(delays_ms) {
        victim.further.extend(ms.map(|ms| (liar, Duration::from_millis(ms))));
    }
    let says: Filter = Box::new(|_, _, envelope| match &envelope.message {
        Message::Vote(signed) if signed.vote.value.is_some() => None,
        Message::RoundTrip { .. } => None,
        _ => AT_ONCE,
    });
    meddle(&mut net, liar.0, open(), says);
    for _ in 0..300 {
        for (to, ms) in (0..).zip(claims_ms) {
            claim(&mut net, liar, to, ms);
        }
        let list = net.sign(liar.0, RegionId(0), net.present().next(), padding(1));
        net.submit(WITNESS, &list);
        net.run(TICK);
    }
    net.lag_ms_with_no_failed_round()
}

fn claim(net: &mut Net, from: ServerId, to: u16, ms: u32) {
    say(net, from, to, Message::RoundTrip { micros: ms.saturating_mul(1_000) });
}

fn say(net: &mut Net, from: ServerId, to: u16, message: Message) {
    let envelopes = vec![Envelope { region: RegionId(0), message }];
    let frame = encode(&PeerFrame { heartbeat: None, envelopes }).into();
    net.testnet.deliver(ServerId(to), LinkEvent::Frame(Link::Server(from), frame));
}

/// The worst lag in ms, and the plot that causes it.
static AMONG_UNEQUAL_ROUND_TRIPS: LazyLock<(u128, String)> = LazyLock::new(|| {
    const SLOW: Option<u64> = Some(160);
    let mut worst = (0, String::new());
    for round_trip_ms in [2, 30] {
        for delays_ms in [[None; 3], [SLOW, None, None], [None, SLOW, None], [SLOW, SLOW, None]] {
            for claims_ms in [[0; 3], [u32::MAX; 3], [0, u32::MAX, u32::MAX], [u32::MAX, 0, 0]] {
                let net = with_a_distant_mate(1, round_trip_ms);
                let lag = lag_when_misled(net, delays_ms, claims_ms);
                worst =
                    worst.max((lag, format!("{round_trip_ms} ms, {delays_ms:?}, {claims_ms:?}")));
            }
        }
    }
    worst
});

#[test]
fn a_liar_cannot_fail_an_honest_leaders_round_by_making_the_round_trips_of_its_mates_differ() {
    let (lag, plot) = &*AMONG_UNEQUAL_ROUND_TRIPS;
    assert!(*lag <= 548, "{lag} ms behind: {plot}");
}

/// The bound is the lag under a leader that stays.
#[test]
#[should_panic(expected = "known issue L531")]
fn a_liar_adds_no_lag_by_driving_the_lead_to_the_mate_that_alone_has_its_commands() {
    let (lag, plot) = &*AMONG_UNEQUAL_ROUND_TRIPS;
    assert!(*lag <= 336, "known issue L531: {lag} ms behind: {plot}");
}

/// The same where each server is some way from a hub, and the leader is at it.
static AROUND_A_HUB: LazyLock<(u128, String)> = LazyLock::new(|| {
    let mut worst = (0, String::new());
    for seed in 0..30 {
        let (mut net, mut dice) = (group(1), ChaCha8Rng::seed_from_u64(seed));
        let mut way_ms =
            |most: &[u64]| *most.choose(&mut dice).unwrap() * dice.random_range(1..=10);
        let spokes =
            [0, 1, 2, 3].map(|server| way_ms(if server == 0 { &[1] } else { &[1, 2, 12] }));
        for (server, ours) in net.testnet.machines.iter_mut().zip(spokes) {
            let ways = spokes.map(|theirs| Duration::from_millis(ours + theirs));
            server.further = (0..).map(ServerId).zip(ways).collect();
        }
        let delays_ms = [(); 3].map(|()| Some(way_ms(&[0, 0, 30])).filter(|ms| *ms > 0));
        let claims_ms = [(); 3].map(|()| way_ms(&[0, 10, 500]) as u32);
        let lag = lag_when_misled(net, delays_ms, claims_ms);
        worst = worst.max((lag, format!("{spokes:?}, {delays_ms:?}, {claims_ms:?}")));
    }
    worst
});

#[test]
fn a_liar_cannot_fail_an_honest_leaders_round_wherever_its_mates_are() {
    let (lag, plot) = &*AROUND_A_HUB;
    assert!(*lag <= 796, "{lag} ms behind: {plot}");
}

#[test]
#[should_panic(expected = "known issue L531")]
fn a_liar_adds_no_lag_by_driving_the_lead_away_from_the_hub() {
    let (lag, plot) = &*AROUND_A_HUB;
    assert!(*lag <= 542, "known issue L531: {lag} ms behind: {plot}");
}

fn proposes_late(ms: u64) -> Filter {
    Box::new(move |_, _, envelope| match &envelope.message {
        Message::Vote(it) if !matches!(it.vote.kind, VoteKind::Proposal { .. }) => AT_ONCE,
        Message::Vote(_) | Message::Outline(_) => Some(Duration::from_millis(ms)),
        _ => AT_ONCE,
    })
}

/// It and its accomplice say that they are near each other, as if the rest were distant and must wait.
#[test]
fn a_late_leader_gains_nothing_by_the_round_trip_that_it_claims() {
    let ticks_led = |f: u8, claim_ms: Option<u32>| {
        let (mut net, liars) = (group(f), &[LEADER, 6][..f.into()]);
        net.run(40 * TICK);
        net.bequeath(LEADER, LEADER);
        meddle(&mut net, LEADER, open(), proposes_late(25));
        (0..200).find(|_| {
            for (liar, ms) in liars.iter().filter_map(|liar| Some((*liar, claim_ms?))) {
                let honest = 1..=2 * u16::from(f) + 1;
                honest.for_each(|to| claim(&mut net, ServerId(liar), to, ms));
            }
            net.run(TICK);
            leader_changes(&net) > 0
        })
    };
    for f in [1, 2] {
        let usual = ticks_led(f, None).expect("it is replaced");
        assert_eq!([0, u32::MAX].map(|ms| ticks_led(f, Some(ms))), [Some(usual); 2]);
    }
}

#[test]
fn a_late_leader_is_replaced_in_a_group_with_a_distant_mate() {
    let mut net = with_a_distant_mate(1, 30);
    net.run(40 * TICK);
    assert_eq!(leader_changes(&net), 0);
    net.bequeath(LEADER, LEADER);
    meddle(&mut net, LEADER, open(), proposes_late(40));
    net.run(20 * TICK);
    assert_eq!(leader_changes(&net), 1);
}
