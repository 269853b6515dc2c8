//! A server gives up its votes when it is shown its own signature from an incarnation that its disk
//! has lost, and for nothing less.

use std::{collections::BTreeSet, sync::Arc};

use crate::cluster::*;

/// A signature with a sequence number that the watched server has not reached.
fn stamp_by(cluster: &Cluster, signer: ServerId, world: Hash) -> Stamp {
    let (key, sequence) = (&cluster.fixture.server_keys[signer.index()], 1 << 40);
    Seal::all(key, world, sequence, &[Hash::ZERO])[0].stamp(Hash::ZERO)
}

fn show(cluster: &mut Cluster, stamp: Stamp) -> Output {
    let heartbeat = Peers::default().heartbeat(ME, cluster.now(), Some(stamp));
    let frame = PeerFrame { heartbeat: Some(heartbeat), envelopes: Vec::new() };
    cluster.answer_to(Link::Server(MATE), encode(&frame))
}

fn is_own_vote(message: &Message) -> bool {
    matches!(message, Message::Vote(signed) if signed.seat == Seat(3))
}

fn nonces(output: &Output) -> BTreeSet<Hash> {
    let asked = output.messages(MATE).into_iter().filter_map(|message| match message {
        Message::Rejoin(rejoin) => Some(rejoin.nonce),
        _ => None,
    });
    asked.collect()
}

#[test]
fn a_stamp_that_is_not_truly_ours_does_not_make_us_forget_our_votes() {
    let mut cluster = Cluster::new();
    let world = cluster.fixture.world.id();
    let ours = stamp_by(&cluster, ME, world);
    for forged in [
        stamp_by(&cluster, MATE, world),
        stamp_by(&cluster, ME, Hash::ZERO),
        Stamp { sequence: ours.sequence + 1, ..ours },
        Stamp { root: Hash([1; 32]), ..ours },
    ] {
        assert!(cluster.listens_to(MATE));
        show(&mut cluster, forged);
        assert_eq!(cluster.took(Path::VotesForgotten), 0);
        assert!(!cluster.listens_to(MATE));
        cluster.run_ms(1_000);
    }

    // Each of its two replicas forgets, and once is enough.
    (0..2).for_each(|_| _ = show(&mut cluster, ours));
    assert_eq!(cluster.took(Path::VotesForgotten), 2);
    cluster.run_ms(1_000);
    assert_eq!((cluster.took(Path::Rejoined), cluster.status().standing), (2, Standing::Voting));
}

#[test]
fn a_restart_with_a_whole_disk_forgets_nothing() {
    let mut cluster = Cluster::new();
    cluster.restart();
    cluster.run_ms(1_000);
    assert_eq!(
        (cluster.took(Path::VotesForgotten), cluster.status().standing),
        (0, Standing::Voting)
    );
}

#[test]
fn a_server_on_an_old_copy_of_its_disk_casts_no_vote_until_it_has_rejoined() {
    // One lost sync is enough.
    for lost_ms in [35, 1_000] {
        let mut cluster = Cluster::new();
        // A mate does not check a vote beyond the quorum, and so could not show its stamp.
        cluster.cut_off = Some(ServerId(1));
        let old = cluster.disk.files().clone();
        assert!(cluster.run_ms(lost_ms).messages(MATE).iter().any(is_own_vote));
        *cluster.disk.files() = old;
        cluster.cut_off = None;
        cluster.restart();
        // It may pass on its old votes, which its mates send back. New sequence numbers count on
        // from the clock.
        let started = cluster.now().unix_us as u64;
        let is_new =
            |it: &&Message| matches!(it, Message::Vote(vote) if vote.seal.sequence > started);
        let mut has_voted = false;
        for _ in 0..2_000 {
            has_voted |= cluster.run_ms(1).messages(MATE).iter().filter(is_new).any(is_own_vote);
            assert!(!has_voted || cluster.took(Path::Rejoined) > 0);
        }
        assert!(has_voted, "no vote was taken for a new one, so nothing was checked");
        assert_eq!((cluster.took(Path::VotesForgotten), cluster.took(Path::Rejoined)), (2, 2));
    }
}

#[test]
fn a_server_that_was_shown_its_old_disk_still_knows_it_after_a_restart() {
    let mut cluster = Cluster::new();
    let stamp = stamp_by(&cluster, ME, cluster.fixture.world.id());
    cluster.cut_off = Some(ME);
    show(&mut cluster, stamp);
    cluster.run_ms(500);
    cluster.restart();
    cluster.cut_off = None;
    cluster.run_ms(1_000);
    assert_eq!(cluster.took(Path::Rejoined), 2);
}

#[test]
fn votes_that_wait_for_the_sync_are_dropped_when_the_disk_is_shown_to_be_old() {
    for is_shown in [false, true] {
        let mut cluster = Cluster::new();
        // The leader's link goes down, so the server logs a vote against it.
        cluster.deliver(LinkEvent::Down(Link::Server(ServerId(0))));
        assert!(!cluster.step().messages(MATE).iter().any(is_own_vote));
        let stamp = stamp_by(&cluster, ME, cluster.fixture.world.id());
        let mut sent =
            if is_shown { show(&mut cluster, stamp) } else { cluster.step() }.messages(MATE);
        sent.extend(cluster.step().messages(MATE));
        assert_eq!(sent.iter().any(is_own_vote), !is_shown);
    }
}

/// An old block that held the same nonce would let the server vote where it has voted before.
#[test]
fn no_nonce_is_used_twice() {
    let mut cluster = Cluster::new();
    let mut used = BTreeSet::new();
    for _ in 0..2 {
        cluster.disk = Arc::default();
        cluster.restart();
        used.extend(nonces(&cluster.run_ms(2_000)));
    }
    // A blank disk answers for the first such stamp.
    let world = cluster.fixture.world.id();
    for sequence in [1 << 40, 1 << 50, 1 << 60] {
        let key = &cluster.fixture.server_keys[ME.index()];
        let stamp = Seal::all(key, world, sequence, &[Hash::ZERO])[0].stamp(Hash::ZERO);
        show(&mut cluster, stamp);
        used.extend(nonces(&cluster.run_ms(2_000)));
    }
    assert_eq!(used.len(), 2 * 4);
}

#[test]
fn a_mate_that_connects_is_shown_its_newest_stamp_at_once() {
    let mut cluster = Cluster::new();
    cluster.deliver(LinkEvent::Up(Link::Server(ServerId(0))));
    let heartbeat: Heartbeat = cluster.step().peer_frames(ServerId(0))[0].heartbeat.unwrap();
    let mut verifier = Verifier::new(cluster.fixture.world.clone());
    assert_eq!(verifier.stamp(Party::Server(ServerId(0)), heartbeat.highest.unwrap()), Ok(()));
}

/// The server's numbers are ahead of its clock, as they are once that has been fast. On the old disk it
/// hears only a liar at first, whose stamps it logs. So it counts on past the numbers that it has lost.
#[test]
fn an_old_disk_is_found_out_though_the_clock_is_behind_its_numbers() {
    let mut cluster = Cluster::new();
    let (world, liar) = (cluster.fixture.world.id(), ServerId(1));
    let ahead = stamp_by(&cluster, ME, world);
    show(&mut cluster, ahead);
    cluster.run_ms(1_000);
    let old = cluster.disk.files().clone();
    assert!(cluster.run_ms(100).messages(MATE).iter().any(is_own_vote));
    *cluster.disk.files() = old;
    cluster.cut_off = Some(ME);
    cluster.restart();
    let vote = Hashed::new(Header::default()).vote(Round(0), VoteKind::Prevote);
    for sequence in (1 << 40..).take(20) {
        let key = &cluster.fixture.server_keys[liar.index()];
        let seal = Seal::all(key, world, sequence, &[vote.hash()]).remove(0);
        cluster.tell(liar, HOME, Message::Vote(SignedVote { vote, seat: Seat(1), seal }));
        cluster.run_ms(400);
    }
    cluster.cut_off = None;
    cluster.run_ms(2_000);
    assert_eq!(cluster.took(Path::VotesForgotten), 2);
}

/// Each of these starts skips numbers, and some end before they have synced anything.
#[test]
fn a_crash_loop_with_the_clock_behind_forgets_nothing_and_hides_no_old_disk() {
    let mut cluster = Cluster::new();
    let ahead = stamp_by(&cluster, ME, cluster.fixture.world.id());
    show(&mut cluster, ahead);
    cluster.run_ms(1_000);
    for ms in [0, 1, 2, 5, 20, 60, 300, 1_000].repeat(3) {
        cluster.restart();
        cluster.run_ms(ms);
        assert_eq!(cluster.took(Path::VotesForgotten), 0, "after {ms} ms");
    }
    let old = cluster.disk.files().clone();
    cluster.cut_off = Some(ServerId(1));
    assert!(cluster.run_ms(1_000).messages(MATE).iter().any(is_own_vote));
    *cluster.disk.files() = old;
    cluster.cut_off = Some(ME);
    for _ in 0..5 {
        cluster.restart();
        cluster.run_ms(500);
    }
    cluster.cut_off = None;
    cluster.run_ms(2_000);
    assert_eq!(cluster.took(Path::VotesForgotten), 2);
}
