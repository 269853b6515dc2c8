//! How the world is doing. The servers are asked when someone wants to know, and every few seconds
//! for the log.

mod survey;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use baton_client::{Alarms, Client, ClockError, Conviction, GroupReport, Report};
use baton_protocol::*;
pub use survey::Survey;
use tokio::sync::{Mutex, watch};

use crate::{
    api::{self, Health, clock, outgoing},
    error::Result,
    offences::Offences,
};

/// Everyone who asks within this time of a survey's beginning shares it.
const FRESH: Duration = Duration::from_millis(500);
/// How long a silent server is waited for.
const SURVEY_TIME: Duration = Duration::from_secs(1);
const LAGGING_MS: u32 = 1_000;

#[derive(Default)]
pub struct Surveyor {
    /// Its holder makes the next survey.
    memory: Mutex<Memory>,
    /// All who wait get it at once. If each had to take the lock, a busy gateway would serve them one by one.
    last: watch::Sender<Option<(Instant, Arc<Survey>)>>,
}

#[derive(Default)]
struct Memory {
    offences: Offences,
    alarms: Alarms,
}

impl Surveyor {
    pub async fn status(&self, client: &Client) -> Result<Arc<Survey>> {
        let wanted = Instant::now();
        let mut surveys = self.last.subscribe();
        let shared = async {
            let last =
                surveys.wait_for(|it| it.as_ref().is_some_and(|(at, _)| wanted < *at + FRESH));
            last.await.ok()?.clone()
        };
        let mut memory = tokio::select! {
            biased;
            Some((_, survey)) = shared => return Ok(survey),
            memory = self.memory.lock() => memory,
        };
        let last = match self.last.borrow().clone() {
            // It came between the two looks.
            Some((at, survey)) if wanted < at + FRESH => return Ok(survey),
            last => last.map(|(_, survey)| survey),
        };
        let world = client.world();
        let servers = Vec::from_iter(world.edition().active_servers());
        let survey = async || (Instant::now(), client.status(&servers, SURVEY_TIME).await);
        let (mut asked, mut reports) = survey().await;
        // Then it is we who were held up, and silence says nothing of the servers.
        if asked.elapsed() > 2 * SURVEY_TIME {
            (asked, reports) = survey().await;
        }
        let mut reports = reports?;
        let mut unread = client.behind_with(&reports);
        let leavers = client.ask_leavers(&reports, SURVEY_TIME).await?;
        unread.extend(client.behind_with(&leavers));
        reports.extend(leavers);
        // The first survey is also what tells the client the time.
        let time = client.time().earlier(&client.schedule(), asked.elapsed());
        let due = time.tick;
        let offered = reports.iter().flat_map(|(_, report)| report).flat_map(|r| &r.convictions);
        offered.chain(&own_convictions(client)).for_each(|it| memory.offences.note(world, it, due));
        memory.offences.follow(world, client.clock().entry(world), due);

        let news = memory.alarms.update(world, &reports, &unread);
        news.iter().for_each(|news| tracing::warn!("{news}"));
        let was_behind = last.as_ref().is_some_and(|it| !it.status.behind_with.is_empty());
        match (was_behind, !unread.is_empty()) {
            (false, true) => tracing::warn!("this gateway is behind with what the servers send"),
            (true, false) => tracing::warn!("this gateway has caught up"),
            _ => {}
        }

        let silent = reports.iter().filter(|(it, report)| report.is_none() && !unread.contains(it));
        let status = api::Status {
            tick_due: due.0,
            unix_ms: (time.unix_us / 1_000) as u64,
            clock_error_s: time.clock_error.map(ClockError::seconds),
            clock_warning: time.clock_warning(),
            clock: time.is_confirmed().then(|| clock::describe(client, due, time.phase)),
            regions: regions(world, (due, time.phase), &reports, &unread),
            behind_with: outgoing::servers(world, &unread),
            unreachable: silent.map(|(server, _)| outgoing::server(world, *server)).collect(),
            evidence: memory.offences.shown(world),
        };
        let survey = Arc::new(Survey::new(status, last.as_deref()));
        self.last.send_replace(Some((asked, survey.clone())));
        Ok(survey)
    }
}

/// The forks that the gateway's own client has come across.
fn own_convictions(client: &Client) -> Vec<Conviction> {
    let convict = |evidence: Evidence| {
        evidence.verify(&mut Verifier::new(client.world().clone())).ok()?;
        Conviction::by(evidence, client.world())
    };
    client.forks().into_iter().filter_map(convict).collect()
}

fn regions(
    world: &World,
    time: (Tick, Phase),
    reports: &[(ServerId, Option<Report>)],
    unread: &[ServerId],
) -> Vec<api::RegionStatus> {
    let judge = |group: &GroupReport| match group.awaits(world, unread) {
        true => api::RegionStatus {
            region: group.region.0.into(),
            health: Health::Unknown.into(),
            ..api::RegionStatus::default()
        },
        false => region(world, time, group),
    };
    GroupReport::all(world, reports).iter().map(judge).collect()
}

fn region(world: &World, (due, phase): (Tick, Phase), group: &GroupReport) -> api::RegionStatus {
    let unreachable = api::RegionStatus {
        region: group.region.0.into(),
        health: Health::Unreachable.into(),
        voting: group.voting() as u32,
        ..api::RegionStatus::default()
    };
    let Some(progress) = group.progress(world) else { return unreachable };
    let speed = if let Phase::Running { speed } = phase { speed } else { Speed::REAL };
    let ticks_per_s = f64::from(world.tick_hz()) * speed.as_f64();
    let lag_ms = (f64::from(due.since(progress.tick)) * 1e3 / ticks_per_s) as u32;
    let health = match (lag_ms > LAGGING_MS, group.has_quorum(world)) {
        // A paused region cannot fall behind, and must not look ready to resume when it is not.
        (false, false) if !phase.is_running() => Health::NoQuorum,
        (false, _) => Health::Ok,
        (true, true) => Health::Lagging,
        (true, false) => Health::NoQuorum,
    };
    let held_border = |BorderStatus { neighbour, held, open, severed, .. }| api::HeldBorder {
        to: neighbour.0.into(),
        held,
        open,
        severed,
    };
    let throttle = |Throttle { agency, quota }| api::Throttle {
        agency: world.edition().agency(agency).name.clone(),
        quota: quota.name().into(),
        advice: quota.advice(),
    };
    api::RegionStatus {
        health: health.into(),
        tick: Some(progress.tick.0),
        lag_ms: Some(lag_ms),
        leader: progress.leader.map(|id| outgoing::server(world, id)),
        entities: Some(progress.entities),
        leader_changes: progress.leader_changes,
        held_borders: progress.held_borders.into_iter().map(held_border).collect(),
        throttled: progress.throttled.into_iter().map(throttle).collect(),
        closed: progress.closed.iter().map(|kind| api::Kind::from(kind).into()).collect(),
        ..unreachable
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use baton_protocol::testing::{Fixture, replica_status};
    use futures_util::FutureExt;

    use super::*;

    /// They take connections and never answer, as servers that hang do.
    fn client_of_hung_servers() -> (Client, [TcpListener; 4]) {
        let hung = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let at_those = |charter: &mut Charter| {
            for (server, listener) in charter.servers.iter_mut().zip(&hung) {
                server.address = listener.local_addr().unwrap().to_string();
            }
        };
        let fixture = Fixture::with(1, 1, 1, |_, _| Vec::new(), at_those);
        (Client::connect(fixture.world, &fixture.agency_keys[0]).unwrap(), hung)
    }

    #[tokio::test]
    async fn a_survey_in_which_the_gateway_was_frozen_is_made_again() {
        let ((client, _hung), surveyor) = (client_of_hung_servers(), Surveyor::default());
        let freeze = async {
            std::thread::sleep(2 * SURVEY_TIME);
            Instant::now()
        };
        let (status, thawed) = tokio::join!(biased; surveyor.status(&client), freeze);
        assert_eq!(status.unwrap().status.unreachable.len(), 4);
        assert!(surveyor.last.borrow().as_ref().unwrap().0 >= thawed);
    }

    #[tokio::test]
    async fn a_survey_that_has_waited_for_silent_servers_serves_only_those_who_waited_with_it() {
        let ((client, _hung), surveyor) = (client_of_hung_servers(), Surveyor::default());
        // Both ask before the survey begins.
        let held = surveyor.memory.lock().await;
        let (first, beside, ()) = tokio::join!(biased; surveyor.status(&client), surveyor.status(&client), async { drop(held) });
        let later = surveyor.status(&client).await.unwrap();
        assert!(!Arc::ptr_eq(first.as_ref().unwrap(), &later));
        assert!(Arc::ptr_eq(&first.unwrap(), &beside.unwrap()));
    }

    #[tokio::test]
    async fn a_caller_gets_its_survey_without_waiting_for_those_before_it_to_take_theirs() {
        let ((client, _hung), surveyor) = (client_of_hung_servers(), Surveyor::default());
        let [mut first, mut idle, mut third] = [(); 3].map(|()| Box::pin(surveyor.status(&client)));
        let held = surveyor.memory.lock().await;
        assert!(
            [&mut first, &mut idle, &mut third].iter_mut().all(|it| it.now_or_never().is_none())
        );
        drop(held);
        let first = first.await.unwrap();
        assert!(Arc::ptr_eq(&first, &third.now_or_never().unwrap().unwrap()));
    }

    fn says(tick: u32, leader: u8, entities: u64, held: u64) -> Option<Report> {
        let replica =
            ReplicaStatus { leader: Seat(leader), entities, ..replica_status(tick, held) };
        Some(Report {
            council: Some(Standing::Voting),
            caught_up_ticks: 0,
            has_second_store: true,
            replicas: vec![replica; 3],
            convictions: Vec::new(),
            false_evidence: 0,
            lapsed: Vec::new(),
            full_links: Vec::new(),
        })
    }

    fn west(reports: [Option<Report>; 4]) -> api::RegionStatus {
        west_while(Phase::Running { speed: Speed::REAL }, reports)
    }

    fn west_while(phase: Phase, reports: [Option<Report>; 4]) -> api::RegionStatus {
        let world = Fixture::grid(2, 1, 1).world;
        let reports = Vec::from_iter(world.edition().server_ids().zip(reports));
        regions(&world, (Tick(100), phase), &reports, &[]).remove(0)
    }

    #[test]
    fn a_region_is_not_blamed_for_answers_that_the_gateway_has_yet_to_read() {
        let world = Fixture::grid(2, 1, 1).world;
        let health = |answered: u16, unread: &[u16]| {
            let said = |it: u16| (ServerId(it), says(100, 0, 5, 0).filter(|_| it < answered));
            let unread = Vec::from_iter(unread.iter().copied().map(ServerId));
            let time = (Tick(100), Phase::Paused { resumes_us: None });
            regions(&world, time, &[0, 1, 2, 3].map(said), &unread)[0].health()
        };
        assert_eq!(health(0, &[0, 1, 2, 3]), Health::Unknown);
        assert_eq!(health(2, &[2]), Health::Unknown);
        assert_eq!(health(3, &[3]), Health::Ok);
        assert_eq!(health(0, &[0]), Health::Unreachable, "three are silent, whatever it says");
    }

    #[test]
    fn lag_is_in_wall_time_and_a_pause_does_not_hide_a_lost_quorum() {
        let fast =
            west_while(Phase::Running { speed: Speed::FASTEST }, [0; 4].map(|_| says(40, 0, 5, 0)));
        assert_eq!((fast.health(), fast.lag_ms), (Health::Ok, Some(300)));
        let (paused, level) = (Phase::Paused { resumes_us: None }, || says(100, 0, 5, 0));
        assert_eq!(west_while(paused, [level(), level(), level(), None]).health(), Health::Ok);
        assert_eq!(west_while(paused, [level(), level(), None, None]).health(), Health::NoQuorum);
    }

    #[test]
    fn one_liar_changes_nothing_wherever_it_sits() {
        let honest = || [0; 4].map(|_| says(40, 2, 500, 7));
        let truth = west(honest());
        assert_eq!((truth.health(), truth.lag_ms), (Health::Lagging, Some(3_000)));
        assert_eq!(truth.held_borders[0].held, 7);
        for seat in 0..4 {
            for lie in [says(100, 0, 9_999, 99), says(40, 3, 0, 0), says(1, 1, 0, 0)] {
                let mut reports = honest();
                reports[seat] = lie;
                assert_eq!(west(reports), truth);
            }
        }
    }

    #[test]
    fn one_liar_can_neither_show_a_closure_nor_hide_one() {
        let closed_by = |count: usize| {
            let mut reports = [0; 4].map(|_| says(40, 0, 5, 0));
            let replicas = reports.iter_mut().flatten().take(count).flat_map(|it| &mut it.replicas);
            replicas.for_each(|it| it.closed = Kinds::from_iter([Kind::Vehicle]));
            Vec::from_iter(west(reports).closed())
        };
        assert_eq!((closed_by(1), closed_by(3)), (vec![], vec![api::Kind::Vehicle]));
    }

    #[test]
    fn one_server_alone_cannot_make_a_region_look_well() {
        assert_eq!(west([says(100, 0, 5, 0), None, None, None]).health(), Health::Unreachable);
        let two = [says(100, 0, 5, 0), says(40, 0, 5, 0), None, None];
        assert_eq!(west(two).health(), Health::NoQuorum);
    }
}
