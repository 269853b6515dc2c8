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
