//! Frames from other servers.

use baton_group::RetransmitRequest;

use crate::cluster::*;

const EDGE: RegionId = RegionId(1);

fn vote(cluster: &Cluster) -> SignedVote {
    let (height, round, kind) = (Height(9), Round(0), VoteKind::Prevote);
    cluster.fixture.sign(
        Seat(2),
        Vote { edition: EditionId::FIRST, region: HOME, height, round, kind, value: None },
    )
}

fn answers_retransmit_request(cluster: &mut Cluster, from: ServerId) -> bool {
    let retransmit_request = RetransmitRequest { from: ABROAD, received: 0, sent: Some(1) };
    cluster
        .tell(from, EDGE, Message::RetransmitRequest(retransmit_request))
        .iter()
        .any(|it| matches!(it, Message::RetransmitRequest(_)))
}

#[test]
fn a_mate_that_sends_what_no_honest_server_would_is_ignored_for_a_while_and_nobody_else_is() {
    let mut cluster = Cluster::new();
    let vote = vote(&cluster);
    let sound = frame_of(HOME, Message::Vote(vote.clone()));
    cluster.answer_to(Link::Server(MATE), sound.clone());
    assert!(cluster.listens_to(MATE));

    let forged = Message::Vote(SignedVote { seat: Seat(1), ..vote.clone() });
    for frame in [
        frame_of(HOME, forged),
        frame_of(ABROAD, Message::Vote(vote.clone())),
        frame_of(RegionId(999), Message::Vote(vote)),
        frame_of(ABROAD, Message::FetchPast { below: Height(5) }),
        sound[..sound.len() - 1].to_vec(),
        vec![0xff; 9],
        Vec::new(),
    ] {
        cluster.answer_to(Link::Server(MATE), frame.clone());
        assert!(!cluster.listens_to(MATE) && cluster.listens_to(ServerId(1)), "{frame:?}");
        cluster.run_ms(1_000);
        assert!(cluster.listens_to(MATE));
    }
}

#[test]
fn nothing_more_is_read_of_a_frame_after_a_forgery() {
    let mut cluster = Cluster::new();
    let forged = Message::Vote(SignedVote { seat: Seat(1), ..vote(&cluster) });
    let messages = [forged, Message::Head { commit: None, ask: true }];
    let envelopes = messages.map(|message| Envelope { region: HOME, message }).into();
    let frame = encode(&PeerFrame { heartbeat: None, envelopes });
    assert_eq!(cluster.answer_to(Link::Server(MATE), frame).messages(MATE), []);
}

#[test]
fn old_blocks_are_given_to_mates_alone() {
    let mut cluster = Cluster::new();
    let request = Message::FetchPast { below: Height(5) };
    assert!(
        matches!(&cluster.tell(MATE, EDGE, request.clone())[..], [Message::Past(blocks)] if blocks.len() == 4)
    );
    assert!(answers_retransmit_request(&mut cluster, NEIGHBOUR));
    assert_eq!(cluster.tell(NEIGHBOUR, EDGE, request), []);
    assert!(!answers_retransmit_request(&mut cluster, NEIGHBOUR));
}

/// A stream slice from the server's own replicas is believed without its certificate.
#[test]
fn a_frame_that_comes_in_our_own_name_is_not_read() {
    let mut cluster = Cluster::new();
    let evidence = Message::Evidence(cluster.fixture.equivocation(Seat(1)));
    let held = [ME, MATE].map(|from| {
        cluster.tell(from, HOME, evidence.clone());
        cluster.me().node.status().evidence.len()
    });
    assert_eq!(held, [0, 1]);
}

#[test]
fn only_true_evidence_is_kept_and_it_outlives_a_restart() {
    let mut cluster = Cluster::new();
    let evidence = cluster.fixture.equivocation(Seat(2));
    let Evidence::Equivocation(mut pair) = evidence.clone() else { unreachable!() };
    pair[1].seal = pair[0].seal.clone();
    cluster.tell(NEIGHBOUR, HOME, Message::Evidence(Evidence::Equivocation(pair)));
    assert_eq!(cluster.me().node.status().evidence, []);

    cluster.tell(ServerId(5), HOME, Message::Evidence(evidence.clone()));
    cluster.run_ms(500);
    cluster.restart();
    assert_eq!(cluster.me().node.status().evidence, [evidence]);
}

#[test]
fn a_peer_that_does_not_read_what_it_asked_for_gets_no_more_until_it_does_and_is_still_heard() {
    let chunk = ChunkRequest { region: HOME, height: Height(0), offset: 0 };
    for request in [
        Message::Fetch { from: Height(1) },
        Message::FetchPast { below: Height(5) },
        Message::FetchChunk(chunk),
    ] {
        let mut cluster = Cluster::new();
        cluster.me().backlogs.insert(Link::Server(MATE), BULK_ROOM_BYTES);
        for _ in 0..3 {
            assert_eq!(cluster.tell(MATE, HOME, request.clone()), [], "{request:?}");
        }
        // What it says counts at once. Once there is room, the proof is passed on and the reply
        // follows, ahead of the answer.
        cluster.tell(MATE, HOME, Message::Evidence(cluster.fixture.equivocation(Seat(1))));
        assert_eq!(cluster.me().node.status().evidence.len(), 1, "{request:?}");
        cluster.tell(MATE, HOME, Message::Head { commit: None, ask: true });
        cluster.me().backlogs.insert(Link::Server(MATE), BULK_ROOM_BYTES - 1);
        let mut answers = cluster.step().messages(MATE);
        answers.extend(cluster.step().messages(MATE));
        assert!(
            matches!(answers[..], [Message::Evidence(_), Message::Head { .. }, _]),
            "{request:?}: {answers:?}"
        );
    }
}

#[test]
fn a_leader_whose_link_goes_down_is_given_up_on_at_once() {
    let mut cluster = Cluster::new();
    cluster.deliver(LinkEvent::Down(Link::Server(MATE)));
    cluster.step();
    assert_eq!(cluster.took(Path::LeaderLate), 0);
    cluster.deliver(LinkEvent::Down(Link::Server(ServerId(0))));
    cluster.step();
    assert_eq!(cluster.took(Path::LeaderLate), 1);
}

/// Simulator seed 107240. Until the distance is known it counts as none, and a distant leader as late.
#[test]
fn a_mates_first_heartbeat_is_answered_at_once_and_later_ones_are_not() {
    let mut cluster = Cluster::new();
    cluster.restart();
    cluster.step();
    let heartbeat = Some(Peers::default().heartbeat(ME, cluster.now(), None));
    let frame = encode(&PeerFrame { heartbeat, envelopes: Vec::new() });
    let echoes = [(); 2].map(|()| {
        let answers = cluster.answer_to(Link::Server(MATE), frame.clone()).peer_frames(MATE);
        answers
            .iter()
            .any(|answer| answer.heartbeat.is_some_and(|heartbeat| heartbeat.echo_us.is_some()))
    });
    assert_eq!(echoes, [true, false]);
}

#[test]
fn a_server_dials_its_mates_and_its_regions_neighbours() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.me().peers(), [0, 1, 2, 4, 5, 6, 7].map(ServerId));
}

/// A liar can make any number of proofs against itself, and each would go to every mate.
#[test]
fn the_first_proof_against_a_liar_is_passed_to_its_mates_and_later_ones_are_not() {
    let mut cluster = Cluster::new();
    let passed_on = [HOME, EDGE].map(|region| {
        let first = Vote { region, ..vote(&cluster).vote };
        let votes = [first, Vote { value: Some(Hash::ZERO), ..first }];
        let pair = votes.map(|vote| cluster.fixture.sign(Seat(2), vote));
        let frame = frame_of(HOME, Message::Evidence(Evidence::Equivocation(pair.into())));
        cluster.deliver(LinkEvent::Frame(Link::Server(ServerId(1)), frame.into()));
        let runs = [cluster.run_ms(1), cluster.run_ms(599)];
        let count = |run: usize, to| {
            runs[run].messages(to).iter().filter(|it| matches!(it, Message::Evidence(_))).count()
        };
        // One that is not the liar's mate is told by the council's entry.
        let (world, neighbour) = (&cluster.fixture.world, &cluster.testnet.machines[4].node);
        assert_eq!(neighbour.clock().entry(world).annex.convictions.standing(world).count(), 1);
        assert_eq!(count(0, NEIGHBOUR) + count(1, NEIGHBOUR), 0);
        count(0, ServerId(0)) + if region == EDGE { count(1, ServerId(0)) } else { 0 }
    });
    assert_eq!(passed_on, [1, 0]);
}

/// A mate remembers a refusal, and would give the blocks up.
#[test]
fn a_server_that_has_just_started_refuses_no_block_that_it_has_yet_to_index() {
    let mut cluster = Cluster::new();
    // Its old files stay, as they would with a budget for history.
    let mut files = cluster.disk.files().clone();
    for _ in 0..100 {
        cluster.run_ms(100);
        files.extend(cluster.disk.files().clone());
    }
    *cluster.disk.files() = files;
    let request = Message::FetchPast { below: Height(5) };
    let answer = |cluster: &mut Cluster| {
        cluster.tell(MATE, HOME, request.clone()).into_iter().find_map(|it| match it {
            Message::Past(blocks) => Some(blocks.len()),
            _ => None,
        })
    };
    cluster.restart();
    assert_eq!(answer(&mut cluster), None);
    cluster.run_ms(20_000);
    assert!(answer(&mut cluster).is_some());
}
