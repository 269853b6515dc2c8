//! A whole quorum of colluders can certify anything. That must not stop a server, which has other groups.

use std::sync::Arc;

use baton_group::{Decided, Message, PackedDecided};
use baton_protocol::{
    Certificate, Commit, CrewPath, Height, Inputs, Round, Seat, TickInputs, Verifier,
};
use baton_region::{Region, StandardRules};

use super::town::{ANCHOR, REGIONS, Town};

#[test]
fn a_certificate_with_a_false_place_on_the_chain_stops_no_server() {
    let false_height = CrewPath { anchor: ANCHOR, height: Height(77), path: Vec::new() };
    for crew in [None, Some(false_height)] {
        let fixture = Town::fixture(|_| {});
        // The server is alone, so each of its regions is at its genesis.
        let mut servers = crate::crews::Crews::start(fixture, 1);
        for id in REGIONS.into_iter().rev() {
            let (world, genesis) = (&servers.fixture.world, &servers.fixture.genesis[id.index()]);
            let mut region =
                Region::restore(world.clone(), Arc::new(StandardRules), id, genesis).unwrap();
            let inputs = Inputs { ticks: vec![TickInputs::default()], ..Inputs::default() };
            let header = region.stage(Seat(1), &inputs).unwrap().header;
            let certificate =
                Certificate { round: Round(0), seals: Vec::new(), crew: crew.clone() };
            let mut commit = Commit { header, certificate };
            let seal = |seat| (seat, servers.fixture.sign(seat, commit.vote()).seal);
            commit.certificate.seals = (1..4).map(Seat).map(seal).collect();
            assert_eq!(Verifier::new(world.clone()).commit(&commit), Ok(()));

            let commit = Arc::new(commit);
            servers.tell(1, 0, id, Message::Head { commit: Some(commit.clone()), ask: false });
            let blocks = vec![PackedDecided::from(&Decided { commit, inputs })];
            servers.run_ms(500);
            for liar in 1..4 {
                servers.tell(liar, 0, id, Message::Fetched { blocks: blocks.clone(), head: None });
            }
            servers.run_ms(100);
            assert_eq!(servers.replica(0, id).height, Height(1));
        }
    }
}
