//! One server's answer to a question about its status, with its evidence checked.

use std::collections::BTreeSet;

use baton_protocol::*;

use crate::tuning::EVIDENCE_MAX;

/// One server's account of itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// What the server says of its replicas, unproven. A region is left out unless the server has a
    /// seat in one of its rosters that may be open. [`GroupReport`](crate::GroupReport) says which counts.
    pub replicas: Vec<ReplicaStatus>,
    /// What it says of its seat in the council, unproven.
    pub council: Option<Standing>,
    /// See [`ServerStatus::caught_up_ticks`]. Unproven.
    pub caught_up_ticks: u32,
    /// The server's evidence that passed verification, without those who have been pardoned.
    pub convictions: Vec<Conviction>,
    /// The region of each proof that cannot be verified, because retired keys could have signed it. The
    /// server is the one that it accuses of a false block, which may be honest.
    pub lapsed: Vec<(RegionId, Option<ServerId>)>,
    /// How many pieces of its evidence failed verification.
    pub false_evidence: usize,
    /// The links that it says are full, unproven.
    pub full_links: FullLinks,
    /// See [`ServerStatus::has_second_store`]. Unproven.
    pub has_second_store: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conviction {
    pub evidence: Evidence,
    pub servers: Vec<ServerId>,
}

impl Conviction {
    /// What a checked proof still convicts of, unless all whom it names have been pardoned.
    pub fn by(evidence: Evidence, world: &World) -> Option<Self> {
        let servers = evidence.standing_offences(world).iter().map(|it| it.server).collect();
        (!evidence.is_pardoned(world)).then_some(Self { evidence, servers })
    }
}

/// The servers that stand convicted: those that the council has logged, and those against which a report
/// holds a proof. So a council that has halted hides nothing.
pub fn convicted(
    world: &World,
    entry: &ClockEntry,
    reports: &[(ServerId, Option<Report>)],
) -> BTreeSet<ServerId> {
    let proofs = reports.iter().flat_map(|(_, report)| report).flat_map(|it| &it.convictions);
    let logged = entry.annex.convictions.standing(world).map(|it| it.server);
    proofs.flat_map(|it| it.servers.iter().copied()).chain(logged).collect()
}

impl Report {
    pub(crate) fn check(
        server: ServerId,
        mut status: ServerStatus,
        verifier: &mut Verifier,
    ) -> Self {
        // The verifier keeps them. A liar's first false one ends the work.
        _ = status.closings.iter().try_for_each(|it| match verifier.would_close(&it.header) {
            true => verifier.commit(it),
            false => Ok(()),
        });
        status.replicas.retain(|ReplicaStatus { region, .. }| {
            verifier.world().has_region(*region)
                && verifier.open_servers(*region).any(|it| it == server)
        });
        for replica in &mut status.replicas {
            // Keep only the group's own servers, once each. Otherwise a liar could fill the
            // reader's screen, or blame a server that does not exist.
            let group = BTreeSet::from_iter(verifier.open_servers(replica.region));
            let stalled = replica.stall.iter_mut().map(|stall| &mut stall.servers);
            for servers in stalled.chain([&mut replica.unheard]) {
                *servers = group.iter().copied().filter(|it| servers.contains(it)).collect();
            }
        }
        let servers = verifier.world().edition().servers().len();
        let mut full_links = status.full_links;
        full_links.retain(|(link, _)| !matches!(link, FullLink::To(to) if to.index() >= servers));
        full_links.sort();
        full_links.dedup_by_key(|(link, _)| *link);
        status.evidence.truncate(EVIDENCE_MAX);
        let (mut convictions, mut lapsed, mut false_evidence) = (Vec::new(), Vec::new(), 0);
        for evidence in status.evidence {
            match evidence.verify(verifier) {
                Ok(_) => convictions.extend(Conviction::by(evidence, verifier.world())),
                // It may have been true when the server took it.
                Err(ProofError::Retired) => lapsed.push(accused(verifier.world(), &evidence)),
                Err(_) => false_evidence += 1,
            }
        }
        Self {
            replicas: status.replicas,
            council: status.council,
            caught_up_ticks: status.caught_up_ticks,
            has_second_store: status.has_second_store,
            false_evidence,
            convictions,
            lapsed,
            full_links,
        }
    }
}

fn accused(world: &World, evidence: &Evidence) -> (RegionId, Option<ServerId>) {
    let proposer = evidence.offences(world).pop().filter(|it| it.kind == OffenceKind::FalseBlock);
    (evidence.region(), proposer.map(|it| it.server))
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::{Fixture, replica_status};

    use super::*;

    #[test]
    fn a_stall_can_name_each_member_of_the_group_once_and_nobody_else() {
        let servers = [3, 999, 1, 3].map(ServerId).to_vec();
        let stall = Stall { seconds: 3, reason: StallReason::NoQuorum, round: Round(0), servers };
        let replicas = vec![ReplicaStatus { stall: Some(stall), ..replica_status(1, 0) }];
        let status = ServerStatus {
            server: ServerId(0),
            replicas,
            council: None,
            caught_up_ticks: 0,
            has_second_store: true,
            evidence_left_out: None,
            closings: Vec::new(),
            evidence: Vec::new(),
            full_links: Vec::new(),
        };
        let verifier = &mut Verifier::new(Fixture::grid(2, 1, 1).world);
        let stall = Report::check(ServerId(0), status, verifier).replicas.remove(0).stall;
        assert_eq!(stall.unwrap().servers, [ServerId(1), ServerId(3)]);
    }

    #[test]
    fn a_proof_that_needs_a_leavers_word_convicts_nobody_but_is_noted() {
        let mut fixture = Fixture::grid(1, 1, 1);
        let header = Hashed::new(Fixture::header(EditionId::FIRST, RegionId(0), 1));
        let sign = |seat, kind| fixture.sign(Seat(seat), header.vote(Round(0), kind));
        let proposal = sign(1, VoteKind::Proposal { polka: None }).into();
        let accusers = [0, 3].map(|seat| (Seat(seat), sign(seat, VoteKind::Accusation).seal));
        let evidence = vec![Evidence::FalseBlock { proposal, accusers: accusers.into() }];
        let amendment = fixture.replacement(ServerId(0), 50);
        let verifier = &mut Verifier::new(fixture.world.clone());
        verifier.learn(fixture.enact(fixture.bill(amendment, &[0, 1]))).unwrap();
        let (server, replicas, full_links) = (ServerId(3), Vec::new(), Vec::new());
        let status = ServerStatus {
            server,
            replicas,
            council: None,
            caught_up_ticks: 0,
            has_second_store: true,
            evidence_left_out: None,
            closings: Vec::new(),
            evidence,
            full_links,
        };
        let Report { convictions, lapsed, .. } = Report::check(server, status, verifier);
        assert_eq!((convictions, lapsed), (vec![], vec![(RegionId(0), Some(ServerId(1)))]));
    }

    #[test]
    fn a_full_link_is_named_once_and_leads_to_a_server_that_exists() {
        let to = |server| (FullLink::To(ServerId(server)), 9);
        let (replicas, evidence, full_links) = (Vec::new(), Vec::new(), [3, 4, 3].map(to).into());
        let status = ServerStatus {
            server: ServerId(0),
            replicas,
            council: None,
            caught_up_ticks: 0,
            has_second_store: true,
            evidence_left_out: None,
            closings: Vec::new(),
            evidence,
            full_links,
        };
        let verifier = &mut Verifier::new(Fixture::grid(2, 1, 1).world);
        assert_eq!(Report::check(ServerId(0), status, verifier).full_links, [to(3)]);
    }
}
