//! What an honest member sends while its agency is over a share is late, and never lost.

use std::{sync::Arc, time::Duration};

use baton_group::Message;
use baton_protocol::{testing::Fixture, *};

use crate::group::{Group, REGION, TICK};

const EAST: RegionId = RegionId(1);

fn client(connection: u64) -> Link {
    Link::Client { agency: AgencyId(3), connection }
}

#[test]
fn an_unsubscribe_takes_effect_though_another_client_has_put_its_agency_in_debt() {
    let mut group = Group::new(Fixture::grid(1, 1, 1));
    let (victim, link) = (ServerId(1), client(1));
    let blocks = |group: &mut Group| {
        let mut blocks = 0;
        group.testnet.run_for(20 * TICK, |_, to, _| blocks += usize::from(to == link));
        blocks
    };
    group.request(link, victim, &Request::Subscribe { region: REGION, from: None });
    assert!(blocks(&mut group) >= 20);
    for _ in 0..5_000 {
        group.request(client(0), victim, &Request::Time { asked_us: 0 });
    }
    group.request(link, victim, &Request::Unsubscribe { region: REGION });
    group.run(1);
    assert_eq!(blocks(&mut group), 0);
}

/// Two regions, and the commit of a block of 1.6 MB in the eastern one.
fn after_a_heavy_block() -> (Group, Arc<Commit>) {
    let crowd = |region: RegionId, area: Rect| {
        let (at, velocity) =
            (Point { x: area.max.x - 1_000, y: area.min.y + 1_000 }, Velocity { x: 1_000, y: 0 });
        let one = |n: u16| Entity {
            attributes: vec![7; 4_000][..].into(),
            speed: 1_000,
            plan: Plan::Coast(velocity),
            motion: Motion { velocity, ..Motion::still(at, Tick(0)) },
            ..Entity::still(Kind::Person, AgencyId(n % 4), at)
        };
        if region == REGION { (0..400).map(one).collect() } else { Vec::new() }
    };
    let lifted = |charter: &mut Charter| {
        charter.limits.border_bytes_per_s = u32::MAX;
        charter.agencies.iter_mut().for_each(|agency| agency.quotas = Quotas::LIFTED)
    };
    let mut group = Group::new(Fixture::with(2, 1, 1, crowd, lifted));
    group.request(client(0), ServerId(0), &Request::Subscribe { region: EAST, from: None });
    let mut blocks = Vec::new();
    group.testnet.run_for(40 * TICK, |_, to, frame| {
        if let (true, Ok(Response::Block(block))) = (to == client(0), decode(frame)) {
            blocks.push(block);
        }
    });
    let heavy = blocks.into_iter().max_by_key(|block| block.changes.len()).unwrap();
    assert!(heavy.changes.len() > 1_000_000);
    (group, heavy.commit)
}

/// A mate that is behind shows its true head, and checking that reads the whole block from the disk.
#[test]
fn a_head_that_is_costly_to_check_does_not_cost_its_sender_a_vote() {
    let timings = [20, 35, 38, 41, 45, 49];
    for (phase_ms, copies) in timings.map(|ms| (ms, 1)).into_iter().chain([(35, 40)]) {
        let (mut group, commit) = after_a_heavy_block();
        // Every block now needs server 2's votes.
        group.switch(3, false);
        group.run(40);
        group.testnet.run_for(Duration::from_millis(phase_ms), |_, _, _| {});
        let changes = group.status(1).leader_changes;
        for to in [0, 1] {
            group.tell(
                2,
                to,
                EAST,
                vec![Message::Head { commit: Some(commit.clone()), ask: true }; copies],
            );
        }
        for _ in 0..1_000 {
            group.testnet.run_for(Duration::from_millis(1), |_, _, _| {});
            let due = 50_000 * u64::from(group.status(1).tick.0 + 1);
            assert!(group.testnet.now.0 <= due + 1_000, "late, at {phase_ms} ms into a tick");
        }
        assert_eq!(group.status(1).leader_changes, changes);
    }
}
