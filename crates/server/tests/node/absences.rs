//! Servers that come or come back at an awkward time: while a newcomer is awaited, or in a pause.

use baton_group::Path;

use crate::{
    cluster::*,
    crews::{Crews, SPARE},
};

/// Each forgets its past as it does so, since a changed roster certified that.
#[test]
fn the_last_ticks_are_kept_though_every_holder_in_turn_jumps_to_a_checkpoint_during_a_change() {
    let mut crews = Crews::with(|Charter { limits, .. }| {
        (limits.keep_ticks, limits.checkpoint_ticks, limits.checkpoint_delay_ticks) =
            (200, 100, 20);
    });
    crews.reseat(0);
    crews.run_ms(1_000);
    (4..8).for_each(|server| crews.switch_off_for(25_000, server..server + 1));
    crews.run_ms(3_000);
    for server in 4..8 {
        assert!(crews.node(server).paths().contains_key(&Path::CheckpointInstalled));
        let oldest = crews.replica(server, ABROAD).tick.minus(199);
        let request = Request::Subscribe { region: ABROAD, from: Some(oldest) };
        crews.testnet.deliver(ServerId(server), LinkEvent::Frame(CLIENT, encode(&request).into()));
        let is_it =
            |it: &Response| matches!(it, Response::Block(it) if it.header().first_tick <= oldest);
        assert!(crews.run_ms(200).iter().any(is_it), "server {server}");
    }
}

#[test]
fn a_seat_is_handed_over_in_a_pause() {
    let mut crews = Crews::new();
    crews.change(ClockChange::Pause);
    crews.run_ms(2_000);
    crews.reseat(0);
    crews.run_ms(1_000);
    crews.switch_on(SPARE);
    crews.run_ms(10_000);
    assert_eq!(crews.node(5).world().edition().id(), EditionId(1));
    assert!(crews.replica(SPARE, ABROAD).is_seated);
}
