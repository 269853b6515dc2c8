//! A server's replicas share a disk, but need not restart in the same state. Each must then do what
//! its own state calls for.

use std::time::Duration;

use crate::cluster::*;

/// The watched server's two regions, each way round.
const PAIRS: [[RegionId; 2]; 2] = [[HOME, RegionId(1)], [RegionId(1), HOME]];

/// Loses the watched server's requests to rejoin one region. Returns the regions in which it cast
/// a vote with a sequence number above `since`.
fn run_barring(cluster: &mut Cluster, since: u64, barred: &[RegionId], ms: u64) -> Vec<RegionId> {
    let mut voted = Vec::new();
    cluster.testnet.run_altering(Duration::from_millis(ms), |from, _, bytes| {
        let mut frame: PeerFrame = decode(bytes).unwrap();
        frame.envelopes.retain(|Envelope { region, message }| {
            if let Message::Vote(SignedVote { seat: Seat(3), seal, .. }) = message
                && from == ME
                && seal.sequence > since
            {
                voted.push(*region);
            }
            !(from == ME && barred.contains(region) && matches!(message, Message::Rejoin(_)))
        });
        *bytes = encode(&frame).into();
    });
    voted.sort();
    voted.dedup();
    voted
}

/// Returns the sequence number from which its new votes count on.
fn restart(cluster: &mut Cluster) -> u64 {
    cluster.restart();
    cluster.now().unix_us as u64
}

fn standing(cluster: &mut Cluster, region: RegionId) -> Standing {
    cluster.me().node.status().replicas[region.index()].standing
}

/// The watched server has lost its disk, and since then has rejoined all but this region.
fn rejoined_but_for(barred: RegionId) -> Cluster {
    let mut cluster = Cluster::solo();
    cluster.disk = Default::default();
    let since = restart(&mut cluster);
    run_barring(&mut cluster, since, &[barred], 3_000);
    assert_eq!(cluster.took(Path::Rejoined), 1);
    cluster
}

#[test]
fn after_a_restart_the_replica_that_had_rejoined_votes_and_the_other_does_not() {
    for [rejoined, barred] in PAIRS {
        let mut cluster = rejoined_but_for(barred);
        let since = restart(&mut cluster);
        assert_eq!(run_barring(&mut cluster, since, &[rejoined, barred], 2_000), [rejoined]);
        assert_eq!(run_barring(&mut cluster, since, &[], 2_000).len(), 2);
    }
}

/// A disk on which every replica has forgotten its votes answers for any earlier incarnation. This
/// one does not.
#[test]
fn an_old_disk_is_found_out_though_one_of_its_replicas_had_forgotten_its_votes_anyway() {
    for [rejoined, barred] in PAIRS {
        let mut cluster = rejoined_but_for(barred);
        let old = cluster.disk.files().clone();
        // A mate does not check a vote beyond the quorum, and so could not show its stamp.
        cluster.cut_off = Some(ServerId(2));
        cluster.run_ms(1_000);
        *cluster.disk.files() = old;
        let since = restart(&mut cluster);
        assert_eq!(run_barring(&mut cluster, since, &[rejoined, barred], 2_000), []);
        assert_eq!(run_barring(&mut cluster, since, &[], 2_000).len(), 2);
    }
}

#[test]
fn a_replica_without_its_checkpoints_catches_up_and_does_not_hold_up_the_other() {
    for [whole, bereft] in PAIRS {
        let mut cluster = Cluster::solo();
        cluster.run_ms(3_000);
        let lost = format!("checkpoint-{bereft}-");
        cluster.disk.files().retain(|name, _| !name.starts_with(&lost));
        let since = restart(&mut cluster);
        assert_eq!(standing(&mut cluster, bereft), Standing::CatchingUp);
        assert!(cluster.me().node.status().replicas[whole.index()].tick >= Tick(67));
        assert_eq!(run_barring(&mut cluster, since, &[whole, bereft], 3_000).len(), 2);
        assert_eq!(cluster.took(Path::CheckpointInstalled), 1);
        assert_eq!(cluster.took(Path::VotesForgotten), 0);
    }
}
