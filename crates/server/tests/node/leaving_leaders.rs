//! A leader whose seat passes to a newcomer.

use std::{sync::Arc, time::Duration};

use baton_group::Path;

use crate::{cluster::*, crews::*};

const WITNESS: u16 = 1;

/// Server 0 leads two regions at a round trip of 30 ms, and is to give the spare its seat in this one.
fn leaving(region: RegionId) -> Crews {
    let mut crews = Crews::new();
    crews.testnet.one_way = Duration::from_millis(15);
    crews.run_ms(5_000);
    assert_eq!(crews.replica(WITNESS, region).leader, Seat(0));
    let clause = Clause::Reseat { region, seat: Seat(0), server: ServerId(SPARE) };
    let amendment = Amendment::to(crews.fixture.world.edition(), vec![clause]);
    crews.submit(&Request::Bill(Arc::new(crews.fixture.bill(amendment, &[0, 1, 2, 3]))));
    crews
}

fn handovers_and_failed_rounds(crews: &Crews) -> [u64; 2] {
    let took = |path| crews.node(WITNESS).paths().get(&path).copied().unwrap_or(0);
    [Path::HandedOver, Path::RoundFailed].map(took)
}

/// The newcomer has only one of the chain's regions, so it gets each block by fetching it.
#[test]
fn moving_the_leaders_seat_fails_no_round() {
    for region in [HOME, BORDERING] {
        let mut crews = leaving(region);
        crews.switch_on(SPARE);
        crews.run_ms(5_000);
        assert_eq!(crews.replica(WITNESS, region).edition, EditionId(1));
        assert_eq!(handovers_and_failed_rounds(&crews), [1, 0], "in region {region}");
    }
}

#[test]
fn the_lead_moves_only_once_for_a_newcomer_that_never_comes() {
    let mut crews = leaving(HOME);
    crews.run_ms(30_000);
    assert_eq!(handovers_and_failed_rounds(&crews), [1, 0]);
}
