//! How far the groups have got with the amendments, by what their servers say.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
};

use anyhow::{Result, ensure};
use baton_client::{Client, GroupReport, Report};
use baton_protocol::*;
use baton_setup::Draft;

use crate::Reports;

#[derive(Clone, PartialEq, Eq)]
pub struct Progress {
    /// The newest that is no mere upgrade, and so the members'.
    pub edition: EditionId,
    pub hash: Hash,
    /// A newer one, which only upgrades have made. Nobody need wait for that.
    pub crews_edition: Option<EditionId>,
    /// Whether every region has adopted the edition, and every member of a group whose seats have
    /// changed has passed the change and can be counted on, as can each server with a new address and
    /// each that is awaited in seats that it was promised.
    /// Only then may those who have left be stopped, or the next server be replaced.
    pub is_whole: bool,
    /// The regions in which no quorum has adopted the edition, and seen the neighbours' old rosters
    /// closed. Retired keys could still have a forged batch taken there.
    pub behind: Vec<RegionId>,
    pub awaited: Vec<Awaited>,
    /// Whether the council has yet to sit in this edition's seats. It needs those who have left until then.
    pub awaits_council: bool,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Awaited {
    pub server: ServerId,
    pub answers: bool,
    pub regions: Vec<RegionId>,
}

fn report_of(reports: &Reports, server: ServerId) -> Option<&[ReplicaStatus]> {
    Some(&reports.iter().find(|(id, _)| *id == server)?.1.as_ref()?.replicas)
}

fn replica_of(reports: &Reports, server: ServerId, region: RegionId) -> Option<&ReplicaStatus> {
    report_of(reports, server)?.iter().find(|it| it.region == region)
}

/// The region's members that vote, in this edition or a later one.
fn voters(world: &World, reports: &Reports, region: RegionId, from: EditionId) -> Vec<ServerId> {
    let votes = |it: &ReplicaStatus| {
        matches!(it.standing, Standing::Voting | Standing::Restoring) && it.edition >= from
    };
    let members = world.edition().group(region).iter().copied();
    members.filter(|it| replica_of(reports, *it, region).is_some_and(votes)).collect()
}

/// A leaver deletes its replica. So more than f of those who stay must say that they have the region's
/// history, and then an honest one has.
fn check_history(
    world: &World,
    amendment: &Amendment,
    reports: &Reports,
    region: RegionId,
) -> Result<()> {
    let edition = world.edition();
    let seats = amendment.seats().filter(|(of, ..)| *of == region);
    let leavers = Vec::from_iter(seats.filter_map(|(_, seat, _)| edition.server_at(region, seat)));
    let stayers = edition.group(region).iter().filter(|it| !leavers.contains(it));
    let said = stayers.filter_map(|server| replica_of(reports, *server, region));
    let since = edition.roster_since(region);
    let has_history = |it: &ReplicaStatus| {
        matches!(it.standing, Standing::Voting | Standing::Doubtful) && !it.lacks_history
    };
    let keepers = said.filter(|it| has_history(it) && it.edition >= since).count();
    ensure!(
        keepers > world.f(),
        "only {keepers} of the servers that stay in region {region} say that they have its history, \
         and it takes {}. Wait until `baton status` calls none of them restoring",
        world.f() + 1
    );
    Ok(())
}

/// Refuses an amendment that some group could not carry out now. A liar may vote and say that it does
/// not, so a new block counts for more than the reports. `commits` waits for one, and gives its edition.
pub fn check_quorums(
    world: &World,
    amendment: &Amendment,
    reports: &Reports,
    commits: impl Fn(RegionId) -> Option<EditionId>,
) -> Result<()> {
    let edition = world.edition();
    for (region, seat, server) in amendment.seats() {
        ensure!(world.has_region(region), "the world has no region {region}");
        let since = edition.roster_since(region);
        let said = edition.group(region).iter().filter_map(|it| replica_of(reports, *it, region));
        let votes = said.filter(|it| it.standing.votes() && it.edition >= since);
        let doubts = Vec::from_iter(votes.map(|it| it.standing == Standing::Doubtful));
        let voting = doubts.len();
        ensure!(
            Quorum::count(world.f(), doubts).is_met() || commits(region) >= Some(since),
            "only {voting} of region {region}'s servers vote in its present group, and it takes {} \
             to change a member, or more if some are possibly rolled back. \
             See `baton status` and `baton amend status`",
            world.quorum()
        );
        let is_promise = amendment.clauses.contains(&Clause::Promise { region, seat, server });
        let is_new = server.index() >= edition.servers().len();
        ensure!(
            is_new || is_promise || report_of(reports, server).is_some(),
            "server {server} does not answer, so region {region} would lose a vote"
        );
    }
    amendment.seats().try_for_each(|(region, ..)| check_history(world, amendment, reports, region))
}

/// The verdict of [`check_quorums`]. If a group began to vote while that waited, what its servers had
/// said is stale, so a refusal stands only if a new `survey` bears it out. It fails if that does.
pub fn check_quorums_afresh(
    world: &World,
    amendment: &Amendment,
    reports: &Reports,
    commits: impl Fn(RegionId) -> Option<EditionId>,
    survey: impl FnOnce() -> Result<Vec<(ServerId, Option<Report>)>>,
) -> Result<Result<()>> {
    let has_waited = Cell::new(false);
    let commits = |it| commits(it).inspect(|_| has_waited.set(true));
    Ok(match check_quorums(world, amendment, reports, commits) {
        Err(_) if has_waited.get() => check_quorums(world, amendment, &survey()?, commits),
        verdict => verdict,
    })
}

impl Progress {
    /// It awaits the claims of the last signed amendment's seats, and of any replaced server's, whose old key must
    /// be kept until then. An earlier admission's server may never start.
    pub fn of(client: &Client, reports: &Reports) -> Self {
        let (world, edition) = (client.world(), client.world().edition());
        let enacted = world.amendments_after(EditionId::FIRST);
        let last = enacted.filter(|it| !it.bill.seals.is_empty()).last();
        let replacements = edition.promises().filter(|&(region, seat, to)| {
            edition.agency_of(edition.group(region)[seat.index()]) == edition.agency_of(to)
        });
        let seats = last.into_iter().flat_map(|it| it.bill.amendment.seats());
        Self::awaiting(client, reports, seats.chain(replacements))
    }

    /// It awaits only the claims of this draft's seats.
    pub fn of_draft(client: &Client, draft: &Draft, reports: &Reports) -> Self {
        Self::awaiting(client, reports, draft.steps().flat_map(|it| it.amendment.seats()))
    }

    fn awaiting(
        client: &Client,
        reports: &Reports,
        seats: impl Iterator<Item = (RegionId, Seat, ServerId)>,
    ) -> Self {
        let (world, clocks) = (client.world(), BTreeMap::from_iter(client.clocks()));
        let sitting = |server| Some(clocks.get(&server)?.entry(world).next_edition);
        Self::new(world, reports, &seats.map(|(.., server)| server).collect(), sitting)
    }

    /// `claims` has the successors to await. `sitting` gives the edition whose council sits, by the entry that a
    /// server holds.
    fn new(
        world: &World,
        reports: &Reports,
        claims: &BTreeSet<ServerId>,
        sitting: impl Fn(ServerId) -> Option<EditionId>,
    ) -> Self {
        let (newest, mut awaited) = (world.edition(), BTreeMap::<_, Vec<_>>::new());
        let before_upgrade = |edition: &&Edition| {
            let unsigned = edition
                .enacted()
                .filter(|it| it.bill.seals.is_empty() && it.bill.amendment.takeover().is_none())?;
            world.edition_named(unsigned.bill.amendment.amends)
        };
        let edition = std::iter::successors(Some(newest), before_upgrade).last().unwrap_or(newest);
        let crews_edition = Some(newest.id()).filter(|it| *it != edition.id());
        let groups = GroupReport::all(world, reports);
        let clauses =
            world.amendments_after(EditionId::FIRST).flat_map(|it| &it.bill.amendment.clauses);
        let moved = BTreeSet::from_iter(clauses.filter_map(|clause| match clause {
            Clause::Address { server, .. } => Some(*server),
            _ => None,
        }));
        for group in &groups {
            let region = group.region;
            let voters = voters(world, reports, region, edition.roster_since(region));
            let unfit = Vec::from_iter(group.unfit(world));
            let is_reseated = !edition.former_group(region).is_empty();
            let is_awaited = |it: &&ServerId| {
                (is_reseated || moved.contains(it)) && (!voters.contains(it) || unfit.contains(it))
            };
            let others = edition.group(region).iter().filter(is_awaited);
            others.for_each(|server| awaited.entry(*server).or_default().push(region));
        }
        newest
            .promises()
            .filter(|(.., server)| claims.contains(server))
            .for_each(|(region, _, server)| awaited.entry(server).or_default().push(region));
        let is_behind = |region: &RegionId| {
            let awaits_closing = |server: &ServerId| {
                let mut replicas = report_of(reports, *server).into_iter().flatten();
                replicas.any(|it| it.region == *region && it.awaits_closing)
            };
            let voters = voters(world, reports, *region, edition.id());
            voters.iter().filter(|it| !awaits_closing(it)).count() < world.quorum()
        };
        let behind = Vec::from_iter(world.region_ids().filter(is_behind));
        let awaited = Vec::from_iter(awaited.into_iter().map(|(server, regions)| Awaited {
            server,
            answers: report_of(reports, server).is_some(),
            regions,
        }));
        let council = edition.council();
        let sits = |(server, report): &&(ServerId, Option<Report>)| {
            let its_council =
                sitting(*server).and_then(|it| world.edition_named(it)).map(Edition::council);
            council.seat_of(*server).is_some()
                && its_council == Some(council)
                && report.as_ref().and_then(|it| it.council).is_some_and(Standing::votes)
        };
        let awaits_council = reports.iter().filter(sits).count() < council.quorum();
        let is_whole = behind.is_empty() && awaited.is_empty() && !awaits_council;
        Self {
            edition: edition.id(),
            hash: edition.hash(),
            crews_edition,
            is_whole,
            behind,
            awaited,
            awaits_council,
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_client::Report;
    use baton_protocol::testing::{Fixture, replica_status};

    use super::*;

    #[test]
    fn nothing_is_whole_while_a_region_still_believes_a_neighbours_old_roster() {
        let world = Fixture::grid(1, 1, 1).world;
        let is_whole = |awaiting: u16| {
            let report = |server: ServerId| {
                let awaits_closing = server.0 < awaiting;
                let replicas = vec![ReplicaStatus { awaits_closing, ..replica_status(1, 0) }];
                let (convictions, lapsed, false_evidence, full_links) = Default::default();
                (
                    server,
                    Some(Report {
                        replicas,
                        council: Some(Standing::Voting),
                        caught_up_ticks: 0,
                        has_second_store: true,
                        convictions,
                        lapsed,
                        false_evidence,
                        full_links,
                    }),
                )
            };
            Progress::new(
                &world,
                &Vec::from_iter(world.edition().server_ids().map(report)),
                &[].into(),
                |_| Some(EditionId::FIRST),
            )
            .is_whole
        };
        assert_eq!([0, 1, 2].map(is_whole), [true, true, false]);
    }

    fn report(world: &World, server: u16, standing: Standing) -> (ServerId, Option<Report>) {
        let edition = world.edition().id();
        let replicas = vec![ReplicaStatus { standing, edition, ..replica_status(9, 0) }];
        let (council, convictions, lapsed, false_evidence, full_links) = Default::default();
        let report = Report {
            replicas,
            council,
            caught_up_ticks: 0,
            has_second_store: true,
            convictions,
            lapsed,
            false_evidence,
            full_links,
        };
        (ServerId(server), Some(report))
    }

    #[test]
    fn a_seat_is_handed_over_only_if_an_honest_server_that_stays_has_the_history() {
        use Standing::{Restoring, Voting};
        let mut fixture = Fixture::grid(1, 1, 1);
        let amendment = fixture.replacement(ServerId(0), 50);
        let allows = |standings: [Standing; 4]| {
            let reports = (0..).zip(standings).map(|(id, it)| report(&fixture.world, id, it));
            let commits = |_| Some(EditionId::FIRST);
            check_quorums(&fixture.world, &amendment, &Vec::from_iter(reports), commits).is_ok()
        };
        assert!(!allows([Voting, Voting, Restoring, Restoring]));
        assert!(allows([Voting, Voting, Voting, Restoring]), "one liar holds up nothing");
        assert!(allows([Restoring, Voting, Voting, Restoring]), "the leaver's word is not needed");
    }

    #[test]
    fn a_silent_server_can_be_promised_a_seat_but_not_given_one() {
        let mut fixture = Fixture::grid(1, 1, 1);
        let mut adding = fixture.replacement(ServerId(0), 50);
        adding.clauses.retain(|it| matches!(it, Clause::AddServer { .. }));
        let (enacted, world) = (fixture.enact(fixture.bill(adding, &[0, 1])), &fixture.world);
        Verifier::new(world.clone()).learn(enacted).unwrap();
        let reports = [0, 1, 2, 3].map(|id| report(world, id, Standing::Voting));
        let allows = |clause| {
            let amendment = Amendment::to(world.edition(), vec![clause]);
            check_quorums(world, &amendment, &reports, |_| None).is_ok()
        };
        let (region, seat, server) = (RegionId(0), Seat(0), ServerId(4));
        assert!(allows(Clause::Promise { region, seat, server }));
        assert!(!allows(Clause::Reseat { region, seat, server }));
    }

    #[test]
    fn a_paused_group_of_doubtful_disks_hands_over_a_seat_if_it_has_a_quorum_and_its_history() {
        let mut fixture = Fixture::grid(1, 1, 1);
        let amendment = fixture.replacement(ServerId(0), 50);
        let allows = |first: u16, lacks_history| {
            let doubtful = |id| report(&fixture.world, id, Standing::Doubtful);
            let mut reports = Vec::from_iter((first..4).map(doubtful));
            let said = reports.iter_mut().flat_map(|(_, report)| report);
            said.for_each(|it| it.replicas[0].lacks_history = lacks_history);
            check_quorums(&fixture.world, &amendment, &reports, |_| None).is_ok()
        };
        assert_eq!([allows(0, false), allows(1, false), allows(0, true)], [true, false, false]);
    }

    #[test]
    fn a_group_that_commits_can_hand_over_a_seat_though_no_quorum_says_that_it_votes() {
        let mut fixture = Fixture::grid(1, 1, 1);
        let first = fixture.replacement(ServerId(0), 50);
        let allows = |fixture: &Fixture, amendment, newest_block| {
            let reports = [2, 3].map(|server| report(&fixture.world, server, Standing::Voting));
            check_quorums(&fixture.world, amendment, &reports, |_| newest_block).is_ok()
        };
        assert!(allows(&fixture, &first, Some(EditionId::FIRST)));
        assert!(!allows(&fixture, &first, None));

        let enacted = fixture.enact(fixture.bill(first.clone(), &[0, 1]));
        Verifier::new(fixture.world.clone()).learn(enacted).unwrap();
        let second = fixture.replacement(ServerId(1), 51);
        assert!(allows(&fixture, &second, Some(EditionId(1))));
        assert!(!allows(&fixture, &second, Some(EditionId::FIRST)), "the last change is not over");
    }

    #[test]
    fn servers_are_asked_again_if_their_group_began_to_vote_while_we_waited() {
        use Standing::{Rejoining, Voting};
        let mut fixture = Fixture::grid(1, 1, 1);
        let (amendment, world) = (fixture.replacement(ServerId(0), 50), &fixture.world);
        let all = |standing| Vec::from_iter((0..4).map(|id| report(world, id, standing)));
        let allows = |newest_block, later| {
            let (first, survey) = (all(Rejoining), || Ok(all(later)));
            let verdict = check_quorums_afresh(world, &amendment, &first, |_| newest_block, survey);
            verdict.unwrap().is_ok()
        };
        assert!(allows(Some(EditionId::FIRST), Voting));
        assert!(!allows(Some(EditionId::FIRST), Rejoining), "a block shows no history");
        assert!(!allows(None, Voting), "a group that commits nothing is not waited for again");
    }

    #[test]
    fn a_changed_group_is_whole_only_when_it_can_count_on_every_member() {
        let mut fixture = Fixture::grid(1, 1, 1);
        let amendment = fixture.replacement(ServerId(1), 50);
        let enacted = fixture.enact(fixture.bill(amendment, &[1, 2]));
        Verifier::new(fixture.world.clone()).learn(enacted).unwrap();
        let is_whole = |flaw: fn(&mut ReplicaStatus)| {
            let reports = [0, 2, 3, 4].map(|server| {
                let mut replica = ReplicaStatus { edition: EditionId(1), ..replica_status(9, 0) };
                if server == 4 {
                    flaw(&mut replica);
                }
                let (replicas, convictions, full_links) = (vec![replica], Vec::new(), Vec::new());
                let report = Report {
                    replicas,
                    council: Some(Standing::Voting),
                    caught_up_ticks: 0,
                    has_second_store: true,
                    convictions,
                    false_evidence: 0,
                    lapsed: Vec::new(),
                    full_links,
                };
                (ServerId(server), Some(report))
            });
            assert!(
                Progress::new(&fixture.world, &reports, &[].into(), |_| Some(EditionId::FIRST))
                    .awaits_council
            );
            Progress::new(&fixture.world, &reports, &[].into(), |_| Some(EditionId(1))).is_whole
        };
        assert!(is_whole(|_| {}));
        assert!(!is_whole(|it| it.standing = Standing::Restoring));
        assert!(!is_whole(|it| it.seconds_behind = 2));
        assert!(!is_whole(|it| it.unheard = vec![ServerId(2)]));
    }
}
