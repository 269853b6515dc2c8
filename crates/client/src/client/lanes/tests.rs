use baton_protocol::testing::Fixture;

use super::*;

const REGION: RegionId = RegionId(0);

/// No server is dialled, since nothing is asked of any.
fn client_with_two_lanes() -> (Fixture, Client) {
    let fixture = Fixture::grid(16, 8, 1);
    let options = Options { lanes: 2, ..Options::new(ClientId(1)) };
    let client = Client::connect_with(fixture.world.clone(), &fixture.agency_keys[0], options);
    (fixture, client.unwrap())
}

#[test]
fn lanes_share_the_regions_evenly_and_a_small_world_has_one() {
    let (fixture, client) = client_with_two_lanes();
    let in_first = |it: &RegionId| std::ptr::eq(client.reader_of(*it), &client.lanes.all[0]);
    assert_eq!(fixture.world.region_ids().filter(in_first).count(), 64);

    let (small, options) = (Fixture::grid(2, 2, 1), Options::new(ClientId(1)));
    let key = &small.agency_keys[0];
    let client = Client::connect_with(small.world.clone(), key, Options { lanes: 4, ..options });
    assert_eq!(client.unwrap().lanes.all.len(), 1);
}

#[test]
fn what_any_session_learns_of_rosters_is_known_to_all_before_they_do_anything_more() {
    for learner in 0..3 {
        let (mut fixture, client) = client_with_two_lanes();
        let sessions = [&client.lanes.all[0], &client.lanes.all[1], &client];
        let leaver = fixture.world.edition().group(REGION)[0];
        let amendment = fixture.replacement(leaver, 9);
        let enacted = fixture.enact(fixture.bill(amendment, &[0, 1, 2]));
        let mut teacher =
            Session::new(fixture.world.clone(), &[], Options::new(ClientId(2))).unwrap();
        teacher.verifier().learn(enacted).unwrap();
        let commit = fixture.certify(Fixture::header(EditionId(1), REGION, 5));
        teacher.verifier().commit(&commit).unwrap();

        let mut shared = lock(&sessions[learner].shared);
        shared.session.learn_from(&teacher);
        shared.dispatch();
        drop(shared);
        for other in sessions {
            let oldest_open = lock(&other.shared).session.verifier().oldest_open(REGION).id();
            assert_eq!((other.world().edition().id(), oldest_open), (EditionId(1), EditionId(1)));
        }
    }
}

#[test]
fn the_main_session_knows_of_every_tick_that_a_lane_has_handed_over() {
    let (_, client) = client_with_two_lanes();
    let mut lane = lock(&client.lanes.all[1].shared);
    lane.session.note_block(Tick(70));
    lane.dispatch();
    assert_eq!(lock(&client.shared).session.newest_block(), Tick(70));
}

#[test]
fn a_fork_is_noticed_though_a_lane_has_read_one_side_and_the_main_session_the_other() {
    let (fixture, client) = client_with_two_lanes();
    let read = |reader: &Client, region, height, leader| {
        let changes = encode(&vec![Vec::<Event>::new()]);
        let header = Fixture::header(EditionId(0), region, height);
        let header = Header { leader: Seat(leader), changes: hash_changes(&changes), ..header };
        let block =
            CertifiedBlock { commit: fixture.certify(header).into(), changes: changes.into() };
        reader.request(|shared| shared.session.read(now(), block));
    };
    for (region, leader) in [(RegionId(1), 0), (REGION, 1)] {
        read(&client, region, 5, leader);
        (4..8).for_each(|height| read(client.reader_of(region), region, height, 0));
    }
    let deadline = now().steady + std::time::Duration::from_secs(60);
    while client.forks().is_empty() {
        assert!(now().steady < deadline, "the fork was not noticed");
        client.reader_of(REGION).request(|_| ());
        std::thread::sleep(LANE_COMPARISON / 5);
    }
    let [evidence] = &client.forks()[..] else { panic!("a sound region is said to have forked") };
    assert_eq!(evidence.region(), REGION);
    evidence.verify(&mut Verifier::new(fixture.world.clone())).unwrap();
}
