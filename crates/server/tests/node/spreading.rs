//! How the council's entries and the proofs of lies get round a world, and what that costs.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use baton_group::{ClockNews, CouncilMessage};
use baton_protocol::testing::Fixture;

use crate::{clock_storms::Dice, cluster::*, crews::*};

/// Eight groups in a row. The first is the council, and each server has a link to one of its seats.
const SERVERS: Range<u16> = 0..32;
const ONE_WAY_MS: u64 = 15;

/// The lease is renewed every two seconds, and all have heard of each other's entries.
fn world() -> Crews {
    let mut crews = Crews::in_a_row(4, 8, |charter| charter.limits.outage_s = 12);
    crews.testnet.one_way = Duration::from_millis(ONE_WAY_MS);
    crews.run_ms(2_500);
    crews
}

fn heights(crews: &Crews) -> Vec<u32> {
    SERVERS.map(|it| crews.entry(it).height.0).collect()
}

/// What passed between servers.
#[derive(Debug, Default)]
struct Cost {
    entries: usize,
    news: usize,
    proofs: usize,
    bytes: usize,
}

fn run_counting(crews: &mut Crews, ms: u64) -> Cost {
    let mut cost = Cost::default();
    crews.run_screening(ms, |_, _, message| {
        match message {
            Message::Clock(news) if news.entry.is_some() => cost.entries += 1,
            Message::Clock(_) => cost.news += 1,
            Message::Evidence(_) => cost.proofs += 1,
            _ => return true,
        }
        cost.bytes += message.size();
        true
    });
    println!("{cost:?}");
    cost
}

/// The seats send each other every entry.
const COPIES_MAX: usize = 28 + 4 * 3;

#[test]
fn each_server_is_sent_one_copy_of_a_renewal() {
    let mut crews = world();
    let (before, links) =
        (heights(&crews)[0], SERVERS.flat_map(|it| crews.node(it).peers()).count());
    let cost = run_counting(&mut crews, 2_000);
    assert_eq!(heights(&crews), [before + 1; 32]);
    assert!(cost.entries <= COPIES_MAX && cost.news <= 3 * links / 2, "{cost:?} on {links} links");
}

#[test]
fn an_agency_that_keeps_listing_recorders_and_asking_for_entries_has_none_pushed() {
    let mut crews = world();
    let (before, mut copies) = (heights(&crews)[0], 0);
    for n in 0..8 {
        let terms = RecorderTerms { name: format!("r{n}"), ..Fixture::recorder(3, &[HOME], 600) };
        crews.submit(&Request::File(crews.fixture.filed(Filing::Name(terms), &[3])));
        crews.submit(&Request::Renew);
        copies += run_counting(&mut crews, 700).entries;
    }
    assert!(crews.entry(0).annex.recorders.listed().len() > 4);
    let entries = (heights(&crews)[0] - before) as usize;
    assert!(copies <= entries * COPIES_MAX, "{copies} copies of {entries} entries");
}

/// Loses every request for an entry.
fn run_unfetched(crews: &mut Crews, ms: u64) {
    crews.run_screening(ms, |_, _, it| !matches!(it, Message::Clock(news) if news.wants_entry));
}

#[test]
fn a_pause_an_amendment_and_a_named_recorder_take_one_trip_from_the_seats() {
    let changes: [fn(&mut Crews) -> Request; 3] = [
        |crews| Request::Motion(crews.agreed(ClockChange::Pause, 2_000_000)),
        |Crews { fixture, .. }| {
            let moved = Clause::Address { server: ServerId(20), address: "127.0.0.2:1".into() };
            let amendment = Amendment::to(fixture.world.edition(), vec![moved]);
            Request::Bill(fixture.bill(amendment, &[0, 1, 2, 3]).into())
        },
        |crews| {
            let terms = Fixture::recorder(0, &[HOME], 600);
            Request::File(crews.fixture.filed(Filing::Name(terms), &[0, 1, 2]))
        },
    ];
    for (n, change) in changes.into_iter().enumerate() {
        let mut crews = world();
        let (before, request) = (heights(&crews)[0], change(&mut crews));
        for request in [request, Request::Renew] {
            let frame = || LinkEvent::Frame(CLIENT, encode(&request).into());
            (0..4).for_each(|seat| crews.testnet.deliver(ServerId(seat), frame()));
        }
        let is_decided = (0..1_000).any(|_| {
            run_unfetched(&mut crews, 1);
            !heights(&crews)[..4].contains(&before)
        });
        assert!(is_decided, "change {n}");
        run_unfetched(&mut crews, ONE_WAY_MS + 1);
        assert_eq!(heights(&crews), [before + 1; 32], "change {n}");
    }
}

#[test]
fn a_server_that_can_fetch_nothing_is_sent_an_entry_before_its_own_runs_out() {
    for (outage_s, lease_s) in [(12, 600), (60, 5)] {
        let mut crews = Crews::in_a_row(4, 3, |charter| {
            (charter.limits.outage_s, charter.limits.lease_s) = (outage_s, lease_s);
        });
        for _ in 0..300 {
            run_unfetched(&mut crews, 100);
            let age_s = (crews.unix_us() - crews.entry(11).time_us) / 1_000_000;
            assert!(crews.entry(11).height == Height(0) || age_s < outage_s.min(lease_s).into());
            crews.assert_level();
        }
    }
}

/// One server of each group offers entries that it never sends. A fifth of the others' news is lost, and
/// as much is up to two seconds late. No entry is pushed, since none comes near running out.
#[test]
fn renewals_get_round_past_lost_late_and_lying_sources() {
    for seed in 0..6 {
        let mut dice = Dice(Hash([seed; 32]));
        let mut crews = Crews::in_a_row(4, 4, |charter| charter.limits.outage_s = 600);
        let (liar, first) = (u16::from(seed) % 4, crews.entry(0).height.0);
        let mut late = BTreeMap::<usize, Vec<(u16, u16, ClockNews)>>::new();
        for step in 0..300 {
            if step % 50 == 0 {
                crews.submit(&Request::Renew);
            }
            for (from, to, news) in late.remove(&step).unwrap_or_default() {
                crews.tell(from, to, HOME, Message::Clock(news));
            }
            crews.run_screening(100, |from, to, message| {
                let Message::Clock(mut news) = message.clone() else { return true };
                let delay = match dice.below(5) {
                    _ if from % 4 == liar => {
                        (news.holds.1.0, news.entry) =
                            (news.holds.1.0 + dice.below(3) as u32, None);
                        0
                    }
                    0 => return false,
                    1 => dice.below(20),
                    _ => return true,
                };
                late.entry(step + 1 + delay).or_default().push((from, to, news));
                false
            });
            if step % 50 == 49 {
                let heights = Vec::from_iter(
                    (0..16).filter(|it| it % 4 != liar).map(|it| crews.entry(it).height.0),
                );
                assert_eq!(heights, [first + step as u32 / 50 + 1; 12], "seed {seed}");
            }
        }
    }
}

#[test]
fn only_a_seat_sends_its_clients_a_renewal_and_every_server_sends_a_pause() {
    let mut crews = world();
    crews.submit(&Request::Time { asked_us: 0 });
    crews.run_ms(1);
    let states = |told: Vec<_>| told.iter().filter(|it| matches!(it, Response::Clock(_))).count();
    assert_eq!(states(crews.run_ms(2_000)), 4);

    crews.submit(&Request::Time { asked_us: 0 });
    let rank = crews.entry(0).rank();
    let offers = crews.run_ms(1).into_iter();
    let offers = offers.filter(|it| matches!(it, Response::Time { holds, .. } if *holds == rank));
    assert_eq!(offers.count(), 32);

    crews.change(ClockChange::Pause);
    assert_eq!(states(crews.run_ms(200)), 32);
}

/// The last server of each group but the council's votes twice, and a mate is shown that.
fn expose(crews: &mut Crews, group: u16) {
    let header = Hashed::new(Fixture::header(EditionId::FIRST, RegionId(group), 1));
    let vote = header.vote(Round(0), VoteKind::Prevote);
    let pair = [vote, Vote { value: None, ..vote }].map(|it| crews.fixture.sign(Seat(3), it));
    let proof = Message::Evidence(Evidence::Equivocation(pair.into()));
    crews.tell(4 * group, 4 * group + 1, RegionId(group), proof);
}

#[test]
fn the_proofs_against_a_whole_agency_go_to_mates_and_seats_and_the_entries_tell_the_rest() {
    let mut crews = world();
    let (before, mut proofs) = (heights(&crews)[0], 0);
    for group in 1..8 {
        expose(&mut crews, group);
        proofs += run_counting(&mut crews, 100).proofs;
    }
    proofs += run_counting(&mut crews, 1_700).proofs;
    for server in SERVERS {
        let logged = crews.entry(server).annex.convictions.standing(&crews.fixture.world);
        assert_eq!(logged.count(), 7);
        assert!(server < 4 || crews.node(server).status().evidence.len() <= 1);
    }
    let entries = heights(&crews)[0] - before;
    assert!(entries <= 3 && proofs <= 7 * 40, "{entries} entries and {proofs} proofs");
    assert!(run_counting(&mut crews, 12_000).proofs <= 7 * 3 * 12, "only the liars are reminded");
}

#[test]
fn every_server_is_shown_a_proof_that_the_council_does_not_log() {
    let mut crews = Crews::in_a_row(4, 3, |_| {});
    expose(&mut crews, 2);
    crews.run_screening(22_000, |_, _, it| !matches!(it, Message::Council(_)));
    assert!((0..12).all(|it| crews.node(it).status().evidence.len() == 1));
}

#[test]
fn an_agency_or_a_seat_that_keeps_asking_for_entries_gets_few_and_holds_up_no_other() {
    for is_seat in [false, true] {
        let mut crews = Crews::in_a_row(4, 1, |charter| charter.limits.outage_s = 600);
        let mut ask_for = |seconds: u32| {
            let before = crews.entry(0).height;
            for _ in 0..10 * seconds {
                let rejoin = CouncilMessage::Rejoin(Hash::of(Domain::Vote, &crews.unix_us()));
                match is_seat {
                    true => (0..3)
                        .for_each(|it| crews.tell(3, it, HOME, Message::Council(rejoin.clone()))),
                    false => crews.submit(&Request::Renew),
                }
                crews.run_ms(100);
            }
            crews.entry(0).height.0 - before.0
        };
        assert!(ask_for(22) > 32);
        let entries = ask_for(20);
        assert!((4..=6).contains(&entries), "{entries} entries");

        let (before, frame) = (crews.entry(0).height, encode(&Request::Renew));
        for seat in (0..4).map(ServerId) {
            crews.testnet.deliver(seat, LinkEvent::Frame(OTHER_AGENCY, frame.clone().into()));
        }
        crews.run_ms(600);
        assert!(crews.entry(0).height > before);
    }
}

#[test]
fn a_status_leaves_out_the_evidence_that_the_client_has() {
    let mut crews = Crews::in_a_row(4, 3, |_| {});
    let mut ask_after = |group, known: Option<Hash>| {
        expose(&mut crews, group);
        crews.run_ms(1_000);
        let request = known.map_or(Request::Status, |evidence| Request::StatusAgain { evidence });
        crews.testnet.deliver(ServerId(0), LinkEvent::Frame(CLIENT, encode(&request).into()));
        let Some(Response::Status(status)) = crews.run_ms(1).pop() else { panic!("no status") };
        status
    };
    let known = Some(ask_after(1, None).evidence_digest());
    let [same, other] = [1, 2].map(|it| ask_after(it, known));
    assert_eq!((same.evidence.len(), same.evidence_left_out), (0, known));
    assert_eq!((other.evidence.len(), other.evidence_left_out), (2, None));
}
