//! Real servers whose seats change while a server is down and messages are lost.

use std::{sync::Arc, time::Duration};

use baton_group::{Envelope, Message};
use baton_protocol::{testing::Fixture, *};
use baton_region::StandardRules;
use baton_server::{
    Machine, Node, PeerFrame,
    testing::{self, MemoryDisk, TestNet},
};

const WEST: RegionId = RegionId(0);
const MIDDLE: RegionId = RegionId(1);
const EAST: RegionId = RegionId(2);
const CLIENT: Link = Link::Client { agency: AgencyId(0), connection: 0 };
/// Servers of agency 3 that have no seat in the charter.
const SPARES: [u16; 2] = [12, 13];

/// Three regions in a row, on servers 0 to 3, 4 to 7 and 8 to 11. Each server has its own copy of the
/// world, and so knows only the amendments that it has been told of.
struct Row {
    fixture: Fixture,
    testnet: TestNet<Node>,
    /// Until then they hear nothing, as if they had yet to start.
    are_spares_on: bool,
}

impl Row {
    fn new(in_the_middle: Vec<Entity>) -> Self {
        Self::with(in_the_middle, |_| {})
    }

    fn with(in_the_middle: Vec<Entity>, adjust: impl FnOnce(&mut Charter)) -> Self {
        let keys = Vec::from_iter((0..14).map(|n| SecretKey::from_seed([n; 32])));
        let populate = |region, _| if region == MIDDLE { in_the_middle.clone() } else { vec![] };
        let mut fixture = Fixture::with(3, 1, 1, populate, |charter| {
            for (n, key) in (0..).zip(&keys).skip(4) {
                let agency = AgencyId(if SPARES.contains(&n) { 3 } else { n % 4 });
                let address = format!("127.0.0.1:{n}");
                charter.servers.push(Server { agency, key: key.public(), address });
            }
            for (region, first) in charter.regions.iter_mut().zip([0, 4, 8]) {
                region.servers = (first..first + 4).map(ServerId).collect();
            }
            adjust(charter);
        });
        fixture.server_keys = keys;
        let mut world = World::new(fixture.world.to_charter()).unwrap();
        let keys = fixture.server_keys.iter_mut().chain(&mut fixture.agency_keys);
        baton_protocol::testing::use_stand_in_signatures(&mut world, keys);
        let charter = Arc::new(world);
        let testnet = TestNet::new(charter.clone(), |server| {
            let disk = Arc::new(MemoryDisk::default());
            fixture.world = charter.detached();
            testing::init_disk(&fixture, server, disk.clone());
            testing::start(&fixture, server, disk, Moment(0)).unwrap()
        });
        fixture.world = charter;
        Self { fixture, testnet, are_spares_on: false }
    }

    /// Frames between two servers are lost, either way, if `is_cut` says so.
    fn run_ms(&mut self, ms: u64, is_cut: impl Fn(u16, u16) -> bool) {
        let is_cut = |a, b| is_cut(a, b) || (!self.are_spares_on && SPARES.contains(&a));
        self.testnet.run_altering(Duration::from_millis(ms), |from, to, frame| {
            if matches!(to, Link::Server(to) if is_cut(from.0, to.0) || is_cut(to.0, from.0)) {
                *frame = encode(&PeerFrame::default()).into();
            }
        });
    }

    /// Messages between servers are lost if `is_lost` says so of them and their sender.
    fn run_losing(&mut self, time: Duration, is_lost: impl Fn(ServerId, &Message) -> bool) {
        self.testnet.run_altering(time, |from, to, frame| {
            if matches!(to, Link::Server(_)) {
                let mut decoded: PeerFrame = decode(frame).unwrap();
                decoded.envelopes.retain(|it| !is_lost(from, &it.message));
                *frame = encode(&decoded).into();
            }
        });
    }

    fn request(&mut self, to: impl IntoIterator<Item = u16>, request: &Request) {
        for server in to {
            self.testnet
                .deliver(ServerId(server), LinkEvent::Frame(CLIENT, encode(request).into()));
        }
    }

    fn status(&self, server: usize) -> ReplicaStatus {
        self.testnet.machines[server].status().replicas.remove(0)
    }

    /// Has the council enact that the last seat of each of these regions passes to a spare.
    fn reseat(&mut self, regions: &[RegionId]) {
        let clauses = regions.iter().zip(SPARES).map(|(&region, spare)| Clause::Reseat {
            region,
            seat: Seat(3),
            server: ServerId(spare),
        });
        let amendment = Amendment::to(self.fixture.world.edition(), clauses.collect());
        self.request(0..4, &Request::Bill(self.fixture.bill(amendment, &[0, 3]).into()));
        self.run_ms(200, |_, _| false);
        assert_eq!(self.testnet.machines[7].world().edition().id(), EditionId(1));
    }

    /// They start, and hear of their seats from a client.
    fn tell_the_spares(&mut self) {
        self.are_spares_on = true;
        let enacted = self.testnet.machines[0].world().edition().enacted().unwrap().clone();
        self.request(SPARES, &Request::Editions(Editions::Here(enacted)));
    }

    fn present(&self) -> Tick {
        let unix_us = testing::at(&self.fixture.world, self.testnet.now).unix_us;
        self.testnet.machines[0].schedule().tick_at(unix_us)
    }

    fn assert_middle_is_current(&self) {
        let (present, status) = (self.present(), self.status(4));
        let (tick, stall) = (status.tick, status.stall);
        assert!(tick.plus(2) >= present, "it is at tick {tick} of {present}: {stall:?}");
    }
}

/// It drives ten metres a second, between places that are so many millimetres east.
fn truck(from: i32, to: i32) -> Entity {
    let at = |x| Point { x, y: 50_000 };
    let still = Entity::still(Kind::Vehicle, AgencyId(0), at(from));
    StandardRules::set_off(Entity { speed: 10_000, plan: Plan::Goto(at(to)), ..still }, Tick(0), 20)
}

#[test]
fn a_group_goes_on_though_its_replicas_hold_batches_that_only_closed_rosters_have_proven() {
    let mut row = Row::new(vec![truck(109_900, 50_000), truck(190_100, 250_000)]);
    row.run_ms(200, |_, _| false);
    row.reseat(&[WEST, EAST]);
    let has_released = |row: &Row| row.status(4).borders.iter().all(|border| border.open == 1);
    (0..1_000).for_each(|_| row.run_ms((!has_released(&row)).into(), |_, _| false));
    assert!(has_released(&row));
    row.run_ms(20, |_, _| false);

    // Server 7 dies, and the network splits. Server 4 gets only the verdict from the west, and 5
    // and 6 only the one from the east. Meanwhile both neighbours seat their newcomers.
    let is_western = |server| server <= 4 || server == SPARES[0];
    row.tell_the_spares();
    row.run_ms(2_000, |a, b| a == 7 || is_western(a) != is_western(b));
    assert_eq!([0, 8].map(|server| row.status(server).edition), [EditionId(1); 2]);

    // The split heals, and the links between the mates are the last to come up.
    row.run_ms(2_000, |a, b| a == 7 || (a == 4 && (b == 5 || b == 6)));
    row.run_ms(120_000, |a, _| a == 7);
    row.assert_middle_is_current();
    assert_eq!([4, 0, 8].map(|server| row.status(server).entities), [0, 1, 1]);
}

#[test]
fn a_leaver_that_missed_a_resume_hears_of_it_while_its_seat_is_still_its_own() {
    let mut row = Row::new(Vec::new());
    let change = |row: &mut Row, change, to: &[u16]| {
        let at_us = testing::at(&row.fixture.world, row.testnet.now).unix_us + 200_000;
        let draft = row.testnet.machines[0].clock().draft(&row.fixture.world, change, at_us);
        let signed = row.fixture.agree(draft);
        row.request(to.iter().copied(), &Request::Motion(signed));
    };
    let everyone = Vec::from_iter(0..12);
    row.run_ms(200, |_, _| false);
    // Server 7 is being replaced, and its successor has yet to start.
    row.reseat(&[MIDDLE]);
    change(&mut row, ClockChange::Pause, &everyone);
    row.run_ms(1_000, |_, _| false);

    // Server 6 dies in the pause, and server 7 is off for the moment of the resume.
    change(&mut row, ClockChange::Resume(None), &[0, 1, 2, 3, 4, 5, 8, 9, 10, 11]);
    row.run_ms(1_000, |a, _| a == 6 || a == 7);
    row.tell_the_spares();
    row.run_ms(60_000, |a, _| a == 6);

    // A client gives it the next schedule, which it can only take for one that rewrites the past.
    change(&mut row, ClockChange::Speed(Speed::REAL), &everyone);
    row.run_ms(60_000, |a, _| a == 6);
    row.assert_middle_is_current();
}

/// Its mates pass that on only once they think it late, which after an overload takes many seconds.
#[test]
fn a_leaver_that_leads_hears_from_its_newcomer_that_it_is_ready() {
    let leads = |charter: &mut Charter| charter.regions[MIDDLE.index()].first_leader = Seat(3);
    let mut row = Row::with(Vec::new(), leads);
    row.run_ms(200, |_, _| false);
    row.reseat(&[MIDDLE]);
    row.tell_the_spares();
    row.run_losing(Duration::from_secs(5), |from, message| {
        let is_ready = matches!(message, Message::Vote(it) if it.vote.kind == VoteKind::Ready);
        is_ready && from != ServerId(SPARES[0])
    });
    let ReplicaStatus { edition, leader, .. } = row.status(4);
    assert_eq!((edition, leader), (EditionId(1), Seat(3)), "the leaver proposed it, undeposed");
}

/// It stands for a server with a new disk, which retired keys reach before any amendment does.
#[test]
fn a_replica_that_was_shown_a_forged_head_votes_again_once_its_roster_is_closed() {
    let mut row = Row::new(Vec::new());
    row.run_ms(200, |_, _| false);
    let forged = row.fixture.certify(Fixture::header(EditionId::FIRST, MIDDLE, 1 << 20));
    let message = Message::Head { commit: Some(forged.into()), ask: false };
    let frame =
        PeerFrame { heartbeat: None, envelopes: vec![Envelope { region: MIDDLE, message }] };
    let event = LinkEvent::Frame(Link::Server(ServerId(7)), encode(&frame).into());
    row.testnet.deliver(ServerId(4), event);
    row.reseat(&[MIDDLE]);
    row.tell_the_spares();
    row.run_ms(5_000, |_, _| false);
    row.run_ms(10_000, |a, _| a == 6 || a == 7);
    row.assert_middle_is_current();
}

/// Runs with only the links that both their ends want. No client tells anyone of an amendment.
fn run_linked(row: &mut Row, seconds: u64) {
    row.are_spares_on = true;
    for _ in 0..10 * seconds {
        let peers = Vec::from_iter(row.testnet.machines.iter().map(Node::peers));
        row.run_ms(100, |a, b| !peers[usize::from(a)].contains(&ServerId(b)));
    }
}

fn assert_votes_in(row: &Row, server: u16, region: RegionId) {
    let replicas = row.testnet.machines[usize::from(server)].status().replicas;
    let seats = Vec::from_iter(replicas.iter().map(|it| (it.region, it.is_seated, it.standing)));
    assert_eq!(seats, [(region, true, Standing::Voting)], "server {server}");
}

#[test]
fn a_spare_hears_of_its_first_seat_from_its_new_mates() {
    let mut row = Row::new(Vec::new());
    run_linked(&mut row, 1);
    row.reseat(&[EAST]);
    run_linked(&mut row, 10);
    assert_votes_in(&row, SPARES[0], EAST);
}

/// Its own clock has long been interrupted, and it has missed a change of speed. A server that is no
/// contact of its new seat says all the while that it has a later amendment.
#[test]
fn a_spare_that_has_run_for_longer_than_an_outage_takes_its_seat_and_the_schedule() {
    let mut row = Row::with(Vec::new(), |charter| charter.limits.outage_s = 10);
    run_linked(&mut row, 1);
    let at_us = testing::at(&row.fixture.world, row.testnet.now).unix_us + 200_000;
    let slower = ClockChange::Speed(Speed::times(0.5).unwrap());
    let draft = row.testnet.machines[0].clock().draft(&row.fixture.world, slower, at_us);
    row.request(0..12, &Request::Motion(row.fixture.agree(draft)));
    run_linked(&mut row, 15);
    row.reseat(&[EAST]);
    let message = Message::Editions(Editions::Have(EditionId(9)));
    let boast = PeerFrame { heartbeat: None, envelopes: vec![Envelope { region: WEST, message }] };
    for _ in 0..5 {
        let event = LinkEvent::Frame(Link::Server(ServerId(1)), encode(&boast).into());
        row.testnet.deliver(ServerId(SPARES[0]), event);
        run_linked(&mut row, 1);
    }
    assert_votes_in(&row, SPARES[0], EAST);
    let [spare, mate] = [SPARES[0].into(), 8].map(|it: usize| row.testnet.machines[it].clock());
    assert!(
        spare == mate
            && spare.agreed(&row.fixture.world).number() == 1
            && spare.interrupted_at.is_none()
    );
}

/// It is cut off from the moment that its mates have told it how far they are until they have gone on
/// without it. Its new seat is in no neighbour of the old region, so nobody there tells it.
#[test]
fn a_leaver_with_an_empty_disk_that_missed_the_end_of_the_change_gives_up_its_replica() {
    let (mut row, leaver) = (Row::new(Vec::new()), ServerId(11));
    row.run_ms(200, |_, _| false);
    row.reseat(&[EAST]);
    row.fixture.world = row.testnet.machines[leaver.index()].world().detached();
    let disk = Arc::new(MemoryDisk::default());
    let wiped = testing::start(&row.fixture, leaver, disk, row.testnet.now).unwrap();
    row.testnet.machines[leaver.index()] = wiped;
    row.run_losing(Duration::from_secs(1), |from, message| {
        SPARES.contains(&from.0) || (from == leaver && matches!(message, Message::Fetch { .. }))
    });
    assert_eq!(row.status(leaver.index()).standing, Standing::CatchingUp);
    row.tell_the_spares();
    row.run_ms(5_000, |a, _| a == leaver.0);
    assert_votes_in(&row, SPARES[0], EAST);

    let clause = Clause::Reseat { region: WEST, seat: Seat(3), server: leaver };
    let amendment = Amendment::to(row.testnet.machines[0].world().edition(), vec![clause]);
    row.request(0..4, &Request::Bill(row.fixture.bill(amendment, &[0, 3]).into()));
    run_linked(&mut row, 10);
    assert_votes_in(&row, leaver.0, WEST);
}

/// The new seat is in a region that is no neighbour of the old one.
#[test]
fn a_retired_server_has_no_link_until_it_is_seated_again_and_then_hears_of_that() {
    let (mut row, leaver) = (Row::new(Vec::new()), ServerId(11));
    run_linked(&mut row, 1);
    row.reseat(&[EAST]);
    row.tell_the_spares();
    run_linked(&mut row, 10);
    assert_eq!(row.testnet.machines[leaver.index()].status().replicas, []);
    let seated = row.testnet.machines[0].world().edition().seated_servers();
    let wants_it = |it: &ServerId| row.testnet.machines[it.index()].peers().contains(&leaver);
    assert!(!seated.iter().any(wants_it), "a retired key is heard");

    let clause = Clause::Reseat { region: WEST, seat: Seat(3), server: leaver };
    let amendment = Amendment::to(row.testnet.machines[0].world().edition(), vec![clause]);
    row.request(0..4, &Request::Bill(row.fixture.bill(amendment, &[0, 3]).into()));
    run_linked(&mut row, 10);
    assert_votes_in(&row, leaver.0, WEST);
}
